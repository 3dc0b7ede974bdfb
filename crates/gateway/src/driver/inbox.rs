//! The queue through which other threads reach the driver, with a descriptor that the driver can poll.

use std::os::fd::OwnedFd;
use std::sync::{Arc, mpsc};

use gerrow_record::{CommandId, CommandSpec};
use rustix::event::{EventfdFlags, eventfd};
use tokio::sync::oneshot;

use super::commit::CommitResult;
use crate::api::{ApiError, Command};

pub enum Input {
    Request(Request),
    Commit(CommitResult),
}

/// `aircraft` is in the gateway's range.
pub struct Request {
    pub aircraft: u32,
    pub id: CommandId,
    pub operation: Operation,
    pub reply: oneshot::Sender<Result<Command, ApiError>>,
}

pub enum Operation {
    Submit {
        order: CommandSpec,
        ttl_ms: u32,
        /// The part of `ttl_ms` that has passed in the hold of a starting gateway.
        held_ms: u32,
        operator: String,
    },
    Cancel {
        operator: String,
    },
    /// Reply with the stored command.
    Read,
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
