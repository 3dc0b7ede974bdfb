# Bug 974: a stale disk gives a tail number back to its earlier aircraft

**Found by** an independent test of the fix of bug 902. After two aircraft had swapped their tail numbers, a single gateway started on a snapshot, and the wrong one released its cargo.

**Cause.** The journal was compared with the fleet file only after `gerrow restore`.

**Fix.** The journal keeps the tail numbers of the fleet file with which a single gateway last started. A start with other ones drops each tail number that the file gives to another aircraft.

**Options.** A comparison at every start would drop correct tail numbers after a crash of the gateway's process, since its supervisor keeps the file that it read before the change.
Cancelling changes and draining hosts in the same way would hit every restart with an updated file. Replicas are left out, because a stale one catches up, and their files can differ.

**Cost.** After a start with an edited file that has yet to be applied, the disputed tail numbers get 400 until `gerrow apply`. Numbers work.

**Left.** A fleet file with the tail numbers of the snapshot's own start shows nothing. A removed host is still active again, and a cancelled change resumes.
All three need the inventory's revision on the hosts, and a gateway that resolves no tail number before they have answered. That is a new kind of step, and makes a fuel cut by name depend on TCP.

**Tests.** `test_stale_disk_returns_no_tail_number` and `test_restart_keeps_the_applied_tail_numbers`.
