//! The encoding of every stored row, and what counts as damage. A row's own checksum lets a rebuild take it from a
//! damaged page.

use anyhow::{Result, ensure};
use rusqlite::{ErrorCode, ffi};
use serde::Serialize;
use serde::de::DeserializeOwned;

const CHECKSUM_BYTES: usize = 8;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Damage(pub String);

/// Returns whether `error` shows wrong or unreadable bytes in the journal, rather than a failure that may pass.
pub fn is_damage(error: &anyhow::Error) -> bool {
    use rusqlite::Error::{SqlInputError, SqliteFailure};
    match error.downcast_ref::<rusqlite::Error>() {
        // `Unknown` is an error in a statement, and all statements are valid for an intact schema.
        Some(SqliteFailure(error, _) | SqlInputError { error, .. }) => {
            matches!(error.code, ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown)
                || matches!(
                    error.extended_code.get(),
                    ffi::SQLITE_IOERR_READ | ffi::SQLITE_READONLY | ffi::SQLITE_TOOBIG
                )
        }
        // A row is missing, or a column has the wrong type.
        Some(_) => true,
        None => error.is::<Damage>(),
    }
}

pub fn encode_row(value: &impl Serialize) -> Result<Vec<u8>> {
    let mut bytes = postcard::to_stdvec(value)?;
    bytes.extend_from_slice(&blake3::hash(&bytes).as_bytes()[..CHECKSUM_BYTES]);
    Ok(bytes)
}

/// Decodes the first column of `row`.
pub fn decode_row<T: DeserializeOwned>(row: &rusqlite::Row) -> Result<T> {
    let bytes: Vec<u8> = row.get(0)?;
    let (payload, checksum) = bytes.split_at(bytes.len().saturating_sub(CHECKSUM_BYTES));
    ensure!(
        checksum == &blake3::hash(payload).as_bytes()[..CHECKSUM_BYTES],
        Damage("a row has a wrong checksum".into())
    );
    Ok(postcard::from_bytes(payload)?)
}
