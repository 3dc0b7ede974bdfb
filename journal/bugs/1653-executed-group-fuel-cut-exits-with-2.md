# A group's fuel cut executes on every aircraft, and exits with 2

**Found by.** An independent test of the fix of [bug 1520](1520-group-fuel-cut-needs-every-gateway.md), which caused it.

**Trigger.** The selection has a tail number, and a gateway with a lower index that serves none of its aircraft has no majority.

**Effect.** Every cut executes. `gerrow uplink` waits for `--timeout-ms`, warns that nothing was sent to other selected aircraft, and exits with 2. With the aircraft's numbers it exits with 0.

**Cause.** `select_aircraft` (`src/commands/uplink/group.rs`) asks the gateways for a tail number in turn, and fails at the first 503. `send_independently` reports that failure although it has resolved and sent every item.

**Fix.** Each gateway is asked once for a tail number before any is asked again.

**Test.** `system-tests/clients/test_group_tail_numbers.py`.
