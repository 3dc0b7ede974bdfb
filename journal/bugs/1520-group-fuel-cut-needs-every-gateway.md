# One gateway's outage blocks a group's fuel cut for every aircraft

**Found by.** A tester.

**Trigger.** The fleet has two gateways, and one is down or has no majority. An operator runs `gerrow uplink all cut-fuel-valve`, or gives a list with aircraft of both.

**Effect.** Nothing is sent, also to the aircraft of the working gateway. The exit code is 2: at once if the gateway is down, and after the whole timeout of 15 s if it has no majority. With three gateways and one URL, a paused one also delayed a list without any of its aircraft by 1.25 s. Without the trigger: the same line executes with both gateways up, and so does a cut for aircraft 0 alone during the outage.

**Cause.** `prepare_groups` in `src/commands/uplink/group.rs` prepares every gateway's commands before it sends any, and any failure ends it.

**Fix.** For a protective action, each gateway's commands are dated and sent in their own thread. If the check of the whole selection fails for an outage, or takes over 0.5 s, each gateway that replies gets the commands of the aircraft on its own list.
The result names the failure, and the exit code is 2, or 3 with `--id`. Any other action is still sent to all aircraft or to none.

**Cost.** With a slow or absent gateway, a list with an aircraft that the fleet lacks no longer keeps the others' cuts from being sent.

**Limit.** A paused gateway delays the cuts by 0.5 s, and those that the client can reach only through a forwarding gateway by another 1.25 s.

**Test.** `system-tests/gateway/test_other_gateways_outage.py`, which failed before the fix.
