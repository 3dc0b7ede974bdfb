//! A `[[fault]]` entry. The file's flat keys become types in which a key that doesn't fit can't be represented.

use anyhow::{Context, bail, ensure};
use gerrow_record::{Process, Topology};
use serde::Deserialize;

use super::Scenario;
use super::file::{MAX_DURATION_S, check_range};
use super::target::{Target, validate_targets};
use crate::faults::ByzantineMode;

/// A step of about 11 days.
const MAX_STEP_MS: f64 = 1e9;
const MAX_DRIFT_PPM: f64 = 500_000.0;
const MAX_PER_MINUTE: f64 = 1e6;
const DEFAULT_SLOW_SHARE: f64 = 0.35;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "FaultEntry")]
pub struct Fault {
    pub kind: FaultKind,
    /// All are hit together on one aircraft.
    pub targets: Vec<Target>,
    pub aircraft: AircraftChoice,
    pub timing: Timing,
    /// `None`: until the end of the run.
    pub duration_ms: Option<f64>,
    /// Whether each occurrence waits for a non-repeatable command.
    pub is_triggered: bool,
    pub overlap: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub enum FaultKind {
    Pause,
    Spin,
    Kill {
        disk: RestartDisk,
    },
    Partition {
        /// Empty: every other process, the gateway included. A class stands for all of its processes.
        peers: Vec<Target>,
        one_way: bool,
    },
    Byzantine {
        mode: ByzantineMode,
    },
    Clock {
        step_ms: f64,
        drift_ppm: f64,
    },
    /// See [`super::SlowHosts`].
    Slow {
        share: f64,
    },
}

/// What a killed process finds in its data directory when it restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RestartDisk {
    #[default]
    Keep,
    Stale,
    /// Some stored bytes have changed.
    Damaged,
    Empty,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AircraftChoice {
    /// One aircraft for each occurrence.
    Random,
    All,
    Listed(Vec<u32>),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Timing {
    Once { at_s: f64 },
    Poisson { per_minute: f64, start_s: f64, end_s: Option<f64> },
}

impl FaultKind {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Pause => "pause",
            Self::Spin => "spin",
            Self::Kill { .. } => "kill",
            Self::Partition { .. } => "partition",
            Self::Byzantine { .. } => "byzantine",
            Self::Clock { .. } => "clock",
            Self::Slow { .. } => "slow",
        }
    }

    /// Returns the `mode` of the fault's events.
    pub fn get_mode_name(&self) -> Option<&'static str> {
        match self {
            Self::Pause | Self::Spin | Self::Partition { .. } | Self::Slow { .. } => None,
            Self::Kill { disk: RestartDisk::Keep } => Some("keep"),
            Self::Kill { disk: RestartDisk::Stale } => Some("stale"),
            Self::Kill { disk: RestartDisk::Damaged } => Some("damaged"),
            Self::Kill { disk: RestartDisk::Empty } => Some("empty"),
            Self::Byzantine { mode } => Some(mode.get_name()),
            Self::Clock { step_ms, .. } => Some(if *step_ms == 0.0 { "drift" } else { "step" }),
        }
    }
}

impl Fault {
    /// Returns whether an occurrence stops a gateway, and so hits all of that gateway's aircraft.
    pub fn stops_gateway(&self) -> bool {
        matches!(self.kind, FaultKind::Pause | FaultKind::Spin | FaultKind::Kill { .. })
            && self.targets.contains(&Target::Named(Process::GATEWAY))
    }

    /// Returns whether an occurrence hits a host, and so all aircraft that have a process there.
    pub fn hits_host(&self) -> bool {
        self.targets.iter().any(Target::is_host)
    }

    pub fn depends_on_active_controller(&self) -> bool {
        let has_role = |targets: &[Target]| targets.iter().any(Target::is_controller_role);
        self.is_triggered
            || has_role(&self.targets)
            || matches!(&self.kind, FaultKind::Partition { peers, .. } if has_role(peers))
    }

    /// Checks the keys whose valid values depend on the rest of the scenario.
    pub(super) fn validate_bounds(&self, scenario: &Scenario) -> anyhow::Result<()> {
        let Scenario { aircraft_count, duration_s, .. } = *scenario;
        validate_targets(&self.targets, scenario.get_topology())?;
        for target in &self.targets {
            let Target::Host(index) = *target else { continue };
            let host_count = scenario.create_fleet().onboard_host_count;
            ensure!(host_count > 1, "`target` includes {target}, which needs `--hosts`, or `hosts` in the simulator");
            ensure!(index < Some(host_count), "`target` includes {target}; there are {host_count} onboard hosts");
        }
        if let AircraftChoice::Listed(numbers) = &self.aircraft {
            for (index, &number) in numbers.iter().enumerate() {
                check_range("aircraft", number, 0..=aircraft_count - 1)?;
                ensure!(!numbers[..index].contains(&number), "`aircraft` lists {number} twice");
            }
        }
        let (key, first_s) = match self.timing {
            Timing::Once { at_s } => ("at_s", at_s),
            Timing::Poisson { start_s, .. } => ("start_s", start_s),
        };
        ensure!(first_s < duration_s, "`{key}` is {first_s}; expected less than `duration_s`, which is {duration_s}");
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum KindName {
    Pause,
    Spin,
    Kill,
    Partition,
    Byzantine,
    Clock,
    Slow,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum TriggerName {
    Command,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a process name or a list of process names")]
enum NameList {
    One(String),
    Many(Vec<String>),
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected \"random\", \"all\" or a list of aircraft numbers")]
enum AircraftEntry {
    Keyword(String),
    Number(u32),
    Numbers(Vec<u32>),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultEntry {
    kind: KindName,
    target: NameList,
    aircraft: Option<AircraftEntry>,
    at_s: Option<f64>,
    per_minute: Option<f64>,
    start_s: Option<f64>,
    end_s: Option<f64>,
    duration_ms: Option<f64>,
    trigger: Option<TriggerName>,
    #[serde(default)]
    overlap: bool,
    disk: Option<RestartDisk>,
    peers: Option<NameList>,
    one_way: Option<bool>,
    mode: Option<ByzantineMode>,
    step_ms: Option<f64>,
    drift_ppm: Option<f64>,
    share: Option<f64>,
}

impl NameList {
    fn parse_targets(&self, key: &str) -> anyhow::Result<Vec<Target>> {
        let names = match self {
            Self::One(name) => std::slice::from_ref(name),
            Self::Many(names) => names,
        };
        ensure!(!names.is_empty(), "`{key}` is an empty list");
        names.iter().map(|name| name.parse()).collect::<anyhow::Result<_>>().with_context(|| format!("`{key}`"))
    }
}

impl TryFrom<FaultEntry> for Fault {
    type Error = String;

    fn try_from(entry: FaultEntry) -> Result<Self, String> {
        entry.build_fault().map_err(|error| format!("{error:#}"))
    }
}

impl FaultEntry {
    fn build_fault(&self) -> anyhow::Result<Fault> {
        let targets = self.target.parse_targets("target")?;
        validate_targets(&targets, Topology::THREE_LANES)?;
        if let Some(duration_ms) = self.duration_ms {
            check_range("duration_ms", duration_ms, 0.0..=MAX_DURATION_S * 1e3)?;
        }
        Ok(Fault {
            kind: self.build_kind(&targets)?,
            targets,
            aircraft: self.build_aircraft_choice()?,
            timing: self.build_timing()?,
            duration_ms: self.duration_ms,
            is_triggered: self.trigger.is_some(),
            overlap: self.overlap,
        })
    }

    fn build_kind(&self, targets: &[Target]) -> anyhow::Result<FaultKind> {
        for (key, is_present, kind, kind_name) in [
            ("disk", self.disk.is_some(), KindName::Kill, "kill"),
            ("peers", self.peers.is_some(), KindName::Partition, "partition"),
            ("one_way", self.one_way.is_some(), KindName::Partition, "partition"),
            ("mode", self.mode.is_some(), KindName::Byzantine, "byzantine"),
            ("step_ms", self.step_ms.is_some(), KindName::Clock, "clock"),
            ("drift_ppm", self.drift_ppm.is_some(), KindName::Clock, "clock"),
            ("share", self.share.is_some(), KindName::Slow, "slow"),
        ] {
            ensure!(!is_present || kind == self.kind, "`{key}` applies only to kind = \"{kind_name}\"");
        }
        Ok(match self.kind {
            KindName::Pause => FaultKind::Pause,
            KindName::Spin => FaultKind::Spin,
            KindName::Slow => {
                let share = self.share.unwrap_or(DEFAULT_SLOW_SHARE);
                check_range("share", share, 0.001..=1.0)?;
                let is_host = matches!(targets, [Target::Host(_)]);
                ensure!(is_host, "kind = \"slow\" needs the `target` \"host\" or \"host:INDEX\"");
                FaultKind::Slow { share }
            }
            KindName::Kill => FaultKind::Kill { disk: self.disk.unwrap_or_default() },
            KindName::Partition => {
                let peers = self.peers.as_ref().map_or(Ok(Vec::new()), |peers| peers.parse_targets("peers"))?;
                ensure!(!peers.iter().any(Target::is_host), "`peers` can't name a host");
                let is_own_peer = matches!(targets, [Target::Named(_)]) && peers == targets;
                ensure!(!is_own_peer, "`peers` names only the target itself");
                FaultKind::Partition { peers, one_way: self.one_way.unwrap_or_default() }
            }
            KindName::Byzantine => {
                let mode = self.mode.context("kind = \"byzantine\" needs the key `mode`")?;
                for process in targets.iter().flat_map(|target| target.iter_candidates(Topology::THREE_LANES)) {
                    ensure!(
                        ByzantineMode::Random.is_allowed_for(process),
                        "`target` includes {process}, which can only crash; kind = \"byzantine\" applies to channels, \
                         controllers and sensors"
                    );
                    ensure!(
                        mode.is_allowed_for(process),
                        "`mode` is \"{}\", which applies only to sensors, and `target` includes {process}",
                        mode.get_name()
                    );
                }
                FaultKind::Byzantine { mode }
            }
            KindName::Clock => {
                let (step_ms, drift_ppm) = (self.step_ms.unwrap_or_default(), self.drift_ppm.unwrap_or_default());
                check_range("step_ms", step_ms, -MAX_STEP_MS..=MAX_STEP_MS)?;
                check_range("drift_ppm", drift_ppm, -MAX_DRIFT_PPM..=MAX_DRIFT_PPM)?;
                ensure!(
                    step_ms != 0.0 || drift_ppm != 0.0,
                    "kind = \"clock\" needs a nonzero `step_ms` or `drift_ppm`"
                );
                FaultKind::Clock { step_ms, drift_ppm }
            }
        })
    }

    fn build_aircraft_choice(&self) -> anyhow::Result<AircraftChoice> {
        Ok(match &self.aircraft {
            None => AircraftChoice::Random,
            Some(AircraftEntry::Keyword(keyword)) if keyword.eq_ignore_ascii_case("random") => AircraftChoice::Random,
            Some(AircraftEntry::Keyword(keyword)) if keyword.eq_ignore_ascii_case("all") => AircraftChoice::All,
            Some(AircraftEntry::Keyword(keyword)) => {
                bail!("`aircraft` is \"{keyword}\"; expected \"random\", \"all\" or a list of aircraft numbers")
            }
            Some(AircraftEntry::Number(number)) => AircraftChoice::Listed(vec![*number]),
            Some(AircraftEntry::Numbers(numbers)) if numbers.is_empty() => bail!("`aircraft` is an empty list"),
            Some(AircraftEntry::Numbers(numbers)) => AircraftChoice::Listed(numbers.clone()),
        })
    }

    fn build_timing(&self) -> anyhow::Result<Timing> {
        match (self.at_s, self.per_minute) {
            (Some(at_s), None) => {
                let has_interval = self.start_s.is_some() || self.end_s.is_some();
                ensure!(!has_interval, "`start_s` and `end_s` apply only with `per_minute`, not with `at_s`");
                check_range("at_s", at_s, 0.0..=MAX_DURATION_S)?;
                Ok(Timing::Once { at_s })
            }
            (None, Some(per_minute)) => {
                let start_s = self.start_s.unwrap_or_default();
                check_range("per_minute", per_minute, 0.0..=MAX_PER_MINUTE)?;
                check_range("start_s", start_s, 0.0..=MAX_DURATION_S)?;
                if let Some(end_s) = self.end_s {
                    ensure!(end_s > start_s, "`end_s` is {end_s}; expected more than `start_s`, which is {start_s}");
                }
                Ok(Timing::Poisson { per_minute, start_s, end_s: self.end_s })
            }
            _ => bail!("a fault needs exactly one of `at_s` and `per_minute`"),
        }
    }
}
