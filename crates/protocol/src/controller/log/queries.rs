//! The log's answers to the gateway, and all that waits for its disk. No frame does.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use gerrow_law::driver::Mark;
use gerrow_record::Process;

use super::{CommandLog, PAGE_INTERVAL_NS, is_verdict};
use crate::context::Context;
use crate::message::{
    ChainEntry, Message, PAGE_MARKS, RecordRequest, SignedCommand, get_chain_index, list_marks_below,
};
use crate::node::{Action, LogReply, Outbox};

/// Bounds the memory behind a stalled disk. Whoever needs a further read repeats it.
const MAX_OUTSTANDING_READS: usize = 16;

#[derive(Clone, Debug, PartialEq)]
enum ReadPurpose {
    /// The gateway has requested the records.
    Fetch,
    /// The gateway has asked for the outcome of this version.
    Inquiry(Box<SignedCommand>),
    /// The gateway will be asked for those of the parents that the disk lacks.
    Refill,
    /// A segment may have been damaged or deleted, and the records that it has lost must be refilled.
    Scrub,
}

#[derive(Clone, Debug, Default)]
pub struct Queries {
    last_id: u64,
    reads: BTreeMap<u64, (ReadPurpose, RecordRequest)>,
    /// The ID of the outstanding sync, and the verdicts that it makes durable.
    pub confirmation: Option<(u64, BTreeSet<Mark>)>,
    /// The verdicts that wait for the next sync.
    pub unconfirmed_marks: BTreeSet<Mark>,
    /// Where the scrub continues. A lost record stays here during its refill, which ends at any ancestor in memory.
    pub unscrubbed_marks: BTreeSet<Mark>,
    next_scrub_ns: Option<i64>,
    /// Whether the log has lacked nothing at some time of this boot. Since then the memory has tracked every missing parent.
    has_been_complete: bool,
}

impl Queries {
    fn is_reading(&self, purpose: &ReadPurpose) -> bool {
        self.reads.values().any(|(outstanding, _)| outstanding == purpose)
    }

    fn start_read(&mut self, purpose: ReadPurpose, request: RecordRequest, outbox: &mut Outbox) {
        let read = (purpose, request);
        if self.reads.len() < MAX_OUTSTANDING_READS && self.reads.values().all(|outstanding| *outstanding != read) {
            self.last_id += 1;
            outbox.actions.push(Action::ReadLog { id: self.last_id, request: read.1.clone() });
            self.reads.insert(self.last_id, read);
        }
    }
}

fn create_request(marks: impl IntoIterator<Item = Mark>, with_ancestors: bool) -> Option<RecordRequest> {
    RecordRequest::from_marks(&marks.into_iter().collect(), &mut None, with_ancestors)
}

/// The gateway takes an empty page as the statement that the log lacks the records.
fn send_records(entries: &[ChainEntry], context: &mut Context) {
    let empty_page = entries.is_empty().then(|| Message::Records(Box::default()));
    Message::iter_record_pages(entries)
        .chain(empty_page)
        .for_each(|page| context.send_message([Process::GATEWAY], &page));
}

/// `entry` is all that the log has about the record of `command`.
fn answer_inquiry(command: SignedCommand, entry: Option<&ChainEntry>, context: &mut Context) {
    match entry.filter(|entry| is_verdict(entry, &command)) {
        verdict if command.is_probe() && verdict.and_then(ChainEntry::get_final_outcome).is_none() => {
            context.send_message([Process::GATEWAY], &Message::Denial(command))
        }
        Some(verdict) => send_records(std::slice::from_ref(verdict), context),
        None => {}
    }
}

impl CommandLog {
    /// Answers a `message` of the gateway.
    pub fn answer_request(&mut self, message: Message, context: &mut Context) {
        match message {
            Message::HeadRequest { nonce, below } => {
                let heads = Message::Heads { nonce, marks: list_marks_below(&self.heads, below) };
                context.send_message([Process::GATEWAY], &heads);
            }
            Message::RecordRequest(request) => self.answer_fetch(&request, context),
            Message::Inquiry { command, .. } => {
                let mark = command.body.compute_mark();
                let is_evicted = self.may_be_evicted(mark, Some(get_chain_index(command.get_actuator())));
                match create_request(is_evicted.then_some(mark), false) {
                    Some(read) => self.queries.start_read(ReadPurpose::Inquiry(command.into()), read, context.outbox),
                    None => answer_inquiry(command, self.entries.get(&mark).map(Box::as_ref), context),
                }
            }
            _ => {}
        }
    }

    fn answer_fetch(&mut self, request: &RecordRequest, context: &mut Context) {
        let evicted_marks = request.marks.iter().copied().filter(|&mark| self.may_be_evicted(mark, None));
        let read = create_request(evicted_marks, request.with_ancestors);
        let find_entry = |mark| self.entries.get(&mark).filter(|_| !self.may_be_evicted(mark, None));
        let Ok(entries) = request.list_entries(|mark| Ok::<_, Infallible>(find_entry(mark).map(Box::as_ref).cloned()));
        // P2: empty pages for one chain must not make another's gap waivable while its records are being read.
        if !entries.is_empty() || read.is_none() && self.queries.reads.is_empty() {
            send_records(&entries, context);
        } else if read.is_none() {
            return self.queries.start_read(ReadPurpose::Fetch, request.clone(), context.outbox);
        }
        read.into_iter().for_each(|read| self.queries.start_read(ReadPurpose::Fetch, read, context.outbox));
    }

    /// Tells the gateway that the log holds the verdicts with `marks`, once they are durable.
    pub fn confirm_records(&mut self, marks: impl IntoIterator<Item = Mark>, outbox: &mut Outbox) {
        let Queries { last_id, confirmation, unconfirmed_marks, .. } = &mut self.queries;
        unconfirmed_marks.extend(marks);
        if confirmation.is_none() && !unconfirmed_marks.is_empty() {
            *last_id += 1;
            *confirmation = Some((*last_id, std::mem::take(unconfirmed_marks)));
            outbox.actions.push(Action::SyncLog { id: *last_id });
        }
    }

    /// Sends `request` for missing parents to the gateway, unless the disk must be searched first.
    pub(super) fn request_parents(&mut self, request: RecordRequest, context: &mut Context) {
        if request.marks.iter().all(|&mark| !self.may_be_evicted(mark, None)) {
            context.send_message([Process::GATEWAY], &Message::RecordRequest(request));
        } else if !self.queries.is_reading(&ReadPurpose::Refill) {
            let read = RecordRequest { with_ancestors: false, ..request };
            self.queries.start_read(ReadPurpose::Refill, read, context.outbox);
        }
    }

    /// Reads the next page of the records that a start has not loaded.
    pub(super) fn poll_scrub(&mut self, context: &mut Context) {
        self.queries.has_been_complete |= !self.lacks_parents();
        let (queries, missing_marks) = (&mut self.queries, &self.missing_parents.marks);
        let mut marks = queries.unscrubbed_marks.iter().rev().filter(|mark| !missing_marks.contains(mark)).peekable();
        if marks.peek().is_some()
            && context.poll_interval(&mut queries.next_scrub_ns, PAGE_INTERVAL_NS)
            && !queries.is_reading(&ReadPurpose::Scrub)
            && let Some(read) = create_request(marks.take(PAGE_MARKS).copied(), true)
        {
            queries.start_read(ReadPurpose::Scrub, read, context.outbox);
        }
    }

    pub fn handle_reply(&mut self, LogReply { id, entries }: LogReply, context: &mut Context) {
        if let Some((_, marks)) = self.queries.confirmation.take_if(|(sync_id, _)| *sync_id == id) {
            for page in Vec::from_iter(marks).chunks(PAGE_MARKS) {
                let message = Message::RecordsHeld(Box::new(page.iter().copied().collect()));
                context.send_message([Process::GATEWAY], &message);
            }
            return self.confirm_records([], context.outbox);
        }
        let Some((purpose, request)) = self.queries.reads.remove(&id) else { return };
        match purpose {
            ReadPurpose::Fetch => send_records(&entries, context),
            ReadPurpose::Inquiry(command) => answer_inquiry(*command, entries.first(), context),
            ReadPurpose::Refill => {
                let records = entries.iter().filter(|entry| entry.is_settled()).map(ChainEntry::to_record);
                // One that is in memory is missing for its outcome. The disk may have lost what knew its missing ancestors.
                for mark in records.map(|record| record.compute_mark()).filter(|mark| !self.entries.contains_key(mark))
                {
                    self.missing_parents.marks.remove(&mark);
                    self.queries.unscrubbed_marks.extend((!self.queries.has_been_complete).then_some(mark));
                }
                let marks = request.marks.iter().copied().filter(|mark| self.missing_parents.marks.contains(mark));
                if let Some(request) = create_request(marks, true) {
                    context.send_message([Process::GATEWAY], &Message::RecordRequest(request));
                }
            }
            ReadPurpose::Scrub => self.advance_scrub(&request, &entries),
        }
    }

    /// Takes in `entries`, the disk's answer to `request`, and has the records and outcomes refilled that it lacks.
    fn advance_scrub(&mut self, request: &RecordRequest, entries: &[ChainEntry]) {
        let (unscrubbed_marks, mut lowest_found) = (&mut self.queries.unscrubbed_marks, None);
        for entry in entries {
            let record = entry.to_record();
            let mark = *lowest_found.insert(record.compute_mark());
            unscrubbed_marks.remove(&mark);
            unscrubbed_marks.extend(record.parents);
            let is_outcome_lost = !entry.is_settled() && !self.entries.contains_key(&mark);
            self.missing_parents.marks.extend(is_outcome_lost.then_some(mark));
        }
        // A read goes downwards and has a limit, so it may not have reached the marks below its last entry.
        let is_absent = |mark: &&Mark| Some(**mark) > lowest_found && unscrubbed_marks.contains(mark);
        for mark in Vec::from_iter(request.marks.iter().filter(is_absent)) {
            if let Some(entry) = self.entries.get(mark) {
                unscrubbed_marks.remove(mark);
                unscrubbed_marks.extend(entry.to_record().parents);
            } else {
                self.missing_parents.marks.insert(*mark);
            }
        }
    }
}
