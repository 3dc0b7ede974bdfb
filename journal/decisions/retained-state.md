# Retained state, the link's age and the map

**Problem.** A 150 ms pause erased a law's active waypoint, no output could hold in the safe state, a law could neither report a value nor notice a lost link,
and a dispatcher could not see an aircraft's position. The rules are in docs/signals.md. Only the chosen options were built.

| Question | Choice | Rejected |
|---|---|---|
| Where retained state lives | In each record's summary, which the surface stores. Held outputs are words of it. | The channels: all three can restart. |
| Another law's stored words | A hash of the fields precedes them. | The law's version: each tuning of a gain would restart the route. |
| A retained value that fails every reset | The default, after 10 s in the safe state. | At once: a short failure would restart the route. |
| The link's age | A sensor field. Each sensor times its own probe, so the existing median votes it and a replayed echo does nothing. | A beacon in the record: a new input on which the channels must agree. |
| The history's fields | Each segment names its columns: setpoints, their samples, telemetry and the position. A reference point grew from 32 to 40 bytes. | All signals, at twice the disk. The record has them. |
| The map's library | OpenLayers, with `textContent` in place of `innerHTML`. | Leaflet 1.9: it assigns `innerHTML` as it loads, and has no decluttering of labels. |

With 4,000 mocked aircraft, in Chromium without a GPU on a busy machine, the map loaded in 1.4 s and took 0.12 s of CPU a second. Its longest task was 74 ms at rest,
and 161 ms while zooming and dragging. That is one run.

## What went wrong

- The gateway echoed the probe to a background socket, which only computers have.
- The new fields can overflow a lane's datagram, which was full already. The build now checks their sum.
- A silent aircraft's position went back by 60 m, since its status falls back to the sensors' older reports.
- Bug 649: a leader that had been replaced during a pause published a MAVLink ticket that it could never commit. 2 of 24 runs failed before a ticket waited for its commit, and none of 25 after.

## Not done

- The checker does not compare a lane's `telemetry` event with its own recomputation.
