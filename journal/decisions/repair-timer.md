# One timer, and a first attempt with no spare datagrams

**Problem.** The starting design sends every message on every path in every frame: 9 samples, 6 exchanges, 6 votes, a
delivery and 5 confirmations, with a channel waiting for a peer before it computes. The tag `baseline` (cd61403) does
that. It flew the reference scenario for 180 s with no violation: 69 of 3,600,000 frames missed (19 per million; 37 of
them in one run, in a flight in which one process ended without a fault, for a reason that was not captured), 1,467 of
1,467 commands executed, 656 µs of CPU for an aircraft-frame, p50 0.53 ms. `udp-reference` took 314 and 331 µs on that
machine.

**Idea.** The 2-of-3 vote already masks most single losses, and only `surfaces` knows whether a loss mattered. So it
holds the only timer, and everything that merely insures against loss moves from the first attempt into the repair.

**Measured,** reference scenario, 400 aircraft, 10 s, one run each on a quiet 32-core machine:

| First attempt | CPU µs | p50 / p99.9 ms |
|---|---|---|
| baseline | 680 | 0.54 / 8.7 |
| compute at once; votes to the active only; confirm to the controllers only; background lane | 503 | 0.46 / 3.8 |
| and the exchange as a ring (3 datagrams) | 458 | 0.41 / 3.1 |
| ring, and sensor i to channels i and i+1 | 475 | 0.42 / 3.8 |
| full exchange, and sensor i to channel i only | 502 | 0.44 / 5.4 |

**Wrong guess.** The last two rows send fewer datagrams and cost more. No channel is complete when it first wakes, so one
or two must wake again, and a wake-up costs four datagrams (`frame-cost.md`). The fix is to be asymmetric: all sensors
send to channels 0 and 1, and channel 2 gets the samples, with the sensors' own tags, in channel 1's exchange. Every
channel wakes once. Side by side on a busy machine: 492 µs with three receivers, 470 with two, and 472 with one, whose
extra repairs eat the saving and double p99.

**Retransmission or redundancy.** One datagram has no backup in the vote: the delivery. Sending it twice cut p99 from 1.27
to 0.74 ms at equal CPU (446 µs both), because the 1% of repairs that it saves cost as much as the copy. Redundancy won
there and only there.

**Confirming to the channels.** Without it a channel assumes that its vote was applied. The simulator found the catch: a
channel that guessed wrong once built on its own votes for ever, never excluded and silently useless. It now votes again
as soon as it learns another parent, and every 16th confirmation goes to the channels
([simulator-findings.md](../measurements/simulator-findings.md)).

**A fault that lasts** would cost a repair in every frame. After two in a row `surfaces` switches first attempts to every
path for a while. With channel 1 dead for good that put 7 more datagrams before each output, and p50 was 15% above a healthy
aircraft's. So the asymmetric role rotates: the channel that the last certificate lacked becomes the reserve, and the lean pattern resumes
after 8 frames. The status that starts a repair already reaches every sensor and channel, so it carries the choice, and a process that
missed it learns at the next repair. A lying controller can steer the choice, which costs repairs and no frame. In two pairs of 3 s runs
of 400 aircraft with channel 1 dead, together with the early timers of [frame-cost.md](../measurements/frame-cost.md), which give about 0.03 ms:

| | CPU µs | p50 ms | p50 of the reference scenario |
|---|---|---|---|
| Every path while the fault lasts | 534, 552 | 0.39, 0.39 | 0.37, 0.34 |
| The dead channel as the reserve | 481, 472 | 0.31, 0.31 | 0.33, 0.29 |

Two channels on the lean pattern need a repair in about 5% of frames, which is free only where several rounds fit. With 2 ms a hop, the
simulator's missed frames rose from 214 to 848 of 32,000, so the reserve moves only on a fast path. Keeping every path after any two repairs
within 32 frames of a slow path was also tried. At 2 ms it cut a dead channel's worst case from 2,108 to 427 of 64,000, but at 3 ms with the tuning
of several hosts it raised 171 to 399, and was not kept.

[one-machine-series.md](../measurements/one-machine-series.md) has each switch's effect by itself on the final code. The repair rounds were later made to yield to
load ([overload.md](overload.md)).
