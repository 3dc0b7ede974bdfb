# The reproduction scripts on b92710e

This is the baseline for the redesign of groups G, E, O, M, T and R. Each script and variant of `reproductions/` ran once, six at a time on 12 cores that compilers and other tests also used (a load average of 30 to 110 on 32 cores).
The 31 cases of `laws/` were left out, since each builds a crate. The run took 31 minutes.

| Area | Passed | Showed an open bug, as expected | Failed | Sum of the times |
|---|---|---|---|---|
| `airframe` | 39 | 5 | 1 | 863 s |
| `clients` | 101 | 9 | 0 | 1,789 s |
| `commands` | 52 | 7 | 0 | 1,183 s |
| `console` | 42 | 0 | 0 | 1,028 s |
| `fixed` | 20 | 0 | 2 | 768 s |
| `flight` | 7 | 0 | 0 | 338 s |
| `journal` | 35 | 2 | 0 | 798 s |
| `operations` | 111 | 9 | 4 | 2,632 s |
| `record` | 18 | 0 | 0 | 446 s |
| `status` | 43 | 1 | 4 | 1,145 s |

| Failures | Cause |
|---|---|
| 5 | Ours: they need a git checkout, and ran in an exported tree. |
| 2 | They upgrade from e265c804, which is no release. |
| `setpoint_flood_blocks_fuel_cut` | Its set-up expects a 429, and got none in 60 s. |
| `restore_of_large_backup_never_starts` | It exceeded the limit of 600 s. |
| `restore_on_earlier_clock_executes_expired_release --unsigned` | A release executed 27 s after its issue, with `ttl_ms` 10,000. No list had this variant as an expected failure. |
| `isolated_lane_inflates_missed_count` | Its counts were 0, and it objected to an event, "lane:2 missed 301 of 301 frames". Not examined. |

All scripts would add 11.5 minutes to CI on 16 workers. So each area's scripts go, or become system tests, as that area is redesigned.
