//! P2 and P3: a fuel cut's wait behind dead actuators is bounded, and no single fault drops it.

use gerrow_protocol::message::Message;
use gerrow_record::reference::{CUT_FUEL_VALVE, RELEASE_CARGO, RESTART_ENGINE, SET_HEADING};
use gerrow_record::{CommandAction, CommandState, FRAME_NS, Frame, Process, Topology};

use crate::harness::*;

/// 2.2 s, from the submission to the acknowledgement, besides one ground round trip.
const MAX_WAIT_FRAMES: u64 = 110;
/// The commands of answering actuators that fit into that wait. Order makes each further one add its own execution.
const FREE_COMMAND_COUNT: usize = 4;
const MAX_ROUND_TRIP_FRAMES: u64 = 70;
const OTHER_ACTIONS: [CommandAction; 3] = [SET_HEADING, RELEASE_CARGO, RESTART_ENGINE];

/// Returns an aircraft with three lanes and three replicas.
fn start_aircraft(round_trip_frames: u64) -> Aircraft {
    let mut aircraft = Aircraft::new(Topology::THREE_LANES, Frame(90_000_000_000));
    aircraft.world.journal_generation = Some(0);
    aircraft.delay_ground_link(round_trip_frames);
    aircraft.start_all();
    aircraft.run_frames(2 * round_trip_frames);
    aircraft
}

fn submit_actions(aircraft: &mut Aircraft, actions: &[CommandAction]) {
    for (index, &action) in actions.iter().enumerate() {
        aircraft.submit_command(&index.to_string(), action, action.is_repeatable().then_some(90.0), 120_000);
    }
}

#[derive(Clone, Copy, Debug)]
enum ActuatorFault {
    Killed,
    Paused,
    /// It still answers the gateway.
    CutOffFromControllers,
}

#[derive(Debug, Default)]
struct Case {
    round_trip_frames: u64,
    /// Shifts the submission against the heartbeats.
    phase_frames: u64,
    /// Each is followed by this many frames.
    faults: Vec<(Process, ActuatorFault, u64)>,
    actions: Vec<CommandAction>,
    /// The index of an action that is cancelled before the fuel cut's submission.
    cancelled_index: Option<usize>,
    /// Between `actions` and the fuel cut.
    gap_frames: u64,
    loss_seed: Option<u64>,
    /// When after the fuel cut's submission the leader fails, and how many frames the election takes.
    failover: Option<(u64, u64)>,
}

impl Case {
    /// Returns the fuel cut's wait, less the round trip and the failover. Checks that the healthy actuators' commands execute.
    fn measure_wait_frames(&self) -> u64 {
        let mut aircraft = start_aircraft(self.round_trip_frames);
        self.loss_seed.into_iter().for_each(|seed| aircraft.drop_one_percent(seed));
        aircraft.run_frames(self.phase_frames);
        for &(actuator, fault, frame_count) in &self.faults {
            for process in Topology::THREE_LANES.iter_actuator_processes(actuator) {
                match fault {
                    ActuatorFault::Killed => aircraft.kill_process(process),
                    ActuatorFault::Paused => aircraft.pause_process(process, HOUR_NS),
                    ActuatorFault::CutOffFromControllers => aircraft.drop_packets(move |packet| {
                        packet.receiver == process && Process::CONTROLLERS.contains(&packet.sender)
                    }),
                }
            }
            aircraft.run_frames(frame_count);
        }
        submit_actions(&mut aircraft, &self.actions);
        aircraft.run_frames(self.gap_frames);
        if let Some(index) = self.cancelled_index {
            aircraft.call_gateway(|uplink, _| uplink.cancel_command(&index.to_string().parse().unwrap(), None));
        }
        aircraft.submit_command("cut", CUT_FUEL_VALVE, None, 10_000);
        let mut frame_count = 0;
        aircraft.wait_until(500, |aircraft| {
            frame_count += 1;
            match self.failover {
                Some((start, _)) if frame_count == start => aircraft.kill_process(Process::GATEWAY),
                Some((start, duration)) if frame_count == start + duration => {
                    aircraft.restart_process(Process::GATEWAY, Disk::Keep)
                }
                _ => {}
            }
            aircraft.history.get_state("cut") == Some(CommandState::Executed)
        });
        for (index, action) in self.actions.iter().enumerate().filter(|_| self.failover.is_none()) {
            let is_dead = self.faults.iter().any(|&(actuator, ..)| actuator == action.get_actuator());
            let has_executed = aircraft.history.list_executed_ids().contains(&index.to_string().as_str());
            let is_cancelled = self.cancelled_index == Some(index);
            assert!(
                is_dead || is_cancelled || has_executed,
                "command {index} of a healthy actuator was aborted: {self:?}"
            );
        }
        // A failover ends when the new leader has heard the aircraft, which takes a round trip.
        let failover_frames = self.failover.map_or(0, |(_, duration)| duration + self.round_trip_frames);
        frame_count.saturating_sub(self.round_trip_frames + failover_frames)
    }

    /// Returns the frames that the commands beyond [`FREE_COMMAND_COUNT`] may take: 1 for a setpoint after another, and
    /// otherwise up to 3. Those of a dead actuator take none.
    fn count_execution_frames(&self) -> u64 {
        let is_dead = |action: &CommandAction| {
            let mut faults = self.faults.iter().filter(|fault| fault.0 == action.get_actuator());
            faults.any(|fault| !matches!(fault.1, ActuatorFault::CutOffFromControllers))
        };
        let actions = Vec::from_iter(self.actions.iter().filter(|action| !is_dead(action)));
        let count_frames = |pair: &[&CommandAction]| match pair[0] == pair[1] {
            true if pair[0].is_repeatable() => 1,
            true => 2,
            false => 3,
        };
        actions.windows(2).skip(FREE_COMMAND_COUNT - 1).map(count_frames).sum()
    }

    fn check_wait(&self) -> u64 {
        let max_frames = MAX_WAIT_FRAMES + self.count_execution_frames();
        let wait_frames = self.measure_wait_frames();
        assert!(wait_frames <= max_frames, "the fuel cut has waited for {wait_frames} frames: {self:?}");
        wait_frames
    }

    fn draw_case(seed: u64) -> Self {
        let mut counter = seed << 32;
        let mut draw_below = |limit: u64| {
            counter += 1;
            hash_integer(!counter) % limit
        };
        let (first_index, fault_count) = (draw_below(3), 1 + draw_below(2));
        let kinds = [ActuatorFault::Killed, ActuatorFault::Paused, ActuatorFault::CutOffFromControllers];
        let faults = Vec::from_iter((first_index..first_index + fault_count).map(|index| {
            let actuator = OTHER_ACTIONS[index as usize % 3].get_actuator();
            (actuator, kinds[draw_below(3) as usize], draw_below(2) * draw_below(220))
        }));
        Self {
            round_trip_frames: draw_below(3).min(1) * draw_below(MAX_ROUND_TRIP_FRAMES + 1),
            phase_frames: draw_below(40),
            faults,
            actions: (0..=draw_below(6) + draw_below(4) / 3 * draw_below(55))
                .map(|_| OTHER_ACTIONS[draw_below(3) as usize])
                .collect(),
            cancelled_index: None,
            gap_frames: draw_below(2) * draw_below(100),
            loss_seed: Some(seed),
            failover: (draw_below(3) == 0).then(|| (1 + draw_below(100), 12 + draw_below(10))),
        }
    }
}

fn list_kills(actions: &[CommandAction]) -> Vec<(Process, ActuatorFault, u64)> {
    actions.iter().map(|action| (action.get_actuator(), ActuatorFault::Killed, 0)).collect()
}

#[test]
fn p3_fuel_cut_passes_each_pair_of_dead_actuators() {
    for round_trip_frames in [0, 15, MAX_ROUND_TRIP_FRAMES] {
        for healthy_action in OTHER_ACTIONS {
            let faults =
                list_kills(&Vec::from_iter(OTHER_ACTIONS.into_iter().filter(|&action| action != healthy_action)));
            Case { round_trip_frames, faults, actions: OTHER_ACTIONS.to_vec(), ..Case::default() }.check_wait();
        }
    }
}

#[test]
fn p3_fuel_cut_passes_a_full_queue_of_two_dead_actuators() {
    for round_trip_frames in [0, 30] {
        for pair in [[RELEASE_CARGO, RESTART_ENGINE], [RELEASE_CARGO, SET_HEADING]] {
            Case { round_trip_frames, faults: list_kills(&pair), actions: pair.repeat(31), ..Case::default() }
                .check_wait();
        }
    }
}

/// Bug 641.
#[test]
fn p3_commands_of_dead_actuators_between_those_of_a_working_one_add_no_wait() {
    for round_trip_frames in [0, 30, MAX_ROUND_TRIP_FRAMES] {
        for (dead_actions, healthy_action) in [
            (&[RELEASE_CARGO][..], SET_HEADING),
            (&[SET_HEADING], RESTART_ENGINE),
            (&[RELEASE_CARGO, RESTART_ENGINE], SET_HEADING),
            (&[SET_HEADING, RELEASE_CARGO], RESTART_ENGINE),
        ] {
            let (faults, actions) = (list_kills(dead_actions), [dead_actions, &[healthy_action]].concat().repeat(10));
            Case { round_trip_frames, faults, actions, ..Case::default() }.check_wait();
        }
    }
}

#[test]
fn p3_full_queue_of_working_actuators_adds_only_its_own_execution() {
    for round_trip_frames in [0, MAX_ROUND_TRIP_FRAMES] {
        for pattern in [&[RELEASE_CARGO, SET_HEADING][..], &[RELEASE_CARGO, SET_HEADING, RESTART_ENGINE]] {
            let (faults, actions) = (list_kills(&[RELEASE_CARGO]), pattern.repeat(63 / pattern.len()));
            Case { round_trip_frames, faults, actions, ..Case::default() }.check_wait();
        }
    }
}

/// Bug 641.
#[test]
fn p3_fuel_cut_passes_two_actuators_that_answer_only_the_gateway() {
    let create_fault = |actuator| (actuator, ActuatorFault::CutOffFromControllers, 0);
    let faults = [Process::CARGO, Process::ENGINE].map(create_fault).to_vec();
    let actions = vec![RELEASE_CARGO, SET_HEADING, RESTART_ENGINE, SET_HEADING, RESTART_ENGINE];
    let case = Case { faults, actions, ..Case::default() };
    let wait_frames = case.measure_wait_frames();
    assert!(wait_frames <= MAX_WAIT_FRAMES, "the fuel cut has waited for {wait_frames} frames");
}

/// Bug 641: the new leader waits 1 s for the actuator that it has never heard, and can sign nothing meanwhile.
#[test]
fn p3_waits_for_two_dead_actuators_do_not_add_up_after_a_failover() {
    for round_trip_frames in [0, 20, MAX_ROUND_TRIP_FRAMES] {
        let mut aircraft = start_aircraft(round_trip_frames);
        aircraft.kill_process(Process::CARGO);
        aircraft.kill_process(Process::GATEWAY);
        aircraft.restart_process(Process::GATEWAY, Disk::Keep);
        aircraft.run_frames(round_trip_frames + 5);
        aircraft.kill_process(Process::ENGINE);
        submit_actions(&mut aircraft, &[RELEASE_CARGO, RESTART_ENGINE]);
        aircraft.submit_command("cut", CUT_FUEL_VALVE, None, 10_000);
        aircraft.wait_for_state("cut", CommandState::Executed, MAX_WAIT_FRAMES + round_trip_frames);
    }
}

/// Bug 641, as a campaign found it: the fuel cut expired. The third lane still answers the gateway.
#[test]
fn p3_fuel_cut_passes_interleaved_commands_while_two_lanes_are_down() {
    let mut aircraft = start_aircraft(0);
    Process::LANES[..2].iter().for_each(|&lane| aircraft.kill_process(lane));
    for (index, action) in OTHER_ACTIONS.repeat(20).into_iter().enumerate() {
        aircraft.submit_command(&index.to_string(), action, action.is_repeatable().then_some(90.0), 10_000);
    }
    aircraft.submit_command("cut", CUT_FUEL_VALVE, None, 6000);
    aircraft.wait_for_state("cut", CommandState::Executed, MAX_WAIT_FRAMES + 3 * (40 - FREE_COMMAND_COUNT as u64));
    assert_eq!(aircraft.history.list_executed_ids().len(), 41);
}

/// Bug 646.
#[test]
fn p3_command_behind_a_fuel_cut_for_a_dead_valve_executes_only_if_it_outlives_the_cut() {
    let mut aircraft = start_aircraft(0);
    aircraft.kill_process(Process::FUEL);
    aircraft.submit_command("cut", CUT_FUEL_VALVE, None, 7000);
    aircraft.submit_command("short", RELEASE_CARGO, None, 6000);
    aircraft.submit_command("long", RESTART_ENGINE, None, 7500);
    aircraft.wait_for_state("long", CommandState::Executed, 375);
    assert_eq!(aircraft.history.get_state("short"), Some(CommandState::Refused));
    assert_eq!(aircraft.history.list_executed_ids(), ["long"]);
}

#[test]
fn p3_waits_for_a_silent_and_a_just_killed_actuator_do_not_add_up() {
    for silent_frames in (100..=200).step_by(20) {
        let mut faults = list_kills(&[RELEASE_CARGO, RESTART_ENGINE]);
        faults[0].2 = silent_frames;
        Case { faults, actions: vec![RELEASE_CARGO, RESTART_ENGINE], ..Case::default() }.check_wait();
    }
}

#[test]
fn p3_failover_adds_only_its_own_duration() {
    for failure_frames in [1, 7, 30, 55, 85] {
        let actions = vec![SET_HEADING, RELEASE_CARGO];
        let failover = Some((failure_frames, 13));
        Case { round_trip_frames: 4, faults: list_kills(&actions), actions, failover, ..Case::default() }.check_wait();
    }
}

fn check_random_cases(seeds: std::ops::Range<u64>) {
    let mut waits = Vec::from_iter(seeds.map(|seed| Case::draw_case(seed).check_wait()));
    waits.sort_unstable();
    let [median, p99, max] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
    println!("{} cases waited for a median of {median} frames, p99 {p99}, maximum {max}", waits.len());
    println!("{} waited for over 2.2 s", waits.iter().filter(|&&wait| wait > MAX_WAIT_FRAMES).count());
}

#[test]
fn p3_fuel_cut_passes_random_dead_actuators_with_loss() {
    check_random_cases(0..24);
}

#[test]
#[ignore = "a sweep of several minutes"]
fn p3_sweep_of_fuel_cuts_behind_random_dead_actuators() {
    check_random_cases(0..2000);
}

/// Submits a fuel cut and two commands that wait for it, calls `inject_fault`, and expects the cut to execute first.
fn check_fuel_cut_outlasts_fault(label: &str, inject_fault: impl Fn(&mut Aircraft)) {
    for round_trip_frames in [2, 60] {
        let mut aircraft = start_aircraft(round_trip_frames);
        aircraft.submit_command("cut", CUT_FUEL_VALVE, None, 15_000);
        submit_actions(&mut aircraft, &[SET_HEADING, RELEASE_CARGO]);
        inject_fault(&mut aircraft);
        aircraft.wait_until(750, |aircraft| aircraft.history.get_state("1").is_some_and(CommandState::is_final));
        let executed_ids = aircraft.history.list_executed_ids();
        assert_eq!(executed_ids.first(), Some(&"cut"), "{label}, round_trip_frames {round_trip_frames}");
    }
}

#[test]
fn p2_fuel_cut_outlasts_a_pause_of_any_process() {
    for process in Topology::THREE_LANES.iter_peers() {
        check_fuel_cut_outlasts_fault(&process.to_string(), |aircraft| aircraft.pause_process(process, 200 * FRAME_NS));
    }
}

#[test]
fn p2_fuel_cut_outlasts_a_crash_of_any_process() {
    for process in Topology::THREE_LANES.iter_peers() {
        check_fuel_cut_outlasts_fault(&process.to_string(), |aircraft| {
            aircraft.kill_process(process);
            aircraft.run_frames(200);
            aircraft.restart_process(process, Disk::Keep);
        });
    }
}

#[test]
fn p2_fuel_cut_for_a_silent_actuator_waits_for_its_return() {
    let mut aircraft = start_aircraft(0);
    aircraft.kill_process(Process::FUEL);
    aircraft.run_frames(200);
    submit_actions(&mut aircraft, &[CUT_FUEL_VALVE, SET_HEADING]);
    aircraft.run_frames(300);
    aircraft.restart_process(Process::FUEL, Disk::Keep);
    aircraft.wait_for_state("1", CommandState::Executed, 50);
    assert_eq!(aircraft.history.list_executed_ids(), ["0", "1"]);
}

#[test]
fn p2_outage_of_every_device_costs_no_command() {
    for actions in [[CUT_FUEL_VALVE, SET_HEADING, RELEASE_CARGO], [RELEASE_CARGO, SET_HEADING, CUT_FUEL_VALVE]] {
        let mut aircraft = start_aircraft(0);
        aircraft.drop_packets(|packet| {
            matches!(packet.message, Message::Delivery(_) | Message::CommandDelivery(_) | Message::MarkReply { .. })
        });
        submit_actions(&mut aircraft, &actions);
        aircraft.run_frames(200);
        aircraft.clear_filters();
        aircraft.wait_until(100, |aircraft| aircraft.history.executed_ids.len() == actions.len());
    }
}

#[test]
fn p2_fuel_cut_passes_a_dead_actuator_although_the_gateway_cannot_read_its_valve() {
    let mut aircraft = start_aircraft(30);
    aircraft.kill_process(Process::CARGO);
    aircraft.drop_packets(|packet| (packet.sender, packet.receiver) == (Process::GATEWAY, Process::FUEL));
    submit_actions(&mut aircraft, &[RELEASE_CARGO]);
    aircraft.submit_command("cut", CUT_FUEL_VALVE, None, 10_000);
    aircraft.wait_for_state("cut", CommandState::Executed, 500);
}

/// The socket's buffer keeps only the heartbeats of the pause's start.
#[test]
fn p2_old_heartbeats_after_a_pause_of_the_gateway_do_not_shorten_a_deadline() {
    let mut aircraft = start_aircraft(0);
    aircraft.pause_process(Process::GATEWAY, 700 * FRAME_NS - MILLISECOND_NS);
    aircraft.run_frames(50);
    aircraft.drop_packets(|packet| packet.involves_process(Process::GATEWAY));
    aircraft.run_frames(650);
    aircraft.submit_command("cut", CUT_FUEL_VALVE, None, 10_000);
    aircraft.clear_filters();
    aircraft.wait_for_state("cut", CommandState::Executed, 50);
}

#[test]
fn p2_command_behind_a_dead_actuator_executes_although_its_predecessor_expires_before_its_turn() {
    for (round_trip_frames, action) in [(0, SET_HEADING), (15, SET_HEADING), (0, RESTART_ENGINE), (15, RESTART_ENGINE)]
    {
        let (mut aircraft, value) = (start_aircraft(round_trip_frames), action.is_repeatable().then_some(90.0));
        aircraft.kill_process(Process::CARGO);
        submit_actions(&mut aircraft, &[RELEASE_CARGO, RESTART_ENGINE, SET_HEADING, RELEASE_CARGO]);
        aircraft.submit_command("short", action, value, 1000);
        aircraft.submit_command("long", action, value, 10_000);
        aircraft.submit_command("cut", CUT_FUEL_VALVE, None, 10_000);
        aircraft.wait_for_state("cut", CommandState::Executed, MAX_WAIT_FRAMES + round_trip_frames);
        assert!(aircraft.history.list_executed_ids().contains(&"long"), "{action}, {round_trip_frames}");
    }
}

#[test]
fn p2_command_of_an_answering_device_keeps_its_time_to_live_unless_a_fuel_cut_waits() {
    for round_trip_frames in [0, 15, 60] {
        let mut aircraft = start_aircraft(round_trip_frames);
        aircraft.kill_process(Process::CARGO);
        submit_actions(&mut aircraft, &[RELEASE_CARGO, RESTART_ENGINE, RELEASE_CARGO, SET_HEADING]);
        aircraft.run_frames(75);
        aircraft.pause_process(Process::ENGINE, 60 * FRAME_NS);
        aircraft.wait_for_state("3", CommandState::Executed, 400);
        assert_eq!(aircraft.history.list_executed_ids(), ["1", "3"], "round_trip_frames {round_trip_frames}");
    }
}

/// Bug 1007. The channels' tables hold 512 commands.
#[test]
fn p2_fuel_cut_executes_after_hundreds_of_commands_have_expired_behind_it() {
    for actions in [&[CUT_FUEL_VALVE][..], &OTHER_ACTIONS] {
        let mut aircraft = start_aircraft(0);
        aircraft.drop_packets(|packet| matches!(packet.message, Message::CommandDelivery(_)));
        aircraft.submit_command("first", CUT_FUEL_VALVE, None, 120_000);
        for (index, &action) in actions.iter().cycle().take(600).enumerate() {
            aircraft.submit_command(&index.to_string(), action, action.is_repeatable().then_some(90.0), 200);
            aircraft.run_frames(2);
        }
        aircraft.run_frames(25);
        aircraft.clear_filters();
        aircraft.submit_command("last", CUT_FUEL_VALVE, None, 10_000);
        aircraft.wait_for_state("last", CommandState::Executed, 50);
        assert_eq!(aircraft.history.list_executed_ids(), ["first", "last"]);
    }
}

/// Bug 1038. The last three commands take reserved slots.
#[test]
fn p3_dead_actuator_adds_at_most_2_s_behind_a_full_queue() {
    let actions = [&[RELEASE_CARGO][..], &[SET_HEADING; 63], &[RESTART_ENGINE, RELEASE_CARGO]].concat();
    let [baseline_frames, wait_frames] = [Vec::new(), list_kills(&[RELEASE_CARGO])]
        .map(|faults| Case { faults, actions: actions.clone(), ..Case::default() }.measure_wait_frames());
    assert!(wait_frames <= baseline_frames + 100, "wait_frames {wait_frames}, baseline_frames {baseline_frames}");
}

/// Bug 1039.
#[test]
fn p3_setpoint_passes_a_dead_actuator_that_holds_every_shared_slot() {
    let mut aircraft = start_aircraft(0);
    aircraft.pause_process(Process::ENGINE, HOUR_NS);
    submit_actions(&mut aircraft, &[RESTART_ENGINE; gerrow_uplink::MAX_OPEN_COMMANDS]);
    aircraft.submit_command("turn", SET_HEADING, Some(100.0), 10_000);
    aircraft.wait_for_state("turn", CommandState::Executed, 100);
}

/// Bug 770. The third lane still answers the gateway, and each delivery takes two frames, as on saturated cores.
#[test]
fn p2_slow_actuator_gets_its_execution_window_behind_the_setpoints_of_a_surface_with_one_lane_left() {
    let mut aircraft = start_aircraft(0);
    Process::LANES[..2].iter().for_each(|&lane| aircraft.kill_process(lane));
    aircraft.pause_process(Process::CARGO, 20 * FRAME_NS);
    aircraft.rewrite_packets(|packet| {
        packet.delay_ns += i64::from(matches!(packet.message, Message::CommandDelivery(_))) * 2 * FRAME_NS;
    });
    submit_actions(&mut aircraft, &[RELEASE_CARGO, SET_HEADING, RESTART_ENGINE, SET_HEADING, RESTART_ENGINE]);
    aircraft.submit_command("cut", CUT_FUEL_VALVE, None, 10_000);
    aircraft.wait_for_state("cut", CommandState::Executed, MAX_WAIT_FRAMES);
    assert_eq!(aircraft.history.list_executed_ids(), ["0", "2", "4", "cut"]);
}

/// Bug 930.
#[test]
fn p3_waits_of_several_fuel_cuts_behind_dead_actuators_do_not_add_up() {
    for round_trip_frames in [0, 30, MAX_ROUND_TRIP_FRAMES] {
        for dead_actions in [[SET_HEADING; 2], [RELEASE_CARGO; 2], [RELEASE_CARGO, SET_HEADING]] {
            let [first, second] = dead_actions;
            let actions = vec![first, CUT_FUEL_VALVE, second, CUT_FUEL_VALVE, first, RESTART_ENGINE, second];
            Case { round_trip_frames, faults: list_kills(&dead_actions), actions, ..Case::default() }.check_wait();
        }
    }
}

/// Bug 1301.
#[test]
fn p3_cancelled_command_between_those_of_a_dead_actuator_adds_no_wait() {
    for (cancelled_action, gap_frames) in
        [SET_HEADING, RESTART_ENGINE].into_iter().flat_map(|action| [1, 3, 10].map(|gap| (action, gap)))
    {
        let faults = vec![(RELEASE_CARGO.get_actuator(), ActuatorFault::Paused, 0)];
        let actions = vec![RELEASE_CARGO, cancelled_action, RELEASE_CARGO];
        Case { faults, actions, cancelled_index: Some(1), gap_frames, ..Case::default() }.check_wait();
    }
}

/// Each delivery takes three of the five frames in which its command may execute.
#[test]
#[should_panic(expected = "bug 770: a command of a working actuator is lost")]
fn p2_slow_actuator_loses_no_command_between_a_stall_and_a_fuel_cut() {
    for is_cargo_dead in [false, true] {
        let mut aircraft = start_aircraft(0);
        if is_cargo_dead {
            aircraft.kill_process(Process::CARGO);
        }
        aircraft.rewrite_packets(|packet| {
            packet.delay_ns += i64::from(matches!(packet.message, Message::CommandDelivery(_))) * 3 * FRAME_NS;
        });
        let actions = [&[RELEASE_CARGO][..], &[RESTART_ENGINE; 8]].concat();
        submit_actions(&mut aircraft, &actions);
        aircraft.submit_command("cut", CUT_FUEL_VALVE, None, 10_000);
        aircraft.wait_for_state("cut", CommandState::Executed, 500);
        let is_complete = aircraft.history.list_executed_ids().len() == actions.len() + usize::from(!is_cargo_dead);
        assert!(is_complete || is_cargo_dead, "a command is lost without a stall");
        assert!(is_complete, "bug 770: a command of a working actuator is lost");
    }
}

#[test]
#[should_panic(expected = "bug 936: the fuel cut has waited for")]
fn p3_setpoints_of_a_working_surface_keep_a_fuel_cut_within_its_bound() {
    let actions = [&[RELEASE_CARGO][..], &[SET_HEADING; 62]].concat();
    let wait_frames = Case { faults: list_kills(&[RELEASE_CARGO]), actions, ..Case::default() }.measure_wait_frames();
    assert!(wait_frames <= MAX_WAIT_FRAMES, "bug 936: the fuel cut has waited for {wait_frames} frames");
}
