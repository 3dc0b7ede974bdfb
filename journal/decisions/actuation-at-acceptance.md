# Actuation at acceptance, and digests instead of samples

## Actuation at acceptance

A lane applies a record when it accepts it, which takes one hop out of the frame. `lane/agreement.rs` has the rules and the proof. Bug 111's test passes.

The prototype was reviewed by someone who had not written it:

| Part | Verdict |
|---|---|
| The checker accepts a minority's other record | Sound: its votes, samples, parent, output and times are still checked. It is recomputed only as an ancestor. It had no test; there are two now. |
| The checker, when the minority lane's own event is unrecorded | By reading, a false violation. The device's event now stands in. |
| Two unit tests | They asserted the old timing. The replacements are as strict. |
| Four scenario tests | Their assertions are unchanged. The added fault restores their premise, that one actuation reaches the surface. |
| The observer | By reading, it ignored every report after a lane's first fence in flight. Fence IDs now share a prefix with the boot ID. It has no test of its own. |
| `recent_applied` | It showed an application that was not chosen as an output. Corrected. |
| The promise check's `P1.lanes` | It no longer requires equal digests at all lanes. A test has a minority's voted record, with and without a move of the surface. |

## Digests instead of samples

A record has a mask and a digest of its samples, and the selected sample for the ground. An exchange carries its parent's `Derivation`. A channel keeps eight frames of samples
from the sensors and its peers, recomputes a record from those, and otherwise fetches the state. A lane sends its lock and its acceptance apart if they exceed a datagram.
In the status, each sensor's `values` come from its heartbeat, so they can be 0.8 s old.

## A report that overtakes the acceptances

The surface now moves one hop earlier, so its report can reach the third lane before the peers' acceptances do. That lane then held only a summary as its lock, refused the record as late, and marked the frame missed.
`p4_machine_that_pauses_or_restarts_at_any_point_of_a_frame_costs_no_frame` met this once, when a probe of the gateway woke the lane in a frame with a periodic report.
The wrong guess was the harness's scheduling. A peer's acceptance of the lock's digest now replaces the summary by the whole record.

## The surface's model

It has six more rules, and each is needed. A fence's request and answer are one step there; the prototype's model had them apart, in 5,164,955 states for two frames.
An acceptance without an actuation, which happens only while a fence is unanswered, multiplies the states, so it is explored only without restarts of the surface.

## Baseline

`scenarios/reference.toml`, 400 aircraft for 15 s on 32 cores, alternating and without LTO. Neither commit has these changes. No promise was violated, and every command executed.

| Commit | Missed of 300,000 | CPU for an aircraft-frame, µs | Uplink p99, ms | Core-seconds of waiting for the host |
|---|---|---|---|---|
| b92710e | 0; 1; 0 | 484; 403; 444 | 41; 35; 51 | 86; 0.3; 23 |
| 68cb061 | 0; 0; 0 | 432; 449; 501 | 28; 39; 39 | 0.2; 0.3; 25 |

In the two pairs with equal waiting, 68cb061 takes 11 and 13% more CPU for the same number of datagrams.
