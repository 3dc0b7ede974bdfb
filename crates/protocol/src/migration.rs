//! Versions 1 and 2 of the stored commands and journal rows, which had no chains. These layouts are frozen.
//!
//! Each old command becomes a record without a parent, so the journal, a controller and a device arrive at the same mark
//! for it, and its signatures stay valid.

use std::collections::BTreeSet;

use gerrow_record::{CommandAction, CommandId, CommandSpec, CommandState, Frame, Process, RejectionCause, Sequence};
use serde::Deserialize;

use crate::command_record::CommandRecord;
use crate::keys::SignatureBytes;
use crate::message::{
    Ancestry, ChainContent, ChainEntry, ChainRecord, Command, Incarnation, MAX_PARENTS, SignedCommand, V1_ACTION_NAMES,
};

/// Version 2 stored a refusal as a command with this expiry.
const REFUSAL_EXPIRY_V2: Frame = Frame(0);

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
pub(crate) struct SignedCommandV1(CommandSpecV1, Sequence, Frame, Option<Sequence>, Frame, Incarnation, SignatureBytes);

#[derive(Clone, Debug, Deserialize)]
pub(crate) struct SignedCommandV2 {
    #[serde(with = "gerrow_record::named_spec")]
    spec: CommandSpec,
    sequence: Sequence,
    expiry: Frame,
    predecessor: Option<Sequence>,
    incarnation: Incarnation,
    earlier_expiry: Option<Frame>,
    signature: SignatureBytes,
}

impl From<SignedCommandV1> for SignedCommand {
    fn from(command: SignedCommandV1) -> Self {
        let SignedCommandV1(spec, sequence, expiry, predecessor, earlier_expiry, incarnation, signature) = command;
        let (spec, earlier_expiry) = (spec.0, Some(earlier_expiry));
        SignedCommandV2 { spec, sequence, expiry, predecessor, incarnation, earlier_expiry, signature }.into()
    }
}

impl From<SignedCommandV2> for SignedCommand {
    fn from(command: SignedCommandV2) -> Self {
        let SignedCommandV2 { spec, sequence, expiry, predecessor, incarnation, earlier_expiry, signature } = command;
        let ancestry =
            earlier_expiry.map_or(Ancestry::Version2, |earlier_expiry| Ancestry::Version1 { earlier_expiry });
        let body = Command { spec, sequence, ancestry, expiry, is_last_version: true, predecessor, incarnation };
        Self { body, signature }
    }
}

/// Returns whether `entry` is version 2's note that every log had lost its sequence number. That record stays missing.
pub(crate) fn is_gap_marker(entry: &ChainEntry) -> bool {
    entry.get_signed().is_some_and(|entry| entry.receipt.is_none() && entry.command.body.expiry == REFUSAL_EXPIRY_V2)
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

#[derive(Clone, Debug, Deserialize)]
pub struct CommandRecordV2 {
    #[serde(with = "gerrow_record::named_spec")]
    spec: CommandSpec,
    ttl_ms: Option<u32>,
    issued_at_ms: Option<u64>,
    state: CommandState,
    bound_frame: Option<Frame>,
    first_bound_frame: Option<Frame>,
    executed_frame: Option<Frame>,
    reason: Option<String>,
    signed: Option<SignedCommandV2>,
    cancel_requested: bool,
    restores: Option<CommandId>,
    rejection_cause: Option<RejectionCause>,
    _complete_through: Sequence,
}

impl CommandRecordV1 {
    /// `position` is the command's index among its aircraft's submissions. Version 1 gave a refusal no sequence number,
    /// so it gets its position, as in version 2. That is far below any number in use.
    pub fn migrate_record(self, position: Option<u64>) -> CommandRecord {
        let signed = self.signed.map(SignedCommand::from);
        let refusal_sequence = position.filter(|_| self.state == CommandState::Refused).map(Sequence);
        let sequence = signed.as_ref().map(|command| command.body.sequence).or(refusal_sequence);
        CommandRecord {
            state: self.state,
            bound_frame: self.bound_frame,
            first_bound_frame: self.bound_frame,
            executed_frame: self.executed_frame,
            reason: self.reason,
            mark: sequence.map(|sequence| create_unchained_record(&self.spec.0, sequence).compute_mark()),
            signed,
            cancel_requested: self.cancel_requested,
            restores: self.restores,
            ..CommandRecord::new(self.spec.0, self.ttl_ms)
        }
    }
}

impl CommandRecordV2 {
    pub fn migrate_record(self) -> CommandRecord {
        let signed = self.signed.map(SignedCommand::from);
        CommandRecord {
            issued_at_ms: self.issued_at_ms,
            state: self.state,
            bound_frame: self.bound_frame,
            first_bound_frame: self.first_bound_frame,
            executed_frame: self.executed_frame,
            reason: self.reason,
            mark: signed.as_ref().map(|command| command.body.compute_mark()),
            signed: signed.filter(|command| command.body.expiry != REFUSAL_EXPIRY_V2),
            cancel_requested: self.cancel_requested,
            restores: self.restores,
            rejection_cause: self.rejection_cause,
            ..CommandRecord::new(self.spec, self.ttl_ms)
        }
    }
}

fn create_unchained_record(spec: &CommandSpec, sequence: Sequence) -> ChainRecord {
    ChainRecord { sequence, parents: Default::default(), content: ChainContent::Command(spec.clone()) }
}

/// Returns the records of all migrated `commands` of one aircraft, and the merges that give each chain one head.
pub fn chain_migrated_records(commands: &mut [&mut CommandRecord]) -> Vec<ChainRecord> {
    let mut used: BTreeSet<_> = commands.iter().filter_map(|command| command.get_sequence()).collect();
    let mut unused = (1..).map(Sequence).filter(|sequence| !used.contains(sequence));
    let mut records = Vec::new();
    for command in commands {
        // A final row without a number gets a low one, so that it never counts as the latest setpoint.
        let sequence = command.get_sequence().or_else(|| command.state.is_final().then(|| unused.next()).flatten());
        records.extend(sequence.map(|sequence| create_unchained_record(&command.spec, sequence)));
        command.mark = sequence.and(records.last()).map(ChainRecord::compute_mark);
    }
    used.extend(records.iter().map(|record| record.sequence));
    let mut sequence = used.last().copied().unwrap_or_default();
    for actuator in Process::ACTUATORS {
        let own_records = records.iter().filter(|record| record.get_actuator() == actuator);
        let (marks, mut head) = (BTreeSet::from_iter(own_records.map(ChainRecord::compute_mark)), None);
        for parents in Vec::from_iter(marks).chunks(MAX_PARENTS - 1) {
            sequence.0 += 1;
            let parents = head.iter().chain(parents).copied().collect();
            records.push(ChainRecord { sequence, parents, content: ChainContent::Merge(actuator) });
            head = records.last().map(ChainRecord::compute_mark);
        }
    }
    records
}
