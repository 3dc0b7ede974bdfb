//! A segment's file: blocks of commands, blocks of chain records, one block of summaries, and the two indexes.
//!
//! A block is a magic number, its length, its checksum, and the zstd frame of its rows. So it can be found and read in a file
//! whose other parts are damaged.

use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::SegmentInfo;
use super::files::{FileKind, FileWriter, OpenFile, truncate_hash};
use super::index::{IndexEntry, IndexInfo, add_merged_indexes, hash_id, hash_mark, write_index};
use super::search::TermFilter;
use crate::Entry;
use crate::chains::ChainRow;

/// A look-up of an old ID decodes this many rows, in about 0.1 ms.
pub const BLOCK_ROWS: usize = 64;
const MAGIC: [u8; 4] = *b"GRWB";
const HEADER_BYTES: usize = 16;
const COMPRESSION_LEVEL: i32 = 1;

/// What lets a search skip a block of commands.
#[derive(Serialize, Deserialize)]
pub struct BlockSummary {
    pub offset: u32,
    pub last_event_id: u64,
    pub order_keys: RangeInclusive<i64>,
    pub terms: TermFilter,
}

#[derive(Serialize, Deserialize)]
pub enum Block {
    Commands(Vec<Entry>),
    Records(Vec<ChainRow>),
    Summaries(Vec<BlockSummary>),
}

impl Block {
    pub fn into_commands(self) -> Vec<Entry> {
        if let Self::Commands(entries) = self { entries } else { Vec::new() }
    }

    pub fn into_records(self) -> Vec<ChainRow> {
        if let Self::Records(rows) = self { rows } else { Vec::new() }
    }

    pub fn into_summaries(self) -> Vec<BlockSummary> {
        if let Self::Summaries(summaries) = self { summaries } else { Vec::new() }
    }
}

#[derive(Default)]
pub struct Contents {
    /// In the order of their event IDs.
    pub entries: Vec<Entry>,
    pub chain_rows: Vec<ChainRow>,
}

fn format_header(payload: &[u8]) -> Vec<u8> {
    let checksum: [u8; 8] = truncate_hash(blake3::hash(payload));
    [&MAGIC[..], &(payload.len() as u32).to_le_bytes(), &checksum].concat()
}

/// Returns the length of the payload.
fn parse_header(header: &[u8]) -> Option<usize> {
    Some(u32::from_le_bytes(*header.strip_prefix(&MAGIC)?.first_chunk()?) as usize)
}

fn decode_payload(payload: &[u8]) -> Result<Block> {
    Ok(postcard::from_bytes(&zstd::decode_all(payload)?)?)
}

pub fn read_block(file: &OpenFile, offset: u32) -> Result<Block> {
    let header = file.read_bytes(offset.into(), HEADER_BYTES)?;
    let payload = file.read_bytes(u64::from(offset) + HEADER_BYTES as u64, parse_header(&header).unwrap_or(0))?;
    ensure!(
        header == format_header(&payload),
        file.describe_damage(&format!("the block at byte {offset} has a wrong checksum"))
    );
    decode_payload(&payload)
}

/// Returns the rows of the intact blocks in `bytes`.
pub fn scan_blocks(mut bytes: &[u8]) -> Result<Contents> {
    let mut contents = Contents::default();
    while let Some((header, rest)) = bytes.split_at_checked(HEADER_BYTES) {
        let parts = parse_header(header).and_then(|length| rest.split_at_checked(length));
        let Some((payload, rest)) = parts.filter(|(payload, _)| header == format_header(payload)) else {
            bytes = &bytes[1..];
            continue;
        };
        match decode_payload(payload)? {
            Block::Commands(entries) => contents.entries.extend(entries),
            Block::Records(rows) => contents.chain_rows.extend(rows),
            Block::Summaries(_) => break,
        }
        bytes = rest;
    }
    Ok(contents)
}

fn compute_bounds<T: Copy + Ord + Default>(values: impl Iterator<Item = T> + Clone) -> RangeInclusive<T> {
    values.clone().min().unwrap_or_default()..=values.max().unwrap_or_default()
}

/// Writes the files of the segment that follows `earlier`. The same `contents` give the same bytes.
pub fn write_segment(directory: &Path, earlier: &[SegmentInfo], contents: &Contents) -> Result<SegmentInfo> {
    let (mut writer, mut compressor) = (FileWriter::new(directory)?, zstd::bulk::Compressor::new(COMPRESSION_LEVEL)?);
    let mut write_block = |block: Block| {
        let (offset, payload) =
            (u32::try_from(writer.get_offset())?, compressor.compress(&postcard::to_stdvec(&block)?)?);
        writer.write_bytes(&format_header(&payload))?;
        writer.write_bytes(&payload).map(|()| offset)
    };
    let (mut summaries, mut id_entries, mut mark_entries) = (Vec::new(), Vec::new(), Vec::new());
    for entries in contents.entries.chunks(BLOCK_ROWS) {
        let offset = write_block(Block::Commands(entries.to_vec()))?;
        id_entries.extend(entries.iter().map(|entry| IndexEntry::new(hash_id(&entry.record.spec.id), offset)));
        summaries.push(BlockSummary {
            offset,
            last_event_id: entries[entries.len() - 1].event_id,
            order_keys: compute_bounds(entries.iter().map(|entry| entry.order.key)),
            terms: TermFilter::from_entries(entries),
        });
    }
    for rows in contents.chain_rows.chunks(BLOCK_ROWS) {
        let offset = write_block(Block::Records(rows.to_vec()))?;
        let hashes = rows.iter().map(|row| hash_mark(row.aircraft, row.record.compute_mark()));
        mark_entries.extend(hashes.map(|hash| IndexEntry::new(hash, offset)));
    }
    let summaries_offset = write_block(Block::Summaries(summaries))?;
    let mut indexes: [IndexInfo; 2] = [write_index(&mut writer, id_entries)?, write_index(&mut writer, mark_entries)?];
    let file = writer.finish_file(FileKind::Segment)?;
    indexes.iter_mut().for_each(|index| index.file = file);
    let previous_event_id = earlier.last().map_or(0, |previous| *previous.event_ids.end());
    let mut segment = SegmentInfo {
        file,
        command_count: contents.entries.len() as u32,
        event_ids: match contents.entries.is_empty() {
            true => previous_event_id..=previous_event_id,
            false => compute_bounds(contents.entries.iter().map(|entry| entry.event_id)),
        },
        order_keys: compute_bounds(contents.entries.iter().map(|entry| entry.order.key)),
        has_leading_space: contents
            .entries
            .iter()
            .any(|entry| entry.record.spec.id.as_str().starts_with(char::is_whitespace)),
        sequences: compute_bounds(contents.chain_rows.iter().map(|row| row.record.sequence.0)),
        summaries_offset,
        mark_index: indexes[1],
        id_indexes: vec![indexes[0]],
    };
    add_merged_indexes(directory, earlier, &mut segment)?;
    Ok(segment)
}
