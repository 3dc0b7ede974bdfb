# Bug 1680: a dead fuel actuator blocks an engine restart from before the gateway's start

**Found by** a tester, who tried to break the fix of bug 1650, which caused it.

**Trigger.** The fuel actuator is down, and the gateway restarts on its current journal. An engine restart is dated before that start.

**Effect.** Each attempt is held and gets 503, until the command has expired. Nothing is stored, and a newly issued restart is not held. Before the fix of bug 1650 it executed after 5 s.

**Cause.** `may_lack_replacement` (`crates/gateway-core/src/leader/gaps.rs`) held the command for an unread mark of the fuel actuator, also after both controllers' logs have been read.

**Fix.** Only a record that a controller may yet supply holds it.

**Test.** `system-tests/recovery/test_issue_order_after_outage.py`.
