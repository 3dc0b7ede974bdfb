//! P2 under a load in which old IDs are retried at any later time, while one machine after another loses its disks.

use std::collections::BTreeMap;

use gerrow_record::{CommandAction, CommandId, CommandState, FRAME_NS, Process};
use gerrow_uplink::ChainWrite;

use crate::harness::*;

/// Each seed is a flight of about 2 minutes. `GERROW_LOAD_SEEDS` sets another count.
const DEFAULT_SEED_COUNT: u64 = 4;
const FAULT_COUNT: usize = 24;

/// The first machine has every copy of a release's ID but one.
const MACHINES: [&[Process]; 5] = [
    &[Process::GATEWAY, Process::CONTROLLERS[0], Process::CARGO, Process::LANES[0]],
    &[Process::CONTROLLERS[1], Process::FUEL, Process::LANES[1]],
    &[CHANNEL_A, Process::SENSORS[0], Process::ENGINE, Process::LANES[2]],
    &[CHANNEL_B, Process::SENSORS[1]],
    &[Process::GATEWAY],
];

struct Flight {
    aircraft: Aircraft,
    random_counter: u64,
    id_count: u64,
    /// The first final state that a client could see for each ID.
    outcomes: BTreeMap<CommandId, CommandState>,
    journal_backups: Vec<Vec<ChainWrite>>,
}

impl Flight {
    fn draw_below(&mut self, end: u64) -> u64 {
        self.random_counter += 1;
        hash_integer(self.random_counter) % end
    }

    fn submit_numbered(&mut self, number: u64) {
        let action = Vec::from_iter(CommandAction::iter_all())
            [hash_integer(number) as usize % CommandAction::iter_all().count()];
        let ttl_ms = [100, 1500, 10_000][number as usize % 3];
        self.aircraft.submit_command(&number.to_string(), action, action.is_repeatable().then_some(150.0), ttl_ms);
    }

    fn run_frame(&mut self) {
        self.aircraft.run_frames(1);
        self.aircraft.traffic.clear();
        for record in self.aircraft.history.journal.iter().filter(|record| record.state.is_final()) {
            let first = self.outcomes.entry(record.spec.id.clone()).or_insert(record.state);
            assert_eq!(*first == CommandState::Executed, record.state == CommandState::Executed, "{record:?}");
        }
    }

    fn run_under_load(&mut self, frame_count: u64) {
        for _ in 0..frame_count {
            match self.draw_below(25) {
                0 => (0..=self.draw_below(3)).for_each(|_| {
                    self.id_count += 1;
                    self.submit_numbered(self.id_count);
                }),
                1 => {
                    let age_limit = [8, self.id_count + 1][self.draw_below(2) as usize];
                    let number = self.id_count.saturating_sub(self.draw_below(age_limit));
                    self.submit_numbered(number);
                }
                _ => {}
            }
            self.run_frame();
        }
    }

    /// Restarts one machine on kept, stale or empty disks, while another process may be paused.
    fn inject_fault(&mut self) {
        self.journal_backups.push(self.aircraft.back_up_journal());
        let machine = MACHINES[self.draw_below(MACHINES.len() as u64) as usize];
        machine.iter().for_each(|&process| self.aircraft.kill_process(process));
        let paused = Process::from_index(self.draw_below(Process::PEER_COUNT as u64) as usize).unwrap();
        let (pause_frames, down_frames) = (self.draw_below(200), self.draw_below(50));
        if !machine.contains(&paused) && paused.get_lane().is_none() {
            self.aircraft.pause_process(paused, pause_frames as i64 * FRAME_NS);
        }
        self.run_under_load(down_frames);
        let kept_percent = [0, self.draw_below(100), 100][self.draw_below(3) as usize] as usize;
        for &process in machine {
            if process != Process::GATEWAY {
                let disk = &mut self.aircraft.get_host(process).disk;
                disk.keep_prefix(disk.count_writes() * kept_percent / 100);
            } else if kept_percent < 100 {
                let backup_index = self.journal_backups.len() * kept_percent / 100;
                self.aircraft.restore_journal(self.journal_backups[backup_index].clone());
                continue;
            }
            self.aircraft.restart_process(process, Disk::Keep);
        }
        let gap_frames = pause_frames + 75 + self.draw_below(100);
        self.run_under_load(gap_frames);
    }
}

#[test]
fn p2_no_outcome_changes_and_none_stays_open_while_machines_lose_their_disks() {
    let seed_count = std::env::var("GERROW_LOAD_SEEDS").map_or(DEFAULT_SEED_COUNT, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut aircraft = Aircraft::start_with_lanes();
        aircraft.world.journal_generation = (seed % 4 == 3).then_some(0);
        aircraft.drop_one_percent(seed);
        let journal_backups = vec![Vec::new()];
        let mut flight =
            Flight { aircraft, random_counter: !seed << 32, id_count: 0, outcomes: BTreeMap::new(), journal_backups };
        (0..FAULT_COUNT).for_each(|_| flight.inject_fault());
        (0..300).for_each(|_| flight.run_frame());

        let history = &flight.aircraft.history;
        for record in &history.journal {
            let effect_count = history.executed_ids.iter().filter(|&id| *id == record.spec.id).count();
            assert!(record.state.is_final(), "{record:?}");
            assert_eq!(effect_count, usize::from(record.state == CommandState::Executed), "{record:?}");
        }
        for id in flight.outcomes.keys().chain(&history.executed_ids) {
            assert!(history.find_record(id.as_str()).is_some(), "the journal has forgotten {id}");
        }
        assert!(history.executed_ids.len() as u64 > flight.id_count / 2);
    }
}
