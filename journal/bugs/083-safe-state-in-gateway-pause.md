# A safe state during the gateway's pause got no alert, and a false cause

**Found by** a model that tested the console.

**How it showed.** One safe state ended and a second came and went while the gateway was paused. The second raised no alert (`second_safe_state_no_alert`), and was blamed on channels
that had recovered 3 s earlier (`wrong_cause_after_gateway_pause`).

**Cause.** The gateway dated what it had not seen at its resumption. The first alert therefore seemed to cover the second safe state, and its own report of the channels' silence
seemed to last through it.

**Fix.** `safe_state_left` ends the alert at its own time. After a pause, a lost link or a change of leader, the gateway's reports of silence count as orphaned, like those of a restarted
computer, so the computers' word ends them. It then repeats those that still hold. Dropping its report whenever two computers hear the process would store `recovered` for a
process that the gateway can't hear.

**Tests.** `alert_whose_end_the_gateway_saw_late_covers_no_later_safe_state` and `silence_that_ended_during_the_gateway_s_pause_has_its_true_end_and_causes_no_later_safe_state`.

**Cost.** None.
