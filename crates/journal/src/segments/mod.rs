//! Old commands, in immutable files beside the database (journal/decisions/sealed-segments.md).
//!
//! The tables would grow for ever, and with them each check, backup and download. So each replica copies its oldest final
//! rows into a *segment*, lists that in the *catalog*, and deletes the rows, except those that a new leader reads.
//!
//! 1. Segments hold disjoint, ascending ranges of event IDs. A final row that changes again is sealed again.
//! 2. A row in the tables takes precedence over a sealed one, and a later segment over an earlier one.
//! 3. A file is durable before the catalog lists it, is named by its digest, and is never changed or deleted. So every
//!    copy of the database finds its files, and a backup or a download skips those that the receiver has.
//! 4. Sealing changes no answer, so it is not replicated. Replicas cut at the same rows, and nearly always get equal files.

mod files;
mod index;
mod pins;
mod salvage;
mod sealing;
mod search;
mod segment;
#[cfg(test)]
mod tests;
mod transfer;

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};

use anyhow::{Context, Result, ensure};
use gerrow_law::driver::Mark;
use gerrow_record::CommandId;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

pub use self::files::{FileName, get_segment_directory, list_file_names, remove_partial_files};
use self::files::{OpenFile, SealedFile};
use self::index::{IndexInfo, hash_id, hash_mark};
pub use self::salvage::salvage_segments;
pub use self::sealing::Sealer;
use self::segment::read_block;
#[cfg(any(test, feature = "test-support"))]
pub use self::segment::{Contents, write_segment};
pub use self::transfer::{
    FileChunk, FileReceiver, copy_files, embed_files, extract_files, lacks_embedded_files, send_files,
};
use crate::chains::ChainRow;
use crate::checksum::{Damage, encode_row};
use crate::{Entry, query_rows};

/// The row of `replica_state` with the catalog's digest, by which a catalog that has lost a row is noticed.
const CATALOG_DIGEST_ROW: i64 = 4;
/// What one check reads of the files. Each day's starts where that of the day before has ended.
const MAX_CHECKED_BYTES: u64 = 1 << 30;
const DAY_MS: u64 = 86_400_000;

/// A row of the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SegmentInfo {
    file: SealedFile,
    command_count: u32,
    event_ids: RangeInclusive<u64>,
    order_keys: RangeInclusive<i64>,
    /// Whether one of its IDs starts with white space.
    has_leading_space: bool,
    /// Of its chain records.
    sequences: RangeInclusive<u64>,
    summaries_offset: u32,
    mark_index: IndexInfo,
    /// The index of its own IDs, and then each merged one that ends with this segment.
    id_indexes: Vec<IndexInfo>,
}

impl SegmentInfo {
    fn iter_files(&self) -> impl Iterator<Item = SealedFile> {
        [self.file].into_iter().chain(self.id_indexes.iter().skip(1).map(|index| index.file))
    }
}

type CatalogDigest = [u8; 16];

#[derive(Default)]
pub struct Catalog {
    directory: PathBuf,
    digest: CatalogDigest,
    pub segments: Vec<SegmentInfo>,
    /// The fewest indexes that cover all IDs, newest first, each with the position of its first segment.
    id_indexes: Vec<(usize, IndexInfo, OpenFile)>,
}

/// The last catalog that this process has loaded. A process has one journal, and its threads share the descriptors.
static CACHED_CATALOG: Mutex<Option<Arc<Catalog>>> = Mutex::new(None);

fn replace_cached_catalog(catalog: Option<Arc<Catalog>>) {
    *CACHED_CATALOG.lock().unwrap_or_else(PoisonError::into_inner) = catalog;
}

fn extend_digest(digest: CatalogDigest, segment: &SegmentInfo) -> CatalogDigest {
    files::truncate_hash(blake3::Hasher::new().update(&digest).update(&segment.file.name.digest).finalize())
}

fn find_catalog_digest(connection: &Connection) -> Result<Option<CatalogDigest>> {
    Ok(query_rows(connection, "SELECT entry FROM replica_state WHERE number = ?", [CATALOG_DIGEST_ROW])?.pop())
}

/// Returns the catalog's rows, and opens no file.
pub fn list_segments(connection: &Connection) -> Result<Vec<SegmentInfo>> {
    let segments = query_rows(connection, "SELECT entry FROM segments ORDER BY number", [])?;
    ensure!(
        segments.iter().fold(CatalogDigest::default(), extend_digest)
            == find_catalog_digest(connection)?.unwrap_or_default(),
        Damage("its list of segments is incomplete".into())
    );
    Ok(segments)
}

/// The segment's files must be durable.
pub fn append_segment(connection: &Connection, segment: &SegmentInfo) -> Result<()> {
    let digest = extend_digest(find_catalog_digest(connection)?.unwrap_or_default(), segment);
    connection.prepare_cached("INSERT INTO segments VALUES (NULL, ?)")?.execute([encode_row(segment)?])?;
    connection.execute("REPLACE INTO replica_state VALUES (?, ?)", (CATALOG_DIGEST_ROW, encode_row(&digest)?))?;
    Ok(())
}

pub fn find_directory(connection: &Connection) -> Result<PathBuf> {
    Ok(get_segment_directory(Path::new(connection.path().context("the journal's path is not UTF-8")?)))
}

/// Counts the sealed commands, and the rows of the table that have no sealed copy.
pub fn count_commands(connection: &Connection) -> Result<u64> {
    let segments = list_segments(connection)?;
    let sql = "SELECT count(*) FROM commands WHERE event_id > ? OR state IN ('queued', 'sent', 'bound', 'unknown')";
    let last_event_id = segments.last().map_or(-1, |last| *last.event_ids.end() as i64);
    let unsealed_count: i64 = connection.query_one(sql, [last_event_id], |row| row.get(0))?;
    Ok(segments.iter().map(|segment| u64::from(segment.command_count)).sum::<u64>() + unsealed_count as u64)
}

impl Catalog {
    /// Returns the catalog of the transaction of `connection`. A journal of an earlier version has an empty one.
    pub fn load(connection: &Connection) -> Result<Arc<Self>> {
        let Some(digest) = find_catalog_digest(connection)? else { return Ok(Arc::default()) };
        let (directory, cached) =
            (find_directory(connection)?, CACHED_CATALOG.lock().unwrap_or_else(PoisonError::into_inner).clone());
        if let Some(catalog) = cached.filter(|cached| (cached.digest, &cached.directory) == (digest, &directory)) {
            return Ok(catalog);
        }
        let catalog = Arc::new(Self::open(directory, list_segments(connection)?)?);
        replace_cached_catalog(Some(catalog.clone()));
        Ok(catalog)
    }

    pub fn open(directory: PathBuf, segments: Vec<SegmentInfo>) -> Result<Self> {
        let (mut end, mut id_indexes) = (segments.len(), Vec::new());
        while let Some(&index) = segments[..end].last().and_then(|segment| segment.id_indexes.last()) {
            end = end.checked_sub(index.segment_count as usize).context("an index covers too many segments")?;
            id_indexes.push((end, index, index.file.open_file(&directory)?));
        }
        let digest = segments.iter().fold(CatalogDigest::default(), extend_digest);
        Ok(Self { directory, digest, segments, id_indexes })
    }

    pub fn has_file(&self, segment: &SegmentInfo) -> bool {
        self.segments.iter().any(|own| own.file == segment.file)
    }

    pub fn get_last_event_id(&self) -> u64 {
        self.segments.last().map_or(0, |last| *last.event_ids.end())
    }

    /// Returns the segment and the offset of each block that has an ID with the hash of `id`, newest first.
    fn locate_id(&self, id: &CommandId) -> Result<Vec<(usize, u32)>> {
        let (hash, mut locations) = (hash_id(id), Vec::new());
        for (first_segment, index, file) in &self.id_indexes {
            let found = index.list_locations(file, hash)?.into_iter().rev();
            locations.extend(found.map(|(segment, offset)| (first_segment + segment, offset)));
        }
        Ok(locations)
    }

    /// Returns the sealed rows with `id`, newest first.
    pub fn list_entries(&self, id: &CommandId) -> Result<Vec<Entry>> {
        let mut entries = Vec::new();
        for (segment, offset) in self.locate_id(id)? {
            let file = self.segments[segment].file.open_file(&self.directory)?;
            let block = read_block(&file, offset)?.into_commands();
            let has_hash = |entry: &Entry| entry.record.spec.id == *id || hash_id(&entry.record.spec.id) == hash_id(id);
            ensure!(block.iter().any(has_hash), file.describe_damage("a block is at the wrong offset"));
            entries.extend(block.into_iter().rev().filter(|entry| entry.record.spec.id == *id));
        }
        Ok(entries)
    }

    pub fn find_entry(&self, aircraft: u32, id: &CommandId) -> Result<Option<Entry>> {
        Ok(self.list_entries(id)?.into_iter().find(|entry| entry.aircraft == aircraft))
    }

    /// Sequence numbers follow the time, so few segments can have `mark`.
    pub fn find_chain_row(&self, aircraft: u32, mark: Mark) -> Result<Option<ChainRow>> {
        for segment in self.segments.iter().rev().filter(|segment| segment.sequences.contains(&mark.sequence.0)) {
            let file = segment.file.open_file(&self.directory)?;
            for (_, offset) in segment.mark_index.list_locations(&file, hash_mark(aircraft, mark))? {
                let is_match = |row: &ChainRow| row.aircraft == aircraft && row.record.compute_mark() == mark;
                if let Some(row) = read_block(&file, offset)?.into_records().into_iter().find(is_match) {
                    return Ok(Some(row));
                }
            }
        }
        Ok(None)
    }

    /// Returns all rows of a segment of this catalog.
    pub fn read_rows(&self, segment: &SegmentInfo) -> Result<(Vec<Entry>, Vec<ChainRow>)> {
        let file = segment.file.open_file(&self.directory)?;
        file.verify_digest()?;
        let contents = segment::scan_blocks(&file.read_bytes(0, segment.summaries_offset as usize)?)?;
        Ok((contents.entries, contents.chain_rows))
    }

    /// Checks that every file has its size, and that a bounded share of them has its digest.
    pub fn verify_files(&self, now_unix_ms: u64) -> Result<()> {
        let files = Vec::from_iter(self.segments.iter().flat_map(SegmentInfo::iter_files));
        let total_bytes: u64 = files.iter().map(|file| file.byte_count).sum();
        let checked_part = now_unix_ms / DAY_MS % total_bytes.div_ceil(MAX_CHECKED_BYTES).max(1);
        let mut offset = 0;
        for file in files {
            let open_file = file.open_file(&self.directory)?;
            if offset / MAX_CHECKED_BYTES == checked_part {
                open_file.verify_digest()?;
            }
            offset += file.byte_count;
        }
        Ok(())
    }
}
