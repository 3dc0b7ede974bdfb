# An event stores only what its source reported

**Problem.** The gateway inferred `safe_state_entered` from the lanes' suspicions, their missed frames, and which processes it didn't hear. Each fix of a false event
([447](../bugs/447-isolated-lane-stores-safe-state.md)) lost a true one ([534](../bugs/534-dead-lanes-store-no-safe-state.md)), since a partition and an outage give the gateway the same messages.
Three more bugs had that shape: a restart was taken for a repaired disk (494), the ground repeated sensor selection with other rules (608), and sensors were judged only by
applied records, of which there are none while all three are invalid (609).

## The safe state

| Option | Result |
|---|---|
| Another condition in the inference | Rejected: no rule is right for both cases. |
| The surface retains its last 16 transitions | About 340 bytes more in each report, and a new duty for users' firmware. Not built. |
| Lanes pass on the surface's (epoch, safe or flying), and the gateway keeps the highest | Chosen. |

The list is unnecessary. Every epoch begins in the safe state, and the surface can't fly in one until lanes have read a report of it. If that observation is lost with its
lane, the later epoch still proves that a safe state occurred. Its two events then have the frame of the first report that is left, and several such safe states count as one.

A lane's suspicion is now an event of its own, `surface_unreachable`. The cost: a dead surface's `safe_state_entered` is stored only when it returns.

## The selected values

| Option | Result |
|---|---|
| The ground calls the law's selection | Exact for three samples. With two the law uses its prediction, which the ground lacks. Kept only for the time in which the law does not run. |
| Channels report their selection in heartbeats | One may lie, and two rarely report the same frame. |
| The record holds the values | Up to 64 bytes, twice in a datagram that has 15 to spare. |
| The record holds the selected sensor's index, 2 bits a field | Chosen: 4 bytes, and voted. |

## Not measured

The 4 bytes and each sensor's range check of its own sample were not timed by themselves.
