//! What a port has observed of one client address.

use std::collections::VecDeque;
use std::time::{Duration, SystemTime};

use mavlink::dialects::common::MavCmd;

use super::calls::{UNMARKED_TRANSMISSION_COUNT, is_within};
use super::round_trips::RoundTrips;

/// A client whose first frame has a higher sequence number was running before this port heard it.
const MAX_FIRST_SEQUENCE: u8 = 3;
/// Longer than a call of MAVSDK.
const HISTORY_DURATION: Duration = Duration::from_secs(5);
const MAX_HISTORY_LENGTH: usize = 32;

/// The number of a frame's `MAV_CMD`, and its digest.
pub type Content = (u16, u64);

struct Observation {
    time: SystemTime,
    /// How many sequence numbers the frame has skipped.
    missing_count: u8,
    sequence: u8,
    content: Option<Content>,
}

pub struct Link {
    /// When the client started, if the port heard its first frames, and otherwise the Unix epoch.
    pub start_time: SystemTime,
    /// When the client's sequence numbers last started from 0, which is a new run, or the Unix epoch if the port never saw that.
    pub sequence_reset_time: SystemTime,
    /// When they were last 0 or can have wrapped at 256, or the Unix epoch.
    pub sequence_wrap_time: SystemTime,
    pub round_trips: RoundTrips,
    next_sequence: u8,
    /// The commands and the gaps, newest first.
    history: VecDeque<Observation>,
}

impl Link {
    pub fn new(first_sequence: u8, time: SystemTime) -> Self {
        let start_time = if first_sequence <= MAX_FIRST_SEQUENCE { time } else { SystemTime::UNIX_EPOCH };
        let sequence_reset_time = if first_sequence == 0 { time } else { SystemTime::UNIX_EPOCH };
        Self {
            start_time,
            sequence_reset_time,
            sequence_wrap_time: SystemTime::UNIX_EPOCH,
            round_trips: RoundTrips::default(),
            next_sequence: 0,
            history: VecDeque::new(),
        }
    }

    /// `content` is `None` unless the frame is a command.
    pub fn add_frame(&mut self, sequence: u8, content: Option<Content>, time: SystemTime) {
        let distance = sequence.wrapping_sub(std::mem::replace(&mut self.next_sequence, sequence.wrapping_add(1)));
        if sequence <= MAX_FIRST_SEQUENCE && distance > MAX_FIRST_SEQUENCE {
            self.sequence_reset_time = time;
        }
        // A frame that goes back a little was reordered or duplicated.
        let missing_count = if usize::from(u8::MAX - distance) < MAX_HISTORY_LENGTH { 0 } else { distance };
        // A client that numbers its frames to many aircraft with one counter can skip almost a whole cycle.
        let may_skip_cycle = missing_count != distance && self.count_missing_frames(time) > MAX_HISTORY_LENGTH;
        if sequence <= missing_count || may_skip_cycle {
            self.sequence_wrap_time = time;
        }
        if missing_count > 0 || content.is_some() {
            self.history.push_front(Observation { time, missing_count, sequence, content });
            self.history.truncate(MAX_HISTORY_LENGTH);
        }
    }

    fn iter_recent(&self, now: SystemTime) -> impl Iterator<Item = &Observation> {
        self.history.iter().filter(move |observation| is_within(observation.time, now, HISTORY_DURATION))
    }

    /// Returns how many of the client's recent frames the port has not received.
    pub fn count_missing_frames(&self, now: SystemTime) -> usize {
        self.iter_recent(now).map(|observation| usize::from(observation.missing_count)).sum()
    }

    /// Returns the digest and the sequence number of the last re-arm or `command` before the latest frame, a command.
    pub fn find_previous_command(&self, command: u16, now: SystemTime) -> Option<(u64, u8)> {
        self.iter_recent(now).skip(1).find_map(|observation| {
            let (other_command, digest) = observation.content?;
            [command, MavCmd::MAV_CMD_USER_2 as u16].contains(&other_command).then_some((digest, observation.sequence))
        })
    }

    /// Returns whether the client's call before the one with `content` can have timed out. MAVSDK has then sent it four
    /// times, and each transmission has either arrived or left a gap in the sequence numbers.
    pub fn may_follow_timeout(&self, (command, digest): Content, now: SystemTime) -> bool {
        let contents = self.iter_recent(now).filter_map(|observation| observation.content);
        let mut digests =
            contents.filter(|content| content.0 == command && content.1 != digest).map(|content| content.1);
        let received_count = digests.next().map_or(0, |last| 1 + digests.take_while(|&other| other == last).count());
        received_count + self.count_missing_frames(now) >= UNMARKED_TRANSMISSION_COUNT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: SystemTime = SystemTime::UNIX_EPOCH;

    #[test]
    fn reset_and_wrap_of_the_sequence_numbers_are_distinguished() {
        for (first, second, expected) in [
            (9, 10, (false, false)),
            (9, 8, (false, false)),
            (9, 1, (true, false)),
            (255, 1, (false, true)),
            (100, 94, (false, true)),
        ] {
            let (mut link, later) = (Link::new(first, NOW), NOW + Duration::from_secs(1));
            link.add_frame(first, None, NOW);
            link.add_frame(second, None, later);
            assert_eq!(
                (link.sequence_reset_time == later, link.sequence_wrap_time == later),
                expected,
                "{first}, {second}"
            );
        }
    }

    #[test]
    fn call_can_have_timed_out_only_after_four_received_or_missing_frames() {
        for (sequences, expected) in
            [(&[0, 1][..], false), (&[0, 1, 2, 3], false), (&[0, 1, 2, 3, 4], true), (&[3, 4], true), (&[0, 4], true)]
        {
            let mut link = Link::new(sequences[0], NOW);
            for (index, &sequence) in sequences.iter().enumerate() {
                link.add_frame(sequence, Some((1, u64::from(index + 1 == sequences.len()))), NOW);
            }
            assert_eq!(link.may_follow_timeout((1, 1), NOW), expected, "{sequences:?}");
        }
    }
}
