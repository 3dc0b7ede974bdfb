//! What any replica can ask of the leader, and the leader's replies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use gerrow_api::{ApiError, Command, CommandKeys};
use gerrow_law::{SettingValues, TableContent};
use gerrow_mavlink::{LeaderRequest, LeaderResponse};
use gerrow_record::{CommandAction, CommandId, CommandSpec, Process};
use gerrow_uplink::{JournalId, is_replacement};
use serde::{Deserialize, Deserializer, Serialize};

use crate::journal::ValueEdit;

/// One chain of commands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Target {
    pub aircraft: u32,
    pub actuator: Process,
}

impl From<&Command> for Target {
    fn from(command: &Command) -> Self {
        Self { aircraft: command.aircraft, actuator: command.action.get_actuator() }
    }
}

/// What happens to a submission while its aircraft's queue is full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SlotPolicy {
    Wait,
    /// For a caller that submits one command at a time, where a wait would delay a later protective command.
    Reject,
}

/// The interface through which a submission has arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Interface {
    Http,
    Mavlink,
}

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub struct SubmitRequest {
    pub aircraft: u32,
    pub spec: CommandSpec,
    /// The rows whose digest `spec` has.
    pub table: Option<TableContent>,
    pub ttl_ms: u32,
    /// The Unix time of the client's first attempt, if the client gave it.
    pub issued_at_ms: Option<u64>,
    /// The Unix time at which the request reached a replica.
    pub received_at_ms: u64,
    pub operator: String,
    pub slot_policy: SlotPolicy,
    pub interface: Interface,
    pub batch_order: Box<BatchOrder>,
    /// With these, the reply is a [`Reply::Sequence`]. A leader of an earlier build ignores them.
    #[serde(deserialize_with = "deserialize_appended_field")]
    pub successors: Option<Box<Successors>>,
    /// The journal ID that the client had read before it first sent this ID. It proves the ID new, as its prefix would.
    #[serde(deserialize_with = "deserialize_appended_field")]
    pub generated_under: Option<JournalId>,
}

/// A submission is the end of its message between replicas, so the message of an earlier build ends before such a field.
fn deserialize_appended_field<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    Ok(Option::deserialize(deserializer).unwrap_or_default())
}

/// The next commands of a submission's batch and aircraft.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub struct Successors {
    pub requests: Vec<SubmitRequest>,
    /// Whether an earlier leader may have performed some of them.
    pub is_repeated: bool,
    /// The time since the batch's arrival, from which its holds count.
    pub age: Duration,
    /// Those of the batch's earlier sequences.
    pub failed_requests: FailedRequests,
}

/// How many [`BatchOrder::overtaken_ids`] a request has at most, and the journal keeps for each aircraft and action.
pub const MAX_OVERTAKEN_IDS: usize = 256;

/// What the other commands of its batch and aircraft mean for a submission.
#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub struct BatchOrder {
    /// It is accepted only after all of these. Only a follower of an earlier build sends any.
    pub predecessor_ids: Vec<CommandId>,
    /// The last later one that replaces it, and has the same issue time. If that is stored, this request is a late retry.
    pub replacement_id: Option<CommandId>,
    /// The earlier ones that got 429 or 503, and that it replaces. After its acceptance their retries are refused.
    pub overtaken_ids: Vec<CommandId>,
    /// The chain of a later protective one, and how long this request may still delay that by a hold.
    pub protective_waiter: Option<(Target, Duration)>,
}

impl SubmitRequest {
    /// Returns the reply to a request of whose [`BatchOrder::predecessor_ids`] one is not accepted. The caller submits it again later.
    pub fn describe_missing_predecessor() -> ApiError {
        ApiError::Unavailable("nothing was stored: an earlier command of its batch has not been accepted".into())
    }

    pub fn get_target(&self) -> Target {
        Target { aircraft: self.aircraft, actuator: self.spec.action.get_actuator() }
    }
}

#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
struct FailedRequest {
    id: CommandId,
    action: CommandAction,
    issued_at_ms: Option<u64>,
}

/// One aircraft's requests that got 429 or 503, by their index in the batch.
#[derive(Clone, Debug, Default, Hash, Serialize, Deserialize)]
pub struct FailedRequests(BTreeMap<usize, FailedRequest>);

impl FailedRequests {
    /// Yields the earlier ones that `request`, at `index`, replaces.
    fn iter_overtaken(&self, index: usize, request: &SubmitRequest) -> impl Iterator<Item = (&usize, &FailedRequest)> {
        let later = (request.spec.action, request.issued_at_ms);
        self.0
            .range(..index)
            .filter(move |(_, earlier)| is_replaced_in_batch((earlier.action, earlier.issued_at_ms), later))
    }

    pub fn list_overtaken_ids(&self, index: usize, request: &SubmitRequest) -> Vec<CommandId> {
        self.iter_overtaken(index, request).take(MAX_OVERTAKEN_IDS).map(|(_, earlier)| earlier.id.clone()).collect()
    }

    /// Returns those that [`Self::list_overtaken_ids`] names for any of `requests`, which follow all of them.
    pub fn select_overtaken<'a>(&self, requests: impl Iterator<Item = &'a SubmitRequest>) -> Self {
        let overtaken = requests.flat_map(|request| self.iter_overtaken(usize::MAX, request).take(MAX_OVERTAKEN_IDS));
        let indexes = BTreeSet::from_iter(overtaken.map(|(&index, _)| index));
        Self(indexes.into_iter().map(|index| (index, self.0[&index].clone())).collect())
    }

    /// Returns an index after all of them.
    pub fn get_end_index(&self) -> usize {
        self.0.last_key_value().map_or(0, |(index, _)| index + 1)
    }

    pub fn observe_status(&mut self, index: usize, request: SubmitRequest, status: u16) {
        match status {
            429 | 503 => {
                let CommandSpec { id, action, .. } = request.spec;
                self.0.insert(index, FailedRequest { id, action, issued_at_ms: request.issued_at_ms });
            }
            // It has stored their IDs, now or in an earlier attempt. A fuel cut may instead be an unrelated retry.
            200 if request.spec.action.is_repeatable() => {
                for overtaken_index in Vec::from_iter(self.iter_overtaken(index, &request).map(|(&index, _)| index)) {
                    self.0.remove(&overtaken_index);
                }
            }
            _ => {}
        }
    }
}

/// Each argument is a command's action and issue time. The uplink orders setpoints of different issue times by itself, and
/// undated ones may be unrelated.
pub(crate) fn is_replaced_in_batch(earlier: (CommandAction, Option<u64>), later: (CommandAction, Option<u64>)) -> bool {
    let is_same_issue = later.1.is_some() && later.1 == earlier.1;
    later.0.supersedes(earlier.0) || is_same_issue && is_replacement(later.0, earlier.0)
}

/// What only the leader can do. The caller has checked the operator's rights.
#[derive(Clone, Debug, Hash, Serialize, Deserialize)]
pub enum Operation {
    Submit(SubmitRequest),
    Cancel {
        id: CommandId,
        target: Target,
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
    Mavlink(Box<LeaderRequest>),
    /// JSON for the coordinator of changes, which runs beside the core.
    Change(String),
    GetSettings {
        aircraft: u32,
    },
}

impl Operation {
    /// Returns the action of the command that it may submit.
    pub fn find_submitted_action(&self) -> Option<CommandAction> {
        match self {
            Self::Submit(request) => Some(request.spec.action),
            Self::Mavlink(request) => request.find_submitted_action(),
            _ => None,
        }
    }

    /// Returns the chain that it is about.
    pub fn get_target(&self) -> Option<Target> {
        match self {
            Self::Submit(request) => Some(request.get_target()),
            Self::Cancel { target, .. } | Self::Waive { target, .. } => Some(*target),
            Self::Find { target, .. } => *target,
            Self::Mavlink(request) => Some(Target {
                aircraft: request.get_aircraft(),
                actuator: request.find_submitted_action()?.get_actuator(),
            }),
            Self::Edit(_)
            | Self::Acknowledge { .. }
            | Self::GetRecovery { .. }
            | Self::Change(_)
            | Self::GetSettings { .. } => None,
        }
    }
}

/// How far a journal that may be stale has caught up from the aircraft.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecoveryStatus {
    pub journal_id: JournalId,
    /// An aircraft of which the journal may soon get commands or outcomes that clients have already seen.
    pub pending_aircraft: Option<u32>,
    /// The aircraft of which it may lack any, in ascending order.
    pub incomplete_aircraft: Vec<u32>,
    /// The rows that are open, although their commands may have an outcome.
    pub unconfirmed_ids: CommandKeys,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// The command after a commit that the request caused, which proves that the replica still led.
    Written(Command),
    /// The command as the replica holds it. A newer leader may have changed it.
    Found(Command),
    /// Whether the edit took effect.
    Edited(bool),
    Recovery(RecoveryStatus),
    Mavlink(LeaderResponse),
    /// JSON.
    Change(String),
    Settings(SettingValues),
    /// The results of a submission and of its [`Successors`].
    Sequence(Vec<Result<Reply, ApiError>>),
}

impl Reply {
    pub fn into_command(self) -> Command {
        match self {
            Self::Written(command) | Self::Found(command) => command,
            _ => unreachable!("an operation on a command is answered with that command"),
        }
    }
}
