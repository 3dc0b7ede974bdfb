# Expired commands evict an open fuel cut from the channels

**Found by.** An independent test of b92710e.

**Effect.** A fuel cut is open while both controllers are paused, and hundreds of commands expire behind it. Afterwards it stays `sent`, and a new cut is `refused`.

**Cause.** The actuator's part was gone with `closed_through`. A channel's table of 512 commands still evicted its lowest, which was the open cut, also each time that the gateway resent it.
The gateway signs at most 64 cuts ahead of an unanswered one, so the trigger now needs commands of other actuators.

**Fix.** A channel evicts the lowest entry that is closed or expired.

**Cost.** None.

**Test.** `p2_fuel_cut_executes_after_hundreds_of_commands_have_expired_behind_it`. On real processes, with 700 commands, both cuts now execute.
