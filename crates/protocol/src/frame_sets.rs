//! Summaries of recent frames.

use gerrow_record::{Frame, Topology};
use serde::{Deserialize, Serialize};

/// Which of the 64 frames up to the latest had some event.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RecentFrames {
    pub latest: Frame,
    pub mask: u64,
}

impl RecentFrames {
    pub fn insert_frame(&mut self, frame: Frame) {
        let latest = self.latest.max(frame);
        *self = Self { latest, mask: self.get_mask(latest) | Self { latest: frame, mask: 1 }.get_mask(latest) };
    }

    /// Bit N stands for the frame N before `frame`.
    pub fn get_mask(&self, frame: Frame) -> u64 {
        self.mask.unbounded_shl(frame.count_since(self.latest).min(64) as u32)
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
        let previous = self.get_active_controller();
        self.merge_run(controller, (frame, frame));
        let active = self.get_active_controller();
        // With one lane, the controller that takes over may have had no votes in this frame. If that ended its run, its
        // next delivery would hand the role back, and so on in every frame.
        if active != previous && self.max_step_frames == 1 {
            self.merge_run(active, (frame, frame));
        }
    }

    pub fn merge_runs(&mut self, other: Self) {
        other.runs.into_iter().enumerate().for_each(|(controller, run)| self.merge_run(controller, run));
    }

    fn merge_run(&mut self, controller: usize, run: (Frame, Frame)) {
        let (earlier, later) = (self.runs[controller].min(run), self.runs[controller].max(run));
        let is_continued = later.0 <= earlier.1 + self.max_step_frames;
        self.runs[controller] = if is_continued { (earlier.0, earlier.1.max(later.1)) } else { later };
    }

    /// Returns whether both controllers have delivered in the latest frame or the one before.
    pub fn are_both_delivering(&self) -> bool {
        self.runs[0].1.0.abs_diff(self.runs[1].1.0) <= 1
    }

    pub fn get_last_frame(&self, controller: usize) -> Frame {
        self.runs[controller].1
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

    #[test]
    fn f2_switchovers_end_after_any_deliveries_once_only_the_active_controller_gets_votes() {
        // Two bits for each of six frames: which controllers deliver in it.
        for history in 0..1_u64 << 12 {
            let mut runs = DeliveryRuns::new(Topology::ONE_LANE);
            for bit in (0..12).filter(|bit| history >> bit & 1 == 1) {
                runs.insert_delivery(bit as usize % 2, Frame(100 + bit / 2));
            }
            let deliver = |frame| {
                runs.insert_delivery(runs.get_active_controller(), Frame(frame));
                runs.get_active_controller()
            };
            let active: Vec<_> = (106..112).map(deliver).collect();
            assert_eq!(active, [active[0]; 6], "history {history:012b}");
        }
    }
}
