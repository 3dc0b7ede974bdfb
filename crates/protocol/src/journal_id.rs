//! P2: the identities by which a gateway knows what its journal can have forgotten.

use std::fmt;
use std::str::FromStr;

use gerrow_record::CommandId;
use serde::{Deserialize, Serialize};

const HEX_DIGIT_COUNT: usize = 16;

/// A random value that is drawn at each start of a single gateway, and in each new epoch of the replicas. A journal has
/// every commit that was made under its current ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JournalId(pub u64);

impl JournalId {
    /// Returns the prefix of generated command IDs. No request from before this journal ID was drawn can have it.
    pub fn format_id_prefix(self) -> String {
        format!("{self}-")
    }

    pub fn is_prefix_of(self, id: &CommandId) -> bool {
        id.as_str().starts_with(&self.format_id_prefix())
    }
}

impl fmt::Display for JournalId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:0HEX_DIGIT_COUNT$x}", self.0)
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the journal ID {0:?} is not {HEX_DIGIT_COUNT} lowercase hexadecimal digits")]
pub struct InvalidJournalId(String);

impl FromStr for JournalId {
    type Err = InvalidJournalId;

    fn from_str(text: &str) -> Result<Self, InvalidJournalId> {
        let id = u64::from_str_radix(text, 16).ok().map(Self);
        id.filter(|id| id.to_string() == text).ok_or_else(|| InvalidJournalId(text.to_owned()))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JournalIdentity {
    pub journal_id: JournalId,
    /// The earliest journal ID since which the journal is proven to have lost no commit. Only commands that were accepted
    /// in this lineage are signed.
    pub lineage_id: JournalId,
}

impl JournalIdentity {
    /// Returns the identity of a journal that may have lost commits from before `journal_id`.
    pub fn new(journal_id: JournalId) -> Self {
        Self { journal_id, lineage_id: journal_id }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_canonical_text_is_parsed() {
        assert_eq!("00000000000000ab".parse(), Ok(JournalId(0xab)));
        for text in ["ab", "00000000000000AB", "+0000000000000ab", "00000000000000ab-", ""] {
            assert!(text.parse::<JournalId>().is_err(), "{text:?}");
        }
    }

    #[test]
    fn prefix_matches_only_its_own_journal_id() {
        let id = "00000000000000ab-release".parse().unwrap();
        assert_eq!([0xab, 0xa].map(|number| JournalId(number).is_prefix_of(&id)), [true, false]);
    }
}
