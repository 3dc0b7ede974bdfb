//! The layouts of versions 3 and 4 that have changed since. The types that they share with the current version have only
//! gained variants.

use gerrow_law::driver::Mark;
use gerrow_record::{CommandId, CommandSpec, CommandState, Frame, RejectionCause, Sequence};
use serde::Deserialize;

use crate::command_record::{Acceptance, CommandRecord};
use crate::keys::{SignatureBytes, Tag};
use crate::message::{
    Ancestry, ChainEntry, ChainRecord, Command, Incarnation, LogEntry, Outcome, Receipt, SignedCommand,
};

#[derive(Clone, Debug, Deserialize)]
pub struct SignedCommandV4 {
    spec: CommandSpec,
    sequence: Sequence,
    ancestry: Ancestry,
    expiry: Frame,
    is_last_version: bool,
    predecessor: Option<Sequence>,
    incarnation: Incarnation,
    signature: SignatureBytes,
}

impl From<SignedCommandV4> for SignedCommand {
    fn from(command: SignedCommandV4) -> Self {
        let SignedCommandV4 { spec, sequence, ancestry, expiry, is_last_version, predecessor, incarnation, signature } =
            command;
        Self {
            body: Command {
                spec,
                sequence,
                ancestry,
                expiry,
                is_last_version,
                predecessor,
                incarnation,
                version: 0,
                released_frame_count: 0,
            },
            signature,
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
pub enum ChainEntryV4 {
    Signed(SignedCommandV4, Option<Receipt>),
    Sealed(ChainRecord, Option<Outcome>, Tag),
}

impl From<ChainEntryV4> for ChainEntry {
    fn from(entry: ChainEntryV4) -> Self {
        match entry {
            ChainEntryV4::Signed(command, receipt) => Self::Signed(LogEntry { command: command.into(), receipt }),
            ChainEntryV4::Sealed(record, outcome, seal) => Self::Sealed { record, outcome, seal },
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct CommandRecordV4 {
    spec: CommandSpec,
    ttl_ms: Option<u32>,
    acceptance: Acceptance,
    state: CommandState,
    bound_frame: Option<Frame>,
    first_bound_frame: Option<Frame>,
    executed_frame: Option<Frame>,
    reason: Option<String>,
    signed: Option<SignedCommandV4>,
    cancel_requested: bool,
    restores: Option<CommandId>,
    rejection_cause: Option<RejectionCause>,
    mark: Option<Mark>,
    unsettled: Vec<SignedCommandV4>,
    _generation: Option<u64>,
    is_waived: bool,
}

impl From<CommandRecordV4> for CommandRecord {
    fn from(record: CommandRecordV4) -> Self {
        Self {
            acceptance: record.acceptance,
            state: record.state,
            bound_frame: record.bound_frame,
            first_bound_frame: record.first_bound_frame,
            executed_frame: record.executed_frame,
            reason: record.reason,
            signed: record.signed.map(SignedCommand::from),
            cancel_requested: record.cancel_requested,
            restores: record.restores,
            rejection_cause: record.rejection_cause,
            mark: record.mark,
            unsettled: record.unsettled.into_iter().map(SignedCommand::from).collect(),
            is_waived: record.is_waived,
            ..Self::new(record.spec, record.ttl_ms)
        }
    }
}
