# After a gateway's restart, a fuel cut waits for an inherited backlog (open)

**Found by.** An independent test. b92710e does not have it: there the same cut executes in 0.13 s.

**Effect.** With both controllers paused, 4,500 non-repeatable commands are signed, expire and are closed by their devices. The gateway restarts, and the controllers resume. A new fuel cut stays `queued` for 10 s, and is `refused`.

**Cause, by reading.** A closure is not journaled, so each inherited command is unanswered again. `may_evict_outcome` forbids a signature until all but the actuator's last 64 are answered, and one inquiry is sent each 5 ms.

**Proposed fix, not tried.** It changes the uplink, which needs a run of 5,000 seeds.

1. `Uplink::new` gives each rejected command that has 64 signed successors the `signed_index` of the next signature. The earlier boot had its answer, or would not have signed those.
2. Such a command's inquiry joins the queue of the answered ones.
3. A third queue takes turns with the two, for the one command of each actuator that blocks a signature now.

Marking those commands as answered is not enough: 64 new executions would then evict their closures, and they would stay `unknown` for good, as in [bug 139](139-closure-backlog-leaves-unknown.md).

**Test.** `fuel_cut_does_not_wait_for_inherited_commands_that_were_closed_long_ago`, an expected failure.
