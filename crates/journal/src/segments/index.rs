//! Immutable hash indexes, in which a look-up reads one page.
//!
//! The entries are sorted by their hash, which also determines their page; the entries of a full page continue on the next.
//! So indexes merge in one pass. [`MERGE_FACTOR`] of one size become one, and a new ID costs about 12 reads at 30 million
//! commands.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::path::Path;

use anyhow::{Result, ensure};
use gerrow_law::driver::Mark;
use gerrow_record::CommandId;
use serde::{Deserialize, Serialize};

use super::SegmentInfo;
use super::files::{FileKind, FileWriter, OpenFile, SealedFile, truncate_hash};

pub const MERGE_FACTOR: usize = 8;
const PAGE_BYTES: usize = 512;
const ENTRY_BYTES: usize = 12;
const PAGE_CAPACITY: usize = 42;
const CHECKSUM_OFFSET: usize = PAGE_CAPACITY * ENTRY_BYTES;
/// About one page in seven overflows.
const MEAN_PAGE_ENTRIES: u64 = 36;
const HASH_BITS: u32 = 40;
const LOCATION_BITS: u32 = 56;
const EMPTY_ENTRY: IndexEntry = IndexEntry((1 << (HASH_BITS + LOCATION_BITS)) - 1);
const MERGE_READ_PAGES: u64 = 256;

fn hash_key(parts: &[&[u8]]) -> u64 {
    let mut hasher = blake3::Hasher::new();
    parts.iter().for_each(|part| _ = hasher.update(part));
    u64::from_le_bytes(truncate_hash(hasher.finalize())) >> (u64::BITS - HASH_BITS)
}

pub fn hash_id(id: &CommandId) -> u64 {
    hash_key(&[id.as_str().as_bytes()])
}

pub fn hash_mark(aircraft: u32, mark: Mark) -> u64 {
    hash_key(&[&aircraft.to_le_bytes(), &mark.sequence.0.to_le_bytes(), &mark.digest.0])
}

/// From the highest bits: the hash, the segment's position among those of the index, and the offset of the block.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct IndexEntry(u128);

impl IndexEntry {
    pub fn new(hash: u64, block_offset: u32) -> Self {
        Self(u128::from(hash) << LOCATION_BITS | u128::from(block_offset))
    }

    fn get_hash(self) -> u64 {
        (self.0 >> LOCATION_BITS) as u64
    }

    fn get_location(self) -> (usize, u32) {
        ((self.0 as u64 & ((1 << LOCATION_BITS) - 1)) as usize >> u32::BITS, self.0 as u32)
    }

    fn shift_segment(self, segment_count: u32) -> Self {
        Self(self.0 + (u128::from(segment_count) << u32::BITS))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexInfo {
    pub file: SealedFile,
    pub segment_count: u32,
    offset: u64,
    entry_count: u64,
    page_count: u64,
    /// Part of each page's checksum, so that a page of another index is no proof that an ID is absent.
    seed: u64,
}

impl IndexInfo {
    fn compute_page_number(&self, hash: u64) -> u64 {
        ((u128::from(hash) * u128::from(self.entry_count.div_ceil(MEAN_PAGE_ENTRIES))) >> HASH_BITS) as u64
    }

    fn compute_checksum(&self, page_number: u64, page: &[u8]) -> [u8; PAGE_BYTES - CHECKSUM_OFFSET] {
        let key: [u8; 32] =
            [self.seed, page_number, 0, 0].map(u64::to_le_bytes).as_flattened().try_into().expect("32 bytes");
        truncate_hash(blake3::keyed_hash(&key, &page[..CHECKSUM_OFFSET]))
    }

    fn read_pages(&self, file: &OpenFile, first_number: u64, page_count: u64) -> Result<Vec<IndexEntry>> {
        let bytes =
            file.read_bytes(self.offset + first_number * PAGE_BYTES as u64, page_count as usize * PAGE_BYTES)?;
        let mut entries = Vec::with_capacity(page_count as usize * PAGE_CAPACITY);
        for (page, number) in bytes.chunks(PAGE_BYTES).zip(first_number..) {
            ensure!(
                page[CHECKSUM_OFFSET..] == self.compute_checksum(number, page),
                file.describe_damage("a page of its index has a wrong checksum")
            );
            let decode_entry = |bytes: &[u8]| {
                let mut padded = [0; 16];
                padded[..ENTRY_BYTES].copy_from_slice(bytes);
                IndexEntry(u128::from_le_bytes(padded))
            };
            entries.extend(page.chunks_exact(ENTRY_BYTES).map(decode_entry).filter(|&entry| entry != EMPTY_ENTRY));
        }
        Ok(entries)
    }

    /// Returns the segment and the block's offset of each entry with `hash`, oldest first.
    pub fn list_locations(&self, file: &OpenFile, hash: u64) -> Result<Vec<(usize, u32)>> {
        let mut locations = Vec::new();
        for page_number in self.compute_page_number(hash)..self.page_count {
            let entries = self.read_pages(file, page_number, 1)?;
            locations.extend(entries.iter().filter(|entry| entry.get_hash() == hash).map(|entry| entry.get_location()));
            if entries.get(PAGE_CAPACITY - 1).is_none_or(|last| last.get_hash() > hash) {
                break;
            }
        }
        locations.dedup();
        Ok(locations)
    }

    /// Writes the pages with the entries that `take_entry` returns in ascending order.
    fn write_pages(
        mut self,
        writer: &mut FileWriter,
        mut take_entry: impl FnMut() -> Result<Option<IndexEntry>>,
    ) -> Result<Self> {
        let mut next_entry = take_entry()?;
        while next_entry.is_some() {
            let mut page = [0xff; PAGE_BYTES];
            for slot in page.chunks_exact_mut(ENTRY_BYTES) {
                let is_due = |entry: &IndexEntry| self.compute_page_number(entry.get_hash()) <= self.page_count;
                let Some(entry) = next_entry.filter(is_due) else { break };
                slot.copy_from_slice(&entry.0.to_le_bytes()[..ENTRY_BYTES]);
                next_entry = take_entry()?;
            }
            let checksum = self.compute_checksum(self.page_count, &page);
            page[CHECKSUM_OFFSET..].copy_from_slice(&checksum);
            writer.write_bytes(&page)?;
            self.page_count += 1;
        }
        Ok(self)
    }
}

/// Appends the index of one segment to its file. The caller sets the result's `file`.
pub fn write_index(writer: &mut FileWriter, mut entries: Vec<IndexEntry>) -> Result<IndexInfo> {
    entries.sort_unstable();
    let seed = entries.iter().fold(0, |seed: u64, entry| seed.wrapping_add(entry.get_hash()));
    let (offset, entry_count, mut entries) = (writer.get_offset(), entries.len() as u64, entries.into_iter());
    IndexInfo { segment_count: 1, offset, entry_count, seed, ..IndexInfo::default() }
        .write_pages(writer, || Ok(entries.next()))
}

struct IndexScan {
    index: IndexInfo,
    file: OpenFile,
    next_page_number: u64,
    entries: std::vec::IntoIter<IndexEntry>,
}

impl IndexScan {
    fn read_entry(&mut self) -> Result<Option<IndexEntry>> {
        while self.entries.len() == 0 && self.next_page_number < self.index.page_count {
            let page_count = MERGE_READ_PAGES.min(self.index.page_count - self.next_page_number);
            self.entries = self.index.read_pages(&self.file, self.next_page_number, page_count)?.into_iter();
            self.next_page_number += page_count;
        }
        Ok(self.entries.next())
    }
}

/// `inputs` cover consecutive runs of equally many segments.
fn merge_indexes(directory: &Path, inputs: &[IndexInfo]) -> Result<IndexInfo> {
    let (mut scans, mut heads, mut merged) = (Vec::new(), BinaryHeap::new(), IndexInfo::default());
    for &index in inputs {
        let file = index.file.open_file(directory)?;
        scans.push(IndexScan { index, file, next_page_number: 0, entries: Vec::new().into_iter() });
        merged.segment_count += index.segment_count;
        merged.entry_count += index.entry_count;
        merged.seed = merged.seed.wrapping_add(index.seed);
    }
    let mut read_head = |position: usize| {
        let (entry, shift) = (scans[position].read_entry()?, position as u32 * inputs[0].segment_count);
        anyhow::Ok(entry.map(|entry| Reverse((entry.shift_segment(shift), position))))
    };
    for position in 0..inputs.len() {
        heads.extend(read_head(position)?);
    }
    let mut writer = FileWriter::new(directory)?;
    let merged = merged.write_pages(&mut writer, || {
        let Some(Reverse((entry, position))) = heads.pop() else { return Ok(None) };
        heads.extend(read_head(position)?);
        Ok(Some(entry))
    })?;
    Ok(IndexInfo { file: writer.finish_file(FileKind::Index)?, ..merged })
}

/// Gives `segment` the merged indexes that end with it, as the successor of `earlier`.
pub fn add_merged_indexes(directory: &Path, earlier: &[SegmentInfo], segment: &mut SegmentInfo) -> Result<()> {
    segment.id_indexes.truncate(1);
    for level in 0.. {
        let step = MERGE_FACTOR.pow(level as u32);
        if !(earlier.len() + 1).is_multiple_of(step * MERGE_FACTOR) {
            break;
        }
        let inputs = (1..MERGE_FACTOR).rev().map(|distance| earlier[earlier.len() - distance * step].id_indexes[level]);
        let inputs = Vec::from_iter(inputs.chain([segment.id_indexes[level]]));
        segment.id_indexes.push(merge_indexes(directory, &inputs)?);
    }
    Ok(())
}
