# Bug 505: two tests of the promise check failed on loaded cores

**Found by** a model that ran the suite after a change of the gateway. Commit 70308360 has it too.

**How it showed.** `test_p2_effect_whose_event_a_kill_destroyed_needs_another_witness[delivery]` failed in 5 of 8 runs, and `test_p2_repeated_effect_does_not_pass…` with it.

**Cause.** Both edit a recorded flight, and expect an effect's deadline to identify its delivery. In each failed run the previous command had been sent again in the same frame, so two commands had that deadline. The checker then rightly names neither.

**Fix.** The tests remove that other delivery from their evidence. The checker and the assertions are unchanged. They then passed 14 of 14 runs.
