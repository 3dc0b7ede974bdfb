//! Non-repeatable actions.

use gerrow_record::reference::{CUT_FUEL_VALVE, RELEASE_CARGO, RESTART_ENGINE, SET_HEADING};
use gerrow_record::{CommandSpec, CommandState};

use super::*;
use crate::{CommandSummary, HistoryState};

const RELEASE: Command = create_ticketless(RELEASE_CARGO);
const CUT: Command = create_ticketless(CUT_FUEL_VALVE);
const RESTART: Command = create_ticketless(RESTART_ENGINE);

#[test]
fn p2_delayed_frame_never_becomes_the_next_release() {
    let mut setup = Setup::new(None);
    let delayed = setup.encode_command(RELEASE, 0);
    assert_eq!([0, 1].map(|replica_index| setup.call_command(replica_index, RELEASE)), [[ACCEPTED]; 2]);
    let second = setup.create_request(RELEASE_CARGO);
    assert_eq!(setup.call_command(0, second), [ACCEPTED]);
    setup.gateway.change_leader();
    setup.gateway.advance_time(120_000);
    assert_eq!(setup.call_datagram(2, &delayed), [DENIED]);
    assert_eq!(setup.call_command(1, second), [ACCEPTED]);
    assert_eq!(setup.list_actions(), [RELEASE_CARGO; 2]);
}

#[test]
fn p2_ticketless_release_and_its_retry_with_the_earlier_ticket_execute_once() {
    for has_failover in [false, true] {
        let mut setup = Setup::new(None);
        let ticketed = setup.create_request(RELEASE_CARGO);
        let ticketless = setup.encode_command(RELEASE, 0);
        setup.deliver_datagram(0, &ticketless);
        setup.gateway.advance_time(10);
        if has_failover {
            setup.gateway.change_leader();
        }
        setup.call_command(1, ticketed);
        assert_eq!(setup.list_actions(), [RELEASE_CARGO]);
    }
}

#[test]
fn p2_ticket_of_a_lost_journal_never_executes_and_gets_its_result_after_the_fetch() {
    let mut setup = Setup::new(None);
    let (used, unused) = (setup.create_request(RELEASE_CARGO), setup.create_request(CUT_FUEL_VALVE));
    assert_eq!(setup.call_command(0, used), [ACCEPTED]);
    setup.gateway.lose_journal();
    assert_eq!([used, unused].map(|command| setup.call_command(0, command)), [[]; 2]);
    setup.gateway.fetch_commands();
    assert_eq!(setup.call_command(0, used), [ACCEPTED]);
    assert_eq!(setup.call_command(0, unused), []);
    assert_eq!(setup.call_command(0, RELEASE), [DENIED]);
    assert_eq!(setup.list_actions(), [RELEASE_CARGO]);
}

#[test]
fn fuel_cut_with_a_ticket_executes_during_a_gap_and_across_a_failover() {
    let mut setup = Setup::new(None);
    setup.gateway.journal.history_state = HistoryState::Incomplete;
    assert_eq!(setup.call_command(0, CUT), []);
    let cut = Command::NonRepeatable(CUT_FUEL_VALVE, setup.client.find_ticket(CUT_FUEL_VALVE));
    setup.gateway.change_leader();
    assert_eq!(setup.call_command(1, cut), [ACCEPTED]);
    assert_eq!(setup.list_actions(), [CUT_FUEL_VALVE]);
}

#[test]
fn next_run_of_a_program_cuts_the_fuel_at_once_at_any_replica() {
    let mut setup = Setup::new(None);
    for replica_index in 0..3 {
        setup.client = Client::new(255, None);
        let cut = setup.create_request(CUT_FUEL_VALVE);
        let retransmission = setup.encode_command(cut, 1);
        assert_eq!(setup.call_datagram(replica_index, &retransmission), [ACCEPTED]);
    }
    assert_eq!(setup.list_actions(), [CUT_FUEL_VALVE; 3]);
}

#[test]
fn p3_restart_that_was_issued_before_a_repeated_fuel_cut_never_executes() {
    for has_failover in [false, true] {
        let mut setup = Setup::new(None);
        assert_eq!(setup.call_command(0, CUT), [ACCEPTED]);
        let restart = setup.create_request(RESTART_ENGINE);
        setup.gateway.isolation_ends_ms[1] = u64::MAX;
        assert_eq!(setup.call_command(1, restart), []);
        assert_eq!(setup.call_command(0, CUT), [ACCEPTED]);
        if has_failover {
            setup.gateway.change_leader();
        }
        setup.gateway.isolation_ends_ms[1] = 0;
        assert_eq!(setup.collect_results(), if has_failover { &[][..] } else { &[DENIED] });
        assert_eq!(setup.list_actions(), [CUT_FUEL_VALVE]);
        let restart = setup.create_request(RESTART_ENGINE);
        assert_eq!(setup.call_command(1, restart), [ACCEPTED]);
    }
}

#[test]
fn p3_http_fuel_cut_supersedes_a_restart_with_or_without_a_ticket() {
    let mut setup = Setup::new(None);
    let ticketed = setup.create_request(RESTART_ENGINE);
    setup.gateway.submit_http_command(CUT_FUEL_VALVE, None);
    assert_eq!([ticketed, RESTART].map(|command| setup.call_command(0, command)), [[DENIED]; 2]);
    setup.gateway.lose_journal();
    setup.gateway.journal.fetched_action = Some(RESTART_ENGINE);
    assert_eq!(setup.call_command(0, RESTART), []);
    setup.gateway.fetch_commands();
    assert_eq!(setup.collect_results(), [DENIED]);
    assert_eq!(setup.list_actions(), [CUT_FUEL_VALVE]);
}

#[test]
fn repeated_fuel_cut_is_denied_once_a_restart_is_accepted() {
    let mut setup = Setup::new(None);
    assert_eq!(setup.call_command(0, CUT), [ACCEPTED]);
    setup.gateway.latency_ms = 1000;
    setup.gateway.submit_http_command(RESTART_ENGINE, None);
    assert_eq!(setup.call_command(1, CUT), [DENIED]);
}

#[test]
fn only_the_requesting_client_is_told_of_an_execution() {
    let mut setup = Setup::new(None);
    let release = setup.create_request(RELEASE_CARGO);
    let other_frame = Client::new(254, None).encode_command(setup.gateway.get_time(), release, 0);
    setup.gateway.handle_datagram(1, 254, &other_frame);
    let retransmission = setup.encode_command(release, 1);
    assert_eq!(setup.call_datagram(0, &retransmission), [DENIED]);
    assert_eq!(setup.list_actions(), [RELEASE_CARGO]);
}

#[test]
fn ticketless_repeat_keeps_a_failure_and_is_denied_a_minute_after_an_execution() {
    let mut setup = Setup::new(None);
    assert_eq!(setup.call_command(0, RELEASE), [ACCEPTED]);
    setup.gateway.final_state = CommandState::Refused;
    assert_eq!(setup.call_command(0, CUT), [FAILED]);
    setup.gateway.final_state = CommandState::Executed;
    setup.gateway.advance_time(61_000);
    assert_eq!([RELEASE, CUT].map(|command| setup.call_command(0, command)), [[DENIED], [FAILED]]);
    assert_eq!(setup.list_actions(), [RELEASE_CARGO]);
}

#[test]
fn unknown_outcome_gets_no_acknowledgement() {
    let mut setup = Setup::new(None);
    setup.gateway.final_state = CommandState::Unknown;
    assert_eq!(setup.call_command(0, RELEASE), []);
}

#[test]
fn commands_of_earlier_releases_use_up_the_ticketless_request() {
    for (id, action) in [("mavlink-0-release-cargo-2", RELEASE_CARGO), ("mavlink-0-release-cargo-1", SET_HEADING)] {
        let mut setup = Setup::new(None);
        let spec = CommandSpec { id: id.parse().unwrap(), action, value: <_>::default() };
        let stored = CommandSummary::new(0, spec, Some("mavlink:255/190@10.0.0.0"), Some(1), setup.gateway.now_ms);
        setup.gateway.journal.commands.push(CommandSummary { state: CommandState::Executed, ..stored });
        assert_eq!(setup.call_command(0, RELEASE), [DENIED]);
        let ticketed = setup.create_request(RELEASE_CARGO);
        assert_eq!(setup.call_command(0, ticketed), [ACCEPTED]);
        assert_eq!(setup.list_actions(), [RELEASE_CARGO]);
    }
}

#[test]
fn one_frame_never_commands_two_aircraft_of_one_system_id() {
    for (delay_ms, expected_count) in [(0, 0), (1000, 1)] {
        let mut setup = Setup::new(None);
        setup.gateway = TestGateway::new([0, 0, 250], None, CommandPolicy::AllCommands);
        let frame = setup.encode_command(RELEASE, 0);
        setup.deliver_datagram(0, &frame);
        if delay_ms > 0 {
            setup.gateway.advance_time(delay_ms);
            setup.gateway.change_leader();
        }
        assert_eq!(setup.call_datagram(2, &frame).last(), Some(&DENIED));
        assert_eq!(setup.list_actions().len(), expected_count);
    }
}
