# A killed process is not restarted while one of its writes is stalled (open)

**Found by.** A tester, under load with disk faults.

**Trigger.** A disk stalls (`fsfreeze`) for over 1 s, so that the periodic checkpoint is blocked, and the device process `airframe` is then killed. Any process with a writer thread, such as a controller, probably does the same.

**Effect.** No successor starts until the disk resumes: 30 s in one run. The aircraft of that airframe are not flying, and a fuel cut waited 9.6 s. Without the stall, or with a kill before the first blocked write, the process restarts at once.

**Cause.** The writer thread (`crates/airframe/src/checkpoint/writer.rs`) is in an uninterruptible call, so the process cannot be reaped and keeps its sockets. The supervisor restarts only what `reap_child` returns (`crates/fleet/src/supervisor/children.rs`). A fix needs the writes in another process or descriptor table, and must keep the old write from landing after a successor has written.

**Test.** `system-tests/devices/test_failing_airframe_disk.py`.
