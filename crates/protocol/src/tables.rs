//! The rows of tables, such as a route, in a computer's memory.
//!
//! Commands and records hold only a table's digest, and a table exists here only once its words have that digest. So the law gets
//! all rows of one table, and never a mixture. A computer asks the other four for each table that it needs and lacks. The
//! controllers hold the active ones only so that they outlive a restart of all channels.

use gerrow_law::{SettingValues, SettingWords, TableContent};
use gerrow_record::{Digest, Frame, Process};

use crate::context::Context;
use crate::message::{Lock, Message, TABLE_CHUNK_WORDS, TableChunk, TableMessage};

/// Besides the needed ones: the parents of competing records, and the targets of rollbacks.
const MAX_SPARE_TABLE_COUNT: usize = 4;
/// After this many frames of requests, a reset goes on without an active table.
const LOSS_TIMEOUT_FRAMES: u32 = 10;
/// Outlasts several of the gateway's intervals between offers.
const OFFER_TIMEOUT_FRAMES: u64 = 250;
/// What one request can cost its receiver, and a burst that the requester's socket holds four times.
const MAX_REPLY_CHUNK_COUNT: usize = 16;

/// A table as one sender has sent it so far. Each sender has its own, so a liar can't spoil another's.
#[derive(Clone, Debug, Default, Hash)]
struct Assembly {
    words: Vec<[u8; 4]>,
    received_mask: u32,
}

impl Assembly {
    /// Returns the table once all chunks are there and have its digest.
    fn add_chunk(&mut self, chunk: &TableChunk) -> Option<TableContent> {
        let (word_count, start_index) = (usize::from(chunk.word_count), usize::from(chunk.index) * TABLE_CHUNK_WORDS);
        let end_index = word_count.min(start_index + TABLE_CHUNK_WORDS);
        if word_count > TableContent::MAX_WORD_COUNT
            || start_index >= end_index
            || chunk.words.len() != end_index - start_index
        {
            return None;
        }
        self.words.resize(word_count, [0; 4]);
        self.words[start_index..end_index].copy_from_slice(&chunk.words);
        self.received_mask |= 1 << chunk.index;
        if (self.received_mask.trailing_ones() as usize) < word_count.div_ceil(TABLE_CHUNK_WORDS) {
            return None;
        }
        let table = TableContent::new(std::mem::take(self).words.into_iter().map(f32::from_le_bytes).collect());
        (table.get_digest() == chunk.digest).then_some(table)
    }
}

#[derive(Clone, Debug, Default, Hash)]
struct Fetch {
    digest: Digest,
    /// One for each computer, and the last for the gateway.
    assemblies: [Assembly; Process::COMPUTERS.len() + 1],
    request_frame: Option<Frame>,
    /// The frames with a request while the table was active.
    active_frame_count: u32,
}

impl Fetch {
    fn get_assembly(&mut self, sender: Process) -> &mut Assembly {
        &mut self.assemblies[sender.get_index().min(Process::COMPUTERS.len())]
    }
}

#[derive(Clone, Copy, Debug, Hash)]
struct Offer {
    digest: Digest,
    round: u32,
    frame: Frame,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct TableStore {
    /// The most recently needed one is last.
    tables: Vec<TableContent>,
    fetches: Vec<Fetch>,
    /// The gateway stages one table at a time.
    offer: Option<Offer>,
}

impl TableStore {
    pub fn find_table(&self, digest: Digest) -> Option<&TableContent> {
        self.tables.iter().rfind(|table| table.get_digest() == digest)
    }

    pub fn has_tables(&self, digests: impl IntoIterator<Item = Digest>) -> bool {
        digests.into_iter().all(|digest| self.find_table(digest).is_some())
    }

    pub fn resolve_settings(&self, words: SettingWords) -> SettingValues {
        SettingValues::new(words, |digest| self.find_table(digest))
    }

    /// Returns a bit for each setting of `words` whose table no computer has supplied in time.
    pub fn find_lost_mask(&self, words: &SettingWords) -> u8 {
        let is_lost = |digest| {
            self.fetches.iter().any(|fetch| fetch.digest == digest && fetch.active_frame_count > LOSS_TIMEOUT_FRAMES)
        };
        words.iter_tables().filter(|&(_, digest)| is_lost(digest)).map(|(index, _)| 1 << index).sum()
    }

    /// Returns whether `message` has completed a table.
    pub fn handle_message(&mut self, sender: Process, message: TableMessage, context: &mut Context) -> bool {
        let is_from_gateway = sender == Process::GATEWAY;
        match message {
            TableMessage::Offer { digest, round } if is_from_gateway => {
                self.offer = Some(Offer { digest, round, frame: context.get_frame() });
                self.send_status(digest, context);
            }
            TableMessage::Request { digest, missing_mask } if sender.is_computer() => {
                let table = self.find_table(digest).filter(|_| context.admit_costly_operation(sender));
                let chunks = table.into_iter().flat_map(|table| TableChunk::split_table(table, missing_mask));
                for chunk in chunks.take(MAX_REPLY_CHUNK_COUNT) {
                    context.send_message([sender], &Message::Table(TableMessage::Chunk(chunk)));
                }
            }
            TableMessage::Chunk(chunk) if is_from_gateway || sender.is_computer() => {
                // The gateway's first chunks precede its offer.
                if is_from_gateway && self.offer.is_none_or(|offer| offer.digest != chunk.digest) {
                    self.offer = Some(Offer { digest: chunk.digest, round: 0, frame: context.get_frame() });
                    self.require_table(chunk.digest);
                }
                let fetch = self.fetches.iter_mut().find(|fetch| fetch.digest == chunk.digest);
                if let Some(table) = fetch.and_then(|fetch| fetch.get_assembly(sender).add_chunk(&chunk)) {
                    self.fetches.retain(|fetch| fetch.digest != chunk.digest);
                    self.tables.push(table);
                    self.send_status(chunk.digest, context);
                    return true;
                }
            }
            _ => {}
        }
        false
    }

    /// Tells the gateway what is missing of the table `digest`, if it offers that.
    fn send_status(&mut self, digest: Digest, context: &mut Context) {
        let Some(Offer { round, .. }) = self.offer.filter(|offer| offer.digest == digest) else { return };
        let missing_mask = self.require_table(digest).map_or(0, |fetch| {
            // Only a whole table is reported as 0, since an assembly starts anew if its digest is wrong.
            !fetch.get_assembly(Process::GATEWAY).received_mask
        });
        context.send_message([Process::GATEWAY], &Message::Table(TableMessage::Status { digest, round, missing_mask }));
    }

    /// Keeps the table `digest` from eviction, or returns its fetch.
    fn require_table(&mut self, digest: Digest) -> Option<&mut Fetch> {
        if let Some(index) = self.tables.iter().rposition(|table| table.get_digest() == digest) {
            self.tables[index..].rotate_left(1);
            return None;
        }
        if self.fetches.iter().all(|fetch| fetch.digest != digest) {
            self.fetches.push(Fetch { digest, ..Fetch::default() });
        }
        self.fetches.iter_mut().find(|fetch| fetch.digest == digest)
    }

    /// Keeps or fetches the tables of `lock`, of the gateway's offer, and of the open commands with `commanded`.
    pub fn poll(&mut self, lock: Option<&Lock>, commanded: impl Iterator<Item = Digest>, context: &mut Context) {
        let frame = context.get_frame();
        self.offer.take_if(|offer| frame.0.abs_diff(offer.frame.0) > OFFER_TIMEOUT_FRAMES);
        let active = lock.and_then(Lock::get_settings).into_iter().flat_map(SettingWords::iter_table_digests);
        let mut needed = Vec::from_iter(active);
        let active_count = needed.len();
        needed.extend(commanded.chain(self.offer.map(|offer| offer.digest)));
        self.fetches.retain(|fetch| needed.contains(&fetch.digest));
        for (index, &digest) in needed.iter().enumerate() {
            let Some(fetch) = self.require_table(digest) else { continue };
            context.wake_in_frame(frame + 1, 0);
            if fetch.request_frame.replace(frame) == Some(frame) {
                continue;
            }
            fetch.active_frame_count = fetch.active_frame_count.saturating_add((index < active_count).into());
            for peer in Process::COMPUTERS {
                let missing_mask = !fetch.get_assembly(peer).received_mask;
                context.send_message([peer], &Message::Table(TableMessage::Request { digest, missing_mask }));
            }
        }
        self.tables.drain(..self.tables.len().saturating_sub(needed.len() + MAX_SPARE_TABLE_COUNT));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_table(word_count: usize, offset: f32) -> TableContent {
        TableContent::new((0..word_count).map(|index| index as f32 + offset).collect())
    }

    #[test]
    fn chunks_in_any_order_give_the_table_only_with_the_last() {
        for word_count in [1, TABLE_CHUNK_WORDS, TABLE_CHUNK_WORDS + 1, TableContent::MAX_WORD_COUNT] {
            let (table, mut assembly) = (create_table(word_count, 0.0), Assembly::default());
            let chunks = Vec::from_iter(TableChunk::split_table(&table, u32::MAX));
            let results = Vec::from_iter(chunks.iter().rev().filter_map(|chunk| assembly.add_chunk(chunk)));
            assert_eq!(Vec::from_iter(results.iter().map(TableContent::get_words)), [table.get_words()]);
        }
    }

    #[test]
    fn mixture_of_two_tables_and_malformed_chunks_give_no_table() {
        let (old, new) = (create_table(300, 0.0), create_table(300, 0.5));
        let mut assembly = Assembly::default();
        for chunk in TableChunk::split_table(&old, 0b010).chain(TableChunk::split_table(&new, 0b101)) {
            assert_eq!(assembly.add_chunk(&TableChunk { digest: new.get_digest(), ..chunk }), None);
        }
        let chunk = TableChunk::split_table(&new, 1).next().unwrap();
        for (word_count, index) in [(0, 0), (5, 0), (300, 2), (300, 3), (u16::MAX, 0), (u16::MAX, 200), (4096, 32)] {
            assert_eq!(assembly.add_chunk(&TableChunk { word_count, index, ..chunk.clone() }), None);
        }
        assert_eq!(assembly.received_mask, 0);
    }
}
