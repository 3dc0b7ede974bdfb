# Bug 64: a setpoint from a short outage never executed

**Found by** a model that tested the clients. 30 retransmissions to a healthy gateway each got the text from the outage.

**Cause.** A reply without a result was replayed like any other, and each replay renewed its time in the table.

**Fix.** No reply is cached. A retransmission looks its command up, and submits it if it is absent. If the journal could not store the first
frame, the port remembers its arrival as the issue time. The design is in [bug 58](058-mavlink-replica-links.md).

**Test.** `setpoint_from_an_outage_executes_when_it_is_retransmitted`. Script: `mavlink_cached_unknown`.

**Cost.** After an outage of over 10 s the retransmission gets `FAILED`, since the command has expired.
