//! The start and the end of this replica's leadership. To the aircraft, each new leader is a restarted gateway.
//!
//! P2: within an epoch, each leader has all that its predecessors committed. Each start of a single gateway, and each new
//! epoch, may follow the loss of a disk.

use gerrow_protocol::config::{BootId, NodeConfig};
use gerrow_protocol::uplink::{CommandRecord, GapCause, JournalSummary, MAX_ISSUE_LEAD_MS, Uplink};
use gerrow_record::{CommandState, RejectionCause};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::{print_warning, watchdog};

use super::events::format_state_key;
use super::recovery::RecoveryState;
use super::routes::RouteTable;
use super::{Committer, Driver, Slot, UplinkNode};
use crate::api::read_unix_time_ms;
use crate::events::{AlertLatch, Collector, ReplicaReporter};
use crate::journal::Change;
use crate::operators;
use crate::replication::get_epoch;

/// P3: the state machine takes the two clocks' readings for one instant. The wall clock is read last, so that a delay
/// between them can only shorten a time to live.
fn create_uplink(config: NodeConfig, summary: JournalSummary) -> Uplink {
    let now_ns = read_monotonic_ns();
    let summary = JournalSummary { now_unix_ms: read_unix_time_ms(), issue_lead_ms: MAX_ISSUE_LEAD_MS, ..summary };
    Uplink::new(config, summary, now_ns)
}

/// Returns the row of an open command whose aircraft this gateway no longer serves. It is settled if that returns.
fn abandon_command(record: CommandRecord) -> CommandRecord {
    CommandRecord {
        state: CommandState::Unknown,
        reason: Some("this gateway no longer serves its aircraft".into()),
        bound_frame: None,
        rejection_cause: record.rejection_cause.or(Some(RejectionCause::GatewayRestarted)),
        generation: None,
        ..record
    }
}

impl<N: UplinkNode> Driver<'_, N> {
    /// The requests that waited are dropped, upon which their callers repeat them at the next leader.
    pub(super) fn change_leadership(&mut self, term: Option<u64>) -> anyhow::Result<()> {
        (self.term, self.effects.committer) = (term, Committer::default());
        self.accepted_ids.clear();
        self.held_requests.clear();
        self.slots.clear();
        self.timers.clear();
        self.due_indexes.clear();
        let Some(term) = term else { return Ok(()) };
        let is_replicated = self.effects.group.is_replicated();
        let view = self.reader.begin_read()?;
        self.requires_token = is_replicated && view.find_value(operators::VALUE_KEY)?.is_some();
        let generation = is_replicated.then_some(get_epoch(term));
        let envelope = Some((self.gateway.get_law().envelope, self.gateway.get_law().initial_setpoints));
        let report_progress = || watchdog::begin_work(read_monotonic_ns());
        let mut open_commands = view.read_open_commands(report_progress)?;
        for (link, aircraft) in self.links.iter().zip(self.gateway.get_aircraft_range()) {
            report_progress();
            let open = open_commands.remove(&aircraft).unwrap_or_default();
            let summary = JournalSummary { open, generation, envelope, ..view.read_summary(aircraft)? };
            let boot = BootId(getrandom::u64().map_err(anyhow::Error::msg)?.to_le_bytes());
            let inherited_gaps = (summary.chains.each_ref()).map(|chain| {
                chain.state.missing.last().map(|mark| GapCause::RecordMissing { sequence: mark.sequence })
            });
            let recovery = RecoveryState::new(&summary);
            let uplink = create_uplink(NodeConfig { boot, ..link.node.clone() }, summary);
            self.timers.insert((0, self.slots.len()));
            let state = view.decode_value(&format_state_key(aircraft))?.unwrap_or_default();
            let collector = Collector::new(aircraft, link.node.keys.get_topology(), state);
            let alert = AlertLatch::new(aircraft, view.find_alert(aircraft)?);
            let node = (self.wrap_uplink)(aircraft, uplink);
            let mut slot = Slot {
                node,
                deadline_ns: 0,
                collector,
                alert,
                inherited_gaps,
                recovery,
                early_datagrams: Default::default(),
            };
            slot.update_recovery();
            self.slots.push(slot);
        }
        for (aircraft, records) in open_commands {
            for record in records.into_iter().filter(|record| record.state != CommandState::Unknown) {
                let record = Box::new(abandon_command(record));
                self.effects.committer.add_write(aircraft, record.spec.id.clone(), Change::Record(record));
            }
        }
        // The last leader may have died between a commit and its events. A client may see a state twice, too.
        for command in view.list_unrecorded_changes()? {
            if self.gateway.get_aircraft_range().contains(&command.aircraft) {
                self.effects.record_client_events(&command, 0);
            }
        }
        self.recorded_event_id = view.get_last_event_id()?;
        self.effects.committer.add_edit(view.create_unused_range_edit()?, None);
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
}

#[cfg(test)]
mod tests {
    use gerrow_protocol::keys::derive_key_rings;
    use gerrow_protocol::node::{Action, Node, Outbox};
    use gerrow_protocol::uplink::Submission;
    use gerrow_record::{CommandAction, CommandSpec, Process, Topology};

    use super::*;

    #[test]
    fn time_to_live_includes_the_time_in_which_the_summary_was_read() {
        let config = NodeConfig {
            keys: derive_key_rings(&[0; 32], 0, Topology::THREE_LANES).remove(Process::GATEWAY.get_index()),
            fingerprint: Default::default(),
            tuning: Default::default(),
            boot: BootId([0; 8]),
            pid: 0,
            clock_offset_ns: 0,
            stored_entries: Vec::new(),
            last_recorded_frame: None,
        };
        let (read_start_ms, generation) = (read_unix_time_ms() - 60_000, Some(1));
        let spec = CommandSpec { id: "drop".parse().unwrap(), action: CommandAction::ReleaseCargo, value: None };
        let row = CommandRecord { generation, ..CommandRecord::from(&Submission::new(spec, 30_000, read_start_ms)) };
        let summary = JournalSummary { open: vec![row], generation, now_unix_ms: read_start_ms, ..Default::default() };
        let mut outbox = Outbox::default();
        _ = create_uplink(config, summary).poll(read_monotonic_ns(), &mut outbox);
        let is_rejection = |action: &Action| matches!(action, Action::Journal(row) if row.rejection_cause.is_some());
        assert!(outbox.actions.iter().any(is_rejection));
    }
}
