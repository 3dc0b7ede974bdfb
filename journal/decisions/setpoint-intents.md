# Settling setpoints across a single lane's restart

Intents were removed when [the surface took over the history](surface-history.md).

**Problem.** A setpoint that was open when the lane began a new history stayed `unknown` for good. Most had been signed after the lane died, but nothing
could show that: the channels go on voting on their own records, so even those setpoints get a certificate.

| Option | Assessment |
|---|---|
| Continue the history if the recovered lock is the last *applied* frame, not the last *recorded* one | Built. One missed frame had been enough to force a new history. It needs the supervisor's memory, so it covers a crash and not a restart of the machine. |
| Keep that frame on disk | An fsync in the frame, and a stale disk looks like a good one. |
| Ask the device or the airframe | The device restarts with the lane's machine, and by default so does the airframe. |
| The controllers' word that they never delivered it | It takes both, since one may lie, and `controller:0` shares the lane's machine. |
| Adopt a certified record as the base, so that its setpoint executes either way | A liar can hide a later certificate of the same setpoint, which then executes twice. |
| The lane announces its intent, and accepts the record once three computers have acknowledged | Chosen. |

Three is what remains when a channel and a controller are down. A proof takes four computers that have run since before the base: they share two with
the three, and one of those may lie. So the proof survives the lane's machine only if that holds one computer, which takes five hosts.

The price is two hops in a single lane's frames that carry a setpoint. Three lanes write no intents, since no single fault begins a history there.

## Measured

`scenarios/simulated/one-lane-restarts.toml`, seeds 0 to 5: 36,029 setpoints, in one frame of five. Each restart loses the supervisor's memory, so this
is the gain of the intents alone.

| | `unknown` at the end | Missed frames that were avoidable | Frame latency, p99 |
|---|---|---|---|
| Before | 398 | 38 | 5.8 ms |
| After | 2 | 34 | 8.3 ms |

On real processes, with the load and the 54 faults of [id-memory.md](id-memory.md), 6 of 5,937 IDs stayed `unknown` before both changes, and 0 of 5,900 after.

A lane that dies between its intent and its status leaves that one setpoint `unknown`. Only the surface knows whether it moved.
