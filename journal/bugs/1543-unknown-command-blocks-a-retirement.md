# Bug 1543: an `unknown` command blocked a retirement for good

**Found by** a tester. After a power cut with an open command, the retirement waited for it. The aircraft flew on, and refused every command, also a fuel cut.

**Cause.** Every `unknown` command of a reachable aircraft counted as open. One whose device has lost its memory, or is dead, is never settled.

**Fix.** The retirement still waits for every command that may execute, and at most 5 s for `unknown` ones. The timeout decides no outcome: such a command stays `unknown`, as it did for an unreachable aircraft.

**Cost.** A command that would have been settled later stays `unknown`.

**Test.** `test_retirement_completes_after_a_power_cut`.
