# Whom a flood is charged to

**Problem.** The rate limiter charged each datagram to its source address, before any authentication. So 257 datagrams of noise with
a healthy peer's address muted that peer for 200 ms. It was found by reading the code.

| Option | Assessment |
|---|---|
| Charge a datagram only after its MAC is verified | A babbling computer that sends noise is then never muted, and its noise displaces the others' datagrams from the shared queue. That is the case for which muting exists. |
| A connected socket, and so a queue, for each noisy address | The other peers are safe, but the process must read all the noise, at real-time priority, to find the peer's own datagrams. |
| Verify the MAC in the kernel | Classic BPF has no loops, and eBPF needs privileges. |
| A 4-byte cookie for each pair and direction, derived from the pair's key | Chosen. The socket filter can compare it, so noise is dropped in the kernel while the same address's real datagrams pass. |

All datagrams without a valid cookie share one allowance. They still reach the node within it, so that a peer with the old wire format
is refused by name. The gateway's datagrams have no cookie; they are few, and the bus verifies their MAC, which it needs anyway to
follow the leading replica.

**What remains.** A party that can read the bus can copy a cookie. It could as well replay whole datagrams, which no check at this layer
tells from a babbling peer.

**Libraries.** `rustix::net::sendmmsg` replaced 45 lines of unsafe code when the cookie needed a second buffer. `rustix` has no
`recvmmsg`. The limiter stays hand-written, since it charges a backlog from the time at which the queue was last empty, which a general token
bucket does not. The mailbox stays too: it is a sequence lock for messages of varying length between processes, and a writer may be killed.

## The gateway's burst after a slow sync

A gateway sends nothing until its earlier writes are durable, so a sync of 0.4 to 1.8 s ends in a burst of every held datagram. The controllers muted it, and lost their
copies of new records. In seeds 18452 and 99241 of [a trial build](three-machines.md) the journal was lost next, which left a gap that only a waiver ended. The gateway's burst is now 4,096 datagrams at the same
rate. Mutes of any peer fell from 62 to 2 and from 21 to 14 in those seeds, and both pass. Dropping repeated datagrams from the held ones would treat the cause, and was not built; a burst can still overflow a socket.
