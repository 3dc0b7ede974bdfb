# Bug 1541: a release whose processes crashed every second passed its canary

**Found by** a tester, who killed only the processes that ran the new executable. `gerrow deploy` exited with 0 after 36 crashes, and both aircraft cycled through the safe state.

**Cause.** The observation read only the heartbeats' health. A supervisor restarts a process before the gateway calls it silent.

**Fix.** Another process ID counts as an unhealthy moment: the observation starts again, and after the first 10 s the deployment fails.

**Cost.** An unrelated kill of an observed process has the same effects. A crash that is rarer than the observation's length still passes.

**Test.** `system-tests/operations/test_canary_crashes.py`.
