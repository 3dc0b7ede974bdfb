# Bug 452: a reload expired the unsent part of a group setpoint

**Found by** a model that tested the fix of [bug 324](324-fleet-setpoint-on-long-link.md). At a round trip of 0.7 s, 40 of 60 setpoints arrived expired.

**Cause.** A loaded page treated every stored command as sent, and `ttl_ms` changes only before the first attempt.

**Fix.** A page stores the IDs without an attempt when it unloads. The next page clears that list, and uses it only after a reload, so a duplicate of the tab gets none. The invariant stays: only one page extends
a command, and only before its first attempt. A resumed command still has no `is_new_id`.

**Rejected by reasoning.** The stored attempt count: it is written lazily, and a duplicate of the tab has it too.

**Test.** `test_reload_extends_only_setpoints_without_an_attempt`. Script: `reload_expires_group_setpoint`.

**Cost.** None. Nothing is extended while the page loads, so a load that outlasts the remaining 5 to 10 s expires the group, as any time without replies does.
