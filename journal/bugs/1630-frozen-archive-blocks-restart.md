# A frozen archive disk kept a killed host from starting again

A tester saw twice that the supervisor did not exit after SIGTERM. On real processes, a second SIGTERM and SIGKILL did not end it either. Its record was complete, but the next supervisor exited with "another fleet is running" until the thaw.

**Cause.** The archiver's thread was in an uninterruptible wait. It shared the process's file descriptors, so the data directory's lock stayed.

**Fix.** That thread has its own table of descriptors, so a kill releases the lock and the ports. It writes each segment at an offset, so its last write, after the thaw, can't duplicate bytes that the next archiver has copied.

**Rejected.** A timeout for the join would not help, since a process can't exit while one of its threads waits.

**Limit.** SIGTERM alone still waits for the last copy, so under systemd the restart follows `TimeoutStopSec`. The fix needs Linux 5.9.

**Test.** `test_killed_host_restarts_while_its_archive_is_frozen`.
