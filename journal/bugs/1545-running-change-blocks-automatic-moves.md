# Bug 1545: a host that died during a change was never emptied

**Found by** a tester, who crashed a host during `gerrow deploy`. Its fuel actuator stayed dead beside an empty spare host.

**Cause.** The change waited for the dead host, and the balancer skipped every aircraft with a task.

**Fix.** The move off a dead and unreachable host joins the aircraft's other tasks, as a drain does. While it is queued, the open step no longer waits for that host.
A host that still answers is left alone during a change, since its silence can be that of a broken release, which a move would spread.

**Cost.** The dead host's processes are not observed with their new release.

**Tests.** `host_that_dies_during_a_change_is_emptied`, and `system-tests/operations/test_moves_during_changes.py`.
