# No command becomes final while the disk of the airframe's host has failed (open)

**Found by.** A tester, under load with disk faults.

**Trigger.** The disk of the airframe's host fails with EIO, and that host keeps running. All five replicas of the checkpoint work.

**Effect.** Each command takes effect, and stays `unknown` with the reason `it took effect in frame N` until that disk works again. Refusals stay `unknown` too. With a failed disk on a replica's host, the command is `executed` at once.

**Cause.** `is_durable` (`crates/device-store/src/primary.rs`) needs the local sync besides the write quorum, and setpoints and marks use `Replication::SyncedLocally`. `docs/reference/airframe.md` names only the quorum.

**Test.** `system-tests/devices/test_failing_airframe_disk.py`.
