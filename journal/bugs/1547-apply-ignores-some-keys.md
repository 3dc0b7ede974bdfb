# Bug 1547: `gerrow apply` ignored some keys

**Found by** a tester. It said `completed` for an edit of `mavlink_signing_key_file`, `mavlink_unsigned_setpoints` or `ground_interfaces`.

**Cause.** Only a start reads them, and the list of fixed keys lacked them.

**Fix.** They are in that list, so `apply` refuses and names the restart. Only the presence of the key file is compared, since its path depends on the fleet file's directory.

**Cost.** After an edit of `ground_interfaces`, the gateways too must restart before the next `apply`.

**Test.** `test_apply_names_a_signing_key_that_needs_a_restart`.
