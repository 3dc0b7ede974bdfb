# Bug 451: a failover on a long ground link showed a false critical alert

**Found by** a model that tested the fix of bug 448, in 4 of 10 failovers at a round trip of 1.2 to 1.3 s with 1% loss.

**Cause.** Only the mode `unreachable` extended the handover. Once a lane had answered its challenge, a process whose answer was still in transit was shown as silent.

**Fix.** While some of an aircraft's processes have answered and others have not, the handover lasts until 0.6 s after the last status without an answer. So it ends within 2.1 s, and is unchanged on a short link.

**Failed attempt.** Waiting also after every process had answered delayed the end of `unreachable`, which the test of bug 448 showed.

**Test.** `new_leader_shows_a_process_as_silent_only_a_timeout_after_the_first_answer`. Script: `failover_raises_false_critical_alert`.

**Cost.** On a long link, a process that fails during a failover is shown so up to 1.1 s later, and so is a safe state that it causes.
