# Moving an aircraft between gateways

**Problem.** An aircraft could change its gateway only while the whole fleet was stopped, through `gerrow move-data`. Every earlier ID must keep its outcome, and two gateways must never both sign versions for it.

## Choices

The alternatives were weighed by reading, and none was built.

| Question | Alternative | Chosen, and why |
|---|---|---|
| Where does the target get the history? | From the aircraft's logs, as after a lost disk | From the source's journal. The logs lack every command that was refused before it was sent. |
| When is it copied? | Once, while commands are refused | Final commands first, and the rest during the pause. The pause then doesn't grow with the sealed history. |
| What does the first pass leave out? | Nothing | Open commands and their chain records. The target would report such a row as `unknown`, and a record without its row counts as damage. |
| Who signs the version that names the target? | The source | The target. Only it knows its current replicas, and the source needs no step that could wait for a host. |
| How is the pause begun? | By the durable handover, as we first built it | In the leader's memory, with a timeout. See bug 713 below. |
| What stops a source that is restored from before the transfer? | Its journal | The target's version gives the gateway new keys, and the source adopts that version from any host. |
| Does the source delete its rows? | Yes | No. Sealed files are immutable, and a later transfer back only adds what is new. |

The target starts the aircraft as a restarted gateway does, and compares its rows with the devices' marks. That doesn't cover an ID with the target's prefix, so the source hands over only a journal without a gap (bug 1100).

## The commit point (bug 713)

The first design stored the handover, and then waited up to 3 s for the open commands and copied them. A target that died meanwhile blocked every command until it returned. Reading the code showed two more defects of that kind.
A fuel cut that stayed open for those 3 s was given up. And the target signed its version only once all its replicas and all of the aircraft's hosts had answered, so one dead machine blocked the aircraft's commands for as long as it was down.

Now the wait and the copy precede the handover, in a pause that admits fuel cuts and ends after 3 s or any failure. The target's commit of that copy is its vote. The steps after the handover stay, and normally find nothing to do,
so no safety rests on the pause. The arrival waits for no host.

A target can still die just after its vote. That can't be told from a death just after the transfer, and is an outage of the aircraft's own gateway. Letting the source take the aircraft back then would need the hosts as arbiters, and could lose what the target has accepted.

`transfer-model` explores the steps with both gateways and a host stopping and returning, and needs each of its 6 rules. It is abstract: it has no stale disk and no second transfer. Both new system tests time out on the earlier build.

## The merged history (bugs 712, 795 and 796)

A merged page drops the rows of a gateway that no longer serves their aircraft. The outside check found that this also dropped that gateway's own events, which are stored under its first aircraft. They are now exempt, and are not exported.
It also found short pages from a replica that had just started, and took the owners from its old disk. The owners now come from the current journal, and a row stays if two peers claim its aircraft.
Telemetry is not copied: a request asks every gateway, and names those that don't answer.

## Not done

The simulator has one gateway for each aircraft, so no seed covers a transfer. The export holds one aircraft's history in memory. The vote doesn't prove that the target can reach the aircraft's hosts.
