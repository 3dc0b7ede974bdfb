# Bug 431: the waits for two dead actuators added up on a long link

**Found by** a model that measured [bug 251](bug-251-fuel-cut-waits-on-long-link.md), in virtual time only.

**How it showed.** A fuel cut behind a release and an engine restart, whose actuators were dead, waited 3.6 s at a ground round trip of 0.3 s, 4.2 s at 0.6 s and 6 s at 1.2 s.

**Cause.** The second device was probed only after the channels' report on the first, with a timeout of two round trips. Its command was renewed throughout.

**Fix.** If the round trip exceeds a frame, the probe starts with the command, and its timeout is one round trip and 0.1 s. Its result still counts only while the first actuator is stalled. All three waits are now 1.8 s.

**Tests.** `p3_waits_for_two_dead_actuators_overlap_on_a_long_link` and `p3_probed_actuator_keeps_its_command…`.

**Cost.** Up to ten probes a second for an actuator whose command is between two other actuators'. Behind a stalled actuator, a shorter fade than before can cost such a command; that was not measured.
