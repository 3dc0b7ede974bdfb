//! The messages that carry a table's rows. A receiver believes only the digest, so any process may send them.

use gerrow_law::TableContent;
use gerrow_record::Digest;
use serde::{Deserialize, Serialize};

/// Small enough for a slow ground link, and large enough that a `u32` has a bit for each chunk of a table.
pub const TABLE_CHUNK_WORDS: usize = TableContent::MAX_WORD_COUNT / u32::BITS as usize;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TableMessage {
    /// Gateway to channel: a command will activate this table. Asks for a [`Self::Status`].
    Offer { digest: Digest, round: u32 },
    /// Channel to gateway, with the `round` of the latest offer. `missing_mask` is 0 once the channel has the table.
    Status { digest: Digest, round: u32, missing_mask: u32 },
    /// Between computers. Bit N of `missing_mask` asks for chunk N.
    Request { digest: Digest, missing_mask: u32 },
    /// Gateway or computer to computer.
    Chunk(TableChunk),
}

/// The words from `index * TABLE_CHUNK_WORDS` on, of a table of `word_count` words.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableChunk {
    pub digest: Digest,
    pub word_count: u16,
    pub index: u8,
    pub words: Vec<[u8; 4]>,
}

impl TableChunk {
    /// Yields the chunks of `table` whose bits are set in `chunk_mask`.
    pub fn split_table(table: &TableContent, chunk_mask: u32) -> impl Iterator<Item = Self> {
        let chunks = (0..u32::BITS as u8).zip(table.get_words().chunks(TABLE_CHUNK_WORDS));
        chunks.filter(move |(index, _)| chunk_mask >> index & 1 == 1).map(|(index, words)| Self {
            digest: table.get_digest(),
            word_count: table.get_words().len() as u16,
            index,
            words: words.iter().map(|word| word.to_le_bytes()).collect(),
        })
    }
}
