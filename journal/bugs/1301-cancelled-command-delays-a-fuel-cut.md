# A cancelled command between two of a dead actuator delays a fuel cut

**Found by.** An independent test. b92710e does not have it.

**Effect.** With the cargo actuator paused, a fuel cut behind a release, a cancelled heading and another release took 3.2 s. The promise is 2.2 s.

**Cause.** The device of a rejected command is not read, so it never counts as answering. `lower_stalled_deadlines` stopped at such a command, and lowered the second release's deadline only a validity later.

**Fix.** It continues past a rejected command, whose deadline is known. The same case then took 1.6 s on real processes. No cost was seen.

**Test.** `p3_cancelled_command_between_those_of_a_dead_actuator_adds_no_wait`, which waited 166 frames without the fix.

The change passed the model check, the seeds 9200000 to 9204999 and the fixed seeds.
