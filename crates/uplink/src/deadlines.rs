//! P3: a command has one deadline, the last frame in which any version of it may execute.
//!
//! 1. The deadline only decreases, and never below an expiry that is signed.
//! 2. No version expires after the deadline.
//! 3. A version's release frame is after the journaled deadline of every earlier command that can still execute.
//!
//! So no earlier command executes in or after a release frame, whatever this gateway or its successor signs later.

use gerrow_protocol::message::Command;
use gerrow_protocol::{EXECUTION_WINDOW_FRAMES, MILLISECOND_NS, RELEASE_DELAY_FRAMES};
use gerrow_record::{FRAME_NS, Frame, Process, RejectionCause};

use crate::open_command::OpenCommand;
use crate::{DeadlineCause, MAX_TTL_MS, Uplink};

impl OpenCommand {
    /// Returns whether only its time to live or its cancellation ends it, however long other commands wait.
    pub fn is_protected(&self) -> bool {
        self.record.spec.action.is_protective() && !self.is_rejected()
    }

    /// A rejected command is not signed again, and a stale row may lack a later expiry.
    pub fn get_deadline_frame(&self) -> Frame {
        let last_expiry = self.get_sent().filter(|_| self.is_rejected()).map(|body| body.expiry);
        last_expiry.or(self.record.deadline_frame).filter(|_| !self.may_be_stale()).unwrap_or(Frame(u64::MAX))
    }

    /// Lowers the deadline towards `frame`, and returns whether it has changed.
    pub fn lower_deadline(&mut self, frame: Frame, cause: DeadlineCause) -> bool {
        let deadline_frame = Some(frame).max(self.get_sent().map(|body| body.expiry));
        let is_lower = deadline_frame < self.record.deadline_frame;
        if is_lower {
            (self.record.deadline_frame, self.record.deadline_cause, self.is_dirty) = (deadline_frame, cause, true);
        }
        is_lower
    }
}

impl Uplink {
    /// Returns the expiry of a version that is signed now, and whether that is the command's last frame.
    pub(crate) fn compute_expiry(&self, open: &OpenCommand, now_ns: i64) -> Option<(Frame, bool)> {
        // The two differ if the aircraft's frames have gone back since the acceptance.
        let last_frame = open.record.deadline_frame?.min(self.find_last_frame_before(open.ttl_end_ns)?);
        let expiry = last_frame.min(self.compute_last_valid_frame(now_ns)?);
        let expiry = open.get_sent().map_or(expiry, |body| body.expiry.max(expiry));
        Some((expiry, expiry >= last_frame))
    }

    /// Returns why the gateway must stop trying to execute the command, if it must.
    pub(crate) fn find_rejection_cause(&self, open: &OpenCommand, now_ns: i64) -> Option<RejectionCause> {
        let is_past_deadline = || {
            let frame = self.monitor.estimate_frame_time_ns(now_ns).map(Frame::from_time_ns);
            frame >= Some(open.get_deadline_frame() + RELEASE_DELAY_FRAMES)
        };
        // A command is invalidated only in its last version, or once any later one has expired.
        if open.may_be_stale() && !self.recovery.have_earlier_commands_expired() {
            None
        } else if open.record.cancel_requested {
            Some(RejectionCause::Cancelled)
        } else if open.may_be_stale() || self.has_unknown_age(open, now_ns) {
            Some(RejectionCause::GatewayRestarted)
        } else if self.has_distant_expiry(open, now_ns) {
            Some(RejectionCause::Expired)
        } else if now_ns < open.ttl_end_ns && !is_past_deadline() {
            None
        } else {
            let has_controller = Process::CONTROLLERS.iter().any(|&process| self.monitor.is_running(process, now_ns));
            let is_connecting = self.monitor.is_first_contact_recent(now_ns);
            Some(match self.check_path(open.get_actuator(), now_ns) {
                _ if open.record.deadline_cause == DeadlineCause::Stall => RejectionCause::Overtaken,
                Err(cause) if !is_connecting || cause == RejectionCause::GatewayRestarted => cause,
                _ if open.get_sent().is_none() => RejectionCause::ExpiredInQueue,
                _ if has_controller || is_connecting => RejectionCause::Expired,
                _ => RejectionCause::ControllersDown,
            })
        }
    }

    /// Returns whether the aircraft's frames have gone back since an earlier boot accepted the command. Neither its deadline
    /// nor the local clock then shows how much of its time to live is left.
    fn has_unknown_age(&self, open: &OpenCommand, now_ns: i64) -> bool {
        let ttl_frames = (i64::from(open.record.ttl_ms.unwrap_or(MAX_TTL_MS)) * MILLISECOND_NS / FRAME_NS) as u64;
        let is_too_late = |frame| open.record.deadline_frame > Some(frame + ttl_frames + EXECUTION_WINDOW_FRAMES);
        open.is_inherited && self.monitor.get_reported_frame(now_ns).is_some_and(is_too_late)
    }

    /// Returns whether the command was signed while the aircraft reported a frame from a wrong clock.
    pub(crate) fn has_distant_expiry(&self, open: &OpenCommand, now_ns: i64) -> bool {
        open.get_sent().is_some_and(|body| {
            self.monitor
                .get_reported_frame(now_ns)
                .is_some_and(|frame| body.expiry > frame + 2 * self.tuning.get_max_expiry_lead_frames())
        })
    }

    /// Returns whether no version of a command can execute any more, unless it is renewed.
    pub(crate) fn has_expired(&self, open: &OpenCommand, now_ns: i64) -> bool {
        if open.may_be_stale() && !self.recovery.have_earlier_commands_expired() {
            return false;
        }
        let has_passed =
            |body: &Command| self.monitor.get_reported_frame(now_ns) >= Some(body.expiry + RELEASE_DELAY_FRAMES);
        open.get_sent().is_none_or(has_passed) || self.has_distant_expiry(open, now_ns)
    }
}
