# Independent review of changed tests and checkers

The reviewer wrote none of these changes, and only read them: nothing was built or run, so each "now passes" is by reading.
It covers d5be2d6f to 0140edbe, the commits 77607f93, 686efa4e, 3b01f363 and 514a040a, and the branches `actions`, `link` and `hosts`,
whose hashes may change when they are merged. "By design" means that the test follows a promise that changed by design.

## Weaker

The most important are first.

| Commit | Change | Verdict | Wrong behaviour that now passes | Smallest repair |
|---|---|---|---|---|
| 77607f93 | `api.metrics` in `promise_check/views.py` counts only the rows after the gateway's own `command_counts_start_time_seconds`. | WEAKER | The counts restart at every failover, although `docs/gateway.md` says that a failover keeps them. With a start time of now, all counts of 0 pass. | Require that the start time precedes the first command, unless a majority of the replicas was down or restored at once. |
| db26cfd9 (`hosts`) | The checker takes each `Suspended` event for a pause fault. | WEAKER | A supervisor suspends aircraft on an idle host, or never resumes them. Their refused commands are no P2 violation. The missed frames still count, but the report has no count of suspensions. | Count suspensions in the report, and assert 0 in every test without an overload. |
| a4cb7d3b (`hosts`) | `test_slow_host_keeps_only_its_discrete_actuators` went from 4 aircraft on 7 hosts to 2 on 10. | WEAKER | A slow host keeps its frame path whenever the targets have load. Only the simulator still tests that. A fault test's workload was reduced, and the commit gives no cause. | Keep the old topology as a second parameter. If it fails, fix the balancer or record an expected failure. |
| 2f601cd2 | The reader takes a short record of an aircraft in `departed_aircraft` for `HostDown`. | WEAKER | After a drain and two orderly stops, a truncated record or a failed write of that aircraft is an excused gap, and no longer `Damaged` or `WriteFailed`. | List an aircraft as departed only if the last run that recorded it ended in a crash. Add a test that truncates such a record. |
| 6b5d5276 (`link`) | Any `rate_kbit_s` makes `is_ground_link_timely` false. `docs/scenarios.md` says so. | WEAKER | The gateway refuses every command on an idle link of 100,000 kbit/s. | Above the lowest supported rate, keep the link timely, and add the queue's 1 s to the delay in `min_ttl_ms`. |
| 9319243e (`actions`) | `recompute_record` skips a record whose table is not in the flight record. | WEAKER | Channels record no `Table` event, or compute a wrong output from a table. P1 is checked in part, and holds. | Report a violation if a healthy voter without a gap has not recorded the table. |
| 9319243e (`actions`) | `may_conflict` is true if any table is unknown, and a refused table always is. `may_delay_protective` has no condition on time. | WEAKER | Every valid table is refused as `SettingsConflict`. Or it is refused as `StagingOvertaken` as soon as a protective command follows. | Record the rows with `Submitted`. Require that the protective command was open for `PROTECTIVE_TIMEOUT_NS`. |
| 93f13db1 | `send_steady_commands` ignores `event_id` for every caller. | WEAKER | A retry after a failover or a drain rewrites a final command, or gives it a new event ID, on the same gateway. | Ignore it only by a parameter, in the tests that move an aircraft between gateways. |
| 7efc2521 | The schemathesis hook accepts any error that starts with "Failed to" under `/v1/fleet/`. | WEAKER | The server can't parse a valid body or query of those paths, for example after a field is renamed. | Accept it only if the change has not exactly one key, or the error names `tail_numbers`. Or state both in the schema. |
| b431f930 | The upgrade test installs the new key files with the fleet stopped, and no longer one host at a time. | WEAKER | A fleet with old and new key files does not fly. The commit gives no cause, and 5ed37fca documents the stop only afterwards. | Restore the rolling step. Or record why it fails, and assert that a mixed fleet names the cause and gives no wrong outcome. |
| 710a0de0 | `test_releases.py` waits for 14 upgraded processes, where it asserted them. It also suppresses every `OSError`. | WEAKER | After a restart, hosts with intact disks fly the old executable and upgrade later. The assertions of 0 pass if no executable is readable. | Assert at once for the hosts with intact disks. Suppress only `FileNotFoundError` and `ProcessLookupError`. |
| 7f2537ce | Each higher `slot_version` gives a lane a gap at its next start. A deployment also raises it. | WEAKER | A lane that a deployment restarts on its own host and disk leaves frames unmarked. | Call `mark_move` only if the host changes, as `move_process` does for the lost disk. |
| 36cbf001 (`hosts`) | `frames.total == 1400` became `1400 < total <= 1850`, with an added aircraft. | WEAKER | The added aircraft is checked for one frame, or its frames hide some that the other three lack. | Assert 1,400 plus the length of the added aircraft's `Window`, and a minimum for that. |

## As strict, or by design

| Commit | Change | Verdict |
|---|---|---|
| 20d96f94, 5f219994 | `P1.lanes` and the checker permit one lane's other record. | By design. That record still needs two votes, and the surface a majority. Both checkers have negative tests. |
| 20d96f94 | The lane's unit tests expect actuation at acceptance. Three scenarios disconnect one lane from the surface. | By design. The disconnection keeps their trigger, and `p1_output_that_no_lane_knows_to_be_chosen_gets_no_sibling` has the connected case. |
| 53683675 | The checker takes a move for a kill and a lost disk. | By design. It therefore can't show that a drain costs no command; the simulator's test and `send_steady_commands` assert that. |
| 53683675, 24ef4b6d | The checker drops the events of a superseded process and its device. | As strict. Executions still count, and a vote or an acceptance that was needed and dropped gives a violation. |
| 710a0de0 | A gap for a host that crashed before its first block | By design. It needs a recorded restart after a crash, within 3 s of the record's start. |
| 0d258acc | `may_conflict`, without tables | By design. The checker evaluates the conflict itself, and now also rejects a record with one. |
| bb1f40bc | The checker follows deployed laws. | By design. Outputs of a law that it lacks count as not recomputed. |
| dbcb0c80 | The test of swapped tail numbers | By design: the journal has them. It checks every replica after each restart, the 409 and both effects. |
| 77306abc | `test_list_finds_each_tail_number_at_its_gateway` reads each gateway's own path. | As strict |
| 77306abc | `test_change_needs_every_gateway` stops the second gateway. | By design: requests are forwarded. It still asserts revision 0. |
| 341c233c | `test_replaced_machines.py` gives the old machine its own hosts file. | As strict |
| 341c233c | The mismatch test names the law, and no longer the build. | By design |
| 386cd4ac, cd74dcaf | The wait until SIGSTOP has taken effect | As strict. The fault is now certain to have begun. |
| 49b55fc7 | Schemathesis runs `/v1/fleet/changes` separately. | As strict |
| 58bcf896 | `is_fetched` became the equality of `executed_frame`. | As strict |
| 7efc2521 | The test of taken ports takes them on every host. | As strict |
| 6e7fc345 | The returned host gets a channel by a drain. | As strict for its key pair. It no longer asserts that `apply` alone gives that host a process. |
| a32dfad3 | A deployment's timeout went from 5 s to 8 s. | By design: the loads are spread over 2 s. |
| edff688c | The test of two largest records in one datagram became `datagram_sizes.rs`. | By design: a lane sends them apart. That test builds the two halves itself, so it doesn't exercise the split. |
| 6ec75342, baed628e | The tests of key epochs | By design |
| a7b4d364, 052c0c6f | Renamed actions, settings and samples in many tests; the message for `NaN` | As strict. A comparison of the changed numbers shows no changed limit or seed. |
| 77607f93 | The expected failure of bug 502 became a test of the reset. `clients.rs` waits for the counts. | By design |
| 686efa4e | The telemetry test asserts a backlog of 0 at once, and reads at the end. | As strict |
| 3b01f363 | After a restart, an executed rollback replaces the count of missed frames. | As strict |
| 514a040a | The airframe's stall went from 25 s to 65 s. | As strict. It keeps the overflow of a ring for 13 aircraft instead of 5. |
| 2d1d8598 (`link`) | A fuel cut behind a dead actuator gets 50 more frames on a long link. | By design, in `docs/protocol.md`. The cut is 1 s later even without a queue, and the 2.2 s of `docs/gateway.md` should say that it needs the default round trip. |
| 2d1d8598, b76e743a, bd922332 (`link`) | Process counts with relays, the harness's delivery, and the test of the link's conditions | By design |
| 9319243e (`actions`) | A table adds ten round trips to the permitted backlog. | By design |
| db26cfd9, 36cbf001 (`hosts`) | The checker reads added aircraft, and the simulator's moves open no gap. | As strict |

## Tests deleted since b92710e

Only the names were compared, so this is no verdict on each trigger.

| Commit | Tests | Finding |
|---|---|---|
| 46547f4a | About 65 of the airframe's replication and real-time tests | The main classes have successors: power cuts, late replicas, barriers, restarted physics and random faults. No name matches `p2_query_fences_an_actuation_in_flight`, `p2_evicted_execution_is_unknown_and_never_repeated` or `p2_execution_without_a_receipt_outlives_three_more_restarts_and_64_executions` in that crate. |
| 3e3ccf35 | The gateway's MAVLink tests and `test_replicas.py` | Tickets replaced the inference of calls from sequence numbers. Copies, overtaken setpoints, signing, floods and failovers have successors. |
| 3c1ca4c9 | 23 tests of token files | One replicated record replaced the files. Revocation, restores, stale disks, joining machines and the upgrade have successors. No name matches the two tests of an anonymous submission that races with the first token. |
| 1cb78a40 | The uplink's recovery tests | They moved to `crates/uplink`. The old and new lists were not compared. |

Not reviewed: the rewritten models in `crates/model`, the planted bugs, and the testbed's Byzantine fault generators.

## Repairs

A second reviewer, who wrote no product code, read each repair, and made and ran the last four.

| Commit | Repair | Verdict |
|---|---|---|
| 93f13db1 | `event_id` is ignored only in a fleet with several gateways. | Repaired |
| 6b5d5276 | A link of 22 kbit/s or more is timely, and its queue's 1 s counts as delay. | Repaired |
| 9319243e, the record's table | A table that no channel has recorded violates P1, unless a channel's record has a gap in the last 65 s. | Repaired |
| 9319243e, the refusals | A conflict needs recorded rows. `StagingOvertaken` needs an unsigned table and a protective command that was open for 80 ms. | Repaired |
| 36cbf001 | `frames.total` is 1,400 plus the added aircraft's window, of at least 150 frames. | Repaired |
| db26cfd9 | The report counts suspensions, and the tests of automatic moves assert none. | Repaired for those tests. The checker still excuses a suspended process; the campaigns don't, and found bug 790. |
| a4cb7d3b | The old topology is a second parameter. | Repaired, as the expected failure of bug 673 |
| 77607f93 | `api.metrics` counts from the start, unless a replica restarted while most had faults. | Repaired. Counts of 0 with a later start time are a new corruption test. |
| 7efc2521 | The hook names each omission of a change's schema. | Repaired. It had hidden two more: the schemas permit unknown fields, and 1.0 for an integer. The server gives 400 for both. |
| b431f930 | The upgrade test installs the key files one host at a time again. | Repaired. That works on every machine but the replicas. The test asserts that the first replica with its new file names its refusal and answers 503, and that the others keep the outcome. |
| 710a0de0 | No process on a host with an intact disk may run the old executable, at any poll from the start. | Repaired |

## From 0140edbe to 4053a1a7

| Commit | Change | Verdict |
|---|---|---|
| b79ce6b9 | A drawn link with low loss and a round trip over 1.4 s gets that `max_ground_round_trip_ms` (seed 85475). | By design: commands are promised only below the configured round trip. The random draws are unchanged. Lossy long links keep the default, so safety is still judged beyond it. |
| 13356ea1 | The corruption for `P4.deadline` picks a send that the clause judges. | As strict. The clause is unchanged, and the earlier pick could be exempt. |
| 045c4cdc | Seed 46555 became an expected failure. | WEAKER, and undone by f45d59e5 |
| 844d5f55 | The reference trace begins at the surface's first move. | As strict. It still asserts 200 applied frames and none missed. |
| 08f63cfa | A fuel cut's wait on a long link has 50 more frames; process counts include the relays; the link's counters count only in the window. | By design |
| 08f63cfa | The test that the link's conditions apply only to the gateway became one of its rate and queue. | By design: the relays' link has its own emulator. |
| 9e203494 | Two tests ignore relays in a machine's processes. | By design: a relay belongs to no aircraft. |
| 24afe847 | A suspension is no cause of an unavoidable miss. | Stricter |
| 88c6ac22 | The Byzantine modes corrupt and withhold tables. | Stricter |
| the others | New tests, and new fields in test data | As strict |

Not reviewed: `test_automatic_moves.py` beyond the rows above, and the relays in the simulator.

## Since 4053a1a7

| Commit | Change | Verdict |
|---|---|---|
| 6aa16b1c | Commands rank by position alone from version 5 of the record. | Stricter |
| ac6c0e69 | A lower frame is not earlier if its aligned time is later by over two frames. | As strict. Without a step of frame time that can't occur. |
| f45d59e5 | The early-sample clause waits for connected recovery time after two wrong clocks. | By design: two are outside the fault model. Without a partition it equals the earlier condition. |
| 14793bd6 | A lane's first due frame follows its fence; a superseded lane fills a vacant slot; telemetry is compared. | By design; the last is stricter. |
| 2b17e266 | Two comparisons across hosts are skipped for a session under 5 s in a record whose frame time steps. | By design. Comparisons on one clock stay. |
| 3ac51073, e1a113b9 | A superseded process's samples, votes and bindings are evidence. | By design: a majority still needs two channel indexes. `gerrow check` no longer notices peers that go on using a replaced process. |
| d3a3c385 | The hook accepts a batch with an invalid command if a result has 400. | By design |
| 3a698700 | `liveness.commands` accepts the refusal of a restart that raced with a fuel cut. | By design (bug 793) |
| 54947f7d | A command may be signed up to a frame before two stopped channels resume. | By design: that is the hosts' alignment. One that is two frames earlier still fails. |
| 988d2906, e3ce23c8 | The repairs of 2f601cd2, 7f2537ce and db26cfd9 | Repaired. A lane's skipped frames after a deployment are a new negative test. |
| ca516063 | A block's frame time ignores a confirmation that was read late. | As strict. It changes the alignment, and no clause. |
| 27c7a56c | The simulator may waive a verdict that only adds a cancellation to an execution. | By design: no final state waits for it. A rejection's verdict still may not be lost. |
| 5656a90c | The simulator draws deployments, and faults during changes. | Stricter |
| ba447de9 | A fuel cut may wait up to 3 frames for each working command beyond four, in place of 8 for each turn. | By design. It is stricter for dead actuators' commands, and the queues are now up to 63 long. |
| 0a925e2d | The expected failures of bugs 31 and 121 are gone, and the fault model calls both undecidable. | Not a fix. 31's test now asserts one execution on each aircraft. 121's case has no test: a refused command's retry can execute. |
| 024cbc58, 618e35ad | The tests of `move-data` became tests of `apply`. | By design. Each trigger has a successor, except a lowered aircraft count, which is refused. The placement test has 6 aircraft instead of 12. The 1,000 lines of deleted unit tests of layouts were not compared one by one. |
| dc0e759f | The coordinator's test may deliver a version that a host has reported, though its journal has lost it. | By design |
| af76c70b | A controller that is heard and `starting` fails no deployment. | By design (bug 799) |
| 55949269 | A simulated relay lies before the gateway removes duplicates, and no longer after. | By design: a real one can do no more. Altered copies now reach that filter. |
| 1f74a347 | The interleaved commands before a fuel cut arrive at once. | Stricter |
| 8ac397ee | A stay on an added host whose record can't be aligned is a gap. | By design (bug 741). The verdict is then `partly checked`. |
| the others | The airframe's counter and hold; `send_steady_commands` after a removed gateway; planted bugs ported; new tests | By design, or as strict |

`apply_fleet_file` of the launcher retries without a timeout, so a failure there is a hang.
The second reviewer's own changes to `promise_check` have had no independent check. For the earlier campaigns they add two things: the stricter `api.metrics`, and events that are compared by content.

## Further files that lost lines from b92710e to 8fe79262

By a reviewer who wrote none of them, by reading. Commit 53720558 has most of these changes.

| Tests | Change | Verdict |
|---|---|---|
| `renewal.rs`, `gateway_restart.rs`, `id_memory.rs` | Ten expected failures became passing tests. | Stricter |
| `id_memory.rs` | A refusal behind a 1 s fsync gets 110 frames instead of 60. Bursts of refusals are paced at 500 a second. | By design: the verdict needs a second fsync, and the gateway admits no more. |
| `id_memory.rs` | `has_missing_record` also accepts `MarkUnproven`. | WEAKER for the reported cause: a missing record may be named as an unproven mark. The assertions on executions are unchanged. |
| `renewal.rs` | `p2_unknown_commands_do_not_fill_the_queue_and_end_with_the_fault` submits every third frame, and expects 50 refusals. | By design: nothing is signed while 64 commands have no answer. It still asserts the fuel cut within 5 frames. |
| `test_retries.py` | Eight tests of the tab's queue are gone. | By design: the gateway orders a tab's commands. `test_order.py` has the inverse, also across a reload or a dismissal, the outage and the overtaken fuel cut. |
| `test_bridge.py` | Six tests of the protocol are gone. | By design: `test_physics_server.py` has successors for late and repeated steps, deadlines, failed effects and blank models. |
| `tool_failures.rs`, `containment.rs` | The tests of `move-data` and of token files are gone. The remaining one accepts the host's name in place of the file's. | By design, and slightly WEAKER for that message. |
| `authentication.rs` | The two largest records in one datagram | See edff688c above. |
| `disks.rs` | An unheard aircraft refuses a generated ID too. | By design. The count of executions is now exact. |

For the other files only the names were compared. The uplink's two tests of a wall clock that has gone back have a successor, `p3_deadline_does_not_depend_on_the_wall_clock_of_the_next_start`.
Its six tests of an undated first attempt have none by name. Nor have three of the journal's five tests of provisional positions.

Of the 11 `#[ignore]` tests, CI runs the four that need `strace` or namespaces. Six are measurements or generate data. One is a sweep of 2,000 cases, of which CI runs the first 24.

## Refusals that `liveness.commands` excuses

By a reviewer who wrote neither `find_passed_ids` nor `is_replaced`. The repairs are the reviewer's own, and have had no independent check.

### A fuel cut that passes an undated restart (d78e5775)

WEAKER, and repaired. Any fuel cut that began during the restart's request excused the refusal. Now the cut must not be one that
- arrived after its time to live (bug 1655), by a lower bound of its arrival on the gateway's clock;
- was rejected, as with 429;
- was already stored;
- has a higher `position` than the restart.

The earlier checker missed each of these four corruptions in `test_unrecorded_flight.py`.
One case is newly excused, since it was a false violation: a cut that was sent earlier, during a fault of a replica, and was still unanswered when the restart began.
On real processes, the checker agreed with the gateway for an undated, a fresh and an expired cut.

Not checked:
- A cut that expires within the duration of its request, or that never gets a 200, counts as unexpired. A client can't tell.
- No clause requires that a passed undated restart is refused (bugs 1521 and 1654). Only the system tests do.
- For a dated command, `is_replaced` accepts any concurrent HTTP command of the same action without comparing issue times, even a second restart or release.

### A refused route in the `changes` campaign with seed 9520000

The claim was that a MAVLink route had replaced it 0.8 s earlier, and that `is_replaced` omits MAVLink's commands.

**The omission is confirmed.** On real processes, a route that is dated before an upload and sent after it is refused, as `commands.md` requires, and `is_replaced` was false.
`mark_replaced_routes` now excuses a dated route if an upload was accepted after its issue time and has a lower `position`.

**That this refusal was right is likely, and not proven.** The flight's data had been deleted, and only the violation's excerpt was left.
- The refused route has the checksum 2760. It was issued at about 3807.03 s, and refused at 3808.04 s. From 3807.89 s, where the excerpt's outputs begin, the aircraft flew a route with the checksum 2534.
- A replay of the seed's generators finds the refused route in its operator's stream, and no route with 2534 in the streams of that aircraft's two HTTP operators.
- About the 160th upload has 2534, and its index among the active aircraft fits aircraft 4 if a lower one had been retired.
- Nothing that is left shows whether that upload arrived after 3807.03 s, so the 0.8 s could not be verified, and the corrected checker could not judge that flight.

The correction needs the upload's row as evidence, so a refusal without such an upload is still a violation.
With both repairs, the six short campaigns and a short `changes` campaign with routes held, in one run each.
