# A damaged write-ahead log released cargo twice

**Found by** a model that tested the gateway.

**How it showed.** The gateway was killed during a checkpoint, and one byte of `journal.sqlite-wal` was flipped. A release that had executed was `queued` again, and
executed a second time with no retry, or became `refused` (`damaged_wal_executes_twice`). One lost page write did the same (`--stale-page`).

**Cause.** The log's valid prefix took back the command's row, while the checkpoint had already copied its chain record. The chain looked complete, so nothing was
fetched, and the row was signed again. The rebuild kept a record whenever any row had its ID.

**Fix.**

- The check requires that no open row without a mark has a chain record. Each start runs it on the newest 10,000 records before it serves, and the whole check covers the rest.
- A start that finds a damaged log waits for the whole check, since any page may then be from another commit.
- The rebuild keeps a record only if its row is final, or names it. A dropped record is fetched again, which brings the outcome. Of two copies of a row it takes the later.
- The rebuild applies the entries that only the Raft log holds. It used to drop them, although a client may have seen them.

**Rejected.** The report proposed a rebuild after every damaged log. An ordinary power cut tears the log's last commit, which looks the same. A rebuilt replica ranks below any
intact one, so a power cut of all three could let a lagging replica win over the two that hold an acknowledged entry. A rebuild also reopens every waived gap.

**Tests.** `row_that_is_older_than_its_chain_record_is_damage_and_the_record_is_fetched_again`, `rebuild_applies_the_entries_that_only_the_log_holds`.

**Cost.** A start after a damaged or torn log waits for the whole check, which grows with the journal (docs/gateway.md has the figure). Each start reads 10,000 records and their rows.
