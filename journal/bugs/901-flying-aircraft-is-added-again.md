# `gerrow apply` adds an aircraft that already flies

An independent test found it, with no fault: remove the second gateway, add an aircraft, and add a second gateway again. All 14 processes of that aircraft restarted on other hosts with blank logs, and it entered the safe state.
After a restore, the same left two copies of the aircraft, and a retried release executed twice.

**Cause.** Each gateway has its own count of the aircraft, and the last took every number above it as new. That count is stale if the gateway was away, or its journal was restored.
The coordinator asked only the hosts of the new placement, and ignored a reported configuration of another gateway.

**Fix.** Before an aircraft's first configuration, the coordinator asks every host that is not removed for that number. It adopts what one reports, whichever gateway has signed it, and that ends the task.

**Cost.** One exchange with each host for each batch of added aircraft, and up to 3 s if a host doesn't answer.

**Left.** The plan still lists "add aircraft". A host that doesn't answer is skipped, since a dead host would otherwise block every addition. So the aircraft is still added again if none of its hosts and none of its gateway's hosts that know it answers.

**Tests.** `p2_aircraft_that_flies_is_not_added_again` in `crates/changes`, and three in `system-tests/operations/test_stale_changes.py`.
