# The record's tools took a tail number for its former aircraft

A tester found it on real processes. After `gerrow apply` had passed a tail number to aircraft 1, `explain` and `export` gave aircraft 0 for it, without a warning.

**Cause.** The manifest has the tail numbers of the fleet file at the host's start.

**Fix.** None yet.

**Test.** `test_export_gives_no_former_holder_of_a_tail_number` is an expected failure.
