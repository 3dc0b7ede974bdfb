# Bug 1411: a datagram's time in the queue comes from the wall clock (open)

**Found by** reading the [change that defers background datagrams](../decisions/triggers.md). It has not been seen.

**Cause.** A receiver refuses a sample that was sent before the frame began. For a datagram that has waited, it corrects that comparison by the kernel's receive timestamp, which is on the wall clock. A step back while it waits hides the wait.

**To try.** Bound the arrival from below by the previous read of that socket, on the monotonic clock, or discard the batch's timestamps when the two clocks' difference has changed.
