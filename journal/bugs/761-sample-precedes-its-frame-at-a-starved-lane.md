# Bug 761: on starved machines a sample precedes its frame at the lane beside it (open)

**Found by** [flights on separate machines](../measurements/fleet-on-separate-machines.md) with `placement = "three_machines"`, by up to 16 ms.

**Cause.** A sensor stays within 3.75 ms of its readings' lower bound, so it is never far ahead. A lane has no such rule, and stays behind by as much as its readings are wide ([bug 800](800-clock-error-within-wide-readings.md)).
That is the cause in the scripted case. The flights' records were not read again.

**Attempt.** The sensor's lead and the lane's lag were each bounded to 2 ms, which together is P4's tolerance. The scripted case then passed.
But a sensor is then late by the rest of a hop and a lane early, and the frame shrinks at both ends: `p3_fallback_without_a_setpoint_does_not_beat_the_record_with_it`, which is inside the fault model, executed no setpoint in 20 frames. It was not kept.

**To try.** A sensor and a lane on one host share a monotonic clock, so they could compare their offsets without a round trip.

**Test.** `p4_no_sample_precedes_its_frame_at_a_starved_lane`, an expected failure: 7.1 ms.
