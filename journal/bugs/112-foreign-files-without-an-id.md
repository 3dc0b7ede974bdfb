# Another fleet's files without an ID were adopted

**Found by** reading the earlier limits. This entry covers only the foreign files of that bug.

**How it showed.** Only the data directory and the journal name their fleet. A controller's log or a checkpoint that was copied in from another fleet was used.
That mattered more once [both controllers' word](044-old-entries-taken-for-forgeries.md) could import an entry without a valid signature.

**Fix for logs.** `data/layout.toml` notes the keys under which a blank directory was first used, until they change or `--adopt-data` runs. While that note
holds, every log with signed commands must have one that verifies, or the host refuses to start and names it. This needs no new format.

**Fix for checkpoints.** Each page of version 5 names its fleet and its aircraft, and the supervisor compares both before it starts a process. Another aircraft's checkpoint was the same mistake.
`--adopt-data` rewrites the file. The owner is in the page and not in the checkpoint, since the hosts' keys already separate the fleets on the wire.

**What has no fix.** A checkpoint of f09077b or earlier, and a directory of 7151f6f or earlier without a signed command, hold nothing that depends on their fleet. Another fleet's can be byte for byte this fleet's own
backup, which must open. After a change of the secret, the same holds for a single log.

**Tests.** `up_refuses_a_controllers_log_of_another_fleet`, `up_refuses_a_checkpoint_of_another_fleet_or_aircraft`, and for the migration `page_of_version_4_keeps_its_effects_and_has_no_owner`.
Script: `foreign_checkpoint_is_adopted`.

**Cost.** A start reads each log and each checkpoint twice, and checks one signature for each log. A page has up to 25 more bytes.
