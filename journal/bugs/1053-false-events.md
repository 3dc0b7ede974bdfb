# False events (bugs 1053 to 1056)

An independent test compared the stored events with its own faults.

| Bug | What was stored | Cause | Fix |
|---|---|---|---|
| 1053 | Three paused sensors were `recovered` after 2 s of 8, and their running channels `silent`. | A channel without samples sends no vote. The controllers reported it, and the reports of a silent process then expired on the sensors' heartbeats. | A controller's report of a channel does not count while all sensors are silent. |
| 1054 | A tolerated channel as the cause of a safe state. | Any one silent computer served as the last explanation. | That explanation is gone, and the cause lists what no process could observe. |
| 1055 | "no healthy sensor" after an orderly restart. | The first stage was named when all were absent. | The cause says that every sensor and computer was stopped or silent. |
| 1056 | A `switchover` an hour early. | A restarted controller dates it before its clock is synchronized. | The gateway gives it the frame of the boot's own report, which follows the synchronization. |

**Cost.** Only the gateway reports a channel that stops while all sensors are silent. The fix of 1056 needs the boot's report to arrive before the switchover is stored; dating it on board would be a change of the protocol.

**Tests.** The last three of `events/tests.rs`.

**Limit.** When paused sensors resume, a running channel can still be stored as `silent`. `test_outage_of_the_airframes_reports_no_running_channel_as_silent` is an intermittent expected failure.
