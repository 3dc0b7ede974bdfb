# An orderly stop dropped the latest events

An independent test stopped `gerrow up` 1 s after a safe state. After the next start there was no event of it, and no `events_lost`.

**Cause.** The collector holds each observation for 1.6 s, to order it among those of the other processes. A next leader fetches them again, but not from processes that have stopped too.

**Fix.** A stopping leader reads its socket for another 100 ms, since each process sends its last observations with the notice of its stop. It then stores all that it holds. It omits its own report that those processes are silent.

**Cost.** A leader's stop takes 100 ms longer. If only the gateway stops, a safe state of its last 1.6 s can get a less precise cause. A lane reports a run of missed frames only 1 s after its end, so that `frames_missed` can still be absent.

**Tests.** `test_orderly_stop_stores_the_events_of_a_recent_safe_state`, and `stop_stores_the_pending_observations_and_not_the_silence_of_the_stopped_processes`.

**What stays.** A leader whose followers have stopped can't commit. It would have to keep its pending events in a file outside Raft, which a later leader on another machine fetches. That is a second path into the journal, and was not tried.
