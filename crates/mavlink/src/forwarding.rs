//! What a port and the leader exchange. Every request can be repeated, also at a new leader.

use std::hash::{Hash, Hasher};
use std::net::SocketAddr;

use gerrow_api::ApiError;
use gerrow_law::definition::ActionRole;
use gerrow_record::{CommandAction, CommandId, CommandState};
use serde::{Deserialize, Serialize};

use crate::addressing::Sender;
use crate::ids::{FrameId, Ticket};
use crate::mission_items::Waypoint;
use crate::request::Request;

/// An authentic `COMMAND_LONG` or `COMMAND_INT`, with what its port knows of the link.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommandFrame {
    pub(crate) id: FrameId,
    pub(crate) aircraft: u32,
    /// See [`PortSettings::other_receivers`](crate::PortSettings::other_receivers).
    pub(crate) other_receivers: Vec<u32>,
    pub(crate) address: SocketAddr,
    pub(crate) sender: Sender,
    /// The number of the `MAV_CMD`.
    pub(crate) command: u16,
    /// Covers all that a retransmission leaves unchanged.
    pub(crate) digest: u64,
    pub(crate) request: Result<Request, Reply>,
    pub(crate) sequence: u8,
    pub(crate) confirmation: u8,
    pub(crate) order: FrameOrder,
    /// When the kernel received it, on the replicas' common clock. The time to live starts here.
    pub(crate) arrival_unix_ms: u64,
    /// How long it waited in the socket.
    pub(crate) socket_delay_ns: i64,
    pub(crate) round_trip: RoundTrip,
}

impl CommandFrame {
    /// Returns whether [`LeaderRequest::Announce`] must precede its interpretation.
    pub fn has_other_receivers(&self) -> bool {
        !self.other_receivers.is_empty()
    }

    /// Returns whether either frame can be a retransmission of the other.
    pub(crate) fn has_equal_request(&self, other: &Self) -> bool {
        (self.sender, self.digest) == (other.sender, other.digest)
    }
}

impl Hash for CommandFrame {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.id.hash(hasher);
    }
}

/// A completed upload of a mission, or a `PARAM_SET`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SettingFrame {
    pub(crate) id: FrameId,
    pub(crate) aircraft: u32,
    pub(crate) address: SocketAddr,
    pub(crate) sender: Sender,
    pub(crate) order: FrameOrder,
    pub(crate) arrival_unix_ms: u64,
    pub(crate) change: SettingChange,
}

impl Hash for SettingFrame {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.id.hash(hasher);
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SettingChange {
    Route(Vec<Waypoint>),
    /// `index` is that of its field.
    Parameter {
        index: usize,
        number: f64,
    },
}

impl SettingChange {
    pub fn find_action(&self) -> Option<CommandAction> {
        CommandAction::find_by_role(if matches!(self, Self::Route(_)) {
            ActionRole::Route
        } else {
            ActionRole::Parameters
        })
    }
}

/// What is known of a frame's order among those of its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrameOrder {
    Signed {
        timestamp: u64,
    },
    /// Unsigned, and an earlier arrival has skipped its sequence number.
    Overtaken,
    Unknown,
}

/// Both bounds are 0 for a sender that has answered no `PING`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RoundTrip {
    pub min_ns: i64,
    pub max_ns: i64,
}

/// The values of `MAV_RESULT` that the adapter sends. `IN_PROGRESS` would crash MAVSDK's blocking calls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CommandResult {
    Accepted,
    TemporarilyRejected,
    Denied,
    Unsupported,
    Failed,
    UnsupportedFrame,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reply {
    /// `None` if the outcome is unknown: every failure result would tell the operator that it did not happen.
    pub result: Option<CommandResult>,
    pub text: String,
}

impl Reply {
    pub fn new(result: CommandResult, text: impl Into<String>) -> Self {
        Self { result: Some(result), text: text.into() }
    }

    /// Returns whether a repeat of the request would get no other result.
    pub fn is_final(&self) -> bool {
        self.result.is_some_and(|result| result != CommandResult::TemporarilyRejected)
    }

    pub fn report_unknown(cause: impl std::fmt::Display) -> Self {
        Self { result: None, text: format!("unknown: {cause}") }
    }
}

impl From<ApiError> for Reply {
    /// The result holds only if `error` is that of the frame's submission.
    fn from(error: ApiError) -> Self {
        match error {
            ApiError::Invalid(reason) | ApiError::Conflict(reason) => Self::new(CommandResult::Denied, reason),
            ApiError::Overloaded(reason) => Self::new(CommandResult::TemporarilyRejected, reason),
            error => Self::report_unknown(error),
        }
    }
}

/// The state of a command when its port stopped waiting for it.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub struct Outcome {
    pub id: CommandId,
    pub state: CommandState,
    pub reason: Option<String>,
}

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub enum LeaderRequest {
    /// Precedes `Interpret` for an aircraft that shares its system ID, so that the leader knows of all copies of a frame.
    Announce(CommandFrame),
    Interpret(CommandFrame),
    /// Follows [`LeaderResponse::Pending`], or an error in place of the response to `Interpret`.
    Conclude(CommandFrame, Result<Outcome, Reply>),
    ListTickets {
        aircraft: u32,
    },
    /// After [`LeaderResponse::Pending`], the port itself interprets the outcome. It repeats the request while the reply
    /// is not final.
    ChangeSetting(SettingFrame),
}

impl LeaderRequest {
    /// Returns the action of the command that this request may submit.
    pub fn find_submitted_action(&self) -> Option<CommandAction> {
        match self {
            Self::Interpret(CommandFrame { request: Ok(request), .. }) => Some(request.get_action()),
            Self::ChangeSetting(frame) => frame.change.find_action(),
            _ => None,
        }
    }

    pub fn get_aircraft(&self) -> u32 {
        match self {
            Self::Announce(frame) | Self::Interpret(frame) | Self::Conclude(frame, _) => frame.aircraft,
            Self::ListTickets { aircraft } | Self::ChangeSetting(SettingFrame { aircraft, .. }) => *aircraft,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LeaderResponse {
    /// The frame stands for this command. The port waits for its outcome in a journal that is proven current.
    Pending(CommandId),
    /// `tickets` are current, and are published before the reply.
    Finished { reply: Option<Reply>, tickets: Vec<(CommandAction, Ticket)> },
    /// The frame's signature timestamp had to exceed this one.
    StaleTimestamp(u64),
}

impl LeaderResponse {
    /// For a frame whose request is answered through another frame.
    pub(crate) const IGNORED: Self = Self::Finished { reply: None, tickets: Vec::new() };

    pub fn has_tickets(&self) -> bool {
        matches!(self, Self::Finished { tickets, .. } if !tickets.is_empty())
    }
}

impl From<ApiError> for LeaderResponse {
    /// For a request that no leader has answered.
    fn from(error: ApiError) -> Self {
        Self::Finished { reply: Some(Reply::report_unknown(error)), tickets: Vec::new() }
    }
}
