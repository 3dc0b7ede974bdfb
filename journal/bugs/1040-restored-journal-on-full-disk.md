# The first start after a restore serves nothing on a full disk (open)

An independent test filled a single gateway's disk between `restore` and the start. The gateway then exits every second, until there is space. The same happens without a free inode. Without the restore, both cases serve reads.

**Cause.** That start must write three times: it leaves the backup's rollback mode, creates the write-ahead log, and deletes the backup's operators.

**Plan, not tried.** `restore` does all three, and the start takes `SQLITE_CANTOPEN` as a reason to keep the log's index in memory. The deletion draws a random log position, which the comparison of restored files in
`test_no_failed_system_call_gives_a_wrong_result_or_cause` would have to allow for. A gateway that requires tokens would still serve nothing, since a restore leaves it no operator.

**Test.** `test_restored_journal_is_served_on_a_full_disk`, an expected failure.
