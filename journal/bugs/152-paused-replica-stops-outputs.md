# Bug 152: with two hosts, one paused device process stopped all outputs

**Found by** a model that tested the airframe's fixes. It took three lanes and one setpoint.

**Cause.** Barriers applied whenever a flight needed another *host*. The replica is in that host's device process, which only its lanes need.

**Fix.** A placement has barriers only if the loss of any one device process leaves a write quorum, or stops the surface anyway.

**Test.** `flight_goes_on_while_an_effect_has_no_quorum_or_the_only_replica_is_down`. Script: `paused_replica_stops_outputs`.

**Cost.** That placement's replica proves nothing at a start, as in [bug 150](150-two-hosts-wait-for-replica.md).
