//! Encodes bytes by their difference from a base that has the same fields at the same offsets.
//!
//! A patch is the length, and then operations. The high half of an operation's byte counts bytes to copy from the base, and
//! the low half the literal bytes that follow. The operation 0 copies the rest. LZ4 would spend 3 bytes on each.

use crate::body::{append_value, take_value};

const MAX_RUN_BYTES: usize = 15;

pub fn append_patch(patch: &mut Vec<u8>, base: &[u8], bytes: &[u8]) {
    append_value(patch, &bytes.len());
    let count_run = |start: usize, is_equal: bool| {
        (start..bytes.len()).take_while(|&index| (base.get(index) == Some(&bytes[index])) == is_equal).count()
    };
    let mut offset = 0;
    while offset < bytes.len() {
        let equal_count = count_run(offset, true);
        if offset + equal_count == bytes.len() {
            return patch.push(0);
        }
        let copy_count = equal_count.min(MAX_RUN_BYTES);
        let literal_count = count_run(offset + copy_count, false).min(MAX_RUN_BYTES);
        patch.push((copy_count << 4 | literal_count) as u8);
        patch.extend_from_slice(&bytes[offset + copy_count..][..literal_count]);
        offset += copy_count + literal_count;
    }
}

/// Removes a patch from the front of `patch`, and returns its result.
pub fn apply_patch(patch: &mut &[u8], base: &[u8]) -> Option<Vec<u8>> {
    let byte_count = usize::from(take_value::<u16>(patch)?);
    let mut bytes = Vec::with_capacity(byte_count.min(base.len() + patch.len()));
    while bytes.len() < byte_count {
        let operation = usize::from(*patch.split_off_first()?);
        let copy_end = if operation == 0 { byte_count } else { bytes.len() + (operation >> 4) };
        if copy_end > bytes.len() {
            bytes.extend_from_slice(base.get(bytes.len()..copy_end)?);
        }
        bytes.extend_from_slice(patch.split_off(..operation & MAX_RUN_BYTES)?);
    }
    (bytes.len() <= gerrow_protocol::wire::MAX_DATAGRAM_BYTES).then_some(bytes)
}
