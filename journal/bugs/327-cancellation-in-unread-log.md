# Bug 327: a cancelled release resumed while the controller with its cancellation was paused (partly fixed)

**Found by** a model that tested the clients. It is a regression of [the resumption for a new boot](105-commands-dropped-by-two-restarts.md) that [bug 311's fix](311-cancelled-command-resumes.md) missed.

**How it showed.** A release for a paused actuator was cancelled after a backup, with one controller paused. The backup was restored, the channels and the actuator restarted, and the other controller was paused
as the gateway started. The cargo was released (`cancelled_release_resumes_with_paused_controller`). The client had seen no final state.

**Cause.** A cancellation's record may be in one log only, and a starting gateway stops waiting for a silent controller.

**Fix.** A command is resumed for a new boot or epoch only if both logs have been read.

**Test.** `p2_command_is_not_resumed_for_a_new_boot_while_a_log_is_unread`.

**Cost.** With a controller down, an open command does not survive a restart of both the gateway and its actuator, as in f09077b.

**What stays.** A command is still resumed on one log if its actuator has not restarted. That was seen in virtual time only.

**Failed attempt.** Requiring both logs for every resumption closed that case. But a fuel cut that nobody had cancelled was then `refused` after a plain restart of the gateway with one controller down
(`p2_open_command_executes_after_a_gateway_restart_with_one_controller_down`). The gateway gets the same journal, marks and log in both runs, so no rule separates them. P2 requires an execution unless both
controllers are down, and the manual promises a cancellation only with the final state, so the command resumes.

**Expected failure.** `p2_cancellation_in_an_unread_log_holds_for_the_same_boot`.
