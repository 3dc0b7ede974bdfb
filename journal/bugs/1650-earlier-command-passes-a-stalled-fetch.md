# An earlier engine restart undoes a forgotten fuel cut after an outage of the ground link

**Found by.** An independent test of the fix of [bug 1500](1500-earlier-command-passes-the-fetch.md).

**Trigger.** A gateway starts on a stale journal, and first hears the aircraft over 3 s later. The ground round trip is 0.4 s. An engine restart has a generated ID, and was issued before a fuel cut that the journal lacks.

**Effect.** The restart executes, and reopens the valve. An earlier setpoint likewise undoes a later one. Both the outage and the round trip are needed: with 2 s, or with 40 ms, the restart is `refused`.

**Cause.** `may_lack_replacement` (`crates/gateway-core/src/leader/gaps.rs`) holds the command only while the gap is progressing, which ends 3 s after the start. When the link returns, the aircraft is heard before the fetch has advanced.

**Fix.** A gap also holds the command until the controllers' newest records have been read, and while a missing record has not been denied by both.
A first version held it behind any gap, and seeds failed: a retry never got an outcome. A second held it while a device had not reported, and a tester saw a dead valve block such a restart until it expired (bug 1680).

**Cost.** While such a gap lasts, a setpoint or a restart that is dated before the gateway's start gets 503. A newly issued one still passes.

**Test.** `system-tests/recovery/test_issue_order_after_outage.py`, for both bugs.
