//! Gets a table's rows to two channels before the command with its digest is signed.
//!
//! The rows cross the ground link once: one channel, the *source*, gets them, and the others fetch them from it. Each batch of
//! chunks waits for the source's answer to an offer that followed the previous one, so a slow link's queue holds at most one.

use gerrow_law::TableContent;
use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::message::{Message, TABLE_CHUNK_WORDS, TableChunk, TableMessage};
use gerrow_protocol::node::{Outbox, TrafficClass};
use gerrow_record::{Digest, Process, RejectionCause};

use crate::Uplink;
use crate::open_command::OpenCommand;
use crate::phase::{CommandPhase, Timer};

/// 0.8 s of a link of 22 kbit/s.
const BATCH_CHUNK_COUNT: usize = 4;
const MIN_OFFER_INTERVAL_NS: i64 = 200 * MILLISECOND_NS;
/// How long a protective command waits for an earlier command's rows.
const PROTECTIVE_TIMEOUT_NS: i64 = 100 * MILLISECOND_NS;

#[derive(Clone, Copy, Debug, Hash)]
struct ChannelProgress {
    answered_round: u32,
    missing_mask: u32,
}

#[derive(Clone, Debug, Hash)]
pub struct Staging {
    digest: Digest,
    channels: [ChannelProgress; 3],
    source_index: usize,
    /// The batches that the source has got.
    batch_count: usize,
    /// Of the latest offer, and of the first offer after the latest batch.
    round: u32,
    batch_round: u32,
    next_offer_ns: i64,
}

impl Staging {
    fn new(digest: Digest, source_index: usize) -> Self {
        let channels = [ChannelProgress { answered_round: 0, missing_mask: u32::MAX }; 3];
        Self { digest, channels, source_index, batch_count: 0, round: 0, batch_round: 0, next_offer_ns: 0 }
    }

    /// One of the two may lie, and the third channel then fetches the rows from the other.
    fn is_complete(&self) -> bool {
        self.channels.iter().filter(|channel| channel.missing_mask == 0).count() >= 2
    }

    /// Returns whether a batch is due, and first replaces a source that is silent, makes too little progress or serves no peer.
    fn select_source(&mut self, table: &TableContent) -> bool {
        let source = self.channels[self.source_index];
        let has_answered = source.answered_round >= self.batch_round;
        let max_batch_count = 2 * table.get_words().len().div_ceil(BATCH_CHUNK_COUNT * TABLE_CHUNK_WORDS) + 1;
        let is_waiting = !has_answered || source.missing_mask == 0;
        let is_overdue = self.channels.iter().any(|channel| channel.answered_round > self.batch_round + 1);
        if if is_waiting { !is_overdue } else { self.batch_count < max_batch_count } {
            return !is_waiting;
        }
        let mut others = (1..=3).map(|step| (self.source_index + step) % 3);
        self.source_index = others.find(|&index| self.channels[index].missing_mask != 0).unwrap_or(self.source_index);
        self.batch_count = 0;
        true
    }
}

impl Uplink {
    /// Returns whether `open` needs no rows that two channels lack.
    pub(crate) fn is_staged(&self, open: &OpenCommand) -> bool {
        let Some(digest) = open.record.spec.get_table_digest() else { return true };
        self.staging.as_ref().is_some_and(|staging| staging.digest == digest && staging.is_complete())
    }

    pub(crate) fn handle_table_message(&mut self, channel_index: usize, message: TableMessage) {
        if let TableMessage::Status { digest, round, missing_mask } = message
            && let Some(staging) = self.staging.as_mut().filter(|staging| staging.digest == digest)
            && let channel = &mut staging.channels[channel_index]
            && (channel.answered_round..=staging.round).contains(&round)
        {
            *channel = ChannelProgress { answered_round: round, missing_mask };
        }
    }

    /// Stages the table of the first open command that has one. The offers go on until that has executed, since a channel may restart.
    pub(crate) fn poll_staging(&mut self, now_ns: i64, outbox: &mut Outbox) -> Option<i64> {
        let mut open_commands = self.queue.iter().filter(|open| !open.is_rejected() && !open.has_effect());
        let first = open_commands.find_map(|open| Some((open.record.spec.get_table_digest()?, &open.record.table)));
        self.staging.take_if(|staging| first.is_none_or(|(digest, _)| digest != staging.digest));
        let ((digest, table), interval_ns) = (first?, self.estimate_round_trip_ns().max(MIN_OFFER_INTERVAL_NS));
        let staging = self.staging.get_or_insert_with(|| {
            let is_running = |&channel: &Process| self.monitor.is_running(channel, now_ns);
            Staging::new(digest, Process::CHANNELS.iter().position(is_running).unwrap_or(0))
        });
        let batch_table = table.as_ref().filter(|table| !staging.is_complete() && staging.select_source(table));
        // The relays carry this class on one path instead of all. The offer has it too, so that it does not overtake the batch.
        let class = if batch_table.is_some() { TrafficClass::Background } else { TrafficClass::Prompt };
        let mut send = |receivers: &[Process], message| {
            self.codec.send_message(0, receivers.iter().copied(), class, &Message::Table(message), outbox)
        };
        if let Some(table) = batch_table {
            let chunks = TableChunk::split_table(table, staging.channels[staging.source_index].missing_mask);
            for chunk in chunks.take(BATCH_CHUNK_COUNT) {
                send(&[Process::CHANNELS[staging.source_index]], TableMessage::Chunk(chunk));
            }
            staging.batch_count += 1;
            (staging.batch_round, staging.next_offer_ns) = (staging.round + 1, now_ns);
        }
        if now_ns >= staging.next_offer_ns {
            (staging.round, staging.next_offer_ns) = (staging.round + 1, now_ns + interval_ns);
            send(&Process::CHANNELS, TableMessage::Offer { digest, round: staging.round });
        }
        Some(staging.next_offer_ns)
    }

    /// Rejects the command at `index` if a protective command has waited too long for its rows. It is unsigned, so that takes no time.
    pub(crate) fn reject_slow_staging(&mut self, index: usize, now_ns: i64) {
        let open = &self.queue[index];
        let delays_protective = open.phase == CommandPhase::Queued
            && !self.is_staged(open)
            && self.queue.range(index + 1..).any(OpenCommand::is_protected);
        let open = &mut self.queue[index];
        open.timers.set_running(Timer::Staging, delays_protective, now_ns);
        if open.timers.has_elapsed(Timer::Staging, PROTECTIVE_TIMEOUT_NS, now_ns) {
            open.reject_command(RejectionCause::StagingOvertaken, now_ns);
        }
    }
}
