//! Keeps the gateway's retransmissions from filling a slow link.
//!
//! The gateway repeats each request several times a second until it is answered, and an aircraft sends little but its
//! heartbeats and those answers. So one rule controls both directions: a repetition is dropped until the answer is overdue.
//! A queue lengthens the round trip, and so lowers the rate. A command's first copy is never dropped.
//!
//! The signal of congestion is the queueing delay, since a radio link loses packets without any.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::mem::discriminant;

use gerrow_protocol::message::{ChainEntry, Command, LogEntry, Message};
use gerrow_protocol::wire::decode_unauthenticated;
use gerrow_protocol::{EXECUTION_WINDOW_FRAMES, MILLISECOND_NS};
use gerrow_record::Process;

use crate::{Direction, IP_OVERHEAD_BYTES};

/// One path's share of the slowest supported link, 22 kbit/s. A longer delay at a lower rate is no queue of its own.
const MIN_RATE_BYTES_PER_SECOND: i64 = 1300;
/// The queue at that rate above which the path counts as busy.
const BUSY_BACKLOG_NS: i64 = 400 * MILLISECOND_NS;
const MAX_BACKLOG_NS: i64 = 1500 * MILLISECOND_NS;
const MAX_QUEUEING_DELAY_NS: i64 = 250 * MILLISECOND_NS;
/// A slow link needs longer for a request and its answers than for the short packets that measure its round trip.
const MAX_TRANSMISSION_NS: i64 = 400 * MILLISECOND_NS;
/// A request that the gateway has not repeated for this long has been answered.
const REQUEST_TIMEOUT_NS: i64 = 1100 * MILLISECOND_NS;

fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

#[derive(Clone, Copy)]
pub struct RequestKey {
    /// Equal for a request's repetitions, also for those with a later expiry.
    hash: u64,
    kind: RequestKind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestKind {
    Command,
    /// It asks for a receipt, and follows its command before that can be due.
    Inquiry,
    Other,
}

impl RequestKey {
    pub fn new(receiver: Process, datagram: &[u8]) -> Self {
        let tag_hash = datagram.last_chunk().map_or(0, |&tag_bytes| u64::from_le_bytes(tag_bytes));
        let Some((_, message)) = decode_unauthenticated(datagram) else {
            return Self { hash: tag_hash, kind: RequestKind::Other };
        };
        let request_kind = match message {
            Message::Uplink { .. } => RequestKind::Command,
            Message::Inquiry { invalidation: None, .. } => RequestKind::Inquiry,
            _ => RequestKind::Other,
        };
        let kind = (receiver, discriminant(&message));
        let hash = match message {
            // A version that the channels can bind for a new reason is a new request.
            Message::Uplink { command, settled_below } => {
                let Command { sequence, incarnation, is_last_version, released_frame_count, .. } = command.body;
                let min_frame_count = if is_last_version { 0 } else { EXECUTION_WINDOW_FRAMES };
                let is_released = u64::from(released_frame_count) > min_frame_count;
                let is_first = settled_below.sequence >= sequence;
                compute_hash((kind, sequence, incarnation, is_last_version, is_released, is_first))
            }
            Message::Inquiry { command, invalidation: None } => compute_hash((kind, command.body.sequence)),
            Message::MarkRequest { nonce, raise } => compute_hash((kind, nonce, raise.map(|raise| raise.record))),
            Message::Records(entries) => entries.iter().fold(compute_hash(kind), |hash, entry| match entry {
                ChainEntry::Signed(LogEntry { command, receipt: None }) => compute_hash((hash, command.body.sequence)),
                entry => compute_hash((hash, entry)),
            }),
            _ => tag_hash,
        };
        Self { hash, kind: request_kind }
    }
}

struct Request {
    sent_ns: i64,
    offered_ns: i64,
}

#[derive(Default)]
pub struct CongestionControl {
    pub is_congested: bool,
    requests: HashMap<u64, Request, BuildHasherDefault<DefaultHasher>>,
    next_sweep_ns: Option<i64>,
    /// For each direction, when the slowest link would have sent the packets so far.
    drained_ns: [Option<i64>; 2],
    /// When that link would last have drained a queue above [`BUSY_BACKLOG_NS`].
    busy_until_ns: Option<i64>,
    /// The mean and the mean deviation of the round trip while the path is not busy.
    idle_round_trip_ns: Option<(i64, i64)>,
}

impl CongestionControl {
    pub fn count_packet(&mut self, now_ns: i64, direction: Direction, byte_count: usize) {
        let drained_ns = &mut self.drained_ns[direction as usize];
        let duration_ns = (byte_count + IP_OVERHEAD_BYTES) as i64 * 1_000_000_000 / MIN_RATE_BYTES_PER_SECOND;
        let backlog_ns = (drained_ns.map_or(0, |end_ns| (end_ns - now_ns).max(0)) + duration_ns).min(MAX_BACKLOG_NS);
        *drained_ns = Some(now_ns + backlog_ns);
        if backlog_ns > BUSY_BACKLOG_NS {
            self.busy_until_ns = self.busy_until_ns.max(*drained_ns);
        }
    }

    /// `acknowledgement_delay_ns` is the time between the two halves of the round trip `sample_ns`.
    pub fn handle_round_trip(&mut self, now_ns: i64, sample_ns: i64, acknowledgement_delay_ns: i64) {
        let (mean_ns, deviation_ns) = self.idle_round_trip_ns.get_or_insert((sample_ns, 0));
        let is_busy = self.busy_until_ns > Some(now_ns - sample_ns - acknowledgement_delay_ns);
        let error_ns = sample_ns - *mean_ns;
        if !is_busy || error_ns < 0 {
            *deviation_ns += (error_ns.max(0) - *deviation_ns) / 8;
            *mean_ns += error_ns / 4;
        }
        self.is_congested = is_busy && error_ns > 4 * *deviation_ns + MAX_QUEUEING_DELAY_NS;
    }

    /// Returns whether to send the datagram with `key`.
    pub fn admit_datagram(&mut self, now_ns: i64, key: RequestKey, round_trip_ns: i64) -> bool {
        if Some(now_ns) >= self.next_sweep_ns {
            self.next_sweep_ns = Some(now_ns + REQUEST_TIMEOUT_NS / 4);
            self.requests.retain(|_, request| now_ns - request.offered_ns < REQUEST_TIMEOUT_NS);
        }
        let transmission_ns = (4 * round_trip_ns).min(MAX_TRANSMISSION_NS);
        let request = match self.requests.entry(key.hash) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                entry.insert(Request { sent_ns: now_ns, offered_ns: now_ns });
                return key.kind != RequestKind::Inquiry || transmission_ns < MAX_TRANSMISSION_NS;
            }
        };
        request.offered_ns = now_ns;
        // On an idle path a command is repeated early, so that a fade costs it less than another round trip.
        let is_idle =
            !self.is_congested && self.drained_ns.iter().all(|&end_ns| end_ns < Some(now_ns + BUSY_BACKLOG_NS));
        let interval_ns = if key.kind == RequestKind::Command && is_idle {
            (round_trip_ns / 2).max(transmission_ns)
        } else {
            round_trip_ns + transmission_ns
        };
        (now_ns - request.sent_ns >= interval_ns).then(|| request.sent_ns = now_ns).is_some()
    }
}
