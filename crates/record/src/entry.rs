//! An entry is the postcard encoding of `(time_ns, Event)`. Entries delimit themselves, so they are concatenated.

use gerrow_law::{Samples, SensorFlags, Values};

use crate::recorded_command::RecordedSpec;
use crate::{Digest, Event, Frame, Inputs};

/// The stored indexes of [`Event::Vote`] and [`Event::Applied`].
const VOTE_VARIANT: u32 = 4;
const APPLIED_VARIANT: u32 = 13;

/// Appends one entry to `bytes`.
pub fn encode_entry(time_ns: i64, event: &Event, bytes: &mut Vec<u8>) {
    postcard::to_io(&(time_ns, event), bytes).expect("an event always serializes into a Vec");
}

/// Removes the first entry from `bytes`. Returns `None` if `bytes` does not start with a whole entry.
#[inline]
pub fn decode_entry(bytes: &mut &[u8]) -> Option<(i64, Event)> {
    let (entry, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(entry)
}

/// Returns the time of the first entry without decoding its event.
pub(crate) fn peek_time_ns(bytes: &[u8]) -> Option<i64> {
    postcard::take_from_bytes(bytes).ok().map(|(time_ns, _)| time_ns)
}

/// Appends the entries of a block of an earlier `version` to `migrated`. `Vote` had no `version` or `retained`,
/// and in version 1 `Applied` had three sensor flags.
pub(crate) fn migrate_entries(version: u8, mut bytes: &[u8], migrated: &mut Vec<u8>) -> Option<()> {
    type Vote = (Frame, u8, Digest, Digest, (Samples, Option<RecordedSpec>, bool), Values);
    type Applied = (Frame, Digest, Digest, Values, u8, u32, [u8; 3]);
    while !bytes.is_empty() {
        let ((time_ns, variant), fields) = postcard::take_from_bytes::<(i64, u32)>(bytes).ok()?;
        let event = if variant == VOTE_VARIANT {
            let ((frame, round, digest, parent, (samples, command, reset), output), rest) =
                postcard::take_from_bytes::<Vote>(fields).ok()?;
            bytes = rest;
            let inputs =
                Inputs { samples, command: command.map(|spec| spec.0), reset, retained: None, lost_table_mask: 0 };
            Event::Vote { frame, round, digest, parent, inputs, output, version: None }
        } else if variant == APPLIED_VARIANT && version == 1 {
            let (applied, rest) = postcard::take_from_bytes::<Applied>(fields).ok()?;
            let (frame, digest, parent, output, controller, offset_us, [used, invalid, frozen]) = applied;
            let sensor_flags = SensorFlags { used, invalid, frozen, ..<_>::default() };
            bytes = rest;
            Event::Applied { frame, digest, parent, output, controller, offset_us, sensor_flags }
        } else {
            decode_entry(&mut bytes)?.1
        };
        encode_entry(time_ns, &event, migrated);
    }
    Some(())
}
