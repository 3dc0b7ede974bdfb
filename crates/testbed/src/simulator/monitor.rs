//! Follows an aircraft's events, to know its frame and whether it has recovered.

use std::collections::BTreeSet;

use gerrow_checker::Promise;
use gerrow_protocol::uplink::{AircraftStatus, Health};
use gerrow_record::{CommandId, Digest, Event, Frame, Process, Role};

#[derive(Default)]
pub(super) struct Monitor {
    /// Frame time minus virtual time, as of the last output.
    frame_offset_ns: i64,
    pub active_controller: usize,
    /// The last frame that `actuator:surfaces` recorded as applied or missed.
    pub last_recorded_frame: Option<Frame>,
    last_applied: Option<Digest>,
    last_votes: [Option<Digest>; 3],
    /// For each channel, whether it has voted for an applied record since [`Self::reset_progress`].
    has_voted: [bool; 3],
    /// The probe commands that are not yet acknowledged.
    pub open_probe_ids: BTreeSet<CommandId>,
}

impl Monitor {
    pub fn new(frame_offset_ns: i64) -> Self {
        Self { frame_offset_ns, ..Self::default() }
    }

    pub fn observe_event(&mut self, process: Process, now_ns: i64, event: &Event) {
        match (event, process.get_role()) {
            (&Event::Vote { digest, .. }, Role::Channel(index)) => self.last_votes[index] = Some(digest),
            (&Event::Applied { frame, digest, offset_us, .. }, _) => {
                self.frame_offset_ns = frame.get_start_ns() + i64::from(offset_us) * 1000 - now_ns;
                self.last_recorded_frame = self.last_recorded_frame.max(Some(frame));
                self.last_applied = Some(digest);
            }
            (Event::Started { .. }, Role::Surfaces) => self.active_controller = 0,
            (&Event::Switchover { subject, .. }, _) => {
                self.active_controller = usize::from(subject == Process::CONTROLLERS[1]);
            }
            (&Event::Missed { frame, count }, _) => {
                self.last_recorded_frame = self.last_recorded_frame.max(Some(frame + count - 1));
            }
            (Event::Acknowledged { id, .. }, _) => _ = self.open_probe_ids.remove(id),
            _ => return,
        }
        for (has_voted, last_vote) in self.has_voted.iter_mut().zip(self.last_votes) {
            *has_voted |= last_vote.is_some() && last_vote == self.last_applied;
        }
    }

    pub fn get_frame(&self, now_ns: i64) -> Frame {
        Frame::from_time_ns(now_ns + self.frame_offset_ns)
    }

    /// Returns the virtual time of the boundary of `frame`.
    pub fn get_boundary_ns(&self, frame: Frame) -> i64 {
        frame.get_start_ns() - self.frame_offset_ns
    }

    pub fn reset_progress(&mut self) {
        (self.last_applied, self.last_votes, self.has_voted) = Default::default();
    }

    /// Returns the promise and the description of the first condition of full health that is not met. `status` is
    /// the gateway's, if it runs.
    pub fn find_defect(&self, status: Option<AircraftStatus>) -> Option<(Promise, String)> {
        if self.last_applied.is_none() {
            return Some((Promise::P5, "actuator:surfaces has applied no record".to_owned()));
        }
        if let Some(index) = self.has_voted.iter().position(|has_voted| !has_voted) {
            return Some((Promise::P5, format!("channel:{index} has voted for no applied record")));
        }
        let Some(status) = status else { return Some((Promise::P2, "the gateway has not started".to_owned())) };
        match status.processes.iter().find(|process| process.health != Health::Healthy) {
            Some(status) => {
                Some((Promise::P5, format!("the gateway reports {} as {:?}", status.process, status.health)))
            }
            None if !status.accepts_commands => Some((Promise::P2, "the gateway accepts no command".to_owned())),
            None => None,
        }
    }
}
