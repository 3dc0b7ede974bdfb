//! Signs the versions of a command: the first, its renewals, and one for each new memory of its device.

use gerrow_protocol::message::{
    Ancestry, ChainContent, ChainEntry, Command, Incarnation, LogEntry, SignedCommand, get_chain_index,
};
use gerrow_protocol::node::Outbox;
use gerrow_protocol::{EXECUTION_WINDOW_FRAMES, RELEASE_DELAY_FRAMES};
use gerrow_record::{CommandAction, CommandState, Event, FRAME_NS, Frame, RejectionCause, Sequence};

use crate::Uplink;
use crate::open_command::OpenCommand;
use crate::phase::{CommandPhase, Timer};

/// A version arrives with its validity less the ground round trip, and must last until the next one does.
pub const RENEWAL_INTERVAL_FRAMES: u64 = 14;

/// The earlier commands that can still execute.
#[derive(Clone, Copy, Debug, Default)]
pub struct Predecessors {
    last_sequence: Option<Sequence>,
    /// None of them executes in this frame or later.
    release_frame: Option<Frame>,
}

impl Predecessors {
    pub fn add_command(&mut self, open: &OpenCommand) {
        self.last_sequence = open.get_sent_sequence().or(self.last_sequence);
        self.release_frame = self.release_frame.max(Some(open.get_deadline_frame() + RELEASE_DELAY_FRAMES));
    }

    /// Returns whether the channels can bind `version` as soon as these commands have expired.
    fn is_bindable_at_release(&self, version: &Command) -> bool {
        self.release_frame.is_some_and(|frame| {
            let window_frames = if version.is_last_version { 0 } else { EXECUTION_WINDOW_FRAMES };
            version.get_release_frame() <= frame && frame + window_frames <= version.expiry
        })
    }
}

impl Uplink {
    /// Returns the actuator's incarnation, if the command's latest version names another.
    pub(crate) fn find_new_incarnation(&self, open: &OpenCommand, now_ns: i64) -> Option<Incarnation> {
        let signed = open.get_sent()?.incarnation;
        self.monitor.get_incarnation(open.get_actuator(), now_ns).filter(|&current| current != signed)
    }

    fn sign_version(&mut self, index: usize, body: Command, now_ns: i64, outbox: &mut Outbox) {
        outbox.record_event(Event::Signed { spec: body.spec.clone(), sequence: body.sequence, expiry: body.expiry });
        self.note_validity(body.expiry);
        let open = &mut self.queue[index];
        // P3: the channels bind a last version up to its expiry, so a later one would execute long after that binding.
        if body.is_last_version {
            open.lower_deadline(body.expiry, open.record.deadline_cause);
        }
        let is_new_incarnation = open.get_sent().is_none_or(|sent| sent.incarnation != body.incarnation);
        let command = SignedCommand::new(&self.codec.keys, body);
        open.phase = if open.phase == CommandPhase::Queued { CommandPhase::Signed } else { CommandPhase::Sent };
        (open.record.signed, open.is_dirty, open.backoff.next_send_ns) = (Some(command.clone()), true, None);
        open.timers.start_timer(Timer::Signed, now_ns);
        if is_new_incarnation {
            open.sole_boot = self.monitor.get_heartbeat(open.get_actuator()).map(|heartbeat| heartbeat.boot);
            open.backoff.interval_ns = self.binding_latency.get_timeout_ns();
            open.record.bound_frame = None;
            open.set_state(CommandState::Sent, None);
            open.journal_record(command.body.to_record(), outbox);
            self.refills.new_entries.push(ChainEntry::Signed(LogEntry { command, receipt: None }));
        }
    }

    /// Signs the first version of the command at `index` as the next record of its chain, if it can be signed.
    pub(crate) fn sign_command(&mut self, index: usize, predecessors: Predecessors, now_ns: i64, outbox: &mut Outbox) {
        let open = &self.queue[index];
        let (spec, actuator) = (open.record.spec.clone(), open.get_actuator());
        let is_signable = self.may_sign(open)
            && self.is_staged(open)
            && self.chains[get_chain_index(actuator)].head.is_some()
            && !self.may_evict_outcome(actuator, self.queue.iter().chain(self.unresolved.iter_unanswered()));
        let Some(incarnation) = self.check_path(actuator, now_ns).ok().filter(|_| is_signable) else { return };
        let Some((expiry, is_last_version)) = self.compute_expiry(open, now_ns) else { return };
        if let Some(cause) = self.find_late_envelope_violation(index) {
            return self.queue[index].reject_command(cause, now_ns);
        }
        if let Some((conflict, settings)) = self.find_settings_conflict(&open.record, index) {
            // The checker judges the refusal by these rows, with which no channel may have voted.
            for ((setting_index, _), content) in settings.words.iter_tables().zip(settings.tables.clone()) {
                let action = CommandAction::iter_settings().nth(setting_index).expect("each table is a setting");
                outbox.record_event(Event::Table { action, content });
            }
            self.queue[index].conflict = Some(conflict);
            return self.queue[index].reject_command(RejectionCause::SettingsConflict, now_ns);
        }
        let record = self.extend_chain(ChainContent::from_command(spec.clone(), open.record.get_origin(), None), &[]);
        let body = Command {
            spec,
            sequence: record.sequence,
            ancestry: Ancestry::from_record(&record),
            version: 1,
            expiry,
            is_last_version,
            predecessor: predecessors.last_sequence,
            released_frame_count: Command::count_released_frames(predecessors.release_frame, expiry),
            incarnation,
        };
        self.sign_version(index, body, now_ns, outbox);
    }

    /// Signs the next version of the command at `index` if one is due. P2: it is signed for a new incarnation only once the
    /// device has shown that the old one did not execute it.
    pub(crate) fn renew_command(&mut self, index: usize, predecessors: Predecessors, now_ns: i64, outbox: &mut Outbox) {
        let open = &self.queue[index];
        let new_incarnation = self.find_new_incarnation(open, now_ns);
        let is_signable = new_incarnation.is_some() == open.is_invalidated() && self.may_sign(open);
        let Some(signed) = open.get_sent().filter(|_| is_signable) else { return };
        let Some((expiry, is_last_version)) = self.compute_expiry(open, now_ns) else { return };
        let body = Command {
            version: signed.version.saturating_add(1),
            expiry,
            is_last_version,
            predecessor: predecessors.last_sequence,
            released_frame_count: Command::count_released_frames(predecessors.release_frame, expiry),
            incarnation: new_incarnation.unwrap_or(signed.incarnation),
            ..signed.clone()
        };
        let renewal_ns =
            open.timers.get_start_ns(Timer::Signed).map(|ns| ns + RENEWAL_INTERVAL_FRAMES as i64 * FRAME_NS);
        let is_due = new_incarnation.is_some()
            || expiry > signed.expiry && renewal_ns <= Some(now_ns)
            || is_last_version && !signed.is_last_version
            || predecessors.is_bindable_at_release(&body) && !predecessors.is_bindable_at_release(signed);
        match new_incarnation.and_then(|_| self.find_late_envelope_violation(index)) {
            Some(cause) => self.queue[index].reject_command(cause, now_ns),
            None if is_due => self.sign_version(index, body, now_ns, outbox),
            None => {}
        }
    }
}
