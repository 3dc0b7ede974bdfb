# The simulator's model and its cost

## Problem

The promises must hold over a billion aircraft-frames of faults, and each failure must replay from its seed. At the
goal of 25 µs a frame that is 7 core-hours.

## Choices

| Question | Options | Choice and reason |
|---|---|---|
| Unit of work | the fleet in one event queue; one aircraft at a time | One aircraft. Aircraft share only the gateway's process, whose faults the schedule already copies to each of them. Results don't depend on the number of cores. |
| Event queue | a global heap; a minimum over the 13 processes' next wake-ups | The minimum. A datagram goes straight into its receiver's queue, which also gives pauses and overflow for free. |
| Drawn conditions | `Scenario` values; TOML text | Text. It passes the same validation as a user's file, lands in the record, and can be edited to shrink a failure. |
| Disk | contents plus snapshots; the list of all writes | The list. A crash, a stale copy and an empty disk are all prefixes of it. |
| Moment of a kill | its scheduled time; between two actions | Both, half each. A wake-up takes no virtual time, so a kill at a scheduled time never separates an execution from its receipt. |
| Authentication | stubbed; real | Real. A stub needs a switch in the protocol crate, and the forging modes and four planted bugs test exactly that code. |

## Cost

Release build on a busy 32-core virtual machine, so the times are noisy: 72 µs for a fault-free frame with every
redundant path on, and about 160 µs under drawn conditions, in which a quarter of the frames need repair. The goal is
missed. The profile of the fault-free case: BLAKE3 48%, postcard about 15%, `memmove` 9%, the simulator's own loop
about 8%, the checker 3%. What is left to gain is in the protocol's MAC and message sizes. The MAC later
became SipHash, and the first attempt lost its redundant paths ([frame-cost.md](../measurements/frame-cost.md)).

## What failed

Hosts first had crystals that were off by up to 50 ppm. The record carries virtual time, so the checker saw a sensor
sample 1 ms early "by its own clock" after 20 s without a correction: about 15,000 false P4 violations in 60 seeds. Drift now
comes only from `clock` faults, which the record shows.

## First findings

- Seed 168 of the first 200 found a channel that stayed on a private fork for good, with lean tuning: it learned the
  right parent only after it had voted, and then assumed its own vote again. No promise clause noticed, because the
  other two flew. The check that every channel votes for an applied record after the faults did.
- The same seeds showed two false alarms of the checker: commands whose own `ttl_ms` could not be met, and a clock
  offset that outlives its fault.
