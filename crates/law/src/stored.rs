//! The stored form of a device's memory: one byte of format version, and then postcard.

use serde::Serialize;
use serde::de::DeserializeOwned;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("the stored memory has format version {actual}; this release reads version {expected}")]
    Version { actual: u8, expected: u8 },
    #[error("the stored memory is damaged: {0}")]
    Damaged(#[from] postcard::Error),
}

pub fn encode_versioned(version: u8, memory: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&(version, memory)).expect("every sequence in a device's memory has a known length")
}

pub fn decode_versioned<T: DeserializeOwned>(expected: u8, bytes: &[u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes::<u8>(bytes)? {
        (actual, body) if actual == expected => Ok(postcard::from_bytes(body)?),
        (actual, _) => Err(DecodeError::Version { actual, expected }),
    }
}
