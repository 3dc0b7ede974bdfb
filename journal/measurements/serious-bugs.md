# The test of each serious bug of b92710e

The requirements name 22 bugs that give a wrong effect or answer, lose confirmed data, block a fuel cut or admit someone, 7 more with a rarer trigger, and bugs 600 to 624.
This table names a test that covers each trigger today. `git grep NAME` finds it.

**Method.** We matched each bug's page or report to the tests by their names, and read the test where the name left a doubt. We did not run these tests on b92710e, whose interfaces most of them no longer fit.
[The old scripts on the new code](changed-checks-since-b92710e.md) is the evidence that the original reproductions pass.

## The 22

| Bug | Effect | Tests |
|---|---|---|
| 25 | a delayed first attempt executes again | `only_the_current_prefix_passes_a_gap_and_the_aircraft_is_listed_as_incomplete`, `p2_id_without_proof_is_not_stored_and_its_retry_gets_its_true_outcome` |
| 105 | a cut needs a waiver | `test_fuel_cut_with_a_generated_id_needs_no_second_controller_after_a_restart_of_the_fleet`, `test_fuel_cut_with_a_ticket_needs_no_waiver` |
| 293 | a power cut reopens the valve | `test_bug_293_power_cut_undoes_no_unconfirmed_fuel_cut` |
| 391 | a stale copy undoes an effect | `p2_running_model_keeps_its_valve_across_stale_starts_from_two_histories`, `p2_late_replica_adds_its_effects_to_those_since_a_stale_start` |
| 402 | a stale MAVLink frame releases again | `p2_delayed_frame_never_becomes_the_next_release` |
| 419 | a freed machine revives a token | `test_token_file_of_a_joining_machine_grants_nothing`, `test_upgrade_imports_the_token_file_once` |
| 434 | positions are lost | `command_of_the_gap_and_the_fetched_ones_keep_their_positions`, `test_command_that_is_accepted_before_the_fetch_changes_no_position` |
| 435 | the history is silently incomplete | `test_history_and_stream_name_the_aircraft_whose_commands_may_be_missing` |
| 436 | an actuator's restart drops a command | `test_bug_436_restart_on_a_long_link_drops_no_command` |
| 447 | a false `safe_state_entered` | `test_partition_of_a_lane_with_the_gateway_stores_no_safe_state` |
| 470 | a stale token file survives a move | `test_token_file_of_a_joining_machine_grants_nothing`, `test_only_gateway_with_a_stale_journal_revives_no_token` |
| 476 | a resumed stream omits changes | `test_stream_resumes_where_a_restored_journal_diverged`, `stream_resumes_where_its_journal_ended` |
| 486 | a gateway's restart drops a cut | `p2_dead_actuator_costs_no_other_command_after_a_gateway_outage_of_2_s` |
| 490 | a failing disk blocks a cut | `test_bug_490_each_effect_occurs_during_a_stall`, `test_bug_490_fuel_cut_occurs_after_a_start_on_a_read_only_disk` |
| 492 | two restarts drop a command | `p2_command_ahead_of_a_fuel_cut_executes_after_a_restart_of_the_gateway_and_its_actuator` |
| 494 | a failing disk is reported as recovered | `test_restart_does_not_report_a_failing_disk_as_recovered` |
| 503 | a refusal becomes `unknown` | `p2_final_refusal_stays_behind_a_gap` |
| 520 | a cut and its retry are rejected | `next_run_of_a_program_cuts_the_fuel_at_once_at_any_replica`, `promises_hold_on_lossy_reordering_links_with_failovers` |
| 527 | a restart undoes a repeated cut | `p3_restart_that_was_issued_before_a_repeated_fuel_cut_never_executes`, `test_restart_in_a_paused_replica_does_not_undo_a_repeated_fuel_cut` |
| 529 | another client gets `ACCEPTED` | `only_the_requesting_client_is_told_of_an_execution` |
| 534 | a safe state has no event | `test_outage_of_the_surface_has_an_alert_and_then_one_safe_state`, `later_epoch_proves_a_safe_state_whose_report_is_lost` |
| 580 | a cut gets 503 at a restarted replica | `only_the_current_prefix_passes_a_gap_and_the_aircraft_is_listed_as_incomplete`. The rule that it broke is deleted: the prefix is in the journal. |

## The 7 more

| Bug | Effect | Tests |
|---|---|---|
| 102 | a search omits a row | `flipped_bit_in_an_index_fails_a_search_or_changes_no_result`, `test_damaged_index_hides_no_command` |
| 112 | audit fields are lost | `test_fetched_command_keeps_its_cancellation`, `fetched_setpoint_keeps_its_operator_and_times_and_supersedes_an_older_one` |
| 150 | a second cut is blocked | `test_bug_150_each_effect_occurs_while_one_of_two_hosts_is_down` |
| 327 | a cancelled command resumes | `p2_cancellation_in_an_unread_log_holds_for_the_same_boot` |
| 406 | an overtaken setpoint undoes a later one | `unsigned_setpoint_is_denied_without_the_option`, `signed_setpoint_that_arrives_late_undoes_no_later_one_at_any_leader` |
| 429 | another fleet's token commands | `test_token_file_of_a_joining_machine_grants_nothing` |
| 474 | a command executes after its expiry | `p3_deadline_does_not_depend_on_the_wall_clock_of_the_next_start` |

## Bugs 600 to 624

No bug has the numbers 616 to 619.

| Bug | Effect | Tests |
|---|---|---|
| 600 | operators merge across gateways | `test_upgrade_of_different_lists_gives_nobody_another_gateway`, `upgrade_gives_nobody_an_aircraft_or_rights_that_its_gateways_did_not_grant` |
| 601 | an unusable link has no alert | `test_bug_601_link_beyond_the_maximum_round_trip_is_critical` |
| 602 | a replaced replica has no telemetry | `test_telemetry_outlasts_the_replacement_of_every_replica`, `test_backup_includes_the_telemetry` |
| 603 | a replaced machine is taken for its successor | `test_every_replica_is_replaced_in_turn_and_every_outcome_stays`, `test_removed_host_returns_only_with_a_new_key_pair` |
| 604 | a machine gets two channels' keys | `p1_no_host_gets_a_second_channel_index_or_two_redundant_processes` |
| 605 | an outage of the airframe's machine loses a cut | `test_outage_of_the_airframe_machine_costs_no_command`, `p2_outage_of_every_device_costs_no_command` |
| 606 | false violations | `test_stalled_disk_violates_only_the_record`, `test_power_cuts_of_three_machines_in_turn_violate_nothing` |
| 607 | setpoints stay `unknown` | `test_bug_607_every_setpoint_is_executed_after_a_stall` |
| 608 | the ground selects other samples | `flying_aircraft_shows_the_value_that_the_law_got`, `safe_state_shows_the_median_of_a_wrapping_field_on_its_circle` |
| 609 | invalid samples are blamed on the channels | `test_bug_609_invalid_samples_are_attributed_to_the_sensors` |
| 610 | an output range is clamped | `output_range_beyond_the_control_s_is_refused` |
| 611 | a router hides an overtaken setpoint | `test_unsigned_setpoint_behind_a_router_undoes_no_later_one` |
| 612 | no usable acknowledgement; dropped frames | `test_signed_acknowledgement_of_a_slower_replica_is_valid`, `test_reply_has_the_address_to_which_the_client_sends`, `test_frame_in_two_datagrams_executes`, `test_last_frame_of_a_large_datagram_executes` |
| 613 | "0 critical" after a restart | `test_acknowledged_fault_stays_critical_across_a_restart_of_the_gateway`, `test_aircraft_without_a_status_is_not_counted_as_free_of_critical_alerts` |
| 614 | the wrong alert is acknowledged or shown | `test_press_does_not_acknowledge_an_alert_that_has_just_replaced_another`, `test_lesser_or_ended_alert_does_not_hide_the_worst_aircraft` |
| 615 | the console's summary, outcome and search | `test_refusal_in_a_group_stays_until_it_is_dismissed`, `test_command_that_the_gateway_has_given_up_is_not_said_to_have_perhaps_executed`, `test_search_finds_an_id_that_starts_with_a_space` |
| 620 | a resolved name restarts processes | `test_name_that_begins_to_resolve_restarts_no_process` |
| 621 | deep queues end as `unknown` | `test_full_queues_execute_with_few_signatures`. It counts the cause on one aircraft, and does not fly 64. |
| 622 | a burst executes nothing | `overload_is_refused_at_admission_and_every_admitted_command_executes` |
| 623 | the daily check stops commands | `check_lets_the_writer_empty_the_write_ahead_log_after_each_step` |
| 624 | names and addresses block a start | `test_onboard_host_flies_while_the_name_server_is_silent_about_the_ground`, `test_replica_with_a_new_address_joins_its_running_peers`, `test_host_flies_although_its_own_name_resolves_to_loopback_as_on_debian` |

## Deleted tests that had no successor

| Test of b92710e | Trigger today | Successor |
|---|---|---|
| p2_query_fences_an_actuation_in_flight | An invalidation is the fence. | `p2_invalidation_fences_an_actuation_in_flight_across_a_restart` |
| p2_evicted_execution_is_unknown_and_never_repeated; p2_execution_without_a_receipt_outlives_three_more_restarts_and_64_executions, an expected failure | The device still keeps 64 outcomes. Restarts no longer evict any, and the gateway signs nothing that would evict one which it lacks. | `p2_evicted_execution_is_neither_denied_nor_repeated_after_any_number_of_restarts`, `setpoint_is_not_signed_while_it_could_evict_an_outcome_that_the_gateway_lacks` |
| the two races of an anonymous submission with the first token | None: whether tokens are required is fixed at a gateway's start. | `test_gateway_that_admits_anonymous_clients_takes_no_first_token` |

## Cases that no design can fix

Bugs 31, 106, 121, 140 and 646 moved to the fault model. Their pages in [bugs/](../bugs) have the arguments. The tests of the safe defaults are
`test_id_that_a_silent_aircraft_hides_executes_once_on_each_aircraft` (31), `p3_lapsed_binding_is_not_shown_as_bound_and_the_first_stays_visible` (106), `test_refused_command_stays_refused` (121),
`test_each_gateway_has_its_own_ids` (140) and `p3_command_behind_a_fuel_cut_for_a_dead_valve_executes_only_if_it_outlives_the_cut` (646).
