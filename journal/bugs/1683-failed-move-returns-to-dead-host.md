# Bug 1683: a dead host's processes stay on a spare that can't start them (open)

**Found by** a tester, who tried to break the fix of bug 1646.

**Trigger.** A host dies, and the chosen spare answers but can't start the processes: its disk is stalled, or its UDP ports are in use.

**Effect.** The processes don't move on to the working spare, so no fuel cut executes. With the stalled disk that was still so after 90 s.

**Cause.** By reading: `advance_step` (`crates/changes/src/coordinator/lifecycle.rs`) rolls the move back to its source, `plan_move` prefers that host although it is dead, and the step waits for it.
The balancer requests no other move, since the aircraft is changing and the spare is reachable.

**Test.** `system-tests/operations/test_failed_move_from_dead_host.py`.
