# What the fixes since 829db40 cost

Each `bug-*.md` has its own cost. This page has their sum on the frame and command paths.

## One machine

`gerrow run scenarios/reference.toml --duration-s 30`: 400 aircraft on an otherwise idle 32-core AMD EPYC virtual machine, release builds without LTO,
alternating. No run violated a promise, and each executed 234 of 234 commands.

| Commit | Missed of 600,000 frames | Frame p50, ms | Uplink p50, ms | Uplink p99, ms | CPU per aircraft-frame, µs |
|---|---|---|---|---|---|
| 829db40 | 28; 0; 0 | 0.41; 0.32; 0.32 | 21.2; 14.1; 13.8 | 80; 34; 31 | 460; 378; 382 |
| ba10c17 | 0; 11; 0 | 0.36; 0.34; 0.30 | 15.9; 15.3; 15.0 | 33; 30; 30 | 416; 404; 372 |

The first run of 829db40 waited 180 core-seconds for its host, and the checker put 27 of its misses down to stalls. It put none of the 11 of ba10c17 down
to one, and they were not traced. Against the two undisturbed runs, the median command takes about 1.3 ms longer; the other figures overlap.

A later series, by the same method and with the same verdicts:

| Commit | Missed of 600,000 frames | Frame p50, ms | Uplink p50, ms | Uplink p99, ms | CPU per aircraft-frame, µs |
|---|---|---|---|---|---|
| 829db40 | 0; 0; 39 | 0.41; 0.36; 0.39 | 16.5; 14.5; 17.3 | 38; 32; 44 | 464; 427; 524 |
| 92e76f5 | 0; 0; 0 | 0.40; 0.40; 0.39 | 17.4; 18.1; 17.8 | 32; 40; 38 | 462; 502; 501 |

A third, likewise. The CPU time is about 3% higher.

| Commit | Missed of 600,000 frames | Frame p50, ms | Uplink p50, ms | Uplink p99, ms | CPU per aircraft-frame, µs |
|---|---|---|---|---|---|
| 829db40 | 0; 0; 0 | 0.34; 0.34; 0.34 | 14.7; 14.6; 13.1 | 34; 28; 30 | 401; 390; 391 |
| 3db167f | 0; 0; 0 | 0.35; 0.34; 0.35 | 15.3; 14.4; 14.8 | 31; 29; 30 | 407; 400; 405 |

A fourth, after the last fix. The median command takes about 1.8 ms longer, and a process has a mean PSS of 351 KiB instead of 324. The ranges of the CPU time overlap.

| Commit | Missed of 600,000 frames | Frame p50, ms | Uplink p50, ms | Uplink p99, ms | CPU per aircraft-frame, µs |
|---|---|---|---|---|---|
| 829db40 | 0; 0; 0 | 0.37; 0.35; 0.34 | 14.4; 14.2; 13.5 | 29; 29; 31 | 435; 409; 404 |
| 9fb66d4 | 0; 0; 0 | 0.37; 0.36; 0.34 | 16.4; 16.0; 14.8 | 31; 32; 29 | 436; 432; 407 |

## Six hosts

The same scenario with 48 aircraft and 283 commands, on six hosts that have five cores each of that machine and share its disk and its loopback interface:
`--aircraft 48 --scale-rates --set uplinks.per_hour=300000 --hosts ...`. No run violated a promise or missed one of its 72,000 frames, and every command executed.

| Commit | Frame p50, ms | Uplink p50, ms | Uplink p99, ms | CPU per aircraft-frame, µs |
|---|---|---|---|---|
| 829db40 | 0.33; 0.32; 0.32 | 12.0; 12.1; 12.3 | 28.7; 28.6; 28.3 | 1,089; 1,050; 1,066 |
| f26ba4d | 0.33; 0.35; 0.32 | 14.6; 15.2; 14.5 | 29.8; 30.7; 29.7 | 1,107; 1,178; 1,090 |

The median command takes 2.5 ms longer, and the CPU time is 4% higher at the median. Separate machines were not measured.

## Availability

The changelog's upgrade steps have each case. A refusal is `unknown` until its device and a controller hold it. With two onboard hosts, a discrete command
is reported only while both run. A typed ID gets 503 after a start with an actuator and a controller both down. A host waits or refuses to start after a change of the fleet
until its data has moved.
