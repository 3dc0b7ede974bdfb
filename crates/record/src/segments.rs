//! Finds the intact blocks in one aircraft's segments on one host. A damaged block or file costs only itself.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use zstd::bulk::Decompressor;

use crate::block::{BlockHeader, BlockSummary, MAGIC, MAX_BLOCK_BYTES, PREFIX_BYTES, decode_header, decode_prefix};
use crate::trimming::read_trim_offset;

const SEARCH_BYTES: usize = 1 << 16;

thread_local! {
    /// Creating one executes `cpuid`, which traps in a virtual machine and takes as long as decompressing a block.
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Clone, Debug)]
pub struct Segment {
    pub path: PathBuf,
    /// The index of its record among the host's records, oldest first.
    pub part: usize,
    pub number: u64,
}

/// A block whose header is intact and whose body is in the file.
pub struct Block {
    pub header: BlockHeader,
    pub summary: BlockSummary,
    pub version: u8,
    pub segment_index: usize,
    file: Arc<File>,
    body_offset: u64,
}

impl Block {
    pub fn get_end_offset(&self) -> u64 {
        self.body_offset + self.summary.body_bytes as u64
    }

    /// Returns whether the size bound has deleted the body since the header was read.
    pub fn is_trimmed(&self) -> bool {
        read_trim_offset(&self.file) > self.body_offset
    }
}

#[derive(Clone)]
struct Cursor {
    file: Arc<File>,
    size_bytes: u64,
    offset: u64,
}

#[derive(Clone)]
pub struct BlockReader {
    pub segments: Arc<[Segment]>,
    /// One message for each file with a problem.
    pub errors: BTreeSet<String>,
    /// The segments that are empty or end inside a block. Only the gap that follows shows whether that is damage.
    pub truncated_indexes: BTreeSet<usize>,
    /// Whether bytes that are unreadable, or that no crash explains, were skipped since the owner last reset this.
    pub has_skipped_corruption: bool,
    /// Likewise for the start of a segment that the size bound has deleted.
    pub has_skipped_trimmed_blocks: bool,
    /// Whether the owner could not list all segments.
    pub is_listing_incomplete: bool,
    /// Where the next segment that is opened is read from.
    pub first_offset: u64,
    segment_index: usize,
    cursor: Option<Cursor>,
}

impl BlockReader {
    pub fn new(segments: Arc<[Segment]>) -> Self {
        Self {
            segments,
            errors: BTreeSet::new(),
            truncated_indexes: BTreeSet::new(),
            has_skipped_corruption: false,
            has_skipped_trimmed_blocks: false,
            is_listing_incomplete: false,
            first_offset: 0,
            segment_index: 0,
            cursor: None,
        }
    }

    pub fn report_error(&mut self, segment_index: usize, problem: &str) {
        let path = self.segments[segment_index].path.display();
        self.errors.insert(format!("{path} {problem}; restore it from a copy to check what it held."));
    }

    /// Returns the chunks of `block`, or `None` if its body is damaged.
    pub fn read_body(&mut self, block: &Block) -> Option<Vec<u8>> {
        let mut body = vec![0; block.summary.body_bytes];
        let is_intact = block.file.read_exact_at(&mut body, block.body_offset).is_ok()
            && crc32fast::hash(&body) == block.summary.body_crc32;
        let size_bytes = zstd::zstd_safe::get_frame_content_size(&body).ok().flatten();
        let size_bytes = size_bytes.filter(|&size_bytes| is_intact && size_bytes <= MAX_BLOCK_BYTES as u64);
        let chunks = size_bytes.and_then(|size_bytes| {
            DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(&body, size_bytes as usize)).ok()
        });
        if chunks.is_none() && !block.is_trimmed() {
            self.report_error(block.segment_index, "has a corrupt block");
        }
        chunks
    }

    fn read_in_segment(&mut self) -> io::Result<Option<Block>> {
        let mut cursor = match self.cursor.take() {
            Some(cursor) => cursor,
            None => {
                let file = File::open(&self.segments[self.segment_index].path)?;
                let offset = std::mem::take(&mut self.first_offset);
                Cursor { size_bytes: file.metadata()?.len(), file: Arc::new(file), offset }
            }
        };
        self.truncated_indexes.extend((cursor.size_bytes == 0).then_some(self.segment_index));
        let (block_offset, mut is_trimmed) = (cursor.offset, false);
        while cursor.offset < cursor.size_bytes {
            match cursor.read_block(self.segment_index)? {
                Ok(block) => {
                    self.cursor = Some(cursor);
                    return Ok(Some(block));
                }
                Err(_) if is_trimmed => {}
                // The writer can trim a segment at any time.
                Err(_)
                    if let offset = read_trim_offset(&cursor.file)
                        && offset > cursor.offset =>
                {
                    (cursor.offset, is_trimmed, self.has_skipped_trimmed_blocks) = (offset - 1, true, true);
                }
                Err(Defect::Corrupt) => {
                    self.report_error(self.segment_index, "has a corrupt block");
                    // Only there must a block start. A power loss can leave zeros from anywhere in it to the end.
                    self.has_skipped_corruption |= cursor.offset == block_offset && !cursor.has_zero_tail()?;
                }
                Err(Defect::Incomplete) => _ = self.truncated_indexes.insert(self.segment_index),
            }
            cursor.seek_next_magic()?;
        }
        Ok(None)
    }
}

impl Iterator for BlockReader {
    type Item = Block;

    fn next(&mut self) -> Option<Block> {
        while self.segment_index < self.segments.len() {
            match self.read_in_segment() {
                Ok(Some(block)) => return Some(block),
                Ok(None) => {}
                // It was deleted after the listing. The gap that follows shows whether the size bound did that.
                Err(error)
                    if error.kind() == io::ErrorKind::NotFound
                        && !self.segments[self.segment_index].path.is_symlink() => {}
                Err(error) => {
                    self.report_error(self.segment_index, &format!("can't be read: {error}"));
                    self.has_skipped_corruption = true;
                }
            }
            self.segment_index += 1;
        }
        None
    }
}

enum Defect {
    Corrupt,
    /// The block extends past the end of the file, as after a crash or during a write.
    Incomplete,
}

impl Cursor {
    /// Returns fewer than `length` bytes at the end of the file.
    fn read_bytes(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.size_bytes.saturating_sub(offset).min(length as u64) as usize];
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    /// A block's body ends in fewer zeros than a prefix has bytes.
    fn has_zero_tail(&self) -> io::Result<bool> {
        let tail = self.read_bytes(self.size_bytes.saturating_sub(PREFIX_BYTES as u64), PREFIX_BYTES)?;
        Ok(tail.iter().all(|&byte| byte == 0))
    }

    /// Advances only past an intact header.
    fn read_block(&mut self, segment_index: usize) -> io::Result<Result<Block, Defect>> {
        let prefix = self.read_bytes(self.offset, PREFIX_BYTES)?;
        let Some((version, length, checksum)) = decode_prefix(&prefix) else {
            return Ok(Err(if prefix.len() < PREFIX_BYTES { Defect::Incomplete } else { Defect::Corrupt }));
        };
        let covered = self.read_bytes(self.offset + PREFIX_BYTES as u64, length)?;
        let decoded = (crc32fast::hash(&covered) == checksum).then(|| decode_header(version, &covered));
        let Some((header, summary, header_bytes)) = decoded.flatten() else {
            return Ok(Err(if covered.len() < length { Defect::Incomplete } else { Defect::Corrupt }));
        };
        let body_offset = self.offset + (PREFIX_BYTES + header_bytes) as u64;
        let end_offset = body_offset + summary.body_bytes as u64;
        if end_offset > self.size_bytes {
            return Ok(Err(Defect::Incomplete));
        }
        self.offset = end_offset;
        Ok(Ok(Block { header, summary, version, segment_index, file: self.file.clone(), body_offset }))
    }

    /// Moves to the next possible start of a block, or to the end of the file.
    fn seek_next_magic(&mut self) -> io::Result<()> {
        self.offset += 1;
        while self.offset < self.size_bytes {
            let bytes = self.read_bytes(self.offset, SEARCH_BYTES + MAGIC.len())?;
            let index = memchr::memmem::find(&bytes, MAGIC);
            self.offset += index.unwrap_or(SEARCH_BYTES) as u64;
            if index.is_some() {
                break;
            }
        }
        Ok(())
    }
}
