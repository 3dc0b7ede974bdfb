# Faults as a wrapper around the state machine

## Problem

Real processes and the simulator need the same link faults, clock faults and liars, and the protocol crate may have no
fault branches. The reference scenario runs with 1% loss on every process, so the wrapper is in the measured frame path.

## Links

| Option | Why or why not |
|---|---|
| `netem` on loopback | needs root, can't tell the bus from the ground link by process, and has no counterpart in the simulator |
| a relay process | adds a hop and two system calls to every datagram, which is the cost being measured |
| the sender filters its own actions (chosen) | one random number for each datagram, in place; a delayed datagram dies with a killed real sender, so the simulator takes them over |

Loss bursts are a two-state Markov process sampled at each send from the time since the last, so they need no timer.

When a clock fault ends, the offset stays. Undoing it would be a second step at a time when the record shows no fault.

### The cost of a delay

A delay of 0.25 to 0.5 ms raised an aircraft-frame from 350 to 890 µs. The sender woke once for each of a frame's 18 datagrams, which at 18 µs
a wake-up is an estimated 320 µs, so 60% of the increase was the injector's. The rest is the product's: with jitter, its 14 prompt datagrams wake
their receivers 14 times and not 5, and each time on an idle core.

| Option | Result, in alternating runs of 400 aircraft |
|---|---|
| Round the due times, so that timers share an interrupt | Not built: it changes the distribution. |
| No early timer and polling for a delay | 832, 882, 895 µs against 876, 907, 897, together with two scheduling changes; within the noise, and delays get longer |
| The sender sends at once, with the due time, and the receiver holds the datagram (chosen) | 849, 839, 920 µs against 976, 934, 943 |

The chosen option replaces 18 wake-ups by 7 early ones, so about 130 µs are still the injector's. The due times are the same. A datagram in
flight now survives its sender's pause or death, as in the simulator. The sender still holds those for other hosts, whose clocks differ, those for
the gateway, and any delay over 10 ms, which could span the receiver's restart.

## Liars

A separate scripted liar would have to reimplement the protocol to stay plausible. The adversary instead rewrites the
healthy machine's messages and keeps what it receives as material. Two first versions did less harm than they seemed to:

- A lying controller lost the active role with its first bad delivery and stayed standby: 43 switchovers in 12,000
  frames of `late`, and 92 of `equivocate`. It now assembles true certificates to win the role back before it lies.
- `babble` asked for signature checks only through log entries, which were already rate-limited. Reading the receivers
  showed two paths that were not: signed proofs in a delivery, and a peer's log pages. Both are now bounded, and
  `babble` sends the first.

## The trigger

A signal from the runner can't select a point between a log write and a send, so the wrapper cuts the action list and the
process signals itself. The first version resumed a paused controller by dropping only overdue frame deliveries. The
simulator then reported P4 violations for command deliveries resumed after their window, which are now dropped too.

## What the scripted scenarios found

Each counterexample of the design passed on the first run. Two new clock scenarios did not:

| Scenario | Result | Cause |
|---|---|---|
| cold start while one computer echoes each prober's time | 6 of 60 seeds never flew | every clock formed a pair with the liar, and a pair counted as a cluster |
| second cold start with wall clocks an hour behind and `surfaces` last | no output for the 10 s of the test | `surfaces` followed the computers below the frames that it had used |

After the fixes, 2,000 further cold starts with four kinds of liar or 10% loss of probes all converged.

To see whether the scenarios can fail, 15 checks were removed from the protocol one at a time, and 14 removals failed a
test. The exception was the actuator's deduplication by ID: the restarted gateway imports the logs and never signs the
ID again. A scenario that hides the logs from the gateway now fails without it. The scenario with two parents also
passed without the repair status to the channels, so it was rewritten to fork a parent, and now fails without it.
