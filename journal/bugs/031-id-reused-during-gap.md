# An ID was accepted for another actuator during a gap

**Found by** two models, which tested the gateway and clients' histories.

**How it showed.** While the cargo actuator and the controller with the record were paused, an executed release's ID was accepted for a fuel cut. The release's own retry
then got 409 (`reused_id_during_gap`).

**Cause.** An ID was proven new only on its own actuator's chain.

**Fix.** A typed ID also waits for another actuator's gap while a controller may still fill it: while that mark is unread and a controller is too, or while records of a
non-repeatable action are being fetched or a controller that may hold them does not answer. An ID that only one actuator can have, as the MAVLink adapter's, waits only for
its own chain.

**Second fix.** The first gave every action the exceptions of a fuel cut, so an ID could still be reused behind a fetch of setpoints or another aircraft's gap. Now a typed ID for any other action waits
while a controller may supply a record of any chain of its aircraft, and while another aircraft's fetch advances.

**Failed attempt.** Waiting for another aircraft's silent controllers too, once the journal was known to be stale, made `id_reused_in_other_aircraft_gap` pass. It also let one aircraft's faults
[block the whole fleet](310-one-gap-blocks-the-fleet.md), and was taken back.

**Failed attempt.** Waiting until both logs were exhausted delayed every typed ID by 1 s after each start, for as long as an old gap was not waived, and
`p2_mark_keeps_an_id_from_executing_again…` failed. For a gap that this boot has not advanced, one answer of each controller is enough.

**What has no fix.** Each case has two histories with the same inputs at the gateway. In one the ID is new and must execute, and in the other its first use is in a memory that does not answer.

| The first use is | Why the new ID can't wait |
|---|---|
| on another aircraft, whose fetch has not begun or has stalled | That is also an aircraft that is switched off or has a dead controller. It would stop the whole fleet's typed IDs for good. |
| behind a waivable gap | No controller can supply it, or the gap is that of [a dead controller after a restart](105-commands-dropped-by-two-restarts.md). |
| among missing setpoints or on another aircraft, and the reuse is a fuel cut | A fuel cut [must not wait for those](134-fetch-blocks-other-aircraft.md). |

The client then gets a second command and not 409. A retry, which has the same action and aircraft, always waits for its own chain, so nothing executes twice.

**Tests.** `typed_id_waits_for_another_actuator_s_gap_while_a_controller_may_fill_it`, `gap_holds_other_aircraft_s_ids_only_while_its_fetch_advances` and
`typed_fuel_cut_does_not_wait_for_missing_setpoints`. The promise check now looks for a 503's gap in the status of the aircraft that the error names.

**A limit of the fault model.** `test_id_that_a_silent_aircraft_hides_executes_once_on_each_aircraft` tests the safe default.

**Cost.** After a start with both an actuator and a controller down, that aircraft's typed IDs get 503 until one returns. After a loss of the journal, all typed IDs but those of fuel cuts get 503 while any
aircraft's fetch advances. Generated IDs and MAVLink go on.
