# Bug 221: every host waits after a machine is replaced and an aircraft added

**Found by** a model that tested the later fixes of the operator's tools. `keygen` reported no move; 3 of 3 runs. 829db40 flies, so the fix
of [bug 39](039-changed-layout-starts-blank.md) caused it.

**Cause.** `keygen` grouped layouts into generations, and three separate lists (surviving, outdated and abandoned IDs) patched the cases in which
the grouping was wrong. Here it began a generation without reporting a move, and left the layouts with fewer aircraft out of the surviving ones.
This was the eleventh hole in that design, so I replaced the design.

## The invariant

- **Safety.** No set of hosts starts that could run an aircraft without the newest copy of its logs, its checkpoint or its journal. So no sequence of
  changes makes a retry execute again or resets an airframe, whether or not the operator heeds `keygen`.
- **Liveness.** Every sequence of documented steps ends with every host started.

## Fix

Layouts are no longer grouped. A key file lists each one, with whether every memory survives the change from it, and a host's marker names the layout
that its data fits. `layout/generation.rs` has the one rule. A change is complete if the hosts show a layout for which the data was arranged, and every
later one either survives the change or has never flown. There are four ways to show the first part:

| Evidence | Case |
|---|---|
| One host has seen that layout's change complete. | a replaced machine or disk; usually the host's own marker, so it asks nobody |
| A quorum of each memory has the output of `move-data`. | a move, even if a disk is lost before the first start |
| Every host has all its data. | renamed machines, an upgrade, a [restored single machine](222-backup-from-before-move.md) |
| Most witnesses of each layout are blank. | a first flight |

The three lists, the markers' earlier generation and two fields of the status are gone. The comparison of manifests remains for data without a marker.

## Test

`layout/sequence_tests.rs` runs 150 seeded sequences of 12 steps: hosts added, removed, replaced and reordered; aircraft, gateways, lanes and airframe hosts
changed; several runs of `keygen` without a flight; ignored advice; interrupted moves; partial starts; machines that return with old data; lost disks; and
restores of any earlier backup. The history, the directories and the hosts' decisions are real, and the stores' contents are modelled.

It found three mistakes in my first version of the new rule:

- A removed aircraft's log stayed under its old controller's name when the lanes changed.
- Hosts that an interrupted move had not reached called themselves ready, and two such replicas could outvote the moved journal. Readiness under a
  layout that doesn't survive now needs the same placement, and a move needs a majority of each journal.
- A change could drop the last copy of a [removed aircraft's](240-removed-aircraft-loses-its-hosts.md) data after another had been lost.

A longer run found a fourth: a machine that returned with an outdated journal refused to start if that gateway had only newer aircraft by then
(`machine_returns_with_the_journal_of_a_gateway_that_has_other_aircraft_now`). After that, 3,600 seeds passed.

`aircraft_is_added_while_a_second_machine_is_replaced` and the script `replaced_host_with_added_aircraft_never_starts` have this bug's case.

## Cost

- Key files have version 5, and the history and the marker version 2. `files_of_the_previous_release_stay_valid` opens those of f09077b.
- A host whose last layout doesn't survive a change never starts alone. So the first start after renaming the machines needs all of them.
- Nothing in the frame or command path.
