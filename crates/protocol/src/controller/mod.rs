//! A controller: turns two matching votes into a delivery.
//!
//! A controller decides nothing that an actuator doesn't check, so the two need no election. Each delivers
//! the certificates that it has. With one lane the standby gets votes only after a repair (F2).

mod commands;
mod log;
mod tally;

use commands::CommandDispatcher;
use gerrow_record::{Event, Frame, Note, Process, Role};
use log::CommandLog;
pub use log::decode_stored_entry;
use tally::{Candidate, Exclusions, Tally};

use crate::config::NodeConfig;
use crate::context::{Context, Machine};
use crate::lane_view::LaneView;
use crate::message::{Delivery, Lock, Message, RoleReport, Status};
use crate::node::LogReply;
use crate::tables::TableStore;
use crate::trigger::find_trigger;

#[derive(Clone, Debug, Default, Hash)]
pub struct Controller {
    index: usize,
    /// The votes of the last frame, since its third vote may still be queued, of this one, and of the next, since a
    /// channel's clock may be slightly ahead.
    tallies: [Tally; 3],
    jump_count: u8,
    exclusions: Exclusions,
    /// `None` until a lane has been heard.
    is_active: Option<bool>,
    lanes: LaneView,
    /// The frame last confirmed, unless that would replace one that is not over. A lock in `lanes` can go back.
    confirmed_frame: Option<Frame>,
    commands: CommandDispatcher,
    tables: TableStore,
}

impl Controller {
    pub fn new(index: usize, config: &NodeConfig) -> Self {
        let mut controller = Self { index, ..Self::default() };
        controller.commands.log = CommandLog::load_entries(&config.stored_entries);
        controller
    }

    /// Judges the frames that are over, and starts the tallies around the current frame.
    fn advance_tallies(&mut self, context: &mut Context) {
        let frame = context.get_frame();
        // P4: by the new time, what came before a jump of the clock may have preceded its frame.
        let jump_count = context.get_clock().get_jump_count();
        if std::mem::replace(&mut self.jump_count, jump_count) != jump_count {
            self.tallies = Default::default();
        }
        for frame in [frame - 1, frame, frame + 1] {
            let tally = &mut self.tallies[frame.0 as usize % 3];
            if tally.frame != frame {
                // After a long pause, the evidence is about a fault that may be over.
                if frame <= tally.frame + 6 && !context.get_clock().has_stepped_back() {
                    self.exclusions.judge_frame(tally, context.outbox);
                }
                tally.start_frame(frame);
            }
        }
    }

    fn handle_status(&mut self, sender: Process, status: Status, context: &mut Context) {
        let get_lock_frame = |lanes: &LaneView| lanes.get_lock().map(Lock::get_frame).filter(|&frame| frame > Frame(0));
        // A controller whose clock is a frame ahead has nothing to send, so no peer would notice.
        if status.is_repair_request() && context.is_sender_behind() {
            context.endpoint.clock.accept_hint();
        }
        let has_peer_delivered = status.deliveries.has_delivered(1 - self.index);
        let previous = get_lock_frame(&self.lanes);
        self.lanes.update_status(sender, status, context.get_frame(), context.get_topology());
        let is_active = self.lanes.get_active_controller() == self.index;
        let was_active = self.is_active.replace(is_active);
        if was_active != Some(is_active) {
            context.record_note(if is_active { Note::BecameActive } else { Note::BecameStandby });
        }
        if is_active && was_active != Some(true) && has_peer_delivered {
            context.record_event(Event::Switchover { frame: context.get_frame(), subject: context.get_process() });
        }
        if let Some(frame) = get_lock_frame(&self.lanes).filter(|&frame| Some(frame) > previous) {
            let now = context.get_frame();
            self.confirmed_frame = self.confirmed_frame.filter(|&held| frame < now && now <= held).or(Some(frame));
            context.record_event(Event::Confirmed { frame, id: None });
        }
    }

    /// Returns the lane beside this controller, and the other lanes if that one may be down or unable to reach them. The
    /// first comes twice unless another delivery masks that datagram's loss.
    fn list_receivers(&self, repair_round: u8, context: &Context) -> impl Iterator<Item = Process> + use<> {
        let lanes = context.get_topology().get_lanes();
        let own = self.index % lanes.len();
        let frame = context.get_frame();
        let needs_others = repair_round > 0
            || (self.lanes.is_silent(own, frame) || self.lanes.needs_every_path(frame)) && !context.is_congested();
        let is_masked = lanes.len() > 1 && (needs_others || self.lanes.are_both_controllers_delivering());
        std::iter::repeat_n(lanes[own], if is_masked { 1 } else { 2 })
            .chain(lanes.iter().copied().filter(move |&lane| needs_others && lane != lanes[own]))
    }

    fn deliver_certificates(&mut self, context: &mut Context) {
        // P4: only the current frame is ever sent.
        let frame = context.get_frame();
        let slot = frame.0 as usize % 3;
        let repair_round = self.lanes.get_repair_round(frame).max(self.tallies[slot].get_repair_round());
        let is_open = !self.lanes.is_chosen(frame) && self.confirmed_frame != Some(frame);
        for index in 0..self.tallies[slot].candidates.len() {
            let Candidate { record, proofs, last_delivery, is_lead_checked } = &self.tallies[slot].candidates[index];
            let proof_count = proofs.iter().flatten().count();
            if proof_count < 2 || !is_lead_checked {
                continue;
            }
            if let Some(command) = &record.inputs.command {
                self.commands.log_binding(command, context);
            }
            // A partial record would compete with the whole one at the other controller, and could split the lanes.
            // If all three channels have voted for it, no repair can add anything.
            let waits_for_repair = self.lanes.count_miss_reports() == 0
                && proof_count < 3
                && self.tallies[slot].is_partial(record, self.lanes.get_lock().and_then(Lock::get_record))
                || record.inputs.command.is_some()
                    && self.is_active != Some(true)
                    && !self.lanes.needs_every_path(frame);
            // A proof can be invalid, which only a lane can tell, so a further one may be needed.
            let is_due = last_delivery.is_none_or(|(round, count)| {
                round < repair_round || count < proof_count && (repair_round > 0 || self.lanes.needs_every_path(frame))
            });
            if is_open && is_due && (repair_round > 0 || !waits_for_repair) {
                context.record_event(Event::Sent { frame, id: None });
                let delivery = Delivery { record: record.clone(), proofs: proofs.clone() };
                context.send_message(self.list_receivers(repair_round, context), &Message::Delivery(delivery));
                self.tallies[slot].candidates[index].last_delivery = Some((repair_round, proof_count));
            }
        }
        if !self.tallies[(slot + 1) % 3].candidates.is_empty() {
            context.wake_in_frame(frame + 1, 0);
        }
    }

    /// After a frame in which all votes matched and one was the trigger's, leaves the background socket unread until the
    /// trigger's next vote, or until that is overdue.
    fn await_votes(&self, context: &mut Context) {
        let Some(trigger) = find_trigger(context.get_process(), context.get_topology()) else { return };
        let frame = context.get_frame();
        let is_done = |candidate: &Candidate| {
            candidate.proofs[trigger.get_index()].is_some()
                && (candidate.last_delivery.is_some() || self.lanes.is_chosen(frame))
        };
        if matches!(&self.tallies[frame.0 as usize % 3].candidates[..], [candidate] if is_done(candidate)) {
            context.wake_in_frame(frame + 1, 2 * context.get_hop_delay_ns());
        } else {
            context.wakes_on_background = true;
        }
    }
}

impl Machine for Controller {
    fn handle_message(&mut self, sender: Process, message: Message, context: &mut Context) {
        match (sender.get_role(), message) {
            (Role::Channel(channel), Message::Vote(vote))
                if !context.is_sender_ahead() && !context.get_clock().is_floor_jump_unconfirmed() =>
            {
                self.advance_tallies(context);
                if let Some(tally) = self.tallies.iter_mut().find(|tally| tally.frame == vote.record.frame) {
                    tally.add_vote(channel, vote, !context.can_queue_hide_lead());
                }
            }
            (Role::Surfaces, Message::Status(status)) => self.handle_status(sender, status, context),
            (_, Message::Table(message)) => _ = self.tables.handle_message(sender, message, context),
            (_, message) => self.commands.handle_message(sender, message, context),
        }
    }

    fn handle_log_reply(&mut self, reply: LogReply, context: &mut Context) {
        self.commands.log.handle_reply(reply, context);
    }

    fn poll(&mut self, context: &mut Context) {
        self.advance_tallies(context);
        self.exclusions.expire_evidence(context.get_frame(), context.outbox);
        self.deliver_certificates(context);
        self.await_votes(context);
        self.commands.poll(self.is_active == Some(true), context);
        self.tables.poll(self.lanes.get_lock(), std::iter::empty(), context);
    }

    fn list_heap(&self, set: &mut crate::WorkingSet) {
        self.tallies.iter().for_each(|tally| set.add_buffer(&tally.candidates, 1));
    }

    fn create_report(&self, _frame: Frame) -> RoleReport {
        let excluded_channels = (0..3).map(|channel| u8::from(self.exclusions.is_excluded(channel)) << channel).sum();
        let (head_sequences, lacks_parents) = (self.commands.log.head_sequences, self.commands.log.lacks_parents());
        RoleReport::Controller { excluded_channels, head_sequences, lacks_parents }
    }
}

#[cfg(test)]
mod tests;
