# `check` reports violations that a gap explains

**Found by** three models, which tested the flight record, the history of commands and the operator's tools.

**Cause.** In each case the checker took the first thing that it saw for the first thing that happened.

| How it showed | What the checker did not know | Fix |
|---|---|---|
| P1 in every frame before a replaced disk | A host's first session had no gap before it. | A service's host whose record begins over 1 s after the others' flight has a `host_down` gap from there. |
| P3 after a kill of all hosts | A new leader records `submitted` and `acknowledged` again, long after the effect. | An acknowledgement without an effect is compared with the gaps at the frame that it names, under each frame time that a gap's edge had. |
| P2 after a damaged block | A resubmission passed for the first submission. | A submission is known to be the first only if a signature and a binding follow it. Any other can repeat one in a gap of the client since the last such command of a lower position. |
| P3 with `--lost-hosts` | The first inferred output passed for the first move under a setpoint. | The move counts from the first unchecked frame after the setpoint's record. |
| P3's order after a change of leader | A new leader records inherited submissions in the order of their last change. | Commands are ranked by `position`. A lower position starts a new run only if a gateway restarted since the previous submission, or its record has a gap. |

Rejected: looking 120 s back from every command, which would excuse any violation for two minutes after a gap; and sorting the new leader's events, which
repairs no stored record.

**Tests.** `crates/checker/tests/promises/gaps.rs` and `host_on_a_replaced_disk_has_a_gap_before_its_record_and_is_judged_after_it`. For each of the five
cases, a true violation beside the gap must still be reported.

**Cost.** The record can't tell a replaced disk from a late first start, so a fleet whose hosts first started seconds apart is `partly checked`.

## Leads

- *`check` had not finished after 4 minutes on a flight with 77,669 commands* (a model that tested the core under load). Each outcome scanned the
  commands of the 120 s before it, to judge a timing clause that never applies to a service. That scan now runs only where the clause can apply, and a
  refusal of an altitude or an airspeed reads only the commands of the other setpoint. On one record of `up` with 9,032 refused commands, `check` took 0.1 s, and that
  of 829db40 2.9 s (one run each, on a busy machine). The reported flight was not repeated, and no test covers the time.
- *MCAP's `log_time` steps back.* The alignment follows a drifting host by up to 1 ms a block, backwards too. The export now keeps each aircraft's time
  monotonic (`mcap_time_never_steps_back_on_a_drifting_host`). Different aircraft are still written in interleaved batches.
- *False alarms after restarts on shifted clocks.* That report has no script, and was not reproduced. The second row above allows for a step of frame time
  inside a gap; whether that was its cause is unknown.
