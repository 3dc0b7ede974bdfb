# Bug 1647: a retirement just after a transfer keeps a gap

**Found by** a tester, who tried to break the fix of bug 906, which caused it.

**Trigger.** A script adds an aircraft, transfers it, parks it and retires it, with no fault and no delay.

**Effect.** Every unfiltered search lists the aircraft in `incomplete_aircraft` from then on. With 8 s before the retirement, none does.

**Cause.** By reading: the aircraft has a short gap that is not pending, which `get_history_state` calls `Incomplete`. The retirement doesn't wait for such a gap, and `unrecovered_aircraft` keeps it.

**Fix.** A retirement gives such a gap the 5 s that it gives an `unknown` command.

**Cost.** The retirement of an unreachable aircraft with a gap takes that much longer.

**Test.** `system-tests/operations/test_early_retirements.py`.
