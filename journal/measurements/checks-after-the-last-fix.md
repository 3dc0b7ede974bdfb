# The checks after the last fix

The product's code is that of 9fb66d4. No run was repeated.

| Check | Result |
|---|---|
| `gerrow sim`: `930000..940000`, which were new, and the fixed seeds | 0 of 10,148 failed. |
| The model check at the large bounds | No violation. It ran on e499753, which has the same state machines; one clause of the checker was narrowed afterwards. |
| The nine campaigns | [Eight held](../../docs/promise-check.md). `overlapping` found [bug 580](../bugs/580-restarted-replica-ignores-new-id.md). |
| 400 aircraft | [No violation and no missed frame](cost-of-the-fixes.md). |
| The planted bugs, mutation testing and the seeds `0..102400` | Not run. |

## The clients' record

A model that wrote none of the code ran `reproductions/load` 17 times, with 204,983 requests, 515 faults and 45,481 commands, and traced the violations.
No command repeated, had a wrong outcome, changed its final state or vanished. None stayed `unknown`, except 6 in d3.
Effects of non-repeatable commands were read at external physics; setpoints were judged by the API and `gerrow check`.

Each run had 2 aircraft on 2 cores of a loaded machine, and by default 3 lanes, 3 replicas, 6 onboard hosts and an airframe host.
The *original* harness predates bug 446's fix, and takes the first replica that answers for the leader. The *extended* one adds EIO, ENOSPC, upgrades and
`applied_effects` to the *current* one, and is not in the repository. d3 and d4 were added because d1 and d2 had no open command at the stop.

### Runs

| Run | Harness | Options | Requests | Faults | Violated clauses | Causes |
|---|---|---|---|---|---|---|
| a1 | original | `--duration-s 150 --disks kept,empty --airframe-weight 2` | 18396 | 56 | B3 execution within 5 frames of the first binding (timing) (20 of 3269); FLT-2 one fault costs no command (3 of 281); FLT-2 one fault costs no frame (timing) (2 of 2); FLT-3/FLT-4 the status shows the last executed setpoint (47 of 21636) | A, B, C, D |
| a2 | original | `--duration-s 150 --onboard 5 --airframe-host 0 --disks empty --kinds cut_and_kill_host,cut_and_kill_host,kill_host,cut_outbound,cut_inbound --gateway-share 0.2` | 20071 | 41 | B3 execution within 5 frames of the first binding (timing) (31 of 3336); FLT-2 one fault costs no command (7 of 300); FLT-2 one fault costs no frame (timing) (2 of 2) | A, B, C |
| a3 | extended | `--duration-s 170 --applied-effects 1 --disks empty,empty,kept --airframe-weight 5 --kinds cut_and_kill_host,cut_and_kill_host,kill_host,stop_host,pause_host,cut_outbound,cut_inbound --gateway-share 0.3` | 22059 | 45 | B3 execution within 5 frames of the first binding (timing) (26 of 3427); FLT-2 one fault costs no command (53 of 378); FLT-2 one fault costs no frame (timing) (2 of 2); FLT-3/FLT-4 the status shows the last executed setpoint (86 of 24066) | A, B, C, D |
| a4 | extended | `--duration-s 150 --applied-effects 1 --onboard 5 --airframe-host 0 --discrete-share 0.7 --disks empty --kinds cut_and_kill_host,cut_and_kill_host,kill_host,stop_host --gateway-share 0.15` | 19539 | 45 | B3 execution within 5 frames of the first binding (timing) (25 of 3522); FLT-2 one fault costs no command (3 of 227); FLT-2 one fault costs no frame (timing) (2 of 2) | A, B, C |
| a5 | current | `--duration-s 100 --disks empty` | 13007 | 28 | B3 execution within 5 frames of the first binding (timing) (2 of 2338) | A |
| b1 | original | `--duration-s 120 --overlap 2 --loss 0.01 --disks kept,stale,empty --airframe-weight 1` | 17918 | 51 | B3 execution within 5 frames of the first binding (timing) (10 of 2012); FLT-3/FLT-4 the status shows the last executed setpoint (96 of 15306); FLT-4 no older setpoint is shown for 3 s (32 of 15306) | A, D |
| b2 | extended | `--duration-s 130 --applied-effects 1 --overlap 3 --loss 0.01 --disks kept,stale,empty --airframe-weight 2 --kinds failing_disk_process,failing_disk_process,failing_disk_process,slow_disk_process,kill_process,kill_host,cut_and_kill_host,cut,cut_inbound,cut_outbound,heavy_loss,cut_group,restart_group` | 19896 | 87 | B3 execution within 5 frames of the first binding (timing) (21 of 2145) | A |
| b3 | extended | `--duration-s 130 --applied-effects 1 --overlap 2 --loss 0.01 --delayed-percentage 2 --onboard 5 --airframe-host 0 --disks kept,stale,empty` | 17518 | 61 | B3 execution within 5 frames of the first binding (timing) (15 of 2067) | A |
| b4 | current | `--duration-s 70 --loss 0.01 --kinds restore_backup,restart_group,restart_group --group-disks kept,stale,empty` | 10176 | 13 | API-1 position, operator and ttl_ms stay (63 of 27182); API-5 a confirmed cancellation stays stored (66 of 132); API-8 pages are newest first, without duplicates (52 of 137); API-8 pages omit no command (6 of 137); API-9 counters never decrease (51 of 5490); DUR-1 stages only grow (172 of 27182); DUR-1/DUR-8 a streamed event stays stored (808 of 1000); DUR-8 an alert stays until it is acknowledged (3 of 33); DUR-8 each safe state at the physics has an event (2 of 3); FLT-2 one fault costs no command (21 of 281); FLT-2 one fault costs no frame (timing) (2 of 2); OPS-1 backup and restore exit with 0 (3 of 4); SSE-1 IDs increase (2 of 21403) | E, F, H, I |
| c1 | original | `--duration-s 100 --gateways 1` | 12498 | 32 | B3 execution within 5 frames of the first binding (timing) (5 of 2042); FLT-2 one fault costs no frame (timing) (2 of 2) | A, C |
| c2 | current | `--duration-s 100 --gateways 1 --overlap 2 --loss 0.01 --disks kept,stale,empty` | 15373 | 51 | API-1 position, operator and ttl_ms stay (7 of 37063); API-5 a confirmed cancellation stays stored (61 of 199); API-8 pages are newest first, without duplicates (27 of 349); API-8 pages omit no command (2 of 349); API-9 counters never decrease (7 of 3289); B3 execution within 5 frames of the first binding (timing) (3 of 2034); DUR-1 stages only grow (18 of 37063); DUR-1/DUR-8 a streamed event stays stored (170 of 638); DUR-8 an alert stays until it is acknowledged (1 of 12); SSE-1 IDs increase (2 of 24551) | A, E |
| d1 | extended | `--duration-s 20 --rate 70`, upgrade from 829db400 | 4313 | 1 | FLT-2 one fault costs no frame (timing) (2 of 2) | F; no command was open at the stop |
| d2 | extended | `--duration-s 20 --rate 70`, upgrade from 70308360 | 4587 | 1 | FLT-2 one fault costs no frame (timing) (2 of 2) | F; no command was open at the stop |
| d3 | extended | `--duration-s 14`, upgrade from 829db400 | 2096 | 1 | B2 every command gets a final state (6 of 605); FLT-2 one fault costs no command (3 of 75); FLT-2 one fault costs no frame (timing) (2 of 2) | F, G; 13 commands open |
| d4 | extended | `--duration-s 14`, upgrade from 70308360 | 1962 | 1 | FLT-2 one fault costs no command (20 of 91); FLT-2 one fault costs no frame (timing) (2 of 2) | F; 44 commands open |
| d5 | extended | `--duration-s 14`, upgrade from 9fb66d43 | 2400 | 1 | FLT-2 one fault costs no command (13 of 123); FLT-2 one fault costs no frame (timing) (2 of 2) | F; control for d3 and d4 |
| e1 | current | `--duration-s 25 --overlap 0 --loss 0.01` | 3174 | 0 | none | none |

### Causes

- A. Documented condition of B3. All 158 commands were open during a fault or within 1 s after it. Each executed within 5
  frames of its acknowledged binding.
- B. The machine with the airframe was down or cut off, and its surface with it. All 66 setpoints were given up behind another
  actuator's command (API-7), and were reported as `refused` or `lost`. It also explains nearly all missed frames. deployment.md
  excepts the simulated physics; the promise FLT-2 does not.
- C. Missed frames without a fault of the airframe's host: up to 29 per aircraft and run, some without any fault. Probably
  CPU contention (harness), since a5 and e1 missed none; not proven. In a3, all three lanes missed 5 to 7 frames as lane 0's
  host restarted, which caused a 40 ms safe state.
- D. Harness. The checker expects a setpoint in the status from its execution frame on. In all 229 cases the gateway had not
  acknowledged the newer setpoint by 0.5 s before the status's data. The episodes that were read coincide with faults of the airframe's host.
- E. The whole journal was stale, restored or lost. Known issues 112 (stages, `cancel_requested`), 432 (page order across
  aircraft, and the apparent omissions, which vanish when pages are judged per aircraft), 434 (`position` becomes null) and
  502 (counters). Events and unacknowledged alerts are lost with the journal, which 112 now says. "IDs increase" is the documented replay for an ID of another journal
  (verified in c2; in b4 it coincides with the restore).
- F. Harness. The checker applies FLT-2 whenever `--overlap` is 1, also when several machines restart together. In d3 and d4, most
  open commands were `refused` with up to 26 s of `ttl_ms` left. d5, without a change of build, has such refusals too. This matches
  known issues 105 and 492; which one was not determined.
- G. Documented: the changelog says to let open commands finish, "or they may stay `unknown`". None of the 6 had an effect.
- H. Harness. `--gateway-share 1` was omitted, so 3 of 4 backups ran on an onboard host and correctly exited with 2, as did their restores.
- I. Unconfirmed lead, minor, seen once. A fuel cut whose `position` had become null (434) expired. After a second loss of the
  journal, the history listed it as older than two commands of its own aircraft that it had followed. 432 names only other
  aircraft's commands. No outcome changed, and executed commands kept their order.

A pause of the airframe of about 1 s stores safe-state events and adds no missed frames (a1, a3, b1). airframe.md says that the
surface then takes up to 2.5 s of outputs, so it does not count as a violation.

### Promises

- Judged: B2, B3, FLT-2, API-1, API-2, API-4, API-5, API-6, DUR-1, DUR-2, SSE-1.
- Judged in part: B6, B7, B9 and FLT-3 (command outcomes), FLT-1 (no Byzantine computer), FLT-4 (setpoints), FLT-5 (exclusion),
  API-3 (durability across process kills), API-8 (pages, errors), API-9 (counters, some alerts), DUR-3 (`is_new_id`), DUR-4 (no
  deletion), DUR-5 (safety under EIO and ENOSPC), DUR-6 (takeover within 1.5 s), DUR-7 (no older state), DUR-8 (no telemetry),
  OPS-1 and OPS-2 (one restore), OPS-6 (journal version 3, key files, setpoints), OPS-7 and OPS-9 (recovery, start order), PHY-1
  and PHY-2 (effects, session), LIM-1 (envelope).
- Only through `gerrow check`, which exited with 0 in all runs, but can say `partly checked`: B1, B4, B5, REC-1.
- Not judged: B8, FLT-6, FLT-7, API-7's 2 s bound, "a 429 or a gap's 503 stores nothing" and DUR-7's 503 (no qualifying sample),
  CLI-*, CON-*, MAV-*, SEC-*, OPS-3 to OPS-5, OPS-8, OPS-10, REC-2 to REC-8, LAW-*, DRV-1, PHY-3, LIM-2 to LIM-6.
- Not injected: clock offsets and real power cuts. A killed host keeps its page cache, and the harness does not clear shared memory.
