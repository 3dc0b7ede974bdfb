# Bug 953: a command that no model ever got stayed `unknown` after a restart of the external physics

**Found by** repeats of `test_states_match_effects_and_no_fuel_cut_is_dropped` beside other load. It failed once in its first four runs: a cancelled fuel cut ended `unknown`.

**Cause.** The airframe denies a command of a lost model only above `forwarded_through`, which is one sequence number for all models. A variant with five restarts and 40% cancellations showed two ways to raise it too far:

- A later command executes in the *new* model before the inquiry about the earlier one is answered. The first failure's records were on loop devices and are lost, but it had such a pair of commands.
- The number is stored before the barrier. If the disk takes longer than the window, the request is never sent.

**Fix.** The airframe also keeps, in memory, the highest command that it has really sent to any model but the running one, which answers for itself. A start inherits the stored number, so it knows as much as before.

**Cost.** None. No format changes.

**Test.** `p2_command_that_the_lost_model_never_got_is_denied_after_an_effect_in_the_next`, with a command that was sent as its control.

**Wrong guess.** I first took the test for wrong, and began its outage at a known request. The variant still failed, which showed the first way. The test is unchanged.
