# An orderly stop dropped the latest events

An independent test stopped `gerrow up` 1 s after a safe state. After the next start there was no event of it, and no `events_lost`.

**Cause.** The collector holds each observation for 1.6 s, to order it among those of the other processes. A next leader fetches them again, but not from processes that have stopped too.

**Fix.** A stopping leader reads its socket for another 100 ms, since each process sends its last observations with the notice of its stop. It then stores all that it holds. It omits its own report that those processes are silent.

**Cost.** A leader's stop takes 100 ms longer. If only the gateway stops, a safe state of its last 1.6 s can get a less precise cause. A lane reports a run of missed frames only 1 s after its end, so that `frames_missed` can still be absent.

**Tests.** `test_orderly_stop_stores_the_events_of_a_recent_safe_state`, and `stop_stores_the_pending_observations_and_not_the_silence_of_the_stopped_processes`.

**Second fix.** A leader whose followers have stopped can't commit, and soon stops leading. What the aircraft observes from then on is only in its memory, so no file of the leader could save it. But nothing said that events were missing.
The collector's state now records whether a leader has stored the aircraft's stop. Without that, a leader that finds a new boot on all five computers stores `events_lost`. This also covers a power cut, and a gateway that stops before its aircraft.

It is stored even if nothing had happened. The tests are `restart_of_every_computer_is_reported_as_a_loss_unless_their_stop_is_stored` and `test_stop_after_that_of_both_followers_reports_its_lost_events`.
