//! The reader of a flight record, on a segment whose blocks have valid checksums and arbitrary contents.

#![no_main]

use std::fs;
use std::sync::LazyLock;

use gerrow_law::create_reference_law;
use gerrow_record::{FORMAT_VERSION, FlightKind, Frame, Manifest, Record, get_record_directory};
use tempfile::TempDir;

/// The input's blocks are separated by this byte.
const BLOCK_SEPARATOR: u8 = 0xfe;

/// A header ends at the first occurrence of this byte, and the rest of the block is compressed.
const HEADER_SEPARATOR: u8 = 0xfd;

static DIRECTORY: LazyLock<TempDir> = LazyLock::new(|| {
    let directory = tempfile::tempdir().unwrap();
    let manifest = Manifest::new(FlightKind::Run, create_reference_law().get_description().clone(), 1);
    // With several hosts the reader also tracks the clock offsets in the headers.
    Manifest { host_count: 2, ..manifest }.write_file(directory.path()).unwrap();
    fs::create_dir(get_record_directory(directory.path()).join("aircraft-0")).unwrap();
    directory
});

fn encode_block(input: &[u8]) -> Vec<u8> {
    let mut parts = input.splitn(2, |&byte| byte == HEADER_SEPARATOR);
    let header = parts.next().unwrap_or_default();
    let body =
        [header, &parts.next().map(|chunks| zstd::bulk::compress(chunks, 1).unwrap()).unwrap_or_default()].concat();
    let prefix =
        [[b'G', b'R', b'B', FORMAT_VERSION], (body.len() as u32).to_le_bytes(), crc32fast::hash(&body).to_le_bytes()];
    [prefix.as_flattened(), &body].concat()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut segment: Vec<u8> = input.split(|&byte| byte == BLOCK_SEPARATOR).flat_map(encode_block).collect();
    // A torn tail.
    segment.extend_from_slice(input);
    fs::write(get_record_directory(DIRECTORY.path()).join("aircraft-0/00000000.segment"), segment).unwrap();
    let record = Record::open_directories(&[DIRECTORY.path()]).unwrap();
    for reader in [record.read_aircraft(0), record.read_frames(0, &[Frame(1)..=Frame(9)])] {
        // Each event takes input bytes, and each block adds at most two gap markers for each process.
        let max_event_count = 100 * (input.len() + 1);
        assert!(reader.take(max_event_count).count() < max_event_count, "the reader does not end");
    }
});
