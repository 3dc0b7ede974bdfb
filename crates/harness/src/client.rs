//! A client of the gateway, with what the HTTP API does for it.

use std::collections::{BTreeSet, VecDeque};

use gerrow_law::LawDescription;
use gerrow_protocol::uplink::{CommandRecord, Gap, GapCause, Submission, SubmitError, Uplink};
use gerrow_record::{CommandId, CommandSpec, CommandState, Event};

use crate::ClientLedger;
use crate::journal::Journal;

#[derive(Clone, Debug, Hash)]
pub struct Request {
    pub spec: CommandSpec,
    pub ttl_ms: u32,
    /// See [`Submission::is_new_id`]. A retry clears it.
    pub is_new_id: bool,
}

#[derive(Clone, Hash)]
struct Attempt {
    request: Request,
    issued_at_ms: u64,
    is_resubmission: bool,
    /// Whether a gateway has accepted this attempt, and then restarted.
    was_accepted: bool,
    /// Whether the gateway has restarted since the client recorded the request.
    has_outlived_gateway: bool,
}

#[derive(Clone, Default, Hash)]
pub struct Client {
    ledger: ClientLedger,
    /// The requests that the gateway has not read.
    unread: VecDeque<Attempt>,
    /// The requests that it has read and not answered. The client repeats them after a restart.
    unanswered: Vec<Attempt>,
    unread_cancellations: Vec<CommandId>,
    /// The IDs whose first submission met a gap. The client drops them, since a later one would change their position.
    abandoned_ids: BTreeSet<CommandId>,
    /// The submitted IDs for which the client has learned no outcome.
    pub unreported_ids: BTreeSet<CommandId>,
}

impl Client {
    pub fn is_idle(&self) -> bool {
        self.unread.is_empty() && self.unanswered.is_empty() && self.unreported_ids.is_empty()
    }

    /// Returns the commands that have no final state, `unknown` ones included.
    pub fn iter_open_ids(&self) -> impl Iterator<Item = &CommandId> {
        self.ledger.iter_open_ids()
    }

    /// See [`ClientLedger::is_generated_id`].
    pub fn is_generated_id(&self, id: &CommandId) -> bool {
        self.ledger.is_generated_id(id)
    }

    pub(super) fn has_unread_requests(&self) -> bool {
        !self.unread.is_empty() || !self.unread_cancellations.is_empty()
    }

    pub(super) fn submit_command(&mut self, request: Request, issued_at_ms: u64) -> Event {
        let is_resubmission = self.ledger.has_submission(&request.spec.id);
        let event = self.ledger.register_submission(&request.spec);
        if !is_resubmission {
            self.unreported_ids.insert(request.spec.id.clone());
        }
        self.unread.push_back(Attempt {
            request,
            issued_at_ms,
            is_resubmission,
            was_accepted: false,
            has_outlived_gateway: false,
        });
        event
    }

    /// The client does not repeat a cancellation.
    pub(super) fn cancel_command(&mut self, id: CommandId) -> Event {
        self.unread_cancellations.push(id.clone());
        Event::Cancelled { id }
    }

    /// Passes cancellations and requests with new IDs to `uplink`. While its queue is full, the client retries, and
    /// while a gap is being filled, the gateway holds the request. If records are lost, it generates an ID in place of
    /// a typed one that it has never used. Any other gap leaves it without an outcome.
    ///
    /// A resubmission that waited through a restart can reach a journal that has lost its ID. It is then accepted as
    /// a new command, and the client's event for that retry is returned.
    pub(super) fn deliver_requests(
        &mut self,
        journal: &Journal,
        uplink: &mut Uplink,
        law: &LawDescription,
        local_ns: i64,
        now_unix_ms: u64,
    ) -> Vec<Event> {
        let mut events = Vec::new();
        self.unread_cancellations.drain(..).for_each(|id| _ = uplink.cancel_command(&id));
        while let Some(mut attempt) = self.unread.pop_front() {
            let Attempt { request: Request { ref spec, ttl_ms, is_new_id }, issued_at_ms, .. } = attempt;
            let is_unanswered = self.unanswered.iter().any(|other| other.request.spec.id == spec.id);
            if is_unanswered || self.abandoned_ids.contains(&spec.id) || journal.find_record(&spec.id).is_some() {
                continue;
            }
            let submission = Submission {
                issued_at_ms: Some(issued_at_ms),
                is_new_id,
                envelope: Some((law.envelope, law.initial_setpoints)),
                ..Submission::new(spec.clone(), ttl_ms, now_unix_ms)
            };
            match uplink.submit_command(local_ns, submission) {
                Ok(()) => {}
                Err(SubmitError::IdUnproven(Gap {
                    cause: GapCause::RecordMissing { .. } | GapCause::ControllerUnheard { .. },
                    is_progressing: false,
                    ..
                })) if !attempt.is_resubmission && !attempt.was_accepted => {
                    attempt.request.is_new_id = true;
                    self.unread.push_front(attempt);
                    continue;
                }
                Err(error @ SubmitError::IdUnproven(gap)) if !gap.is_progressing => {
                    events.extend(self.ledger.observe_state(
                        &spec.id,
                        CommandState::Unknown,
                        None,
                        Some(&error.to_string()),
                    ));
                    self.unreported_ids.remove(&spec.id);
                    self.abandoned_ids.extend((!attempt.is_resubmission).then(|| spec.id.clone()));
                    continue;
                }
                Err(_) => {
                    self.unread.push_front(attempt);
                    break;
                }
            }
            if attempt.is_resubmission && attempt.has_outlived_gateway {
                events.push(self.ledger.register_submission(spec));
            }
            self.unanswered.push(attempt);
        }
        events
    }

    /// Returns the client's event if the durable `record` holds a new outcome.
    pub(super) fn observe_record(&mut self, record: &CommandRecord) -> Option<Event> {
        let id = &record.spec.id;
        self.unanswered.retain(|attempt| attempt.request.spec.id != *id);
        let event = self.ledger.observe_state(id, record.state, record.bound_frame, record.reason.as_deref())?;
        self.unreported_ids.remove(id);
        Some(event)
    }

    /// Repeats the unanswered requests to a gateway that has restarted, and asks it for each other open command.
    /// Returns what the client learns.
    pub(super) fn reconnect_to_gateway(&mut self, journal: &Journal) -> Vec<Event> {
        while let Some(mut attempt) = self.unanswered.pop() {
            (attempt.request.is_new_id, attempt.was_accepted) = (false, true);
            self.unread.push_front(attempt);
        }
        self.unread.iter_mut().for_each(|attempt| attempt.has_outlived_gateway = true);
        let mut events = Vec::new();
        for id in self.ledger.iter_open_ids().cloned().collect::<Vec<_>>() {
            if let Some(record) = journal.find_record(&id) {
                events.extend(self.observe_record(record));
            } else if self.unread.iter().all(|attempt| attempt.request.spec.id != id) {
                events.extend(self.ledger.observe_absence(&id));
                self.unreported_ids.remove(&id);
            }
        }
        events
    }
}
