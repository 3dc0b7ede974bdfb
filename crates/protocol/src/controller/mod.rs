//! A controller: turns two matching votes into a delivery.
//!
//! A controller decides nothing that an actuator doesn't check, so the two need no election. The active one delivers
//! first attempts, both deliver repairs, and the one whose record `surfaces` applies is active from then on (F2).

mod commands;
mod tally;

use commands::CommandDispatcher;
use gerrow_record::{Event, Frame, Note, Process, Role};
pub use tally::MAX_VOTES_PER_FRAME;
use tally::{Exclusions, Tally};

use crate::config::NodeConfig;
use crate::context::Context;
use crate::message::{Delivery, LatestStatus, Message, RoleReport, Status};
use crate::onboard::Machine;

#[derive(Clone, Debug, Hash)]
pub struct Controller {
    index: usize,
    /// The votes of the last frame, since its third vote may still be queued, of this one, and of the next, since a
    /// channel's clock may be slightly ahead.
    tallies: [Tally; 3],
    exclusions: Exclusions,
    status: LatestStatus,
    commands: CommandDispatcher,
}

impl Controller {
    pub fn new(index: usize, config: &NodeConfig) -> Self {
        Self {
            index,
            tallies: Default::default(),
            exclusions: Exclusions::default(),
            status: LatestStatus::default(),
            commands: CommandDispatcher::new(Process::CONTROLLERS[1 - index], config),
        }
    }

    fn is_active(&self) -> bool {
        self.status.get_status().is_some() && self.status.get_active_controller() == self.index
    }

    /// Judges the frames that are over, and starts the tallies around the current frame.
    fn advance_tallies(&mut self, context: &mut Context) {
        let frame = context.get_frame();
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

    fn handle_status(&mut self, status: Status, context: &mut Context) {
        let get_applied_frame = |latest: &LatestStatus| latest.get_applied().map(|applied| applied.record.frame);
        let previous = get_applied_frame(&self.status);
        let was_active = self.status.get_status().map(|_| self.is_active());
        self.status.update_status(status, context.get_frame());
        let is_active = self.status.get_status().map(|_| self.is_active());
        if context.get_tuning().standby_delivers && is_active != was_active {
            context.record_note(if self.is_active() { Note::BecameActive } else { Note::BecameStandby });
        }
        if let Some(frame) = get_applied_frame(&self.status).filter(|&frame| Some(frame) > previous) {
            context.record_event(Event::Confirmed { frame, id: None });
        }
    }

    fn deliver_certificates(&mut self, context: &mut Context) {
        // P4: only the current frame is ever sent.
        let (frame, is_active) = (context.get_frame(), self.is_active());
        let tally = &mut self.tallies[frame.0 as usize % 3];
        let repair_round = self.status.get_repair_round(frame).max(tally.get_repair_round());
        // On a slow path a repair comes too late to replace a dead active controller.
        let may_send_commands = is_active || repair_round > 0 || self.status.follows_missed_frame(frame);
        let may_deliver =
            !self.status.is_settled(frame) && (may_send_commands || context.get_tuning().standby_delivers);
        for candidate in &mut tally.candidates {
            let proofs = self.exclusions.filter_proofs(candidate.proofs);
            let proof_count = proofs.iter().flatten().count();
            if proof_count < 2 {
                continue;
            }
            if let Some(command) = &candidate.record.inputs.command {
                self.commands.log_binding(command, context);
            }
            // A proof can be valid here and invalid at `surfaces`, so a repair also forwards each further one.
            let is_due =
                candidate.last_delivery.is_none_or(|last| repair_round > 0 && last != (repair_round, proof_count));
            if may_deliver && is_due && (may_send_commands || candidate.record.inputs.command.is_none()) {
                candidate.last_delivery = Some((repair_round, proof_count));
                context.record_event(Event::Sent { frame, id: None });
                let delivery =
                    Delivery { record: candidate.record.clone(), proofs, is_first_attempt: repair_round == 0 };
                let copy_count = 1 + usize::from(context.get_tuning().duplicate_deliveries);
                context.send_message(std::iter::repeat_n(Process::SURFACES, copy_count), &Message::Delivery(delivery));
            }
        }
        let is_delivered = tally.candidates.iter().any(|candidate| candidate.last_delivery.is_some());
        context.wakes_on_background = may_deliver && !tally.candidates.is_empty() && !is_delivered;
        if !self.tallies[(frame.0 as usize + 1) % 3].candidates.is_empty() {
            context.wake_in_frame(frame + 1, 0);
        }
    }
}

impl Machine for Controller {
    fn handle_message(&mut self, sender: Process, message: Message, context: &mut Context) {
        match (sender.get_role(), message) {
            (Role::Channel(channel), Message::Vote(vote)) => {
                self.advance_tallies(context);
                if let Some(tally) = self.tallies.iter_mut().find(|tally| tally.frame == vote.record.frame) {
                    tally.add_vote(channel, vote);
                }
            }
            (Role::Surfaces, Message::Status(status)) => self.handle_status(status, context),
            (Role::Surfaces, Message::RecoveryRequest) => {
                context.send_message([sender], &Message::Recovery(self.status.get_applied().cloned()));
            }
            (_, message) => self.commands.handle_message(sender, message, &self.exclusions, context),
        }
    }

    fn poll(&mut self, context: &mut Context) {
        self.advance_tallies(context);
        self.exclusions.expire_evidence(context.get_frame(), context.outbox);
        self.deliver_certificates(context);
        self.commands.poll(self.is_active(), context);
    }

    fn create_report(&self, _frame: Frame) -> RoleReport {
        let excluded_channels = (0..3).map(|channel| u8::from(self.exclusions.is_excluded(channel)) << channel).sum();
        RoleReport::Controller { excluded_channels }
    }
}
