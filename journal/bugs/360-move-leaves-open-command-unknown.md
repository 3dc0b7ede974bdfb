# Bug 360: a command in flight at an orderly stop stayed unknown after `move-data`

**Found by** a model that tested the operator's tools, as a lead. f09077b has it too.

**How it shows.** With a separate airframe host and releases in flight at each stop, 7 of 30 moves left one or two `unknown` for good. None of 27 restarts without a move did. No answer was wrong.

**Cause.** After an orderly stop, a device denies a command only if [the copy on its actuator's host](157-orderly-restart-leaves-unknown.md) says that the actuator stopped too. `move-data` gave every host the one
newest copy. If the actuator's host stopped before it got the final checkpoint, that copy is the airframe's own, which lacks the statement.

**Fix.** `move-data` adds to the newest copy what a start would take from the others, with the start's own functions: the actuators' boots that have ended, confirmed effects, and an earlier session.
The last two were lost in the same way if the airframe had started without the only replica that had them.

**Tests.** `p2_moved_checkpoint_denies_only_for_the_boots…` and `p2_moved_checkpoint_has_the_effects_and_the_session…`. Script: `move_data_leaves_open_command_unknown`.

**Cost.** `move-data` syncs each checkpoint that it changes.
