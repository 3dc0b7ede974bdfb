//! What the checker must know about a scenario.

use gerrow_law::LawDescription;
use gerrow_record::{Conditions, FaultEntry, FlightKind, LinkQuality, Manifest};

use super::{Fault, Scenario, Schedule, Target};
use crate::faults::LinkConditions;

impl Scenario {
    /// Returns the manifest of a flight that has not started. It counts the occurrences that `schedule` skips; each
    /// [`super::FaultAction::Count`] adds to those in the report.
    pub fn create_manifest(&self, kind: FlightKind, law: LawDescription, schedule: &Schedule) -> Manifest {
        let disk = &self.disk;
        let max_fsync_ms = match kind {
            FlightKind::Sim if disk.slow_fsync > 0.0 => disk.fsync_ms.max(disk.slow_fsync_ms),
            FlightKind::Sim => disk.fsync_ms,
            FlightKind::Run | FlightKind::Up => 0.0,
        };
        // A write to a full disk completes only when the disk has room again.
        let full_intervals = disk.full_s.iter().filter(|_| kind == FlightKind::Sim);
        let max_fsync_ms = full_intervals.map(|[start_s, end_s]| (end_s - start_s) * 1e3).fold(max_fsync_ms, f64::max);
        let mut bus = convert_link(self.bus);
        if kind == FlightKind::Sim {
            // A command also crosses the link to its device.
            bus.loss = bus.loss.max(self.devices.loss).max(self.devices.slow_actuation);
            bus.jitter_ms = bus.jitter_ms.max(self.devices.jitter_ms);
            bus.delay_ms += if self.host_count > 1 { self.machines.get_hop_range_ms()[1] } else { 0.0 };
        }
        let create_entry = |(fault, &skipped)| FaultEntry { description: describe_fault(fault), injected: 0, skipped };
        Manifest {
            scenario: self.text.clone(),
            surface_lanes: self.get_topology(),
            seed: Some(self.seed),
            conditions: Conditions {
                bus,
                ground_link: convert_link(self.ground_link),
                max_fsync_ms,
                ttl_ms: Some(self.uplinks.ttl_ms),
            },
            faults: self.faults.iter().zip(&schedule.skipped_counts).map(create_entry).collect(),
            // The simulator's aircraft all have a record from the start.
            ..Manifest::new(
                kind,
                law,
                if kind == FlightKind::Sim { self.count_all_aircraft() } else { self.aircraft_count },
            )
        }
    }
}

fn convert_link(link: LinkConditions) -> LinkQuality {
    let LinkConditions { loss, loss_burst_ms, corrupt, delay_ms, jitter_ms, duplicate: _, rate_kbit_s } = link;
    LinkQuality { loss, loss_burst_ms, corrupt, delay_ms, jitter_ms, rate_kbit_s }
}

fn describe_fault(fault: &Fault) -> String {
    let targets: Vec<_> = fault.targets.iter().map(Target::to_string).collect();
    let mode = fault.kind.get_mode_name().map(|mode| format!(" ({mode})")).unwrap_or_default();
    let trigger = if fault.is_triggered { " on a command" } else { "" };
    format!("{} {}{mode}{trigger}", fault.kind.get_name(), targets.join(" + "))
}
