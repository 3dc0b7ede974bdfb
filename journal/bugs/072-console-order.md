# Bug 72: commands executed out of the operator's order

**Found by** a model that tested the console. Cut, restart, cut executed as cut, restart. After a reload, a restart overtook an unanswered
cut.

**Cause.** The third press became a retry of the first. The queue of each aircraft lived only in memory.

**Fix.** A command supersedes its open inverse, so the next press is a new command. A page that loads puts every unexpired open command back into its queue.

The first version resumed the queue before `main.js` had declared a variable that rendering uses, so a reloaded page stayed empty; the new
test caught that. An older test relied on a reloaded page not resending, and now keeps its replies blocked until after the confirmation,
with the same assertions.

**Test.** In `integrations/browser/test_retries.py`, `test_p3_press_after_the_inverse_action_is_a_new_command` and
`test_p3_unanswered_command_keeps_its_position_across_a_reload`. Scripts: `last_press_executes_first`, `reload_reverses_order`.
