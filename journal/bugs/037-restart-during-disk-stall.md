# A lane that crashed during a disk stall stayed down

**Found by** a model that tested the flight path.

**How it showed.** With its file system frozen for 6 s, a killed lane gave no output for 5.4 s (`disk_stall_blocks_restart`).

**Cause.** Each start called `mkdir` on its main thread, which waits for a frozen file system even if the directory exists.

**Fix.** A start creates its directory only if that is missing. The first attempt left all creation to the storage thread, but a channel has none, and its directory no longer appeared.

**Test.** The script, since freezing a file system needs root.

**Cost.** None.
