# `gerrow check` reports false violations after a stalled disk or power cuts

**Found by** a model that checked histories under machine faults. **Fixed.**

Both triggers had one cause: the checker judged a frame without knowing that evidence about it was absent. We looked for every place where events or evidence can go without the checker being told in time, and found six.

| Where evidence went | Why the checker did not know | Now |
|---|---|---|
| A ring was full for over 1 s. | `gap` is written at the overflow's end, and a frame is judged after 1 s. | A record with an overflow is checked in a second pass, which knows each from its start. |
| The gateway's ring was full. | It also holds the client's events, and only the gateway's were excused. | Both are. |
| A device process's ring was full, on another host than the surface. | The overflow's start was the last `airframe` event of any host. | Times are kept for each host. |
| A power cut came just after an overflow. | The process's `gap` is in the next batch. | The supervisor adds one to the batch that empties the ring. |
| No lane had a record for 5 s. | Votes and samples 250 frames beyond the last judged frame were dropped as far-off, one by one. | The bound follows the latest frame that is known to have begun. Those records are now judged, which is stricter. |
| No lane had a record for 164 s. | A full queue dropped its oldest entry silently. | It sets `dropped_through`. |

## Options for the overflow

- **Look further ahead.** A stall has no bound, and the events would wait in memory.
- **Write a marker at the overflow's start,** in reserved space. It would not help the records of the four releases.
- **Scan every record first.** That decodes each twice. The second pass costs the same only for a record that already violates `record`.

The rules that excuse an absent event are unchanged. `p1_overflow_excuses_no_earlier_frame_and_no_other_process` shows their limits.

## A misplaced session

The first run of `test_restarts_on_other_wall_clocks_violate_nothing` gave nine false violations of P1 with another cause. Two hosts had restarted several times within seconds, and shown the same frame times twice.
The reader joined one host's earlier session to the other's later one, 4 s apart, before it had compared either with its own host's clock. Short sessions of one boot are now joined first.

## Tests

`long_overflow_of_any_ring_violates_only_the_record` and `p1_records_are_judged_while_no_lane_has_a_record` failed before the fix. `system-tests/record/test_machine_faults.py` has both triggers on real disks.
The third, fourth and sixth rows are from reading, and have no test of their own.
