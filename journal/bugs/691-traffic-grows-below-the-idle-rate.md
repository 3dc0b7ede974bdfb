# Below the idle rate of the ground link, traffic grows and commands are refused (open)

**Found by.** The measurements in [the ground link's design](../decisions/ground-link.md).

**Effect.** In three seeds at 8 kbit/s and a round trip of 0.6 s, the aircraft offered 12 to 14 kbit/s, and a single fuel cut never executed.

**Cause.** An idle aircraft's heartbeats take 8 kbit/s, so the link's queue stays full, and uses up the validity of each version.

**Why it is open.** Fewer heartbeats would make running processes look silent; that was not tried. The attempt for [bug 935](935-burst-fills-narrow-link.md) limited the other traffic, and failed at 22 kbit/s.

**Test.** `command_executes_below_the_idle_rate_of_the_link`, an expected failure.
