//! Scenario files, the schedule that follows from one, and the logic that the runner and the simulator share.

mod change;
mod fault;
mod file;
mod injection;
mod manifest;
mod placement;
mod schedule;
mod simulated;
mod slow;
mod target;
mod traffic;

use std::net::SocketAddr;
use std::ops::Range;

use gerrow_fleet::{DisabledRelays, Fleet, HostAllocation, compute_gateway_aircraft};
pub use gerrow_harness::ClientLedger;
use gerrow_law::TableContent;
use gerrow_protocol::config::Tuning;
use gerrow_record::{CommandAction, CommandId, CommandSpec, FRAME_NS, Topology};
use gerrow_uplink::DEFAULT_TTL_MS;
use serde::Deserialize;

pub use self::change::{ChangeKind, ScriptedChange};
pub use self::fault::{AircraftChoice, Fault, FaultKind, RestartDisk, Timing};
pub use self::file::Overrides;
pub use self::injection::{FaultAction, FaultInjector, Observation};
pub(crate) use self::schedule::create_random_stream;
pub use self::schedule::{AircraftSchedule, Occurrence, Schedule, Submission, Trigger};
pub use self::simulated::{DeviceConditions, DiskConditions, MachineConditions, MachineProfile};
pub use self::slow::SlowHosts;
pub use self::target::Target;
pub use self::traffic::is_random_traffic_id;
use crate::faults::{FaultState, LinkConditions};

/// How far apart the wall clocks of a run's hosts may be for faults to hit as scheduled.
pub const MAX_HOST_SKEW_NS: i64 = 10 * FRAME_NS;

/// A run's fleet, traffic and faults. `docs/reference/scenarios.md` describes the file.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    #[serde(default)]
    pub seed: u64,
    #[serde(rename = "aircraft")]
    pub aircraft_count: u32,
    pub duration_s: f64,
    #[serde(rename = "gateways", default = "get_default_gateway_count")]
    pub gateway_count: u32,
    /// The simulated machines; in a run, the length of `--hosts`.
    #[serde(rename = "hosts", default = "get_default_host_count")]
    pub host_count: usize,
    /// See [`Self::get_topology`].
    pub surface_lanes: Option<Topology>,
    /// Of each gateway.
    pub gateway_replicas: Option<u8>,
    /// How many of the hosts run only gateways, and only airframes.
    pub gateway_hosts: Option<usize>,
    pub airframe_hosts: Option<usize>,
    pub relays: Option<DisabledRelays>,
    #[serde(default)]
    pub bus: LinkConditions,
    #[serde(default)]
    pub ground_link: LinkConditions,
    #[serde(default)]
    pub uplinks: UplinkTraffic,
    #[serde(rename = "command", default)]
    pub commands: Vec<ScriptedCommand>,
    #[serde(rename = "fault", default)]
    pub faults: Vec<Fault>,
    #[serde(rename = "change", default)]
    pub changes: Vec<ScriptedChange>,
    #[serde(default)]
    pub placement: gerrow_fleet::Placement,
    /// On unless it is false.
    pub automatic_moves: Option<bool>,
    #[serde(default)]
    pub tuning: Tuning,
    #[serde(default)]
    pub airframe: AirframeSettings,
    #[serde(default)]
    pub disk: DiskConditions,
    #[serde(default)]
    pub machines: MachineConditions,
    #[serde(default)]
    pub devices: DeviceConditions,
    /// The file's text, with the overrides appended as comments.
    #[serde(skip)]
    pub text: Option<String>,
}

fn get_default_gateway_count() -> u32 {
    1
}

fn get_default_host_count() -> usize {
    1
}

/// The `[uplinks]` table.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct UplinkTraffic {
    /// Commands, not arrivals, fleet-wide.
    pub per_hour: f64,
    pub zipf: f64,
    pub burst: u32,
    pub non_repeatable: f64,
    pub resubmit: f64,
    /// Applies to `[[command]]` entries too.
    pub ttl_ms: u32,
}

impl Default for UplinkTraffic {
    fn default() -> Self {
        Self { per_hour: 0.0, zipf: 0.0, burst: 1, non_repeatable: 0.0, resubmit: 0.0, ttl_ms: DEFAULT_TTL_MS }
    }
}

/// A `[[command]]` entry.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ScriptedCommand {
    pub at_s: f64,
    pub aircraft: u32,
    pub action: CommandAction,
    #[serde(default)]
    pub value: serde_json::Value,
    pub id: Option<CommandId>,
}

impl ScriptedCommand {
    /// `index` is its position among the scenario's entries.
    fn parse_command(&self, index: usize) -> anyhow::Result<(CommandSpec, Option<TableContent>)> {
        let id = self.id.clone().map_or_else(|| format!("scripted-{index}").parse(), Ok)?;
        let (value, table) = self.action.get_definition().parse_request(&self.value)?;
        Ok((CommandSpec { id, action: self.action, value }, table))
    }
}

/// The `[airframe]` table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AirframeSettings {
    /// The UDP address of a flight model that replaces the built-in one.
    pub external: Option<SocketAddr>,
}

impl Scenario {
    /// Returns a scenario with no loss, uplinks or faults.
    pub fn new(aircraft_count: u32, duration_s: f64) -> Self {
        Self {
            seed: 0,
            aircraft_count,
            duration_s,
            gateway_count: get_default_gateway_count(),
            host_count: get_default_host_count(),
            surface_lanes: None,
            gateway_replicas: None,
            gateway_hosts: None,
            airframe_hosts: None,
            relays: None,
            bus: LinkConditions::default(),
            ground_link: LinkConditions::default(),
            uplinks: UplinkTraffic::default(),
            commands: Vec::new(),
            faults: Vec::new(),
            changes: Vec::new(),
            placement: <_>::default(),
            automatic_moves: None,
            tuning: Tuning::default(),
            airframe: AirframeSettings::default(),
            disk: DiskConditions::default(),
            machines: MachineConditions::default(),
            devices: DeviceConditions::default(),
            text: None,
        }
    }

    pub fn get_topology(&self) -> Topology {
        self.get_host_allocation().get_topology(self.host_count, self.gateway_count)
    }

    /// Returns a fleet that has the placement of a run on `host_count` hosts.
    pub fn create_fleet(&self) -> Fleet {
        self.create_fleet_on((0..self.host_count).map(|index| format!("host{index}")).collect())
    }

    pub fn create_fleet_on(&self, hosts: Vec<String>) -> Fleet {
        let fleet = Fleet::create_for_hosts(hosts, self.aircraft_count, self.gateway_count, self.get_host_allocation());
        Fleet { has_automatic_moves: self.automatic_moves.unwrap_or(true), placement: self.placement, ..fleet }
    }

    fn get_host_allocation(&self) -> HostAllocation {
        HostAllocation {
            topology: self.surface_lanes,
            replica_count: self.gateway_replicas.map(usize::from),
            gateway_host_count: self.gateway_hosts,
            airframe_host_count: self.airframe_hosts,
        }
    }

    pub fn get_duration_ns(&self) -> i64 {
        convert_seconds_to_ns(self.duration_s)
    }

    /// Returns the number of frames that each aircraft's measured interval covers.
    pub fn get_frame_count(&self) -> u64 {
        (self.get_duration_ns() / FRAME_NS) as u64
    }

    /// Returns the state of a process with no fault but the scenario's link conditions.
    pub fn get_link_state(&self) -> FaultState {
        FaultState { bus: self.bus, ground_link: self.ground_link, ..FaultState::default() }
    }

    /// Returns the aircraft that share a gateway with `aircraft`.
    pub fn get_gateway_aircraft(&self, aircraft: u32) -> Range<u32> {
        compute_gateway_aircraft(aircraft, self.aircraft_count, self.gateway_count)
    }
}

pub fn convert_seconds_to_ns(time_s: f64) -> i64 {
    (time_s * 1e9).round() as i64
}

pub fn convert_milliseconds_to_ns(time_ms: f64) -> i64 {
    (time_ms * 1e6).round() as i64
}
