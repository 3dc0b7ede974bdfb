//! One process across its boots: its node, clocks, sockets and disk.

use std::hash::{Hash, Hasher};
use std::rc::Rc;

use gerrow_protocol::node::{DiscreteReply, Outbox, SurfaceReport};
use gerrow_record::Frame;
use gerrow_uplink::Uplink;

use crate::{Disk, HarnessNode, Inbox, find_earliest_ns};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Pause {
    Until { end_ns: i64 },
    Indefinite,
}

#[derive(Clone)]
pub struct Instance<N> {
    /// `None` from a kill until the next start.
    pub node: Option<N>,
    /// The host's monotonic clock minus virtual time, before drift.
    pub clock_step_ns: i64,
    pub drift_ppm: i64,
    /// The error of the wall clock, which gives the first guess of the frame time.
    pub wall_clock_error_ns: i64,
    /// What a step of the wall clock adds to the kernel's estimate of each datagram's time in the queue.
    pub queue_time_error_ns: i64,
    pub fsync_ns: i64,
    pub disk: Disk,
    pub inbox: Inbox,
    pub pause: Option<Pause>,
    /// The virtual time of the node's next timer. With no node, it is the time of the next start.
    pub deadline_ns: Option<i64>,
    /// The actions of the last poll that the process has not yet performed.
    pub outbox: Outbox,
    /// The last frame that a lane's flight record shows as applied or missed.
    pub last_recorded_frame: Option<Frame>,
    pub last_applied_frame: Option<Frame>,
    pub(super) wakes_on_background: bool,
    pub(super) device_replies: Vec<DiscreteReply>,
    /// They wait until the lane wakes for another reason.
    pub(super) surface_reports: Vec<Rc<SurfaceReport>>,
    pub(super) boot_count: u32,
}

impl<N: HarnessNode> Instance<N> {
    pub(super) fn new() -> Self {
        Self {
            node: None,
            clock_step_ns: 0,
            drift_ppm: 0,
            wall_clock_error_ns: 0,
            queue_time_error_ns: 0,
            fsync_ns: 0,
            disk: Disk::default(),
            inbox: Inbox::default(),
            pause: None,
            deadline_ns: None,
            outbox: Outbox::default(),
            last_recorded_frame: None,
            last_applied_frame: None,
            wakes_on_background: false,
            device_replies: Vec::new(),
            surface_reports: Vec::new(),
            boot_count: 0,
        }
    }

    /// Returns the host's monotonic time.
    pub fn read_clock_ns(&self, now_ns: i64) -> i64 {
        now_ns + self.clock_step_ns + now_ns * self.drift_ppm / 1_000_000
    }

    /// Forgets what a lane's supervisor knows of its earlier boots, as a restart of their machine does.
    pub fn clear_progress(&mut self) {
        self.last_recorded_frame = None;
    }

    /// Makes a running process due for a poll.
    pub fn request_poll(&mut self, now_ns: i64) {
        if self.node.is_some() {
            self.deadline_ns = find_earliest_ns([self.deadline_ns, Some(now_ns)]);
        }
    }

    pub(super) fn get_uplink(&mut self, now_ns: i64) -> Option<(&mut Uplink, i64)> {
        let host_ns = self.read_clock_ns(now_ns);
        let (state_machine, local_ns) = self.node.as_mut()?.get_state_machine(host_ns);
        Some((state_machine.get_uplink()?, local_ns))
    }

    /// Returns when a timer, a datagram, an fsync or the end of a pause wakes the process next.
    pub(super) fn get_wake_ns(&self) -> Option<i64> {
        match (self.pause, &self.node) {
            (Some(Pause::Until { end_ns }), _) => Some(end_ns),
            (Some(Pause::Indefinite), _) => None,
            (None, None) => self.deadline_ns,
            (None, Some(_)) => find_earliest_ns([
                self.deadline_ns,
                self.inbox.get_wake_ns(self.wakes_on_background),
                self.disk.get_fsync_end_ns(),
            ]),
        }
    }
}

/// Covers what the node's future depends on, given that the clocks and the fsync time are constant.
impl<N: Hash> Hash for Instance<N> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.node, &self.disk, &self.inbox, self.pause, self.deadline_ns).hash(hasher);
        (self.last_recorded_frame, self.last_applied_frame, &self.surface_reports).hash(hasher);
        (self.wakes_on_background, &self.device_replies, self.boot_count).hash(hasher);
        if !self.outbox.actions.is_empty() {
            // An action can hold floating-point values, so it does not implement `Hash`.
            format!("{:?}", self.outbox).hash(hasher);
        }
    }
}
