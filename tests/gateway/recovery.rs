//! The history, the event stream and the metrics of a gateway that has not yet caught up from the aircraft.

use std::time::Duration;

use gerrow_api::{CommandRequest, HistoryPage};
use gerrow_record::{CommandState, Topology};

use crate::disks::{copy_directory, remove_directory};
use crate::fleet::{Fleet, Pause, TIMEOUT, create_request};
use crate::wait::wait_until;

/// Returns the states on the first page that the gateway serves for `query`.
fn list_states(fleet: &Fleet, query: &str) -> Vec<CommandState> {
    let page: HistoryPage = wait_until("a page", || fleet.client.fetch_json(&format!("/v1/commands?{query}")).ok());
    page.commands.iter().map(|command| command.state).collect()
}

fn list_replayed_states(fleet: &Fleet) -> Vec<serde_json::Value> {
    let replay = fleet.open_events("Last-Event-ID: 0\r\n").take_while(|event| event.name != "ready");
    replay.filter(|event| event.name == "command").map(|event| event.data["state"].clone()).collect()
}

fn create_release() -> CommandRequest {
    CommandRequest { ttl_ms: Some(60_000), ..create_request("drop", "release-cargo", None) }
}

fn pause_aircraft(fleet: &Fleet) -> Pause {
    fleet.pause_processes(0, &Vec::from_iter(Topology::ONE_LANE.iter_onboard()))
}

/// The aircraft stays paused until the result is dropped.
fn restart_with_open_command(fleet: &Fleet) -> Pause {
    let pause = pause_aircraft(fleet);
    fleet.client.submit_command(0, &create_release(), Duration::ZERO).unwrap();
    fleet.replace_gateway(|_| {});
    pause
}

#[test]
fn history_and_replay_of_a_stale_or_empty_journal_have_every_outcome() {
    let fleet = Fleet::start_processes(1);
    let (backup, pause) = (fleet.directory.path().join("backup"), pause_aircraft(&fleet));
    let request = create_release();
    let id = fleet.client.submit_command(0, &request, Duration::ZERO).unwrap().id;
    let gateway_pause = fleet.pause_gateway();
    copy_directory(&fleet.get_journal_directory(), &backup);
    drop((gateway_pause, pause));
    fleet.wait_until_flying();
    let ids = [fleet.run_uplink(0, "restart", "restart-engine", None).id, id];
    let find_final_state =
        |id| Some(fleet.client.get_command(id, TIMEOUT).ok()?.state).filter(|state| state.is_final());
    let expected = ids.each_ref().map(|id| wait_until("a final state", || find_final_state(id)));

    for is_stale in [true, false] {
        fleet.replace_gateway(|directory| {
            remove_directory(directory);
            if is_stale {
                copy_directory(&backup, directory);
            }
        });
        std::thread::scope(|scope| {
            scope.spawn(|| assert_eq!(list_states(&fleet, ""), expected, "is_stale {is_stale}"));
            let (mut actual, mut expected) =
                (list_replayed_states(&fleet), expected.map(|state| serde_json::json!(state)));
            actual.sort_by_key(ToString::to_string);
            expected.sort_by_key(ToString::to_string);
            assert_eq!(actual, expected, "is_stale {is_stale}");
        });
    }
}

#[test]
fn open_command_of_an_unreachable_aircraft_is_unknown_after_a_restart() {
    let fleet = Fleet::start_processes(1);
    let _pause = restart_with_open_command(&fleet);
    for query in ["", "state=unknown"] {
        assert_eq!(list_states(&fleet, query), [CommandState::Unknown], "{query}");
    }
    for query in ["state=queued", "state=sent", "aircraft=7"] {
        assert_eq!(list_states(&fleet, query), [], "{query}");
    }
    assert_eq!(list_replayed_states(&fleet), ["unknown"]);
}

#[test]
fn command_that_was_open_at_a_restart_is_in_flight() {
    let fleet = Fleet::start_processes(1);
    let _pause = restart_with_open_command(&fleet);
    // Its reply shows that the driver has started.
    assert_eq!(list_states(&fleet, "").len(), 1);
    assert!(fleet.send_request("GET /metrics", "", "").1.contains("\ngerrow_commands_in_flight 1\n"));
}

#[test]
#[should_panic(expected = "the history omits")]
fn history_of_an_empty_journal_has_the_commands_of_an_unreachable_aircraft() {
    let fleet = Fleet::start_processes(1);
    fleet.run_uplink(0, "drop", "release-cargo", None);
    let _pause = pause_aircraft(&fleet);
    fleet.replace_gateway(remove_directory);
    assert!(!list_states(&fleet, "").is_empty(), "the history omits the release");
}

#[test]
fn command_counts_start_at_0_after_the_loss_of_the_journal() {
    let fleet = Fleet::start_processes(1);
    let read_metrics = || {
        let (_, text) = fleet.send_request("GET /metrics", "", "");
        let read_sample = |name| text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse::<f64>().ok());
        ["gerrow_command_counts_start_time_seconds", "gerrow_commands_total{state=\"executed\"}"].map(read_sample)
    };
    assert_eq!(fleet.run_uplink(0, "drop", "release-cargo", None).state, CommandState::Executed);
    let [first_start_s, executed_count] = read_metrics();
    assert_eq!(executed_count, Some(1.0));
    fleet.restart_gateway(false);
    assert_eq!(list_states(&fleet, "search=drop"), [CommandState::Executed]);
    let [start_s, executed_count] = read_metrics();
    assert_eq!(executed_count, Some(0.0), "the fetched command counts as a new one");
    assert!(start_s > first_start_s);
    assert_eq!(fleet.run_uplink(0, "second", "release-cargo", None).state, CommandState::Executed);
    assert_eq!(read_metrics(), [start_s, Some(1.0)]);
}
