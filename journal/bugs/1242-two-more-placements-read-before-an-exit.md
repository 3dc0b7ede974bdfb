# Bug 1242: two more tests listed the processes before a moved one had exited

**Found by** looking for [bug 955](955-placement-read-before-an-exit.md)'s mistake elsewhere. Neither test was seen to fail, and no old process outlasted any of 32 drains and their reversals.

**Cause.** A change is complete while an old process may run for 0.5 s more. A SIGTERM that arrives just before the process's wait could use all of that time.

**Fix.** `test_added_hosts_get_processes_and_keep_them_after_every_host_restarts` and `test_drain_avoids_a_port_that_another_program_has` wait for at most 5 s. A process that stays still fails them.
