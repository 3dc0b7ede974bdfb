# Two more effects of stale changes (906, 907)

An independent test found both. Each has a test in `system-tests/operations/test_stale_changes.py`.

**906.** After a restore of a backup from before an aircraft's last commands and its retirement, those commands were absent with no gap, and a retry got 400. A retired aircraft is not served, so the leader opens no gap for it.

The first fix marked a retirement that the coordinator learned from a host, and gave 503 to each ID of that aircraft that the journal lacked. A search still showed no gap. And a second test got the 400 again by running `gerrow apply` before a host had answered.

The mark now has the opposite default. Every retirement sets it, and only the leader's report of a history without a gap clears it, normally in the same commit. A retirement waits for a fetch that makes progress.
Searches and streams list a marked aircraft in `incomplete_aircraft`, as well as any other of the gateway's aircraft that it doesn't serve. The 404 of a look-up says that the ID may have been used, as with any gap.

**Cost.** An aircraft that is retired with a gap, such as one that a restarted single gateway has never heard, stays in `incomplete_aircraft`. The commands themselves can't be fetched from stopped controllers, and are only in the flight record.

**Test.** `test_restored_gateway_reports_the_gap_of_a_retired_aircraft`.

**907, open.** After any live change, `gerrow up` refuses another `--aircraft` or `--surface-lanes`. It derives its authority from the layout, so it rejects its own `data/configurations`.
Setting that file aside was considered and rejected: a retired aircraft would fly again, and an added or rekeyed one would lose the keys that verify its logs. A fix must sign each stored configuration again for the new layout, and was not tried.
