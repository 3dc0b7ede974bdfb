# A batch takes one commit for each command of an aircraft

**Found by.** The campaign `changes-sealed`.

**Effect.** 70 commands took 3.8 s, and three with a short `ttl_ms` were refused as expired.

**Cause.** The batch kept its order by waiting for each reply.

**Fix.** It submits windows that double up to 16 commands. Each names its unanswered predecessors, and the leader accepts it only after those. Otherwise it stores nothing, and the batch submits it again.

**Cost.** A held command makes the rest of its window count twice against the rate limit.

**Test.** `test_commands_of_one_aircraft_share_commits` and `command_of_a_batch_is_accepted_only_after_its_predecessors`. The campaign was not repeated.
