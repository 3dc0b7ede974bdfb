# Bug 764: a lane marked frames missed that it had applied on another host

**Found by** a flight of 192 aircraft on three-machine placements, and reproduced by an independent test: 635 to 648 frames had both outcomes.

**Cause.** When a paused host resumed, its old lane marked the frames of the pause as missed at its orderly exit, or its successor did, which inherits the last frame. The lane had run elsewhere meanwhile.
The checker ignores a lane on a host that it has left, so it reported that only if the host was current again by then.

**Fix.** The first one excused those marks in the checker, and was reverted (bug 926). Now they are not made:

- After a pause, a lane records its marks only after a clock round, which the computers answer only under the keys of the current slot.
- The supervisor kills a leaving lane whose record is behind, and one that may have been elsewhere in a configuration that the host has skipped. The successor of the latter inherits no frame.

**Test.** [test_returning_lane](../../system-tests/operations/test_returning_lane.py) compares the two hosts' records. It doesn't reach the skipped configuration, since the gateway waits for the paused host before the return.

**Cost.** Such a lane's record has no `stopped` event.
