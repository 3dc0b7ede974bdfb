//! Keeps the [`CallLog`]s of one aircraft in the journal. What has queued up for one sender shares a commit.

use std::collections::BTreeMap;
use std::time::{Duration, Instant, SystemTime};

use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;

use super::attempts::fetch_earlier_timestamps;
use super::calls::{CallLog, Claim, Frame, MAX_FRAME_COUNT, RETENTION, Reception, Verdict, is_within};
use super::socket::read_common_time;
use super::transactions::Caller;
use crate::Gateway;
use crate::api::ApiError;

/// A claim's lease is this, and twice the duration of the previous commit.
const MIN_LEASE: Duration = Duration::from_millis(100);

pub type PendingVerdict = oneshot::Receiver<Result<Verdict, ApiError>>;

enum Operation {
    Add(Box<Reception>, oneshot::Sender<Result<Verdict, ApiError>>),
    /// The reply is the end of the lease.
    Claim(Claim, oneshot::Sender<Result<Option<Instant>, ApiError>>),
}

/// The queue needs no bound: each of the port's transactions has one operation in it at most.
#[derive(Clone)]
pub struct CallStore(UnboundedSender<(String, Operation)>);

impl CallStore {
    /// Stores with different names share no value, so a flood in one delays no commit of another.
    pub fn start_task(gateway: Gateway, aircraft: u32, name: &str) -> Self {
        let (sender, receiver) = unbounded_channel();
        let key_prefix = format!("mavlink/calls-v1/{aircraft}/{name}");
        let writer = Writer {
            gateway,
            aircraft,
            key_prefix,
            lease: MIN_LEASE,
            earlier_timestamps: None,
            unstored_frames: Vec::new(),
        };
        tokio::spawn(writer.perform_operations(receiver));
        Self(sender)
    }

    pub fn add_frame(&self, caller: Caller, reception: Reception) -> PendingVerdict {
        let (reply, verdict) = oneshot::channel();
        let _ = self.0.send((caller.format_sender(), Operation::Add(Box::new(reception), reply)));
        verdict
    }

    /// Returns the end of the lease, or `None` if the claim is refused. See [`CallLog::claim_acknowledgement`].
    pub async fn claim_acknowledgement(&self, caller: Caller, claim: Claim) -> Result<Option<Instant>, ApiError> {
        let (reply, result) = oneshot::channel();
        let _ = self.0.send((caller.format_sender(), Operation::Claim(claim, reply)));
        result.await.unwrap_or(Ok(None))
    }
}

struct Writer {
    gateway: Gateway,
    aircraft: u32,
    key_prefix: String,
    lease: Duration,
    /// By sender. They are read with the first signed frame.
    earlier_timestamps: Option<BTreeMap<String, u64>>,
    /// The first frame of each call that the journal could not store, with its sender.
    unstored_frames: Vec<(String, Frame)>,
}

impl Writer {
    async fn perform_operations(mut self, mut receiver: UnboundedReceiver<(String, Operation)>) {
        let mut queued = Vec::new();
        // A larger batch would evict its own frames, and then not recognize its own result.
        while receiver.recv_many(&mut queued, MAX_FRAME_COUNT).await > 0 {
            while let Some((sender, _)) = queued.first() {
                let sender = sender.clone();
                let batch = queued.extract_if(.., |(other, _)| *other == sender).map(|(_, operation)| operation);
                self.perform_batch(&sender, batch.collect()).await;
            }
        }
    }

    async fn perform_batch(&mut self, sender: &str, batch: Vec<Operation>) {
        let (mut receptions, mut verdict_replies, mut claims) = (Vec::new(), Vec::new(), Vec::new());
        for operation in batch {
            match operation {
                Operation::Add(reception, reply) => {
                    receptions
                        .push(Reception { issue_time: self.find_issue_time(sender, &reception.frame), ..*reception });
                    verdict_replies.push(reply);
                }
                Operation::Claim(claim, reply) => claims.push((claim, reply)),
            }
        }
        let claimed_frames: Vec<_> = claims.iter().map(|&(claim, _)| claim).collect();
        let result = self.update_log(sender, &receptions, &claimed_frames).await;
        for (index, (Reception { frame, issue_time, .. }, reply)) in
            receptions.into_iter().zip(verdict_replies).enumerate()
        {
            self.unstored_frames.retain(|(other, first)| (other.as_str(), first.digest) != (sender, frame.digest));
            if result.is_err() {
                self.unstored_frames.insert(0, (sender.to_owned(), Frame { arrival_time: issue_time, ..frame }));
                self.unstored_frames.truncate(MAX_FRAME_COUNT);
            }
            let _ = reply.send(result.as_ref().map(|(verdicts, _)| verdicts[index]).map_err(Clone::clone));
        }
        for (index, (_, reply)) in claims.into_iter().enumerate() {
            let _ = reply.send(result.as_ref().map(|(_, grants)| grants[index]).map_err(Clone::clone));
        }
    }

    /// A retransmission must not undo a setpoint that was issued after its first frame.
    fn find_issue_time(&self, sender: &str, frame: &Frame) -> SystemTime {
        let is_original = |(other, first): &&(String, Frame)| {
            (other.as_str(), first.digest) == (sender, frame.digest)
                && frame.confirmation > 0
                && is_within(first.arrival_time, frame.arrival_time, RETENTION)
        };
        self.unstored_frames.iter().find(is_original).map_or(frame.arrival_time, |(_, first)| first.arrival_time)
    }

    /// Returns the verdict on each of `receptions`, and the result of the claim for each of `claimed_frames`.
    async fn update_log(
        &mut self,
        sender: &str,
        receptions: &[Reception],
        claimed_frames: &[Claim],
    ) -> Result<(Vec<Verdict>, Vec<Option<Instant>>), ApiError> {
        if self.earlier_timestamps.is_none() && receptions.iter().any(|frame| frame.signature_timestamp.is_some()) {
            self.earlier_timestamps = Some(fetch_earlier_timestamps(&self.gateway, self.aircraft).await?);
        }
        let earlier_timestamp = self.earlier_timestamps.as_ref().and_then(|timestamps| timestamps.get(sender).copied());
        let (mut results, mut start_time, lease) = (Default::default(), Instant::now(), self.lease);
        let update = |stored: Option<CallLog>| {
            start_time = Instant::now();
            let (mut log, now) = (stored.unwrap_or_default(), read_common_time());
            log.signature_timestamp = log.signature_timestamp.max(earlier_timestamp.unwrap_or(0));
            // Frames go first, since they may show that the sender no longer waits for an acknowledgement.
            let verdicts = receptions.iter().map(|reception| log.add_frame(reception, now)).collect();
            let claim = |claim| log.claim_acknowledgement(claim, now, lease).then_some(start_time + lease);
            results = (verdicts, claimed_frames.iter().map(claim).collect());
            Ok(log)
        };
        let result = self.gateway.update_value(&format!("{}/{sender}", self.key_prefix), update).await;
        // An update that changes nothing has no commit, so the estimate falls only gradually.
        self.lease = (MIN_LEASE + 2 * start_time.elapsed()).max(lease * 3 / 4);
        // The frames may repeat a call that has executed, so no error may become a rejection.
        result.map(|_| results).map_err(|error| ApiError::Unavailable(error.to_string()))
    }
}
