//! A block holds what all of an aircraft's processes on one host recorded between two drains of their rings.
//!
//! ```text
//! block   = "GRB" version:u8 length:u32 crc32:u32 header body    (little-endian; length and crc32 are the header's)
//! header  = postcard(BlockHeader, BlockSummary)
//! body    = zstd(chunk*)
//! chunk   = postcard(Process, entries: bytes)
//! ```
//!
//! The header has its own checksum, so a reader can search a segment without reading the bodies. In version 1 there is
//! no summary, and the length and the checksum cover the header and the body together.

use serde::{Deserialize, Serialize};

use crate::{CommandId, FORMAT_VERSION, Frame, Process};

pub const MAGIC: &[u8; 3] = b"GRB";
pub const PREFIX_BYTES: usize = 12;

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
    /// In version 1, the writer has deleted the segments below this one. A marker file now says so.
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

impl BlockHeader {
    /// Returns frame time minus host time, as far as this block shows it. Frame time starts from Unix time.
    pub fn get_offset_ns(&self) -> i64 {
        self.frame_offset_ns.unwrap_or(self.wall_offset_ns)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BlockSummary {
    pub body_bytes: usize,
    pub body_crc32: u32,
    /// The size that the segment before this session had when the session started, which tells a later truncation from a crash.
    pub preceding_bytes: u64,
    /// The fields of the last `Window` event so far, which so outlives the segment that holds it.
    pub window: Option<(Frame, u64)>,
    /// [`hash_id`] of each command that the client, the gateway or the airframe names in this block.
    pub id_hashes: Vec<u32>,
}

pub fn hash_id(id: &CommandId) -> u32 {
    crc32fast::hash(id.as_str().as_bytes())
}

/// Replaces the contents of `bytes` with a block, and sets the fields of `summary` that describe `body`.
pub fn encode_block(header: &BlockHeader, summary: &mut BlockSummary, body: &[u8], bytes: &mut Vec<u8>) {
    (summary.body_bytes, summary.body_crc32) = (body.len(), crc32fast::hash(body));
    bytes.clear();
    bytes.resize(PREFIX_BYTES, 0);
    postcard::to_io(&(header, summary), &mut *bytes).expect("a header always serializes into a Vec");
    let (prefix, covered) = bytes.split_at_mut(PREFIX_BYTES);
    let magic = [MAGIC[0], MAGIC[1], MAGIC[2], FORMAT_VERSION];
    let words = [magic, (covered.len() as u32).to_le_bytes(), crc32fast::hash(covered).to_le_bytes()];
    prefix.copy_from_slice(words.as_flattened());
    bytes.extend_from_slice(body);
}

/// Returns the version, the length and the checksum, if `bytes` starts with the prefix of a block.
pub fn decode_prefix(bytes: &[u8]) -> Option<(u8, usize, u32)> {
    let &[[magic @ .., version], length, checksum] = bytes.as_chunks::<4>().0.first_chunk()?;
    let length = u32::from_le_bytes(length) as usize;
    (magic == *MAGIC && (1..=FORMAT_VERSION).contains(&version) && length <= MAX_BLOCK_BYTES).then_some((
        version,
        length,
        u32::from_le_bytes(checksum),
    ))
}

/// Decodes the bytes that a prefix covers. Returns the length of the header too.
pub fn decode_header(version: u8, covered: &[u8]) -> Option<(BlockHeader, BlockSummary, usize)> {
    let (header, rest) = postcard::take_from_bytes(covered).ok()?;
    if version == 1 {
        let summary = BlockSummary { body_bytes: rest.len(), body_crc32: crc32fast::hash(rest), ..<_>::default() };
        return Some((header, summary, covered.len() - rest.len()));
    }
    let summary: BlockSummary = postcard::from_bytes(rest).ok()?;
    (summary.body_bytes <= MAX_BLOCK_BYTES).then_some((header, summary, covered.len()))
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
