//! The start of a lane's boot, during which it accepts nothing.
//!
//! The previous boot may have applied a record that only one peer knows, so the lane needs the locks of both. If a peer
//! stays away or is recovering too, that record may be gone. The lane then begins a new *history* on the best lock that
//! it can get, which tells the gateway that the outcome of an open setpoint may be gone with it.

use gerrow_record::{FRAME_NS, Frame, Process, ProcessSet};

use crate::SAFE_STATE_MISSED_FRAMES;
use crate::context::Context;
use crate::message::{LaneState, Message};

/// P4: the previous boot may have acted in the boot frame, or in the next one if its clock was ahead.
const SKIPPED_FRAMES: u64 = 2;

/// P4: at a cold start, clocks that were set from different witnesses need a few rounds to agree.
const COLD_START_FRAMES: u64 = 15;

pub enum Progress {
    /// `asks_peers` is set when the other lanes are to be asked for their state.
    Waiting {
        asks_peers: bool,
    },
    SameHistory,
    NewHistory,
}

#[derive(Clone, Debug, Default, Hash)]
pub struct Recovery {
    /// The first frame in which no earlier boot can have acted; `None` until the clock is set.
    first_frame: Option<Frame>,
    jump_count: u8,
    /// The last frame that an earlier boot applied, if its supervisor has outlived it.
    last_applied_frame: Option<Frame>,
    answered: ProcessSet,
    /// The peers that sent their lock from `first_frame` on, and were not recovering.
    complete_peers: ProcessSet,
    next_request_ns: Option<i64>,
}

impl Recovery {
    pub fn new(last_applied_frame: Option<Frame>) -> Self {
        Self { last_applied_frame, ..Self::default() }
    }

    pub fn count_answer(&mut self, sender: Process) {
        self.answered = self.answered | sender;
    }

    pub fn handle_peer_state(&mut self, sender: Process, state: &LaneState) {
        if self.first_frame.is_some_and(|first_frame| state.frame >= first_frame) {
            self.count_answer(sender);
            if !state.is_recovering {
                self.complete_peers = self.complete_peers | sender;
            }
        }
    }

    pub fn poll(&mut self, lock_frame: Frame, context: &mut Context) -> Progress {
        let (frame, topology) = (context.get_frame(), context.get_topology());
        // P1: by the time before a jump forward, a stale lock would seem to be chosen after this boot began.
        let jump_count = context.get_clock().get_jump_count();
        if self.jump_count != jump_count {
            *self = Self { jump_count, ..Self::new(self.last_applied_frame) };
        }
        let first_frame = self.first_frame.map_or(frame + SKIPPED_FRAMES, |first| first.min(frame + SKIPPED_FRAMES));
        self.first_frame = Some(first_frame);
        if context.get_clock().is_verified() && context.wait_in_frame(first_frame, 0) {
            let has_every_output = match topology.get_lanes() {
                [_] => self.last_applied_frame == Some(lock_frame),
                // A record that was chosen without this lane descends from every earlier output.
                _ => self.complete_peers.count_members() == 2 || (first_frame..=frame).contains(&lock_frame),
            };
            if has_every_output {
                return Progress::SameHistory;
            }
            let lane_count = 1 + (self.answered & ProcessSet::LANES).count_members() as usize;
            let is_peer_overdue = frame >= first_frame + SAFE_STATE_MISSED_FRAMES;
            let min_lane_count =
                if is_peer_overdue { topology.get_lane_majority() } else { topology.get_lanes().len() };
            let min_computer_count = if frame > first_frame { 3 } else { 5 };
            let computer_count = (self.answered & ProcessSet::COMPUTERS).count_members();
            let is_time_settled = lock_frame > Frame(0) || frame >= first_frame + COLD_START_FRAMES;
            if is_time_settled && lane_count >= min_lane_count && computer_count >= min_computer_count {
                return Progress::NewHistory;
            }
        }
        let is_due = context.poll_interval(&mut self.next_request_ns, FRAME_NS / 4);
        if is_due {
            let silent = Process::COMPUTERS.into_iter().filter(|&computer| !self.answered.has_any(computer));
            context.send_message(silent, &Message::RecoveryRequest);
        }
        Progress::Waiting { asks_peers: is_due && frame >= first_frame }
    }
}
