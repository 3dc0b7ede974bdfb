//! A `[[change]]` entry: what an operator changes while the fleet flies.

use anyhow::ensure;
use gerrow_api::changes::{BuildDescription, Deployment, DeploymentTarget, FleetChange};
use gerrow_fleet::Fleet;
use gerrow_record::FRAME_NS;
use serde::Deserialize;

use super::file::check_range;
use super::{Scenario, convert_seconds_to_ns};

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct ScriptedChange {
    pub at_s: f64,
    #[serde(flatten)]
    pub kind: ChangeKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum ChangeKind {
    Drain {
        host: usize,
    },
    // Serde ignores the unknown keys of a variant without braces.
    RotateKeys {},
    AddAircraft {},
    /// Only in the simulator: restarts each onboard process on its own host, as a release with the same law does.
    Deploy {},
    RetireAircraft {
        aircraft: u32,
    },
}

impl ScriptedChange {
    pub fn get_time_ns(&self) -> i64 {
        convert_seconds_to_ns(self.at_s)
    }

    pub fn create_request(&self, fleet: &Fleet) -> FleetChange {
        match self.kind {
            ChangeKind::Drain { host } => FleetChange::Drain { host: fleet.hosts[host].clone() },
            ChangeKind::RotateKeys {} => FleetChange::RotateKeys,
            ChangeKind::AddAircraft {} => FleetChange::AddAircraft,
            ChangeKind::Deploy {} => FleetChange::Deploy(self.create_deployment()),
            ChangeKind::RetireAircraft { aircraft } => FleetChange::RetireAircraft { aircraft },
        }
    }

    /// Each `at_s` names another release.
    pub fn create_deployment(&self) -> Box<Deployment> {
        let build = BuildDescription { law: String::new(), law_hash: 0, interface_hash: String::new() };
        let target = DeploymentTarget::Release { file_hash: format!("{:064x}", self.get_time_ns()), build };
        Box::new(Deployment { target, aircraft: Vec::new(), observation_ms: 100, may_interrupt: true })
    }

    pub(super) fn validate_bounds(&self, scenario: &Scenario) -> anyhow::Result<()> {
        scenario.validate_time(self.at_s)?;
        match self.kind {
            ChangeKind::Drain { host } => {
                let host_count = scenario.create_fleet().onboard_host_count;
                ensure!(host_count > 1, "kind = \"drain\" needs `--hosts`, or `hosts` in the simulator");
                check_range("host", host, 0..=host_count - 1)
            }
            ChangeKind::RetireAircraft { aircraft } => {
                let earlier_count = scenario.iter_additions().filter(|addition| addition.at_s < self.at_s).count();
                check_range("aircraft", aircraft, 0..=scenario.aircraft_count + earlier_count as u32 - 1)
            }
            ChangeKind::RotateKeys {} | ChangeKind::AddAircraft {} | ChangeKind::Deploy {} => Ok(()),
        }
    }
}

impl Scenario {
    fn iter_additions(&self) -> impl Iterator<Item = &ScriptedChange> {
        self.changes.iter().filter(|change| change.kind == ChangeKind::AddAircraft {})
    }

    /// Includes the aircraft that changes add.
    pub fn count_all_aircraft(&self) -> u32 {
        self.aircraft_count + self.iter_additions().count() as u32
    }

    /// Returns the changes in the order of their times, each with its ID.
    pub fn list_changes(&self) -> Vec<(String, ScriptedChange)> {
        let mut changes =
            Vec::from_iter((0..).zip(&self.changes).map(|(index, &change)| (format!("change-{index}"), change)));
        changes.sort_by_key(|(_, change)| change.get_time_ns());
        changes
    }

    /// Returns when the aircraft's measured interval, uplinks and faults end: at its retirement, or with the scenario.
    pub fn get_aircraft_end_ns(&self, aircraft: u32) -> i64 {
        let retirements = self.changes.iter().filter(|change| change.kind == ChangeKind::RetireAircraft { aircraft });
        retirements.map(ScriptedChange::get_time_ns).fold(self.get_duration_ns(), i64::min)
    }

    pub fn count_aircraft_frames(&self, aircraft: u32) -> u64 {
        (self.get_aircraft_end_ns(aircraft) / FRAME_NS) as u64
    }
}
