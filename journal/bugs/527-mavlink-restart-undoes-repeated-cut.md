# Bug 527: a waiting restart undid a repeated fuel cut that got `ACCEPTED`

**Found by** a model that tested the MAVLink fixes. It is a case that the fix of bug 515 missed. It stays **open** for a restart that is already on its way to the leader.

**Cause.** A cut without a re-arm gets the first cut's result and submits nothing, so the gateway knew of no later cut.

**Fix.** Such a cut stores its time with the attempt numbers, in an optional field, before it is answered. A restart that arrived earlier gets `TEMPORARILY_REJECTED`.

**Test.** `restart_that_arrived_before_a_repeated_fuel_cut_is_rejected`. Script: `mavlink_waiting_restart_undoes_repeated_cut`.

**Cost.** One more commit for a repeated cut. A new cut has none.

**What stays open.** The restart reads that time before its submission, and not in the same transaction. The journal has no submission that depends on a value, and we did not build one. A re-armed cut has no such race.
It was shown only with a mock driver: `repeated_fuel_cut_is_not_accepted_while_an_earlier_restart_is_in_flight`.
