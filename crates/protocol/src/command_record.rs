//! What the gateway stores about a command and about a chain.

use std::collections::BTreeSet;

use gerrow_law::driver::Mark;
use gerrow_record::{CommandId, CommandSpec, CommandState, Frame, Process, RejectionCause, Sequence};
use serde::{Deserialize, Serialize};

use crate::message::{ChainRecord, Outcome, SignedCommand};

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
    /// Its record on its actuator's chain. An ID can have one on each fork, and this is the one that has the outcome.
    pub mark: Option<Mark>,
    /// A version of each of the ID's other records, which must be closed after `signed`.
    pub unsettled: Vec<SignedCommand>,
    /// The generation of a replicated journal that has accepted or resumed it, and so knows everything about it.
    pub generation: Option<u64>,
    /// Whether an operator has given up records that may hold its outcome.
    pub is_waived: bool,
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
            mark: None,
            unsettled: Vec::new(),
            generation: None,
            is_waived: false,
        }
    }

    /// Returns whether the journal must replace `stored`, which has the same ID, with this record. An ID never
    /// changes its action or value, since a client would take the other command's outcome for its own.
    pub fn supersedes(&self, stored: &Self) -> bool {
        !stored.state.is_final() && self.spec == stored.spec && self != stored
    }

    pub(crate) fn get_final_outcome(&self) -> Option<Outcome> {
        match self.state {
            CommandState::Executed => {
                Some(Outcome::Executed { bound_frame: self.bound_frame?, executed_frame: self.executed_frame? })
            }
            CommandState::Failed => Some(Outcome::Failed),
            // Version 1 of the journal has no causes.
            CommandState::Refused | CommandState::Lost => Some(
                self.rejection_cause
                    .map_or(Outcome::Closed, |cause| Outcome::Rejected { cause, bound_frame: self.bound_frame }),
            ),
            _ => None,
        }
    }

    pub fn get_sequence(&self) -> Option<Sequence> {
        self.mark.map(|mark| mark.sequence)
    }
}

/// What the journal stores about an actuator's chain, besides its records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChainState {
    /// The parents that the journal lacks, of the records that it holds.
    pub missing: BTreeSet<Mark>,
    /// The generation of a replicated journal in which a leader has read the device's mark and the controllers' heads.
    pub verified_generation: Option<u64>,
}

/// One atomic change of the chain of `actuator`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChainWrite {
    pub actuator: Process,
    /// Stored under its mark, unless the journal has it. No record is ever changed or deleted.
    pub record: Option<ChainRecord>,
    /// Stored under its ID, as [`CommandRecord::supersedes`] allows.
    pub command: Option<CommandRecord>,
    pub state: Option<ChainState>,
}
