# A lane whose slot has moved marks frames missed that its successor has applied (open)

**Found by.** An independent test of the fix of [bug 764](764-lane-returns-to-a-paused-host.md).

**Trigger.** A lane moves off a host that is partitioned. Or the host is paused, and gets SIGTERM before it resumes.

**Effect.** Every frame that the successor applies meanwhile is also marked missed: 200 to 245 frames in 5 s. If the lane is assigned to that host again before the host is back, `gerrow check` can report a violation of P4. No output is wrong.

**Cause.** `mark_missed_before` (`crates/protocol/src/lane/frames.rs`) defers its marks only while the clock suspects a pause, and a partition raises no suspicion. `Lane::shut_down` records the deferred marks, and the supervisor kills a lane only at a move, not at its own stop.

**Test.** `system-tests/operations/test_superseded_lane.py`.
