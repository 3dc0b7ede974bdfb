//! P2: turns a chain record that the journal lacked into the row of its command.

use gerrow_protocol::message::{Ancestry, ChainEntry, ChainRecord, Command, Incarnation, Outcome, SignedCommand};
use gerrow_record::{CommandSpec, Frame, RejectionCause};

use crate::open_command::OpenCommand;
use crate::provenance::Provenance;
use crate::{CommandRecord, Uplink};

impl Uplink {
    /// Takes in a record that the journal lacked, and returns the row to store with it. The journal keeps an ID's first
    /// action and value, since a client would take another command's outcome for its own.
    pub(crate) fn import_entry(&mut self, entry: &ChainEntry) -> Option<CommandRecord> {
        let (record, now_ns) = (entry.to_record(), self.time.get_now_ns());
        let (spec, mark) = (record.get_spec()?, record.compute_command_mark());
        self.last_position =
            self.last_position.max(record.get_origin().and_then(|origin| origin.position).unwrap_or(0));
        let mut open = match self.find_open(&spec.id) {
            None => {
                let row = match record.get_origin() {
                    Some(origin) => CommandRecord::from_origin(spec.clone(), origin.clone()),
                    None => CommandRecord::new(spec.clone(), None),
                };
                let mut open = OpenCommand::new(row, now_ns);
                open.provenance = Provenance::Imported;
                open
            }
            // A waiver or late evidence has let this journal sign the ID again, and that command needs its own proof.
            Some(open) if open.record.spec != *spec || !open.may_be_stale() && open.record.signed.is_some() => {
                return None;
            }
            Some(open) if open.record.state.is_final() => return None,
            Some(open) => open.clone(),
        };
        self.queue.retain(|queued| *queued.get_id() != spec.id);
        open.mark_as_stale();
        open.record.mark.get_or_insert(mark);
        open.reject_command(record.get_refusal_cause().unwrap_or(RejectionCause::GatewayRestarted), now_ns);
        if entry.get_final_outcome().is_some() {
            open.handle_verdict(entry, mark, now_ns);
        } else if record.get_refusal_cause().is_none() {
            let signed = entry.get_signed().map(|entry| entry.command.clone());
            open.add_version(signed.unwrap_or_else(|| create_version(&record, spec, Incarnation::default())));
            // 41f8a46 signed each sequence number once, so its actuator's closure holds for the whole record.
            let is_old_closure = entry.get_signed().is_some_and(|signed| {
                signed.get_outcome() == Some(Outcome::Closed)
                    && matches!(signed.command.body.ancestry, Ancestry::Version1 { .. })
                    && !signed.command.is_probe()
                    && open.record.signed.as_ref() == Some(&signed.command)
            });
            if is_old_closure {
                open.handle_verdict(entry, mark, now_ns);
            }
        }
        let command = open.record.clone();
        open.is_dirty = false;
        self.setpoints.observe_issue(&command, self.estimate_unix_ms());
        self.reject_superseded_setpoints(&command);
        self.setpoints.observe_execution(&command);
        self.unresolved.commands.remove(&spec.id);
        if !command.state.is_final() {
            self.insert_unresolved(open);
        }
        Some(command)
    }
}

/// Returns a version of a command whose own are lost. With the default `incarnation`, its device can confirm it and
/// never deny it.
pub fn create_version(record: &ChainRecord, spec: &CommandSpec, incarnation: Incarnation) -> SignedCommand {
    let body = Command {
        spec: spec.clone(),
        sequence: record.sequence,
        ancestry: Ancestry::from_record(record),
        // Frame 0 marks a gap in version 2.
        expiry: Frame(1),
        version: 1,
        is_last_version: true,
        released_frame_count: 0,
        predecessor: None,
        incarnation,
    };
    SignedCommand::create_probe(body, 0)
}
