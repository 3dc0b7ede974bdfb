//! Deletes the start of a segment that a larger bound has sized. The file keeps its offsets, and gets a hole.
//!
//! ```text
//! trimmed segment = "GRBT" offset:u64 crc32:u32 ...    (the first intact block from `offset` on is the first one)
//! ```

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use rustix::fs::{FallocateFlags, fallocate};

const MAGIC: &[u8; 4] = b"GRBT";
const PREFIX_BYTES: usize = 16;
/// The prefix keeps one page allocated.
pub const PAGE_BYTES: u64 = 4096;

fn encode_prefix(offset: u64) -> Vec<u8> {
    let offset_bytes = offset.to_le_bytes();
    [&MAGIC[..], &offset_bytes, &crc32fast::hash(&offset_bytes).to_le_bytes()].concat()
}

/// Returns the offset below which the segment `file` was deleted, or 0.
pub fn read_trim_offset(file: &File) -> u64 {
    let mut prefix = [0; PREFIX_BYTES];
    let offset = file.read_exact_at(&mut prefix, 0).ok().and_then(|()| prefix[MAGIC.len()..].first_chunk().copied());
    offset.map(u64::from_le_bytes).filter(|&offset| encode_prefix(offset) == prefix).unwrap_or(0)
}

/// Frees at least `byte_count` more bytes of the segment at `path`. Returns how many it has freed. An error restores the prefix.
pub fn trim_segment(path: &Path, byte_count: u64) -> io::Result<u64> {
    let file = File::options().read(true).write(true).open(path)?;
    let previous_offset = read_trim_offset(&file).max(PAGE_BYTES);
    let offset = (previous_offset + byte_count).next_multiple_of(PAGE_BYTES);
    let mut previous_prefix = [0; PREFIX_BYTES];
    file.read_exact_at(&mut previous_prefix, 0)?;
    let punch_hole = || -> io::Result<()> {
        file.write_all_at(&encode_prefix(offset), 0)?;
        // After a power loss, a hole without its prefix would read as damage.
        file.sync_data()?;
        Ok(fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, PAGE_BYTES, offset - PAGE_BYTES)?)
    };
    punch_hole().inspect_err(|_| _ = file.write_all_at(&previous_prefix, 0))?;
    Ok(offset - previous_offset)
}

/// Returns the size of the segment at `path` without its hole.
pub fn measure_kept_bytes(path: &Path) -> u64 {
    let hole_bytes = File::open(path).map_or(0, |file| read_trim_offset(&file).saturating_sub(PAGE_BYTES));
    path.metadata().map_or(0, |metadata| metadata.len()).saturating_sub(hole_bytes)
}
