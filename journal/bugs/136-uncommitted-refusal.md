# An old leader's uncommitted refusal hid an execution

**Found by** a model that tested the operator's procedures.

**How it showed.** A leader lost its peers just as it refused a queued release, and the next leader executed it. After a restore of the old leader's backup, or its start beside an empty replica, the release was
`refused` for good (`restored_uncommitted_refusal_hides_execution`).

**Cause.** A restored replica commits its log's last entry, which Raft allows. That entry had a final state that no other memory held, and a fetched receipt never replaces a final state.

**Fix.** That of [bug 30](030-refusal-forgotten.md): a refusal is final only once the device and a controller hold it, which they can only after an earlier entry has committed. An uncommitted entry then has
at most an open rejection, and the fetched receipt settles it. The script exited with 1 until that change, and with 0 after it.

**Rejected.** A backup could leave out its unapplied entries. A client may have seen those, and the start without a backup would be unchanged.

**Test and cost.** Those of bug 30, and the script.
