# The promise check during the redesign

These are all runs of the campaigns, in order. They flew builds of the branches that had groups G, E and O, before those merged. Each is one fleet of a campaign's three (`--fleet-index 0`), with seed 0.
Up to seven ran at once on 32 cores, beside compilers and other tests. No campaign has run in full, or on the merged code.

| Build | Campaign | IDs | Faults | Idle | `unknown` | Result |
|---|---|---|---|---|---|---|
| A | `redundant --short` | 446 | 16 | 33% | 0 | held |
| A | `five-machines --short` | | | | | exit 2: EIO in the launcher, after a power cut |
| A | `five-machines --short` | 1,662 | 16 | 64% | 0 | held |
| A | `journal-losses --short` | 2,501 | 16 | 53% | 0 | held |
| A | `ten-machines` | 3,235 | 40 | 57% | 0 | held |
| A | `journal-losses-one-gateway` | 2,287 | 20 | 55% | 0 | held |
| A | `machines-overlapping` | 3,436 | 50 | 57% | 12 | 12 `P2.settled` (1), 1 `api.gap` (2) |
| B | `overlapping` | 18,994 | 519 | 4% | 0 | 4 `P1.lockstep` (3) |
| B | `overlapping-single` | 17,428 | 515 | 2% | 0 | 1 `P1.lockstep` (3), **1 `liveness.commands`** (4) |
| B | `restarts-one-gateway` | 17,202 | 200 | 2% | 0 | 19 `P1.lockstep` (3) |
| B | `restarts-one-machine` | 15,932 | 200 | 0% | 0 | 1 `P1.lockstep` (3) |
| B | `redundant` | 16,770 | 575 | 28% | 0 | held |
| B | `one-gateway` | 16,924 | 558 | 28% | 0 | held |
| B | `one-lane` | 16,800 | 584 | 28% | 0 | held |
| B | `one-machine` | 16,820 | 550 | 28% | 0 | held |
| C | `overlapping` | 20,122 | 519 | 13% | 0 | **1 `liveness.commands`** (5) |
| C | `overlapping-single` | 17,389 | 528 | 14% | 0 | held |
| C | `restarts` | 11,925 | 206 | 18% | 0 | held |
| C | `restarts-one-gateway` | 15,728 | 200 | 14% | 0 | **7 `liveness.commands`** (5) |
| C | `restarts-one-machine` | 15,730 | 200 | 15% | 0 | held |
| C | `five-machines` | 3,277 | 40 | 17% | 0 | 1 `api.alert` (6) |
| C | `machines-overlapping` | 3,464 | 50 | 15% | 15 | 3 `api.alert` (6) |

No run had a repeated, misordered or late effect, an effect after `refused` or `lost`, or a final state that changed.

1. **A documented limit.** A setpoint stays `unknown` if the airframe's machine reboots during another machine's fault. The clause now excuses exactly that.
2. **The checker's.** It took a setpoint's estimated time for evidence that the command had been stored.
3. **The checker's.** It counted a setpoint's versions by their expiries, and group O signs two with one expiry. In the five cases that we read, the votes' `version` differed. It now counts signatures.
4. **The product's.** Behind a dead cargo actuator, a healthy setpoint got a deadline before the frame from which it could bind. Build C lacks the fix, and held only because the case did not recur.
5. **The product's.** While the lanes were down, commands for healthy actuators waited behind setpoints, and had their deadlines lowered to windows of 8 frames or less. On these loaded cores an execution took up to 7 frames,
   so they expired, with the reason "its actuator did not respond". Before group O these campaigns held at about the same idle share.
6. **The checker's.** It assumed that an alert that replaces another has a later time. Both stored flights held when they were checked again.

## On the merged code

The six short campaigns of the test suite held in one run. In a second, `five-machines --short` had one violation of `liveness.commands`, and its directory was deleted before we read it.
Three more runs held. In the first of them the same command, a release with `ttl_ms` 6,000, waited behind fuel cuts whose valve's machine was down. It executed after 5.56, 5.94 and 5.99 s.
So it had very probably expired there. Group O intends that wait, since a fuel cut keeps its time to live, and the clause now allows it.
