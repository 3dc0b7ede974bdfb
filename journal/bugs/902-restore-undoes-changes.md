# A restore undoes changes of the fleet (902 to 904)

An independent test found three effects of one cause.

| Bug | After a restore of an earlier backup |
|---|---|
| 902 | A tail number named its earlier aircraft again, and that one released its cargo. |
| 903 | A removed host was active, and the next move gave it a controller and its keys. An empty journal did the same. |
| 904 | A deployment that had been cancelled since the backup was performed. |

**Cause.** These facts are only in the journal, and the coordinator took a restored journal for a current one. The hosts' signed configurations correct everything else.

**Options.** The journal's epoch also rises at an ordinary start of a single gateway, so it can't tell a restore. Refusing all tail numbers until the next `gerrow apply` would block a fuel cut by name, which b92710e allowed.
Letting the fleet file win is wrong if that is the older of the two.

**Fix.** Each write of the coordinator includes one value that a restore deletes. Without it, the coordinator does only what is safe whichever is newer: it cancels the running changes, drains the onboard hosts that the machine's fleet file lacks,
and drops the tail numbers that the file gives to other aircraft.

**Cost.** After a restore, the operator repeats an unfinished change. With an old fleet file, added hosts are drained until `gerrow drain --undo`.
A journal that had stored no change looked like a lost one, so a restart with an edited fleet file drained a host before any `gerrow apply` (976).
The first coordinator now writes that value by itself; the test is `test_restart_with_a_fleet_file_that_lacks_a_host_drains_none`.

**Left.** A second independent test showed that a single gateway on a stale disk, such as a snapshot, had all three effects, since only `gerrow restore` deletes the value ([974](974-stale-disk-returns-tail-number.md)). Its fix also covers a fleet file that is as old as the backup. A later drain is always lost.

**Tests.** `system-tests/operations/test_stale_changes.py`.
