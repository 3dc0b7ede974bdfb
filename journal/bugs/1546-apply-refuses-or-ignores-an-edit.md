# `gerrow apply` refused one edit and ignored others (1546, 1547)

A tester found both. The tests are in `system-tests/operations/test_applied_fleet_files.py`.

**1546.** With three gateways, a fleet file that raised `aircraft` from 3 to 4 was unreadable, since ranges of two aircraft leave the third gateway none. Only the base layout is divided by ranges, so now only the `keygen` of a base layout applies that rule.

**1547.** `apply` said `completed` for an edit of `mavlink_signing_key_file`, `mavlink_unsigned_setpoints` or `ground_interfaces`, which only a start reads. They are now among the fixed keys, so it refuses and names the restart.
Only the presence of the key file is compared, since its path depends on the fleet file's directory. The cost is that a gateway must restart for new `ground_interfaces` before the next `apply`.
