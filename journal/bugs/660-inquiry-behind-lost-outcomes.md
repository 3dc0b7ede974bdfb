# 660: an inquiry waits behind those for lost outcomes

In seed 1002976 the devices restart on stale disks 56 times a minute, which leaves 3,456 commands `unknown` for good. The gateway keeps asking the controllers for their receipts.
All inquiries shared one queue, which sends one every 5 ms, so a pass took 17 s.

An actuator's commands are not signed while one that is 64 behind has no answer. That command's inquiry was in the same queue. Seconds after the last fault an engine restart was therefore
rejected for the sake of the next command, and a fuel cut waited 3.6 s.

| Option | Verdict |
|---|---|
| Stop asking for lost outcomes | A controller that returns later may hold the receipt. Refusals accumulate in the same queue anyway. |
| Unanswered commands first | 64 of a dead actuator are due every 160 ms, which is more than the queue sends, so the others would starve. |
| Two queues that take turns | Chosen. An actuator has at most 64 unanswered commands, so their wait is bounded, and the rate is as before. |
