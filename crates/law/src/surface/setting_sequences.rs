//! For `#[serde(with)]`: the sequence number of each setting. If only the first three settings have one, those are bare, as
//! every release has stored them. Otherwise [`ESCAPE`] precedes all of them.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserializer, Serialize, Serializer};

use super::SetpointHistory;
use crate::{MAX_SETTING_COUNT, Sequence};

type Sequences = [Sequence; MAX_SETTING_COUNT];

const ESCAPE: Sequence = Sequence(u64::MAX);

pub fn serialize<S: Serializer>(sequences: &Sequences, serializer: S) -> Result<S::Ok, S::Error> {
    let [first, second, third, others @ ..] = *sequences;
    match first != ESCAPE && others.iter().all(|sequence| sequence.0 == 0) {
        true => (first, (second, third)).serialize(serializer),
        false => (ESCAPE, sequences).serialize(serializer),
    }
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Sequences, D::Error> {
    deserializer.deserialize_tuple(2, SequencesVisitor)
}

struct SequencesVisitor;

impl<'de> Visitor<'de> for SequencesVisitor {
    type Value = Sequences;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("the sequence numbers of the settings")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Sequences, A::Error> {
        let sequences = match elements.next_element()? {
            Some(ESCAPE) => elements.next_element()?,
            Some(first) => elements
                .next_element()?
                .map(|(second, third)| SetpointHistory::from_sequences(&[first, second, third]).sequences),
            None => None,
        };
        sequences.ok_or_else(|| A::Error::invalid_length(0, &self))
    }
}
