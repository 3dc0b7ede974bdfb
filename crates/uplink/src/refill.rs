//! Copies the chains to both controllers, so that they outlive the gateway's disk.
//!
//! A record is sent when it is signed, and a head again when a controller's heartbeat shows another. From there the
//! controller asks for whatever it lacks. A verdict is sent until it is confirmed: a head's number proves nothing about
//! the records below it.

use gerrow_record::{Process, Sequence};

use crate::chain::Chain;
use crate::{FindRecord, Uplink, send_message};
use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::message::{ChainEntry, ChainRecord, Message, Outcome, RecordRequest, RoleReport, get_chain_index};
use gerrow_protocol::node::{Outbox, TrafficClass};

/// Bounds the time that a lying controller can take from the gateway's other aircraft.
const MAX_REQUESTS_PER_WINDOW: u8 = 6;
const WINDOW_NS: i64 = 200 * MILLISECOND_NS;

#[derive(Clone, Debug, Default)]
pub struct Refills {
    /// What the current poll has journaled.
    pub new_entries: Vec<ChainEntry>,
    /// Each controller's requests that wait for the journal.
    pub requests: Vec<(usize, RecordRequest)>,
    /// For each controller, the number of the latest window with a request, and how many it had.
    request_counts: [(i64, u8); 2],
    /// For each controller, what its log must reach before it counts as a copy of the journal.
    pub catch_ups: [CatchUp; 2],
}

#[derive(Clone, Copy, Debug, Default)]
pub struct CatchUp {
    /// The journal's heads when the controller started or returned, or after the latest merge of forgotten records.
    head_sequences: [Sequence; 4],
    /// Whether the journal neither had nor awaited the parents that the controller last asked for, as after a waiver.
    is_exhausted: bool,
    /// It is reset if the controller turns out to lack a record up to `head_sequences`. A later one may be in flight.
    pub is_finished: bool,
}

impl Refills {
    pub fn handle_request(&mut self, controller: usize, request: RecordRequest, now_ns: i64) {
        let (window, count) = &mut self.request_counts[controller];
        *count = if std::mem::replace(window, now_ns / WINDOW_NS) == *window { count.saturating_add(1) } else { 1 };
        if *count <= MAX_REQUESTS_PER_WINDOW {
            self.requests.push((controller, request));
        }
    }
}

impl Uplink {
    pub(crate) fn create_catch_up(&self) -> CatchUp {
        CatchUp { head_sequences: self.chains.each_ref().map(Chain::get_head_sequence), ..CatchUp::default() }
    }

    /// Takes in `entries`, the journal's answer to the `request` of `controller` for its missing parents.
    fn update_catch_up(&mut self, controller: usize, request: &RecordRequest, entries: &[ChainEntry]) {
        let is_fetching = Process::ACTUATORS.into_iter().any(|actuator| self.lacks_records(actuator));
        let catch_up = &mut self.refills.catch_ups[controller];
        let is_required = |record: ChainRecord| {
            record.sequence <= catch_up.head_sequences[get_chain_index(record.get_actuator())]
                && request.marks.contains(&record.compute_mark())
        };
        catch_up.is_finished &= !entries.iter().map(ChainEntry::to_record).any(is_required);
        catch_up.is_exhausted = entries.is_empty() && !is_fetching;
    }

    /// Takes in the latest heartbeat of `controller`. `has_returned` says that it follows a start or a silence.
    pub(crate) fn compare_heads(&mut self, controller: usize, has_returned: bool, now_ns: i64) {
        let report = self.monitor.get_heartbeat(Process::CONTROLLERS[controller]).map(|heartbeat| &heartbeat.report);
        let Some(&RoleReport::Controller { head_sequences, lacks_parents, .. }) = report else { return };
        // A verdict may be waiting for this controller.
        self.unresolved.wake_commands();
        if has_returned {
            self.refills.catch_ups[controller] = self.create_catch_up();
        }
        let catch_up = &mut self.refills.catch_ups[controller];
        let has_heads = head_sequences.iter().zip(&catch_up.head_sequences).all(|(held, required)| held >= required);
        catch_up.is_finished |= has_heads && (!lacks_parents || catch_up.is_exhausted);
        let heads = self.chains.iter().zip(head_sequences);
        let marks = heads.filter_map(|(chain, sequence)| chain.head.filter(|head| head.sequence != sequence)).collect();
        if let Some(request) = RecordRequest::from_marks(&marks, &mut None, false) {
            self.refills.handle_request(controller, request, now_ns);
        }
    }

    pub(crate) fn answer_refills<E>(&mut self, outbox: &mut Outbox, find_record: FindRecord<E>) -> Result<(), E> {
        for (controller, request) in std::mem::take(&mut self.refills.requests) {
            let entries = request
                .list_entries(|mark| Ok(find_record(mark)?.map(|stored| stored.into_entry(&self.codec.keys))))?;
            if request.with_ancestors {
                self.update_catch_up(controller, &request, &entries);
            }
            for page in Message::iter_record_pages(&entries) {
                send_message(&self.codec, &[Process::CONTROLLERS[controller]], &page, outbox);
            }
        }
        Ok(())
    }

    /// Has this poll send both controllers `record`, whose write must precede the call.
    pub(crate) fn push_sealed_record(&mut self, record: ChainRecord, outcome: Option<Outcome>) {
        self.refills.new_entries.push(ChainEntry::seal_record(&self.codec.keys, record, outcome));
    }

    /// A mark may soon name a refusal or a merge, and no binding brings those to the controllers, so they are sent twice.
    pub(crate) fn send_new_entries(&mut self, outbox: &mut Outbox) {
        let entries = std::mem::take(&mut self.refills.new_entries);
        let is_repeated = |entry: &&ChainEntry| entry.get_signed().is_none() && entry.get_final_outcome().is_none();
        let repeated_entries = Vec::from_iter(entries.iter().filter(is_repeated).cloned());
        // A verdict waits for the confirmation of a standby, which nothing else may wake.
        let is_background = entries.iter().all(|entry| entry.get_signed().is_some());
        let class = if is_background { TrafficClass::Background } else { TrafficClass::Prompt };
        for page in Message::iter_record_pages(&entries).chain(Message::iter_record_pages(&repeated_entries)) {
            self.codec.send_message(0, Process::CONTROLLERS, class, &page, outbox);
        }
    }
}
