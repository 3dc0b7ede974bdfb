# Bug 1590: a drain that a stale journal has planned omits an aircraft (open)

**Found by** a tester's reading of the cause of bug 1544, and shown in the coordinator's tests. A drain is planned before the hosts have answered. It completes without an aircraft that has moved to that host since the backup.
By reading, a deployment does the same. A second run includes the aircraft.

**Cause.** The planner gives no task to an aircraft whose stored configuration has reached the goal.

**Options, not tried.** The task could wait for the hosts, as that of `gerrow park` does. Then, after any restart of a single gateway, one aircraft that is switched off would keep every drain from completing.

**Test.** `drain_that_a_stale_journal_has_planned_empties_its_host`, an expected failure.
