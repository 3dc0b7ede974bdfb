# A command that expires during a failover blames a healthy aircraft

**Found by.** A tester, under load with single faults.

**Trigger.** A signed command reaches its `ttl_ms` while the gateway fails over or restarts. The aircraft has no fault.

**Effect.** The command is `refused`, which is right, with a false and final reason: `fewer than two channels are healthy`, `its actuator is not running` or `both controllers are down`. That was 13 of 36 commands. Without the failover, the reason is the time to live.

**Cause.** `find_rejection_cause` (`crates/uplink/src/deadlines.rs`) takes the cause from `check_path` at the moment of the rejection. A new leader counts the link as up after any one heartbeat, and takes each process that it has not yet heard for one that is down.

**Fix.** For 0.5 s after a leader has first heard the aircraft, the reason is the time to live, which is true in any case. When a command is rejected has not changed.

**Cost.** In that time, the reason does not name a process that really is down.

**Test.** `system-tests/recovery/test_refusal_reasons.py`, which failed before the fix.
