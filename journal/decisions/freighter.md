# 48 words of input, and a whole aircraft

**Problem.** A twin turboprop needs 19 words of input, and the limit was 16. No declared aircraft had flown from end to end, and no campaign had flown retained state or the link's age.

## The limit

| Question | Choice | Rejected, and not built |
|---|---|---|
| How `Values` holds 48 words | 16 inline, and more on the heap (`smallvec`) | An array of 48: each sample and output of the reference would be copied as 196 bytes instead of 68. |
| The datagram | Records [name their samples by digest](actuation-at-acceptance.md), so each limit stands alone. `datagram_sizes.rs` tests all of them at once. | A shared budget of 64 words, which nobody could predict. |
| A lane's heartbeat | It takes as many observations as fit. | A smaller page for every aircraft. |
| A recorder's ring | It grows with the declaration. 16 KiB would hold 0.4 s of the widest votes. | 64 KiB for each of 5,200 processes. |
| The campaign | Two seeds of 16 fly the autopilot inside a declaration at each limit. | A flag: nobody's campaign would have set it. |

Under callgrind, 100 s of one simulated reference aircraft with three lanes, its check included, take these instructions in the dev profile:

| Build | Instructions |
|---|---|
| before declared actions | 4.72 G |
| with declared actions | 4.96 G; 0.19 G of the increase is `memcpy`, of the larger records |
| with those, actuation at acceptance, sample digests and 48 words | 4.85 G |

**The target of 3% more CPU is missed.** `scenarios/reference.toml`, 400 aircraft for 15 s on 32 quiet cores, alternating, in release builds without LTO. Both have actuation at acceptance and sample digests. No frame was missed.

| Build | CPU for an aircraft-frame, µs | Of that, in the computers |
|---|---|---|
| 16 words, fixed actions | 514; 514; 517; 493 | 259; 258; 260; 248 |
| 48 words, declared actions and tables | 551; 553; 531; 500 | 284; 285; 274; 257 |

That is 5.3% at the median, and 1.4 to 7.6% by pairs. The parts were not timed separately. The instruction counts point at the settings, which take 136 bytes in each record and summary instead of 12,
and at their eight sequence numbers instead of three. Keeping three words inline, as `Values` keeps 16, has not been tried: `Summary` would no longer be `Copy`.

## The freighter

`examples/freighter` flies JSBSim's `DHC6` with 3 substeps a frame. The flight is in real time, and CI has 3 minutes for it, so the waypoints are 215 m apart and the console's tests run meanwhile.

| Flight with the uplinked route | Worst waypoint | Home | Missed of 5,800 frames, 20 in the pause of both controllers |
|---|---|---|---|
| dev profile, a load of over 100 on 32 cores | 12 m | 1 m | 31 |
| the same, with the ground relays | 13 m | 2 m | 26 |
| `verify.sh` on a quiet machine | 12 m | 2 m | 20 |

`verify.sh` took 310 s with no compiled dependency and beside another build. The flight with its checks takes about 135 s.

The first flight missed 63% of its frames, and `check` found no violation. Above 762 m the airframe rejected each whole reply of the physics, because the radar altitude was outside the range of the program's own model.
The unit tests of optional groups had only used models in Rust. An optional quantity may now be outside its range.

A partition of `gateway` cuts off one replica, so the scenario has a single gateway. The link works again after the scenario's duration, and the law then resumes its route: the first check of the return did not expect that.

## Which goals are met

| Claim | Evidence |
|---|---|
| Must show 1, 2 and 4 | `examples/freighter/verify.sh`. The declaration has 132 lines. The browser is Chromium. |
| The laws of b92710e build and fly unchanged | `examples/c-law`, `examples/turbulence-law` and the law in docs/control-law.md have that commit's bytes. CI builds and flies the first two. The *drivers* example did change, with the drivers' traits. |
| Its records replay | All 49,118 outputs of its seeds 1 to 6, and all 3,000 of its `run` of `demo.toml`. `system-tests/record/test_released_records.py` repeats two seeds. |
| No code names a built-in action | By `git grep`, outside tests: the reference declaration, the built-in physics, the model check's scenarios, and the decoders of released formats. |
| Scenarios follow the dictionary | `flight.toml` commands a table, an enum, a struct and arguments. Drawn traffic uses every action: the freighter's seeds 8100000..8100150 pass. They refuse 57% of their commands, against 13% for the reference's actions; the cause was not examined beyond the wait for tables. |
| `replay` exports the state and the selected inputs | `fly.py` checks the flight from that export alone. |
| MAVLink has the position | `integrations/mavlink/test_pymavlink.py` |
