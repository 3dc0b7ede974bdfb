# The checkers excuse wrong behaviour

**Found by** models that reviewed the changes to the tests and checkers. **Partly fixed.**

## Fixed

**Two tests passed when they could not run**, for lack of user namespaces. They now fail in that case. They are ignored by default, so that
`cargo test --workspace` needs no privilege and does not count them as passed; `--ignored` runs them.

**`gerrow check` took any inherited effect on the device's word.** Only a kill destroys an effect's event, so the claim now counts only if the airframe
started, or has a gap, after the command's binding. `p3_restarted_device_reports_the_effect_whose_event_a_kill_destroyed` gained that restart in its set-up, and the case without it.

## Open

- **An inherited effect after a real restart** is still the device's word. The record of a device that was killed just after the effect equals that of one killed just
  before it which lies, so no checker of the record can tell them apart. The promise check's campaigns judge it, by the requests to the physics.
- **A second effect under another ID** (`find_witness`). It needs one host, a lost airframe disk within 100 ms, and a delivery of a command B that has no recorded
  execution. A request to the physics names no ID, so B's effect and a repeat of an earlier command with the same action are the same bytes. The obvious
  narrowing, that only the very latest delivery counts, calls a correct flight wrong: `test_p2_duplicate_delivery_just_before_a_kill_does_not_take_the_next_effect`
  is that flight. This is from reading; nothing was changed.
- **The other excuses were not attempted**: the simulator's waiver of gaps on a lossy link; the tolerances of `gerrow check` for the safe
  output, killed events, backlogs and services; and the promise check's `may_forget_refusal`, `has_lost_only_receipt` and `has_hidden_input`. Each can go only after
  a campaign shows that the product passes without it.
