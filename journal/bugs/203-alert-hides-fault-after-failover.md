# Bug 203: an acknowledged alert hides a second failure across a change of leader

**Found by** a model that tested the fixes of the console and the alerts, in 3 of 3 runs; 829db40 has it too. Two actuators are silent, and the alert is acknowledged. One
recovers, and fails again while the replicas have no leader. The status lists the reason, and there is no new alert.

**Cause.** The fix of bug 82 recognized a returning reason by `critical_reasons` in `events/alerts.rs`, which only the leader's memory had.

**Fix.** That field is gone. An acknowledged alert drops each reason that ends, and is stored again, so a return is a further reason to any leader. If the fault both ends and returns
while there is no leader, no status shows that; its `silent` or `faulty` event then drops the reason. Storing `critical_reasons` would have changed the journal's format, and missed the second case.

**Test.** `acknowledged_alert_hides_no_fault_that_returns_during_a_change_of_leader`. Script: `acknowledged_alert_hides_fault_after_failover`, 3 of 3 runs and the control.

**Cost.** While an aircraft is critical, a warning that ends and returns also raises the alert again.
