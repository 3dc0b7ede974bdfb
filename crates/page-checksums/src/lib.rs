//! A checksum in each page of a SQLite database, so that a damaged index fails a query instead of omitting a row.
//!
//! SQLite reserves the last bytes of each page for it, so any SQLite program can still read the file. A file that
//! reserves none is not verified (journal/decisions/journal-page-checksums.md).

pub mod log_frames;
mod vfs;

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

pub use vfs::{register_vfs, reserve_trailers};

pub const PAGE_BYTES: usize = 4096;
/// The page's index and the CRC-32 of its contents.
const TRAILER_BYTES: usize = 8;
/// In the database's header, which <https://www.sqlite.org/fileformat2.html#the_database_header> describes.
const RESERVED_BYTES_OFFSET: u64 = 20;
const CONTENT_BYTES: usize = PAGE_BYTES - TRAILER_BYTES;

pub type Page = [u8; PAGE_BYTES];

fn compute_trailer(page: &Page, file_offset: u64) -> [u8; TRAILER_BYTES] {
    let page_index = file_offset / PAGE_BYTES as u64;
    (page_index << u32::BITS | u64::from(crc32fast::hash(&page[..CONTENT_BYTES]))).to_be_bytes()
}

pub fn store_checksum(page: &mut Page, file_offset: u64) {
    let trailer = compute_trailer(page, file_offset);
    page[CONTENT_BYTES..].copy_from_slice(&trailer);
}

fn has_valid_checksum(page: &Page, file_offset: u64) -> bool {
    page[CONTENT_BYTES..] == compute_trailer(page, file_offset)
}

/// Stores the checksums in `file`, a new database that SQLite has written without them, unless it reserves no bytes.
pub fn store_all_checksums(file: &File) -> io::Result<()> {
    let mut page = [0; PAGE_BYTES];
    file.read_exact_at(&mut page, 0)?;
    if usize::from(page[RESERVED_BYTES_OFFSET as usize]) != TRAILER_BYTES {
        return Ok(());
    }
    (0..file.metadata()?.len()).step_by(PAGE_BYTES).try_for_each(|file_offset| {
        file.read_exact_at(&mut page, file_offset)?;
        file.write_all_at(&compute_trailer(&page, file_offset), file_offset + CONTENT_BYTES as u64)
    })
}
