# Behind a full queue, a dead actuator delays a fuel cut twice

**Found by.** An independent test of b92710e.

**Effect.** Behind a release, 63 setpoints, an engine restart and a second release, a dead cargo actuator added up to 3.7 s to a fuel cut.

**Cause.** The second release was signed only after the first had expired.

**Fix.** It was already gone: the gateway signs everything up to a protective command, and a dead actuator's commands [share one deadline](../decisions/command-deadlines.md).

**Cost.** None.

**Test.** `p3_dead_actuator_adds_at_most_2_s_behind_a_full_queue`, which passed at once.
