# Bug 431: the waits for two dead actuators add up on a long link (open)

**Found by** a model that measured [bug 251](251-fuel-cut-waits-on-long-link.md), in virtual time only.

**How it showed.** A fuel cut behind a release and an engine restart, whose actuators were dead, waited 3.6 s at a ground round trip of 0.3 s, 4.2 s at 0.6 s and 6 s at 1.2 s.

**Cause.** The second device is probed only after the channels' report on the first, with a timeout of two round trips. Its command is renewed throughout.

**Reverted fix.** If the round trip exceeded a frame, the probe started with the command, with a timeout of one round trip and 0.1 s. With bug 251's postponed renewal, all three waits were 1.8 s. That postponement
caused [bug 433](433-command-ahead-of-fuel-cut-given-up.md). The probe was reverted with it, since it too gives a command up after a shorter fade or pause. It was not measured alone.

**Test.** `p3_probed_actuator_keeps_its_command…`.

**Expected failure.** `p3_waits_for_two_dead_actuators_overlap_on_a_long_link`.
