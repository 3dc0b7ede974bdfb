# Commands are refused with both controllers up (partly fixed)

**Found by** the project's own campaigns, and listed by a model that read the journal.

**How it showed.** An open fuel cut was refused when a single gateway and its actuator both restarted on intact disks (`double_restart_drops_open_command`).

**Cause.** An inherited command was never signed for a new boot. Such a version adds no record to the chain, so each start from one backup of the journal and the device would execute it again.

**Fix.** That needs a device that may have forgotten something, and the device says whether it may have. Every execution raises its mark. So a *proven* mark below the command shows that no boot has
started it, nor a later one. The command is then resumed, closed for the old boot and signed for the new one, as under a gateway that never stopped. A typed retry is accepted on the same proof. Setpoints
follow the same rule for a new epoch.

**Wrong guess.** This entry used to say that a fix needs both controllers to deny every other boot's version, with all successors waiting for that. It overlooked the proof that the mark already carries.

**Test.** `p2_open_command_executes_once_after_a_restart_of_the_gateway_and_its_actuator`, which starts twice from one journal. `p2_inherited_release_is_refused_although…` relied on the refusal, and
now gives its command a time to live that ends during the start.

**Cost.** It first let [a cancelled command resume](311-cancelled-command-resumes.md) from a backup, so it [needs both controllers](327-cancellation-in-unread-log.md).

## What stays

In the first four cases the outcome is true, it is reported by ID, and a new ID executes.

| Case | The other history with the same inputs |
|---|---|
| The device restarts too, and can't prove its mark. | A restored backup, after which the command has executed under a boot that the journal and the device have forgotten. |
| A closure has reached the open command's record before the restart. A rejection on the same chain, an unproven mark or a device that has not answered for 0.3 s needs one. | A forgotten boot has shown it as `refused`, which needs that same closure. |
| Two channels restart while a setpoint is first in the queue. | The law crashes on that setpoint. Trying it again costs a second safe state, and delays a fuel cut past its 2 s. P5 allows a refusal with one channel. |
| A gateway's pause ends a time to live up to 1.7 s early. | The channels have bound its last version, and those reports were lost. A renewal would execute long after that binding, which P3 forbids. |
| After a restart of the fleet, one controller stays down, and typed IDs get 503. | See below. |

For the last case, take a backup of every machine at a clean stop.

1. Start the fleet, with controller 1 dead. A client submits `cut-1` for the first time.
2. Start the fleet and execute `cut-1`. Restore every machine but that of controller 1, which runs and is cut off. The client retries `cut-1`.

Every disk that can be read, and every datagram, is the same. The first needs an execution, and the second forbids one, since a running controller's log is intact. No protocol gives both answers, and at most once
comes first. The adapter's IDs are typed ones, because MAVLink can't mark a first attempt. Giving its fuel cut another ID in such a gap was rejected: the valve would still close twice in the second history, and the
adapter could not find that attempt again after a loss of the journal. `gerrow uplink` and the console generate their IDs, so their fuel cuts execute, and the gap raises a critical alert that names the waiver.

**Expected failure.** `dead_controller_blocks_typed_ids`.

## Closures that nothing needed

**How it showed.** `command_that_is_sent_when_the_whole_host_is_killed_has_an_outcome` failed in 2 of 108 and 1 of 120 runs on loaded cores: the setpoint ended with "the gateway restarted before it could execute".
For a time the test accepted any final state.

**Cause.** In the traced run, the surface's mark was proven and equal to the open command's own record, so a closure had reached it. Each retransmission of a closure named the current head, and the test's command follows the
first closure by milliseconds. The closure every 10 s, and the one after each start, reached open commands too.

**Fix.** A retransmission repeats its closure until that has lost 0.3 s of its validity. While a chain has a signed command that may execute, a closure that no rejection, merge or unproven mark needs is replaced by a read of
the mark. The device can't tell the first from a delayed duplicate, or the second from a lost datagram, so no proof changes.

**Rejected.** Closing only up to the open command's parent would prove that mark to a device which has executed the command and lost its memory.

**Tests.** `p2_retransmitted_closure_does_not_prevent…`, `p2_periodic_closure_does_not_prevent…` and `p2_device_that_loses_its_memory_gets_a_closure…`. The test of the host's kill requires the execution again, and passed 400 of 400 runs on loaded cores.
