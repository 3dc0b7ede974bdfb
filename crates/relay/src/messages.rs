//! Compresses the datagrams that are not heartbeats, with LZ4.
//!
//! A packet normally has one command for several processes, or their answers, each of which repeats it. A relay's
//! *dictionary* is a recent packet of the gateway, so even the first answer omits the command.

use gerrow_protocol::MILLISECOND_NS;
use gerrow_record::Process;
use lz4_flex::block::{compress_with_dict, decompress_with_dict};

use crate::body::{append_value, take_value};

/// The most datagrams in one packet, which bounds its decompressed size.
pub const MAX_PACKET_DATAGRAMS: usize = 32;
/// How long a relay uses a dictionary.
pub const DICTIONARY_USE_NS: i64 = 2000 * MILLISECOND_NS;

/// Stands for the sender of a heartbeat from the relay's [history](crate::history), which is no sign of life.
pub const MISSED_SENDER: Process = Process::GATEWAY;

/// Each datagram comes with its onboard process: the receiver of the gateway's, and otherwise the sender.
pub fn join_datagrams<'a>(datagrams: impl IntoIterator<Item = (Process, &'a [u8])>) -> Vec<u8> {
    let mut joined = Vec::new();
    for (process, datagram) in datagrams {
        append_value(&mut joined, &(process, datagram.len()));
        joined.extend_from_slice(datagram);
    }
    joined
}

pub fn split_datagrams(mut joined: &[u8]) -> impl Iterator<Item = (Process, &[u8])> {
    std::iter::from_fn(move || take_value(&mut joined)).take(MAX_PACKET_DATAGRAMS)
}

/// Appends `joined` to `body`. `dictionary_number` is that of the packet with `dictionary`, or 0.
pub fn append_messages(body: &mut Vec<u8>, joined: &[u8], (dictionary_number, dictionary): (u64, &[u8])) {
    if !joined.is_empty() {
        append_value(body, &(dictionary_number, joined.len()));
        body.extend(compress_with_dict(joined, dictionary));
    }
}

/// Returns the joined datagrams of the rest of a body.
pub fn decompress_messages<'a>(
    mut bytes: &[u8],
    find_dictionary: impl FnOnce(u64) -> Option<&'a [u8]>,
) -> Option<Vec<u8>> {
    let (dictionary_number, byte_count): (u64, u16) = take_value(&mut bytes)?;
    let dictionary = if dictionary_number == 0 { &[] } else { find_dictionary(dictionary_number)? };
    decompress_with_dict(bytes, byte_count.into(), dictionary).ok()
}
