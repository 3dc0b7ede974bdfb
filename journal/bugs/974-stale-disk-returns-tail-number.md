# Bug 974: a stale disk gives a tail number back to its earlier aircraft

**Found by** an independent test of the fix of bug 902. After two aircraft had swapped their tail numbers, a single gateway started on a snapshot, and the wrong one released its cargo.

**Cause.** The journal was compared with the fleet file only after `gerrow restore`.

**Fix.** The journal keeps the tail numbers of the fleet file with which a single gateway last started. A start with other ones drops each tail number that the file gives to another aircraft.

The first version also did so for a file that was older than the journal, and an independent test showed it to refuse a fuel cut by name after a plain restart. So the journal now keeps each entry that a change has replaced, and such an entry disputes nothing.

**Options.** A comparison at every start would drop correct tail numbers after a crash of the gateway's process, since its supervisor keeps the file that it read before the change.
Cancelling changes and draining hosts in the same way would hit every restart with an updated file. Replicas are left out, because a stale one catches up, and their files can differ.

**Cost.** After a start with an edited file that has yet to be applied, the disputed tail numbers get 400 until `gerrow apply`. Numbers work.

**Left.** A fleet file shows nothing if it is as old as the snapshot, or returns a tail number to an aircraft that had it before the snapshot. A removed host is still active again, and a cancelled change resumes.
All three need the inventory's revision on the hosts, and a gateway that resolves no tail number before they have answered. That is a new kind of step, and makes a fuel cut by name depend on TCP.

**Tests.** `only_a_fleet_file_that_may_be_newer_than_the_journal_drops_a_tail_number`, `test_stale_disk_returns_no_tail_number` and `test_restart_keeps_the_applied_tail_numbers`.

An independent test also found that a restart with the original file, after a restart with an edited one and its `apply`, drops that tail number until the next `apply`.
