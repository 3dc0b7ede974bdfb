//! What a port has observed of one client address.

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::time::{Duration, SystemTime};

use mavlink::dialects::common::MavCmd;

use super::calls::{UNMARKED_TRANSMISSION_COUNT, is_within};
use super::round_trips::RoundTrips;

/// A client whose first frame has a higher sequence number was running before this port heard it.
const MAX_FIRST_SEQUENCE: u8 = 3;
/// Longer than a call of MAVSDK.
const HISTORY_DURATION: Duration = Duration::from_secs(5);
const MAX_HISTORY_LENGTH: usize = 32;
const MAX_ARRIVAL_COUNT: usize = 2 * MAX_HISTORY_LENGTH;

/// The number of a frame's `MAV_CMD`, and its digest.
pub type Content = (u16, u64);

struct Observation {
    time: SystemTime,
    /// How many sequence numbers the frame has skipped.
    missing_count: u8,
    sequence: u8,
    content: Option<Content>,
}

impl Observation {
    fn has_skipped(&self, sequence: u8) -> bool {
        (1..=self.missing_count).contains(&self.sequence.wrapping_sub(sequence))
    }
}

pub struct Link {
    /// When the client started, if the port heard its first frames, and otherwise the Unix epoch.
    pub start_time: SystemTime,
    /// When the client's sequence numbers last started from 0, which is a new run, or the Unix epoch if the port never saw that.
    pub sequence_reset_time: SystemTime,
    /// When they were last 0, or can have restarted or wrapped at 256, or the Unix epoch.
    pub sequence_wrap_time: SystemTime,
    /// When they last wrapped at a frame that was neither delayed nor duplicated, or the Unix epoch.
    pub forward_wrap_time: SystemTime,
    pub round_trips: RoundTrips,
    /// The sequence numbers and arrival times of the latest frames, newest first.
    arrivals: VecDeque<(u8, SystemTime)>,
    first_arrival_time: SystemTime,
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
            forward_wrap_time: SystemTime::UNIX_EPOCH,
            round_trips: RoundTrips::default(),
            arrivals: VecDeque::new(),
            first_arrival_time: time,
            next_sequence: 0,
            history: VecDeque::new(),
        }
    }

    /// `content` is `None` unless the frame is a command.
    pub fn add_frame(&mut self, sequence: u8, content: Option<Content>, time: SystemTime) {
        let distance = sequence.wrapping_sub(std::mem::replace(&mut self.next_sequence, sequence.wrapping_add(1)));
        // A client that numbers its frames to many aircraft with one counter leaves gaps, also where that counter wraps.
        let run_start_time = self.sequence_reset_time.max(self.first_arrival_time);
        let run_history = self.iter_recent(time).filter(|observation| observation.time > run_start_time);
        let skipped_count: usize = run_history.map(|observation| usize::from(observation.missing_count)).sum();
        if sequence <= MAX_FIRST_SEQUENCE && usize::from(distance) > usize::from(MAX_FIRST_SEQUENCE) + skipped_count {
            self.sequence_reset_time = time;
        }
        // A frame that goes back a little was reordered or duplicated.
        let missing_count = if usize::from(u8::MAX - distance) <= MAX_HISTORY_LENGTH { 0 } else { distance };
        // A restart or a shared counter can also skip almost a whole cycle, but only a delayed frame has left a gap.
        let may_be_delayed = distance == u8::MAX || self.has_gap_at(sequence, time);
        let may_skip_cycle =
            missing_count != distance && (!may_be_delayed || self.count_missing_frames(time) > MAX_HISTORY_LENGTH);
        if sequence <= missing_count || may_skip_cycle {
            self.sequence_wrap_time = time;
            let may_be_duplicate = self.has_received(sequence, time);
            if !self.arrivals.is_empty() && (missing_count == distance || !(may_be_delayed || may_be_duplicate)) {
                self.forward_wrap_time = time;
            }
        }
        self.arrivals.push_front((sequence, time));
        self.arrivals.truncate(MAX_ARRIVAL_COUNT);
        if missing_count > 0 || content.is_some() {
            self.history.push_front(Observation { time, missing_count, sequence, content });
            self.history.truncate(MAX_HISTORY_LENGTH);
        }
    }

    fn iter_recent(&self, now: SystemTime) -> impl Iterator<Item = &Observation> + Clone {
        self.history.iter().filter(move |observation| is_within(observation.time, now, HISTORY_DURATION))
    }

    /// Returns whether a recent frame has skipped `sequence`.
    fn has_gap_at(&self, sequence: u8, now: SystemTime) -> bool {
        self.iter_recent(now).any(|later| later.has_skipped(sequence))
    }

    fn has_received(&self, sequence: u8, now: SystemTime) -> bool {
        self.arrivals.iter().any(|&(other, time)| other == sequence && is_within(time, now, HISTORY_DURATION))
    }

    /// Returns a mask whose bit N is set if the frame with the number `sequence` - 1 - N was skipped and can still arrive.
    /// Returns `None` if so many are missing that the client can have sent them to other aircraft.
    pub fn find_missing_sequences(&self, sequence: u8, now: SystemTime) -> Option<NonZeroU32> {
        // The numbers below the first frame of a client that was already running are no gap.
        let gaps = self.iter_recent(now).filter(|observation| {
            observation.time > self.first_arrival_time || observation.missing_count <= MAX_FIRST_SEQUENCE
        });
        let is_missing = |bit_index: &u8| {
            let earlier = sequence.wrapping_sub(bit_index + 1);
            gaps.clone().any(|gap| gap.has_skipped(earlier)) && !self.has_received(earlier, now)
        };
        let missing_count: usize = gaps.clone().map(|gap| usize::from(gap.missing_count)).sum();
        let mask = (0..u32::BITS as u8).filter(is_missing).map(|bit_index| 1 << bit_index).sum();
        NonZeroU32::new(mask).filter(|_| missing_count <= MAX_HISTORY_LENGTH)
    }

    /// Returns the latest arrival of a frame that is a quarter of a cycle from `sequence`, by its number or by the count of
    /// frames, or the Unix epoch. A frame from before that time can belong to an earlier cycle of the counter.
    pub fn find_distant_frame_time(&self, sequence: u8) -> SystemTime {
        let distant_time = self.arrivals.iter().zip(1..).find_map(|(&(other, time), frame_count)| {
            let distance = other.wrapping_sub(sequence).min(sequence.wrapping_sub(other));
            (usize::from(distance).max(frame_count) >= MAX_ARRIVAL_COUNT).then_some(time)
        });
        distant_time.unwrap_or(SystemTime::UNIX_EPOCH)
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

    /// Returns whether the last of `sequences`, which arrive 100 ms apart, counts as a reset, a wrap and a shared counter's wrap.
    fn classify_last_sequence(sequences: &[u8]) -> (bool, bool, bool) {
        let mut time = NOW + Duration::from_secs(1);
        let mut link = Link::new(sequences[0], time);
        link.add_frame(sequences[0], None, time);
        for &sequence in &sequences[1..] {
            time += Duration::from_millis(100);
            link.add_frame(sequence, None, time);
        }
        (link.sequence_reset_time == time, link.sequence_wrap_time == time, link.forward_wrap_time == time)
    }

    #[test]
    fn wrap_of_a_shared_counter_is_no_reset() {
        for (sequences, expected) in [
            (&[240, 250, 2][..], false),
            (&[0, 86, 172, 2], false),
            (&[0, 12, 24, 0], true),
            (&[200, 201, 0], true),
            (&[0, 40, 0, 40, 0], true),
        ] {
            assert_eq!(classify_last_sequence(sequences).0, expected, "{sequences:?}");
        }
    }

    #[test]
    fn lower_sequence_number_starts_a_cycle_unless_it_was_skipped() {
        for (sequences, expected) in [
            (&[0, 240][..], true),
            (&[0, 240, 224], true),
            (&[1, 2, 3, 1], true),
            (&[1, 3, 5, 1], true),
            (&[0, 2, 1], false),
            (&[0, 3, 2, 1], false),
            (&[0, 2, 2], false),
        ] {
            assert_eq!(classify_last_sequence(sequences).1, expected, "{sequences:?}");
        }
    }

    #[test]
    fn delayed_or_duplicated_frame_is_no_wrap_of_a_shared_counter() {
        for (sequences, expected) in [
            (&[0, 250][..], true),
            (&[0, 120, 240, 104], true),
            (&[0, 1, 2, 1], false),
            (&[99, 102, 100], false),
            (&[0, 2, 1], false),
        ] {
            assert_eq!(classify_last_sequence(sequences).2, expected, "{sequences:?}");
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
