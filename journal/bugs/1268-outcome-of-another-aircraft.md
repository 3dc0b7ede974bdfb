# `gerrow uplink` reports another aircraft's execution

**Found by.** An independent test.

**Effect.** One ID went to aircraft of two gateways. The second fuel cut became `unknown`, and the client printed the first aircraft's execution and exited with 0.

**Cause.** After `unknown` the client looks the ID up, which any gateway may answer.

**Fix.** The client ignores a reply for another aircraft, also in a group.

**Cost.** Such a command stays `unknown` for the client. The console's look-ups are unchanged. So is a submission's second read of its row, by the ID alone: no test got a wrong row from it after a transfer.

**Test.** `test_outcome_is_not_that_of_another_aircraft_with_the_same_id`.
