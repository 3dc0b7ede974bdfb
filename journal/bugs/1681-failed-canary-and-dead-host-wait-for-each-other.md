# Bug 1681: a failed canary's reversal and a dead host's move wait for each other (open)

**Found by** a tester, who tried to break the fixes of bugs 1545 and 1641. The build before them has it too.

**Trigger.** A release that can't run its processes is on a canary's first host, and another host of that aircraft dies before the reversal.

**Effect.** The release is not reversed, and the dead host is not emptied. With two channels down the aircraft stays in the safe state, and no fuel cut executes. Draining the dead host did not end it in 15 s.

**Cause.** In `crates/changes/src/coordinator/lifecycle.rs`, the reversal needs every active host (`is_host_required`), and the move needs every other process healthy (`check_health`).
After a drain the reversal still waits, since `check_health` doesn't let it restart a channel while another is down, although that channel is down too.

**Test.** `system-tests/operations/test_failed_release_with_dead_host.py`.
