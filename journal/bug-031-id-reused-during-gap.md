# An ID was accepted for another actuator during a gap

**Found by** two models, which tested the gateway and clients' histories.

**How it showed.** While the cargo actuator and the controller with the record were paused, an executed release's ID was accepted for a fuel cut. The release's own retry
then got 409 (`reused_id_during_gap`).

**Cause.** An ID was proven new only on its own actuator's chain.

**Fix.** A typed ID also waits for another actuator's gap while a controller may still fill it: while that mark is unread and a controller is too, or while records of a
non-repeatable action are being fetched or a controller that may hold them does not answer. An ID that only one actuator can have, as the MAVLink adapter's, waits only for
its own chain.

**What stays open, by choice.** A fuel cut can't wait for a waiver, for a dead device whose controllers have been read, for the fetch of thousands of setpoints, or for
another aircraft. Behind those, a client that reuses an ID for another action or aircraft gets a second command and not 409. A retry, which has the same action and
aircraft, always waits for its own chain, so nothing executes twice. `id_reused_in_other_aircraft_gap` shows the last case, as an expected failure.

**Test.** `typed_id_waits_for_another_actuator_s_gap_while_a_controller_may_fill_it`.

**Cost.** After a start with both an actuator and a controller down, typed IDs get 503 until one returns. Generated IDs and MAVLink go on.
