# Fetched commands lost their operator and times

**Found by** a model that read the journal and the manual's limits.

**How it showed.** After the loss of the journal, a command that came back from the controllers had no `operator` or `ttl_ms`, and the times of the fetch.

**Cause.** Its record held only the ID, the action and the value.

**Fix.** The record has the command's [origin](024-issue-time-forgotten.md). A fetched row gets its operator, its `ttl_ms`, the command that it restores and the time of its
acceptance, by which the history filters. A retry with another `ttl_ms` gets 409, as it does with the journal kept.

**What stays.** The later stages and `cancelled_by` come after the record is signed, so they are not in it (`fetched_command_lacks_cancellation`, an expected failure). The last stage's time is that of the commit that shows it, so
two histories that differ only in that time leave the same bytes on the aircraft until a further datagram arrives. Only a second round trip before each acknowledgement would close that window. A copy that follows the acknowledgement would keep
most of them; it needs a new kind of entry in the wire format and the log, and a third log write for each command, and was not built.
That argument does not cover `cancelled_by`: [a cancellation's record](311-cancelled-command-resumes.md) could name its command and operator. Commands of earlier
releases have no origin. This entry does not cover the bug's other parts: a diverged journal's events, the upgrade to three lanes, and foreign files.

**An attempt that was not kept.** A prototype signed a record with the ID and the operator at each cancellation. On real processes, the fetched release then had its `cancelled_by`. Commit 70308360 can't decode that record: after a rollback on an
empty journal, the cargo had a gap that only a waiver ends, and without the prototype it had none. A release would also need version 5 of the journal and a migration of every stored one, which were not built. It keeps no stage, and no cancellation
that is confirmed while the ground link is down, so the bug would stay open.

**The console** took a missing `cancelled_by` for the gateway's own cancellation, and said "Cancelled by the gateway" of an operator's. It now names nobody (`test_cancellation_without_an_operator…`).

**Test.** `fetched_setpoint_keeps_its_operator_and_times_and_supersedes_an_older_one`.

**Cost.** See the origin.

Events and unacknowledged alerts are lost with the journal too, since no aircraft stores them. `reproductions/load` shows that with `--gateways 1 --disks stale,empty`; no fix was tried.
