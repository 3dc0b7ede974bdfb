# Bug 764: a violation of P4 when a lane returns to a paused host

**Found by** a flight of 192 aircraft on three-machine placements. Its record was not kept.

**Cause, as reconstructed.** When the host resumes, its old lane marks the frames of the pause as missed, or its successor does, which inherits the last frame. The lane has run elsewhere meanwhile, so those frames already have outcomes.
The checker ignores a lane on a host that it has left, but this host is current again.

**Open.** The first fix let a host mark the frames of its own pause, and was reverted (bug 926). P4 forbids both outcomes for one frame, so the violation is real and the fix belongs in the lane: it must not mark frames before it knows that its slot is current. No actuator output is wrong.

**Reproduced** by an independent test, 4 of 4: a drain moves a lane to a spare host, that host is paused, and the lane moves away and is assigned to it again. 635 to 648 frames had both outcomes.
