# A release that crashed again and again passed its canary

A tester found it on real processes. The new build's channels were killed every 2 s. `gerrow deploy --canary` exited with 0 after more than 30 crashes, and both aircraft entered the safe state repeatedly.

**Cause.** `observe_restart` looks only at heartbeats, and a restart within 0.7 s leaves a process healthy.

**Fix.** None yet.

**Test.** `test_release_whose_channel_crashes_every_second_fails_on_its_canary` is an expected failure.
