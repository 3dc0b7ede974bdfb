# What three channels can tolerate

**Problem.** Three channels must agree on inputs while one lies, and 30 ms pauses and 1% loss are routine. These two
don't fit together, and the design depends on knowing exactly why.

**Without signatures.** Agreement among n parties with one liar needs n ≥ 4 (Pease, Shostak and Lamport). With A and B
healthy and C lying, C tells A "the sample is x" and B "the sample is y". When B relays y, A can't tell "C lied to us"
from "B lies about what C said".

**With signatures.** A can now prove that C said both, and three parties suffice, but only in lockstep rounds: the
argument reads "nothing arrived from B" as "B is faulty". Pause B for 30 ms. A and C must proceed without it, because B
could be dead. When B wakes and A's datagram is lost, B and C must proceed without A. The two pairs overlap only in C,
the liar, which signs a different frame with each. Without timing bounds the limit is four again, signatures or not
(Dwork, Lynch and Stockmeyer).

**Do the controllers help?** Five computers would allow quorums of four. But the aircraft must fly with a channel and a
controller down, so a quorum is {two channels, one controller}, and {A, C, controller 0} and {B, C, controller 1} again
share only the liar.

| Option | Result |
|---|---|
| Signed exchange among the channels | forks when a lie meets a pause or a loss |
| Quorums of four computers | stops with a channel and a controller down |
| The actuator picks | safe at any timing; needs a trusted actuator |

**Choice.** The actuator picks. It has to be trusted anyway, since only the receiver can refuse a duplicate or a late
output. Two certificates for one frame may exist; each holds a healthy channel's vote, so each is a correct computation
on authentic inputs, and `surfaces` applies the first that continues its history.

**What followed from it.** A vote stops being a promise. It is the true statement "these inputs on this parent give this
record", and a channel can make any number of them. So a channel needs no disk, no view change and no locking, and it may
guess its parent: a wrong guess is refused. Most later simplifications (`disputed-samples.md`, `repair-timer.md`) spend
this freedom.

**What is given up.** When a frame has two valid records, a liar can choose which one reaches two votes. Both are
majority results on real samples, and without loss there is only one.
