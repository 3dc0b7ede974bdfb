//! A discrete actuator and its device, under pauses, restarts and lost replies.

use gerrow_harness::DeviceMessage;
use gerrow_law::discrete::{DiscreteOperation, DiscreteRequest};
use gerrow_protocol::message::Message;
use gerrow_record::{CommandState, FRAME_NS, Process, reference};

use crate::harness::*;

fn is_actuation(message: &DeviceMessage) -> bool {
    matches!(
        message,
        DeviceMessage::Request(Process::CARGO, DiscreteRequest { operation: DiscreteOperation::Execute(_), .. })
    )
}

fn is_effect_end(message: &DeviceMessage) -> bool {
    matches!(message, DeviceMessage::EffectEnd { .. })
}

fn start_with_delay(predicate: fn(&DeviceMessage) -> bool, delay_ns: i64) -> Aircraft {
    let mut aircraft = Aircraft::start_flying();
    aircraft.device_filter = Box::new(move |message| vec![if predicate(message) { delay_ns } else { 0 }]);
    aircraft
}

fn run_until_in_flight(aircraft: &mut Aircraft, predicate: fn(&DeviceMessage) -> bool) {
    let is_in_flight = |_| {
        aircraft.run_for(MILLISECOND_NS / 10);
        aircraft.world.devices.in_flight.iter().any(|(_, message)| predicate(message))
    };
    assert!((0..1000).any(is_in_flight));
}

#[test]
fn p3_actuator_that_pauses_between_its_check_and_its_actuation_releases_nothing_late() {
    let pause_ns = 3000 * MILLISECOND_NS;
    let mut aircraft = start_with_delay(is_actuation, pause_ns);
    aircraft.submit_command("drop", reference::RELEASE_CARGO, None, 150);
    run_until_in_flight(&mut aircraft, is_actuation);
    aircraft.pause_process(Process::CARGO, pause_ns);
    aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
    aircraft.wait_for_state("cut", CommandState::Executed, 100);
    aircraft.wait_for_state("drop", CommandState::Lost, 300);
    assert_eq!(aircraft.history.list_executed_ids(), ["cut"]);
}

#[test]
fn p2_command_executes_once_if_its_actuator_restarts_while_the_actuation_is_in_flight() {
    for restarts_device in [false, true] {
        for delay_ns in [MILLISECOND_NS / 5, 4 * FRAME_NS] {
            let mut aircraft = start_with_delay(is_actuation, delay_ns);
            aircraft.release_cargo("drop");
            aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
            run_until_in_flight(&mut aircraft, is_actuation);
            aircraft.restart_process(Process::CARGO, Disk::Empty);
            if restarts_device {
                aircraft.world.restart_discrete_devices(None);
            }
            aircraft.wait_for_state("cut", CommandState::Executed, 20);
            aircraft.run_frames(20);
            assert_eq!(aircraft.history.list_executed_ids(), ["drop", "cut"]);
        }
    }
}

#[test]
fn p2_command_that_a_device_has_executed_and_forgotten_is_unknown_and_is_not_repeated() {
    let mut aircraft = start_with_delay(is_effect_end, 100 * MILLISECOND_NS);
    aircraft.release_cargo("drop");
    run_until_in_flight(&mut aircraft, is_effect_end);
    aircraft.world.restart_discrete_devices(Some(Default::default()));
    aircraft.restart_process(Process::CARGO, Disk::Empty);
    aircraft.run_frames(600);
    assert_eq!(
        (aircraft.history.get_state("drop"), aircraft.history.discrete_actuation_count),
        (Some(CommandState::Unknown), 1)
    );
}

#[test]
fn p3_confirmation_after_the_expiry_and_a_cancellation_is_an_execution_in_order() {
    let mut aircraft = start_with_delay(is_effect_end, 1000 * MILLISECOND_NS);
    aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 150);
    aircraft.submit_command("restart", reference::RESTART_ENGINE, None, 10_000);
    run_until_in_flight(&mut aircraft, is_effect_end);
    aircraft.call_gateway(|uplink, _| uplink.cancel_command(&"cut".parse().unwrap(), Some("day")));
    aircraft.run_frames(45);
    assert_eq!(aircraft.history.list_executed_ids(), ["cut"]);
    assert!(!aircraft.history.get_state("cut").unwrap().is_final());
    aircraft.wait_for_state("cut", CommandState::Executed, 10);
    aircraft.wait_for_state("restart", CommandState::Executed, 60);
}

#[test]
fn p2_failed_effect_is_final_and_is_not_repeated() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.device_filter = Box::new(|message| {
        if let DeviceMessage::EffectEnd { has_failed } = message {
            *has_failed = true;
        }
        vec![0]
    });
    for _ in 0..2 {
        aircraft.release_cargo("drop");
        aircraft.wait_for_state("drop", CommandState::Failed, 300);
        aircraft.run_frames(5);
        aircraft.restart_process(Process::GATEWAY, Disk::Empty);
    }
    assert_eq!(aircraft.history.discrete_actuation_count, 1);
}

#[test]
fn p2_lost_duplicated_and_reordered_device_messages_repeat_and_lose_nothing() {
    let (mut aircraft, mut draws) = (Aircraft::start_flying(), (0..).map(hash_integer));
    aircraft.device_filter = Box::new(move |message| {
        // The end of an effect is not a datagram.
        let copy_count = if is_effect_end(message) { 1 } else { draws.next().unwrap() as usize % 4 };
        draws.by_ref().take(copy_count).map(|draw| (draw % 8) as i64 * MILLISECOND_NS).collect()
    });
    let ids: Vec<_> = (0..40).map(|index| format!("drop-{index}")).collect();
    ids.iter().for_each(|id| aircraft.release_cargo(id));
    ids.iter().for_each(|id| aircraft.wait_for_state(id, CommandState::Executed, 100));
    assert_eq!(aircraft.history.list_executed_ids(), ids);
}

#[test]
fn p2_query_from_before_an_actuation_does_not_let_a_device_deny_what_it_has_forgotten() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.device_filter = Box::new(|message| match message {
        DeviceMessage::Request(_, DiscreteRequest { operation: DiscreteOperation::Query, .. }) => {
            vec![0, 2 * MILLISECOND_NS]
        }
        _ => vec![i64::from(is_effect_end(message)) * 100 * MILLISECOND_NS],
    });
    aircraft.release_cargo("drop");
    run_until_in_flight(&mut aircraft, is_effect_end);
    aircraft.world.restart_discrete_devices(Some(Default::default()));
    aircraft.run_frames(150);
    assert_eq!(
        (aircraft.history.get_state("drop"), aircraft.history.discrete_actuation_count),
        (Some(CommandState::Unknown), 1)
    );
}

#[test]
fn p3_command_for_a_memory_that_ended_unseen_executes_within_5_frames_of_its_first_binding() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| (packet.sender, packet.receiver) == (Process::CARGO, Process::GATEWAY));
    aircraft.world.restart_discrete_devices(Some(Default::default()));
    aircraft.run_frames(30);
    aircraft.clear_filters();
    aircraft.release_cargo("drop");
    aircraft.wait_for_state("drop", CommandState::Executed, 10);
    assert_eq!(aircraft.history.count_frames_to_execution("drop"), Some(0));
}

#[test]
fn p2_channels_that_missed_a_new_memory_ask_for_it() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| matches!(packet.message, Message::DeviceMemory(_)));
    aircraft.world.restart_discrete_devices(Some(Default::default()));
    aircraft.run_frames(30);
    aircraft.clear_filters();
    aircraft.release_cargo("drop");
    aircraft.wait_for_state("drop", CommandState::Executed, 2);
}

#[test]
fn p3_command_for_a_boot_that_ended_unseen_executes_within_5_frames_of_its_first_binding() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| packet.involves_process(Process::GATEWAY));
    aircraft.restart_process(Process::CARGO, Disk::Keep);
    aircraft.run_frames(2);
    aircraft.clear_filters();
    aircraft.release_cargo("drop");
    aircraft.wait_for_state("drop", CommandState::Executed, 5);
}

#[test]
fn p2_executions_of_other_devices_leave_no_command_of_a_killed_actuator_unknown() {
    for (is_executed, expected) in [(false, CommandState::Lost), (true, CommandState::Executed)] {
        let mut aircraft = start_with_delay(is_effect_end, MILLISECOND_NS);
        aircraft.release_cargo("drop");
        if is_executed {
            run_until_in_flight(&mut aircraft, is_effect_end);
        }
        aircraft.kill_process(Process::CARGO);
        for index in 0..70 {
            aircraft.submit_command(&index.to_string(), reference::CUT_FUEL_VALVE, None, 10_000);
            aircraft.run_frames(3);
        }
        // A new command can reach the restarted actuator before the gateway's next inquiry.
        aircraft.drop_packets(|packet| matches!(packet.message, Message::Inquiry { .. }));
        aircraft.restart_process(Process::CARGO, Disk::Keep);
        aircraft.release_cargo("later");
        aircraft.wait_for_state("later", CommandState::Executed, 50);
        aircraft.clear_filters();
        aircraft.run_frames(50);
        assert_eq!(aircraft.history.get_state("drop"), Some(expected));
    }
}

/// Bug 11.
#[test]
fn p2_command_executes_after_any_number_of_restarts_of_its_actuator_that_the_gateway_misses() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| matches!(packet.message, Message::MarkRequest { .. }));
    aircraft.world.restart_discrete_devices(Some(Default::default()));
    for restart_index in 0..12 {
        aircraft.run_frames(30);
        if restart_index == 4 {
            aircraft.drop_packets(|packet| packet.involves_process(Process::GATEWAY));
            aircraft.release_cargo("drop");
        }
        aircraft.restart_process(Process::CARGO, Disk::Empty);
    }
    aircraft.clear_filters();
    aircraft.wait_for_state("drop", CommandState::Executed, 100);
}

/// Bug 436.
#[test]
fn p3_restarted_actuator_executes_a_command_without_any_message_of_the_gateway() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.kill_process(Process::CARGO);
    aircraft.release_cargo("drop");
    aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
    aircraft.run_frames(1);
    aircraft.drop_packets(|packet| packet.involves_process(Process::GATEWAY));
    aircraft.restart_process(Process::CARGO, Disk::Empty);
    aircraft.run_frames(3);
    assert_eq!(aircraft.history.list_executed_ids(), ["drop", "cut"]);
}

#[test]
fn p2_fuel_cut_that_is_submitted_while_its_device_is_down_executes_whatever_that_remembers() {
    use gerrow_harness::SurfaceRestart::*;
    for restart in [Killed, Stopped, PowerLost { lost_count: 0 }, Empty] {
        let mut aircraft = Aircraft::start_flying();
        aircraft.world.stop_surface();
        aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
        aircraft.run_frames(200);
        aircraft.world.start_surface(restart);
        aircraft.wait_for_state("cut", CommandState::Executed, 30);
        assert_eq!(aircraft.history.discrete_actuation_count, 1, "{restart:?}");
    }
}

#[test]
fn p2_actuation_in_flight_does_not_execute_after_its_command_s_cancellation() {
    let mut aircraft = start_with_delay(is_actuation, 3 * FRAME_NS);
    aircraft.release_cargo("drop");
    run_until_in_flight(&mut aircraft, is_actuation);
    aircraft.call_gateway(|uplink, _| uplink.cancel_command(&"drop".parse().unwrap(), Some("day")));
    aircraft.wait_for_state("drop", CommandState::Lost, 2);
    aircraft.run_frames(10);
    assert_eq!(aircraft.history.discrete_actuation_count, 0);
}
