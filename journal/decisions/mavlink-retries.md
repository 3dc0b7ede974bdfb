# Telling a MAVLink retry from a new command

## Problem

MAVLink commands have no ID. Against a mock vehicle that never acknowledged, MAVSDK 4.1.0's `Gripper.release` sent four
identical `COMMAND_LONG`s, 0.50 s apart, each with `confirmation` 0, and then reported a timeout. An operator who sees that
timeout will press again. `release(0)` has 0 in both of the command's parameters, the same as a zeroed message.

## Options

| Option | Result |
|---|---|
| Use `confirmation` | It stays 0 in MAVSDK, and `COMMAND_INT` doesn't have it. |
| Deduplicate within a time window | Covers the library's 1.5 s, not the operator's second press or a link outage. |
| Cache the last result in the adapter | A second store that must be atomic with the journal. |
| Derive the command ID from an attempt number | Chosen. The journal and the actuator already deduplicate by ID, across restarts. Only a re-arm writes adapter state. |

The first idea for re-arming was the gripper's `GRAB`. It has the same defect as the release: a delayed duplicate of it
between two retries of the next release would release twice. The re-arm therefore names the attempt number that it arms.

An `unknown` outcome has no `MAV_RESULT`. Every failure code says that the command did not happen, so the adapter sends no
acknowledgement, and the client's timeout has the right meaning.

## A stored `ACCEPTED` goes stale

Replaying the first result for ever was wrong: cut the fuel, restart the engine, cut again, and the second cut got
`ACCEPTED` with the valve open. Re-arming automatically after the inverse action would fix that, but then a delayed
duplicate of the first cut stops the engine. So a repeat still never executes, and gets `ACCEPTED` only while it can be a
retransmission and its effect stands: the same client, within 60 s, and no later inverse in the journal. Otherwise it is
denied, with the re-arm parameters. The age is counted in the aircraft's frames, which survive a lost gateway disk.

For the same reason a derived ID is not declared new to the gateway. After a lost disk the adapter derives attempt 1 again.

## What the clients send

MAVSDK changes altitude only through `DO_REPOSITION`, so that is accepted with a NaN position. We first accepted any position
within 0.02°, which acknowledged a flight to a point 2 km away that never happened.
Its `set_current_speed` sends speed type 1, ground speed. Treating that as airspeed would acknowledge a different command,
so it is denied.

## Signing

The `mavlink` crate's verifier keeps timestamps in memory and accepts a new stream up to 60 s in the past, so a command
could be replayed after a restart. The adapter uses the crate's signature function with its own timestamp table, which
starts at the later of the start time and the last command's timestamp on disk.

System IDs repeat and the signature doesn't cover the port, so one key would make a release for one aircraft valid
for another. One timestamp table for all ports would stop a replay, but not a redirected original. Each port has its own key.
