//! A set of seeds, on all cores.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use gerrow_checker::{Report, Violation};
use gerrow_law::Law;
use rayon::prelude::*;

use super::{Simulation, remove_simulated_record};
use crate::scenario::{Overrides, Scenario};

/// Keeps one broken seed from filling the report's bounded list of violations.
const MAX_VIOLATIONS_PER_SEED: usize = 3;

/// Disjoint ranges of seeds, in ascending order.
pub struct SeedSet(Vec<Range<u64>>);

impl SeedSet {
    pub fn new(mut ranges: Vec<Range<u64>>) -> Self {
        ranges.sort_by_key(|range| range.start);
        let mut end_seed = 0;
        for range in &mut ranges {
            *range = range.start.max(end_seed)..range.end.max(end_seed);
            end_seed = range.end;
        }
        ranges.retain(|range| !range.is_empty());
        Self(ranges)
    }

    pub fn count_seeds(&self) -> u64 {
        self.0.iter().map(|range| range.end - range.start).sum()
    }

    fn iter_seeds(&self) -> impl Iterator<Item = u64> {
        self.0.iter().cloned().flatten()
    }
}

impl From<Range<u64>> for SeedSet {
    fn from(range: Range<u64>) -> Self {
        Self::new(vec![range])
    }
}

pub struct Campaign {
    /// `None`: each seed draws its own, to which `overrides` apply.
    pub scenario: Option<Scenario>,
    pub overrides: Overrides,
    pub seeds: SeedSet,
    pub law: Arc<dyn Law>,
    /// Start no seed above one that has failed.
    pub stops_at_failure: bool,
}

#[derive(Default)]
pub struct CampaignResult {
    pub report: Report,
    /// The first violation of each failing seed.
    pub failures: BTreeMap<u64, Violation>,
    /// The directory with the record of the only seed, or of the lowest failing one.
    pub recorded_directory: Option<PathBuf>,
}

impl Campaign {
    /// Runs the seeds, and records the only seed in `directory` or the lowest failing one in `directory/seed-N`.
    pub fn record_seeds(&self, directory: &Path, report_progress: impl Fn() + Sync) -> anyhow::Result<CampaignResult> {
        if let Some(seed) = self.seeds.iter_seeds().next().filter(|_| self.seeds.count_seeds() == 1) {
            let mut result = CampaignResult { recorded_directory: Some(directory.to_owned()), ..<_>::default() };
            result.add_report(seed, self.create_simulation(seed)?.record_fleet(directory)?);
            return Ok(result);
        }
        // An earlier record would not match the new report.
        remove_simulated_record(directory)?;
        let mut result = self.check_seeds(report_progress)?;
        if let Some(&seed) = result.failures.keys().next() {
            let seed_directory = directory.join(format!("seed-{seed}"));
            self.create_simulation(seed)?.record_fleet(&seed_directory)?;
            result.recorded_directory = Some(seed_directory);
        }
        Ok(result)
    }

    /// Runs the seeds in memory, in about ascending order, and calls `report_progress` after each.
    pub fn check_seeds(&self, report_progress: impl Fn() + Sync) -> anyhow::Result<CampaignResult> {
        let end_seed = AtomicU64::new(u64::MAX);
        let result = Mutex::new(CampaignResult::default());
        let seeds = self.seeds.iter_seeds().take_while(|&seed| seed < end_seed.load(Ordering::Relaxed));
        seeds.par_bridge().try_for_each(|seed| -> anyhow::Result<()> {
            let mut report = self.create_simulation(seed)?.check_fleet();
            if self.stops_at_failure && report.has_violations() {
                end_seed.fetch_min(seed, Ordering::Relaxed);
            }
            report.violations.truncate(MAX_VIOLATIONS_PER_SEED);
            for id in &mut report.commands.lost_ids {
                *id = format!("{seed}/{id}").try_into().unwrap_or_else(|_| id.clone());
            }
            if self.scenario.is_none() {
                // The entries of different scenarios have nothing in common but their index.
                report.faults.clear();
            }
            result.lock().expect("no holder of the lock panics").add_report(seed, report);
            report_progress();
            Ok(())
        })?;
        Ok(result.into_inner().expect("no holder of the lock panics"))
    }

    fn create_simulation(&self, seed: u64) -> anyhow::Result<Simulation> {
        match &self.scenario {
            Some(scenario) => Simulation::new(Scenario { seed, ..scenario.clone() }, Arc::clone(&self.law)),
            None => Simulation::draw(seed, &self.overrides, Arc::clone(&self.law)),
        }
    }
}

impl CampaignResult {
    fn add_report(&mut self, seed: u64, mut report: Report) {
        self.failures.extend(report.violations.first().map(|violation| (seed, violation.clone())));
        report.counters.insert("simulator.seeds".to_owned(), 1);
        report.counters.insert("simulator.failing_seeds".to_owned(), report.has_violations().into());
        let faults = report.faults.clone();
        self.report.merge_report(report);
        for (entry, added) in self.report.faults.iter_mut().zip(faults) {
            entry.description = added.description;
        }
    }
}
