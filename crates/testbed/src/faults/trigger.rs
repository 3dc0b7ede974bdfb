//! Stops a controller at a chosen point of a non-repeatable command.
//!
//! Logging, sending and the confirmation are microseconds apart, so no signal from outside can separate them. The
//! trigger cuts the controller's list of actions instead: the driver performs those before the cut, and then
//! signals its own process. The actions after the cut are lost in a kill and follow a pause.

use std::mem;

use gerrow_protocol::EXECUTION_WINDOW_FRAMES;
use gerrow_protocol::message::{ChainEntry, CommandDelivery, LogEntry, Message};
use gerrow_protocol::node::{Action, Outbox};
use gerrow_protocol::wire::decode_unauthenticated;
use gerrow_record::{Event, Frame};

use super::counters::record_count;
use super::{CommandTrigger, TriggerPoint};

#[derive(Debug, Default)]
pub struct Trigger {
    last_fired_occurrence: Option<u64>,
    /// The trigger that has fired and that the driver has not yet taken.
    pub fired: Option<CommandTrigger>,
    suspended: Outbox,
    suspended_at_ns: i64,
}

impl Trigger {
    /// Suspends the actions after the trigger point, which is searched from `first_index` on. Returns whether the
    /// trigger fired in this call.
    pub fn cut_actions(
        &mut self,
        local_ns: i64,
        armed: Option<CommandTrigger>,
        first_index: usize,
        outbox: &mut Outbox,
    ) -> bool {
        if self.fired.is_some() {
            self.suspend_actions(first_index, outbox);
            return false;
        }
        let Some(trigger) = armed.filter(|trigger| Some(trigger.occurrence) != self.last_fired_occurrence) else {
            return false;
        };
        let Some(cut_index) = find_cut_index(trigger.point, &outbox.actions[first_index..], &outbox.bytes) else {
            return false;
        };
        self.last_fired_occurrence = Some(trigger.occurrence);
        self.fired = Some(trigger);
        self.suspended_at_ns = local_ns;
        self.suspend_actions(first_index + cut_index, outbox);
        record_count("trigger", trigger.point.get_name(), 1, outbox);
        true
    }

    fn suspend_actions(&mut self, first_index: usize, outbox: &mut Outbox) {
        // A verdict on a channel concerns the frame in which it is reached, and can't wait for the end of a pause.
        let is_verdict =
            |action: &Action| matches!(action, Action::Record(Event::Excluded { .. } | Event::Readmitted { .. }));
        for action in outbox.actions.extract_if(first_index.., |action| !is_verdict(action)) {
            match action {
                Action::Send { receiver, class, datagram } => {
                    self.suspended.send_datagram(receiver, class, &outbox.bytes[datagram]);
                }
                action => self.suspended.actions.push(action),
            }
        }
    }

    /// Queues the suspended actions once the driver has taken the trigger. The controller has now read the clock
    /// again, so it must not start a delivery whose deadline has passed (P4).
    pub fn resume_actions(&mut self, local_ns: i64, outbox: &mut Outbox) {
        if self.fired.is_some() || self.suspended.actions.is_empty() {
            return;
        }
        let Outbox { actions, bytes } = mem::take(&mut self.suspended);
        let elapsed_ns = local_ns - self.suspended_at_ns;
        // Returns the event that announces a delivery, and whether the delivery is overdue.
        let describe_delivery = |action: &Action| {
            let Action::Send { datagram, .. } = action else { return None };
            let (header, message) = decode_unauthenticated(&bytes[datagram.clone()])?;
            let (frame, id, last_frame) = match message {
                Message::Delivery(delivery) => (delivery.record.frame, None, delivery.record.frame),
                Message::CommandDelivery(CommandDelivery { frame, command, .. }) => {
                    (frame, Some(command.body.spec.id), command.body.expiry.min(frame + EXECUTION_WINDOW_FRAMES))
                }
                _ => return None,
            };
            Some((
                Event::Sent { frame, id },
                Frame::from_time_ns(header.sent_ns.saturating_add(elapsed_ns)) > last_frame,
            ))
        };
        let deliveries: Vec<_> = actions.iter().filter_map(describe_delivery).collect();
        for action in
            actions.into_iter().filter(|action| !describe_delivery(action).is_some_and(|(_, is_overdue)| is_overdue))
        {
            match action {
                Action::Record(event @ Event::Sent { .. }) if !deliveries.contains(&(event.clone(), false)) => {}
                // The recorder stamps the event with the time of this call.
                Action::Record(Event::Clock { frame_time_ns }) => {
                    outbox.record_event(Event::Clock { frame_time_ns: frame_time_ns.saturating_add(elapsed_ns) });
                }
                Action::Send { receiver, class, datagram } => outbox.send_datagram(receiver, class, &bytes[datagram]),
                action => outbox.actions.push(action),
            }
        }
    }
}

/// Returns how many of `actions` precede `point`, if they reach it.
fn find_cut_index(point: TriggerPoint, actions: &[Action], bytes: &[u8]) -> Option<usize> {
    let is_delivery = |action: &Action| {
        matches!(action, Action::Send { datagram, .. }
            if matches!(decode_unauthenticated(&bytes[datagram.clone()]), Some((_, Message::CommandDelivery(_)))))
    };
    let is_sent_event = |action: &Action| matches!(action, Action::Record(Event::Sent { id: Some(_), .. }));
    let is_sending = |action: &Action| is_sent_event(action) || is_delivery(action);
    match point {
        TriggerPoint::BeforeLogging => actions.iter().position(is_logging_binding),
        TriggerPoint::BeforeSending => actions.iter().position(is_sending),
        TriggerPoint::BeforeConfirmation => actions.iter().rposition(is_sending).map(|index| index + 1),
    }
}

fn is_logging_binding(action: &Action) -> bool {
    let Action::Append(bytes) = action else { return false };
    let entry = gerrow_protocol::decode_stored_entry(bytes);
    let Some(ChainEntry::Signed(LogEntry { command, receipt })) = entry else { return false };
    receipt.is_none() && command.body.spec.action.get_setpoint_index().is_none()
}
