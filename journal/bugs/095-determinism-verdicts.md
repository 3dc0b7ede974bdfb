# `determinism` failed a pure law, or gave no verdict

**Found by** a model that tested the laws and their tools.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `determinism_rejects_valid_law` | A gain table that covers the law's envelope was indexed out of range. | Setpoints came from the protocol's range. | They come from the envelope, with its limit between altitude and airspeed. |
| `determinism_print_and_crash` | A `println!` corrupted the trace, and an abort gave exit code 2 with no frame. | The trace used standard output, and the first run was the tool's own process. | Both runs are children with a socket of their own. The parent names the frame of a crash, or of a hang of 120 s. |

**Tests.** `flight_stays_in_the_envelope_and_its_replay_exposes_only_a_latch`, and `check_determinism_verdicts` in `tests/failing_law.rs`. No test waits for the hang.

**Cost.** `--against` needs a build that has this change; an older one would fly other setpoints anyway. What the law prints goes to standard error.
