//! P2: the acknowledgements of the gateway's journal entries. The gateway shows a refusal as final once it is acknowledged,
//! so that acknowledgement waits for an fsync.

use std::collections::VecDeque;

use gerrow_record::Process;

use crate::command_log::CommandLog;
use crate::context::Context;
use crate::message::{JournalAck, Message};

/// While the disk is full, the gateway's retries would add to the queue without end.
const MAX_PENDING_ACKS: usize = 256;

#[derive(Clone, Debug, Default, Hash)]
pub struct JournalAcks {
    /// Each with the write count that must be durable.
    pending: VecDeque<(u64, JournalAck)>,
    pub synced_write_count: u64,
}

impl JournalAcks {
    /// `log` must already hold the entries of `ack`.
    pub fn acknowledge_entries(&mut self, ack: JournalAck, log: &mut CommandLog, context: &mut Context) {
        let mut entries = ack.sequences.iter().filter_map(|&sequence| log.get_entry(sequence));
        match entries.find(|entry| entry.command.body.is_tombstone()).cloned() {
            None => context.send_message([Process::GATEWAY], &Message::JournalAck(ack)),
            Some(refusal) if self.pending.len() < MAX_PENDING_ACKS => {
                self.pending.push_back((log.sync_entry(refusal, context.outbox), ack))
            }
            Some(_) => {}
        }
    }

    pub fn send_durable_acks(&mut self, context: &mut Context) {
        while let Some((_, ack)) = self.pending.pop_front_if(|(count, _)| *count <= self.synced_write_count) {
            context.send_message([Process::GATEWAY], &Message::JournalAck(ack));
        }
    }
}
