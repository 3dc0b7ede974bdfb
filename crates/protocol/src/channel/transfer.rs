//! P5: fetching the law's state from a peer, outside the frame path.

use gerrow_law::MAX_STATE_BYTES;
use gerrow_record::{Digest, Process};

use super::states::{Computed, StateCache};
use crate::context::Context;
use crate::keys::hash_bytes;
use crate::message::{FrameRecord, Message, STATE_CHUNK_BYTES, StateChunk};

/// The state as one peer has sent it so far. Each peer has its own, so a liar can't spoil the other's.
#[derive(Clone, Debug, Default, Hash)]
struct Assembly {
    state: Vec<u8>,
    received_mask: u64,
}

#[derive(Clone, Debug, Hash)]
pub struct Transfer {
    pub record: FrameRecord,
    assemblies: [Assembly; 3],
    request_count: usize,
    next_request_ns: Option<i64>,
}

fn count_chunks(state_bytes: usize) -> usize {
    state_bytes.div_ceil(STATE_CHUNK_BYTES).max(1)
}

impl Transfer {
    pub fn new(record: FrameRecord) -> Self {
        Self { record, assemblies: Default::default(), request_count: 0, next_request_ns: None }
    }

    /// Asks the two peers in turn for what they have not yet sent.
    pub fn request_chunks(&mut self, context: &mut Context) {
        let interval_ns = 2 * context.get_hop_delay_ns() + context.get_clock().get_round_trip_ns();
        if context.poll_interval(&mut self.next_request_ns, interval_ns) {
            let peer = (context.get_process().get_index() + 1 + self.request_count % 2) % 3;
            let (state_digest, chunk_mask) = (self.record.state_digest, !self.assemblies[peer].received_mask);
            context.send_message([Process::CHANNELS[peer]], &Message::StateRequest { state_digest, chunk_mask });
            self.request_count += 1;
        }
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
        assembly.received_mask |= 1 << index;
        if (assembly.received_mask.trailing_ones() as usize) < chunk_count {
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
