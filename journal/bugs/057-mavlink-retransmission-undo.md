# Bug 57: a retransmitted setpoint undid a later one

**Found by** a model that tested the clients, and one that tested the documented contracts. It took a restart, a failover, or 16 other
commands.

**Cause.** The table of recent commands was in one process's memory, and a frame that it lacked became a new command.

**Fix.** A retransmission finds its call in the journal, and names the same command ID with the first frame's issue time. If the call may
have been evicted, or was lost with the journal and the aircraft's logs have an equal setpoint of that sender from the last minute, it gets
`TEMPORARILY_REJECTED`. The design is in [bug 58](058-mavlink-replica-links.md).

**Test.** `test_retransmission_after_a_restart_undoes_no_later_setpoint`,
`retransmission_joins_its_call_and_a_repeated_value_starts_another` and `retransmission_of_an_evicted_call_is_never_a_new_one`. Script:
`mavlink_retransmission_undo`, with its variants.

**Cost.** A frame with `confirmation` above 0 gets no acknowledgement while the surfaces have a gap. A client that sends over three
setpoints a second must resend with `confirmation` 0 if a first frame is lost.
