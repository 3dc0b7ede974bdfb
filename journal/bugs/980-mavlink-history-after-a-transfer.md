# After a transfer and its reversal, a stale MAVLink restart undid a fuel cut

An independent test moved an aircraft to another gateway, released its cargo and cut its fuel there, and moved it back. The first gateway then executed a restart with the ticket from before the cut, and a restart and a release without a ticket.

**Cause.** The leader's interpreter kept the aircraft's history and tickets for its whole term. A transfer's rows enter the journal without passing it.

**Fix.** The leader drops that memory whenever it loads the aircraft from the journal.

**Cost.** As after a failover, the old engine ticket gets a `STATUSTEXT` and no `DENIED`.

**Test.** `test_commands_at_another_gateway_supersede_requests`.
