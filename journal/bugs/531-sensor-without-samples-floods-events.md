# Bug 531: a sensor without measurements alternated between `silent` and `recovered`

**Found by** a model that tested the core under faults. An outage of the airframe's host for 25 s stored about 240 events, and the rate limit then dropped a real silence (`airframe_outage_floods_sensor_events`).

**Cause.** Five frames without a message began a sensor's silence, and any message ended it, also a clock probe.

**Fix.** At a channel, only a sample or a restart of the sensor ends it.

**Test.** `sensor_without_samples_has_one_silence_although_it_answers_probes`.
