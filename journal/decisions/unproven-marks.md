# When one controller's answer is enough

**Problem.** A starting gateway can't tell a dead controller from one that it doesn't hear. With one dead, typed IDs must execute, so it goes on without the second after 2 s, but only if the
device says that its mark is *proven*: that it has forgotten nothing. That statement was false in several ways, and each let a retry execute again beside an intact controller.

| The mark counted as proven | Fix |
|---|---|
| from the checkpoint of a clean stop, or from any replica. A backup is such a checkpoint, and a replica can have been cut off. | Only the host's volatile memory proves it. The list of boots keeps its weaker rule, so a clean restart leaves nothing `unknown`. |
| on a blank device, from its first execution | A device's memory begins unproven. |
| after a closure by a gateway that had read only one controller. Its journal held that gap, and was then lost too. | It sends no closure until it has read both, or the gap is waived. |

Only the first was known. The other two came from asking what clears the flag, and the scripted test executed `cargo` twice. [The model](journal-model.md) now lets the intact controller go unheard. It
has a counterexample without the wait for both controllers, and one without the withheld closure.

A clean restart of the fleet and a restore of its backup leave the same disks. So after either, a controller that stays dead costs a waiver. The surface already behaved so. An ordinary restart of the gateway
finds the marks proven, and needs one controller.

| Option for the closure | Result |
|---|---|
| Always wait for both controllers, as 7151f6f did | One dead controller locks out typed IDs after every restart of the gateway. |
| A flag in the closure | Not built: it changes both driver interfaces, and gains only refusals behind a gap that is already visible. |
| A parent in the chain that stands for the unread log | Not built: it needs a second kind of record that cancels it. |
| Withhold the closure | Chosen. Refusals for that actuator are `unknown` until the gap ends. |

A closure can also be older than the loss. We took that for too narrow to matter, until a short script executed `cargo` twice with one delayed datagram. A repeated closure now names the current head, and a device
takes one as proof only if its deadline is 1.8 s after the device's first request, so that it was sent since. The gateway closes an unproven mark again after 500 ms. A token from the device, echoed by the gateway, would
need no clock, but would change both driver interfaces. The model does not cover this: its closures take no time.

## A refusal that no controller holds

A single gateway showed a refusal without any controller's copy if it heard neither. The loss of its machine, with the device, then forgot the refusal.

| Option | Result |
|---|---|
| Always wait for a copy | With both controllers down, no command is ever `lost` or `refused`, which P2 and P5 require. |
| Wait while the lanes report that the aircraft flies | Chosen. A frame proves that a controller runs. |

What is left can't be told from a case that must succeed. If neither controller is heard and no frame is delivered, the gateway and the lanes see exactly what they see when both are dead, and must report the outcome.
Likewise, one silent controller looks dead, and then the other's copy must do. In both cases the controller has missed a record, so its log is not intact until it is refilled, and losing the other memories before then is outside
the assumption.
