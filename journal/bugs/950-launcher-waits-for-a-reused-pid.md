# Bug 950: the tests' launcher waited for the exit of a reused pid

**Found by** repeats of the system tests beside other load. It is a bug of the tests, and could hit any that stops a machine.

**How it showed.** Once, `Machine.stop` raised "expected within 30 s: the exit of pid 28149", after the supervisor had exited. That pid had been a sensor's, 23 s earlier.

**Cause.** `Process` was only a pid, and `stop` looks at the children after the supervisor's exit, up to a second after theirs. The machine had 32,768 pids and used 1,300 a second.
That another process or thread had taken the pid is an inference: three minutes later an unrelated process had it. `send_signal` could likewise have hit another test's process.

**Fix.** `Process` also holds the start time from `/proc/PID/stat`. `Machine.pause` and `cut_power` now also wait until every process has stopped; no failure was traced to that.

**Test.** `test_process_is_not_confused_with_a_successor_that_reuses_its_pid` reuses a pid in a private pid namespace.
