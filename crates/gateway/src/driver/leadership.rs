//! The start and the end of this replica's leadership. To the aircraft, each new leader is a restarted gateway.
//!
//! A new epoch's journal may be stale or empty, so an ID that it lacks can still name a command, of any aircraft. Until
//! the imports are durable the gateway can't answer "new", "the same" or "conflict". One unreachable aircraft must not
//! stop the whole fleet's commands, though, so that hold has a timeout. Markers in the journal spare the epoch's later
//! leaders both the hold and the imports.

use gerrow_protocol::config::{BootId, NodeConfig};
use gerrow_protocol::uplink::{JournalSummary, Uplink};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::print_warning;

use super::events::format_state_key;
use super::routes::RouteTable;
use super::{Committer, Driver, Slot, UplinkNode};
use crate::api::read_unix_time_ms;
use crate::events::{AlertLatch, Collector, ReplicaReporter};
use crate::inbox::Request;
use crate::journal::{StoredValue, ValueEdit};
use crate::replication::get_epoch;

/// Covers the 2 s in which commands in flight finish, and the 2 s for which a silent log is awaited. An import extends it.
const HOLD_TIMEOUT_NS: i64 = 5_000_000_000;
const HOLD_MARKER: &str = "epoch/hold-ended";

pub struct StartupHold {
    deadline_ns: i64,
    /// In the order of arrival.
    pub requests: Vec<Request>,
}

fn format_import_marker(aircraft: u32) -> String {
    format!("epoch/imported/{aircraft}")
}

impl<N: UplinkNode> Driver<'_, N> {
    /// The requests that waited are dropped, upon which their callers repeat them at the next leader.
    pub(super) fn change_leadership(&mut self, term: Option<u64>) -> anyhow::Result<()> {
        (self.term, self.startup_hold, self.effects.committer) = (term, None, Committer::default());
        self.slots.clear();
        self.timers.clear();
        self.due_indexes.clear();
        let Some(term) = term else { return Ok(()) };
        let is_replicated = self.effects.group.is_replicated();
        let view = self.reader.begin_read()?;
        let has_marker = |key: &str| anyhow::Ok(view.find_value(key)? == Some(get_epoch(term).to_string()));
        for (link, aircraft) in self.links.iter().zip(self.gateway.get_aircraft_range()) {
            let is_complete = has_marker(&format_import_marker(aircraft))?;
            let now_unix_ms = read_unix_time_ms();
            let summary = JournalSummary { is_complete, is_replicated, now_unix_ms, ..view.read_summary(aircraft)? };
            let boot = BootId(getrandom::u64().map_err(anyhow::Error::msg)?.to_le_bytes());
            let uplink = Uplink::new(NodeConfig { boot, ..link.node.clone() }, summary, read_monotonic_ns());
            self.timers.insert((0, self.slots.len()));
            let state = view.decode_value(&format_state_key(aircraft))?.unwrap_or_default();
            let collector = Collector::new(aircraft, link.node.keys.get_topology(), state);
            let alert = AlertLatch::new(aircraft, view.find_alert(aircraft)?);
            let node = (self.wrap_uplink)(aircraft, uplink);
            self.slots.push(Slot { node, deadline_ns: 0, is_complete, collector, alert });
        }
        if !has_marker(HOLD_MARKER)? {
            self.startup_hold =
                Some(StartupHold { deadline_ns: read_monotonic_ns() + HOLD_TIMEOUT_NS, requests: Vec::new() });
        }
        // The last leader may have died between a commit and its events. A client may see a state twice, too.
        for command in view.list_unrecorded_changes()? {
            if self.gateway.get_aircraft_range().contains(&command.aircraft) {
                self.effects.record_client_events(&command, 0);
            }
        }
        self.recorded_event_id = view.get_last_event_id()?;
        self.replica_reporter =
            ReplicaReporter::new(view.decode_value(ReplicaReporter::STATE_KEY)?.unwrap_or_default());
        self.effects.routes =
            RouteTable::new(&self.links, &self.effects.group.membership, getrandom::u64().map_err(anyhow::Error::msg)?);
        self.statuses.start_handover(read_monotonic_ns());
        if is_replicated {
            print_warning!("gateway: this replica is now the leader");
        }
        Ok(())
    }

    /// Marks each aircraft whose import has been passed to the journal, in this transaction or an earlier one.
    pub(super) fn mark_imports(&mut self) {
        for (index, aircraft) in (0..self.slots.len()).zip(self.gateway.get_aircraft_range()) {
            let slot = &mut self.slots[index];
            if !slot.is_complete && slot.node.borrow().has_imported_logs() {
                slot.is_complete = true;
                self.store_marker(format_import_marker(aircraft));
            }
        }
    }

    /// Ends the hold when it is due, and handles the held requests.
    pub(super) fn poll_startup_hold(&mut self) {
        let Some(hold) = self.startup_hold.take_if(|hold| {
            self.slots.iter().all(|slot| slot.node.borrow().has_imported_logs())
                || read_monotonic_ns() >= hold.deadline_ns
                    && !self.slots.iter().any(|slot| slot.node.borrow().is_importing_logs())
        }) else {
            return;
        };
        self.store_marker(HOLD_MARKER.into());
        // A client that has disconnected may since have submitted the command that replaces this one.
        for request in hold.requests.into_iter().filter(|request| !request.reply.is_closed()) {
            self.handle_request(request, false);
        }
    }

    fn store_marker(&mut self, key: String) {
        // Each start of a group of one is a new epoch.
        if let Some(term) = self.term.filter(|_| self.effects.group.is_replicated()) {
            let marker = StoredValue { key, json: get_epoch(term).to_string() };
            self.effects.committer.add_edit(ValueEdit::Put(vec![marker]), None);
        }
    }
}
