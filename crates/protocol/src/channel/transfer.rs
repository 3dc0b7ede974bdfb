//! P5: fetching the law's state from a peer, outside the frame path.
//!
//! Chunks share each link with the healthy channels' votes. So the receiver requests one *window* of chunks at a time, and
//! the next only when the last requested chunk has arrived. At the start and after a timeout, it requests a single chunk.

use gerrow_law::MAX_STATE_BYTES;
use gerrow_record::{Digest, Process};

use super::states::{Computed, StateCache};
use crate::MILLISECOND_NS;
use crate::context::Context;
use crate::keys::hash_bytes;
use crate::message::{FrameRecord, Message, STATE_CHUNK_BYTES, StateChunk};

/// These take 5 ms at 10 Mbit/s. A window has one more chunk for each millisecond of the round trip.
const MIN_WINDOW_CHUNKS: i64 = 5;
/// The requests that a peer which has sent a part of the state may leave unanswered in a row, before the other is asked.
const MAX_TIMEOUT_COUNT: u8 = 3;

/// The state as one peer has sent it so far. Each peer has its own, so a liar can't spoil the other's.
#[derive(Clone, Debug, Default, Hash)]
struct Assembly {
    state: Vec<u8>,
    received_mask: u64,
}

impl Assembly {
    /// The state's size is unknown before the first chunk, so only that chunk is then missing.
    fn iter_missing_indexes(&self) -> impl DoubleEndedIterator<Item = usize> {
        (0..count_chunks(self.state.len())).filter(|index| self.received_mask & 1 << index == 0)
    }
}

#[derive(Clone, Debug, Default, Hash)]
struct RequestState {
    /// 0 for the next channel, and 1 for the one after it.
    peer_offset: usize,
    /// The peer and the highest chunk index of the latest request.
    awaited_chunk: Option<(usize, usize)>,
    is_window_due: bool,
    /// Whether the peer has sent a new chunk since the last poll.
    has_progress: bool,
    timeout_count: u8,
    timeout_ns: Option<i64>,
}

#[derive(Clone, Debug, Hash)]
pub struct Transfer {
    pub record: FrameRecord,
    assemblies: [Assembly; 3],
    requests: RequestState,
}

fn count_chunks(state_bytes: usize) -> usize {
    state_bytes.div_ceil(STATE_CHUNK_BYTES).max(1)
}

impl Transfer {
    pub fn new(record: FrameRecord) -> Self {
        Self { record, assemblies: Default::default(), requests: RequestState::default() }
    }

    /// Starts with the other peer after each failed transfer, so that a slow one can't prevent the rejoin.
    pub fn with_failure_count(mut self, failure_count: u8) -> Self {
        self.requests.peer_offset = usize::from(failure_count % 2);
        self
    }

    pub fn has_partial_state(&self) -> bool {
        self.assemblies.iter().any(|assembly| assembly.received_mask != 0)
    }

    pub fn request_chunks(&mut self, context: &mut Context) {
        let (requests, round_trip_ns) = (&mut self.requests, context.get_clock().get_round_trip_ns());
        let interval_ns = 2 * context.get_hop_delay_ns() + round_trip_ns;
        if std::mem::take(&mut requests.has_progress) {
            (requests.timeout_count, requests.timeout_ns) = (0, Some(context.get_now_ns() + interval_ns));
        }
        let is_timeout = context.poll_interval(&mut requests.timeout_ns, interval_ns);
        let is_window_due = std::mem::take(&mut requests.is_window_due);
        if !is_timeout && !is_window_due {
            return;
        }
        if let Some((peer, _)) = requests.awaited_chunk.filter(|_| !is_window_due) {
            requests.timeout_count += 1;
            if self.assemblies[peer].received_mask == 0 || requests.timeout_count == MAX_TIMEOUT_COUNT {
                (requests.peer_offset, requests.timeout_count) = (1 - requests.peer_offset, 0);
            }
        }
        let peer = (context.get_process().get_index() + 1 + requests.peer_offset) % 3;
        let iter_missing = || self.assemblies[peer].iter_missing_indexes();
        let chunk_mask: u64 = if is_window_due {
            let chunk_count = MIN_WINDOW_CHUNKS + round_trip_ns.max(0) / MILLISECOND_NS;
            iter_missing().take(chunk_count as usize).map(|index| 1 << index).sum()
        } else {
            // The earlier requests' chunks may still be queued, and then precede this one.
            let unrequested = iter_missing().find(|&index| Some((peer, index)) > requests.awaited_chunk);
            1 << unrequested.or(iter_missing().next_back()).unwrap_or(0)
        };
        requests.awaited_chunk = chunk_mask.checked_ilog2().map(|index| (peer, index as usize));
        let request = Message::StateRequest { state_digest: self.record.state_digest, chunk_mask };
        context.send_message([Process::CHANNELS[peer]], &request);
    }

    /// Returns the record with its state once a peer's chunks add up to the record's state digest.
    pub fn add_chunk(&mut self, peer: usize, chunk: &StateChunk) -> Option<Computed> {
        let (state_bytes, index) = (chunk.state_bytes as usize, usize::from(chunk.index));
        let chunk_count = count_chunks(state_bytes);
        if chunk.state_digest != self.record.state_digest || state_bytes > MAX_STATE_BYTES || index >= chunk_count {
            return None;
        }
        let assembly = &mut self.assemblies[peer];
        assembly.state.resize(state_bytes, 0);
        let start = index * STATE_CHUNK_BYTES;
        let target = &mut assembly.state[start..state_bytes.min(start + STATE_CHUNK_BYTES)];
        if target.len() != chunk.bytes.len() {
            return None;
        }
        target.copy_from_slice(&chunk.bytes);
        let is_new = assembly.received_mask & 1 << index == 0;
        assembly.received_mask |= 1 << index;
        if (assembly.received_mask.trailing_ones() as usize) < chunk_count {
            let requests = &mut self.requests;
            requests.has_progress |= is_new && requests.awaited_chunk.is_some_and(|(sender, _)| sender == peer);
            requests.is_window_due |= is_new && requests.awaited_chunk == Some((peer, index));
            return None;
        }
        let state = std::mem::take(assembly).state;
        let is_intact = hash_bytes(&state) == self.record.state_digest;
        is_intact.then(|| Computed {
            digest: self.record.compute_digest(),
            record: self.record.clone(),
            state,
            samples: None,
        })
    }
}

impl StateCache {
    /// Answers a peer's request. Each 16 chunks count as one costly operation.
    pub fn send_chunks(&self, receiver: Process, state_digest: Digest, chunk_mask: u64, context: &mut Context) {
        let computed = self.find_computed(|computed| computed.record.state_digest == state_digest);
        let Some(Computed { state, .. }) = computed else { return };
        let indexes = (0..count_chunks(state.len()).min(64)).filter(|index| chunk_mask & (1 << index) != 0);
        for (sent_count, index) in indexes.enumerate() {
            if sent_count % 16 == 0 && !context.admit_costly_operation(receiver) {
                return;
            }
            let bytes = state.chunks(STATE_CHUNK_BYTES).nth(index).unwrap_or_default().to_vec();
            let chunk = StateChunk { state_digest, state_bytes: state.len() as u32, index: index as u8, bytes };
            context.send_message([receiver], &Message::StateChunk(chunk));
        }
    }
}
