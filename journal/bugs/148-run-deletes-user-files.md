# `run` deletes a user's files

**Found by** a model that tested the operator's procedures.

**How it showed.** A file that was put in `data/` during a run, and a record that was copied to `violations/`, were gone after the next run.

**Cause.** A run listed everything that had appeared in `data/` as its own, and removed the record in every directory under `violations/`.

**Fix.** It removes only `violations/host-N`, and lists only files in its processes' directories that have a name which a process gives. The first fix
took every file there. My first list of names lacked the telemetry's, so the test now also checks that each file of a process is listed.
Names are the only evidence, since the processes run as the user who adds the file. A scenario that empties or rewinds a process's
disk still does so with all that is on it.

**Test.** `a_run_keeps_a_file_from_during_the_last_run_and_a_saved_record`.

**Cost.** None.
