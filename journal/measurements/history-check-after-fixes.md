# The independent history check after the fixes

A tester's load generator records every request, reply, stream entry and effect on real processes under random faults. Its checker shares no code with gerrow. Neither is in the repository.

Each profile ran once on the build with the fixes up to bug 1682, for 70 s (`deep` and `up`: 60 s), on two cores of a shared, loaded machine. The faults include 29 power cuts, 83 partitions, 21 stale disks, 10 empty disks and 44 full, frozen or failed disks. `saturated` has 130 aircraft.

| Profile | Faults | Requests | Executed | Refused | Lost | Failed | Unknown | Safe states | Violations | Exit code of `gerrow check` |
|---|---|---|---|---|---|---|---|---|---|---|
| `machines` | 25 | 5,714 | 1,780 | 190 | 13 | 20 | 0 | 6 | 0 | 1 |
| `five` | 21 | 5,814 | 1,712 | 205 | 9 | 21 | 0 | 6 | 0 | 1 |
| `three` | 21 | 5,698 | 1,675 | 266 | 24 | 22 | 0 | 13 | 0 | 0 |
| `strict` | 27 | 5,616 | 1,791 | 149 | 8 | 15 | 0 | 0 | 0 | 1 |
| `busy` | 26 | 5,460 | 1,727 | 156 | 18 | 18 | 0 | 11 | 0 | 0 |
| `deep` | 23 | 9,824 | 3,186 | 558 | 2 | 45 | 0 | 0 | 0 | 0 |
| `builtin` | 21 | 3,504 | 670 | 84 | 5 | 0 | 1 | 14 | 0 | 0 |
| `moves` | 9 | 5,940 | 1,704 | 117 | 14 | 25 | 0 | 1 | 0 | 0 |
| `overlap` | 53 | 6,113 | 1,556 | 255 | 11 | 24 | 1 | 17 | 0 | 1 |
| `journals` | 13 | 8,858 | 889 | 342 | 2 | 8 | 8 | 15 | 0 | 0 |
| `stale` | 33 | 6,731 | 1,394 | 418 | 9 | 16 | 0 | 4 | 0 | 0 |
| `disks` | 7 | 6,559 | 1,901 | 167 | 2 | 0 | 0 | 2 | 0 | 1 |
| `distant` | 21 | 4,852 | 872 | 350 | 6 | 11 | 0 | 2 | 0 | 0 |
| `slowbus` | 31 | 3,461 | 714 | 65 | 19 | 12 | 0 | 0 | 0 | 0 |
| `up` | 20 | 5,413 | 1,448 | 230 | 2 | 11 | 0 | 206 | 0 | 0 |
| `saturated` | 7 | 14,988 | 3,614 | 1,433 | 7 | 0 | 486 | 543 | 0 | 0 |
| Total | 358 | 104,545 | 26,633 | 4,985 | 151 | 248 | 496 | 840 | 0 | |

## What depends on timing

The checker lists these without a verdict, and they were not traced one by one.

- **Safe states.** Most profiles also fault the airframe's host, or several hosts at once. `strict` and `slowbus` spare it, and had none.
- **Missed frames.** They rose during 6 single faults of `strict` (FLT-2), by at most 3 for an aircraft, and during 9 of `slowbus`.
- **`unknown`.** Outside `saturated`, these are setpoints, and those inspected were open at a power cut of several hosts.
- **`moves`.** A fuel cut and three setpoints expired while one host was down for 12 s.
- **`saturated`.** It was not healthy at the start, and 34 alerts remained at the end, as bug 1010 describes. 34 commands were late after their first binding (bug 763).
- **`gerrow check`.** The runs with exit code 1 had full, frozen or failed disks, and gaps in the record. No verdict of P1 to P5 was a violation.

## What it can't judge

- No process computes wrong values, so it doesn't test that part of B1, B6 and FLT-1.
- It sees B4, B7, the two bindings of B3 and the 50 frames of B5 only through `gerrow check`, which mostly said `partly checked`.
- It uses only the HTTP API and the stream: no command line, console, MAVLink, access control, operator's tool, upgrade or failing law (CLI, CON, MAV, SEC, OPS, LAW, DRV).
- It tests neither the scale of B8 and FLT-7, nor the limits beyond LIM-1, nor the deadlines of alerts and failovers.
