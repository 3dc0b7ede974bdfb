# Bug 135: a stream that resumed after a restore missed the restored events

**Found by** a model that tested the connectors. The reader had last connected to the empty journal that the backup replaced.

**Cause.** An event ID is a time. One from another journal was recognized only while it exceeded this journal's last, which the first change
ended.

**Fix.** Each new leader stores the range between the journal's last ID and the time of its start. This journal never uses an ID in it, so
such an ID replays everything.

**Test.** `id_from_another_journal_gets_a_full_replay`. Script: `stream_skips_restored_rows`.

**Cost.** One small value for each start of a leader. Like the IDs themselves, the range relies on a clock that has not gone back.
