# Bug 1701: a batch for several aircraft delays another aircraft's fuel cut

**Found by** a tester, who tried to break the fix of bug 1621. It is open, and older than that fix.

**Trigger.** A follower gets a batch of 1,016 setpoints for 8 aircraft, dated or not. The links between the leader and its followers share 10 Mbit/s.

**Effect.** A ninth aircraft's fuel cut takes 4.7 to 6.6 s, and took 17 s while the client retried the rejected setpoints. With 400 setpoints it took 2.8 s, and at 1 Gbit/s under 0.2 s. The leader stays.

**Cause.** The fuel cut's commits share the link with the batch's. For each accepted command the leader sent a follower 2.5 kB at 1 Gbit/s, and 6 to 8 kB at 10 Mbit/s. TCP's retransmissions are under 1% of that, and the reason for the growth is not traced.

**Test.** `system-tests/commands/test_group_batches.py`, an expected failure.
