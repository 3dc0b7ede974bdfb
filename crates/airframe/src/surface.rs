//! The lanes' devices and the surface that they drive, as state machines without I/O.

use arrayvec::ArrayVec;
use gerrow_law::driver::SAFE_STATE_MISSED_FRAMES;
use gerrow_record::{Digest, Event, Frame, Topology};
use serde::{Deserialize, Serialize};

use crate::signals::Controls;

/// The most outputs that wait for a second lane. One lane's may lead another's by this many frames.
const MAX_CANDIDATE_COUNT: usize = 8;

/// What a lane's device passes on to the surface.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LaneOutput {
    pub frame: Frame,
    pub digest: Digest,
    pub controls: Controls,
}

impl LaneOutput {
    fn get_timeout_frame(&self) -> Frame {
        self.frame + SAFE_STATE_MISSED_FRAMES + 1
    }

    /// P4: the check of a lane's device. Returns whether it accepts the output, and its event for the time `arrival_ns`.
    pub fn check_arrival(&self, deadline_ns: i64, arrival_ns: i64) -> (bool, Event) {
        let Self { frame, digest, .. } = *self;
        match u64::try_from(arrival_ns.saturating_sub(deadline_ns)) {
            Ok(late_ns) => (false, Event::OutputDiscarded { frame, late_us: late_ns / 1000 }),
            Err(_) => (true, Event::OutputAccepted { frame, digest }),
        }
    }
}

/// Takes the highest frame on which a majority of the lanes' devices agree (P1, P4), or else the safe output (P5).
#[derive(Clone, Debug)]
pub(crate) struct Surface {
    lane_majority: usize,
    safe_controls: Controls,
    output: Option<LaneOutput>,
    /// While this holds, any frame is taken: lanes that all restart may count from a lower one.
    has_timed_out: bool,
    /// Outputs above `output` that a minority has accepted, oldest first, each with a bit for each lane.
    candidates: ArrayVec<(Frame, Digest, u8), MAX_CANDIDATE_COUNT>,
}

impl Surface {
    pub fn new(topology: Topology, safe_controls: Controls) -> Self {
        Self {
            lane_majority: topology.get_lane_majority(),
            safe_controls,
            output: None,
            has_timed_out: true,
            candidates: ArrayVec::new(),
        }
    }

    /// Returns the controls during `frame`, if no further output comes.
    pub fn get_controls(&self, frame: Frame) -> &Controls {
        let output = self.output.as_ref().filter(|output| frame < output.get_timeout_frame());
        output.map_or(&self.safe_controls, |output| &output.controls)
    }

    /// Counts an output that the device of `lane` accepted. Returns whether it has just gained a majority; the caller
    /// then advances the physics to its frame and calls [`Self::apply_output`].
    pub fn count_output(&mut self, lane: usize, output: &LaneOutput) -> bool {
        if !self.has_timed_out && self.output.is_some_and(|current| output.frame <= current.frame) {
            return false;
        }
        let index =
            self.candidates.iter().position(|&(frame, digest, _)| (frame, digest) == (output.frame, output.digest));
        let lanes = index.map_or(0, |index| self.candidates.remove(index).2) | 1 << lane;
        if lanes.count_ones() as usize >= self.lane_majority {
            return true;
        }
        if self.candidates.is_full() {
            self.candidates.remove(0);
        }
        self.candidates.push((output.frame, output.digest, lanes));
        false
    }

    /// Returns an event if the surface leaves the safe output.
    pub fn apply_output(&mut self, output: LaneOutput) -> Option<Event> {
        self.candidates.retain(|(frame, ..)| *frame > output.frame);
        self.output = Some(output);
        std::mem::take(&mut self.has_timed_out).then_some(Event::SafeOutput { frame: output.frame, entered: false })
    }

    /// Called at the boundary of `frame`. Returns an event if the surface goes to the safe output.
    pub fn check_timeout(&mut self, frame: Frame) -> Option<Event> {
        let timeout_frame = self.output.filter(|_| !self.has_timed_out)?.get_timeout_frame();
        self.has_timed_out = frame >= timeout_frame;
        self.has_timed_out.then_some(Event::SafeOutput { frame: timeout_frame, entered: true })
    }
}

impl std::hash::Hash for Surface {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        (self.output.map(|output| output.digest), self.has_timed_out, &self.candidates).hash(hasher);
    }
}
