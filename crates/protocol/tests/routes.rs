//! Scripted faults on an aircraft with a route, judged by the checker. A process has one declaration, so these tests have their own.

extern crate gerrow_law as gerrow;

#[path = "../../../tests/support/courier.rs"]
mod courier;
#[expect(dead_code, reason = "this file uses a part of the harness")]
#[path = "scenarios/harness/mod.rs"]
mod harness;

use std::cell::Cell;
use std::rc::Rc;

use gerrow_harness::{Request, SurfaceRestart};
use gerrow_law::definition::install_definition;
use gerrow_law::{TableContent, create_aircraft_law};
use gerrow_protocol::message::{Message, TableMessage};
use gerrow_record::{CommandAction, CommandSpec, CommandState, FRAME_NS, Process, RejectionCause, Topology};
use harness::{Aircraft, CHANNEL_A, Disk, Packet, hash_integer};
use serde_json::{Value, json};

/// Each route's row count, and the altitude of all its rows.
type Route = (usize, f32);

const OLD_ROUTE: Route = (200, 1000.0);
const NEW_ROUTE: Route = (250, 2000.0);
const NO_ROUTE: Route = (0, 0.0);

fn submit_value(aircraft: &mut Aircraft, id: &str, action: &str, value: Value) {
    let action: CommandAction = action.parse().unwrap();
    let (value, table) = action.get_definition().parse_request(&value).unwrap();
    let spec = CommandSpec { id: id.parse().unwrap(), action, value };
    aircraft.submit_request(Request { spec, table, ttl_ms: 10_000, is_new_id: true });
}

fn submit_route(aircraft: &mut Aircraft, id: &str, (row_count, altitude): Route) {
    let create_row = |index| json!({"latitude": 47.0 + index as f64 / 1e3, "longitude": 8.0, "altitude": altitude});
    submit_value(aircraft, id, "set-route", (0..row_count).map(create_row).collect());
}

fn start_courier(topology: Topology) -> Aircraft {
    let law = create_aircraft_law(courier::Courier);
    install_definition(&law.get_description().definition);
    Aircraft::start_with_law(topology, law)
}

fn start_on_old_route(topology: Topology) -> Aircraft {
    let mut aircraft = start_courier(topology);
    submit_route(&mut aircraft, "old", OLD_ROUTE);
    submit_value(&mut aircraft, "mode", "set-mode", json!("Route"));
    aircraft.wait_for_state("mode", CommandState::Executed, 12);
    aircraft.traffic.clear();
    aircraft.run_frames(3);
    aircraft
}

/// Returns the rows that the law has got in each certified record of the traffic, without repeats.
fn list_certified_routes(aircraft: &Aircraft) -> Vec<Route> {
    let find_route = |packet: &Packet| match &packet.message {
        Message::Delivery(delivery) => Some((delivery.record.telemetry[0], delivery.record.telemetry[1])),
        _ => None,
    };
    let sums = aircraft.traffic.iter().filter_map(find_route);
    let mut routes = Vec::from_iter(sums.map(|(row_count, sum)| (row_count as usize, sum / row_count.max(1.0))));
    routes.dedup();
    routes
}

fn get_certified_route(aircraft: &Aircraft) -> Route {
    *list_certified_routes(aircraft).last().unwrap()
}

fn is_gateway_chunk(packet: &Packet) -> bool {
    packet.sender == Process::GATEWAY && matches!(packet.message, Message::Table(TableMessage::Chunk(_)))
}

fn get_reason(aircraft: &Aircraft, id: &str) -> String {
    let records = aircraft.world.list_journal_records();
    records.into_iter().find(|record| record.spec.id.as_str() == id).unwrap().reason.unwrap()
}

#[test]
fn route_crosses_the_ground_link_once_and_costs_no_frame() {
    let mut aircraft = start_on_old_route(Topology::THREE_LANES);
    submit_route(&mut aircraft, "new", NEW_ROUTE);
    assert_eq!(aircraft.run_frames(8), 0);
    assert_eq!(aircraft.history.get_state("new"), Some(CommandState::Executed));
    assert_eq!(list_certified_routes(&aircraft), [OLD_ROUTE, NEW_ROUTE]);
    assert_eq!(aircraft.traffic.iter().filter(|packet| is_gateway_chunk(packet)).count(), 12);
}

#[test]
fn kill_at_any_point_of_an_upload_leaves_the_old_route_or_the_new_one() {
    let [channels, controllers] = [&Process::CHANNELS[..], &Process::CONTROLLERS];
    let groups = [&channels[..1], &channels[1..2], &channels[..2], channels, controllers, &[Process::GATEWAY]];
    for (victims, delay_frames) in groups.into_iter().flat_map(|group| (0..16).map(move |delay| (group, delay))) {
        let mut aircraft = start_on_old_route(Topology::ONE_LANE);
        aircraft.delay_ground_link(2);
        submit_route(&mut aircraft, "new", NEW_ROUTE);
        aircraft.run_for(delay_frames * FRAME_NS * 7 / 8);
        victims.iter().for_each(|&victim| aircraft.restart_process(victim, Disk::Keep));
        aircraft.wait_until(400, |aircraft| aircraft.history.get_state("new").is_some_and(CommandState::is_final));
        aircraft.run_frames(3);
        let routes = list_certified_routes(&aircraft);
        assert!(
            routes.iter().all(|route| [OLD_ROUTE, NEW_ROUTE].contains(route)),
            "{victims:?} {delay_frames}: {routes:?}"
        );
        let is_executed = aircraft.history.get_state("new") == Some(CommandState::Executed);
        assert_eq!(routes.last(), Some(if is_executed { &NEW_ROUTE } else { &OLD_ROUTE }));
        // Two channels that restart under a signed setting, and a gateway on its own journal, can refuse any setting.
        let may_refuse = victims == [Process::GATEWAY] || victims.starts_with(&channels[..2]);
        assert!(is_executed || may_refuse, "{victims:?} {delay_frames}: {}", get_reason(&aircraft, "new"));
    }
}

#[test]
fn restarted_channel_fetches_the_route_without_the_gateway() {
    let mut aircraft = start_on_old_route(Topology::THREE_LANES);
    aircraft.kill_process(Process::GATEWAY);
    for channel in Process::CHANNELS {
        aircraft.restart_process(channel, Disk::Empty);
        assert_eq!(aircraft.run_frames(10), 0);
    }
    Process::CHANNELS.into_iter().for_each(|channel| aircraft.restart_process(channel, Disk::Empty));
    aircraft.run_frames(20);
    assert!(aircraft.is_flying());
    assert_eq!(list_certified_routes(&aircraft), [OLD_ROUTE]);
}

#[test]
fn route_that_all_computers_have_lost_is_empty_until_the_gateway_restores_it_and_keeps_its_progress() {
    let mut aircraft = start_on_old_route(Topology::THREE_LANES);
    aircraft.run_frames(200);
    aircraft.kill_process(Process::GATEWAY);
    Process::COMPUTERS.into_iter().for_each(|computer| aircraft.restart_process(computer, Disk::Keep));
    aircraft.wait_until(30, |aircraft| aircraft.is_flying() && get_certified_route(aircraft) == NO_ROUTE);
    let lost = aircraft.get_applied_record();
    assert!(TableContent::is_lost(&lost.setpoints.get_value(2).get_digest().unwrap()));
    aircraft.restart_process(Process::GATEWAY, Disk::Keep);
    aircraft.wait_until(300, |aircraft| get_certified_route(aircraft) == OLD_ROUTE);
    aircraft.run_frames(1);
    let layout = gerrow_law::RetainedLayout::new(aircraft.law.get_description());
    let numbers =
        [lost, aircraft.get_applied_record()].map(|record| layout.find_retained_numbers(&record.retained).unwrap());
    assert!(numbers[0][1] >= 4.0 && numbers[1][1] >= numbers[0][1], "{numbers:?}");
}

#[test]
#[should_panic(expected = "bug 721")]
fn route_survives_a_restart_of_all_computers() {
    let mut aircraft = start_on_old_route(Topology::THREE_LANES);
    aircraft.run_frames(200);
    aircraft.kill_process(Process::GATEWAY);
    Process::COMPUTERS.into_iter().for_each(|computer| aircraft.restart_process(computer, Disk::Keep));
    aircraft.run_frames(100);
    assert_eq!(list_certified_routes(&aircraft), [OLD_ROUTE], "bug 721: the law has lost its route");
}

#[test]
fn lying_source_delays_a_route_and_changes_no_row() {
    let lies: [fn(&mut TableMessage); 4] = [
        |message| *message = TableMessage::Request { digest: TableContent::EMPTY_DIGEST, missing_mask: u32::MAX },
        |message| match message {
            TableMessage::Chunk(chunk) => chunk.words[4] = 3000.0_f32.to_le_bytes(),
            TableMessage::Status { missing_mask, .. } => *missing_mask = 0,
            _ => {}
        },
        |message| match message {
            TableMessage::Chunk(chunk) => chunk.words.clear(),
            TableMessage::Status { missing_mask, .. } => *missing_mask = u32::MAX,
            _ => {}
        },
        |message| match message {
            TableMessage::Chunk(chunk) => chunk.word_count += 1,
            TableMessage::Status { round, .. } => *round = u32::MAX,
            _ => {}
        },
    ];
    for alter_message in lies {
        let mut aircraft = start_on_old_route(Topology::ONE_LANE);
        aircraft.rewrite_packets(move |packet| {
            if let (CHANNEL_A, Message::Table(message)) = (packet.sender, &mut packet.message) {
                alter_message(message);
            }
        });
        submit_route(&mut aircraft, "new", NEW_ROUTE);
        aircraft.wait_for_state("new", CommandState::Executed, 50);
        assert_eq!(list_certified_routes(&aircraft), [OLD_ROUTE, NEW_ROUTE]);
    }
}

#[test]
fn route_arrives_over_a_slow_and_lossy_link() {
    for seed in 0..8 {
        let mut aircraft = start_on_old_route(Topology::ONE_LANE);
        aircraft.delay_ground_link(30);
        let mut packet_index = seed << 32;
        aircraft.drop_packets(move |packet| {
            packet_index += 1;
            packet.involves_process(Process::GATEWAY) && hash_integer(packet_index).is_multiple_of(10)
        });
        aircraft.run_frames(200);
        submit_route(&mut aircraft, "new", NEW_ROUTE);
        aircraft.wait_for_state("new", CommandState::Executed, 500);
    }
}

#[test]
fn protective_command_waits_at_most_100_ms_for_earlier_rows() {
    let mut aircraft = start_on_old_route(Topology::ONE_LANE);
    aircraft.drop_packets(is_gateway_chunk);
    submit_route(&mut aircraft, "new", NEW_ROUTE);
    submit_value(&mut aircraft, "stop", "stop-motor", json!({"side": "Left"}));
    aircraft.wait_for_state("stop", CommandState::Executed, 9);
    aircraft.wait_for_state("new", CommandState::Refused, 100);
    assert_eq!(get_reason(&aircraft, "new"), RejectionCause::StagingOvertaken.to_string());
    assert_eq!(list_certified_routes(&aircraft), [OLD_ROUTE]);
}

#[test]
fn gateway_refuses_a_command_with_the_error_of_validate_settings() {
    let mut aircraft = start_on_old_route(Topology::ONE_LANE);
    submit_route(&mut aircraft, "clear", NO_ROUTE);
    aircraft.wait_for_state("clear", CommandState::Refused, 20);
    assert!(get_reason(&aircraft, "clear").ends_with(": mode Route needs a route"));
    submit_value(&mut aircraft, "hold", "set-mode", json!("Hold"));
    submit_route(&mut aircraft, "clear-again", NO_ROUTE);
    aircraft.wait_for_state("clear-again", CommandState::Executed, 20);
    assert_eq!(list_certified_routes(&aircraft), [OLD_ROUTE, NO_ROUTE]);
}

#[test]
fn channels_refuse_a_mode_whose_route_was_signed_and_did_not_execute() {
    let mut aircraft = start_courier(Topology::ONE_LANE);
    let is_signed = Rc::new(Cell::new(false));
    let is_mode_signed = is_signed.clone();
    aircraft.drop_packets(move |packet| match &packet.message {
        Message::Uplink { command, .. } if command.body.spec.id.as_str() == "route" => true,
        Message::Uplink { .. } => {
            is_mode_signed.set(true);
            false
        }
        _ => false,
    });
    submit_route(&mut aircraft, "route", OLD_ROUTE);
    submit_value(&mut aircraft, "mode", "set-mode", json!("Route"));
    aircraft.wait_until(20, |_| is_signed.get());
    aircraft.world.cancel_command("route".parse().unwrap(), &mut aircraft.script);
    aircraft.wait_for_state("mode", CommandState::Refused, 500);
    assert_eq!(get_reason(&aircraft, "mode"), RejectionCause::LawFailed.to_string());
    assert_eq!(aircraft.run_frames(5), 0);
}

#[test]
fn surface_without_memory_gets_the_route_before_the_mode_that_needs_it() {
    let mut aircraft = start_on_old_route(Topology::ONE_LANE);
    submit_value(&mut aircraft, "mass", "set-parameters", json!({"mass": 650, "lost_link_timeout": 9, "elevation": 0}));
    aircraft.wait_for_state("mass", CommandState::Executed, 10);
    let expected = aircraft.get_applied_record().setpoints;
    aircraft.world.start_surface(SurfaceRestart::Empty);
    aircraft.restart_process(Process::SURFACES, Disk::Empty);
    aircraft.wait_until(100, |aircraft| get_certified_route(aircraft) == NO_ROUTE);
    aircraft.wait_until(500, |aircraft| aircraft.get_surfaces_status().lock.get_settings() == Some(&expected));
    assert!(aircraft.world.list_journal_records().iter().all(|record| record.state != CommandState::Refused));
}
