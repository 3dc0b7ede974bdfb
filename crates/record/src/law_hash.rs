//! The short name of a control law, in datagrams, configurations and events.

use gerrow_law::LawDescription;
use serde::{Deserialize, Serialize};

/// Tells laws apart that differ by accident or on purpose. It is no defense against a forger.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LawHash(pub u32);

impl LawHash {
    pub fn compute_from(law: &LawDescription) -> Self {
        Self(crc32fast::hash(&postcard::to_stdvec(law).expect("a vector can't be full")))
    }
}
