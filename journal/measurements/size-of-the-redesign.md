# Lines, boolean fields and time constants around the explicit identities

Measured by `scripts/count_complexity.py`, without tests. Each cell is lines / boolean fields / time constants. "Now" includes every later feature in those files, such as declared actions, routes and long links.

| Group | Files of b92710e | Files now | b92710e | Now |
|---|---|---|---|---|
| G, journal IDs | the uplink's recovery, gaps, chain, refill, outcomes, sequences, records, inherited deadlines and unverified entries; the journal's positions | their successors in `uplink`, with provenance, verdicts and acceptance | 1,708 / 20 / 20 | 1,933 / 15 / 11 |
| E, device memory | `airframe`, `protocol/src/actuator` | those, `physics`, `devices`, `device-store` | 5,928 / 27 / 37 | 7,240 / 15 / 33 |
| O, deadlines | the uplink's queue and open command | those, stalls, deadlines, signing, sending, paths and phase | 848 / 6 / 7 | 1,163 / 1 / 5 |
| M, tickets | `gateway/src/mavlink` | that, `mavlink` and the core's part, without the files for missions, parameters, modes, jobs and settings | 3,173 / 9 / 22 | 3,056 / 2 / 10 |
| T, operators | `gateway/src/operators`, token retirement | `operators`, `fleet_record` | 1,131 / 2 / 4 | 1,068 / 2 / 2 |
| R, reported events | `gateway/src/events` | `gateway-core/src/events` | 1,302 / 7 / 10 | 1,116 / 5 / 10 |
| the six groups | | | 14,090 / 71 / 100 | 15,576 / 40 / 71 |
| `crates/` and `src/` | | | 69,126 / 303 / 401 | 102,673 / 354 / 497 |

**The aim was that each count falls in each part, and it was missed.** Boolean fields fell in five groups and time constants in five, and neither rose in any. The lines fell only in M, T and R.
R's fall includes the event types, which moved to `api`. With its missions and parameters, M has 3,902 lines.

G, E and O grew because each replaced a guess with a protocol: verdict records, sealed memories and a second physics protocol, and a schedule of deadlines. We found nothing in them to delete without losing a promise.
The whole grew with the live changes, the relays, the declared aircraft and the segments.

Just after the six groups had merged, all Rust had 77,793 / 276 / 373, and the uplink 4,357 / 15 / 35 against b92710e's 3,773 / 26 / 44.
