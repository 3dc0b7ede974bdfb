# A crash-looping actuator blocked a fuel cut

**Found by** a model that tested the gateway.

**How it showed.** A cargo actuator that executed nothing was killed 0.7 s after each start. Its release stayed open for its whole time to live, and the fuel cut behind
it expired (`crash_looping_actuator_blocks_fuel_cut`).

**Cause.** Any verdict counted as a sign of life and cleared the actuator's stall, and each new boot gave one: the closure of the old version. The command was then
signed for the new boot with a full validity.

**Fix.** Only an execution or a failure ends a stall, or the end of the actuator's last open command, and a restart of [the first command's](155-restart-drops-waiting-fuel-cut.md) actuator begins one. A command that holds up another
actuator's is still signed for a new boot, since one crash must cost no command, but with the rest of its last version's validity. The first such version lasts at least
10 frames and a ground round trip. The channels tell versions apart by their expiry, so each is one frame later; with boots of 4 frames that added up to 106 frames, so
there are now at most four.

**Test.** `actuator_that_keeps_restarting_holds_up_another_for_2_s_at_most`.

**Cost.** A command with another actuator's behind it has less time after a restart of its own.
