//! The queue through which other threads reach the driver, with a descriptor that the driver can poll.

use std::net::{SocketAddr, SocketAddrV4};
use std::os::fd::OwnedFd;
use std::sync::{Arc, mpsc};

use gerrow_api::ApiError;
use gerrow_gateway_core::operation::{Operation, Reply};
use gerrow_gateway_core::status_table::TimedStatus;
use rustix::event::{EventfdFlags, eventfd};
use serde::{Deserialize, Serialize};
use tokio::sync::{SetOnce, oneshot};
use tokio::time::Instant;

use crate::Applied;

pub enum Input {
    /// It is dropped unanswered unless this replica leads `term` until the answer.
    Request {
        term: u64,
        request: Request,
    },
    /// The term that this replica leads from now on, if any.
    Leadership(Option<u64>),
    Applied(Applied),
    /// The journal may have been replaced with the leader's.
    Reloaded,
    /// From the leader.
    Statuses(Vec<TimedStatus>),
    /// From the replica with the index `sender`.
    Relay {
        sender: usize,
        relay: Relay,
    },
    /// Why the journal can't be written, or `None` when it can again.
    WriteFailure(Option<String>),
    /// The gateway stops if this shows damage.
    ReadFailure(anyhow::Error),
}

/// A datagram that a follower passes on between the leader and an aircraft.
#[derive(Serialize, Deserialize)]
pub enum Relay {
    ToAircraft { address: SocketAddr, datagram: Vec<u8> },
    ToLeader { source: SocketAddrV4, datagram: Vec<u8> },
    MissedHeartbeat { datagram: Vec<u8> },
}

pub type ReplySender = oneshot::Sender<Result<Reply, ApiError>>;

pub struct Request {
    pub operation: Operation,
    pub reply: ReplySender,
    pub withdrawal: Withdrawal,
}

/// Says that a client has closed its sending side. It may have gone, or may still wait for the reply.
#[derive(Clone, Default)]
pub struct Withdrawal(Arc<SetOnce<Instant>>);

impl Withdrawal {
    pub fn set_flag(&self) {
        let _ = self.0.set(Instant::now());
    }

    pub fn is_set(&self) -> bool {
        self.0.initialized()
    }

    pub fn is_set_before(&self, time: Instant) -> bool {
        self.0.get().is_some_and(|&set_time| set_time < time)
    }

    pub async fn wait_for_flag(&self) {
        self.0.wait().await;
    }

    /// The reply to a submission that was held before the leader got it.
    pub fn describe_refusal() -> ApiError {
        ApiError::Unavailable(
            "nothing was stored: the client closed its side of the connection while the request was held".into(),
        )
    }
}

#[derive(Clone)]
pub struct InboxSender {
    queue: mpsc::Sender<Input>,
    event_descriptor: Arc<OwnedFd>,
}

pub struct Inbox {
    pub queue: mpsc::Receiver<Input>,
    /// Readable after each input, until [`Self::clear_readiness`].
    pub event_descriptor: Arc<OwnedFd>,
}

/// The queue needs no bound: each connection has one request in it at most, and each aircraft has a rate limit.
pub fn create_inbox() -> std::io::Result<(InboxSender, Inbox)> {
    let event_descriptor = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
    let (sender, receiver) = mpsc::channel();
    let sender = InboxSender { queue: sender, event_descriptor: event_descriptor.clone() };
    Ok((sender, Inbox { queue: receiver, event_descriptor }))
}

impl InboxSender {
    /// Drops `input` if the driver has stopped.
    pub fn send_input(&self, input: Input) {
        if self.queue.send(input).is_ok() {
            let _ = rustix::io::write(&self.event_descriptor, &1u64.to_ne_bytes());
        }
    }
}

impl Inbox {
    pub fn clear_readiness(&self) {
        let _ = rustix::io::read(&self.event_descriptor, &mut [0; 8]);
    }
}
