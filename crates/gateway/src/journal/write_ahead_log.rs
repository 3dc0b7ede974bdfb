//! Finds damage in SQLite's write-ahead log. SQLite takes an invalid frame for the log's end, and then overwrites it.
//!
//! The layout is that of <https://www.sqlite.org/fileformat2.html#the_write_ahead_log>. A log is reused from its start
//! under a new salt, so frames of earlier salts follow its end. A transaction that exceeds the cache overwrites its own
//! frames and corrects their checksums only when it commits, so an interrupted one leaves invalid frames on a sound disk.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;

use gerrow_runtime::files::find_quarantine_path;
use gerrow_runtime::print_warning;

const HEADER_BYTES: usize = 32;
const FRAME_HEADER_BYTES: usize = 24;
/// The lowest bit is set if the checksums read big-endian words.
const MAGIC: u32 = 0x377f_0682;

/// Copies and names a damaged log. Call it before SQLite opens the database.
pub fn keep_if_damaged(path: &Path) {
    // An absent log is normal, and the rebuild handles an unreadable one.
    let Ok(Some(offset)) = File::open(path).and_then(find_damage) else { return };
    let kept_path = find_quarantine_path(path);
    let outcome = match fs::copy(path, &kept_path) {
        Ok(_) => format!("It is kept as {}", kept_path.display()),
        Err(error) => {
            let _ = fs::remove_file(kept_path);
            format!("It can't be copied ({error})")
        }
    };
    print_warning!(
        "gateway: {} is incomplete or damaged at byte {offset}. {outcome}. The journal continues from the commits before \
         that, and gets the rest from the other replicas or the aircraft. Check the disk.",
        path.display()
    );
}

fn read_word(bytes: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes(bytes[offset..offset + 4].try_into().expect("the range has 4 bytes"))
}

fn extend_checksum(mut checksum: [u32; 2], bytes: &[u8], is_big_endian: bool) -> [u32; 2] {
    for (index, &word) in bytes.as_chunks().0.iter().enumerate() {
        let word = if is_big_endian { u32::from_be_bytes(word) } else { u32::from_le_bytes(word) };
        checksum[index % 2] = checksum[0].wrapping_add(checksum[1]).wrapping_add(word);
    }
    checksum
}

/// Returns the offset of an invalid header, or of the first invalid frame if it is corrupt or hides a commit.
pub fn find_damage(file: File) -> io::Result<Option<usize>> {
    let read_bytes = |byte_count: usize| {
        let mut bytes = Vec::with_capacity(byte_count);
        (&file).take(byte_count as u64).read_to_end(&mut bytes).map(|_| bytes)
    };
    let header = read_bytes(HEADER_BYTES)?;
    if header.len() < HEADER_BYTES {
        return Ok((!header.is_empty()).then_some(0));
    }
    let is_big_endian = read_word(&header, 0) & 1 == 1;
    let mut checksum = extend_checksum([0; 2], &header[..24], is_big_endian);
    if read_word(&header, 0) & !1 != MAGIC || checksum != [read_word(&header, 24), read_word(&header, 28)] {
        return Ok(Some(0));
    }
    let (frame_bytes, mut end_offset) = (FRAME_HEADER_BYTES + read_word(&header, 8) as usize, None);
    for offset in (HEADER_BYTES..).step_by(frame_bytes) {
        let frame = read_bytes(frame_bytes)?;
        if frame.is_empty() {
            break;
        }
        let has_salt = frame.get(8..16) == Some(&header[16..24]);
        let has_checksum = end_offset.is_none() && frame.len() == frame_bytes && {
            let parts = [&frame[..8], &frame[FRAME_HEADER_BYTES..]];
            checksum = parts.into_iter().fold(checksum, |sum, part| extend_checksum(sum, part, is_big_endian));
            checksum == [read_word(&frame, 16), read_word(&frame, 20)]
        };
        // Only the frame that ends a transaction has the database's size.
        let is_commit = has_salt && read_word(&frame, 4) != 0;
        if has_checksum && !has_salt || !has_checksum && is_commit {
            return Ok(end_offset.or(Some(offset)));
        }
        end_offset = end_offset.or((!has_checksum).then_some(offset));
    }
    Ok(None)
}
