# A replica without the median serves a wrong clock

An independent test found it: a replica whose clock was 60 s slow restarted while one peer was down. It served that clock without `clock_error`, and the leader refused its fuel cut as expired. The current code served the same clock.

**Cause.** A replica took its own clock for the common one after 1 s with any leader, although its only peer disagreed.

**Fix.** A reading now carries the sender's correction, if the sender has heard both peers or leads. A replica that has heard only that peer adopts its common clock. Only a leader, or a follower without any reading, falls back on its own.
With the same trigger, the replica's time was right, and the fuel cut executed under the other replica's leadership.

**Replaced.** That fix caused [bug 911](911-wrong-clock-spreads-to-a-correct-replica.md), whose fix covers both.

**Test.** `median_outlasts_a_rolling_restart_with_one_replica_down`.
