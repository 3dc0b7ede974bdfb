//! The format of a process's file, and the names of its segments.
//!
//! The file is the magic, a version byte, and for each entry its length, a checksum and its bytes. Reading stops at
//! the first invalid entry, so a torn or damaged file looks like a stale disk, from which the protocol catches up. That
//! file is kept under another name.

use std::fs;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

pub(super) const FILE_NAME: &str = "entries";
pub(super) const MAGIC: &[u8] = b"gerrow entries\n";
const VERSION: u8 = 1;
pub(crate) const HEADER_BYTES: u64 = MAGIC.len() as u64 + 1;

pub(super) fn compute_checksum(entry: &[u8]) -> [u8; 8] {
    *blake3::hash(entry).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

#[derive(Default)]
pub(super) struct Contents {
    pub entries: Vec<Vec<u8>>,
    /// Why the rest of the file can't be used.
    pub damage: Option<String>,
}

/// Returns the entry at the position of `source` and moves past it, unless it is incomplete or damaged.
pub(crate) fn read_entry(source: &mut impl Read) -> Option<Vec<u8>> {
    let (mut length, mut checksum, mut entry) = ([0; 4], [0; 8], Vec::new());
    source.read_exact(&mut length).and_then(|()| source.read_exact(&mut checksum)).ok()?;
    let length = u32::from_le_bytes(length);
    source.take(length.into()).read_to_end(&mut entry).ok()?;
    (entry.len() == length as usize && compute_checksum(&entry) == checksum).then_some(entry)
}

/// Returns the number of bytes that `entry` takes in a file.
pub(crate) fn count_stored_bytes(entry: &[u8]) -> u64 {
    (size_of::<u32>() + size_of::<u64>() + entry.len()) as u64
}

/// Returns the number and the path of each segment, oldest first.
pub(crate) fn list_segments(directory: &Path) -> io::Result<Vec<(u64, PathBuf)>> {
    let mut segments = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        let number = path.extension().and_then(|extension| extension.to_str()?.parse().ok());
        segments.extend(number.filter(|_| path.file_stem().is_some_and(|stem| stem == FILE_NAME)).zip(Some(path)));
    }
    segments.sort();
    Ok(segments)
}

pub(super) fn decode_file(bytes: &[u8]) -> Contents {
    let reject_file = |damage| Contents { damage: Some(damage), ..Contents::default() };
    let mut rest = match bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first) {
        Some((&VERSION, rest)) => rest,
        Some((version, _)) => {
            return reject_file(format!("its version is {version}; this build reads version {VERSION}"));
        }
        None => return reject_file("its header is invalid".to_owned()),
    };
    let entries = Vec::from_iter(std::iter::from_fn(|| read_entry(&mut rest)));
    let valid_bytes = HEADER_BYTES + entries.iter().map(|entry| count_stored_bytes(entry)).sum::<u64>();
    let damage =
        (valid_bytes < bytes.len() as u64).then(|| format!("the entry at byte {valid_bytes} is incomplete or damaged"));
    Contents { entries, damage }
}

pub(super) fn create_header() -> Vec<u8> {
    [MAGIC, &[VERSION]].concat()
}
