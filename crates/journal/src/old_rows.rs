//! A command's row in versions 1 and 2 of the journal, and its record on a chain. These layouts are frozen.

use std::collections::BTreeSet;

use gerrow_protocol::message::{ChainContent, ChainRecord, MAX_PARENTS, SignedCommand};
use gerrow_protocol::migration::{CommandSpecV1, REFUSAL_EXPIRY_V2, SignedCommandV1, SignedCommandV2};
use gerrow_record::{CommandId, CommandSpec, CommandState, Frame, Process, RejectionCause, Sequence};
use gerrow_uplink::{Acceptance, CommandRecord};
use serde::Deserialize;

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
            acceptance: self.issued_at_ms.map_or(Acceptance::Unknown, Acceptance::StartTime),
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
