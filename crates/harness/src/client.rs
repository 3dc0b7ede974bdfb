//! A client of the gateway, which keeps its submissions in order and retries them.

use std::collections::{BTreeSet, VecDeque};

use gerrow_api::ApiError;
use gerrow_gateway_core::Time;
use gerrow_gateway_core::leader::{Leader, Requester};
use gerrow_gateway_core::operation::{Interface, Operation, Reply, SlotPolicy, SubmitRequest, Target};
use gerrow_law::TableContent;
use gerrow_record::{CommandId, CommandSpec, CommandState, Event, FRAME_NS};
use gerrow_uplink::{CommandRecord, Gap, GapCause};

use crate::ClientLedger;
use crate::journal::MemoryJournal;

const OPERATOR: &str = "client";

#[derive(Clone, Debug, Hash)]
pub struct Request {
    pub spec: CommandSpec,
    /// The rows whose digest `spec` has.
    pub table: Option<TableContent>,
    pub ttl_ms: u32,
    /// Whether the ID stands for one with the `id_prefix` of the gateway that gets its first attempt.
    pub is_new_id: bool,
}

/// The command's ID for a submission, and `None` for a cancellation, whose reply the client ignores.
#[derive(Clone)]
pub struct RequestId(Option<CommandId>);

impl Requester for RequestId {
    fn has_withdrawn(&self) -> bool {
        false
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum AttemptKind {
    /// No gateway can have stored the ID.
    First,
    /// A gateway restarted before it answered the first.
    Retry,
    /// The scenario has submitted the ID before.
    Resubmission,
    /// The gateway has restarted since the client recorded that resubmission.
    DelayedResubmission,
}

#[derive(Clone, Hash)]
struct Attempt {
    request: Request,
    issued_at_ms: u64,
    kind: AttemptKind,
}

#[derive(Clone, Default, Hash)]
pub struct Client {
    ledger: ClientLedger,
    /// The requests that the gateway has not read.
    unread: VecDeque<Attempt>,
    /// When the first of them may be sent again.
    retry_ns: i64,
    /// The requests that it has read and not answered. The client repeats them after a restart.
    unanswered: Vec<Attempt>,
    unread_cancellations: VecDeque<CommandId>,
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

    pub(super) fn submit_command(&mut self, request: Request, issued_at_ms: u64) -> Event {
        let kind =
            if self.ledger.has_submission(&request.spec.id) { AttemptKind::Resubmission } else { AttemptKind::First };
        let event = self.ledger.register_submission(&request.spec);
        self.unreported_ids.extend((kind == AttemptKind::First).then(|| request.spec.id.clone()));
        self.unread.push_back(Attempt { request, issued_at_ms, kind });
        event
    }

    /// The client does not repeat a cancellation.
    pub(super) fn cancel_command(&mut self, id: CommandId) -> Event {
        self.unread_cancellations.push_back(id.clone());
        Event::Cancelled { id }
    }

    /// Returns when the next request is due. A submission follows the acceptance of the earlier ones, and not their
    /// commit, so that commits overlap as with several clients. One that can't execute needs no order.
    pub(super) fn get_deadline_ns(&self, leader: &Leader<RequestId>, journal: &MemoryJournal) -> Option<i64> {
        let is_accepted =
            |attempt: &Attempt| attempt.request.ttl_ms == 0 || is_accepted(&attempt.request.spec.id, leader, journal);
        match self.unread_cancellations.is_empty() {
            true => (!self.unread.is_empty() && self.unanswered.iter().all(is_accepted)).then_some(self.retry_ns),
            false => Some(0),
        }
    }

    /// Returns the request that is due, unless the client drops it.
    ///
    /// A resubmission that waited through a restart can reach a journal that has lost its ID, and be accepted as a new
    /// command. The client's event for that retry is returned with it.
    pub(super) fn take_request(
        &mut self,
        leader: &Leader<RequestId>,
        journal: &mut MemoryJournal,
        now: Time,
    ) -> Option<(RequestId, Operation, Option<Event>)> {
        let find_unanswered =
            |id: &CommandId| self.unanswered.iter().map(|other| &other.request.spec).find(|spec| spec.id == *id);
        if let Some(id) = self.unread_cancellations.pop_front() {
            let spec = journal.find_row(&id).map(|record| &record.spec).or(find_unanswered(&id))?;
            let target = Target { aircraft: 0, actuator: spec.action.get_actuator() };
            return Some((RequestId(None), Operation::Cancel { id, target, operator: OPERATOR.into() }, None));
        }
        let attempt = self.unread.pop_front()?;
        let Request { ref spec, ref table, ttl_ms, is_new_id } = attempt.request;
        if find_unanswered(&spec.id).is_some() || self.abandoned_ids.contains(&spec.id) {
            return None;
        }
        if is_new_id && attempt.kind == AttemptKind::First {
            journal.id_prefixes.insert(spec.id.clone(), leader.get_journal_id());
        }
        let is_unrecorded = attempt.kind == AttemptKind::DelayedResubmission && !is_accepted(&spec.id, leader, journal);
        let event = is_unrecorded.then(|| self.ledger.register_submission(spec));
        let request = SubmitRequest {
            aircraft: 0,
            spec: spec.clone(),
            table: table.clone(),
            ttl_ms,
            issued_at_ms: Some(attempt.issued_at_ms),
            received_at_ms: now.get_unix_ms(),
            operator: OPERATOR.into(),
            slot_policy: SlotPolicy::Wait,
            interface: Interface::Http,
            batch_order: Default::default(),
            successors: None,
            generated_under: None,
        };
        self.unanswered.push(attempt);
        Some((RequestId(Some(request.spec.id.clone())), Operation::Submit(request), event))
    }

    /// The client retries after a 429, and after a 503 while a gap is being filled. If records are lost, it generates an ID
    /// in place of a client-chosen one that it has never used. Any other gap leaves it without an outcome.
    pub(super) fn handle_reply(
        &mut self,
        RequestId(id): RequestId,
        result: Result<Reply, ApiError>,
        now_ns: i64,
    ) -> Option<Event> {
        let id = id?;
        let index = self.unanswered.iter().position(|attempt| attempt.request.spec.id == id)?;
        let (mut attempt, error) = (self.unanswered.remove(index), result.err()?);
        let state = match error {
            ApiError::UnprovenId { gap: Gap { cause, is_progressing: false, .. }, .. } => {
                let are_records_lost = matches!(
                    cause,
                    GapCause::MarkUnproven | GapCause::RecordMissing { .. } | GapCause::ControllerUnresponsive { .. }
                );
                attempt.request.is_new_id = are_records_lost && attempt.kind == AttemptKind::First;
                (!attempt.request.is_new_id).then_some(CommandState::Unknown)
            }
            ApiError::Invalid(_) if attempt.kind == AttemptKind::First => Some(CommandState::Refused),
            ApiError::Invalid(_) => Some(CommandState::Unknown),
            ApiError::Conflict(_) => return None,
            _ => None,
        };
        let Some(state) = state else {
            self.retry_ns = now_ns + FRAME_NS;
            self.unread.push_front(attempt);
            return None;
        };
        self.unreported_ids.remove(&id);
        self.abandoned_ids.extend(matches!(attempt.kind, AttemptKind::First | AttemptKind::Retry).then(|| id.clone()));
        self.ledger.observe_state(&id, state, None, Some(&error.to_string()))
    }

    /// Returns the client's event if the durable `record` holds a new outcome.
    pub(super) fn observe_record(&mut self, record: &CommandRecord) -> Option<Event> {
        let id = &record.spec.id;
        let event = self.ledger.observe_state(id, record.state, record.bound_frame, record.reason.as_deref())?;
        self.unreported_ids.remove(id);
        Some(event)
    }

    /// Repeats the unanswered requests to a gateway that has restarted, and asks it for each other open command.
    /// Returns what the client learns.
    pub(super) fn reconnect_to_gateway(&mut self, journal: &MemoryJournal) -> Vec<Event> {
        while let Some(mut attempt) = self.unanswered.pop() {
            if attempt.kind == AttemptKind::First {
                attempt.kind = AttemptKind::Retry;
            }
            self.unread.push_front(attempt);
        }
        for attempt in self.unread.iter_mut().filter(|attempt| attempt.kind == AttemptKind::Resubmission) {
            attempt.kind = AttemptKind::DelayedResubmission;
        }
        let mut events = Vec::new();
        for id in self.ledger.iter_open_ids().cloned().collect::<Vec<_>>() {
            if let Some(record) = journal.find_row(&id) {
                events.extend(self.observe_record(record));
            } else if self.unread.iter().all(|attempt| attempt.request.spec.id != id) {
                events.extend(self.ledger.observe_absence(&id));
                self.unreported_ids.remove(&id);
            }
        }
        events
    }
}

fn is_accepted(id: &CommandId, leader: &Leader<RequestId>, journal: &MemoryJournal) -> bool {
    leader.has_accepted(id) || journal.find_row(id).is_some()
}
