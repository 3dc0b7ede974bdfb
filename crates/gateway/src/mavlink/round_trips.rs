//! Measures a link with `PING`, which MAVSDK answers.
//!
//! A frame that arrives less than one round trip after an acknowledgement was sent before the client saw that. Nothing
//! else tells such a retransmission from one after a lost acknowledgement, which needs another.

#![expect(deprecated, reason = "MAVSDK answers `PING`")]

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use mavlink::dialects::common::{MavMessage, PING_DATA};
use mavlink::{MAVLinkMessageRaw, MessageData};

use super::socket::read_common_time;

const SAMPLE_COUNT: usize = 8;
const MAX_SAMPLE: Duration = Duration::from_secs(10);
/// For the time between the claim of an acknowledgement and its transmission, and for the client's own delays.
const MARGIN: Duration = Duration::from_millis(50);

/// The fields of an answered `PING`.
#[derive(Clone, Copy)]
pub struct Echo {
    pub receiver_id: u32,
    pub sent_unix_us: u64,
}

/// A client answers on all of its links, so `receiver_id` tells whose ping it answers.
pub fn create_ping(receiver_id: u32) -> MavMessage {
    let time_usec = read_common_time().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
    MavMessage::PING(PING_DATA { time_usec, seq: receiver_id, ..Default::default() })
}

pub fn decode_echo(frame: &MAVLinkMessageRaw) -> Option<Echo> {
    let ping =
        (frame.message_id() == PING_DATA::ID).then(|| PING_DATA::deser(frame.version(), frame.payload()))?.ok()?;
    (ping.target_system != 0).then_some(Echo { receiver_id: ping.seq, sent_unix_us: ping.time_usec })
}

#[derive(Default)]
pub struct RoundTrips {
    /// Newest first.
    samples: VecDeque<Duration>,
}

impl RoundTrips {
    pub fn add_sample(&mut self, echo: Echo, arrival_time: SystemTime) {
        let arrival = arrival_time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let sample = arrival.checked_sub(Duration::from_micros(echo.sent_unix_us));
        if let Some(sample) = sample.filter(|&sample| sample < MAX_SAMPLE) {
            self.samples.push_front(sample);
            self.samples.truncate(SAMPLE_COUNT);
        }
    }

    /// Returns 0 without a sample.
    pub fn estimate_lower_bound(&self) -> Duration {
        self.samples.iter().min().map_or(Duration::ZERO, |&sample| (sample * 9 / 10).saturating_sub(MARGIN))
    }

    /// Returns 0 without a sample.
    pub fn estimate_upper_bound(&self) -> Duration {
        self.samples.iter().max().map_or(Duration::ZERO, |&sample| sample * 5 / 4 + MARGIN)
    }
}
