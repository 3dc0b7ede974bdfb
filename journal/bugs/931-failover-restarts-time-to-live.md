# A command executes after its `ttl_ms`, after a failover and a step of frame time

**Found by.** An independent test.

**Effect.** A release with `ttl_ms` 5,000 was accepted while its aircraft was off. The leader was killed, and the aircraft started on an empty disk with a wall clock 60 s behind. The release executed after 7.1 s.

**Cause.** A new leader gives an open command its whole `ttl_ms` on the local clock, and relies on its deadline frame. That bounds nothing once the frames have gone back.

**Fix.** It gives up an inherited command whose deadline is further ahead than its `ttl_ms`. The remainder by the wall clock was rejected, since a fast clock would then drop a fuel cut at a failover.

**Cost.** What stays: a step that is smaller than the command's age is not visible, and can extend its time to live by that step.

**Test.** `inherited_command_is_given_up_if_the_frames_have_gone_back_since_its_acceptance`.

**Why that stays.** The new leader has no clock that ran at the acceptance and is known not to have stepped. Each replica could note on its monotonic clock when it applied the row, which helps unless it has restarted; that was not tried.
`small_step_of_the_frames_extends_no_inherited_command` is the expected failure.
