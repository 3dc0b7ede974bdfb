# False violations around cold starts and stalls

**Problem.** The campaigns with overlapping faults left results that nobody had attributed to the product or to a check. All figures are from checking
the same records again.

## Aligning hosts

The reader ignored a step of frame time inside a session, while a host that restarted adopted it. After a cold start the hosts were then an hour apart.

| Change, cumulative | P1 violations in two fleets | P3 | P4 |
|---|---|---|---|
| None | 210,292 | 6,379 | 438 |
| Follow a step that three blocks show, from the first event that shows it | 3,375 | 162 | 0 |
| Start a session at its first lasting offset, and align no event after a later backward step | 327 | 24 | 0 |

Following every block would move a whole host for one process's clock fault. Three of the remaining P1 results are outputs that left their history, which
the independent check found too. The others that the report lists are on one aircraft, between two cold starts 4 s apart: three hosts did not follow the
frame time in between. The reader now has [an axis that never steps](checker-surface.md#aligning-hosts-without-following-frame-time).

## "Frames were missed without entering the safe state"

| Cause | Change |
|---|---|
| The devices accepted outputs before a remote airframe ran. Its surface starts in the safe output and records no entry. | The surface counts as held from the airframe's start until its first exit. |
| A stalled airframe recorded the entry after the outage was judged. | The verdict waits for an entry of exactly the expected frame. Without one it is still a violation. |
| The airframe's timer ran late, and the next output hid the timeout. | Already fixed in the airframe. |

The first two count as overruns, and the frames as missed. These changes and the alignment took P5 results from 228 to 140, in records that predate the
airframe's fix. The four that were examined have no entry at all. Eight later fleets have no P5 result.

## The independent check

| Clause | Before | After | Error of the check |
|---|---|---|---|
| `P4.deadline` | 233 | 1 | It extrapolated the last output's frame time past a cold start. Always using the next output's was wrong too (63 results), so the sender's clock selects between the two. |
| `P4.clock` | 9 | 1 | It expected one surviving computer to preserve frame time, but the protocol follows no single computer. |
| `P5.refusal` | 85 | 3 | It took channels for stopped after their restart, expected refusals for an unreachable aircraft, and did not accept `unknown` for a command that was never signed. |

The five that remain are from overloaded cores, and are still reported. In the three refusals the gateway recorded nothing for over 1 s, and signed only
as the channels returned. A send 8.5 ms late and a sample 4.05 ms early were not diagnosed.
