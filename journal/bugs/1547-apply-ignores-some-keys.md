# An applied fleet file's signing key was ignored

A tester found it on real processes. After `mavlink_signing_key_file` or `ground_interfaces` was added, `gerrow apply` reported `completed`, and named no restart.

**Cause.** `list_fixed_settings` omits those keys.

**Fix.** None yet.

**Test.** `test_apply_names_a_signing_key_that_needs_a_restart` is an expected failure.
