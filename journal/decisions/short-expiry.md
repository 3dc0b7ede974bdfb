# Short expiries and renewal

**Problem.** A command was signed once, with its whole time to live as its expiry, and a successor for another actuator had to
outwait that. A stopped cargo actuator delayed a fuel cut by 10 s. After a gateway restart it refused cuts for 113 s, because only
the actuator could close what the gateway might have forgotten.

| Option | Result |
|---|---|
| Fence at the channels | Not built. A restarted channel forgets the fence, and with a liar it makes two votes for a delayed command. |
| Renew a short expiry until a successor is signed | Not built. On a 600 ms link a burst is signed at once, so one fade longer than the expiry would lose all of it but the last command. |
| Renew every open command; only the gateway says when one is over | Chosen. |

A channel no longer releases a successor by its predecessor's expiry, since a later version may exist. It needs the execution receipt, or
the gateway's `settled_below`. The gateway passes a command only on a receipt, or when it has journaled the rejection and the last version
has expired. That removed the fence, `HigherFence`, `earlier_expiry` and the channels' chains of closures. A replaced leader can't
commit, so it can send no version that its successor doesn't know.

**When to give up.** A missing receipt can't tell a dead actuator from a fade, and heartbeats come from an actuator whose device is dead.
So channels report a command that has been eligible for 5 frames. On two reports the gateway stops renewing that actuator's commands, but only
while another actuator's command waits. Bindings would not do as the signal, since a setpoint may never be bound while the lanes are dead.

**85 frames.** The delay is the validity plus a heartbeat interval of 0.2 s, which must stay below 2 s. Expiry is counted from the frame
that the aircraft reported, not from the gateway's estimate, so a step of the gateway's clock doesn't lengthen a version. The price is a
limit of 1.4 s on the ground round trip.

**Cost.** A gateway that may be stale now waits 1.8 s at every start, where the fence took a round trip if all actuators were up. Simulator,
10 aircraft, 6 seeds, 1,746 commands (1,594 in the first row); p99 and maximum latency in seconds:

| Conditions | Fence | Short expiry | Also asking the controllers for an overdue receipt |
|---|---|---|---|
| Fast link, three restarts of 1 s in 55 s | 0.88, 1.22 | 2.63, 2.81 | not run |
| 600 ms link with fades | 1.29, 2.35 | 1.75, 3.15 | 0.77, 1.24 |
| The same with one restart of 1 s | 2.79, 4.83 | 2.97, 3.44 | 2.81, 3.45 |

The first column also has the older frame path. On real processes and a busy machine, the last row gave a p99 of 2.4, 4.1 and 2.0 s with the
fence, and 1.4, 4.6 and 2.0 s with the short expiry, over about 280 commands each. So a single gateway's restart tail is no shorter.
A leader with a complete journal doesn't wait.

**Wrong guesses.**

- A setpoint that named a lost history was renewed for its whole time to live, and blocked the later ones. It is now rejected when the
  heartbeats show another boot or history.
- The retry timers were constants of 22 and 5 ms. At 2,000 commands a second on separate machines they fired for nearly every command, which
  then cost over 22 datagrams. They now follow the measured latency.
