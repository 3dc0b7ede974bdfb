//! What the onboard processes observe and report in their heartbeats.

use std::cell::RefCell;
use std::rc::Rc;

use gerrow_harness::DeviceMessage;
use gerrow_protocol::config::BootId;
use gerrow_protocol::message::ObservedChange::{
    Booted, Entered, Left, MissedFrames, Omitted, SurfaceReported, SurfaceRestarted,
};
use gerrow_protocol::message::{Condition, Message, ObservedChange, SurfaceMode};
use gerrow_record::{Process, Topology};
use gerrow_uplink::Health;

use crate::harness::*;

/// The observer, the subject and the change.
type Reports = Rc<RefCell<Vec<(Process, Process, ObservedChange)>>>;

fn collect_reports(aircraft: &mut Aircraft) -> Reports {
    let reports = Reports::default();
    let filter_reports = Rc::clone(&reports);
    aircraft.rewrite_packets(move |packet| {
        if let Message::Heartbeat(heartbeat) = &packet.message
            && packet.involves_process(Process::GATEWAY)
        {
            let observations = heartbeat.observations.observations.iter();
            filter_reports.borrow_mut().extend(observations.map(|entry| (packet.sender, entry.subject, entry.change)));
        }
    });
    reports
}

fn list_surface_modes(reports: &Reports, lane: Process) -> Vec<SurfaceMode> {
    let get_mode = |&(observer, _, change): &_| match change {
        SurfaceReported(_, mode) if observer == lane => Some(mode),
        _ => None,
    };
    reports.borrow().iter().filter_map(get_mode).collect()
}

fn request_all_observations(aircraft: &mut Aircraft, process: Process) {
    let boot = aircraft.call_gateway(|uplink, _| uplink.get_heartbeat(process).unwrap().boot);
    aircraft.send_message(Process::GATEWAY, process, Message::ObservationRequest { boot, first_index: 0 });
}

#[test]
fn normal_flight_reports_only_the_boots_and_the_first_output() {
    let mut aircraft = Aircraft::new_stopped();
    let reports = collect_reports(&mut aircraft);
    aircraft.start_all();
    aircraft.run_frames(1500);
    aircraft.pause_process(CHANNEL_A, 30 * MILLISECOND_NS);
    aircraft.run_frames(100);
    assert_eq!(list_surface_modes(&reports, Process::SURFACES), [SurfaceMode::Flying]);
    let mut reports = reports.take();
    reports.retain(|report| !matches!(report.2, SurfaceReported(..)));
    assert!(
        reports.iter().all(|(observer, subject, change)| observer == subject && matches!(change, Booted(_))),
        "{reports:?}"
    );
    assert_eq!(reports.len(), Topology::ONE_LANE.iter_onboard().count());
}

#[test]
fn safe_state_and_its_cause_are_repeated_on_request() {
    for mut aircraft in [Aircraft::start_flying(), Aircraft::start_with_lanes()] {
        aircraft.drop_packets(|packet| packet.involves_process(Process::GATEWAY));
        aircraft.kill_process(CHANNEL_A);
        aircraft.pause_process(CHANNEL_B, 150 * MILLISECOND_NS);
        aircraft.run_frames(30);
        aircraft.restart_process(CHANNEL_A, Disk::Empty);
        aircraft.run_frames(200);
        aircraft.clear_filters();
        aircraft.run_frames(100);

        let reports = collect_reports(&mut aircraft);
        let [lane, controller] = [Process::SURFACES, Process::CONTROLLERS[1]];
        [lane, controller].into_iter().for_each(|process| request_all_observations(&mut aircraft, process));
        aircraft.run_frames(50);
        assert_eq!(list_surface_modes(&reports, lane), [SurfaceMode::Flying, SurfaceMode::Safe, SurfaceMode::Flying]);
        let reports = reports.take();
        for expected in [
            (controller, CHANNEL_A, Entered(Condition::Silent)),
            (controller, CHANNEL_B, Entered(Condition::Silent)),
            (controller, CHANNEL_B, Left(Condition::Silent)),
        ] {
            assert!(reports.contains(&expected), "{expected:?} is not in {reports:?}");
        }
        assert!(reports.iter().any(|report| matches!(report, (_, CHANNEL_A, Booted(_)))));
        assert!(reports.iter().any(|report| matches!(report, (_, _, MissedFrames { count: 5..=12, .. }))));
        assert!(reports.iter().all(|&(_, subject, _)| subject != CHANNEL_C), "{reports:?}");
    }
}

#[test]
fn liar_that_claims_many_boots_evicts_no_observation() {
    let mut aircraft = Aircraft::start_flying();
    let controller = Process::CONTROLLERS[0];
    for nonce in 0..1000_u64 {
        aircraft.send_message(CHANNEL_A, controller, Message::ClockProbe { nonce, boot: BootId(nonce.to_le_bytes()) });
        aircraft.run_frames(1);
    }
    aircraft.run_frames(50);
    let reports = collect_reports(&mut aircraft);
    request_all_observations(&mut aircraft, controller);
    aircraft.run_frames(400);
    assert!(reports.take().iter().any(|&(observer, subject, _)| (observer, subject) == (controller, controller)));
}

#[test]
fn each_silence_and_restart_beyond_the_rate_limit_is_counted() {
    const FAULT_COUNT: u32 = 40;
    let (mut aircraft, sensor) = (Aircraft::start_flying(), Process::SENSORS[0]);
    let reports = collect_reports(&mut aircraft);
    for _ in 0..FAULT_COUNT {
        aircraft.pause_process(sensor, 200 * MILLISECOND_NS);
        aircraft.kill_process(Process::CARGO);
        aircraft.restart_process(Process::CARGO, Disk::Keep);
        aircraft.run_frames(20);
    }
    aircraft.run_frames(600);
    let reports = reports.take();
    for subject in [sensor, Process::CARGO] {
        let changes = reports.iter().filter(|report| (report.0, report.1) == (CHANNEL_A, subject));
        let counts = changes.map(|report| match report.2 {
            Booted(_) | Entered(Condition::Silent) => 1,
            Omitted { count } => count,
            _ => 0,
        });
        assert_eq!(counts.sum::<u32>(), FAULT_COUNT, "{subject}");
    }
}

#[test]
fn controllers_report_each_silence_of_an_actuator_that_the_gateway_would() {
    let mut aircraft = Aircraft::start_flying();
    let reports = collect_reports(&mut aircraft);
    for pause_ms in [1500, 3000, 3000] {
        aircraft.pause_process(Process::FUEL, pause_ms * MILLISECOND_NS);
        aircraft.run_frames(200);
    }
    for controller in Process::CONTROLLERS {
        let reports = reports.borrow();
        let changes = reports.iter().filter(|report| (report.0, report.1) == (controller, Process::FUEL));
        let expected = [Entered(Condition::Silent), Left(Condition::Silent)].repeat(2);
        assert_eq!(Vec::from_iter(changes.map(|report| report.2)), expected, "{controller}");
    }
}

fn list_faulty_processes(aircraft: &mut Aircraft) -> Vec<Process> {
    let processes = aircraft.get_status().processes.into_iter();
    processes.filter(|status| status.health == Health::Faulty).map(|status| status.process).collect()
}

#[test]
fn processes_that_reach_only_the_gateway_and_each_other_are_faulty() {
    for isolated in [[Process::CONTROLLERS[1], Process::LANES[1]], [CHANNEL_C, Process::FUEL]] {
        let mut aircraft = Aircraft::start_with_lanes();
        aircraft.drop_packets(move |packet| {
            isolated.contains(&packet.sender) != isolated.contains(&packet.receiver)
                && !packet.involves_process(Process::GATEWAY)
        });
        aircraft.run_frames(1350);
        assert_eq!(list_faulty_processes(&mut aircraft), isolated);
        aircraft.clear_filters();
        aircraft.run_frames(500);
        assert_eq!(list_faulty_processes(&mut aircraft), []);
    }
}

#[test]
fn processes_that_receive_nothing_from_the_bus_are_faulty() {
    for isolated in [[Process::CONTROLLERS[1], Process::LANES[1]], [CHANNEL_C, Process::FUEL]] {
        let mut aircraft = Aircraft::start_with_lanes();
        aircraft.drop_packets(move |packet| {
            isolated.contains(&packet.receiver)
                && !isolated.contains(&packet.sender)
                && !packet.involves_process(Process::GATEWAY)
        });
        aircraft.run_frames(1350);
        assert_eq!(list_faulty_processes(&mut aircraft), isolated);
        aircraft.clear_filters();
        aircraft.run_frames(500);
        assert_eq!(list_faulty_processes(&mut aircraft), []);
    }
}

#[test]
fn actuator_is_faulty_if_partitioned_from_both_controllers_in_either_direction() {
    for (controller_count, is_inbound) in [(1, false), (1, true), (2, false), (2, true)] {
        let mut aircraft = Aircraft::start_with_lanes();
        aircraft.drop_packets(move |packet| {
            let (actuator, peer) =
                if is_inbound { (packet.receiver, packet.sender) } else { (packet.sender, packet.receiver) };
            actuator == Process::FUEL && Process::CONTROLLERS[..controller_count].contains(&peer)
        });
        aircraft.run_frames(1350);
        let expected = Vec::from_iter((controller_count == 2).then_some(Process::FUEL));
        assert_eq!(list_faulty_processes(&mut aircraft), expected, "is_inbound {is_inbound}");
    }
}

#[test]
fn controllers_that_return_after_a_long_outage_make_no_discrete_actuator_faulty() {
    let mut aircraft = Aircraft::start_with_lanes();
    aircraft.drop_packets(|packet| Process::CONTROLLERS.into_iter().any(|process| packet.involves_process(process)));
    aircraft.run_frames(1350);
    aircraft.clear_filters();
    for step_index in 0..150 {
        aircraft.run_frames(5);
        assert!(!list_faulty_processes(&mut aircraft).contains(&Process::FUEL), "step_index {step_index}");
    }
}

#[test]
fn stopped_actuator_is_never_shown_as_partitioned() {
    use gerrow_uplink::Health;

    let mut aircraft = Aircraft::start_flying();
    aircraft.rewrite_packets(|packet| {
        packet.delay_ns +=
            i64::from((packet.sender, packet.receiver) == (Process::CARGO, Process::GATEWAY)) * 600_000_000;
    });
    aircraft.run_frames(200);
    aircraft.kill_process(Process::CARGO);
    aircraft.wait_until(200, |aircraft| {
        let health = aircraft.get_status().processes.iter().find(|own| own.process == Process::CARGO).unwrap().health;
        assert_ne!(health, Health::Faulty);
        health == Health::Silent
    });
}

#[test]
fn isolated_lane_reports_only_an_epoch_that_the_surface_has_begun() {
    for is_real in [false, true] {
        let (mut aircraft, lane) = (Aircraft::start_with_lanes(), Process::LANES[2]);
        aircraft.run_frames(50);
        let reports = collect_reports(&mut aircraft);
        aircraft
            .drop_packets(move |packet| packet.involves_process(lane) && !packet.involves_process(Process::GATEWAY));
        aircraft.device_filter = Box::new(move |message| match message {
            DeviceMessage::SurfaceReport(receiver, _) if *receiver == lane => vec![],
            _ => vec![0],
        });
        if is_real {
            aircraft.pause_process(Process::LANES[0], 500 * MILLISECOND_NS);
        }
        aircraft.run_frames(100);
        assert!(reports.borrow().contains(&(lane, lane, Entered(Condition::SurfaceUnreachable))));
        assert_eq!(list_surface_modes(&reports, lane), []);
        aircraft.clear_filters();
        aircraft.device_filter = Box::new(|_| vec![0]);
        let reports = collect_reports(&mut aircraft);
        aircraft.run_frames(50);
        assert_eq!(list_surface_modes(&reports, lane), Vec::from_iter(is_real.then_some(SurfaceMode::Flying)));
        assert!(reports.borrow().contains(&(lane, lane, Left(Condition::SurfaceUnreachable))));
    }
}

#[test]
fn lanes_report_the_surface_s_restart_and_not_their_own_as_one() {
    for (restarts_surface, restarts_lanes) in [(true, false), (false, true), (true, true)] {
        let mut aircraft = Aircraft::start_with_lanes();
        aircraft.set_altitude("stored", 3500.0);
        aircraft.run_frames(50);
        let reports = collect_reports(&mut aircraft);
        if restarts_surface {
            aircraft.world.stop_surface();
            aircraft.world.start_surface(gerrow_harness::SurfaceRestart::Killed);
        }
        for lane in Process::LANES.into_iter().filter(|_| restarts_lanes) {
            aircraft.kill_process(lane);
            aircraft.restart_process(lane, Disk::Keep);
        }
        aircraft.run_frames(100);
        let report_count = reports.take().iter().filter(|report| matches!(report.2, SurfaceRestarted(_))).count();
        assert_eq!(report_count, if restarts_surface { 3 } else { 0 }, "restarts_lanes {restarts_lanes}");
    }
}

#[test]
fn controllers_that_resume_around_a_start_of_the_gateway_make_no_process_faulty() {
    // The phase of the clock rounds varies with `pause_frames`.
    for (pause_frames, start_offset_frames) in
        [1400, 1550, 1700].into_iter().flat_map(|count| [(count, -150), (count, 50)])
    {
        let mut aircraft = Aircraft::start_with_lanes();
        for controller in Process::CONTROLLERS {
            aircraft.pause_process(controller, pause_frames * 20 * MILLISECOND_NS);
        }
        aircraft.run_frames((pause_frames + start_offset_frames) as u64);
        aircraft.kill_process(Process::GATEWAY);
        aircraft.restart_process(Process::GATEWAY, Disk::Keep);
        for _ in 0..130 {
            aircraft.run_frames(5);
            assert_eq!(
                list_faulty_processes(&mut aircraft),
                [],
                "pause_frames {pause_frames}, offset {start_offset_frames}"
            );
        }
    }
}

#[test]
fn sensor_without_samples_has_one_silence_although_it_answers_probes() {
    let (mut aircraft, sensor) = (Aircraft::start_flying(), Process::SENSORS[0]);
    let reports = collect_reports(&mut aircraft);
    let end_frame = aircraft.get_frame() + 1250;
    aircraft.drop_packets(move |packet| {
        packet.sender == sensor && matches!(&packet.message, Message::Sample(sample) if sample.frame < end_frame)
    });
    aircraft.run_frames(1300);
    let reports = reports.take().into_iter().filter(|report| (report.0, report.1) == (CHANNEL_A, sensor));
    assert_eq!(Vec::from_iter(reports.map(|report| report.2)), [Entered(Condition::Silent), Left(Condition::Silent)]);
}

#[test]
fn lane_that_has_missed_a_safe_state_reports_no_current_one() {
    let (mut aircraft, lane) = (Aircraft::start_with_lanes(), Process::LANES[2]);
    aircraft.run_frames(50);
    let reports = collect_reports(&mut aircraft);
    aircraft.device_filter = Box::new(move |message| match message {
        DeviceMessage::SurfaceReport(receiver, _) if *receiver == lane => vec![],
        _ => vec![0],
    });
    aircraft.run_frames(2);
    aircraft.pause_process(lane, 2000 * MILLISECOND_NS);
    aircraft.pause_process(Process::LANES[0], 500 * MILLISECOND_NS);
    aircraft.run_frames(150);
    aircraft.device_filter = Box::new(|_| vec![0]);
    assert_eq!(aircraft.run_frames(50), 0);
    assert_eq!(list_surface_modes(&reports, lane), [SurfaceMode::Flying]);
}
