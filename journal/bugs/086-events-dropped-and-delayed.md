# Repeated faults lost events unannounced, and delayed the others

**Found by** models in earlier tests of the events.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `flapping_events_are_dropped`, `actuator_restarts_are_not_stored` | 36 events for 60 pauses, and about 100 for 120 restarts, with no `events_lost` | A process keeps 32 observations of one peer at once and then one in 10 s, and dropped the rest uncounted. | It counts them, and reports the count within 10 s as `events_lost`. |
| `crash_loop_delays_events` | A safe state was stored after 15 s. | Any process's backlog held up all events, and each boot of a crash loop has a new one. | A boot's backlog holds up only what is later than the previous boot. |
| `events_are_forgotten` | A restart was sometimes missing from a search that began just before it. | An event was dated at its frame's start, up to 20 ms before it happened. | It is dated at its frame's end. |

The first guess for the last row was wrong: that the gateway had not yet fetched the first boot's report, and took the restart for a first start. That can happen, so the gateway now stands in for
that report, and a computer also learns a boot from a probe's reply. But the script still failed in 2 of 17 runs. The one that was read had stored the restart 10 ms before the kill.
With the frame's end, 24 of 24 runs passed.

The limit itself stays. Without it, a liar that claims a new boot in each datagram evicts the 256 observations that wait for a gateway, among them a safe state's cause.

**Tests.** `each_silence_and_restart_beyond_the_rate_limit_is_counted`, `crash_loop_delays_no_other_event`, `event_is_not_dated_before_any_instant_of_its_frame` and `restart_before_the_first_boot_s_observations_are_fetched_is_stored_as_a_restart`.

**Cost.** One more test of a bit for each datagram that an onboard process receives.
