# A command names its device's memory

**Problem.** A command named the boot of its actuator, a process that stores nothing. Each restart then cost three ground round trips: the new
boot's heartbeat, the old boot's denial, and a new version. On a long link that outlasted the command (bugs 436, 492). To deny a command of an
earlier boot, the device listed its actuator's boots, and each rule for evicting or trusting that list had a counterexample (11, 425). A receipt waited
for the device's fsync, and the successor waited for the receipt, so a stalled disk or replica dropped a fuel cut (150, 490) and, after 64 setpoints,
lost outcomes (607).

The boot stood in for the thing that matters: whether the device's memory is unbroken. The memory now has a random ID, which it keeps only with proof.
The rules are in docs/drivers.md, and their proof is at the top of `crates/devices/src/device.rs`. This replaces the fencing tokens and boot lists of
[discrete-device.md](discrete-device.md).

Except where a test or a seed is named, the options were compared by counterexample, and only the chosen one was built.

## Invalidation

| Option | Consequence |
|---|---|
| The actuator remembers it | Invalidate, restart, and a delayed delivery executes a command that is reported `lost`. |
| It raises `settled_through` | Cancelling a command also ends the earlier ones of its device. Or the gateway must wait for those, and the cancellation loses its path through the actuator. |
| It is an entry among the 64 outcomes | Cancellations evict executions. |
| A separate list above `settled_through` | Chosen. The gateway may send it at any time. Only a 65th later invalidation harms an open command. |

## A lost memory

With memory IDs alone, a fuel cut that is submitted while external physics is down names a memory that never returns. It is `unknown` and never
executes, after one fault. b92710e executed it, since the actuator's boot had survived.

So the gateway remembers which boot it knew when it signed, and names it in the invalidation (`sole_boot`). If that boot still runs and never sent
`Execute`, nobody did. A query precedes each actuation, so none is sent to a device that is down. The boot is not journaled: a failover as a second
fault gives `unknown`.

We first took that to cover every single fault. It doesn't: with one lane, or three or five hosts, the physics shares a machine with an actuator, and one
power cut ends both. So the airframe also replicates each sequence number before it forwards that command to a server, and after a start with proof denies
the higher ones for a lost model (`crates/physics/src/external/forwarding.rs`). That costs each effect one round trip to the replicas, as with built-in physics.

## Outcomes behind a stalled disk (bug 607)

| Option | Consequence |
|---|---|
| Hold the 65th command until the first is durable | Control waits for a disk. b92710e did this for 2 s, and then gave up the outcomes. |
| Keep every outcome that is not durable | Unbounded, and a report must fit a datagram. |
| Report `executed` at `Applied` | A power cut then takes back a confirmed effect of the built-in physics. |
| The gateway journals `Applied`, and the device later says that the outcome is durable and evicted | Chosen. It needs no new stored field: a row that is not final has an `executed_frame`. |

`Applied` goes to the channels at once, and to the gateway only when that asks. So an ordinary command costs the gateway no further write or datagram.

## Proving the mark

After a start without proof, the device took a raise as current if its deadline was 1.8 s after the start. Now the raise names the memory that the
gateway had seen before it read the chain's head. That takes one round trip, and no clock.

## What went wrong

- The first actuator replaced its outstanding `Execute` at each frame's new binding. A reply that took over a frame then matched no request, and the
  command never got its receipt. The scenario with a delay of 4 frames found it. An actuation now stays until its own window ends.
- We deleted the channels' check of the actuator's boot, and took it for part of the old mechanism. Seed 1019 with frequent restarts of the airframe
  then bound a version for a replaced memory, which executed 47 frames after that binding. The check is back, on the memory ID.
- The old actuator cached its denials. With sealed memories that is wrong: a command that one memory denies can execute in the next, and a gateway
  with a stale journal then asks about the first. Only `Executed` and `Failed` are cached.

## Costs

- A command that is open at the upgrade from b92710e names a boot, so it stays `unknown` unless the device lists it.
- A start from a clean stop, or from replicas, draws a new ID. Its open commands need two ground round trips.
- An actuator whose device is down can no longer deny a cancelled command by itself, so that command holds up its successors until it expires.
- Each command has one more signed receipt on the aircraft's bus.

## Size

`scripts/count_complexity.py`, without tests. The airframe's own use of the memory is counted with the physics.

| Part | Lines | Boolean fields | Time constants |
|---|---|---|---|
| Actuator, device rules, driver traits and their messages | 1,201 to 1,214 | 4 to 2 | 5 to 4 |
| Surface, and the lane's link and receipts | 917 to 993 | 7 to 6 | 8 to 8 |

The lines did not fall, although the plan expected that. The device's rules went from 602 lines to 349, and `Applied`, concurrent requests and the versioned stored
form added as many.

## Evidence

- The model check's large bounds had no violation in `devices`, `cancellations`, `device-restarts`, `stalls` and `surface-restarts`.
- Of the 16 planted bugs in this code, the simulator, the model check or the named test caught 15 as required. The model check caught
  `invalidated-command-executes`, and 150 seeds did not, so it now names a scenario test.
