//! The processes that a fault entry names, and their resolution for one occurrence.

use std::str::FromStr;

use anyhow::{anyhow, ensure};
use gerrow_record::Process;
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_xoshiro::Xoshiro256PlusPlus;

/// One element of a fault's `target`. The variants are ordered from the most specific to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    Named(Process),
    ActiveController,
    StandbyController,
    Channel,
    Controller,
    Sensor,
    Actuator,
    Computer,
}

const SELECTOR_NAMES: [(&str, Target); 7] = [
    ("channel", Target::Channel),
    ("controller", Target::Controller),
    ("computer", Target::Computer),
    ("sensor", Target::Sensor),
    ("actuator", Target::Actuator),
    ("controller:active", Target::ActiveController),
    ("controller:standby", Target::StandbyController),
];

impl FromStr for Target {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> anyhow::Result<Self> {
        let processes = Process::iter_peers();
        let mut known = processes.map(|process| (process.get_name(), Self::Named(process))).chain(SELECTOR_NAMES);
        let names: Vec<_> = known.clone().map(|(name, _)| name).collect();
        let found = known.find(|(known_name, _)| known_name.eq_ignore_ascii_case(name));
        found
            .map(|(_, target)| target)
            .ok_or_else(|| anyhow!("unknown process `{name}`; expected {}", names.join(", ")))
    }
}

impl Target {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Named(process) => process.get_name(),
            _ => SELECTOR_NAMES.iter().find(|(_, target)| target == self).map_or("", |(name, _)| name),
        }
    }

    /// Returns every process to which this target can resolve.
    pub fn get_candidates(&self) -> &[Process] {
        match self {
            Self::Named(process) => std::slice::from_ref(process),
            Self::ActiveController | Self::StandbyController | Self::Controller => &Process::CONTROLLERS,
            Self::Channel => &Process::CHANNELS,
            Self::Sensor => &Process::SENSORS,
            Self::Actuator => &Process::ACTUATORS,
            Self::Computer => &Process::COMPUTERS,
        }
    }

    /// Returns whether the target depends on which controller is active.
    pub fn is_controller_role(&self) -> bool {
        matches!(self, Self::ActiveController | Self::StandbyController)
    }
}

/// Checks that `targets` resolves to distinct processes, whichever controller is active.
pub(super) fn validate_targets(targets: &[Target]) -> anyhow::Result<()> {
    let (target_count, process_count) = (targets.len(), resolve_targets(targets, 0, 0).len());
    let hint = match targets.iter().any(Target::is_controller_role) {
        true => "; beside `controller:active` or `controller:standby`, no other entry can select a controller",
        false => "",
    };
    ensure!(
        process_count == target_count,
        "`target` selects a process twice: its {target_count} entries match only {process_count} of an aircraft's \
         processes{hint}"
    );
    Ok(())
}

/// Returns a distinct process for each of `targets` that has one left.
///
/// The random choices do not depend on `active_controller`, so hosts agree on them without knowing it.
pub(super) fn resolve_targets(targets: &[Target], seed: u64, active_controller: usize) -> Vec<Process> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let reserves_controllers = targets.iter().any(Target::is_controller_role);
    let mut sorted = targets.to_vec();
    sorted.sort_unstable();
    let mut resolved = Vec::with_capacity(sorted.len());
    for target in sorted {
        let mut candidates = match target {
            Target::ActiveController => vec![Process::CONTROLLERS[active_controller]],
            Target::StandbyController => vec![Process::CONTROLLERS[1 - active_controller]],
            _ => target.get_candidates().to_vec(),
        };
        let excludes_controllers = reserves_controllers && !target.is_controller_role();
        candidates.retain(|process| {
            let is_reserved = excludes_controllers && Process::CONTROLLERS.contains(process);
            !is_reserved && !resolved.contains(process)
        });
        resolved.extend(candidates.choose(&mut random));
    }
    resolved
}
