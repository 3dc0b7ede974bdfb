# A record has no manifest, or another fleet's, and `record_failing` is false

**Found by** a model that tested the flight record and its tools.

**How it showed.** With `record/` on a volume of its own, or after a start on a full disk, a fleet flew and wrote segments that no tool could read.

**Cause.** The supervisor tried once to move the earlier record and once to write the manifest, and only logged a failure. The writer knew nothing of
either. A mount point can't be renamed, so there the move always failed, and `lost+found` counted as an earlier record.

**Fix.** The record's thread owns both steps (`ManifestWriter`), retries them at each drain, and sets `record_failing` until they succeed. Until the
move has succeeded, blocks are dropped as failed writes, so none lands under another fleet's manifest. Only manifests and series count as a record.

A `record/` that can't be renamed is archived inside itself, in `record/earlier-records/N/`. So is a symbolic link, whose renaming had moved the new
record to the data disk without a word. The files go to a staging directory first, and the next start completes an interrupted move.

Rejected: refusing the start, since a record must not ground a fleet; and copying to the other disk, which can take minutes and fill it.

**Tests.** `failed_write_of_the_manifest_is_reported_and_retried`, `no_block_is_appended_to_the_record_of_another_fleet`, and
`record_on_a_volume_of_its_own_stays_there_when_the_fleet_changes`, which uses a link. Only `record_on_own_disk.py` covers a real mount point.

**Cost.** None on the frame or command path.

**Checked afterwards.** Each test fails without its part of the fix: the retry, the suspension of writes, and the inner archive. Only the scripts cover the way to `record_failing`.
