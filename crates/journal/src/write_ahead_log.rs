//! Reads SQLite's write-ahead log, to find damage and to write it again. SQLite takes an invalid frame for the log's end,
//! and then overwrites it.
//!
//! The layout is that of <https://www.sqlite.org/fileformat2.html#the_write_ahead_log>. A log is reused from its start
//! under a new salt, so frames of earlier salts follow its end. A transaction that exceeds the cache overwrites its own
//! frames and corrects their checksums only when it commits, so an interrupted one leaves invalid frames on a sound disk.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use gerrow_page_checksums::log_frames::{FRAME_HEADER_BYTES, HEADER_BYTES, extend_checksum, read_word};
use gerrow_runtime::files::find_quarantine_path;
use gerrow_runtime::print_warning;

use super::checksum::Damage;

/// The lowest bit is set if the checksums read big-endian words.
const MAGIC: u32 = 0x377f_0682;

/// Copies and names a damaged log, and returns whether it is one. Call it before SQLite opens the database.
pub fn keep_if_damaged(path: &Path) -> bool {
    // An absent log is normal, and the rebuild handles an unreadable one.
    let Ok(Some(offset)) = File::open(path).and_then(find_damage) else { return false };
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
    true
}

fn read_bytes(file: &File, byte_count: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(byte_count);
    file.take(byte_count as u64).read_to_end(&mut bytes).map(|_| bytes)
}

struct Frame {
    offset: usize,
    bytes: Vec<u8>,
    has_salt: bool,
    /// False also after any frame whose checksum is wrong.
    has_checksum: bool,
}

struct FrameReader<'a> {
    file: &'a File,
    header: Vec<u8>,
    offset: usize,
    checksum: Option<[u32; 2]>,
}

impl<'a> FrameReader<'a> {
    /// Returns `None` if the header is incomplete or invalid.
    fn read_header(file: &'a File) -> io::Result<Option<Self>> {
        let header = read_bytes(file, HEADER_BYTES)?;
        if header.len() < HEADER_BYTES {
            return Ok(None);
        }
        let checksum = extend_checksum([0; 2], &header[..24], read_word(&header, 0) & 1 == 1);
        let is_valid = read_word(&header, 0) & !1 == MAGIC && checksum == [24, 28].map(|at| read_word(&header, at));
        Ok(is_valid.then_some(Self { file, header, offset: HEADER_BYTES, checksum: Some(checksum) }))
    }

    fn get_page_bytes(&self) -> usize {
        read_word(&self.header, 8) as usize
    }

    fn read_frame(&mut self) -> io::Result<Option<Frame>> {
        let (frame_bytes, is_big_endian) =
            (FRAME_HEADER_BYTES + self.get_page_bytes(), read_word(&self.header, 0) & 1 == 1);
        let (offset, bytes) = (self.offset, read_bytes(self.file, frame_bytes)?);
        self.offset += frame_bytes;
        self.checksum = self.checksum.filter(|_| bytes.len() == frame_bytes).and_then(|checksum| {
            let parts = [&bytes[..8], &bytes[FRAME_HEADER_BYTES..]];
            let checksum = parts.into_iter().fold(checksum, |sum, part| extend_checksum(sum, part, is_big_endian));
            (checksum == [16, 20].map(|at| read_word(&bytes, at))).then_some(checksum)
        });
        let (has_salt, has_checksum) = (bytes.get(8..16) == Some(&self.header[16..24]), self.checksum.is_some());
        Ok((!bytes.is_empty()).then_some(Frame { offset, bytes, has_salt, has_checksum }))
    }
}

/// Returns the offset of an invalid header, or of the first invalid frame if it is corrupt or hides a commit.
pub fn find_damage(file: File) -> io::Result<Option<usize>> {
    let Some(mut reader) = FrameReader::read_header(&file)? else {
        return Ok((file.metadata()?.len() > 0).then_some(0));
    };
    let mut end_offset = None;
    while let Some(Frame { offset, bytes, has_salt, has_checksum }) = reader.read_frame()? {
        // Only the frame that ends a transaction has the database's size.
        let is_commit = has_salt && read_word(&bytes, 4) != 0;
        if has_checksum && !has_salt || !has_checksum && is_commit {
            return Ok(end_offset.or(Some(offset)));
        }
        end_offset = end_offset.or((!has_checksum).then_some(offset));
    }
    Ok(None)
}

/// Writes the first `frame_count` frames of the log at `path` again, and syncs them. Then it passes the latest version
/// of each page in the first `copied_count` frames to `write_page`, with its offset in the database.
///
/// It reports damage if the kernel has already evicted a frame that it could not write.
pub fn rewrite_frames(
    path: &Path,
    frame_count: u64,
    copied_count: u64,
    mut write_page: impl FnMut(&[u8], u64) -> io::Result<()>,
) -> Result<()> {
    let describe_loss = |offset| Damage(format!("its write-ahead log has lost a commit at byte {offset}"));
    let file = File::options().read(true).write(true).open(path)?;
    let mut reader = FrameReader::read_header(&file)?.ok_or_else(|| describe_loss(0))?;
    file.write_all_at(&reader.header, 0)?;
    let mut frame_offsets = BTreeMap::new();
    for index in 0..frame_count {
        let offset = reader.offset as u64;
        let frame = reader.read_frame()?.filter(|frame| frame.has_salt && frame.has_checksum);
        let Frame { bytes, .. } = frame.ok_or_else(|| describe_loss(offset))?;
        file.write_all_at(&bytes, offset)?;
        frame_offsets.extend((index < copied_count).then(|| (read_word(&bytes, 0), offset)));
    }
    file.sync_data()?;
    let mut page = vec![0; reader.get_page_bytes()];
    for (page_number, offset) in frame_offsets {
        file.read_exact_at(&mut page, offset + FRAME_HEADER_BYTES as u64)?;
        write_page(&page, u64::from(page_number - 1) * page.len() as u64)?;
    }
    Ok(())
}
