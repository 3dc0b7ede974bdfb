# `run` deletes a user's files

**Found by** a model that tested the operator's procedures.

**How it showed.** A file that was put in `data/` during a run, and a record that was copied to `violations/`, were gone after the next run.

**Cause.** A run listed everything that had appeared in `data/` as its own, and removed the record in every directory under `violations/`.

**Fix.** It lists only files in its processes' directories, and removes only `violations/host-N`. A process's directory is its simulated disk, which a
scenario may also empty or damage, so a file that appears there during a run still counts as the run's.

**Test.** `a_run_keeps_a_file_from_during_the_last_run_and_a_saved_record`.

**Cost.** None.
