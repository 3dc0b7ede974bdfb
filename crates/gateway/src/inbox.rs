//! The queue through which other threads reach the driver, with a descriptor that the driver can poll.

use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use gerrow_protocol::uplink::{AircraftStatus, Submission};
use gerrow_record::{CommandId, Process};
use rustix::event::{EventfdFlags, eventfd};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::api::{ApiError, Command};
use crate::journal::{Applied, CommandKeys, ValueEdit};

/// How long a search waits for a [`Recovery`], and how long after the start of an epoch an unread mark can prolong that.
pub const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);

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

#[derive(Clone, Serialize, Deserialize)]
pub struct TimedStatus {
    /// The aircraft's index in the gateway's range.
    pub index: usize,
    pub status: AircraftStatus,
    /// The monotonic time at which `status` was current, or an earlier one.
    pub time_ns: i64,
}

/// A datagram that a follower passes on between the leader and an aircraft.
#[derive(Serialize, Deserialize)]
pub enum Relay {
    ToAircraft { address: SocketAddr, datagram: Vec<u8> },
    ToLeader { datagram: Vec<u8> },
}

pub type ReplySender = oneshot::Sender<Result<Reply, ApiError>>;

pub struct Request {
    pub operation: Operation,
    pub reply: ReplySender,
}

/// One chain of commands.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Target {
    pub aircraft: u32,
    pub actuator: Process,
}

/// What only the leader can do. `aircraft` is in the gateway's range.
#[derive(Clone, Serialize, Deserialize)]
pub enum Operation {
    Submit {
        aircraft: u32,
        submission: Submission,
        operator: String,
        /// Whether the driver must refuse it if the replicas require a token.
        needs_token_check: bool,
    },
    Cancel {
        id: CommandId,
        operator: String,
    },
    /// Finds an ID whose row or outcome may still be fetched. With a `target`, it is reported as absent only with proof.
    Find {
        id: CommandId,
        target: Option<Target>,
    },
    Edit(ValueEdit),
    Waive {
        target: Target,
        operator: String,
    },
    Acknowledge {
        aircraft: u32,
        time_unix_us: u64,
        operator: String,
    },
    /// `None` stands for every aircraft, and a number outside the range for none.
    GetRecovery {
        aircraft: Option<u32>,
    },
}

/// How far a journal that may be stale has caught up from the aircraft.
#[derive(Default, Serialize, Deserialize)]
pub struct Recovery {
    /// An aircraft of which the journal may soon get commands or outcomes that clients have already seen.
    pub pending_aircraft: Option<u32>,
    /// The rows that are open, although their commands may have an outcome.
    pub unconfirmed_ids: CommandKeys,
}

impl Operation {
    /// Returns how long before its reception a submission was issued, if it says so.
    pub fn compute_age(&self) -> Option<Duration> {
        match *self {
            Self::Submit {
                submission: Submission { issued_at_ms: Some(issued_at_ms), received_at_ms, .. }, ..
            } => Some(Duration::from_millis(received_at_ms.saturating_sub(issued_at_ms))),
            _ => None,
        }
    }

    /// Makes a generated ID need the same proof as a typed one.
    pub fn mark_as_retry(&mut self) {
        if let Self::Submit { submission, .. } = self {
            submission.is_new_id = false;
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    /// The command after a commit that the request caused, which proves that the replica still led.
    Written(Command),
    /// The command as the replica holds it. A newer leader may have changed it.
    Found(Command),
    /// Whether the edit took effect.
    Edited(bool),
    Recovery(Recovery),
}

impl Reply {
    pub fn into_command(self) -> Command {
        match self {
            Self::Written(command) | Self::Found(command) => command,
            Self::Edited(_) | Self::Recovery(_) => {
                unreachable!("an operation on a command is answered with that command")
            }
        }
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
