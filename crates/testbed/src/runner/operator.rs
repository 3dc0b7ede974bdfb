//! Submits the scenario's `[[change]]` entries through a gateway's API, and counts those that complete.

use std::collections::VecDeque;
use std::thread::{self, JoinHandle};

use gerrow_api::changes::{ChangeRequest, ChangeState};
use gerrow_fleet::supervisor::{EventSender, Supervisor};
use gerrow_record::{Event, Process};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::print_warning;

use super::api::GatewayApi;
use super::sleep_until;
use crate::scenario::{ChangeKind, Scenario, ScriptedChange};

const POLL_INTERVAL_NS: i64 = 100_000_000;

pub struct Operator {
    api: GatewayApi,
    events: EventSender,
    /// The gateway's first aircraft, in whose record the counters are.
    aircraft: u32,
    /// Each with its monotonic time, sorted by that.
    unsubmitted: VecDeque<(i64, ChangeRequest)>,
    /// Due, and without a final state.
    open: Vec<ChangeRequest>,
}

impl Operator {
    /// Takes the changes from `join_ns` on that concern the gateway of `aircraft`. The thread ends with the last of them.
    pub fn start_thread(
        scenario: &Scenario,
        supervisor: &Supervisor,
        (aircraft, api): (u32, GatewayApi),
        (start_ns, join_ns): (i64, i64),
    ) -> JoinHandle<()> {
        let fleet = supervisor.get_fleet();
        let is_own = |(_, change): &(String, ScriptedChange)| {
            let subject = match change.kind {
                ChangeKind::RetireAircraft { aircraft } => aircraft.min(fleet.aircraft_count - 1),
                ChangeKind::AddAircraft {} => fleet.aircraft_count - 1,
                ChangeKind::Drain { .. } | ChangeKind::RotateKeys {} | ChangeKind::Deploy {} => aircraft,
            };
            change.get_time_ns() >= join_ns && fleet.get_gateway_aircraft(subject).start == aircraft
        };
        let create_entry = |(id, change): (String, ScriptedChange)| {
            (
                start_ns + change.get_time_ns(),
                ChangeRequest { id, change: change.create_request(fleet), revision: None },
            )
        };
        let unsubmitted = scenario.list_changes().into_iter().filter(is_own).map(create_entry).collect();
        let operator = Self { api, events: supervisor.get_event_sender(), aircraft, unsubmitted, open: Vec::new() };
        thread::spawn(move || operator.run_changes())
    }

    fn run_changes(mut self) {
        while !self.unsubmitted.is_empty() || !self.open.is_empty() {
            let now_ns = read_monotonic_ns();
            while let Some((_, request)) = self.unsubmitted.pop_front_if(|(time_ns, _)| *time_ns <= now_ns) {
                self.increment_counter("changes.requested");
                self.open.push(request);
            }
            self.poll_changes();
            let poll_ns = (!self.open.is_empty()).then_some(now_ns + POLL_INTERVAL_NS);
            sleep_until(self.unsubmitted.front().map(|next| next.0).into_iter().chain(poll_ns).min().unwrap_or(now_ns));
        }
    }

    /// A repeated submission returns the progress. No change overtakes one that the gateway has not answered.
    fn poll_changes(&mut self) {
        let mut index = 0;
        while let Some(request) = self.open.get(index) {
            match self.api.submit_change(request) {
                Ok(Ok(progress)) if progress.state == ChangeState::Running => {
                    index += 1;
                    continue;
                }
                Ok(Ok(progress)) if progress.state == ChangeState::Completed => {
                    self.increment_counter("changes.completed")
                }
                Ok(Ok(_)) => print_warning!("warning: {} was cancelled", request.id),
                Ok(Err(reason)) => print_warning!("warning: the gateway refused {}: {reason}", request.id),
                Err(_) => return,
            }
            self.open.remove(index);
        }
    }

    fn increment_counter(&self, name: &str) {
        let event = Event::Counter { name: name.to_owned(), increment: 1 };
        self.events.record_event(self.aircraft, Process::RUNNER, read_monotonic_ns(), event);
    }
}
