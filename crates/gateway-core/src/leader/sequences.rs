//! The commands of one batch and aircraft, which one request carries.
//!
//! Each starts as soon as its predecessor is written or rejected. So no round trip and no commit lies between two of them.
//! Only an acceptance restarts the hold timeout, so the holds of rejected commands don't add up.

use std::collections::BTreeMap;

use gerrow_api::ApiError;

use super::admission::Request;
use super::{Context, Leader, Output, Requester, UplinkNode};
use crate::MILLISECOND_NS;
use crate::operation::{FailedRequests, Operation, Reply, SubmitRequest, Successors};

/// Keeps a whole sequence within the 10 s for which a replica waits for the leader.
const MAX_HOLD_EXTENSION_NS: i64 = 3000 * MILLISECOND_NS;

/// Where the result of a [`Request`] goes.
#[derive(Clone)]
pub enum Recipient<R> {
    Client(R),
    Sequence { key: u64, index: usize },
}

#[derive(Clone)]
pub struct Sequence<R> {
    requester: R,
    arrival_ns: i64,
    hold_extension_ns: i64,
    is_repeated: bool,
    requests: Vec<SubmitRequest>,
    started_count: usize,
    failed_requests: FailedRequests,
    /// The index that the first request has in `failed_requests`.
    first_index: usize,
    /// By the index in `requests`.
    results: BTreeMap<usize, Result<Reply, ApiError>>,
}

impl<R> Sequence<R> {
    fn observe_status(&mut self, index: usize, status: u16) {
        self.failed_requests.observe_status(self.first_index + index, self.requests[index].clone(), status);
    }

    fn insert_result(&mut self, index: usize, result: Result<Reply, ApiError>) {
        let result = result.map_err(|error| match error {
            // A limit applies before the journal is searched for what an earlier leader has stored.
            ApiError::Overloaded(_) if self.is_repeated => describe_interruption(),
            error => error,
        });
        if let Err(error) = &result {
            self.observe_status(index, error.get_status());
        }
        self.results.insert(index, result);
    }
}

fn describe_interruption() -> ApiError {
    ApiError::report_unknown_result("the leader changed during the batch")
}

impl<R: Requester> Leader<R> {
    pub(super) fn start_sequence(
        &mut self,
        context: &Context<impl UplinkNode>,
        first: SubmitRequest,
        Successors { requests, is_repeated, age, failed_requests }: Successors,
        requester: R,
    ) {
        let (requests, now_ns) = (Vec::from_iter([first].into_iter().chain(requests)), context.now.monotonic_ns);
        let arrival_ns = now_ns - age.as_nanos() as i64;
        let mut sequence = Sequence {
            requester,
            arrival_ns,
            hold_extension_ns: 0,
            is_repeated,
            requests,
            started_count: 0,
            first_index: failed_requests.get_end_index(),
            failed_requests,
            results: BTreeMap::new(),
        };
        if is_repeated {
            // P3: an earlier leader has rejected each absent command ahead of a stored one, which it must not follow now.
            let is_stored = |request: &SubmitRequest| self.is_id_stored(context, &request.spec.id, request.aircraft);
            match sequence.requests.iter().map(is_stored).collect::<Result<Vec<_>, _>>() {
                Ok(stored_flags) => {
                    let last_index = stored_flags.iter().rposition(|&is_stored| is_stored).unwrap_or(0);
                    for index in (0..last_index).filter(|&index| !stored_flags[index]) {
                        sequence.insert_result(index, Err(describe_interruption()));
                    }
                }
                Err(error) => return self.outputs.push_back(Output::Reply(sequence.requester, Err(error))),
            }
        }
        let key = self.sequences.last_key_value().map_or(0, |(key, _)| key + 1);
        self.sequences.insert(key, sequence);
        self.start_next_request(key, now_ns);
    }

    /// Yields the undecided submissions for the aircraft of `later` that arrived by `arrival_ns`, and do not follow it in a batch.
    pub(super) fn iter_earlier_submissions<'a>(
        &'a self,
        later: &'a SubmitRequest,
        arrival_ns: i64,
    ) -> impl Iterator<Item = &'a SubmitRequest> {
        let queued = self.admission.iter_queue(later.aircraft).filter_map(move |request| match request {
            Request { operation: Operation::Submit(submission), requester: Recipient::Client(_), attempt } => {
                (attempt.arrival_ns <= arrival_ns).then_some(submission)
            }
            _ => None,
        });
        let is_earlier = move |sequence: &&Sequence<R>| {
            sequence.requests[0].aircraft == later.aircraft && sequence.arrival_ns <= arrival_ns
        };
        queued.chain(self.sequences.values().filter(is_earlier).flat_map(|sequence| {
            let predecessors = sequence.requests.iter().take_while(|request| request.spec.id != later.spec.id);
            predecessors.skip(sequence.started_count - 1)
        }))
    }

    pub(super) fn has_withdrawn(&self, recipient: &Recipient<R>) -> bool {
        match recipient {
            Recipient::Client(requester) => requester.has_withdrawn(),
            Recipient::Sequence { key, .. } => self.sequences[key].requester.has_withdrawn(),
        }
    }

    pub(super) fn send_reply(&mut self, recipient: Recipient<R>, result: Result<Reply, ApiError>, now_ns: i64) {
        let (key, index) = match recipient {
            Recipient::Client(requester) => return self.outputs.push_back(Output::Reply(requester, result)),
            Recipient::Sequence { key, index } => (key, index),
        };
        let is_stored = result.is_ok();
        self.get_sequence(key).insert_result(index, result);
        self.release_successor(&recipient, is_stored, now_ns);
        self.finish_sequence(key);
    }

    /// Follows the end of a request's last hold. `is_stored` says that its row is in the journal or in a commit.
    pub(super) fn release_successor(&mut self, recipient: &Recipient<R>, is_stored: bool, now_ns: i64) {
        let &Recipient::Sequence { key, index } = recipient else { return };
        let sequence = self.get_sequence(key);
        if index + 1 == sequence.started_count {
            if is_stored {
                sequence.hold_extension_ns = (now_ns - sequence.arrival_ns).min(MAX_HOLD_EXTENSION_NS);
                sequence.observe_status(index, 200);
            }
            self.start_next_request(key, now_ns);
        }
    }

    fn get_sequence(&mut self, key: u64) -> &mut Sequence<R> {
        self.sequences.get_mut(&key).expect("a sequence stays until each of its requests has a result")
    }

    fn start_next_request(&mut self, key: u64, now_ns: i64) {
        loop {
            let sequence = self.get_sequence(key);
            let index = sequence.started_count;
            let Some(mut submission) = sequence.requests.get(index).cloned() else { return self.finish_sequence(key) };
            sequence.started_count += 1;
            if sequence.results.contains_key(&index) {
                continue;
            }
            submission.batch_order.overtaken_ids =
                sequence.failed_requests.list_overtaken_ids(sequence.first_index + index, &submission);
            let recipient = Recipient::Sequence { key, index };
            let mut request = Request::new(Operation::Submit(submission), recipient, sequence.arrival_ns);
            request.attempt.extend_hold(sequence.hold_extension_ns);
            match self.admit_request(&request, now_ns) {
                Ok(()) => return self.admission.push_arrival(request),
                Err(error) => self.get_sequence(key).insert_result(index, Err(error)),
            }
        }
    }

    /// Replies if the sequence still exists and has every result.
    fn finish_sequence(&mut self, key: u64) {
        let is_complete = |sequence: &Sequence<R>| sequence.results.len() == sequence.requests.len();
        if self.sequences.get(&key).is_some_and(is_complete)
            && let Some(Sequence { requester, results, .. }) = self.sequences.remove(&key)
        {
            self.outputs.push_back(Output::Reply(requester, Ok(Reply::Sequence(results.into_values().collect()))));
        }
    }
}
