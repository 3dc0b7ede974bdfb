# Nothing late at the physics

**Problem.** The devices judged deadlines, but external physics is one hop further. A device process that had been stopped for 1.8 s sent 93
requests in 50 ms, each with an old output. After a restart it sent the safe output for one frame and then the lanes' output again, with no
reset. And a pause between its last reading of the clock and its `send` could deliver a cargo release at any later time.

## The backlog

| Option | Defect |
|---|---|
| Drop old outputs before the surface | They were on time. The surface would see a gap and time out, so a stall of the simulation would cost a safe state. |
| Send one request with the newest output, and all the missed steps | The server flies seconds of open loop on an output that was computed from frozen samples. |
| The surface takes the backlog; the physics is stepped once a tick, with the newest output and at most 6 steps | Chosen. The physics loses the time of a long stall. |

The same stall now gives 2 requests in the first 50 ms, and no safe output. The jump back went away by itself: a restart begins an epoch, so only a
reset ends the safe output. That takes 37 to 50 ms on eight loopback hosts, against 11 to 30 ms without the reset.

The newest output can be old too, when the lanes stalled with the device or a socket overflowed. So each output keeps its deadline across
hosts, converted by the peer's latest datagram to a time that is never later. The physics stands still from 7 frames after it. Giving it the
safe output instead would have been the jump again, since the surface's timeout excludes the stall. The conversion costs 9 bytes an output, and
replaced the rule by which a lane's host dropped old outputs.

## The last hop

| Option | Defect |
|---|---|
| A deadline in Unix time, or on `CLOCK_BOOTTIME` | The first steps, and the second needs the same machine and a language that can read it. Neither shows whether the server checks. |
| The server reports any monotonic clock, and gets deadlines on it | Chosen. A server without `clock_s` works as before. |

A reply that waited in the socket gives a safe but early deadline, which would fail timely effects after every stall. So the best reading is kept.

A late effect is `failed`. Starting it again would be closer to exactly-once, but its sequence number is used and its event recorded, and the
interface already had `failed_effect`. To keep that rare, an effect with under 5 ms left is declined, and bound again.

**Our mistake.** At first `effect_deadline_s` was omitted without a reading: after a restart, and after a silence of 1 s. A server takes the
key's absence for a confirmation, so it would have applied the very release that it had just failed. We found it by reading. The key is
now present for as long as the effect is unconfirmed, with a time in the past if there is no reading.
