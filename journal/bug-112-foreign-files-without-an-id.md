# Another fleet's files without an ID are adopted (partly fixed)

**Found by** reading the earlier limits. This entry covers only the foreign files of that bug.

**How it showed.** Only the data directory and the journal name their fleet. A controller's log or a checkpoint that was copied in from another fleet was used.
That mattered more once [both controllers' word](bug-044-old-entries-taken-for-forgeries.md) could import an entry without a valid signature.

**Fix for logs.** `data/layout.toml` notes the keys under which a blank directory was first used, until they change or `--adopt-data` runs. While that note
holds, every log with signed commands must have one that verifies, or the host refuses to start and names it. This needs no new format.

**Still open.**

- A directory of 7151f6f or earlier without a signed command has nothing that tells it from this fleet's own. Refusing all of them would refuse every upgrade
  of an airframe host. After a change of the secret, the same holds for a single log.
- A checkpoint has neither an ID nor a signature. Storing the fleet ID in it would fix that for new files, and has not been tried. `reproductions/operations/foreign_checkpoint_is_adopted.py` shows it.

**Test.** `up_refuses_a_controllers_log_of_another_fleet`.

**Cost.** A start reads each log twice, and checks one signature for each.
