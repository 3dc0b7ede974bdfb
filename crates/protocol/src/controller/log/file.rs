//! The file of a controller's command log: its entries in any order, and its rotation, which bounds what a start reads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use gerrow_law::driver::Mark;
use gerrow_record::Sequence;
use serde::{Deserialize, Serialize};

use crate::keys::SignatureBytes;
use crate::message::{ChainEntry, LogEntry, Outcome, Receipt, SignedCommand};
use crate::migration::{ChainEntryV4, SignedCommandV1, SignedCommandV2};
use crate::node::Action;

/// The file is compacted once it has this many entries more than twice the live ones.
pub const COMPACTION_SLACK_ENTRIES: usize = 16_384;
/// How many entries a compaction encodes with each write. Encoding a long log at once would take several frames.
const COMPACTION_STEP_ENTRIES: usize = 64;

/// The variant index is the format version: a new layout gets a new variant. `Outcome` has only gained variants.
#[derive(Serialize, Deserialize)]
enum Stored {
    #[serde(skip_serializing)]
    CommandV1(SignedCommandV1, Option<(Outcome, SignatureBytes)>),
    ConfirmationV1,
    #[serde(skip_serializing)]
    #[expect(dead_code, reason = "the sequence number is only part of the layout")]
    CommandV2(SignedCommandV2, Option<Receipt>, Sequence),
    CoverageV2(Option<Sequence>),
    #[serde(skip_serializing)]
    ChainV3(ChainEntryV4),
    FrontierV4(Frontier),
    ChainV5(ChainEntry),
}

/// What the log knows about the records in its earlier segments. It follows the entries with which a rotation begins a file.
#[derive(Serialize, Deserialize)]
pub struct Frontier {
    pub heads: BTreeSet<Mark>,
    pub missing_parents: BTreeSet<Mark>,
    pub evicted_through: [Sequence; 4],
}

#[expect(clippy::large_enum_variant, reason = "a start handles one at a time")]
pub enum LoadedItem {
    Entry(ChainEntry),
    Frontier(Frontier),
}

impl Stored {
    fn into_entry(self) -> Option<ChainEntry> {
        let (command, receipt) = match self {
            Self::CommandV1(command, receipt) => {
                let command = SignedCommand::from(command);
                let signer = command.get_actuator();
                (command, receipt.map(|(outcome, signature)| Receipt { outcome, signer, signature }))
            }
            Self::CommandV2(command, receipt, _) => (command.into(), receipt),
            Self::ChainV3(entry) => return Some(entry.into()),
            Self::ChainV5(entry) => return Some(entry),
            Self::ConfirmationV1 | Self::CoverageV2(_) | Self::FrontierV4(_) => return None,
        };
        Some(ChainEntry::Signed(LogEntry { command, receipt }))
    }
}

/// Decodes an entry of any version.
pub fn decode_stored_entry(bytes: &[u8]) -> Option<ChainEntry> {
    postcard::from_bytes::<Stored>(bytes).ok()?.into_entry()
}

fn encode_entry(entry: &ChainEntry) -> Vec<u8> {
    encode_stored(&Stored::ChainV5(entry.clone()))
}

fn encode_stored(stored: &Stored) -> Vec<u8> {
    postcard::to_stdvec(stored).expect("encoding to a vector can't fail")
}

#[derive(Clone, Debug, Default)]
pub struct LogFile {
    entry_count: usize,
    /// Stored entries that this build can't decode. They stay in the file, for a build that can.
    pub undecodable_entries: Vec<Vec<u8>>,
    /// The replacement of the file so far: the entries before a bound, and those written since the compaction began.
    compaction: Option<(Bound<Mark>, Vec<Vec<u8>>)>,
}

impl LogFile {
    pub fn load_entries(stored_entries: &[Vec<u8>], mut load_item: impl FnMut(LoadedItem)) -> Self {
        let mut file = Self { entry_count: stored_entries.len(), ..Self::default() };
        for bytes in stored_entries {
            match postcard::from_bytes::<Stored>(bytes) {
                Ok(Stored::FrontierV4(frontier)) => load_item(LoadedItem::Frontier(frontier)),
                Ok(stored) => stored.into_entry().into_iter().map(LoadedItem::Entry).for_each(&mut load_item),
                Err(_) => file.undecodable_entries.push(bytes.clone()),
            }
        }
        file
    }

    /// Returns the write that stores `entry`, after which the log has the `live` ones in memory.
    pub fn write_entry(
        &mut self,
        entry: &ChainEntry,
        live: &BTreeMap<Mark, Box<ChainEntry>>,
        create_frontier: impl FnOnce() -> Frontier,
    ) -> Action {
        self.entry_count += 1;
        if self.entry_count > 2 * live.len() + self.undecodable_entries.len() + COMPACTION_SLACK_ENTRIES {
            self.compaction.get_or_insert_with(|| (Bound::Unbounded, self.undecodable_entries.clone()));
        }
        if let Some((start, mut encoded_entries)) = self.compaction.take() {
            let step = live.range((start, Bound::Unbounded)).take(COMPACTION_STEP_ENTRIES);
            encoded_entries.extend([entry].into_iter().chain(step.clone().map(|(_, live)| &**live)).map(encode_entry));
            let Some((&last, _)) = step.clone().nth(COMPACTION_STEP_ENTRIES - 1) else {
                encoded_entries.push(encode_stored(&Stored::FrontierV4(create_frontier())));
                self.entry_count = encoded_entries.len();
                return Action::Rotate(encoded_entries);
            };
            self.compaction = Some((Bound::Excluded(last), encoded_entries));
        }
        Action::Append(encode_entry(entry))
    }
}
