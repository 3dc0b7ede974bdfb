//! The processes that a fault entry names, and their resolution for one occurrence.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, ensure};
use gerrow_record::{Process, Topology};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_xoshiro::Xoshiro256PlusPlus;

/// One element of a fault's `target`. The variants are ordered from the most specific to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Target {
    Named(Process),
    AllLanes,
    ActiveController,
    StandbyController,
    Lane,
    Channel,
    Controller,
    Sensor,
    Actuator,
    Computer,
    /// Every onboard process of the host with this index, or of a random one. The schedule resolves it.
    Host(Option<usize>),
}

/// These take precedence over the names of processes.
const SELECTOR_NAMES: [(&str, Target); 11] = [
    ("actuator:surfaces", Target::AllLanes),
    ("lane:0", Target::Named(Process::LANES[0])),
    ("lane", Target::Lane),
    ("channel", Target::Channel),
    ("controller", Target::Controller),
    ("computer", Target::Computer),
    ("sensor", Target::Sensor),
    ("actuator", Target::Actuator),
    ("controller:active", Target::ActiveController),
    ("controller:standby", Target::StandbyController),
    ("host", Target::Host(None)),
];

fn iter_names() -> impl Iterator<Item = (&'static str, Target)> {
    let processes = Topology::THREE_LANES.iter_peers().filter(|&process| process != Process::SURFACES);
    processes.map(|process| (process.get_label(), Target::Named(process))).chain(SELECTOR_NAMES)
}

impl FromStr for Target {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> anyhow::Result<Self> {
        let host_index = name.to_ascii_lowercase().strip_prefix("host:").and_then(|index| index.parse().ok());
        let named = iter_names().find(|(known_name, _)| known_name.eq_ignore_ascii_case(name));
        named.map(|(_, target)| target).or(host_index.map(|index| Self::Host(Some(index)))).with_context(|| {
            let names: Vec<_> = iter_names().map(|(name, _)| name).collect();
            format!("unknown process `{name}`; expected {}, host:INDEX", names.join(", "))
        })
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Host(Some(index)) => write!(formatter, "host:{index}"),
            _ => formatter.pad(iter_names().find(|(_, target)| target == self).map_or("", |(name, _)| name)),
        }
    }
}

impl Target {
    /// Returns whether this target can resolve to `process`.
    pub fn can_select(self, process: Process) -> bool {
        match self {
            Self::Named(named) => process == named,
            Self::AllLanes | Self::Lane => Process::LANES.contains(&process),
            Self::ActiveController | Self::StandbyController | Self::Controller => {
                Process::CONTROLLERS.contains(&process)
            }
            Self::Channel => Process::CHANNELS.contains(&process),
            Self::Sensor => Process::SENSORS.contains(&process),
            Self::Actuator => process.is_actuator(),
            Self::Computer => process.is_computer(),
            Self::Host(_) => process.is_onboard(),
        }
    }

    /// Returns every process to which this target can resolve.
    pub fn iter_candidates(self, topology: Topology) -> impl Iterator<Item = Process> {
        topology.iter_peers().filter(move |&process| self.can_select(process))
    }

    /// Returns whether the target depends on which controller is active.
    pub fn is_controller_role(&self) -> bool {
        matches!(self, Self::ActiveController | Self::StandbyController)
    }

    pub fn is_host(&self) -> bool {
        matches!(self, Self::Host(_))
    }
}

/// Checks that `targets` resolves to distinct processes of `topology`, whichever controller is active.
pub(super) fn validate_targets(targets: &[Target], topology: Topology) -> anyhow::Result<()> {
    for target in targets {
        let exists = target.iter_candidates(topology).next().is_some();
        ensure!(exists, "`target` includes {target}, which needs `surface_lanes = 3`");
    }
    ensure!(targets.iter().filter(|target| target.is_host()).count() <= 1, "`target` names more than one host");
    let count_selected = |target: &Target| match target {
        Target::AllLanes => topology.get_lanes().len(),
        Target::Host(_) => 0,
        _ => 1,
    };
    let target_count: usize = targets.iter().map(count_selected).sum();
    let process_count = resolve_targets(targets, topology, 0, 0).len();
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

/// Returns distinct processes for `targets`, as far as any are left. It leaves out the processes of a host.
///
/// The random choices do not depend on `active_controller`, so hosts agree on them without knowing it.
pub(super) fn resolve_targets(
    targets: &[Target],
    topology: Topology,
    seed: u64,
    active_controller: usize,
) -> Vec<Process> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let reserves_controllers = targets.iter().any(Target::is_controller_role);
    let mut sorted = targets.to_vec();
    sorted.sort_unstable();
    let mut resolved = Vec::with_capacity(sorted.len());
    for target in sorted {
        let mut candidates = match target {
            Target::ActiveController => vec![Process::CONTROLLERS[active_controller]],
            Target::StandbyController => vec![Process::CONTROLLERS[1 - active_controller]],
            Target::Host(_) => continue,
            _ => target.iter_candidates(topology).collect(),
        };
        let excludes_controllers = reserves_controllers && !target.is_controller_role();
        candidates.retain(|process| {
            let is_reserved = excludes_controllers && Process::CONTROLLERS.contains(process);
            !is_reserved && !resolved.contains(process)
        });
        match target {
            Target::AllLanes => resolved.extend(candidates),
            _ => resolved.extend(candidates.choose(&mut random)),
        }
    }
    resolved
}
