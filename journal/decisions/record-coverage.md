# Saying what was checked

## Problem

Each tool decided by itself what an absent event meant. On a halved segment `replay` printed "598 of 598, bit for bit",
`explain` denied a command whose index file was gone, and P1 "held" with nothing recomputed. One flipped bit hid 2,745 of
3,010 frames, and a full disk was silent.

## Options

| Question | Option | Why or why not |
|---|---|---|
| Incomplete records | Refuse them | The record of an accident is the one most likely to be damaged. |
| | One `Coverage`, derived from the reader's gap events | Chosen. Every tool prints the same lines, and each verdict has an extent. |
| Finding an ID | Add checksums to the index files | They can still be deleted apart from their segment, and say nothing about where in it to look. |
| | Hashes of the IDs in each block's header, under its own checksum | Chosen. The index can't outlive or miss its block, and a search reads no body. If no header matches, the bodies are searched. |
| A damaged block | Skip by its length | The length may be the damaged part. |
| | Search for the next magic number with a valid checksum | Chosen. |
| A disk that stays full | Say so in the manifest | That write fails too, and the host then seems to have been down. |
| | An empty marker file | Chosen, since it needs no data block. |
| A changed fleet or law | Check each record by itself | It misses an ID that executes once in each, and hosts don't change at the same time. |
| | Read a host's records as one series | Chosen. The change is then a restart like any other. |

On a 10-hour record, `explain --command` went from 4.9, 5.0 and 4.4 s to 0.42, 0.30 and 0.29 s, timed alternately. An absent ID costs
3.6 s, since denying it takes every body, and a version 1 record 3.0 s.

A failed write is a violation of `record`, like a ring overflow: the flight went on and nobody chose to lose it. The size bound,
a stopped host and an interrupted run only reduce the extent.

The manifest got a checksum and a copy, because one flipped bit can turn `aircraft_count` from 4 into 0 and remain valid JSON.

## MCAP

Foxglove's `parseJsonSchema` needs `properties` on every object, has no nullable type, and reads `integer` as 32 bits. So nulls
are left out and every number is a `number`. The export was read with the Python `mcap` package and checked against its schemas,
but not opened in Foxglove. For 180,186 events it has 10.0 MB, against 46.5 MB of JSON Lines.
