# What root restores or adopts, the service can't read

**Found by** two models, which tested the operator's tools and the system's contracts.

**How it showed.** `sudo gerrow restore` exited with 0, and the service then called the journal damaged and started without it. `--adopt-data` as root
had no effect.

**Cause.** The tools created files of mode 0600 for their caller, and every reader took any failure to open a file for damage.

**Fix.**

- What root creates in a data directory gets the owner of the directory above it: the journal, its directories, a migrated journal, the ID files, and
  the secret of `up`.
- `EACCES` is an error in the settings. The supervisor checks the logs, checkpoints, journals and ID before any process starts, exits with 2 and advises
  `chown`. That also covers a directory in which root once ran `gerrow host`, where the airframe would have started anew. The gateway checks again at each of its starts.

**Tests.** `restored_journal_belongs_to_the_directorys_user_and_a_denied_one_is_no_damage`, which tests the owner only when it runs as root, and the
scripts `restore_as_root_is_discarded` and `adopt_data_as_root_has_no_effect`.

**Cost.** A host with one forbidden file doesn't start, where it used to fly without that file.
