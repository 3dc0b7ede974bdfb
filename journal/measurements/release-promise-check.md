# The independent promise check of the release

The checker's author wrote no product code, and worked from the manual. [promises.md](../../system-tests/promises.md) lists the promises, and [promise-check.md](../../docs/promise-check.md) has the method.
These are all runs. Each is one fleet (`--fleet-index 0`) of the dev profile on four cores of a shared machine.

## On 1a16431a, after the last fixes of the flight and the gateway

Five campaigns ran at once on disjoint cores. A later commit changes one rule of the balancer, and no campaign has flown it. The fix of 741 was reverted.

| Campaign | IDs | Faults | Idle | Timing overruns | Violations |
|---|---|---|---|---|---|
| `redundant` | 16,746 | 575 | 28% | 1 | none |
| `one-gateway` | 16,758 | 542 | 32% | 0 | none |
| `one-lane` | 16,765 | 584 | 34% | 3 | none |
| `one-machine` | 17,141 | 542 | 24% | 0 | none |
| `overlapping` | 19,572 | 519 | 23% | 44 | **1 `liveness.commands`** (1) |
| `overlapping-single` | 15,793 | 515 | 30% | 7 | none |
| `restarts` | 14,134 | 206 | 14% | 181 | **1 `liveness.commands`** (1) |
| `restarts-one-gateway` | 17,490 | 200 | 24% | 50 | none |
| `restarts-one-machine` | 17,242 | 200 | 16% | 0 | none |
| `changes` | 5,363 | 38 | 31% | 0 | 1 `liveness.recovery` (2), which ended it |
| `changes-sealed` | 59,006 | 21 | 29% | 0 | 1 `liveness.recovery` (2), which ended it; **3 `liveness.commands`** (3) |
| `changes`, corrected for (2) | 7,755 | 50 | 27% | 1 | **4 `api.status`** (4) |

The nine had seed 0. The last three had seed 10, and flew the declared aircraft with shedding on. In these 223,765 IDs no effect was repeated, misordered or late, no outcome changed, and none stayed `unknown`.
**Seven of the nine exit with 0, and neither new campaign does.**

1. **The product's (bug 770).** While two or three lanes were down, an engine restart waited 2 s behind setpoints, could bind only in its last 1 or 2 frames, and ended as `lost`. That outcome was true.
2. **The campaign's.** It took the refusal that fixes bug 798 for a failed change. It now accepts that refusal. Only `changes` ran again.
3. **The product's.** A batch takes one commit for each command of an aircraft. One of 70 took 3.8 s, under 20 a second, so three commands with `issued_at_ms` and a `ttl_ms` of 3,000 were refused as expired.
4. **The product's.** While a drain moved a lane, four statuses showed a heading that had been replaced 0.8 s before, with a `data_age_ms` of at most 156. The clause allows that age plus 0.5 s. The next status, 0.1 s later, was current.

### The data of earlier releases

Each of 41f8a46, 7151f6f, 829db40 and b92710e flew two aircraft on several hosts with tokens, and stored 422 commands: 362 executed and 60 refused. b92710e also did so with two gateways.
The fleet then stopped, got new key files, and started on 1a16431a. All five cases passed:

- Every replica had every field of every command, and each retry got its outcome. The old token and the altitude carried over.
- The export had the same count of each event as the release's own, also from `earlier-records/`. `gerrow check` passed on the new flight.
- Except for 41f8a46, which ran without external physics: no retry had an effect, the hold and every stored event carried over, and the telemetry had no fewer points. Keys were then rotated under commands, and with two gateways an aircraft was transferred.

On 4053a1a7 the same four later cases passed. That of 41f8a46 first failed in its set-up with external physics, and passed without.

### What this check could not judge

- Whatever the last row of [promises.md](../../system-tests/promises.md#what-judges-them) leaves to other tests: 400 aircraft, the console, the command line, MAVLink's tickets, access control, limits and Byzantine processes.
- P1, P4 and P5 in the campaigns with live changes, except by `gerrow check`, and whether a change costs single frames. They see only the safe output.
- Liveness on the narrow link and in the overload, and whether the right processes move or are suspended. They judge only the answers and the recovery.
- Address translation, two links, a change of the law, the hosts' upgrade, an added or removed gateway, a damaged segment, a restart of all five computers with a route, and the counters of two gateways.
- The five campaigns with power cuts and no changes did not run in full on this code, and no campaign ran with three fleets or the release profile.

## On 4053a1a7, before the last fixes

The nine campaigns with a complete record had seed 0.

| Campaign | IDs | Faults | Idle | Violations |
|---|---|---|---|---|
| `redundant` | 17,016 | 559 | 18% | none |
| `one-gateway` | 16,762 | 533 | 25% | none |
| `one-lane` | 16,754 | 567 | 19% | none |
| `one-machine` | 16,811 | 525 | 19% | 1 `format.event` (792) |
| `overlapping` | 12,821 | 336 | 12% | 1 `liveness.recovery` (790), which ended it |
| `overlapping-single` | 17,969 | 515 | 11% | none |
| `restarts` | 6,396 | 80 | 15% | 1 `liveness.recovery` (790), which ended it |
| `restarts-one-gateway` | 4,715 | 28 | 12% | 1 `liveness.recovery`, 1 `liveness.commands`, 2 `liveness.frames` (790); 6 of P5 in `gerrow check` (791) |
| `restarts-one-machine` | 18,150 | 200 | 9% | none |

The new campaigns flew the declared aircraft. Their "faults" include changes and conditions. Two more starts failed at once on errors of the checker.

| Campaign, seed | IDs | Faults | Idle | Violations |
|---|---|---|---|---|
| `changes`, 0 | 6,399 | 18 | 23% | An aircraft stayed suspended after the overload (790), which ended it. The others were the checker's, see below. |
| `changes`, 1, without shedding | 9,998 | 50 | 22% | 46 `P3.issue_order` (793), 30 `api.durability` (795), 9 `api.pages` (796), 104 `liveness.commands` |
| `changes-sealed`, 2, without shedding | 55,194 | 9 | 39% | 1 `liveness.recovery` (799), which ended it |

Three more ran on builds with some of the fixes.

| Campaign, seed | IDs | Faults | Idle | Violations |
|---|---|---|---|---|
| `changes`, 3, reference aircraft | not counted | | | A host's resumption took over 20 s after the overload, which ended it and caused 35 `liveness.commands`. Also 793, 795, and 1 `api.stream`. |
| `changes`, 4, without shedding | 7,485 | 48 | 15% | A replica did not start again (798), which ended it and caused 2,016 `api.reply`. Also 4 of 793, and 20 of 795 and 796. |
| `changes`, 5 | 3,121 | 10 | 50% | A host never resumed, which ended it and caused 49 of liveness. A false P1 in `gerrow check` (741). |

No run had a repeated, misordered or late effect, an effect after `refused` or `lost`, a changed outcome, or a route that was a mixture or had not executed.

| Bug | What a user saw |
|---|---|
| 790 | A host whose lanes missed frames because *other* hosts were down took itself for overloaded. It suspended healthy aircraft, and did not resume them while its cores were over 70% busy. |
| 791 | `gerrow check` reported a command that was signed as two suspended channels resumed. |
| 792 | With external physics, an effect was up to 14 ms out of time order in the export. |
| 793 | Over HTTP, an engine restart executed after a fuel cut that was issued later. The manual promised the opposite for `supersedes`. |
| 794 | A replica with a new key file refused its peers of b92710e's key files, and blamed `[tail_numbers]`. |
| 795 | After a gateway's first aircraft was transferred, the history lacked that gateway's own events. |
| 796 | While a replica restarted, pages of the history silently omitted transferred aircraft. |
| 797 | A transfer repeats the aircraft's history in open streams, which the manual did not say. |
| 798 | A gateway's replacement replica did not start again once that gateway's last aircraft had been transferred. |
| 799 | With 11,000 commands in its log, a controller was `starting` for 10.5 s after each restart. Every deployment then failed its limit of 10 s. |
| | A host stayed suspended for ever after the balancer had moved its only running aircraft away. |
| 741 | `gerrow check` reported false inputs after a power cut of a host to which a sensor had moved. |

What these runs changed in the new campaign:

- A batch has a timeout of 12 s instead of 2 s. It takes one commit for each command of an aircraft.
- Event IDs are not compared across a transfer, since each journal has its own. The stream is judged by content there.
- A route may be refused for a later fuel cut, and a command may expire while its aircraft executes 20 a second. Both are documented.
- A burst of 70 commands goes to one aircraft, and no longer to all five. The 104 `liveness.commands` were in two such bursts, with the four cores 1 to 4% idle. So this campaign doesn't judge liveness on saturated cores.
- The overload lasts until the hosts have resumed, for at most 80 s, since the manual gives them 64 s on busy cores. `changes-sealed` gives a controller 60 s more for its history.
- A stream's `ready` may precede the commands of a gateway that it has named as unreachable. Run 3's `api.stream` was probably that; those events were not yet recorded.
- A command in a batch may expire while a faulty replica holds the request.
