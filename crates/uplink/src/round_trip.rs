//! Measures the ground round trip, also while there is no command.

use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::message::{Message, ProbeEcho};
use gerrow_protocol::node::{Outbox, TrafficClass};

use crate::Uplink;

/// Each probe is a packet, and an idle aircraft gets no other.
const MEASUREMENT_INTERVAL_NS: i64 = 1900 * MILLISECOND_NS;
/// A sample that exceeds twice the previous one by this much is confirmed by two urgent probes.
const JUMP_NS: i64 = 500 * MILLISECOND_NS;

#[derive(Clone, Debug, Default)]
pub struct RoundTripMeter {
    /// The newest is first.
    samples_ns: [Option<i64>; 3],
    request_count: usize,
    urgent_probe_count: u8,
    /// The send time of the latest probe that has been answered.
    last_echoed_ns: Option<i64>,
    next_request_ns: Option<i64>,
}

impl RoundTripMeter {
    pub fn add_sample(&mut self, sample_ns: i64) {
        if self.samples_ns[0].is_some_and(|previous_ns| sample_ns > 2 * previous_ns + JUMP_NS) {
            (self.urgent_probe_count, self.next_request_ns) = (2, None);
        }
        self.samples_ns.rotate_right(1);
        self.samples_ns[0] = Some(sample_ns);
    }

    /// Returns the lowest of the latest samples, so that one pause of a process changes nothing.
    pub fn get_round_trip_ns(&self) -> Option<i64> {
        self.samples_ns.into_iter().flatten().min()
    }
}

impl Uplink {
    /// Returns the round trip by which commands are timed. None executes over a longer one than the configured maximum.
    pub(crate) fn estimate_round_trip_ns(&self) -> i64 {
        self.round_trip.get_round_trip_ns().unwrap_or(0).min(self.tuning.get_max_ground_round_trip_ns())
    }

    /// Asks the running actuators and lanes in turn, since they never lie. Their heartbeats cause the polls.
    pub(crate) fn measure_round_trip(&mut self, now_ns: i64, outbox: &mut Outbox) {
        if Some(now_ns) < self.round_trip.next_request_ns || !self.monitor.is_link_up(now_ns) {
            return;
        }
        let onboard = self.codec.keys.get_topology().iter_onboard();
        let running =
            Vec::from_iter(onboard.filter(|&peer| peer.is_actuator() && self.monitor.is_running(peer, now_ns)));
        let Some(index) = self.round_trip.request_count.checked_rem(running.len()) else { return };
        // The echo repeats the nonce, and with it the time of the request.
        let (nonce, meter) = (self.probe_nonce.wrapping_add_signed(now_ns), &mut self.round_trip);
        let is_urgent = meter.get_round_trip_ns().is_none() || meter.urgent_probe_count > 0;
        let class = if is_urgent { TrafficClass::Prompt } else { TrafficClass::Background };
        self.codec.send_message(0, [running[index]], class, &Message::GroundProbe { nonce, is_urgent }, outbox);
        meter.request_count += 1;
        meter.urgent_probe_count = meter.urgent_probe_count.saturating_sub(1);
        meter.next_request_ns = Some(now_ns + if meter.urgent_probe_count > 0 { 1 } else { MEASUREMENT_INTERVAL_NS });
    }

    /// Ignores the echo of another boot's probe, and one that a relay repeats.
    pub(crate) fn handle_probe_echo(&mut self, ProbeEcho { nonce, delay_us }: ProbeEcho, now_ns: i64) {
        let sent_ns = nonce.wrapping_sub(self.probe_nonce) as i64;
        if (self.started_ns..=now_ns).contains(&sent_ns) && Some(sent_ns) > self.round_trip.last_echoed_ns {
            self.round_trip.last_echoed_ns = Some(sent_ns);
            self.round_trip.add_sample((now_ns - sent_ns - i64::from(delay_us) * 1000).max(0));
        }
    }
}
