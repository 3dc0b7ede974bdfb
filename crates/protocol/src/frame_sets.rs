//! Summaries of recent frames that processes exchange and merge in any order.

use gerrow_record::{Frame, Topology};
use serde::{Deserialize, Serialize};

/// Which of the 64 frames up to the latest had some event.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecentFrames {
    latest: Frame,
    mask: u64,
}

impl RecentFrames {
    pub fn get_latest(&self) -> Frame {
        self.latest
    }

    pub fn insert_frame(&mut self, frame: Frame) {
        self.merge_frames(Self { latest: frame, mask: 1 });
    }

    pub fn merge_frames(&mut self, other: Self) {
        let latest = self.latest.max(other.latest);
        *self = Self { latest, mask: self.get_mask(latest) | other.get_mask(latest) };
    }

    /// Bit N stands for the frame N before `frame`.
    pub fn get_mask(&self, frame: Frame) -> u64 {
        self.mask.unbounded_shl(frame.count_since(self.latest).min(64) as u32)
    }

    /// Returns the frames that both sets hold, if any.
    pub fn intersect_frames(&self, other: &Self) -> Option<Self> {
        let latest = self.latest.max(other.latest);
        let mask = self.get_mask(latest) & other.get_mask(latest);
        let age = mask.trailing_zeros();
        (mask != 0).then(|| Self { latest: latest - u64::from(age), mask: mask >> age })
    }
}

/// The frames known to have moved the surface, and how many did not since the aircraft's first output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct OutputTally {
    recent: RecentFrames,
    /// The missed frames before those of `recent`.
    earlier_missed_count: u64,
}

impl OutputTally {
    pub fn start_at(first_output: Frame) -> Self {
        Self { recent: RecentFrames { latest: first_output, mask: u64::MAX }, earlier_missed_count: 0 }
    }

    pub fn get_recent(&self) -> RecentFrames {
        self.recent
    }

    /// Returns the missed frames up to `frame`, or up to the latest output if that is later.
    pub fn count_missed(&self, frame: Frame) -> u64 {
        self.earlier_missed_count + u64::from(self.recent.mask.count_zeros()) + frame.count_since(self.recent.latest)
    }

    pub fn insert_frames(&mut self, frames: RecentFrames) {
        let latest = self.recent.latest.max(frames.latest);
        self.earlier_missed_count = self.count_missed(latest) - u64::from(self.recent.get_mask(latest).count_zeros());
        self.recent.merge_frames(frames);
    }

    /// A lane that was cut off takes the outputs that it never heard of for missed, so the lower count holds.
    pub fn merge_tally(&mut self, mut other: Self) {
        other.insert_frames(self.recent);
        self.insert_frames(other.recent);
        self.earlier_missed_count = self.earlier_missed_count.min(other.earlier_missed_count);
    }
}

/// Since when each controller has been delivering.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeliveryRuns {
    /// The first and the last frame of each controller's latest run.
    runs: [(Frame, Frame); 2],
    /// How far apart two deliveries of one run may be.
    max_step_frames: u64,
}

impl DeliveryRuns {
    /// A single lane sees every delivery. One of three hears of the other controller's later, and not of all.
    pub fn new(topology: Topology) -> Self {
        Self { runs: Default::default(), max_step_frames: topology.get_lanes().len() as u64 }
    }

    pub fn insert_delivery(&mut self, controller: usize, frame: Frame) {
        self.merge_run(controller, (frame, frame));
    }

    pub fn merge_runs(&mut self, other: Self) {
        self.max_step_frames = other.max_step_frames;
        other.runs.into_iter().enumerate().for_each(|(controller, run)| self.merge_run(controller, run));
    }

    fn merge_run(&mut self, controller: usize, run: (Frame, Frame)) {
        let (earlier, later) = (self.runs[controller].min(run), self.runs[controller].max(run));
        let is_continued = later.0 <= earlier.1 + self.max_step_frames;
        self.runs[controller] = if is_continued { (earlier.0, earlier.1.max(later.1)) } else { later };
    }

    pub fn has_delivered(&self, controller: usize) -> bool {
        self.runs[controller] != Default::default()
    }

    /// F2: the active controller is the one that has been delivering for longer. Nobody appoints it, and a liar can
    /// hold the role only by doing its job.
    pub fn get_active_controller(&self) -> usize {
        let latest = self.runs[0].1.max(self.runs[1].1);
        let ranks = self.runs.map(|(first, last)| (last + self.max_step_frames < latest, first));
        usize::from(ranks[1] < ranks[0])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_tally(outputs: impl Iterator<Item = u64>) -> OutputTally {
        let mut tally = OutputTally::start_at(Frame(1000));
        outputs.for_each(|frame| tally.insert_frames(RecentFrames { latest: Frame(frame), mask: 1 }));
        tally
    }

    #[test]
    fn lane_that_was_cut_off_learns_the_missed_count_of_its_peers() {
        let peer = create_tally((1001..1500).filter(|frame| frame % 100 != 0));
        let mut tally = create_tally((1001..1100).chain([1500]));
        assert_eq!((peer.count_missed(Frame(1500)), tally.count_missed(Frame(1500))), (5, 400));
        tally.merge_tally(peer);
        assert_eq!(tally.count_missed(Frame(1500)), 4);
    }

    #[test]
    fn f2_controller_that_returns_stays_the_standby() {
        let mut runs = DeliveryRuns::new(Topology::ONE_LANE);
        let mut deliver = |frame, controllers: &[usize]| {
            controllers.iter().for_each(|&controller| runs.insert_delivery(controller, Frame(frame)));
            runs.get_active_controller()
        };
        let deliveries: [&[usize]; 7] = [&[0], &[1, 0], &[0], &[1], &[0, 1], &[0, 1], &[1]];
        let active: Vec<_> = (100..).zip(deliveries).map(|(frame, controllers)| deliver(frame, controllers)).collect();
        assert_eq!(active, [0, 0, 0, 0, 1, 1, 1]);
    }
}
