//! What the gateway stores about a command.

use gerrow_record::{CommandId, CommandSpec, CommandState, Frame, RejectionCause, Sequence};
use serde::{Deserialize, Serialize};

use crate::keys::KeyRing;
use crate::message::{LogEntry, Outcome, SignedCommand};

/// One row of the gateway's journal.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommandRecord {
    #[serde(with = "gerrow_record::named_spec")]
    pub spec: CommandSpec,
    /// `None` for a command that the gateway learned from the aircraft's logs.
    pub ttl_ms: Option<u32>,
    /// The Unix time at which `ttl_ms` starts.
    pub issued_at_ms: Option<u64>,
    pub state: CommandState,
    /// The binding under which the command executed, can still execute, or was lost.
    pub bound_frame: Option<Frame>,
    /// The first frame to which the gateway saw two channels bind the command.
    pub first_bound_frame: Option<Frame>,
    pub executed_frame: Option<Frame>,
    pub reason: Option<String>,
    /// The version with the latest expiry, or the one that has a receipt.
    pub signed: Option<SignedCommand>,
    pub cancel_requested: bool,
    /// The reverted setpoint command that the gateway repeats with this one.
    pub restores: Option<CommandId>,
    /// Why the gateway has stopped trying to execute the command. Once this is durable, no boot signs or renews it.
    pub rejection_cause: Option<RejectionCause>,
    /// A journal that holds this record holds every command of the aircraft up to this sequence number.
    pub complete_through: Sequence,
}

impl CommandRecord {
    /// Returns the record of a queued command.
    pub fn new(spec: CommandSpec, ttl_ms: Option<u32>) -> Self {
        Self {
            spec,
            ttl_ms,
            issued_at_ms: None,
            state: CommandState::Queued,
            bound_frame: None,
            first_bound_frame: None,
            executed_frame: None,
            reason: None,
            signed: None,
            cancel_requested: false,
            restores: None,
            rejection_cause: None,
            complete_through: Sequence(0),
        }
    }

    /// Returns whether the journal must replace `stored`, which has the same ID, with this record. An ID never
    /// changes its action or value, since a client would take the other command's outcome for its own.
    pub fn supersedes(&self, stored: &Self) -> bool {
        !stored.state.is_final() && self.spec == stored.spec && self != stored
    }

    /// Returns the log entry, signed by the gateway, that holds the record's final state.
    pub(crate) fn create_final_entry(&self, keys: &KeyRing) -> Option<LogEntry> {
        let outcome = match self.state {
            CommandState::Executed => {
                Outcome::Executed { bound_frame: self.bound_frame?, executed_frame: self.executed_frame? }
            }
            CommandState::Failed => Outcome::Failed,
            CommandState::Refused | CommandState::Lost => self
                .rejection_cause
                .map_or(Outcome::Closed, |cause| Outcome::Rejected { cause, bound_frame: self.bound_frame }),
            _ => return None,
        };
        Some(LogEntry::sign_outcome(keys, self.signed.clone()?, outcome))
    }

    pub fn get_sequence(&self) -> Option<Sequence> {
        self.signed.as_ref().map(|command| command.body.sequence)
    }
}
