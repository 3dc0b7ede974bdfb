# Bug 974: a stale disk gives a tail number back to its earlier aircraft

**Found by** an independent test of the fix of bug 902. After two aircraft had swapped their tail numbers, a single gateway started on a snapshot, and the wrong one released its cargo.

**Cause.** The journal was compared with the fleet file only after `gerrow restore`.

**Fix.** The journal keeps the tail numbers of the fleet file with which a single gateway last started. A start with other ones drops each tail number that the file gives to another aircraft.

The first version also did so for a file that was older than the journal, and an independent test showed it to refuse a fuel cut by name after a plain restart. So the journal now keeps each entry that a change has replaced, and such an entry disputes nothing.

**Options.** A comparison at every start would drop correct tail numbers after a crash of the gateway's process, since its supervisor keeps the file that it read before the change.
Cancelling changes and draining hosts in the same way would hit every restart with an updated file. Replicas are left out, because a stale one catches up, and their files can differ.

**Cost.** After a start with an edited file that has yet to be applied, the disputed tail numbers get 400 until `gerrow apply`. Numbers work.

**Second fix.** A fleet file shows nothing if it is as old as the snapshot. A removed host was also still active again, and a cancelled change resumed. Only the hosts outlive a stale disk, so each configuration now has its gateway's revocations:
the removed hosts, and the counts of tail-number removals and of cancellations. A coordinator that adopts higher ones removes those hosts, drops every tail number, or cancels every running change.
A single gateway resolves no tail number until most hosts of one aircraft have answered, or every exchange has failed.

The revocations are a suffix of the signed body, which earlier builds ignore. A list of the removed tail numbers would be more precise, but every configuration would grow with the fleet.

**Cost.** Each such change gives every aircraft one more version, which restarts nothing. A change doesn't wait for that on an unreachable aircraft. After a single gateway's start, a request with a tail number waits for one exchange, or for 3 s if most hosts are dead.
The test `cancelled_change_takes_no_further_step` now expects that one version.

**Left.** A stale tail number still resolves if no host answers by TCP, and on a restored replicated gateway until the first has. Refusing it there would block every fuel cut by name behind address translation (690) for good.
A revocation that had reached no host is on the lost disk alone, so nothing can recover it. The expected failure is `stale_journal_that_reaches_no_host_resolves_no_removed_tail_number`.

**Tests.** `test_equally_old_fleet_file_returns_no_tail_number`, `test_stale_disk_returns_no_removed_host`, `stale_journal_resumes_no_cancelled_change`, `only_a_fleet_file_that_may_be_newer_than_the_journal_drops_a_tail_number`, `test_stale_disk_returns_no_tail_number` and `test_restart_keeps_the_applied_tail_numbers`.

An independent test also found that a restart with the original file, after a restart with an edited one and its `apply`, drops that tail number until the next `apply`.
