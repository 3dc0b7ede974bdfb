//! What the coordinator keeps in its gateway's journal.

use std::collections::{BTreeMap, BTreeSet};

use gerrow_api::changes::{HostRole, HostState};
use gerrow_configuration::{Configuration, GatewayReplicas, HostIdentity, Release, Revocations};
use gerrow_record::{ProcessSet, TailNumber, TailNumbers};
use serde::{Deserialize, Serialize};

/// Stored values, or those of one atomic write. An absent one has not changed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Records {
    pub inventory: Option<Inventory>,
    pub history: Option<History>,
    pub configurations: BTreeMap<u32, Configuration>,
    pub queues: BTreeMap<u32, TaskQueue>,
}

impl Records {
    pub fn merge_write(&mut self, write: Self) {
        self.inventory = write.inventory.or(self.inventory.take());
        self.history = write.history.or(self.history.take());
        self.configurations.extend(write.configurations);
        self.queues.extend(write.queues);
    }
}

/// The fleet that the accepted changes lead to.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// The number of accepted changes.
    pub revision: u64,
    /// By host index. A removed host stays, so that its index is never reused.
    pub hosts: BTreeMap<usize, Host>,
    /// Of all gateways, the retired ones included. The last gateway gets the added ones.
    pub aircraft_count: u32,
    pub retired_aircraft: BTreeSet<u32>,
    /// Those of `retired_aircraft` whose last commands the journal may lack: it had a gap, or only a host has reported the
    /// retirement.
    #[serde(default)]
    pub unrecovered_aircraft: BTreeSet<u32>,
    /// The gateway of each aircraft that this gateway has gained or given away.
    pub gateway_indexes: BTreeMap<u32, usize>,
    /// The number of gateways among which `gerrow apply` has divided the aircraft. `None` for that of the base layout.
    pub gateway_count: Option<usize>,
    /// By gateway index, for those that differ from the base layout.
    pub gateway_replicas: BTreeMap<usize, GatewayReplicas>,
    /// `None` until an aircraft has had one.
    pub tail_numbers: Option<TailNumbers>,
    /// Those of the fleet file with which a single gateway has last started.
    #[serde(default)]
    pub file_tail_numbers: TailNumbers,
    /// The entries of `tail_numbers` before each change of them.
    #[serde(default)]
    pub former_tail_numbers: BTreeSet<(u32, TailNumber)>,
    /// See [`Revocations`] for these two.
    #[serde(default)]
    pub tail_number_removal_count: u64,
    #[serde(default)]
    pub cancellation_count: u64,
    /// Whether a start has dropped one of `tail_numbers` since the last `gerrow apply`, which then counts as its removal.
    #[serde(default)]
    pub has_dropped_tail_numbers: bool,
    /// The coordinator's `min_version` at that `gerrow apply`. Each earlier epoch's `tail_number_removal_count` is lower.
    #[serde(default)]
    pub tail_numbers_version: u64,
}

impl Inventory {
    pub(crate) fn drop_disputed_tail_numbers(&mut self, file: &TailNumbers) {
        let undisputed = self.tail_numbers.as_ref().map(|stored| stored.select_undisputed(file));
        self.has_dropped_tail_numbers |= undisputed != self.tail_numbers;
        self.tail_numbers = undisputed;
    }

    pub(crate) fn collect_revocations(&self) -> Revocations {
        let removed = self.hosts.iter().filter(|(_, host)| host.state == HostState::Removed);
        Revocations {
            removed_host_indexes: removed.map(|(&index, _)| index).collect(),
            tail_number_removal_count: self.tail_number_removal_count,
            cancellation_count: self.cancellation_count,
        }
    }

    /// Returns the entries of a fleet file that no change has replaced. Only those can be newer than the journal.
    pub fn select_unreplaced(&self, file: &TailNumbers) -> TailNumbers {
        let entries = file.iter_entries().map(|(aircraft, tail_number)| (aircraft, tail_number.clone()));
        let unreplaced = BTreeMap::from_iter(entries.filter(|entry| !self.former_tail_numbers.contains(entry)));
        unreplaced.try_into().expect("a subset has no duplicates")
    }

    /// Ignores removed hosts, whose names may be used again.
    pub fn find_host(&self, name: &str) -> Option<&Host> {
        self.hosts
            .values()
            .find(|host| host.state != HostState::Removed && host.identity.name.eq_ignore_ascii_case(name))
    }

    pub fn is_active(&self, host_index: usize) -> bool {
        self.hosts.get(&host_index).is_some_and(|host| host.state == HostState::Active)
    }

    pub(crate) fn get_name(&self, host_index: usize) -> &str {
        self.hosts.get(&host_index).map_or("?", |host| &host.identity.name)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    pub identity: HostIdentity,
    pub role: HostRole,
    pub state: HostState,
}

impl Host {
    pub fn new(identity: HostIdentity, role: HostRole) -> Self {
        Self { identity, role, state: HostState::Active }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// Oldest first.
    pub changes: Vec<ChangeRecord>,
    pub moved_process_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeRecord {
    /// The inventory's revision after the change.
    pub revision: u64,
    pub id: String,
    pub description: String,
    pub operator: String,
    pub aircraft_count: u32,
    pub moved_process_count: u64,
    pub is_cancelled: bool,
    pub failure: Option<String>,
}

/// The unfinished work on one aircraft.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskQueue {
    pub tasks: Vec<Task>,
    /// The step that made the stored configuration, until it has ended.
    pub open_step: Option<OpenStep>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Task {
    /// That of its [`ChangeRecord`], or `None` for an automatic move.
    pub revision: Option<u64>,
    pub goal: Goal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Goal {
    Move(Move),
    /// The processes accept no keys of an epoch below `key_epoch`.
    RotateKeys {
        key_epoch: u8,
    },
    /// The configuration names this gateway, with its current replicas.
    FollowGateway,
    /// Each replica of this gateway is healthy. It takes no step.
    AwaitReplicas,
    /// The other gateway has installed a configuration of its own.
    Transfer {
        gateway_index: usize,
    },
    /// The configuration has the secret and the number of lanes of the key files. No host runs the aircraft until then.
    FollowKeyFiles,
    /// The configuration has the inventory's [`Revocations`]. Every other step stores them too.
    FollowRevocations,
    /// Each lane has a replica of the devices.
    SpreadReplicas,
    Add,
    Retire,
    Deploy(DeploymentGoal),
    Park {
        is_parked: bool,
    },
}

impl Goal {
    /// Returns whether its step needs only most of the aircraft's hosts, and no healthy process.
    pub fn needs_only_majority(self) -> bool {
        matches!(self, Self::FollowKeyFiles | Self::FollowRevocations)
    }
}

/// The goal that every onboard process runs `release`. See [`gerrow_api::changes::Deployment`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeploymentGoal {
    pub release: Option<Release>,
    pub observation_ms: u32,
    pub may_interrupt: bool,
    /// Whether it replaces a goal whose change has failed.
    pub is_reversal: bool,
}

impl DeploymentGoal {
    pub fn create_reversal(release: Option<Release>) -> Self {
        Self { release, observation_ms: 1000, may_interrupt: true, is_reversal: true }
    }
}

/// The goal that `source` runs none of `processes`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub processes: ProcessSet,
    pub source: usize,
    pub target: usize,
    pub cause: MoveCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MoveCause {
    /// The devices' replicas move too, and another host can replace the target.
    Drain,
    /// The replicas move too.
    Balance,
    /// Off a slow host.
    Automatic,
    /// As `Automatic`, and the replicas move too.
    DeadHost,
    /// The processes did not start on `source`. Another host can replace the target.
    Rollback,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenStep {
    pub task: Task,
    /// The processes that have restarted or have new keys.
    pub changed: ProcessSet,
    /// The host to which `changed` has moved, or on which it has restarted.
    pub target: Option<usize>,
}
