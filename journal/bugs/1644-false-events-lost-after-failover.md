# Bug 1644: a failover while an aircraft is stopped reports lost events

**Found by** a tester, who tried to break the fix of bug 1018, which caused it.

**Trigger.** An aircraft has stopped in order, the gateway's leader crashes, and the aircraft starts again.

**Effect.** The gateway stores `events_lost`, although it has every observation.

**Cause.** The collector clears `is_unfinished` only at the gateway's own stop.

**Fix.** It also does so once every computer has announced its stop, and no observation is pending.

**Test.** `system-tests/status/test_stopped_aircraft.py`.
