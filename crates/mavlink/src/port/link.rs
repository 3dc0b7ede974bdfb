//! What a port has observed of one sender at one address. A router puts several senders behind one address, and each
//! numbers its own frames.

use std::collections::VecDeque;
use std::time::Duration;

use crate::forwarding::{FrameOrder, RoundTrip};

const SAMPLE_COUNT: usize = 8;
/// For the time between the claim of an acknowledgement and its transmission, and for the client's own delays.
const ROUND_TRIP_MARGIN: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Link {
    highest_sequence: u8,
    /// Bit N is set if the frame `highest_sequence - N` arrived before all later ones. It is 0 before the first frame.
    received_mask: u64,
    /// Newest first.
    round_trips: VecDeque<Duration>,
}

impl Link {
    /// A sequence number has 8 bits and restarts with its program, so it is only ever a reason to reject a frame.
    pub fn add_sequence(&mut self, sequence: u8) -> FrameOrder {
        let lag = u32::from(self.highest_sequence.wrapping_sub(sequence));
        if self.received_mask != 0 && lag < u64::BITS {
            return if self.received_mask >> lag & 1 == 0 { FrameOrder::Overtaken } else { FrameOrder::Unknown };
        }
        let lead = sequence.wrapping_sub(std::mem::replace(&mut self.highest_sequence, sequence));
        self.received_mask = self.received_mask.unbounded_shl(lead.into()) | 1;
        FrameOrder::Unknown
    }

    pub fn add_round_trip(&mut self, round_trip: Duration) {
        self.round_trips.push_front(round_trip);
        self.round_trips.truncate(SAMPLE_COUNT);
    }

    pub fn estimate_round_trip(&self) -> RoundTrip {
        let min = self.round_trips.iter().min().map(|&sample| (sample * 9 / 10).saturating_sub(ROUND_TRIP_MARGIN));
        let max = self.round_trips.iter().max().map(|&sample| sample * 5 / 4 + ROUND_TRIP_MARGIN);
        let [min_ns, max_ns] = [min, max].map(|bound| bound.unwrap_or_default().as_nanos() as i64);
        RoundTrip { min_ns, max_ns }
    }
}
