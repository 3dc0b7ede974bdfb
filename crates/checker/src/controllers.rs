//! P2: a healthy controller never sends what it has seen confirmed, and an undisturbed standby sends no command.

use std::collections::HashSet;

use gerrow_record::{CommandId, Frame, Process, RecordedEvent, Role};

use crate::Promise;
use crate::context::Context;
use crate::impairments::SECOND_NS;

/// What one boot of a controller has seen confirmed.
#[derive(Clone, Default)]
struct Confirmations {
    frame: Option<Frame>,
    ids: HashSet<CommandId>,
}

#[derive(Clone, Default)]
pub struct Controllers {
    confirmations: [Confirmations; 2],
    active: Option<Process>,
    /// When a frame last needed a repair or a switchover. On a perfect bus that shows a stall that no probe saw.
    disturbed_ns: Option<i64>,
}

impl Controllers {
    pub fn set_active(&mut self, controller: Option<Process>) {
        self.active = controller;
    }

    pub fn mark_disturbance(&mut self, time_ns: i64) {
        self.disturbed_ns = Some(time_ns);
    }

    pub fn forget_confirmations(&mut self, process: Process) {
        if let Role::Controller(index) = process.get_role() {
            self.confirmations[index] = Confirmations::default();
        }
    }

    pub fn add_confirmation(&mut self, context: &Context, event: &RecordedEvent, frame: Frame, id: Option<&CommandId>) {
        if let Some(index) = find_healthy_index(context, event) {
            match id {
                Some(id) => _ = self.confirmations[index].ids.insert(id.clone()),
                None => self.confirmations[index].frame = Some(frame),
            }
        }
    }

    pub fn judge_send(&self, context: &mut Context, event: &RecordedEvent, frame: Frame, id: Option<&CommandId>) {
        let Some(index) = find_healthy_index(context, event) else { return };
        let (controller, confirmations) = (event.timed.process, &self.confirmations[index]);
        let Some(id) = id else {
            if confirmations.frame == Some(frame) {
                context.add_violation(Promise::P2, frame, format!("{controller} sent a frame that it saw confirmed"));
            }
            return;
        };
        if confirmations.ids.contains(id) {
            let detail = format!("{controller} sent command `{id}` after it saw it confirmed");
            context.add_violation(Promise::P2, frame, detail);
        }
        if self.active == Some(Process::CONTROLLERS[1 - index]) && self.is_undisturbed(context, event.aligned_ns) {
            let detail = format!("the standby {controller} sent command `{id}` with no fault, loss or stall");
            context.add_violation(Promise::P2, frame, detail);
        }
    }

    fn is_undisturbed(&self, context: &Context, time_ns: i64) -> bool {
        let span = time_ns.saturating_sub(SECOND_NS / 5)..=time_ns;
        context.is_bus_perfect()
            && self.disturbed_ns.is_none_or(|disturbed_ns| disturbed_ns < *span.start())
            && context.impairments.find_impaired(span.clone()).is_empty()
            && context.impairments.find_stalled(span).is_empty()
    }
}

fn find_healthy_index(context: &Context, event: &RecordedEvent) -> Option<usize> {
    let Role::Controller(index) = event.timed.process.get_role() else { return None };
    (!context.impairments.find_byzantine(event.aligned_ns).has_any(event.timed.process)).then_some(index)
}
