# Bug 741: a false violation of P1 after a power cut of a host that an aircraft had moved to

**Found by** the promise check's campaign of changes: 1,604 frames with an "input which sensor:0 never sent".

**Cause.** The cut lost the host's whole record of the aircraft. After its restart, its processes ran for 50 ms before they learned that they had moved away, and recorded only their first guess of the frame time, which was an hour
behind the aircraft's. That session was aligned before the flight. Its `moved` events therefore applied first and hid the real ones, and its start showed no lost time.

**A fix that was reverted.** If a host got its processes in flight, its record begins at a restart, and that record shows no frame time for 5 s, then its `moved` events are ignored, and a process is unrecorded for its whole stay there. The other hosts record each move too.

**Wrong guesses:** that the session had no frame time, that the record had a step, and that the session was short. Its last block was written at the host's shutdown.

**Cost.** Such a host that restarts in the last 5 s of a record has a gap for that time too.

**Result.** The campaign's record had 1,604 violations without it, and none with it. But it also hid such a host's later restarts from the lane's clause, so
`test_change_completes_with_a_fault_at_each_of_its_versions` got a false P4 in CI. That record passes without it.

**The fix.** The same sessions are *unplaced*: those at the start of such a record that show no frame time for 5 s. Their `moved` events are ignored, and they move no other host's start. Each gap of that host is still marked,
but where one ends at such a session, the next begins at once. On real processes, the bug showed with a wall clock that was an hour behind, and also with one that was 9 s behind.

**Test.** `short_session_after_a_lost_record_ends_no_gap_and_moves_no_process`.
