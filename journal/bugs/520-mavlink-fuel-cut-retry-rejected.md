# Bug 520: an unsigned fuel cut and its retry are both rejected

**Found by** a model that tested MAVLink under loss and failover, and traced in the simulation. This bug is **open**. Script: `mavlink_fuel_cut_and_retry_rejected`, which passes with signing.

**How it shows.** A program has cut the fuel and re-armed within the last 60 s, and has restarted since the cut. Its next cut is rejected in doubt. The retry is rejected too if it goes to another replica, or if its first frame is lost or equals
a duplicate on a fixed port. Both answers are true: nothing executes. A frame with `confirmation` 0 at a replica that has rejected one executes.

**Cause.** The retry's frame equals a further transmission of the rejected call, which can cross the rejection.

**Failed attempt.** Taking every cut after a rejected one as new, unless it is a copy, executed a rejected cut in 4 of the simulation's 6,000 runs, and one from before the re-arm in 1.
