# A slow host of a small fleet is never found

CI found it: `test_slow_host_keeps_only_its_discrete_actuators[2-10]` timed out after 90 s, and its logs had no move and no slow host. So it was neither a real stall nor a wrong move.

**Cause.** A host is slow only after four late samples at least 0.5 s apart, and those expired after 5 s. A lane probes each subject once in 2 s, by its heartbeat counter, whose offset depends on the start.
Logged samples of a slow run showed all three lanes of an aircraft probing the same subject together. If the two aircraft's probes also fall within 0.5 s, 5 s hold at most three separate times, and the rule can't be met.
On real processes, 0 of 60 runs reached the timeout, but the move took 3 to over 20 s. That CI's run had those offsets is an inference.

**Wrong guesses.** Lost samples (none was lost), and a wrong move that used up the targets (there was none).

**Fix.** An incident also counts until the host has been probed at eight separate times. A host that many aircraft probe has those within 5 s, so nothing changes for it.

**Cost.** In a small fleet, four stalls within up to 16 s count as repeated. The mean lateness, which must also be high, still decays in 5 s.

**Left.** Probes leave at multiples of 400 ms, so they can miss a stall whose period divides that exactly.

**Test.** `slow_host_is_found_at_every_offset_between_the_probes` in `crates/changes/src/tests/balancing.rs`. It failed at offset 0 without the fix.
