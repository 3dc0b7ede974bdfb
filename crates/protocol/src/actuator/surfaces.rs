//! `surfaces`: applies at most one record in each frame (P1, P4), and holds the safe state (P5).
//!
//! Three channels can't agree by themselves when one lies while another pauses, so two different records can each
//! get two votes. `surfaces` settles it: the first valid record that continues the last applied one is the frame.

use gerrow_record::{Digest, Event, FRAME_NS, Frame, Note, Process, Refusal, Role};

use super::ledger::Ledger;
use super::postponement::Postponement;
use super::repair_timer::RepairTimer;
use crate::config::NodeConfig;
use crate::context::Context;
use crate::keys::{KeyRing, Purpose};
use crate::message::{Delivery, FrameRecord, Message, Proof, RoleReport, SealedRecord, Status, SurfacesReport};
use crate::node::{Action, Actuation, SurfacesActuation};
use crate::onboard::{Machine, RecentFrames};
use crate::{MILLISECOND_NS, SAFE_STATE_MISSED_FRAMES};

const MAX_SENDER_LEAD_NS: i64 = 2 * MILLISECOND_NS;
/// A channel that missed the news of a switchover votes to the standby until it gets such a confirmation.
const CHANNEL_CONFIRMATION_FRAMES: u64 = 16;
const RECOVERY_RETRY_NS: i64 = 5 * MILLISECOND_NS;
/// When both controllers deliver, the active one is replaced after this many frames without a delivery.
const ACTIVE_TIMEOUT_FRAMES: u64 = 2;

/// The start of a boot, during which `surfaces` collects its own old confirmations.
#[derive(Clone, Debug, Default, Hash)]
struct Recovery {
    /// The frame in which the clock was synchronized.
    boot_frame: Option<Frame>,
    has_answered: [bool; 5],
    next_request_ns: Option<i64>,
}

#[derive(Clone, Debug, Hash)]
pub struct Surfaces {
    ledger: Ledger,
    timer: RepairTimer,
    recovery: Option<Recovery>,
    applied: Option<(Digest, SealedRecord)>,
    /// Every frame up to this one is applied or marked missed.
    marked_through: Option<Frame>,
    floor_sent_in: Frame,
    postponement: Postponement,
    safe_state: bool,
    active_controller: u8,
    /// The latest frame whose applied record the active controller delivered, first or second.
    active_delivered_in: Frame,
    /// The refusals recorded in one frame, as a bit for each reason.
    refusals: (Frame, u8),
    recent_applied: RecentFrames,
    /// `None` until this boot's first output.
    missed_count: Option<u64>,
}

impl Surfaces {
    pub fn new(config: &NodeConfig) -> Self {
        let mut surfaces = Self {
            ledger: Ledger::new(config),
            timer: RepairTimer::new(),
            recovery: Some(Recovery::default()),
            applied: None,
            marked_through: config.last_recorded_frame,
            floor_sent_in: Frame(0),
            postponement: Postponement::default(),
            safe_state: true,
            active_controller: 0,
            active_delivered_in: Frame(0),
            refusals: Default::default(),
            recent_applied: RecentFrames::default(),
            missed_count: None,
        };
        if let Some(sealed) = surfaces.ledger.log.get_confirmation().cloned() {
            surfaces.recover_confirmation(sealed, &config.keys);
        }
        surfaces
    }

    /// Returns the latest frame that this boot or an earlier one is known to have used.
    fn get_last_used_frame(&self) -> Frame {
        self.marked_through.max(self.get_applied().map(|record| record.frame)).unwrap_or_default()
    }

    fn get_applied(&self) -> Option<&FrameRecord> {
        self.applied.as_ref().map(|(_, sealed)| &sealed.record)
    }

    fn recover_confirmation(&mut self, sealed: SealedRecord, keys: &KeyRing) {
        let digest = sealed.record.compute_digest();
        let is_newer = self.get_applied().is_none_or(|applied| sealed.record.frame > applied.frame);
        if is_newer && keys.verify_tag(Process::SURFACES, Purpose::Seal, digest, &sealed.seal) {
            self.applied = Some((digest, sealed));
        }
    }

    /// Returns whether the recovery is over.
    fn poll_recovery(&mut self, context: &mut Context) -> bool {
        let Some(mut recovery) = self.recovery.take() else { return true };
        let frame = context.get_frame();
        if recovery.boot_frame.is_none() {
            self.marked_through.get_or_insert(frame - 1);
            self.enter_safe_state(frame, context);
        }
        let boot_frame = recovery.boot_frame.map_or(frame, |boot_frame| boot_frame.min(frame));
        recovery.boot_frame = Some(boot_frame);
        // P4: the previous boot may have acted in the boot frame, or in the next one if its clock was ahead.
        let answer_count = recovery.has_answered.iter().filter(|&&has_answered| has_answered).count();
        let skipped_frames = if answer_count == Process::COMPUTERS.len() { 2 } else { 3 };
        if answer_count >= 3
            && context.get_clock().is_verified()
            && context.wait_in_frame(boot_frame + skipped_frames, 0)
        {
            if let Some((digest, SealedRecord { record, .. })) = self.applied.clone() {
                let FrameRecord { frame, output, setpoints, .. } = record;
                context.record_event(Event::Recovered { frame, digest, output, setpoints });
            }
            return true;
        }
        if recovery.next_request_ns.is_none_or(|next_request_ns| context.get_now_ns() >= next_request_ns) {
            let silent = Process::COMPUTERS.into_iter().filter(|computer| !recovery.has_answered[computer.get_index()]);
            context.send_message(silent, &Message::RecoveryRequest);
            recovery.next_request_ns = Some(context.get_now_ns() + RECOVERY_RETRY_NS);
        }
        context.wake_at(recovery.next_request_ns.unwrap_or(i64::MAX));
        self.recovery = Some(recovery);
        false
    }

    fn check_delivery(
        &mut self,
        sender: Process,
        delivery: &Delivery,
        context: &mut Context,
    ) -> Result<Digest, Refusal> {
        let (record, frame) = (&delivery.record, context.get_frame());
        if self.recovery.is_some() {
            return Err(Refusal::Starting);
        }
        // P4: a frame that a step or a correction of the clock has prolonged may have passed its deadline.
        let is_prolonged = context.get_clock().is_rewound(frame) || context.get_clock().has_stepped_back();
        if record.frame < frame || record.frame <= self.get_last_used_frame() || is_prolonged {
            return Err(Refusal::Late);
        }
        // P4: if the controller's clock is right and this one is behind, the deadline may have passed.
        if record.frame > frame || context.sender_lead_ns > context.get_clock().get_round_trip_ns() + MAX_SENDER_LEAD_NS
        {
            return Err(Refusal::Early);
        }
        let is_signed = delivery.proofs.iter().any(|proof| matches!(proof, Some(Proof::Signature(_))));
        if is_signed && !(context.get_tuning().sign_votes && context.admit_costly_operation(sender)) {
            return Err(Refusal::NoQuorum);
        }
        let digest = record.compute_digest();
        let proofs = Process::CHANNELS.into_iter().zip(&delivery.proofs);
        let votes = proofs.filter(|(channel, proof)| {
            proof.is_some_and(|proof| proof.verify_vote(context.get_keys(), *channel, digest))
        });
        if votes.take(2).count() < 2 {
            return Err(Refusal::NoQuorum);
        }
        if record.parent != self.applied.as_ref().map_or(Digest::GENESIS, |(digest, _)| *digest) {
            return Err(Refusal::WrongParent);
        }
        let keeps_setpoints = || self.get_applied().is_none_or(|applied| applied.setpoints == record.setpoints);
        if record.inputs.reset && !(self.safe_state && record.inputs.command.is_none() && keeps_setpoints()) {
            return Err(Refusal::InvalidReset);
        }
        if let Some(command) = &record.inputs.command {
            let is_admitted = frame <= command.body.expiry
                && self.ledger.verify_command(sender, command, context)
                && self.ledger.admit_delivery(command, &Process::CHANNELS, context);
            if !is_admitted {
                return Err(Refusal::InvalidCommand);
            }
        }
        Ok(digest)
    }

    fn handle_delivery(&mut self, controller: usize, delivery: Delivery, context: &mut Context) {
        let frame = context.get_frame();
        let offset_ns = context.get_clock().get_frame_time_ns() - frame.get_start_ns();
        // A delivery normally arrives a hop after its send time, so on a slow path this is the first sign of a late clock.
        if context.sender_lead_ns > context.get_clock().get_round_trip_ns() / 4 + MILLISECOND_NS {
            context.endpoint.clock.accept_hint();
        }
        let is_active = controller == usize::from(self.active_controller);
        if delivery.is_first_attempt
            && delivery.record.frame == frame
            && (is_active || context.get_tuning().standby_delivers)
        {
            self.timer.observe_first_attempt(frame, offset_ns);
        }
        match self.check_delivery(Process::CONTROLLERS[controller], &delivery, context) {
            Ok(digest) => {
                self.timer.observe_certificate(delivery.proofs.iter().position(Option::is_none));
                self.apply_record(delivery.record, digest, controller as u8, offset_ns, context);
            }
            // A second certificate of an applied frame is the normal end of a repair.
            Err(Refusal::Late) if self.get_applied().is_some_and(|applied| applied.frame == delivery.record.frame) => {
                if is_active && self.get_applied() == Some(&delivery.record) {
                    self.active_delivered_in = delivery.record.frame;
                }
            }
            Err(reason) => {
                let recorded = if self.refusals.0 == frame { self.refusals.1 } else { 0 };
                self.refusals = (frame, recorded | 1 << reason as u8);
                if self.refusals.1 != recorded {
                    context.record_event(Event::RecordRefused { frame, controller: controller as u8, reason });
                }
            }
        }
    }

    fn apply_record(
        &mut self,
        record: FrameRecord,
        digest: Digest,
        controller: u8,
        offset_ns: i64,
        context: &mut Context,
    ) {
        let FrameRecord { frame, parent, sensor_flags, .. } = record;
        // Two channels are in this frame, so it has begun even if the clock is unverified.
        self.mark_missed_before(frame, context);
        self.marked_through = Some(frame);
        self.missed_count.get_or_insert(0);
        self.recent_applied.insert_frame(frame);
        let offset_us = (offset_ns / 1000) as u32;
        let output = record.output.clone();
        context.record_event(Event::Applied {
            frame,
            digest,
            parent,
            output: output.clone(),
            controller,
            offset_us,
            sensor_flags,
        });
        let actuate = |context: &mut Context| {
            let actuation =
                SurfacesActuation { frame, digest, output, deadline_ns: context.compute_device_deadline_ns(frame) };
            context.outbox.actions.push(Action::Actuate(Actuation::Surfaces(actuation)));
        };
        let seal = context.get_keys().compute_tag(Process::SURFACES, Purpose::Seal, digest);
        let sealed = SealedRecord { record, seal };
        if let Some(command) = &sealed.record.inputs.command {
            self.ledger.execute_command(command, frame, context, actuate);
            self.ledger.log.append_confirmation(sealed.clone(), context.outbox);
        } else {
            actuate(context);
        }

        // When both controllers deliver, the standby's often arrives first, which is no sign of a fault.
        let keeps_active = controller != self.active_controller
            && context.get_tuning().standby_delivers
            && frame <= self.active_delivered_in + ACTIVE_TIMEOUT_FRAMES;
        let controller = if keeps_active { self.active_controller } else { controller };
        if !keeps_active {
            self.active_delivered_in = frame;
        }
        // After an ordinary frame each channel assumes, rightly, that its own vote was applied.
        let is_ordinary = self.timer.get_round(frame) == 0
            && sealed.record.inputs.command.is_none()
            && controller == self.active_controller
            && !self.safe_state;
        if std::mem::take(&mut self.safe_state) {
            context.record_event(Event::SafeState { frame, entered: false });
            context.endpoint.is_heartbeat_due = true;
        }
        if std::mem::replace(&mut self.active_controller, controller) != controller {
            context.record_event(Event::Switchover { frame, subject: Process::CONTROLLERS[usize::from(controller)] });
        }
        self.applied = Some((digest, sealed));
        let tells_channels = !is_ordinary
            || context.get_tuning().confirm_to_channels
            || frame.0.is_multiple_of(CHANNEL_CONFIRMATION_FRAMES);
        let receivers = if tells_channels { &Process::COMPUTERS[..] } else { &Process::CONTROLLERS[..] };
        context.send_in_class(receivers.iter().copied(), context.get_background_class(), &self.create_status(context));
    }

    fn mark_missed_before(&mut self, frame: Frame, context: &mut Context) {
        let Some(first) = self.marked_through.map(|marked| marked + 1).filter(|&first| first < frame) else { return };
        let count = frame.count_since(first);
        context.record_event(Event::Missed { frame: first, count });
        self.marked_through = Some(frame - 1);
        self.missed_count = self.missed_count.map(|missed_count| missed_count + count);
        let safe_frame = self.get_applied().map_or(frame, |applied| applied.frame + SAFE_STATE_MISSED_FRAMES + 1);
        if !self.safe_state && frame >= safe_frame {
            self.enter_safe_state(safe_frame, context);
        }
    }

    fn enter_safe_state(&mut self, frame: Frame, context: &mut Context) {
        self.safe_state = true;
        context.record_event(Event::SafeState { frame, entered: true });
        context.endpoint.is_heartbeat_due = true;
    }

    fn create_status(&self, context: &Context) -> Message {
        let frame = context.get_frame();
        Message::Status(Status {
            frame,
            repair_round: self.timer.get_round(frame),
            applied: self.applied.as_ref().map(|(_, sealed)| sealed.clone()),
            boot: context.endpoint.boot,
            active_controller: self.active_controller,
            safe_state: self.safe_state,
            redundant_through: self.timer.get_redundant_through(),
            reserve_channel: self.timer.get_reserve_channel(),
        })
    }

    /// Returns whether the round that is due may start.
    fn wait_for_queue(&mut self, frame: Frame, offset_ns: i64, context: &mut Context) -> bool {
        let follows_miss = self.get_applied().is_none_or(|applied| applied.frame + 1 < frame);
        let end_ns = self.postponement.compute_end_ns(frame, self.timer.get_timeout_ns(frame), offset_ns, follows_miss);
        end_ns.is_none_or(|end_ns| context.wait_in_frame(frame, end_ns))
    }

    fn request_repair(&mut self, frame: Frame, offset_ns: i64, context: &mut Context) {
        if self.timer.get_round(frame) == 0 {
            context.record_note(Note::RepairRequested);
        }
        self.timer.start_round(frame, offset_ns);
        // The active controller comes before the standby, so that a plain loss doesn't cause a switchover.
        let active = usize::from(self.active_controller);
        let controllers = [Process::CONTROLLERS[active], Process::CONTROLLERS[1 - active]];
        let receivers = Process::SENSORS.into_iter().chain(Process::CHANNELS).chain(controllers);
        context.send_message(receivers, &self.create_status(context));
    }
}

impl Machine for Surfaces {
    fn handle_message(&mut self, sender: Process, message: Message, context: &mut Context) {
        match (sender.get_role(), message) {
            (Role::Controller(controller), Message::Delivery(delivery)) => {
                self.handle_delivery(controller, delivery, context)
            }
            (Role::Channel(_), Message::StatusRequest) => {
                if self.recovery.is_none() && context.admit_costly_operation(sender) {
                    context.send_message([sender], &self.create_status(context));
                }
            }
            (Role::Channel(_) | Role::Controller(_), Message::Recovery(sealed)) => {
                let Some(recovery) = &mut self.recovery else { return };
                recovery.has_answered[sender.get_index()] = true;
                if let Some(sealed) = sealed {
                    self.recover_confirmation(sealed, context.get_keys());
                }
            }
            (_, message) => self.ledger.handle_question(sender, message, |_| false, context),
        }
    }

    fn poll(&mut self, context: &mut Context) {
        let is_recovered = self.poll_recovery(context);
        let marked_through = self.marked_through;
        self.mark_missed_before(context.get_clock().get_certain_frame(), context);
        let frame = context.get_frame();
        // P4: no frame number is used twice, and waiting for a clock that restarted far behind could take hours.
        if frame + SAFE_STATE_MISSED_FRAMES < self.get_last_used_frame()
            && std::mem::replace(&mut self.floor_sent_in, frame) != frame
        {
            context.send_message(Process::COMPUTERS, &Message::ClockFloor(self.get_last_used_frame()));
            context.wake_in_frame(frame + 1, FRAME_NS / 2);
        }
        if !is_recovered {
            return;
        }
        self.timer.set_round_trip(context.get_clock().get_round_trip_ns());
        if frame <= self.get_last_used_frame() {
            return context.wake_in_frame(frame + 1, self.timer.get_timeout_ns(frame + 1));
        }
        if self.marked_through != marked_through {
            // The channels would build on their votes for the missed frame, and this frame would need a repair too.
            context.send_message(Process::COMPUTERS, &self.create_status(context));
        }
        let last_applied = self.get_applied().map_or(Frame(0), |applied| applied.frame);
        let offset_ns = context.get_clock().get_frame_time_ns() - frame.get_start_ns();
        if self.timer.admits_round(frame, offset_ns, last_applied)
            && context.wait_in_frame(frame, self.timer.get_timeout_ns(frame))
            && self.wait_for_queue(frame, offset_ns, context)
        {
            self.request_repair(frame, offset_ns, context);
            context.wake_in_frame(frame, self.timer.get_timeout_ns(frame));
        }
        context.wake_in_frame(frame, FRAME_NS);
    }

    fn shut_down(&mut self, context: &mut Context) {
        if context.get_clock().is_synchronized() {
            self.mark_missed_before(context.get_frame(), context);
        }
    }

    fn create_report(&self, frame: Frame) -> RoleReport {
        RoleReport::Surfaces(Box::new(SurfacesReport {
            frame,
            applied: self.get_applied().cloned(),
            has_flown: self.missed_count.is_some(),
            safe_state: self.safe_state,
            active_controller: self.active_controller,
            recent_applied: self.recent_applied.get_mask(frame),
            missed_count: self.missed_count.unwrap_or(0),
        }))
    }
}
