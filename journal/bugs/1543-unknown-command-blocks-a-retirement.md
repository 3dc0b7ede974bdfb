# An unknown command blocked a retirement for good

A tester found it on real processes. After a power cut had left a release `unknown`, the retirement waited without end, and could not be cancelled. The aircraft flew on, and a fuel cut got 400.

**Cause.** `list_busy_aircraft` counts each `unknown` command of a reachable aircraft as open, also one that nothing can settle.

**Fix.** None yet.

**Test.** `test_retirement_completes_after_a_power_cut` is an expected failure.
