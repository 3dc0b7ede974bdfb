//! The gateway's driver and the client: what the HTTP API and the SQLite journal do around an [`Uplink`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use gerrow_protocol::node::TrafficClass;
use gerrow_protocol::uplink::{CommandRecord, JournalSummary, Uplink};
use gerrow_record::{CommandId, CommandSpec, CommandState, Event, Process};

use super::disk::Disk;
use crate::scenario::ClientLedger;

/// A datagram that may not leave before the first `write_count` writes are durable.
pub(super) struct HeldDatagram {
    pub write_count: usize,
    pub receiver: Process,
    pub class: TrafficClass,
    pub delay_ns: i64,
    pub bytes: Vec<u8>,
}

struct Request {
    order: CommandSpec,
    ttl_ms: u32,
    is_resubmission: bool,
    /// Whether the gateway has restarted since the client recorded the request.
    has_outlived_gateway: bool,
}

#[derive(Default)]
pub(super) struct Ground {
    /// The journal's rows, uncommitted ones included, each with its index in the order of acceptance.
    rows: BTreeMap<CommandId, (usize, CommandRecord)>,
    pub held_datagrams: VecDeque<HeldDatagram>,
    ledger: ClientLedger,
    /// The requests that the gateway has not read.
    unread_requests: VecDeque<Request>,
    /// The requests that it has read and not answered. The client repeats them after a restart.
    unanswered_requests: Vec<Request>,
    unread_cancellations: Vec<CommandId>,
    /// The submitted IDs for which the client has learned no outcome.
    pub unreported_ids: BTreeSet<CommandId>,
}

impl Ground {
    /// Returns the client's event.
    pub fn submit_order(&mut self, order: CommandSpec, ttl_ms: u32, is_resubmission: bool) -> Event {
        let event = self.ledger.register_submission(&order);
        if !is_resubmission {
            self.unreported_ids.insert(order.id.clone());
        }
        self.unread_requests.push_back(Request { order, ttl_ms, is_resubmission, has_outlived_gateway: false });
        event
    }

    /// Returns the client's event. The client does not repeat a cancellation.
    pub fn cancel_command(&mut self, id: CommandId) -> Event {
        self.unread_cancellations.push(id.clone());
        Event::Cancelled { id }
    }

    pub fn is_idle(&self) -> bool {
        self.unread_requests.is_empty() && self.unanswered_requests.is_empty() && self.unreported_ids.is_empty()
    }

    /// Passes cancellations and requests with new IDs to `uplink`. While its queue is full, the client retries.
    ///
    /// A resubmission that waited through a restart can reach a journal that has lost its ID. It is then accepted as
    /// a new command, and the client's event for that retry is added to `client_events`.
    pub fn accept_requests(&mut self, uplink: &mut Uplink, local_ns: i64, client_events: &mut Vec<Event>) {
        self.unread_cancellations.drain(..).for_each(|id| _ = uplink.cancel_command(&id));
        while let Some(request) = self.unread_requests.pop_front() {
            let order = &request.order;
            let is_unanswered = self.unanswered_requests.iter().any(|other| other.order.id == order.id);
            if is_unanswered || self.rows.contains_key(&order.id) {
                continue;
            }
            if uplink
                .submit_command(local_ns, gerrow_protocol::uplink::Submission::new(order.clone(), request.ttl_ms, 0))
                .is_err()
            {
                return self.unread_requests.push_front(request);
            }
            if request.is_resubmission && request.has_outlived_gateway {
                client_events.push(self.ledger.register_submission(order));
            }
            self.unanswered_requests.push(request);
        }
    }

    /// Returns whether `record` changed the journal.
    pub fn store_record(&mut self, record: &CommandRecord) -> bool {
        let stored = self.rows.get(&record.order.id);
        let is_change = stored.is_none_or(|(_, stored)| record.supersedes(stored));
        if is_change {
            let index = stored.map_or(self.rows.len(), |&(index, _)| index);
            self.rows.insert(record.order.id.clone(), (index, record.clone()));
        }
        is_change
    }

    /// Shows the client a durable record, and returns the client's event if the record holds a new outcome.
    pub fn publish_record(&mut self, record: &CommandRecord) -> Option<Event> {
        let id = &record.order.id;
        self.unanswered_requests.retain(|request| request.order.id != *id);
        let event = self.ledger.observe_state(id, record.state, record.bound_frame, record.reason.as_deref())?;
        self.unreported_ids.remove(id);
        Some(event)
    }

    /// Reads the journal of a starting gateway. The client reconnects, repeats its unanswered requests and asks for
    /// each other open command; what it learns is added to `client_events`.
    pub fn open_journal(&mut self, disk: &Disk, client_events: &mut Vec<Event>) -> JournalSummary {
        self.rows.clear();
        self.held_datagrams.clear();
        disk.iter_records(0..disk.writes.len()).for_each(|record| _ = self.store_record(record));
        while let Some(request) = self.unanswered_requests.pop() {
            self.unread_requests.push_front(request);
        }
        self.unread_requests.iter_mut().for_each(|request| request.has_outlived_gateway = true);
        for id in self.ledger.iter_open_ids().cloned().collect::<Vec<_>>() {
            if let Some((_, record)) = self.rows.get(&id).cloned() {
                client_events.extend(self.publish_record(&record));
            } else if self.unread_requests.iter().all(|request| request.order.id != id) {
                client_events.extend(self.ledger.observe_absence(&id));
                self.unreported_ids.remove(&id);
            }
        }
        self.summarize_journal()
    }

    fn summarize_journal(&self) -> JournalSummary {
        let mut rows: Vec<_> = self.rows.values().collect();
        rows.sort_unstable_by_key(|(index, _)| index);
        let records = rows.into_iter().map(|(_, record)| record);
        JournalSummary::from_records(records, 0)
    }
}
