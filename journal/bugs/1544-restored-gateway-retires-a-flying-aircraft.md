# Bug 1544: a restored gateway retired an aircraft that was no longer parked

**Found by** a tester. The backup had the aircraft parked, and the gateway reached no host. `gerrow apply` accepted the retirement, which stopped the flight control when the link returned.

**Cause.** The planner trusted the journal's configuration, and a retirement asks no host.

**Fix.** A configuration is confirmed if it was signed in the journal's current epoch, or most of its hosts have reported to this leader. Without that, a retirement needs `--in-flight`, and `gerrow park` waits even if the journal already has its goal.
Letting the retirement wait was rejected, since the aircraft refuses a fuel cut meanwhile.

**Cost.** An aircraft that is parked and switched off needs `--in-flight` if the gateway has restarted since.

**Left.** A drain or a deployment can still be planned on a stale configuration ([1590](1590-stale-plan-omits-an-aircraft.md)).

**Tests.** `test_restored_gateway_retires_no_aircraft_that_is_no_longer_parked`, and `stale_journal_completes_no_unparking_without_the_hosts`.
