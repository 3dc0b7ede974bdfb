//! P2: controllers' entries whose signatures the gateway can't verify, as after a change of the secret or of the lanes.
//!
//! No earlier key is trusted. At most one controller lies, so what both say is true. One controller's record is authentic
//! too if a known record ID has its digest, but its outcome is not (journal/bugs/044-old-entries-taken-for-forgeries.md).

use std::collections::BTreeMap;

use gerrow_law::ChainRecordId;
use gerrow_record::{Digest, Process};

use super::import::create_version;
use crate::Uplink;

use gerrow_protocol::message::{ChainEntry, ChainRecord, Incarnation, LogEntry, Outcome};
use gerrow_protocol::migration::is_gap_marker;

/// For each controller. Its answers to two rounds of requests fit.
const MAX_ENTRIES: usize = 512;

/// What one controller says about a record.
#[derive(Clone, Debug, Hash)]
struct Statement {
    record: ChainRecord,
    outcome: Option<Outcome>,
    /// Of the latest version that it holds.
    incarnation: Option<Incarnation>,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct UnverifiedEntries {
    statements: [BTreeMap<ChainRecordId, Statement>; 2],
}

impl UnverifiedEntries {
    /// Returns what both controllers say, once the other has sent the same record and final outcome as `entry`.
    fn add_entry(&mut self, controller: usize, entry: &ChainEntry) -> Option<Statement> {
        if is_gap_marker(entry) {
            return None;
        }
        let (record, outcome) = (entry.to_record(), entry.get_final_outcome());
        let (record_id, incarnation) =
            (record.compute_mark(), entry.get_signed().map(|entry| entry.command.body.incarnation));
        let others = &mut self.statements[1 - controller];
        if others.get(&record_id).is_some_and(|other| (&other.record, other.outcome) == (&record, outcome)) {
            let incarnation = others.remove(&record_id)?.incarnation.filter(|&other| Some(other) == incarnation);
            return Some(Statement { record, outcome, incarnation });
        }
        // A chain is fetched from its head backwards.
        if self.statements[controller].len() == MAX_ENTRIES {
            self.statements[controller].pop_last();
        }
        self.statements[controller].insert(record_id, Statement { record, outcome, incarnation });
        None
    }

    /// Forgets what `controller` has said about the record `record_id`, once it says something else.
    pub fn remove_statement(&mut self, controller: usize, record_id: ChainRecordId) {
        self.statements[controller].remove(&record_id);
    }

    /// Returns the record that has the digest of `record_id`. A command from before the chains has none.
    pub fn find_record(&self, record_id: ChainRecordId) -> Option<&ChainRecord> {
        let Statement { record, .. } = self.statements.iter().find_map(|statements| statements.get(&record_id))?;
        (record_id.digest != Digest::GENESIS).then_some(record)
    }
}

impl Uplink {
    /// Returns `entry` if it is verified, or else what it says once both controllers have sent that.
    pub(super) fn authenticate_entry(&mut self, sender: Process, entry: ChainEntry, now_ns: i64) -> Option<ChainEntry> {
        let controller = Process::CONTROLLERS.iter().position(|&controller| controller == sender)?;
        if self.verify_entry(sender, &entry, now_ns) {
            self.recovery.unverified.remove_statement(controller, entry.to_record().compute_mark());
            return Some(entry);
        }
        if !self.may_have_earlier_keys(&entry) {
            return None;
        }
        let Statement { record, outcome, incarnation } = self.recovery.unverified.add_entry(controller, &entry)?;
        Some(match (record.get_spec(), outcome, incarnation) {
            (Some(spec), None, Some(incarnation)) => {
                ChainEntry::Signed(LogEntry { command: create_version(&record, spec, incarnation), receipt: None })
            }
            _ => ChainEntry::seal_record(&self.codec.keys, record, outcome),
        })
    }

    /// Returns whether the unverifiable `entry` may be from before a change of the secret or of the lanes. Otherwise it is
    /// forged, even if each controller has sent it at some time.
    fn may_have_earlier_keys(&self, entry: &ChainEntry) -> bool {
        let (record, keys) = (entry.to_record(), &self.codec.keys);
        let signer = entry.get_signed().and_then(|entry| entry.receipt).map(|receipt| receipt.signer);
        let is_from_removed_lane = signer.is_some_and(|signer| {
            record.get_actuator() == Process::SURFACES && keys.get_topology().iter_peers().all(|peer| peer != signer)
        });
        let find_open = |id| self.get_open(id);
        record.get_spec().and_then(|spec| find_open(&spec.id)).is_none_or(|open| {
            let has_current_secret = || open.record.signed.as_ref().is_some_and(|signed| signed.verify_signature(keys));
            open.record.accepted_by != Some(self.identity) && (is_from_removed_lane || !has_current_secret())
        })
    }
}
