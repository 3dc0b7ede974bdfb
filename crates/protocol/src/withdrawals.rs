//! The commands that the gateway has rejected while a signed version of them is still valid.

use std::collections::BTreeSet;

use gerrow_record::Sequence;

use crate::message::MAX_IN_FLIGHT_COMMANDS;

/// Far more than the gateway signs within the validity of one version.
const MAX_SEQUENCE_COUNT: usize = 8 * MAX_IN_FLIGHT_COMMANDS;

#[derive(Clone, Debug, Default, Hash)]
pub struct Withdrawals(BTreeSet<Sequence>);

impl Withdrawals {
    pub fn insert_sequences(&mut self, sequences: Vec<Sequence>) {
        self.0.extend(sequences);
        while self.0.len() > MAX_SEQUENCE_COUNT {
            self.0.pop_first();
        }
    }

    pub fn contains_sequence(&self, sequence: Sequence) -> bool {
        self.0.contains(&sequence)
    }
}
