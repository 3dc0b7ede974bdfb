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
