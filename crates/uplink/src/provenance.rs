//! P2 and P3: which open commands a gateway may go on with after its start.
//!
//! A journal that has lost a commit may have lost a cancellation, a lowered deadline or an outcome, and nothing on the
//! aircraft can prove that it hasn't. So only a journal that is proven to have lost none signs a command again.
//!
//! That proof doesn't rule out that a copy of the journal has served the aircraft in between. Such a copy has left
//! records in the controllers' logs and at the devices, and the merge of any of them makes the commands stale.

use gerrow_protocol::journal_id::JournalIdentity;
use gerrow_protocol::message::RoleReport;
use gerrow_protocol::node::Outbox;
use gerrow_record::{Process, RejectionCause};

use crate::open_command::OpenCommand;
use crate::phase::CommandPhase;
use crate::{CommandRecord, Uplink};

/// What can have happened to an open command without its row showing it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Provenance {
    /// Nothing.
    Current,
    /// Only a copy of the journal can have changed it. It is current once its chain is verified without a merge.
    Witnessed,
    /// A lost commit may have signed, renewed or rejected it. It is invalidated, and never signed.
    Stale,
    /// It is stale, and from a controller's log. The journal may have a final row of the same ID, which stays.
    Imported,
}

impl Provenance {
    /// Classifies an open `record` of the journal that has `identity`.
    pub fn from_record(record: &CommandRecord, identity: JournalIdentity) -> Self {
        match record.accepted_by {
            Some(accepted_by) if accepted_by == identity => Self::Current,
            Some(accepted_by) if accepted_by.lineage_id == identity.lineage_id => Self::Witnessed,
            _ => Self::Stale,
        }
    }
}

impl OpenCommand {
    pub fn may_be_stale(&self) -> bool {
        matches!(self.provenance, Provenance::Stale | Provenance::Imported)
    }

    /// Notes that another journal may have signed a later version, for which no invalidation of this one's holds.
    pub fn mark_as_stale(&mut self) {
        if !self.may_be_stale() {
            (self.provenance, self.sole_boot) = (Provenance::Stale, None);
            if self.is_invalidated() {
                self.phase = CommandPhase::Sent;
            }
        }
        (self.record.accepted_by, self.is_dirty, self.verdict) = (None, true, Default::default());
    }
}

impl Uplink {
    /// Returns whether the journal knows enough about `open` to sign its first version or another.
    pub(crate) fn may_sign(&self, open: &OpenCommand) -> bool {
        match open.provenance {
            Provenance::Current => true,
            // A device executes a record once, so only a version for another memory could repeat a copy's execution.
            // One that was bound in vain has an unresponsive actuator, and would delay the requests that a start holds.
            Provenance::Witnessed => {
                open.needs_inquiry() && open.record.first_bound_frame.is_none() && self.has_controllers_records()
            }
            Provenance::Stale | Provenance::Imported => false,
        }
    }

    /// Returns whether the running controllers have shown no record that the journal lacks. Their heartbeats show that
    /// sooner than their heads, and one that lies only delays it until then.
    fn has_controllers_records(&self) -> bool {
        let is_running = |&controller: &Process| self.monitor.is_running(controller, self.time.get_now_ns());
        let mut running = Process::CONTROLLERS.into_iter().filter(is_running).peekable();
        let has_no_later_head = |controller| match self.get_heartbeat(controller).map(|heartbeat| &heartbeat.report) {
            Some(RoleReport::Controller { head_sequences, .. }) => {
                head_sequences.iter().zip(&self.chains).all(|(&held, chain)| held <= chain.get_head_sequence())
            }
            _ => false,
        };
        self.recovery.has_read_heads() || running.peek().is_some() && running.all(has_no_later_head)
    }

    fn iter_open_mut(&mut self) -> impl Iterator<Item = &mut OpenCommand> {
        self.queue.iter_mut().chain(self.unresolved.commands.values_mut())
    }

    /// Makes the witnessed commands of `actuator` current, once its chain is verified.
    pub(crate) fn confirm_witnessed_commands(&mut self, actuator: Process) {
        let is_witnessed = |open: &&mut OpenCommand| open.provenance == Provenance::Witnessed;
        for open in self.iter_open_mut().filter(is_witnessed).filter(|open| open.get_actuator() == actuator) {
            open.provenance = Provenance::Current;
        }
    }

    /// Makes all witnessed commands stale, since the aircraft has a record of another journal.
    pub(crate) fn revoke_witness(&mut self, outbox: &mut Outbox) {
        for open in self.iter_open_mut().filter(|open| open.provenance == Provenance::Witnessed) {
            open.mark_as_stale();
            open.journal_changes(outbox);
        }
        self.unresolved.invalidate_index();
    }

    /// A record that is waived may have executed the stale commands of `actuator`, so they can't be refused.
    pub(crate) fn waive_stale_commands(&mut self, actuator: Process, outbox: &mut Outbox) {
        let now_ns = self.time.get_now_ns();
        for open in self.iter_open_mut().filter(|open| open.may_be_stale() && open.get_actuator() == actuator) {
            open.reject_command(RejectionCause::GatewayRestarted, now_ns);
            (open.record.is_waived, open.is_dirty) = (true, true);
            open.journal_changes(outbox);
        }
    }
}
