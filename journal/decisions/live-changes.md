# Changing a fleet while it flies

**Problem.** Each change of hosts, aircraft or keys stops every aircraft. Placement was arithmetic, so going from 50 to 52 hosts moved processes of 390 of 400 aircraft, and their data with a root script.

Hosts now converge to signed configurations in flight. [Releases](releases.md) has the new builds and laws, and [State](#state-and-next-steps) says what is verified.

## Stored configurations

This first step ran in a stop, and the [fixed base layout](fixed-base-layout.md) has replaced it. It stored the host and port row of each process *slot*, and the aircraft's phase. Everything that places a process asks `Fleet::get_slot`.
The planner moves each aircraft off at most one host, so that a plan is also a list of single steps.

| Aircraft; hosts | Computed placement: onboard processes (aircraft) that move | Planned: processes and airframes (aircraft) | `keygen`, before and after |
|---|---|---|---|
| 400; 50 to 52 | 5,514 (390) | 228 (114) | 0.44 s, 0.30 s |
| 400; 50 to 49 | 5,529 (391) | 120 (48) | 0.34 s, 0.59 s |
| 4,000; 200 to 202 | 58,089 (3,965) | 592 (296) | 2.3 s, 2.1 and 3.9 s |
| 48; 6 to 7 | 573 (46) | 96 (48) | 0.04 s, 0.04 s |

Each time is one run in the dev profile on a busy machine. Every computed row needed `move-data`, and no planned one does.

A bound of ⌈aircraft ÷ hosts⌉ for each kind of process would have kept the port count. It was rejected: from 7 to 6 hosts each aircraft has one possible target, and all units of one kind get the same.
A moved airframe resumes from its replicas, in one run 25 steps back. So an airframe on an onboard host now moves only when that host is removed.
Not measured: an added host gets units of many groups of aircraft, so its device process sends to more hosts than under the computed placement.

## The move of a lane

A move is a restart on another host, under a higher version of the aircraft's configuration. `move-model` checks these rules, for lanes that actuate at acceptance and fence themselves.

1. Each fencing token has a version, and the surface has an *installed* version. It grants no token below that.
2. The new lane's first request installs the new version, which voids every token of a lower one.
3. A lane whose host has the new configuration ignores locks and acceptances of a lower version.
4. It asks the surface to *raise* its token's version, which keeps its actuations. Only a valid token is raised.
5. Its messages carry the version of its last grant, and not that of its configuration.
6. A lane that needs a new token for a new version discards its lock, and takes the surface's summary.
7. The new lane skips the frames that its slot can have used, as any boot does.

| Removed | Shortest counterexample |
|---|---|
| 1 | The old lane restarts, and regains its slot. |
| 2, 3, 4 or 6 | The old lane confirms a record to one lane, and the new lane a sibling to the other. The two keep different locks, and never move the surface again. |
| 5 | A lane takes a lock from the fenced old lane, gets the configuration, and passes the lock to the new lane. An output then forks. |
| 7 | The new lane accepts in a frame that its slot has passed, and an output forks. |

**The first design waited for both other lanes**, and fenced a silent one after two frames. Neither is needed. Rule 2 fences whoever has not raised its token, so the new lane may start at any time, and a lane that dies during the
move, or returns with an old disk, needs no special case. With the wait, the model reports that the new lane waits for a dead one. Waiting for the raises only saves frames, so a timeout there is no safety decision.

Not modelled: a second move, setpoints, a fence's request and answer as separate steps, and a surface that forgets its installed version. The surface must store that with its replicas before it grants the new lane's token.

The first model kept the old lane's state after its fence, and actuation as a step of its own. One frame had 809,010 states, and two did not end within a minute. Letting the fenced lane confirm anything is stronger, and
with eager actuation and symmetric contents it gives 110,860. [The model check's page](../../docs/internals/verification.md) has the larger bounds.

### What building it changed

- **Rule 3 exempts acceptances.** Hosts get a version up to 20 ms apart, and lanes that ignored each other for that long would miss frames in every move. An acceptance is its sender's own word, so only locks are ignored.
  The first model of this let any lane learn a lock from two such acceptances, and forked an output in two frames. The code lets only a lane that has itself accepted the record do so, and the model now has `Proof::Acceptances` for that.
- **The surface does not store the installed version**, since its disk can be stale anyway. A moved lane instead accepts only in an epoch in which a report has shown its token. Without that, the old lane regains its slot after a restart of the surface, and progress stops.
- **The installation waits without a timeout**: until the other lanes have raised their tokens, or the surface has stalled.
- Lanes compare the highest version of the lanes' slots, so no other change affects them.

## Hosts

The layout of `keygen` is version 0 and never changes. A signed configuration overrides it for one aircraft, so the ports, the fingerprint and the layout markers stay constant.

| Question | Choice | Rejected |
|---|---|---|
| Pair keys | X25519 of both hosts, with both slots' versions and the key epoch | The gateway encrypts each ring: about 4 KB for each version, and no key between added hosts. |
| Receipt keys | One for each actuator and key epoch, encrypted for its host | The host's own key: verifiers would need every host that a lane ever had. |
| Key ID | The three unused bits of a signature's scalar | A field: datagrams are full, and stored records would need a migration. |
| Rotation | Three versions for the whole aircraft, without a restart | A restart costs frames with one lane. |
| Disk | A version takes effect at once, and is reported once synced. | Waiting: a crash only leaves a stale disk, which a host may always have. |
| Missed versions | Hosts on one side of the ground link compare versions, one peer each 0.5 s. | Periodic TCP over the ground link. |
| Moved data | `data/moved/` | The base directories: the layout's inspection would refuse the next start. |

Replicas move in two versions, of which the first has joint quorums. A primary on a stale disk knows only the old replicas, so a replica refuses reads of a lower version, and the move ends only once the old replicas that lack it can't allow a recovery.

`replica-model` runs the production primary and replicas through such a move. Without the joint version, the wait for the second, or the refusal of older readers, it finds the same loss: a barrier passes on
one old replica and the new one, and a primary with the old configuration proves a stale snapshot from the other two. With the last restart as ordinary steps, one move had 712,116 states and
a replica's restart exceeded 4 GB. Checking that restart inside each state gives 22,168.

## Keys

| Rotation | Versions for an aircraft | Result |
|---|---|---|
| One host's slots get new keys at once | 6 | A frame was lost on a bus without loss (bug 670): a sensor and a channel each reached only some peers. |
| One process at a time | 14 | No loss in that test. Each step still takes a spare, and an only lane has none. |
| Accept, use, drop (chosen) | 3 | No link is cut. It costs a second MAC for a datagram that fails the first, during a rotation only. |

A removed onboard host needs no rotation, since a move replaces its slots' keys. A removed *gateway* host had the authority, and so could sign any configuration. The authority therefore has generations, which a root key
from the fleet's secret certifies. A rotation adopts the newest, and no host returns to an earlier one. Having the old authority certify its successor would need no new key files, but the removed host could do that too.

## Timings

One machine with other load, 8 cores at high priority, dev profile, loopback; 16 aircraft on 7 onboard hosts, no commands; three runs each. The times include the command's start.

| Change | Seconds | Missed frames |
|---|---|---|
| drain a host with 13 or 14 aircraft | 1.96, 1.14, 1.56 | 0 |
| undo that | 1.87, 1.77, 1.86 | 0 |
| rotate every aircraft's keys | 2.58, 2.57, 2.48 | 0 |

## What the tests found

No test has shown a fault in a move itself. All of these were wrong verdicts of `gerrow check`:

| Trigger | Cause |
|---|---|
| 10 of 5,000 seeds: a lane starts less than 1 s before it moves. | The checker judges a start late, and read the lane's host then. The ten pass with the fix; the others were not run again. |
| The new lane starts while the old one runs. | The old lane's events were dropped, and its device's were not. |
| A host crashes, and the aircraft leaves it before its next start. | The crash's tail counted as a truncated file. |
| A host crashes within a second after an aircraft has arrived. | Its record begins later, and up to 3 s counted as a normal arrival. The first fix asked the host's configurations, which an empty disk lacks; the manifest now has its restarts. |

## State and next steps

| Part | Verified by |
|---|---|
| Moves of every onboard process and of replicas | `move-model`, `replica-model`, the seed campaign, and `test_change_faults.py` in network namespaces |
| Added, removed and renewed hosts; the authority's rotation | `test_added_hosts.py`, on loopback |
| The upgrade from b92710e | `test_live_changes_after_upgrade.py` |

1. `replica-model` exceeds 2 GB or 240 s with three lanes, and 2 GB with a second restart of the primary. Its states hold whole snapshots; symmetry between the replicas would help.
2. The simulator never runs a slot's old and new process together. The checker drops the old lane's events once the new one has started, so a frame that needs the old lane's output then would be a false violation.
3. No rotation replaces the gateway's command key, or the keys between the devices of two hosts of the base layout. Bug 477 needs the earlier secret's verifying keys.
4. Nothing deletes the data of a slot that has left.

## Tail numbers

They are in the fleet file, and only gateways resolve them, so a change restarts no onboard process. A follower forwards a command by the aircraft's number. With another table than its leader's it would command
the wrong aircraft, so the table's hash is part of the replicas' handshake. For the same reason the command line resolves a name by `/v1/aircraft/NAME`, which needs a leader, and not by `/v1/gateway`.

The fleet record was rejected for now: a restore empties it, and a gateway that is cut off would resolve by a stale copy. Step 4 should store a tail number at its aircraft's own gateway.
