//! P4 and P5: which frames this lane applied or missed, and which moved the surface.

use gerrow_record::{Event, Frame};

use crate::SAFE_STATE_MISSED_FRAMES;
use crate::context::Context;
use crate::frame_sets::{OutputTally, RecentFrames};

#[derive(Clone, Debug, Default, Hash)]
pub struct Outputs {
    /// Every frame up to this one is applied or marked missed.
    marked_through: Option<Frame>,
    pub applied: RecentFrames,
    /// The frames that either peer applied.
    peers_applied: RecentFrames,
    /// `None` before the aircraft's first output.
    pub tally: Option<OutputTally>,
    /// The latest application that certainly reached the device in time, and the latest for which a majority's did.
    pub confirmed: Frame,
    pub confirmed_output: Frame,
    peers_confirmed: Frame,
    applied_ns: i64,
    pub safe_state: bool,
    /// In how many frames since its last application this lane has run and marked a miss.
    observed_miss_count: u64,
}

impl Outputs {
    pub fn new(marked_through: Option<Frame>) -> Self {
        Self { marked_through, ..Self::default() }
    }

    pub fn get_marked_through(&self) -> Frame {
        self.marked_through.unwrap_or_default()
    }

    /// Returns the latest frame known to have moved the surface.
    pub fn get_last_output(&self) -> Option<Frame> {
        self.tally.map(|tally| tally.get_recent().get_latest())
    }

    pub fn merge_tally(&mut self, other: Option<OutputTally>) {
        if let Some(other) = other {
            self.tally.get_or_insert(other).merge_tally(other);
        }
    }

    /// Takes in the frames that a peer applied. With this lane's own they are a majority of three.
    pub fn merge_applications(&mut self, applied: RecentFrames) {
        self.peers_applied.merge_frames(applied);
        if let Some(moved) = self.applied.intersect_frames(&self.peers_applied) {
            self.tally.get_or_insert(OutputTally::start_at(moved.get_latest())).insert_frames(moved);
        }
    }

    pub fn mark_applied(&mut self, frame: Frame, context: &mut Context) {
        (self.marked_through, self.observed_miss_count) = (Some(frame), 0);
        self.applied.insert_frame(frame);
        self.applied_ns = context.get_now_ns();
        let is_majority = context.get_topology().get_lane_majority() == 1;
        self.merge_applications(if is_majority { self.applied } else { self.peers_applied });
        self.set_safe_state(frame, false, context);
    }

    /// The process can pause or die before it actuates, so only a later reading of the clock that is still inside the
    /// frame confirms an application. Asks to be polled for that, and returns whether this call has confirmed one.
    pub fn confirm_application(&mut self, context: &mut Context) -> bool {
        let frame = self.applied.get_latest();
        if frame == self.confirmed || frame != context.get_frame() || context.get_clock().is_prolonged(frame) {
            return false;
        }
        if context.get_now_ns() == self.applied_ns {
            context.wake_at(self.applied_ns);
            return false;
        }
        self.confirmed = frame;
        let is_majority = context.get_topology().get_lane_majority() == 1;
        self.merge_confirmation(if is_majority { frame } else { Frame(0) }, Frame(0));
        true
    }

    pub fn merge_confirmation(&mut self, peer_confirmed: Frame, confirmed_output: Frame) {
        self.peers_confirmed = self.peers_confirmed.max(peer_confirmed);
        let own_output = if self.peers_confirmed == self.confirmed { self.confirmed } else { Frame(0) };
        self.confirmed_output = self.confirmed_output.max(confirmed_output).max(own_output);
    }

    /// Returns whether there was a frame to mark.
    pub fn mark_missed_before(&mut self, frame: Frame, context: &mut Context) -> bool {
        // P4: without its flight record, a lane can't tell whether an earlier boot applied the current frame.
        let first = *self.marked_through.get_or_insert(frame) + 1;
        if first >= frame {
            return false;
        }
        context.record_event(Event::Missed { frame: first, count: frame.count_since(first) });
        self.marked_through = Some(frame - 1);
        self.observed_miss_count += 1;
        // The other lanes may have flown on while this one was paused or down, and get the time to say so.
        let is_informed =
            context.get_topology().get_lane_majority() == 1 || self.observed_miss_count >= SAFE_STATE_MISSED_FRAMES;
        let last_output = self.get_last_output().unwrap_or_default().max(self.applied.get_latest());
        let safe_frame = last_output + SAFE_STATE_MISSED_FRAMES + 1;
        if is_informed && frame >= safe_frame {
            self.set_safe_state(safe_frame.max(first), true, context);
        }
        true
    }

    fn set_safe_state(&mut self, frame: Frame, entered: bool, context: &mut Context) {
        if std::mem::replace(&mut self.safe_state, entered) != entered {
            context.record_event(Event::SafeState { frame, entered });
            context.endpoint.is_heartbeat_due = true;
        }
    }
}
