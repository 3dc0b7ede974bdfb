# One round timer

**Problem.** Commit 41f8a46 had one mechanism for each slow run that it had met: a TCP-like repair timer with a fast and a slow path, the channels' own
rounds, a postponement, two backoffs, a rotating reserve channel and nine switches. The reserve channel broke P1, since a lying predecessor could keep a
restarted sensor out for good. That commit holds all of these designs; [repair-timer.md](repair-timer.md), [overload.md](overload.md) and
[separate-machines.md](../measurements/separate-machines.md) have their measurements.

## What replaced what

| Removed | Now | Why it suffices |
|---|---|---|
| Measured repair timeout, fast and slow paths, the channels' own rounds | `RoundTimer`, the same in channels and lanes: hops × a stated hop delay | A channel repairs a lost sample with its peers, two hops before a lane would notice. |
| Postponement, backoff after misses, backoff under congestion | A leaky bucket of requests: rounds start later as it fills, and ask nothing while it is full | It bounds the repair traffic, whatever makes frames late. |
| Reserve channel, `sample_receivers`, the yield, the third vote on the background socket | Every sensor sends to every channel | Three more datagrams, and 9% of frames no longer recompute a parent. |
| `redundant_through` and its doubling | Each computer uses every path for 16 frames after a repair | A lasting fault costs one repair in 17 frames. |
| `standby_delivers`, `vote_to_standby`, `duplicate_deliveries`, `exchange_receivers` | They follow from the number of lanes | |
| `agree_before_computing`, `confirm_to_channels`, `sign_votes`, `use_background_lane` | Nothing | None had a measured gain. |

The first overload rule only delayed rounds: each lengthened the timeout by 1/4, and each frame shortened it by 1/128. On two-core machines it collapsed,
with about 90% of frames missed and 185 datagrams a frame. A frame that is late at every timeout still asked, so a rule must be able to stop asking.

## Who starts a repair

The aim was to take the timer out of `surfaces`. These costs are estimates from the 18 µs of a wake-up in [frame-cost.md](../measurements/frame-cost.md).

| Option | Cost in a normal frame |
|---|---|
| The active controller repeats its delivery until it is confirmed | A wake-up for the confirmation, 5% of the CPU, and it can't notice its own death. |
| The standby watches each frame | A wake-up, and the active one needs the first option too while the standby is down. |
| Each receiver times its own input | Nothing: the timer is cancelled by the datagram that wakes it anyway. |

The third was chosen. So a lane still asks when it has no record, but with the timer that the channels use, and it no longer steers anybody's
message pattern.

## Rounds that fit a frame

With a stated hop of 4 ms, a lane's rounds were at 12 and 14.5 ms only, and two simulator tests failed: 2 of 180,000 frames missed with a machine down,
and 1 of 200 with an equivocating sensor. A hop of 3 or 3.5 ms missed none, but on real machines a first round at 9 ms missed 10 to 100 times more
than one at 12 ms. So the first round stays, and more follow it. These are missed frames in the simulator on other seeds, at 1% loss and 0.7 to 2.2 ms a hop.

| No round in the frame's last | Longest interval | Machine down, of 600,000 | Equivocating sensor, of 54,000 |
|---|---|---|---|
| hop | 2.5 ms | 0 | 9 |
| half hop | 2.5 ms | 2 | 6 |
| half hop | 2 ms (chosen) | 0 | 1 |
| half hop | 1.5 ms | 0 | 0 |

The interval is also how long a channel waits for its peers' samples, and rounds add load, so the smaller change was chosen.
The intervals were not compared on real machines.

## The active controller

| Option | Assessment |
|---|---|
| Controller 0 whenever it delivers | No state, but a restart switches back within 100 ms, and a flapping controller takes the role each time. |
| The standby claims the role | A liar claims it in every frame, and then withholds. |
| The lanes report each controller's run of deliveries, and everybody takes the older run | Chosen. A liar holds the role only by delivering. |

The first form ended a run after two silent frames and continued it across one. In the frame between, the answer depended on which delivery the lane had read
first, and the role flapped. One number now serves both tests.

## The clock

`surfaces` broke ties between clusters, and the sensors followed it. Some tie-breaker is needed: when two pairs of computers disagree and the fifth echoes
each prober, each pair sees three against two. "The later clock wins" would let a liar and one stepped clock move the aircraft by an hour. So a computer that
sees two pairs asks all sensors and actuators, which are an odd number. Sensors follow the computers, like every other process.

Three rules for wide readings became one: a round is repeated if its readings are over twice as wide as usual, and "usual" rises by at most 1 ms each time.
Seven triggers of hints became two, a datagram from the future and a sensor that is late for 25 frames. The second was at first any old datagram, which a queue
in the network also causes, and the probes then lengthened the queue. A hint that comes too soon is deferred and no longer dropped.

## Size before and after

| `crates/protocol/src` | 41f8a46 | With three lanes |
|---|---:|---:|
| Lines | 5,796 | 8,842 |
| Lines of the frame path | 2,400 | 3,196 |
| Of those, `surfaces` or the lanes, with their timers | 655 | 1,364 |
| Timing constants | 70 | 62 |
| Of those, in the frame path and `config.rs` | 45 | 24 |
| Of those, in the clock | 13 | 9 |
| Switches (fields of `Tuning` that select a message pattern) | 9 | 0 |
| Top-level modules in an import cycle | 11 | 0 |
| Imports of one role by another | 3 | 0 |
| Files in an import cycle | 26 | 6, all inside `uplink` |
| Words of `docs/protocol.md` | 2,071 | 1,886 |

Lines include comments and exclude tests. The frame path is the channel and the controller without their commands, the sensor, the clock, the timers, and
`surfaces` or the lanes. A timing constant is a `const` whose name has the unit `NS`, `MS` or `FRAMES`, or that counts rounds, attempts, inquiries or hops, or sets
a backoff or the leaky bucket; literals inside expressions are not counted. An import is a `use` or a path, and not a `mod` declaration.

The aim of half the constants was nearly met in the frame path and missed for the crate: the uplink went from 19 to 26, and the devices and the
observations brought their own. The crate grew by over half.
