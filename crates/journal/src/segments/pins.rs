//! Selects the sealed rows that also stay in the tables, so that a new leader reads no segment.
//!
//! They include every row that `JournalView::read_summary` can return, and those by which MAVLink decides whether a later
//! command has replaced one. A row that is not selected among the sealed ones is never selected once more rows exist.

use std::collections::HashMap;
use std::collections::hash_map::Entry as MapEntry;

use gerrow_law::driver::Mark;
use gerrow_record::{CommandAction, CommandState, Process};
use gerrow_uplink::{MAX_ISSUE_LEAD_MS, MAX_TTL_MS};

use crate::chains::ChainRow;
use crate::{Entry, get_state_name};

/// What an aircraft's row can be the highest in.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Ranking {
    Position,
    /// The history's order, among the rows in one state.
    Order(CommandAction, &'static str),
    IssueTime(CommandAction),
    Execution(CommandAction),
    /// Among the executions that are no restorations.
    OriginalExecution(CommandAction),
    /// Among the executions with another value than the last.
    ReplacedExecution(CommandAction),
}

pub struct Pins {
    now_unix_ms: u64,
    highest: HashMap<(u32, Ranking), (u64, Entry)>,
    recent: Vec<Entry>,
}

impl Pins {
    pub fn new(now_unix_ms: u64) -> Self {
        Self { now_unix_ms, highest: HashMap::new(), recent: Vec::new() }
    }

    /// Returns the rank and the row that has lost, unless `entry` is the first.
    fn rank_entry(&mut self, ranking: Ranking, rank: u64, entry: &Entry) -> Option<(u64, Entry)> {
        match self.highest.entry((entry.aircraft, ranking)) {
            MapEntry::Occupied(mut slot) if slot.get().0 <= rank => Some(slot.insert((rank, entry.clone()))),
            MapEntry::Occupied(_) => Some((rank, entry.clone())),
            MapEntry::Vacant(slot) => {
                slot.insert((rank, entry.clone()));
                None
            }
        }
    }

    pub fn observe_entry(&mut self, entry: &Entry) {
        let (record, action) = (&entry.record, entry.record.spec.action);
        let is_future = record.get_setpoint_time_ms() > Some(self.now_unix_ms);
        let is_recent = entry.order.key as u64 / 1000 + u64::from(MAX_TTL_MS) + MAX_ISSUE_LEAD_MS >= self.now_unix_ms;
        let is_discrete = action.get_actuator() != Process::SURFACES;
        if is_future || is_recent && (is_discrete || record.spec.id.as_str().starts_with("mavlink-")) {
            self.recent.push(entry.clone());
        }
        self.rank_entry(Ranking::Position, entry.position.unwrap_or(0), entry);
        self.rank_entry(Ranking::Order(action, get_state_name(record.state)), entry.order.key as u64, entry);
        if let Some(time_ms) = record.get_setpoint_time_ms().filter(|_| !is_future) {
            self.rank_entry(Ranking::IssueTime(action), time_ms, entry);
        }
        let Some(sequence) = record.get_sequence().filter(|_| record.state == CommandState::Executed) else { return };
        if record.restores.is_none() {
            self.rank_entry(Ranking::OriginalExecution(action), sequence.0, entry);
        }
        if let Some((rank, earlier)) = self.rank_entry(Ranking::Execution(action), sequence.0, entry)
            && earlier.record.spec.value
                != self.highest[&(entry.aircraft, Ranking::Execution(action))].1.record.spec.value
        {
            self.rank_entry(Ranking::ReplacedExecution(action), rank, &earlier);
        }
    }

    /// A row can occur several times.
    pub fn into_entries(self) -> impl Iterator<Item = Entry> {
        self.highest.into_values().map(|(_, entry)| entry).chain(self.recent)
    }
}

/// The record with the highest mark of each chain.
#[derive(Default)]
pub struct Heads(HashMap<(u32, Process), (Mark, ChainRow)>);

impl Heads {
    pub fn observe_row(&mut self, row: &ChainRow) {
        let (key, mark) = ((row.aircraft, row.record.get_actuator()), row.record.compute_mark());
        if self.0.get(&key).is_none_or(|(head, _)| *head < mark) {
            self.0.insert(key, (mark, row.clone()));
        }
    }

    pub fn contains_row(&self, row: &ChainRow) -> bool {
        self.0.get(&(row.aircraft, row.record.get_actuator())).is_some_and(|(_, head)| head.record == row.record)
    }

    pub fn into_rows(self) -> impl Iterator<Item = ChainRow> {
        self.0.into_values().map(|(_, row)| row)
    }
}
