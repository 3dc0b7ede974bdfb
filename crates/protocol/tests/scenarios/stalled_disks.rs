//! P2 and P3 while a device's disk is stalled: no effect waits for it, and every outcome follows once it works.

use gerrow_record::{CommandState, FRAME_NS, Process, reference};

use crate::harness::*;

/// Well above the 64 outcomes that a device keeps.
const COMMAND_COUNT: u16 = 80;
const STALL_FRAMES: u64 = 700;

fn stall_disks(aircraft: &mut Aircraft) {
    aircraft.world.devices.surface_host.fsync_ns = STALL_FRAMES as i64 * FRAME_NS;
}

/// Bug 607.
#[test]
fn p2_every_command_is_executed_once_a_stalled_disk_recovers_also_after_a_failover() {
    for action in [reference::SET_ALTITUDE, reference::CUT_FUEL_VALVE] {
        let mut aircraft = Aircraft::start_with_replicas();
        stall_disks(&mut aircraft);
        for index in 0..COMMAND_COUNT {
            let value = action.is_repeatable().then_some(f32::from(3000 + index));
            aircraft.submit_command(&index.to_string(), action, value, 10_000);
            aircraft.run_frames(5);
        }
        aircraft.run_frames(150);
        for record in &aircraft.history.journal {
            assert_eq!(record.state, CommandState::Unknown);
            assert!(record.reason.as_ref().unwrap().starts_with("it took effect in frame"), "{record:?}");
        }
        aircraft.restart_process(Process::GATEWAY, Disk::Keep);
        aircraft.world.devices.surface_host.fsync_ns = MILLISECOND_NS;
        aircraft.wait_until(STALL_FRAMES / 2, |aircraft| {
            aircraft.history.journal.iter().all(|record| record.state == CommandState::Executed)
        });
        assert_eq!(aircraft.history.executed_ids, aircraft.history.submitted_ids);
    }
}

/// Bug 490.
#[test]
fn p3_fuel_cut_does_not_wait_for_the_sync_of_its_predecessor() {
    for action in [reference::SET_ALTITUDE, reference::CUT_FUEL_VALVE] {
        let mut aircraft = Aircraft::start_with_lanes();
        stall_disks(&mut aircraft);
        aircraft.submit_command("first", action, action.is_repeatable().then_some(3100.0), 10_000);
        aircraft.submit_command("cut", reference::CUT_FUEL_VALVE, None, 10_000);
        aircraft.wait_until(5, |aircraft| aircraft.history.list_executed_ids().contains(&"cut"));
        assert!(!aircraft.history.get_state("first").unwrap().is_final());
    }
}

/// Bug 490.
#[test]
fn p2_starting_gateway_reads_the_marks_and_commands_while_the_disks_are_stalled() {
    for action in [reference::SET_ALTITUDE, reference::CUT_FUEL_VALVE] {
        let (mut aircraft, value) = (Aircraft::start_flying(), action.is_repeatable().then_some(3100.0));
        stall_disks(&mut aircraft);
        aircraft.submit_command("first", action, value, 10_000);
        aircraft.run_frames(5);
        aircraft.restart_process(Process::GATEWAY, Disk::Empty);
        aircraft.wait_until(150, |aircraft| aircraft.find_gap(action.get_actuator()).is_none());
        aircraft.submit_command("second", action, value, 10_000);
        aircraft.run_frames(25);
        assert!(aircraft.history.find_record("second").unwrap().executed_frame.is_some());
    }
}
