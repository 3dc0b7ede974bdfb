//! The gateway's events in the flight record.

use gerrow_api::Command;
use gerrow_record::{CommandState, Event, Frame, Process, TimedEvent};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::recorder::Ring;

pub struct Recorder<'a> {
    /// Takes an aircraft and its event.
    pub write_event: &'a mut dyn FnMut(u32, TimedEvent),
    pub ring: Option<Ring>,
    pub records_client_events: bool,
}

impl Recorder<'_> {
    pub fn record_event(&mut self, aircraft: u32, process: Process, time_ns: i64, event: Event) {
        (self.write_event)(aircraft, TimedEvent { process, time_ns, event });
    }

    pub fn is_failing(&self) -> bool {
        self.ring.as_ref().is_some_and(Ring::is_record_failing)
    }

    /// Records what a client would on seeing the stages of `command` from `first_stage` on.
    pub fn record_client_events(&mut self, command: &Command, first_stage: usize) {
        if !self.records_client_events || command.is_fetched || command.position.is_none() && command.operator.is_none()
        {
            return;
        }
        let id = command.id.clone();
        // The API counts positions from 1, and the record from 0.
        let position = command.position.filter(|_| first_stage == 0).map(|position| position - 1);
        let submission = position.map(|position| Event::Submitted { spec: command.get_spec(), position });
        let outcome = match (command.state, command.bound_frame) {
            _ if first_stage == command.stages.len() || !command.has_outcome() => None,
            (CommandState::Executed, Some(frame)) => Some(Event::Acknowledged { id, frame: Frame(frame) }),
            (state, _) => Some(Event::Reported { id, state, reason: command.reason.clone().unwrap_or_default() }),
        };
        for event in submission.into_iter().chain(outcome) {
            self.record_event(command.aircraft, Process::CLIENT, read_monotonic_ns(), event);
        }
    }
}
