# After a cancelled rotation, the next kept the earlier authority

A tester found it on real processes. `gerrow rotate-keys` exited with 0 after `keygen --rotate-authority`, and a gateway with the earlier key file then released cargo.

**Cause.** A cancelled rotation leaves the aircraft `Announced`. The next one has the same `key_epoch` as its goal, so it only finishes that, and a new authority is adopted only from `Idle`.

**Fix.** None yet.

**Test.** `test_earlier_authority_executes_no_command_after_a_rotation` is an expected failure.
