# Restarting a whole host

**Problem.** On one host, a discrete command that was `sent` at a clean stop stayed `unknown` for good: in 1 of 5 runs of the restart test, and in every run with
both controllers paused. A device without replicas could not tell its own disk from a restored backup, so it denied nothing. After a kill, setpoints had the same fault.

## A clean stop

| Option | Defect |
|---|---|
| Trust every final checkpoint | Tried and reverted. The device closes the command for the old boot, and the gateway signs the same record for the new one. That leaves no trace in the chain, so a second start from the same backup executes it again. And an actuator can outlive its device's stop. |
| The gateway withdraws its open commands before the devices stop | A setpoint takes 1.7 s to expire, a paused actuator never answers, and several hosts stop in any order. |
| Sign a new record for the new boot | Its sequence number would exceed those of its successors. |
| Ask both controllers about each inherited command first | A controller doesn't answer for a record that it lacks or has evicted, so this needs a new message and another timeout. |
| Trust the checkpoint only about boots that have ended, and resume no command that names an earlier boot | Chosen. |

The supervisor announces its stop in shared memory, and the final checkpoint notes that the actuators stopped too. No later start has those boots, so the checkpoint
is a complete account of them at any age. The surface already argued so about its epochs. Since no start signs the command again, every start from that
checkpoint gives the same answer. Setpoints needed this second rule as well.

The cost is that such a command is `refused` or `lost`, although its time to live may not be over. Unsigned commands are still resumed.

## A kill

| Evidence that the disk was kept | Defect |
|---|---|
| The file's inode and change time | A snapshot keeps both. |
| A revision in the journal's and the controllers' directories | Needs a sync in each before every effect, and they share the disk. |
| A revision in `/dev/shm` | A kill drops the queued writes, so a busy aircraft's disk would often be behind it. |
| The whole checkpoint in `/dev/shm` | Chosen. It costs an encoding and a copy for each checkpoint, and no system call. |

The copy is taken only if the disk has the same session and is at most 64 steps older. So an operator's restore, or an empty disk, means what it did before.

## Found by the promise check

| Result | Cause | Fix |
|---|---|---|
| An executed command became `failed`, 5 times in 600 faults. | A stale checkpoint held its effect as unconfirmed, and the physics rightly failed the repetition. | The failure of an earlier boot's effect is no proof, so the device answers "unknown". |
| A command that was never bound stayed `unknown` after a kill of its actuator. | The device had forgotten its boots earlier, and an idle actuator sent no query. | An idle actuator queries every 0.5 s. |
| A setpoint stayed `unknown` after the airframe's machine returned empty. | Probably the second replica answered more than 200 ms after the first. Not reproduced in 14 restarts. | The airframe waits 1.5 s for a majority. |

## What remains

- **A power loss without replicas.** Take a snapshot while a command is in flight, let it execute, cut the power before the receipt leaves, and restore the snapshot.
  Every disk then equals that of a power loss just before the effect, so `unknown` is the only right answer.
- **A gateway on another machine outlives the devices' stop** and signs the command for the new boot. If the journal and the devices are both restored later to the seconds
  before that, the device closes the old version. The command never executes again, but only a controller's receipt, which is asked for in the same
  datagram, keeps it from being shown as `lost`. This is reasoned, and no test has produced it.
