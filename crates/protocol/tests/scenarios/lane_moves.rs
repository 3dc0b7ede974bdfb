//! A lane's move to another host. The packets keep their keys, so a filter stands for a key that a peer lacks.

use gerrow_protocol::keys::KeyUpdate;
use gerrow_protocol::message::{CertifiedRecord, FrameRecord, LaneState, Lock, Message};
use gerrow_record::{CommandState, Digest, Event, Process, Topology};

use crate::harness::*;

const LANES: [Process; 3] = Process::LANES;

/// Gives `lane` the configuration in which the lanes have `lane_versions`.
fn deliver_configuration(aircraft: &mut Aircraft, lane: Process, lane_versions: [u64; 3]) {
    let (mut keys, mut update) = (get_topology_keys(Topology::THREE_LANES, lane).clone(), KeyUpdate::default());
    LANES.iter().zip(lane_versions).for_each(|(lane, version)| update.slot_versions[lane.get_index()] = version);
    keys.apply_update(update);
    aircraft.world.replace_keys(keys);
}

fn cut_link(aircraft: &mut Aircraft, ends: [Process; 2]) {
    aircraft.drop_packets(move |packet| ends.contains(&packet.sender) && ends.contains(&packet.receiver));
}

fn count_tokens(aircraft: &Aircraft, lane: Process) -> usize {
    aircraft
        .history
        .events
        .iter()
        .filter(|(process, event)| *process == lane && matches!(event, Event::Fenced { .. }))
        .count()
}

#[test]
fn p4_move_costs_no_frame_in_any_order_of_its_hosts() {
    let (mut aircraft, mut lane_versions) = (Aircraft::start_with_lanes(), [0; 3]);
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    let cases = (0..3).flat_map(|moved| orders.map(|order| (moved, order)));
    for (version, (moved, order)) in (1..).zip(cases) {
        lane_versions[moved] = version;
        for (position, index) in order.into_iter().enumerate() {
            if index == moved {
                aircraft.kill_process(LANES[index]);
            }
            deliver_configuration(&mut aircraft, LANES[index], lane_versions);
            if index == moved {
                aircraft.restart_process(LANES[index], Disk::Empty);
            }
            aircraft.clear_filters();
            let has_version = |index| order[..=position].contains(&index);
            for peer in (0..3).filter(|&peer| has_version(peer) != has_version(moved)) {
                cut_link(&mut aircraft, [LANES[peer], LANES[moved]]);
            }
            let id = format!("{version}-{position}");
            aircraft.set_altitude(&id, 3000.0 + version as f32);
            assert_eq!(aircraft.run_frames(20), 0, "lane {moved} moves, after {:?}", &order[..=position]);
            aircraft.wait_for_state(&id, CommandState::Executed, 1);
        }
        // Only the new lane can complete a majority now.
        aircraft.kill_process(LANES[(moved + 1) % 3]);
        assert_eq!(aircraft.run_frames(5), 0);
        aircraft.start_all();
    }
}

#[test]
fn p1_move_ends_without_a_dead_lane_which_gets_no_token_until_it_has_the_configuration() {
    let mut aircraft = Aircraft::start_with_lanes();
    let [dead, staying, moved] = LANES;
    [dead, moved].into_iter().for_each(|lane| aircraft.kill_process(lane));
    [staying, moved].into_iter().for_each(|lane| deliver_configuration(&mut aircraft, lane, [0, 0, 1]));
    aircraft.restart_process(moved, Disk::Empty);
    aircraft.wait_until(15, |aircraft| aircraft.is_flying());

    aircraft.history.events.clear();
    cut_link(&mut aircraft, [dead, moved]);
    aircraft.restart_process(dead, Disk::Keep);
    assert_eq!((aircraft.run_frames(20), count_tokens(&aircraft, dead)), (0, 0));
    aircraft.clear_filters();
    deliver_configuration(&mut aircraft, dead, [0, 0, 1]);
    assert_eq!((aircraft.run_frames(10), count_tokens(&aircraft, dead)), (0, 1));
    aircraft.kill_process(staying);
    assert_eq!(aircraft.run_frames(10), 0);
}

#[test]
fn p1_lock_of_a_lane_that_has_missed_a_move_is_not_taken() {
    let mut aircraft = Aircraft::start_with_lanes();
    let [stale, staying, moved] = LANES;
    [stale, moved].into_iter().for_each(|lane| aircraft.kill_process(lane));
    [staying, moved].into_iter().for_each(|lane| deliver_configuration(&mut aircraft, lane, [0, 0, 1]));
    aircraft.restart_process(moved, Disk::Empty);
    aircraft.run_frames(30);

    let applied = aircraft.get_applied_record();
    let record = FrameRecord { frame: applied.frame + 2, ..applied };
    let lock = Lock::Chosen(CertifiedRecord { record, digest: Digest([7; 16]), controller: 0 });
    let state = LaneState { lock, has_accepted_lock: true, ..LaneState::default() };
    aircraft.send_message(stale, staying, Message::LaneState(Box::new(state)));
    assert_eq!(aircraft.run_frames(10), 0);
}
