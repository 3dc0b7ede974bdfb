# One way to change a fleet

**Problem.** Two mechanisms changed a fleet. `gerrow keygen` computed a new layout, `gerrow move-data` rearranged the data in a stop, and markers on the hosts decided whether a blank host could start.
Signed configurations changed it in flight. They excluded each other (bug 703): after one automatic move, the secret, the lanes and the number of gateways could never change again. The markers had caused about 30 bugs.

**Decision.** The layout of a fleet's first `keygen` is its *base layout*, and nothing changes it. Data moves only by the steps of a signed configuration. A blank host is therefore always a lost disk or an added host, and never has to wait.

## Options

They were weighed by reading. Only the chosen ones were built.

| Change | Rejected | Chosen |
|---|---|---|
| Any | In a stop, `keygen` turns the current configurations into a new base layout. That needs proof that no host has a later version, moves `data/moved/`, and keeps a second mechanism. | The base stays, and key files add to it. |
| A gateway is added | Configurations carry the list of gateways. A running gateway's peers, forwarder and operator list would all have to become dynamic. | The list is in the key files of the gateways' hosts, which restart one at a time. `apply` then transfers aircraft, whose configurations tell the onboard hosts. |
| Its ports | Recompute all ports, which restarts everything. | It has the port of gateway 0, on hosts without another gateway. Added gateways share the upper half of the free port rows. |
| Its inventory | The base layout's. It would add existing aircraft again, and fill drained hosts. | A copy of gateway 0's, at its first start. |
| Lanes | For one parked aircraft. Every host's ports, the manifest and the checker have one number of lanes for the fleet. | A stop. |
| How the lanes are placed | Each host derives lanes 1 and 2 from its stored configuration. Their receipt keys would have to be in every configuration with one lane, where a channel's host could use them. | The gateway signs a new version. |
| The secret | In flight. Each host would need two key pairs and two roots at once, and the keys between replicas and between devices would need a rotation of their own. | A stop, with the same step as for lanes. |

## The step after a stop

A configuration names its secret and its number of lanes. A host runs no process under one that differs from its key file, so the next version starts from a stopped aircraft and may change many slots.
It keeps the controllers, the airframe and the replicas in place, so no stored data moves. From one lane to three it spreads the sensors and the actuators, which otherwise share one host. The lanes' replicas follow in an ordinary joint move.

- The gateway needs answers from a majority of the aircraft's hosts. With a lost journal it would otherwise convert version 0, and undo every move. It doesn't need all, or a dead host would ground the aircraft.
- Key files list the root keys of earlier secrets. A host accepts their signatures only from its own disk. A gateway accepts them from a host only until the aircraft has a version under the current secret, which `rotate-keys` gives to all.
- The cost: this one start needs the gateway.

## What remains of the markers

`supervisor/admission.rs` compares the last flight's manifest with the base layout, and refuses a difference. It reads b92710e's `data/layout.toml` only because that release's `move-data` left the manifest of the earlier layout.
A move that b92710e has begun must end under that release: hosts that have flown refuse to start, but blank ones can't know.

## What is lost

An airframe, an only lane and a gateway's only replica no longer change their host by name. Such a machine is replaced under its own name. A single gateway can gain two replicas, and then lose its first.

## What failed first

| Symptom | Cause |
|---|---|
| After `keygen --rotate-authority`, drained and removed hosts were active again (bug 810). | The journal's records were keyed by the authority's latest key. They are now keyed by the base layout. |
| A fleet looked healthy, and answered 503. | An aircraft that waited for its new version was not served, and so was missing from the status. It is now served, and shown as not flying. |
| A host that was both a new replica and a new onboard host was refused. | The key file names a replica's host without its role. `apply` now raises that role. |

## Key files

Each had a key for every host, and every host's name (bug 693). It now has those of the hosts with which it shares an aircraft in the base layout. Any other pair derives its key by X25519, and learns the name from a configuration.
A gateway's host still has every identity, and with several gateways the gateway keys of every aircraft.

`benchmarks/measure_changes.py keygen`, with one gateway and a host for each 8 aircraft: 37.0 MB for 4,000 aircraft, and 370.9 MB for 40,000. The bug's report had 1.4 GB for the second, 27 times the first.
It took 22 s and 297 s, in one run on two cores of a saturated machine, so the times say little.

## Timings of a plan and a drain

`benchmarks/measure_changes.py plan` asks a real gateway with 4,000 aircraft on 200 hosts, which are not running. One run of the dev profile on a busy machine, with the command's start:
0.06 s to remove one host (120 steps), and 0.58 s to remove 20 and add 400 aircraft (2,800 steps).

Its part `drain` empties a host with 224 processes. It needs about 20 idle cores, and has never been run, so the goal of 5 s is not shown.

## The authority

A host refused an earlier authority only for an aircraft that had adopted a later one, so a removed gateway host could sign for an aircraft that the host lacked (bug 704).
Gateways now sign with their latest generation. Once any aircraft of a host has adopted a generation, that host takes nothing from an earlier signer.

The command key still never rotates. A new key is useless unless channels refuse the old one, and they get a version at different times, so they could disagree about a command. That needs the key epoch in the frame's record.
