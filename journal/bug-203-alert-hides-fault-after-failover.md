# Bug 203: an acknowledged alert hides a second failure across a change of leader

**Found by** a model that tested the fixes of the console and the alerts, in 3 of 3 runs; 829db40 has it too. Two actuators are silent, and the alert is acknowledged. One
recovers, and fails again while the replicas have no leader. The status lists the reason, and there is no new alert.

**Cause.** The fix of bug 82 recognizes a returning reason by `critical_reasons` in `events/alerts.rs`, which only the leader's memory has.

**Open.** No fix was tried. The stored alert could drop a critical reason once that has ended and is acknowledged, or store which of its reasons are current.
Script: `acknowledged_alert_hides_fault_after_failover`.
