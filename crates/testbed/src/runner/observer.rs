//! An aircraft's current frame and active controller, from the progress words of its processes on this host.

use gerrow_record::{Frame, Process};

use crate::fleet::ProcessId;
use crate::supervisor::Supervisor;

/// Both controllers send in the frame of a switchover, and a standby sends single frames under loss. With this many
/// frames in a row required, the hosts of the two controllers never both take theirs for the active one.
const ACTIVE_STREAK_FRAMES: u64 = 3;

/// Returns the aircraft's frame at the monotonic time `now_ns`, if one of its processes on this host has a clock.
/// The median leaves out a process with a clock fault.
pub fn estimate_frame(supervisor: &Supervisor, aircraft: u32, now_ns: i64) -> Option<Frame> {
    let get_offset_ns = |process| supervisor.get_progress(ProcessId { aircraft, process })?.clock_offset_ns;
    let mut offsets_ns: Vec<_> = Process::iter_onboard().filter_map(get_offset_ns).collect();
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
    active_index: usize,
    decision_time_ns: i64,
}

impl ControllerTracker {
    /// If the controllers are on two hosts, the answer stays fixed after `time_ns`. Otherwise the host whose clock is
    /// behind would see the switchover that the other host's fault caused, and hit the second controller too.
    pub fn set_decision_time(&mut self, time_ns: i64) {
        self.decision_time_ns = time_ns;
    }

    /// Returns the index of the active controller. If only one is on this host, the answer needs a call in each of
    /// the last few frames before the decision time.
    pub fn find_active_controller(
        &mut self,
        supervisor: &Supervisor,
        aircraft: u32,
        time_ns: i64,
        frame: Frame,
    ) -> usize {
        for (streak, process) in self.streaks.iter_mut().zip(Process::CONTROLLERS) {
            let Some(progress) = supervisor.get_progress(ProcessId { aircraft, process }) else { continue };
            let (streak, last_frame) = (streak.get_or_insert_default(), progress.last_sent_frame.unwrap_or_default());
            if last_frame != streak.last_frame {
                let frame_count = if last_frame == streak.last_frame + 1 { streak.frame_count + 1 } else { 1 };
                *streak = Streak { last_frame, frame_count };
            }
        }
        let is_active = |streak: Streak| streak.frame_count >= ACTIVE_STREAK_FRAMES && streak.last_frame + 1 >= frame;
        let get_rank = |streak: Streak| (is_active(streak), streak.last_frame, streak.frame_count);
        self.active_index = usize::from(match self.streaks {
            [Some(first), Some(second)] => get_rank(second) > get_rank(first),
            _ if time_ns > self.decision_time_ns => return self.active_index,
            [Some(first), None] => !is_active(first),
            [None, second] => second.is_some_and(is_active),
        });
        self.active_index
    }
}
