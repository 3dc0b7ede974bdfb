//! The checksums of the write-ahead log, as in <https://www.sqlite.org/fileformat2.html#the_write_ahead_log>.

pub const HEADER_BYTES: usize = 32;
pub const FRAME_HEADER_BYTES: usize = 24;

pub fn read_word(bytes: &[u8], offset: usize) -> u32 {
    u32::from_be_bytes(bytes[offset..offset + 4].try_into().expect("the range has 4 bytes"))
}

pub fn extend_checksum(mut checksum: [u32; 2], bytes: &[u8], is_big_endian: bool) -> [u32; 2] {
    for (index, &word) in bytes.as_chunks().0.iter().enumerate() {
        let word = if is_big_endian { u32::from_be_bytes(word) } else { u32::from_le_bytes(word) };
        checksum[index % 2] = checksum[0].wrapping_add(checksum[1]).wrapping_add(word);
    }
    checksum
}

/// Returns whether `page`, which was read at `page_offset` of the log, has the checksum of its frame. SQLite verifies that
/// only in a recovery. `read_at` fills its buffer from an offset, and returns whether it could.
pub fn has_valid_frame_checksum(
    page: &[u8],
    page_offset: u64,
    mut read_at: impl FnMut(&mut [u8], u64) -> bool,
) -> bool {
    let frame_offset = page_offset.saturating_sub(FRAME_HEADER_BYTES as u64);
    // The checksum continues from the one that ends the previous frame's header, or the log's.
    let previous_header_end = frame_offset.saturating_sub(page.len() as u64).max(HEADER_BYTES as u64);
    let (mut previous_checksum, mut header) = ([0; 8], [0; FRAME_HEADER_BYTES]);
    read_at(&mut previous_checksum, previous_header_end - 8)
        && read_at(&mut header, frame_offset)
        && [false, true].into_iter().any(|is_big_endian| {
            let checksum = [0, 4].map(|at| read_word(&previous_checksum, at));
            let checksum = extend_checksum(checksum, &header[..8], is_big_endian);
            extend_checksum(checksum, page, is_big_endian) == [16, 20].map(|at| read_word(&header, at))
        })
}
