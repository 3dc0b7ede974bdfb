# `gerrow apply` adds an aircraft that already flies

An independent test found it, with no fault: remove the second gateway, add an aircraft, and add a second gateway again. All 14 processes of that aircraft restarted on other hosts with blank logs, and it entered the safe state.
After a restore, the same left two copies of the aircraft, and a retried release executed twice.

**Cause.** Each gateway has its own count of the aircraft, and the last took every number above it as new. That count is stale if the gateway was away, or its journal was restored.
The coordinator asked only the hosts of the new placement, and ignored a reported configuration of another gateway.

**Fix.** Before an aircraft's first configuration, the coordinator asks every host that is not removed for that number. It adopts what one reports, whichever gateway has signed it, and that ends the task.

**Cost.** One exchange with each host for each batch of added aircraft, and up to 3 s if a host doesn't answer.

**Second fix.** The first skipped every host that didn't answer, so the aircraft was still added again while all of its hosts were cut off.
An addition now waits while the silent onboard hosts are more than half as many as one aircraft uses.

**Third fix.** The second didn't count drained hosts, and its message advised a drain. But a drain moves only the aircraft that the journal has, so a drained host can still run this one. Now only a removed host is taken to run nothing.
A test had required that a drain ends the wait; it now requires that of a removal.

**Cost.** With six hosts for each aircraft, four that are shut down block an addition until one is started or removed from the fleet file.

**Limit.** If the journal lacks an aircraft and an operator removes every host that knows it, nothing can tell its number from a new one.

**Tests.** `p2_drain_of_silent_hosts_adds_no_flying_aircraft_again`, `p2_aircraft_that_flies_is_not_added_again` and `p2_addition_waits_while_the_silent_hosts_could_run_the_aircraft` in `crates/changes`, and three in `system-tests/operations/test_stale_changes.py`.
