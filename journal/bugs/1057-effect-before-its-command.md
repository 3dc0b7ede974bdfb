# Bug 1057: `explain` shows a release before its command

**Found by** an independent test of b92710e with an airframe host.

**Cause.** That host has no frame clock. The reader aligns it by its moves, as if each were at the start of its frame, so it seems early by the frame's latency. A move that came before its binding was also left out.

**Fix.** `explain` delays a whole clock by the least amount that puts each of its events after its causes, by at most 40 ms. It never reorders the events of one clock for that, so a real contradiction stays visible.

**Not changed.** The record has no better evidence for the alignment, so `export` keeps the error. Each JSON line has its host's own time.

**Test.** `explain_shows_no_effect_before_its_cause_on_another_host`.

`test_export_shows_a_submission_before_its_signature` is an expected failure: the gateway records `submitted` at its commit, and can sign before that.
