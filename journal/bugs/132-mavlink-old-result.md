# Bug 132: a setpoint whose first datagram was lost got an earlier `ACCEPTED`

**Found by** a model that tested the connectors. After A, then B by another `MAV_CMD`, the retransmission of a second A got `ACCEPTED` and
never executed.

**Cause.** A later setpoint was looked for only among the same client's frames of the same `MAV_CMD`.

**Fix.** An acknowledged call's result is repeated only if the journal has no later command of that action, from any client. Otherwise the
frame gets `TEMPORARILY_REJECTED`. The design is in [bug 58](058-mavlink-replica-links.md).

**Test.** `test_retransmission_gets_no_old_result_after_another_clients_setpoint`. Script: `mavlink_accepted_without_execution`.

**Cost.** A search of the history for each such retransmission.
