//! What the gateway stores about a command and about a chain.

use std::collections::BTreeSet;

use gerrow_law::TableContent;
use gerrow_law::driver::Mark;
use gerrow_record::{CommandId, CommandSpec, CommandState, Frame, Process, RejectionCause, Sequence};
use serde::{Deserialize, Serialize};

use crate::journal_id::{JournalId, JournalIdentity};
use crate::message::{ChainRecord, Issuer, Origin, Outcome, SignedCommand};

/// What is known about a command's acceptance. Version 3 of the journal stored the first two variants, as an `Option`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Acceptance {
    Unknown,
    /// The Unix time at which `ttl_ms` starts.
    StartTime(u64),
    Origin(Box<Origin>),
}

/// What has set a command's deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DeadlineCause {
    TimeToLive,
    /// It, or an earlier command, did not execute while another actuator's command waited.
    Stall,
}

/// One row of the gateway's journal.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommandRecord {
    pub spec: CommandSpec,
    /// `None` for a command that the gateway learned from a record without an origin.
    pub ttl_ms: Option<u32>,
    pub acceptance: Acceptance,
    pub state: CommandState,
    /// The binding under which the command executed, can still execute, or was lost.
    pub bound_frame: Option<Frame>,
    /// The first frame to which the gateway saw two channels bind the command.
    pub first_bound_frame: Option<Frame>,
    pub executed_frame: Option<Frame>,
    pub reason: Option<String>,
    /// The latest version, or the one that has a receipt.
    pub signed: Option<SignedCommand>,
    pub cancel_requested: bool,
    /// The operator who first requested its cancellation.
    pub cancelled_by: Option<String>,
    /// The reverted setpoint command that the gateway repeats with this one.
    pub restores: Option<CommandId>,
    /// Why the gateway has stopped trying to execute the command. Once this is durable, no boot signs or renews it.
    pub rejection_cause: Option<RejectionCause>,
    /// Its record on its actuator's chain. An ID can have one on each fork, and this is the one that has the outcome.
    pub mark: Option<Mark>,
    /// A version of each of the ID's other records, which must be closed after `signed`.
    pub unsettled: Vec<SignedCommand>,
    /// The journal that has accepted it. `None` if another journal may have changed it since.
    pub accepted_by: Option<JournalIdentity>,
    /// The last frame in which it may execute. `None` if it is from a controller's log or from an earlier version.
    pub deadline_frame: Option<Frame>,
    pub deadline_cause: DeadlineCause,
    /// Whether an operator has given up records that may hold its outcome.
    pub is_waived: bool,
    /// The rows whose digest `spec` has. `None` also if the command is from a controller's log.
    pub table: Option<TableContent>,
}

impl CommandRecord {
    /// Returns the record of a queued command.
    pub fn new(spec: CommandSpec, ttl_ms: Option<u32>) -> Self {
        Self {
            spec,
            ttl_ms,
            acceptance: Acceptance::Unknown,
            state: CommandState::Queued,
            bound_frame: None,
            first_bound_frame: None,
            executed_frame: None,
            reason: None,
            signed: None,
            cancel_requested: false,
            cancelled_by: None,
            restores: None,
            rejection_cause: None,
            mark: None,
            unsettled: Vec::new(),
            accepted_by: None,
            deadline_frame: None,
            deadline_cause: DeadlineCause::TimeToLive,
            is_waived: false,
            table: None,
        }
    }

    /// Returns the record of a queued command, with all that `origin` says about it.
    pub fn from_origin(spec: CommandSpec, origin: Origin) -> Self {
        let restores = if let Issuer::Restoration { id, .. } = &origin.issuer { Some(id.clone()) } else { None };
        let record = Self::new(spec, Some(origin.ttl_ms));
        Self { restores, acceptance: Acceptance::Origin(Box::new(origin)), ..record }
    }

    pub fn get_origin(&self) -> Option<&Origin> {
        if let Acceptance::Origin(origin) = &self.acceptance { Some(origin) } else { None }
    }

    /// Returns the Unix time at which `ttl_ms` starts. A client's clock that is ahead does not prolong it.
    pub fn get_start_time_ms(&self) -> Option<u64> {
        match &self.acceptance {
            Acceptance::Unknown => None,
            Acceptance::StartTime(time_ms) => Some(*time_ms),
            Acceptance::Origin(origin) => Some(origin.get_issue_time_ms().min(origin.received_at_ms)),
        }
    }

    /// Returns the Unix time at which an operator issued this command. `None` for one of the gateway.
    pub fn get_issue_time_ms(&self) -> Option<u64> {
        let time_ms = self.get_origin().map(Origin::get_issue_time_ms).or(self.get_start_time_ms());
        let is_rollback = self.get_origin().is_some_and(|origin| origin.issuer == Issuer::Rollback);
        time_ms.filter(|_| self.restores.is_none() && !is_rollback)
    }

    /// As [`Self::get_issue_time_ms`], and `None` unless the command is a setpoint.
    pub fn get_setpoint_time_ms(&self) -> Option<u64> {
        self.get_issue_time_ms().filter(|_| self.spec.action.is_repeatable())
    }

    /// Returns the command's rank among the setpoints: its sequence number, or that of the command that it restores.
    pub fn get_original_sequence(&self) -> Option<Sequence> {
        match self.get_origin() {
            Some(&Origin { issuer: Issuer::Restoration { sequence, .. }, .. }) => Some(sequence),
            _ => self.get_sequence(),
        }
    }

    /// Returns whether the journal must replace `stored`, which has the same ID, with this record. An ID never
    /// changes its action or value, since a client would take the other command's outcome for its own. A final
    /// row changes only to gain its cancellation, since a fetch can find its verdict record last.
    pub fn supersedes(&self, stored: &Self) -> bool {
        let adds_cancellation = self.cancelled_by.is_some()
            && stored.cancelled_by.is_none()
            && (self.mark, self.get_final_outcome()) == (stored.mark, stored.get_final_outcome());
        (!stored.state.is_final() || adds_cancellation) && self.spec == stored.spec && self != stored
    }

    pub fn get_final_outcome(&self) -> Option<Outcome> {
        match self.state {
            CommandState::Executed => {
                Some(Outcome::Executed { bound_frame: self.bound_frame?, executed_frame: self.executed_frame? })
            }
            CommandState::Failed => Some(Outcome::Failed),
            CommandState::Refused | CommandState::Lost => Some(Outcome::Rejected {
                // Version 1 of the journal has no causes.
                cause: self.rejection_cause.unwrap_or(RejectionCause::GatewayRestarted),
                bound_frame: self.bound_frame.filter(|_| self.state == CommandState::Lost),
            }),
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
    /// The journal ID under which a leader has read the device's mark and the controllers' heads.
    pub verified_journal_id: Option<JournalId>,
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
