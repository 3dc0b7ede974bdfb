# One gateway's outage blocks a group's fuel cut for every aircraft (open)

**Found by.** A tester.

**Trigger.** The fleet has two gateways, and one is down or has no majority. An operator runs `gerrow uplink all cut-fuel-valve`, or gives a list with aircraft of both.

**Effect.** Nothing is sent, also to the aircraft of the working gateway. The exit code is 2: at once if the gateway is down, and after the whole timeout of 15 s if it has no majority. With three gateways and one URL, a paused one also delayed a list without any of its aircraft by 1.25 s. Without the trigger: the same line executes with both gateways up, and so does a cut for aircraft 0 alone during the outage.

**Cause.** `prepare_groups` in `src/commands/uplink/group.rs` prepares every gateway's commands before it sends any, and any failure ends it.

**Test.** `system-tests/gateway/test_other_gateways_outage.py`.
