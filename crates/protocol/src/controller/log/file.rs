//! The file of a controller's command log: its entries in any order, and its compaction.

use gerrow_law::driver::Mark;
use gerrow_record::Sequence;
use serde::{Deserialize, Serialize};

use crate::keys::SignatureBytes;
use crate::message::{ChainEntry, LogEntry, Outcome, Receipt, SignedCommand};
use crate::migration::{SignedCommandV1, SignedCommandV2};
use crate::node::Action;

/// The file is compacted once it has this many entries more than twice the live ones.
const COMPACTION_SLACK_ENTRIES: usize = 16_384;
/// How many entries a compaction encodes with each write. Encoding a long log at once would take several frames.
const COMPACTION_STEP_ENTRIES: usize = 64;

/// The variant index is the format version: a new layout gets a new variant. `Outcome` has only gained variants.
#[derive(Serialize, Deserialize)]
enum Stored {
    #[serde(skip_serializing)]
    CommandV1(SignedCommandV1, Option<(Outcome, SignatureBytes)>),
    ConfirmationV1,
    #[serde(skip_serializing)]
    CommandV2(
        SignedCommandV2,
        Option<Receipt>,
        #[expect(dead_code, reason = "it is only part of the layout")] Sequence,
    ),
    CoverageV2(Option<Sequence>),
    ChainV3(ChainEntry),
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
            Self::ChainV3(entry) => return Some(entry),
            Self::ConfirmationV1 | Self::CoverageV2(_) => return None,
        };
        Some(ChainEntry::Signed(LogEntry { command, receipt }))
    }
}

/// Decodes an entry of any version.
pub fn decode_stored_entry(bytes: &[u8]) -> Option<ChainEntry> {
    postcard::from_bytes::<Stored>(bytes).ok()?.into_entry()
}

fn encode_entry(entry: &ChainEntry) -> Vec<u8> {
    postcard::to_stdvec(&Stored::ChainV3(entry.clone())).expect("encoding to a vector can't fail")
}

#[derive(Clone, Debug, Default)]
pub struct LogFile {
    entry_count: usize,
    /// Stored entries that this build can't decode. They stay in the file, for a build that can.
    pub undecodable_entries: Vec<Vec<u8>>,
    /// The replacement of the file so far: the entries up to a mark, and those written since the compaction began.
    compaction: Option<(Option<Mark>, Vec<Vec<u8>>)>,
}

impl LogFile {
    pub fn load_entries(stored_entries: &[Vec<u8>], mut insert_entry: impl FnMut(ChainEntry)) -> Self {
        let mut file = Self { entry_count: stored_entries.len(), ..Self::default() };
        for bytes in stored_entries {
            match postcard::from_bytes::<Stored>(bytes) {
                Ok(stored) => stored.into_entry().into_iter().for_each(&mut insert_entry),
                Err(_) => file.undecodable_entries.push(bytes.clone()),
            }
        }
        file
    }

    /// Returns the write that stores `entry`. `find_next` returns the first of the `live_count` entries above a mark.
    pub fn write_entry<'a>(
        &mut self,
        entry: &ChainEntry,
        live_count: usize,
        find_next: impl Fn(Option<Mark>) -> Option<(Mark, &'a ChainEntry)>,
    ) -> Action {
        self.entry_count += 1;
        if self.entry_count > 2 * live_count + self.undecodable_entries.len() + COMPACTION_SLACK_ENTRIES {
            self.compaction.get_or_insert_with(|| (None, self.undecodable_entries.clone()));
        }
        if let Some((mut cursor, mut encoded_entries)) = self.compaction.take() {
            encoded_entries.push(encode_entry(entry));
            for _ in 0..COMPACTION_STEP_ENTRIES {
                let Some((mark, live_entry)) = find_next(cursor) else {
                    self.entry_count = encoded_entries.len();
                    return Action::Rewrite(encoded_entries);
                };
                cursor = Some(mark);
                encoded_entries.push(encode_entry(live_entry));
            }
            self.compaction = Some((cursor, encoded_entries));
        }
        Action::Append(encode_entry(entry))
    }
}
