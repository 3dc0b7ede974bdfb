//! Changes of a fleet that flies.

use std::collections::{BTreeMap, BTreeSet};

use gerrow_record::{Process, TailNumbers};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangeRequest {
    /// 1 to 64 ASCII letters, digits and hyphens, chosen by the client. The same ID and change again return the same change.
    #[schema(pattern = "^[A-Za-z0-9-]{1,64}$")]
    pub id: String,
    pub change: FleetChange,
    /// The `revision` of a plan. The change is refused if another has been accepted since.
    #[serde(default)]
    pub revision: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum FleetChange {
    /// Moves the host's processes to other hosts, and gives it no new ones.
    Drain {
        host: String,
    },
    /// Gives a drained host its share again.
    Undrain {
        host: String,
    },
    RotateKeys,
    /// Adds the aircraft with the next number.
    AddAircraft,
    RetireAircraft {
        aircraft: u32,
    },
    /// Gives the aircraft, with its commands and events, to the gateway with this index.
    TransferAircraft {
        aircraft: u32,
        gateway: u32,
    },
    Apply(Box<DesiredFleet>),
    Deploy(Box<Deployment>),
    /// A change may interrupt the outputs of a parked aircraft. Its processes run, and it takes commands.
    Park {
        aircraft: u32,
        is_parked: bool,
    },
}

/// Restarts onboard processes with another executable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Deployment {
    pub target: DeploymentTarget,
    /// Empty for all. A change of the law must name exactly one.
    pub aircraft: Vec<u32>,
    /// How long the processes of one host must stay healthy before those of the aircraft's next host restart.
    #[schema(maximum = 3_600_000)]
    pub observation_ms: u32,
    /// Whether the outputs of an aircraft that is not parked may be interrupted.
    pub may_interrupt: bool,
}

/// Each `file_hash` is the BLAKE3 hash of an executable, in hexadecimal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum DeploymentTarget {
    Release {
        #[schema(pattern = "^[0-9a-f]{64}$")]
        file_hash: String,
        build: BuildDescription,
    },
    /// For each aircraft that runs this release, the one that it had before.
    Predecessor {
        #[schema(pattern = "^[0-9a-f]{64}$")]
        file_hash: String,
    },
    /// The executables of the hosts' supervisors.
    HostExecutables,
}

/// The output of `gerrow describe-build`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BuildDescription {
    /// The law's name and version.
    pub law: String,
    pub law_hash: u32,
    /// Only builds with the same value can fly together.
    pub interface_hash: String,
}

/// The contents of a fleet file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DesiredFleet {
    /// The retired ones included.
    pub aircraft_count: u32,
    pub retired_aircraft: Vec<u32>,
    /// Otherwise an aircraft must be parked before it is retired.
    #[serde(default)]
    pub may_retire_in_flight: bool,
    #[schema(value_type = BTreeMap<String, String>)]
    pub tail_numbers: TailNumbers,
    pub hosts: Vec<DesiredHost>,
    /// The names of the hosts of each gateway's replicas.
    pub gateways: Vec<Vec<String>>,
    /// The keys that can't change in flight, each with its value as text.
    pub fixed_settings: BTreeMap<String, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DesiredHost {
    pub name: String,
    pub role: HostRole,
}

/// Whether the fleet file lists a host in `hosts`, `gateway_hosts` or `airframe_hosts`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostRole {
    Onboard,
    Gateway,
    Airframe,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostState {
    Active,
    Drained,
    Removed,
}

/// What a change would do to this gateway's aircraft.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ChangePlan {
    /// The number of changes that this gateway has accepted.
    pub revision: u64,
    /// What changes besides the steps, such as "add host fc6".
    pub edits: Vec<String>,
    pub steps: Vec<PlannedStep>,
    /// What stays on a drained host, such as "airframe of aircraft 3".
    pub pinned: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PlannedStep {
    pub aircraft: u32,
    pub kind: StepKind,
    /// The processes that move. The devices' replicas on their host follow them.
    #[schema(value_type = Vec<String>)]
    pub processes: Vec<Process>,
    pub source: Option<String>,
    pub target: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StepKind {
    Move,
    RotateKeys,
    AddAircraft,
    RetireAircraft,
    Deploy,
    ChangeLaw,
    Park,
    Unpark,
    TransferAircraft,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ChangeProgress {
    pub id: String,
    pub description: String,
    pub operator: String,
    pub state: ChangeState,
    /// The aircraft that the change concerns.
    pub aircraft_count: u32,
    pub remaining_aircraft_count: u32,
    pub moved_process_count: u64,
    /// The first 20 aircraft that can't go on, each with the cause.
    pub waits: Vec<String>,
    /// Why a deployment is reversed on the aircraft that have not finished it.
    pub failure: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ChangeState {
    Completed,
    Cancelled,
    Failed,
    Running,
}

/// The fleet's hosts and changes, as far as they concern this gateway's aircraft.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct FleetOverview {
    pub revision: u64,
    pub hosts: Vec<HostOverview>,
    pub retired_aircraft: BTreeSet<u32>,
    pub parked_aircraft: BTreeSet<u32>,
    /// By the hash of a deployed executable, the aircraft that run it in any process.
    pub releases: BTreeMap<String, BTreeSet<u32>>,
    /// The running changes and the last 100 others, oldest first.
    pub changes: Vec<ChangeProgress>,
    /// Since the fleet's first start, automatic moves included.
    pub moved_process_count: u64,
    /// The last 100 that the gateway's current leader has begun, oldest first.
    pub automatic_moves: Vec<AutomaticMove>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AutomaticMove {
    pub aircraft: u32,
    /// Empty if only the devices' replicas move.
    #[schema(value_type = Vec<String>)]
    pub processes: Vec<Process>,
    pub source: String,
    pub target: String,
    /// The condition and the lateness of `source` at that time.
    pub cause: HostCondition,
    pub lateness_us: Option<u32>,
}

/// In ascending severity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostCondition {
    #[default]
    Normal,
    /// It was slow, overloaded or dead in the last 30 s, and gets no processes yet.
    Recovering,
    /// It is much later than most hosts. Its sensors, computers and lanes move away.
    Slow,
    /// It has suspended its part of some aircraft. Those stay, and the others move as from a slow host.
    Overloaded,
    /// None of its processes is heard. All of them move away.
    Dead,
}

impl HostCondition {
    pub const ALL: [Self; 5] = [Self::Normal, Self::Recovering, Self::Slow, Self::Overloaded, Self::Dead];
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HostOverview {
    pub index: usize,
    pub name: String,
    pub role: HostRole,
    pub state: HostState,
    /// Its onboard processes and airframes.
    pub process_count: usize,
    /// The mean time by which a round trip to it has exceeded 4 ms in the last seconds; null without enough samples.
    pub lateness_us: Option<u32>,
    /// Null unless it is an active onboard host.
    pub condition: Option<HostCondition>,
    /// The aircraft whose sensors, computers and lanes it has stopped while it is overloaded.
    pub suspended_aircraft: Vec<u32>,
}
