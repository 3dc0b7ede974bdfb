//! A block holds what all of an aircraft's processes on one host recorded between two drains of their rings.
//!
//! ```text
//! block   = "GRB" version:u8 length:u32 crc32:u32 body     (little-endian; length and crc32 are the body's)
//! body    = postcard(BlockHeader) zstd(chunk*)
//! chunk   = postcard(Process, entries: bytes)
//! ```

use std::io::{self, ErrorKind, Read};

use serde::{Deserialize, Serialize};

use crate::{FORMAT_VERSION, Process};

const MAGIC: [u8; 4] = [b'G', b'R', b'B', FORMAT_VERSION];
const PREFIX_BYTES: usize = 12;

/// Bounds what a corrupt length field can make a reader allocate.
pub const MAX_BLOCK_BYTES: usize = 64 << 20;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct BlockHeader {
    /// The first segment of this run of the writer. Times are comparable only within a session.
    pub session: u64,
    /// Counts the session's blocks, including those that could not be written.
    pub index: u64,
    /// How many blocks directly before this one could not be written.
    pub dropped_count: u64,
    /// The writer has deleted the segments below this one.
    pub first_segment: u64,
    pub is_last: bool,
    /// The times of the earliest entry and of the drain.
    pub start_ns: i64,
    pub end_ns: i64,
    /// Frame time minus host time, to about a frame, if an entry showed it.
    pub frame_offset_ns: Option<i64>,
    /// Unix time minus host time.
    pub wall_offset_ns: i64,
}

pub struct Block {
    pub header: BlockHeader,
    pub compressed: Vec<u8>,
}

/// Replaces the contents of `bytes` with a block.
pub fn encode_block(header: &BlockHeader, compressed: &[u8], bytes: &mut Vec<u8>) {
    bytes.clear();
    bytes.resize(PREFIX_BYTES, 0);
    postcard::to_io(header, &mut *bytes).expect("a header always serializes into a Vec");
    bytes.extend_from_slice(compressed);
    let (prefix, body) = bytes.split_at_mut(PREFIX_BYTES);
    let words = [MAGIC, (body.len() as u32).to_le_bytes(), crc32fast::hash(body).to_le_bytes()];
    prefix.copy_from_slice(words.as_flattened());
}

/// Returns the next block, or `None` at the end of the segment and at a torn or corrupt block.
pub fn read_block(segment: &mut impl Read) -> io::Result<Option<Block>> {
    let mut prefix = [[0; 4]; 3];
    match segment.read_exact(prefix.as_flattened_mut()) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
        result => result?,
    }
    let [magic, length, checksum] = prefix;
    let length = u32::from_le_bytes(length) as usize;
    if magic != MAGIC || length > MAX_BLOCK_BYTES {
        return Ok(None);
    }
    let mut body = Vec::with_capacity(length);
    segment.take(length as u64).read_to_end(&mut body)?;
    if crc32fast::hash(&body) != u32::from_le_bytes(checksum) {
        return Ok(None);
    }
    Ok(postcard::take_from_bytes(&body).ok().map(|(header, rest)| Block { header, compressed: rest.to_vec() }))
}

pub fn encode_chunk(process: Process, entries: &[u8], bytes: &mut Vec<u8>) {
    postcard::to_io(&(process, entries.len()), &mut *bytes).expect("a chunk prefix always serializes into a Vec");
    bytes.extend_from_slice(entries);
}

/// Removes the first chunk from `bytes`.
pub fn decode_chunk<'a>(bytes: &mut &'a [u8]) -> Option<(Process, &'a [u8])> {
    let (chunk, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(chunk)
}
