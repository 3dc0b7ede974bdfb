//! One command without a receipt: what the actuator asks its device about it, and when.

use gerrow_law::discrete::{DiscreteActuation, DiscreteOperation, ExecutionStatus, RequestId};
use gerrow_law::{MemoryId, Values};
use gerrow_record::{Frame, Note, ProcessSet};

use super::device::{CommandKey, DeviceLink, OutstandingRequest};
use crate::EXECUTION_WINDOW_FRAMES;
use crate::context::Context;
use crate::message::{Invalidation, SignedCommand};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Intent {
    /// It is not bound, or its window has passed.
    Observe,
    Execute {
        bound_frame: Frame,
    },
    /// No binding changes this.
    Invalidate(Invalidation),
}

#[derive(Clone, Debug, Hash)]
pub struct PendingCommand {
    /// The version that is bound, or about which the gateway has asked.
    pub command: SignedCommand,
    /// Those that wait for its receipt.
    pub receivers: ProcessSet,
    intent: Intent,
    /// The device's latest answer, or `None` while a new one is needed.
    status: Option<ExecutionStatus>,
    request: Option<OutstandingRequest>,
}

pub fn get_command_key(command: &SignedCommand) -> CommandKey {
    (command.body.sequence, MemoryId(command.body.incarnation.0))
}

impl PendingCommand {
    pub fn new(command: SignedCommand) -> Self {
        let intent = command
            .body
            .spec
            .validate_value()
            .map_or(Intent::Invalidate(Invalidation::default()), |()| Intent::Observe);
        Self { command, receivers: ProcessSet::default(), intent, status: None, request: None }
    }

    pub fn get_intent(&self) -> Intent {
        self.intent
    }

    pub fn get_status(&self) -> Option<ExecutionStatus> {
        self.status
    }

    pub fn is_applied(&self) -> bool {
        matches!(self.status, Some(ExecutionStatus::Applied { .. }))
    }

    /// Returns whether a further delivery would add nothing.
    pub fn is_in_progress(&self) -> bool {
        self.intent != Intent::Observe || self.status.is_some_and(|status| status != ExecutionStatus::Executable)
    }

    pub fn has_request(&self, id: RequestId) -> bool {
        self.request.as_ref().is_some_and(|outstanding| outstanding.request.id == id)
    }

    /// A binding holds for one version of the command, and so for that version's expiry.
    pub fn bind_version(&mut self, command: SignedCommand, frame: Frame, context: &mut Context) {
        match self.intent {
            Intent::Observe => {
                context.endpoint.clock.request_check();
                self.refresh_status();
            }
            Intent::Execute { bound_frame }
                if (frame, command.body.expiry) > (bound_frame, self.command.body.expiry) => {}
            Intent::Execute { .. } | Intent::Invalidate(_) => return,
        }
        (self.intent, self.command) = (Intent::Execute { bound_frame: frame }, command);
    }

    /// Returns whether it was bound.
    pub fn drop_binding(&mut self) -> bool {
        let was_bound = matches!(self.intent, Intent::Execute { .. });
        if was_bound {
            self.intent = Intent::Observe;
            self.withdraw_actuation(Frame(u64::MAX));
        }
        was_bound
    }

    /// The gateway takes the answer only for the version about which it asked.
    pub fn invalidate_version(&mut self, command: SignedCommand, invalidation: Invalidation) {
        self.request.take_if(|outstanding| outstanding.request.operation != DiscreteOperation::Invalidate);
        (self.intent, self.command) = (Intent::Invalidate(invalidation), command);
    }

    /// Has the device asked again about a command that is not bound, since an actuation may have been in flight.
    pub fn refresh_status(&mut self) {
        self.status.take_if(|status| self.intent == Intent::Observe && *status == ExecutionStatus::Executable);
    }

    /// Takes an answer that gives the command no receipt, or only `Applied`.
    pub fn update_status(&mut self, status: ExecutionStatus) {
        self.status = Some(status);
        self.request.take_if(|outstanding| match status {
            ExecutionStatus::InProgress | ExecutionStatus::Applied { .. } => false,
            _ => outstanding.request.operation == DiscreteOperation::Query,
        });
    }

    /// Sends the request that is due. Returns whether that is an actuation.
    pub fn poll_request(&mut self, device: &mut DeviceLink, context: &mut Context) -> bool {
        // The channels' clocks may be slightly ahead.
        if let Intent::Execute { bound_frame } = self.intent
            && context.get_clock().is_verified()
            && !(bound_frame - 1..=self.get_last_frame(bound_frame)).contains(&context.get_frame())
        {
            if self.status.is_none_or(|status| status == ExecutionStatus::Executable) {
                context.record_note(Note::IntentOverrun);
            }
            self.drop_binding();
        }
        self.withdraw_actuation(context.get_frame());
        if self.request.is_none() {
            let (key, operation) = (get_command_key(&self.command), self.select_operation(context));
            self.request = operation.map(|operation| device.create_request(key, operation, context));
        }
        self.request.as_mut().is_some_and(|outstanding| {
            outstanding.poll_transmission(context)
                && matches!(outstanding.request.operation, DiscreteOperation::Execute(_))
        })
    }

    /// Replaces an actuation whose window ends before `frame` by a query. A later binding doesn't replace it earlier, since a
    /// reply that takes over a frame would then never match a request.
    fn withdraw_actuation(&mut self, frame: Frame) {
        let has_ended = |outstanding: &mut OutstandingRequest| matches!(&outstanding.request.operation, DiscreteOperation::Execute(actuation) if actuation.last_frame < frame);
        if self.request.take_if(has_ended).is_some() {
            self.status.take_if(|status| *status == ExecutionStatus::Executable);
        }
    }

    /// A query precedes the actuation. It gives the driver a reading of the device's clock, and it keeps an actuation from a
    /// device that is down, which might then be unable to deny it.
    fn select_operation(&self, context: &mut Context) -> Option<DiscreteOperation> {
        match (self.intent, self.status) {
            (Intent::Invalidate(_), _) => Some(DiscreteOperation::Invalidate),
            (_, None | Some(ExecutionStatus::InProgress | ExecutionStatus::Applied { .. })) => {
                Some(DiscreteOperation::Query)
            }
            (Intent::Execute { bound_frame }, Some(ExecutionStatus::Executable)) => {
                let check_end_ns = context.get_clock().get_check_end_ns().inspect(|&end_ns| context.wake_at(end_ns));
                (context.get_clock().is_verified() && check_end_ns.is_none() && context.wait_in_frame(bound_frame, 0))
                    .then(|| DiscreteOperation::Execute(self.create_actuation(bound_frame, context)))
            }
            _ => None,
        }
    }

    fn get_last_frame(&self, bound_frame: Frame) -> Frame {
        self.command.body.expiry.min(bound_frame + EXECUTION_WINDOW_FRAMES)
    }

    fn create_actuation(&self, bound_frame: Frame, context: &Context) -> DiscreteActuation {
        let (body, last_frame) = (&self.command.body, self.get_last_frame(bound_frame));
        DiscreteActuation {
            digest: body.compute_mark().digest,
            command_id: body.spec.id.to_string(),
            effect: body.spec.action.to_string(),
            arguments: Values::from_iter(body.spec.value.iter().copied()),
            bound_frame,
            last_frame,
            deadline_ns: context.compute_device_deadline_ns(last_frame),
        }
    }
}
