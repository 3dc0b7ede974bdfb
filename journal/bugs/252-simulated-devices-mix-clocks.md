# The simulated devices compared times of different clocks

**Found by** the simulator, in seed 627, after a change of the gateway had redrawn its schedule.

**How it showed.** A fuel cut executed, its device came back stale 4 ms later, and the command was shown as `refused`.

**Cause.** A closure proves a mark only if its deadline is 1.8 s after the device's first request. The harness passed each request on its own actuator's or lane's clock, and those differ by days. So a closure
from before the restart counted as proof for one actuator, and no closure ever did for another. Real device processes convert each deadline to their own clock, so only the simulation was wrong.

**Wrong guess.** The new resumption on a proven mark. The gateway had not restarted in that interval.

**Fix.** The harness moves each such deadline to virtual time.

**Test.** Seed 627, which passes with the fix. No other test pins it.

**Cost.** None.
