//! Generates final commands whose rows are as large and as random as real ones, with their chains.

use std::collections::HashMap;
use std::ops::Range;

use gerrow_api::Stage;
use gerrow_law::driver::Mark;
use gerrow_protocol::keys::SignatureBytes;
use gerrow_protocol::message::{self, Ancestry, ChainContent, ChainRecord, SignedCommand};
use gerrow_record::{CommandId, CommandState, Frame, Process, Sequence, reference};
use gerrow_uplink::{CommandRecord, Submission};

use super::create_spec;
use crate::chains::ChainRow;
use crate::segments::{Contents, append_segment, find_directory, list_segments, write_segment};
use crate::{ChainChange, Change, Entry, HistoryOrder, JournalWriter, Transaction, Write};

/// In 2020, so before any real command.
const START_TIME_MS: u64 = 1_600_000_000_000;
const INTERVAL_MS: u64 = 12;

fn hash_index(index: u64) -> blake3::Hash {
    blake3::hash(&index.to_le_bytes())
}

/// Returns the ID of the command with `index`, which is as long as one of the command line.
pub fn format_generated_id(index: u64) -> CommandId {
    format!("5f0c2a9e41d7b368-{:.20}", hash_index(index).to_hex()).parse().unwrap()
}

pub struct HistoryGenerator {
    aircraft: Range<u32>,
    next_index: u64,
    heads: HashMap<(u32, Process), Mark>,
}

impl HistoryGenerator {
    pub fn new(aircraft: Range<u32>) -> Self {
        Self { aircraft, next_index: 0, heads: HashMap::new() }
    }

    fn create_command(&mut self) -> (Entry, ChainRow) {
        let (index, random) = (self.next_index, *hash_index(!self.next_index).as_bytes());
        self.next_index += 1;
        let aircraft =
            self.aircraft.start + u32::from(u16::from_le_bytes([random[0], random[1]])) % self.aircraft.len() as u32;
        let action = if random[2] < 25 { reference::RELEASE_CARGO } else { reference::SET_HEADING };
        let mut spec = create_spec(format_generated_id(index).as_str(), action);
        if action == reference::SET_HEADING {
            spec.value = (f32::from(random[3] % 4) * 90.0).into();
        }
        let time_ms = START_TIME_MS + index * INTERVAL_MS;
        let (frame, operator) = (Frame(time_ms / 20), Some("day".to_owned()));
        let submission = Submission { operator: operator.clone(), ..Submission::new(spec.clone(), 10_000, time_ms) };
        let (accepted, key) = (submission.create_record(time_ms * 50), (aircraft, action.get_actuator()));
        let record = ChainRecord {
            sequence: Sequence(time_ms * 51),
            parents: self.heads.get(&key).copied().into_iter().collect(),
            content: ChainContent::from_command(spec.clone(), accepted.get_origin(), None),
        };
        let mark = record.compute_mark();
        self.heads.insert(key, mark);
        let body = message::Command {
            spec,
            sequence: record.sequence,
            expiry: frame + 75,
            predecessor: None,
            ancestry: Ancestry::from_record(&record),
            version: 1,
            is_last_version: false,
            released_frame_count: 0,
            incarnation: Default::default(),
        };
        let state = if random[4] < 8 { CommandState::Refused } else { CommandState::Executed };
        let signed =
            Some(SignedCommand { body, signature: SignatureBytes([random, *blake3::hash(&random).as_bytes()]) });
        let frame = Some(frame);
        let command = CommandRecord {
            state,
            signed,
            mark: Some(mark),
            bound_frame: frame,
            first_bound_frame: frame,
            executed_frame: frame,
            deadline_frame: frame.map(|frame| frame + 500),
            ..accepted
        };
        let states = [CommandState::Queued, CommandState::Sent, CommandState::Bound, state].into_iter().zip(0..);
        let create_stage =
            |(state, step): (_, u64)| Stage { state, time_unix_us: time_ms * 1000 + step * u64::from(random[5]) * 20 };
        let (stages, order) =
            (states.map(create_stage).collect(), HistoryOrder { key: time_ms as i64 * 1000, is_fetched: false });
        let position = Some(time_ms * 50);
        (
            Entry { aircraft, record: command, position, operator, stages, event_id: time_ms * 1000, order },
            ChainRow { aircraft, record },
        )
    }

    pub fn create_transaction(&mut self, command_count: usize) -> Transaction {
        let time_unix_us = (START_TIME_MS + self.next_index * INTERVAL_MS) * 1000;
        let mut transaction = Transaction { time_unix_us, recorded_event_id: u64::MAX, ..Transaction::default() };
        for (entry, ChainRow { aircraft, record }) in (0..command_count).map(|_| self.create_command()) {
            let (id, time_unix_us) = (entry.record.spec.id.clone(), entry.stages[0].time_unix_us);
            let change = Change::Submitted { record: Box::new(entry.record), operator: "day".into() };
            transaction.writes.push(Write { aircraft, id, time_unix_us, change });
            let actuator = record.get_actuator();
            transaction.chain_changes.push(ChainChange { aircraft, actuator, record: Some(record), state: None });
        }
        transaction
    }

    /// Seals the next commands without passing them through the tables, so none is pinned.
    pub fn append_segments(&mut self, writer: &mut JournalWriter, segment_count: u64, segment_rows: usize) {
        let (directory, mut segments) =
            (find_directory(&writer.connection).unwrap(), list_segments(&writer.connection).unwrap());
        for _ in 0..segment_count {
            let (entries, chain_rows) = (0..segment_rows).map(|_| self.create_command()).unzip();
            let segment = write_segment(&directory, &segments, &Contents { entries, chain_rows }).unwrap();
            writer.run_transaction(true, |connection, _| append_segment(connection, &segment)).unwrap();
            segments.push(segment);
        }
    }
}
