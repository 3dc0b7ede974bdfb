# Bug 360: a command in flight at an orderly stop stays unknown after `move-data` (open)

**Found by** a model that tested the operator's tools, as a lead. f09077b has it too.

**How it shows.** With a separate airframe host and releases in flight at each stop, 7 of 30 moves left one or two `unknown` for good. None of 27 restarts without a move did. No answer was wrong.

**Cause**, from reading. After an orderly stop, a device denies a command only if [the copy on its actuator's host](bug-157-orderly-restart-leaves-unknown.md) says that the actuator stopped too. `move-data` gives every host the one
newest copy. If the actuator's host stopped before it got the final checkpoint, that copy is the airframe's own, which lacks the statement.

**No fix has been tried.** `move-data` could give the newest copy the `stopped_actuators` of the others from the same boot, where they list the same actuator boots. Until then, let open commands finish before a move.

**Expected failure.** `move_data_leaves_open_command_unknown`.
