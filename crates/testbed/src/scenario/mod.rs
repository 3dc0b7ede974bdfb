//! Scenario files, the schedule that follows from one, and the logic that the runner and the simulator share.

mod fault;
mod file;
mod injection;
mod manifest;
mod placement;
mod schedule;
mod simulated;
mod target;
mod traffic;

use std::net::SocketAddr;
use std::ops::Range;

use gerrow_fleet::{DisabledRelays, Fleet, HostAllocation, compute_gateway_aircraft};
use gerrow_protocol::config::Tuning;
use gerrow_protocol::uplink::DEFAULT_TTL_MS;
use gerrow_record::{CommandAction, CommandId, FRAME_NS, Topology};
use serde::Deserialize;

pub use self::fault::{AircraftChoice, Fault, FaultKind, RestartDisk, Timing};
pub use self::file::Overrides;
pub use self::injection::{FaultAction, FaultInjector, Observation};
pub use self::schedule::{AircraftSchedule, Occurrence, Schedule, Submission, Trigger};
pub use self::simulated::{DeviceConditions, DiskConditions, MachineConditions, MachineProfile};
pub use self::target::Target;
use crate::faults::{FaultState, LinkConditions};
pub use gerrow_harness::ClientLedger;

/// How far apart the wall clocks of a run's hosts may be for faults to hit as scheduled.
pub const MAX_HOST_SKEW_NS: i64 = 10 * FRAME_NS;

/// A run's fleet, traffic and faults. `docs/scenarios.md` describes the file.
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
    pub value: Option<f32>,
    pub id: Option<CommandId>,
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
        Fleet::create_for_hosts(hosts, self.aircraft_count, self.gateway_count, self.get_host_allocation())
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
