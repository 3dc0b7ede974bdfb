# A fuel cut waits 5 s for each held command of its batch

**Found by.** An independent test.

**Effect.** Behind three commands that found no slot, a batch's fuel cut was `refused` as expired.

**Cause.** Each command had its own hold of 5 s, and the leader saw the cut only after them.

**Fix.** The holds ahead of a protective command end 0.5 s after the batch's arrival, unless its own chain is still being recovered. Those commands also get its priority.

**Cost.** A long burst ahead of a cut gets 429 where it used to wait.

**Test.** `test_fuel_cut_does_not_wait_for_the_holds_of_earlier_commands`.
