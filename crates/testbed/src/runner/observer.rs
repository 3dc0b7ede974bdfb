//! An aircraft's current frame and active controller, from the progress words of its processes on this host.

use gerrow_fleet::ProcessId;
use gerrow_fleet::supervisor::Supervisor;
use gerrow_record::{Frame, Process};

/// Both controllers send in the frame of a switchover, and a standby sends single frames under loss, so it takes this
/// many frames in a row to count as active.
const ACTIVE_STREAK_FRAMES: u64 = 3;
/// More than the samples in which a single frame counts as recent, and at most half of those that precede a fault.
const MAX_SAMPLE_BALANCE: i32 = 10;

/// Returns the aircraft's frame at the monotonic time `now_ns`, if one of its processes on this host has a clock.
/// The median leaves out a process with a clock fault.
pub fn estimate_frame(supervisor: &Supervisor, aircraft: u32, now_ns: i64) -> Option<Frame> {
    let get_offset_ns = |process| supervisor.get_progress(ProcessId { aircraft, process })?.clock_offset_ns;
    let mut offsets_ns: Vec<_> = supervisor.get_fleet().topology.iter_onboard().filter_map(get_offset_ns).collect();
    offsets_ns.sort_unstable();
    offsets_ns.get(offsets_ns.len() / 2).map(|offset_ns| Frame::from_time_ns(now_ns.saturating_add(*offset_ns)))
}

/// The consecutive frames that a controller was seen to send.
#[derive(Clone, Copy, Debug, Default)]
struct Streak {
    last_frame: Frame,
    frame_count: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ControllerTracker {
    /// `None` for a controller on another host.
    streaks: [Option<Streak>; 2],
    /// The samples in which `controller:0` had sent a recent frame, minus the others.
    sample_balance: i32,
}

impl ControllerTracker {
    /// Takes a sample, and returns the index of the active controller. The answer needs `controller:0` on this host,
    /// and without `controller:1` also four samples in each of the last five frames.
    pub fn find_active_controller(&mut self, supervisor: &Supervisor, aircraft: u32, frame: Frame) -> usize {
        for (streak, process) in self.streaks.iter_mut().zip(Process::CONTROLLERS) {
            let Some(progress) = supervisor.get_progress(ProcessId { aircraft, process }) else { continue };
            let (streak, last_frame) = (streak.get_or_insert_default(), progress.last_sent_frame.unwrap_or_default());
            if last_frame != streak.last_frame {
                let frame_count = if last_frame == streak.last_frame + 1 { streak.frame_count + 1 } else { 1 };
                *streak = Streak { last_frame, frame_count };
            }
        }
        let is_recent = |streak: Streak| streak.last_frame + 1 >= frame;
        let is_active = |streak: Streak| streak.frame_count >= ACTIVE_STREAK_FRAMES && is_recent(streak);
        let get_rank = |streak: Streak| (is_active(streak), streak.last_frame, streak.frame_count);
        usize::from(match self.streaks {
            [Some(first), Some(second)] => get_rank(second) > get_rank(first),
            // A stall of this host breaks a streak, and changes the balance by one sample at most.
            [first, _] => {
                let balance = self.sample_balance + if first.is_some_and(is_recent) { 1 } else { -1 };
                self.sample_balance = balance.clamp(-MAX_SAMPLE_BALANCE, MAX_SAMPLE_BALANCE);
                self.sample_balance < 0
            }
        })
    }
}
