# A lagging replica with a large journal never catches up

An independent test found it, with 1 ms added to each read: every copy of the journal failed with "Connection reset by peer".

**Cause.** The replica opened the download, and then dropped its old tables before it read a byte. The source closes a connection that accepts nothing for 10 s.
[Sealed segments](../decisions/sealed-segments.md) have since bounded the commands in the tables, but the events still grow.

**Fix.** The download starts when the import asks for its first chunk.

**Test.** `download_starts_only_when_the_journal_can_take_it`.
