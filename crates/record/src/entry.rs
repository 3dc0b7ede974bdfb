//! An entry is the postcard encoding of `(time_ns, Event)`. Entries delimit themselves, so they are concatenated.

use crate::Event;

/// Appends one entry to `bytes`.
pub fn encode_entry(time_ns: i64, event: &Event, bytes: &mut Vec<u8>) {
    postcard::to_io(&(time_ns, event), bytes).expect("an event always serializes into a Vec");
}

/// Removes the first entry from `bytes`. Returns `None` if `bytes` does not start with a whole entry.
pub fn decode_entry(bytes: &mut &[u8]) -> Option<(i64, Event)> {
    let (entry, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(entry)
}

/// Returns the time of the first entry without decoding its event.
pub(crate) fn peek_time_ns(bytes: &[u8]) -> Option<i64> {
    postcard::take_from_bytes(bytes).ok().map(|(time_ns, _)| time_ns)
}
