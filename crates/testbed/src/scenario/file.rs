//! Reading a scenario file, applying the command line's overrides, and checking every value.

use std::collections::HashSet;
use std::fmt::Display;
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, ensure};
use gerrow_fleet::{add_multi_host_tuning, read_bounded_file, refuse_removed_tuning};
use gerrow_gateway_core::setpoints::check_range as check_setpoint_range;
use gerrow_law::LawDescription;
use gerrow_uplink::MAX_TTL_MS;

use super::{AircraftChoice, Fault, Scenario, ScriptedCommand, Timing};

const MAX_FILE_BYTES: u64 = 1 << 20;
const MAX_AIRCRAFT_COUNT: u32 = 20_000;
const MAX_HOST_COUNT: usize = 10_000;
const MAX_FAULT_ENTRY_COUNT: usize = 1000;
/// As many as a gateway remembers.
const MAX_CHANGE_ENTRY_COUNT: usize = 100;
/// One week.
pub(super) const MAX_DURATION_S: f64 = 604_800.0;
/// The schedule is held in memory, at about 100 bytes for each uplink or fault occurrence.
const MAX_SCHEDULE_LENGTH: f64 = 20e6;

/// Values from the command line that replace the file's.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Overrides {
    pub seed: Option<u64>,
    pub aircraft_count: Option<u32>,
    /// Whether the fleet-wide rates change in proportion to `aircraft_count`.
    pub scale_rates: bool,
    pub duration_s: Option<f64>,
    /// `KEY=VALUE`, where `KEY` is a dotted TOML key such as `tuning.sign_votes`.
    pub assignments: Vec<String>,
    pub host_count: Option<usize>,
}

impl Overrides {
    fn format_comments(&self) -> String {
        let flags = [
            self.seed.map(|seed| format!("--seed {seed}")),
            self.aircraft_count.map(|count| format!("--aircraft {count}")),
            self.scale_rates.then(|| "--scale-rates".to_owned()),
            self.duration_s.map(|duration_s| format!("--duration-s {duration_s}")),
        ];
        let assignments = self.assignments.iter().map(|assignment| format!("--set {}", assignment.escape_debug()));
        flags.into_iter().flatten().chain(assignments).map(|flag| format!("\n# overridden by {flag}")).collect()
    }
}

impl Scenario {
    /// Reads and validates the file at `path`.
    pub fn load_file(path: &Path, overrides: &Overrides) -> anyhow::Result<Self> {
        let read_scenario = || {
            let text = String::from_utf8(read_bounded_file(path, MAX_FILE_BYTES)?)?;
            Self::parse_text(&text, overrides)
        };
        read_scenario().with_context(|| format!("scenario {}", path.display()))
    }

    /// Parses and validates the TOML in `text`.
    pub fn parse_text(text: &str, overrides: &Overrides) -> anyhow::Result<Self> {
        let mut table: toml::Table = text.parse()?;
        refuse_removed_tuning(&table)?;
        // Parsing the text by itself first gives its errors a line and a column.
        let mut scenario: Self = toml::from_str(text)?;
        for assignment in &overrides.assignments {
            let mut apply_assignment = || -> anyhow::Result<Self> {
                merge_tables(&mut table, assignment.parse().context("expected KEY=VALUE with a TOML value")?);
                refuse_removed_tuning(&table)?;
                Ok(table.clone().try_into()?)
            };
            scenario = apply_assignment().with_context(|| format!("--set {assignment}"))?;
        }
        let host_count = overrides.host_count.unwrap_or(scenario.host_count);
        if host_count > 1 {
            add_multi_host_tuning(&mut table);
            scenario = table.try_into()?;
        }
        scenario.host_count = host_count;
        scenario.seed = overrides.seed.unwrap_or(scenario.seed);
        scenario.duration_s = overrides.duration_s.unwrap_or(scenario.duration_s);
        let aircraft_count = overrides.aircraft_count.unwrap_or(scenario.aircraft_count);
        if overrides.scale_rates {
            scenario.scale_rates(f64::from(aircraft_count) / f64::from(scenario.aircraft_count.max(1)));
        }
        scenario.aircraft_count = aircraft_count;
        scenario.text = Some(text.to_owned() + &overrides.format_comments());
        scenario.validate_values()?;
        Ok(scenario)
    }

    fn scale_rates(&mut self, factor: f64) {
        self.uplinks.per_hour *= factor;
        for fault in &mut self.faults {
            if let (Timing::Poisson { per_minute, .. }, AircraftChoice::Random) = (&mut fault.timing, &fault.aircraft) {
                *per_minute *= factor;
            }
        }
    }

    /// Checks every range and size limit. [`super::Schedule::new`] relies on this.
    pub fn validate_values(&self) -> anyhow::Result<()> {
        check_range("aircraft", self.aircraft_count, 1..=MAX_AIRCRAFT_COUNT)?;
        check_range("duration_s", self.duration_s, 0.02..=MAX_DURATION_S)?;
        check_range("gateways", self.gateway_count, 1..=self.aircraft_count)?;
        check_range("hosts", self.host_count, 1..=MAX_HOST_COUNT)?;
        self.validate_host_counts()?;
        self.bus.validate_ranges("bus").map_err(anyhow::Error::msg)?;
        self.ground_link.validate_ranges("ground_link").map_err(anyhow::Error::msg)?;
        self.validate_uplinks()?;
        self.disk.validate_ranges()?;
        self.machines.validate_ranges()?;
        self.devices.validate_ranges()?;
        self.tuning.validate_ranges().map_err(anyhow::Error::msg)?;

        let mut ids = HashSet::new();
        for (index, command) in self.commands.iter().enumerate() {
            self.validate_command(command).with_context(|| format!("[[command]] entry {index}"))?;
            if let Some(id) = &command.id {
                let is_generated = ["uplink-", "scripted-"].iter().any(|prefix| id.as_str().starts_with(prefix));
                ensure!(!is_generated, "[[command]] entry {index}: `id` \"{id}\" has the prefix of a generated ID");
                ensure!(ids.insert(id), "[[command]] entry {index}: `id` \"{id}\" is used twice");
            }
        }
        let entry_count = self.faults.len();
        ensure!(
            entry_count <= MAX_FAULT_ENTRY_COUNT,
            "there are {entry_count} [[fault]] entries; the limit is {MAX_FAULT_ENTRY_COUNT}"
        );
        for (index, fault) in self.faults.iter().enumerate() {
            self.validate_fault(fault).with_context(|| format!("[[fault]] entry {index}"))?;
        }
        let entry_count = self.changes.len();
        ensure!(
            entry_count <= MAX_CHANGE_ENTRY_COUNT,
            "there are {entry_count} [[change]] entries; the limit is {MAX_CHANGE_ENTRY_COUNT}"
        );
        for (index, change) in self.changes.iter().enumerate() {
            change.validate_bounds(self).with_context(|| format!("[[change]] entry {index}"))?;
        }
        let length = self.estimate_schedule_length();
        ensure!(
            length <= MAX_SCHEDULE_LENGTH,
            "the scenario has about {length:.0} uplinks and fault occurrences; the limit is {MAX_SCHEDULE_LENGTH}: \
             reduce `duration_s`, `uplinks.per_hour` or `per_minute`"
        );
        Ok(())
    }

    /// Rejects each `[[command]]` that the gateway would reject as invalid input under `law`.
    pub fn validate_setpoints(&self, law: &LawDescription) -> anyhow::Result<()> {
        self.commands.iter().enumerate().try_for_each(|(index, command)| {
            let (spec, _) = command.parse_command(index)?;
            check_setpoint_range(&law.envelope, &spec, law.initial_settings)
                .with_context(|| format!("[[command]] entry {index}"))
        })
    }

    /// No placement can be computed unless this succeeds.
    fn validate_host_counts(&self) -> anyhow::Result<()> {
        if let Some(count) = self.gateway_replicas {
            ensure!(matches!(count, 1 | 3), "`gateway_replicas` is {count}; expected 1 or 3");
        }
        let (gateway_hosts, airframe_hosts) = (self.gateway_hosts.unwrap_or(0), self.airframe_hosts.unwrap_or(0));
        ensure!(
            self.create_fleet().onboard_host_count > 0,
            "`gateway_hosts` is {gateway_hosts} and `airframe_hosts` is {airframe_hosts}, which leaves none of the \
             {} hosts onboard; expected at least one",
            self.host_count
        );
        Ok(())
    }

    fn validate_uplinks(&self) -> anyhow::Result<()> {
        let uplinks = &self.uplinks;
        check_range("uplinks.per_hour", uplinks.per_hour, 0.0..=1e8)?;
        check_range("uplinks.zipf", uplinks.zipf, 0.0..=100.0)?;
        check_range("uplinks.burst", uplinks.burst, 1..=256)?;
        check_range("uplinks.non_repeatable", uplinks.non_repeatable, 0.0..=1.0)?;
        check_range("uplinks.resubmit", uplinks.resubmit, 0.0..=1.0)?;
        check_range("uplinks.ttl_ms", uplinks.ttl_ms, 1..=MAX_TTL_MS)
    }

    pub(super) fn validate_time(&self, at_s: f64) -> anyhow::Result<()> {
        let duration_s = self.duration_s;
        ensure!(
            (0.0..duration_s).contains(&at_s),
            "`at_s` is {at_s}; expected at least 0 and less than `duration_s`, which is {duration_s}"
        );
        Ok(())
    }

    fn validate_command(&self, command: &ScriptedCommand) -> anyhow::Result<()> {
        self.validate_time(command.at_s)?;
        check_range("aircraft", command.aircraft, 0..=self.aircraft_count - 1)?;
        Ok(command.parse_command(0)?.0.validate_value()?)
    }

    fn validate_fault(&self, fault: &Fault) -> anyhow::Result<()> {
        fault.validate_bounds(self)?;
        let has_non_repeatable = self.uplinks.per_hour * self.uplinks.non_repeatable > 0.0
            || self.commands.iter().any(|command| command.action.get_setpoint_index().is_none());
        ensure!(
            has_non_repeatable || !fault.is_triggered,
            "`trigger` waits for a non-repeatable command, and the scenario has none: set `uplinks.per_hour` and \
             `uplinks.non_repeatable`, or add a [[command]]"
        );
        Ok(())
    }

    fn estimate_schedule_length(&self) -> f64 {
        let estimate_occurrence_count = |fault: &Fault| {
            let arrival_count = match fault.timing {
                Timing::Once { .. } => 1.0,
                Timing::Poisson { per_minute, start_s, end_s } => {
                    per_minute / 60.0 * (end_s.unwrap_or(f64::MAX).min(self.duration_s) - start_s)
                }
            };
            let aircraft_count = match &fault.aircraft {
                _ if fault.stops_gateway() || fault.hits_host() => self.aircraft_count as usize,
                AircraftChoice::All => self.aircraft_count as usize,
                AircraftChoice::Listed(numbers) => numbers.len(),
                AircraftChoice::Random => 1,
            };
            arrival_count * aircraft_count as f64
        };
        let uplink_count = self.uplinks.per_hour / 3600.0 * self.duration_s * (1.0 + self.uplinks.resubmit);
        uplink_count + self.faults.iter().map(estimate_occurrence_count).sum::<f64>()
    }
}

/// Rejects NaN too.
pub(super) fn check_range<T: PartialOrd + Display>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> anyhow::Result<()> {
    ensure!(range.contains(&value), "`{key}` is {value}; expected {} to {}", range.start(), range.end());
    Ok(())
}

fn merge_tables(base: &mut toml::Table, changes: toml::Table) {
    for (key, change) in changes {
        match (base.get_mut(&key), change) {
            (Some(toml::Value::Table(base)), toml::Value::Table(changes)) => merge_tables(base, changes),
            (_, change) => drop(base.insert(key, change)),
        }
    }
}
