//! Version 1 of the stored log entries and journal records. These layouts are frozen.

use gerrow_record::{CommandAction, CommandId, CommandSpec, CommandState, Frame, Sequence};
use serde::Deserialize;

use crate::command_record::CommandRecord;
use crate::config::BootId;
use crate::keys::SignatureBytes;
use crate::message::{Command, LogEntry, Outcome, Receipt, SignedCommand, V1_ACTION_NAMES};

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "(CommandId, usize, Option<f32>)")]
struct CommandSpecV1(CommandSpec);

impl TryFrom<(CommandId, usize, Option<f32>)> for CommandSpecV1 {
    type Error = String;

    fn try_from((id, index, value): (CommandId, usize, Option<f32>)) -> Result<Self, String> {
        let action = V1_ACTION_NAMES.get(index).and_then(|name| name.parse::<CommandAction>().ok());
        Ok(Self(CommandSpec { id, action: action.ok_or_else(|| format!("unknown action index {index}"))?, value }))
    }
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct SignedCommandV1 {
    spec: CommandSpecV1,
    sequence: Sequence,
    expiry: Frame,
    predecessor: Option<Sequence>,
    earlier_expiry: Frame,
    actuator_boot: BootId,
    signature: SignatureBytes,
}

impl From<SignedCommandV1> for SignedCommand {
    fn from(command: SignedCommandV1) -> Self {
        let SignedCommandV1 { spec, sequence, expiry, predecessor, earlier_expiry, actuator_boot, signature } = command;
        let body = Command {
            spec: spec.0,
            sequence,
            expiry,
            predecessor,
            actuator_boot,
            v1_earlier_expiry: Some(earlier_expiry),
        };
        Self { body, signature }
    }
}

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct LogEntryV1 {
    command: SignedCommandV1,
    /// Later versions have only appended variants to `Outcome`.
    receipt: Option<(Outcome, SignatureBytes)>,
}

impl From<LogEntryV1> for LogEntry {
    fn from(entry: LogEntryV1) -> Self {
        let command = SignedCommand::from(entry.command);
        let signer = command.get_actuator();
        Self { command, receipt: entry.receipt.map(|(outcome, signature)| Receipt { outcome, signer, signature }) }
    }
}

#[derive(Clone, Debug, Deserialize)]
pub struct CommandRecordV1 {
    spec: CommandSpecV1,
    ttl_ms: Option<u32>,
    state: CommandState,
    bound_frame: Option<Frame>,
    executed_frame: Option<Frame>,
    reason: Option<String>,
    signed: Option<SignedCommandV1>,
    cancel_requested: bool,
    restores: Option<CommandId>,
}

impl CommandRecordV1 {
    /// `position` is the command's index among its aircraft's submissions. Version 1 gave a refusal no sequence number,
    /// and the controllers' logs need one, so it gets its position, which is far below any number in use.
    pub fn migrate_record(self, position: Option<u64>) -> CommandRecord {
        let tombstone = position
            .filter(|_| self.state == CommandState::Refused)
            .map(|position| SignedCommand::create_unsigned_tombstone(self.spec.0.clone(), Sequence(position)));
        CommandRecord {
            state: self.state,
            bound_frame: self.bound_frame,
            first_bound_frame: self.bound_frame,
            executed_frame: self.executed_frame,
            reason: self.reason,
            signed: self.signed.map(SignedCommand::from).or(tombstone),
            cancel_requested: self.cancel_requested,
            restores: self.restores,
            ..CommandRecord::new(self.spec.0, self.ttl_ms)
        }
    }
}
