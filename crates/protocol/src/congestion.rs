//! How late a process's input is (journal/decisions/congestion.md).
//!
//! Overdue input is either lost or queued, and a request only lengthens a queue. The delay of the input that does arrive
//! tells the two apart. Only requests and announcements depend on it, and so no promise but liveness.

use gerrow_record::{Frame, Process};

/// A sender that has been silent for longer is down or cut off, which a request can mask.
const EVIDENCE_FRAMES: u64 = 4;

/// For each sender's latest message, the frame of its arrival and its delay.
#[derive(Clone, Debug, Default)]
pub struct InputDelays([(Frame, i64); Process::PEER_COUNT]);

impl InputDelays {
    pub fn observe_message(&mut self, sender: Process, delay_ns: i64, frame: Frame) {
        self.0[sender.get_index()] = (frame, delay_ns);
    }

    /// Returns the median, since one of `senders` may lie, or be on a slow host that the others mask.
    pub fn compute_delay_ns(&self, senders: [Process; 3], frame: Frame) -> i64 {
        let [first_ns, second_ns, third_ns] = senders.map(|sender| {
            let (arrival_frame, delay_ns) = self.0[sender.get_index()];
            if (frame - EVIDENCE_FRAMES..=frame).contains(&arrival_frame) { delay_ns } else { 0 }
        });
        third_ns.clamp(first_ns.min(second_ns), first_ns.max(second_ns))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_needs_the_latest_messages_of_two_recent_senders() {
        let (mut delays, frame) = (InputDelays::default(), Frame(100));
        for (sensor, delay_ns, expected_ns) in [(0, i64::MAX, 0), (2, 7, 7), (1, 9, 9), (0, 1, 7)] {
            delays.observe_message(Process::SENSORS[sensor], delay_ns, frame);
            assert_eq!(delays.compute_delay_ns(Process::SENSORS, frame + EVIDENCE_FRAMES), expected_ns);
        }
        assert_eq!(delays.compute_delay_ns(Process::SENSORS, frame + EVIDENCE_FRAMES + 1), 0);
    }
}
