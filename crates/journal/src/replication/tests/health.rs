//! Which replica leads when disks fail or a replica returns, and what each reports.

use super::*;

const SECOND_NS: i64 = 1000 * MILLISECOND_NS;

impl Simulation {
    pub(super) fn run_for_seconds(&mut self, duration_s: i64) {
        (0..duration_s * SECOND_NS / STEP_NS).for_each(|_| self.run_step());
    }

    pub(super) fn get_replica(&self, index: usize) -> &Replica {
        self.hosts[index].replica.as_ref().unwrap()
    }

    /// Returns the leader, and then the other two.
    pub(super) fn find_roles(&self) -> [usize; 3] {
        [0, 1, 2].map(|offset| (self.find_leader().unwrap() + offset) % 3)
    }

    #[track_caller]
    fn assert_progress(&mut self, index: usize) {
        let value_count = self.hosts[index].disk.values.len();
        self.run_for_seconds(1);
        assert!(self.hosts[index].disk.values.len() > value_count, "replica {index} applies nothing");
    }
}

/// P2.
#[test]
fn history_survives_slow_and_stalled_disks() {
    run_seeds(true, true);
    run_seeds(false, true);
}

#[test]
fn entries_that_a_full_disk_keeps_in_memory_block_no_election() {
    for seed in 0..20 {
        let mut simulation = Simulation::new(seed, true);
        let [leader, follower, other] = simulation.find_roles();
        simulation.hosts[leader].sync_delay_ns = i64::MAX;
        [follower, other].into_iter().for_each(|index| simulation.stop_host(index, false));
        simulation.run_for_up_to(2000);
        [follower, other].into_iter().for_each(|index| simulation.start_host(index));
        simulation.run_for_seconds(4);
        simulation.assert_progress(follower);
    }
}

#[test]
fn leader_with_a_slow_disk_yields_only_to_a_faster_one() {
    for (follower_delay_ms, is_replaced) in [(0, true), (600, false)] {
        let mut simulation = Simulation { is_idle: true, ..Simulation::new(1, true) };
        let [leader, follower, _] = simulation.find_roles();
        let term = simulation.get_replica(leader).get_term();
        simulation.hosts.iter_mut().for_each(|host| host.sync_delay_ns = follower_delay_ms * MILLISECOND_NS);
        simulation.hosts[leader].sync_delay_ns = 800 * MILLISECOND_NS;
        simulation.run_for_seconds(20);
        assert_eq!(simulation.find_leader().unwrap() != leader, is_replaced);
        assert_eq!(simulation.get_replica(follower).get_term() > term, is_replaced);
    }
}

#[test]
fn follower_with_a_hung_disk_queues_a_bounded_number_of_writes_and_later_catches_up() {
    let mut simulation = Simulation::new(1, true);
    let [leader, follower, _] = simulation.find_roles();
    simulation.hosts[follower].sync_delay_ns = i64::MAX;
    simulation.run_for_seconds(2);
    let job_count = simulation.hosts[follower].jobs.len();
    simulation.run_for_seconds(20);
    assert_eq!(simulation.hosts[follower].jobs.len(), job_count);
    simulation.assert_progress(leader);
    simulation.end_faults();
    simulation.assert_progress(follower);
}

#[test]
fn idle_group_reports_a_hung_disk_and_a_stopped_replica() {
    let mut simulation = Simulation { is_idle: true, ..Simulation::new(1, true) };
    let [leader, follower, other] = simulation.find_roles();
    simulation.run_for_seconds(1);
    let get_health = |simulation: &Simulation| simulation.get_replica(leader).list_health(simulation.now_ns)[follower];
    assert_eq!(get_health(&simulation), ReplicaHealth::Healthy);
    simulation.hosts[follower].sync_delay_ns = i64::MAX;
    simulation.run_for_seconds(3);
    assert_eq!(get_health(&simulation), ReplicaHealth::DiskStalled);
    simulation.stop_host(follower, false);
    simulation.run_for_seconds(2);
    assert_eq!(get_health(&simulation), ReplicaHealth::Unreachable);
    assert_eq!(simulation.get_replica(other).list_health(simulation.now_ns)[leader], ReplicaHealth::Healthy);
}

#[test]
fn replica_that_restarts_behind_a_partition_does_not_depose_the_leader() {
    for (seed, cut_roles) in (0..30).zip([&[0][..], &[2], &[0, 2]].into_iter().cycle()) {
        let mut simulation = Simulation::new(seed, true);
        let roles @ [leader, follower, _] = simulation.find_roles();
        simulation.run_for_seconds(1);
        let term = simulation.get_replica(leader).get_term();
        for &role in cut_roles {
            (simulation.is_cut[follower][roles[role]], simulation.is_cut[roles[role]][follower]) = (true, true);
        }
        simulation.start_host(follower);
        simulation.run_for_seconds(5);
        simulation.end_faults();
        simulation.assert_progress(follower);
        assert_eq!((simulation.find_leader(), simulation.get_replica(leader).get_term()), (Some(leader), term));
    }
}
