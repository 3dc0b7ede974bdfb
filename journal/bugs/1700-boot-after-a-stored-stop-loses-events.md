# Bug 1700: a boot after a stored stop loses its events without `events_lost`

**Found by** a tester, who tried to break the fix of bug 1644. It is open.

**Trigger.** An aircraft stops in order, and the gateway stores that. While the gateway is down, the aircraft starts, flies, and loses power or restarts.

**Effect.** The events of that flight, such as an actuator's restart, are missing, and no `events_lost` says so. Without the first stop, it is stored.

**Cause.** The stored stop clears `is_unfinished` (`crates/gateway-core/src/events/collector.rs`). The collector then takes the next boot that it hears for the first one after that stop.

**Test.** `system-tests/status/test_unheard_boots.py`, an expected failure.
