//! The types of the report's fields.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use gerrow_record::{CommandId, FlightKind, Frame, Manifest, Process, Topology};
use serde::{Deserialize, Serialize};

/// What was flown.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Flight {
    pub kind: FlightKind,
    pub law_name: String,
    pub law_version: u32,
    pub host_count: u32,
    pub surface_lanes: Topology,
    pub seed: Option<u64>,
    pub scenario: Option<String>,
}

impl Flight {
    pub(super) fn from_manifest(manifest: &Manifest) -> Self {
        let Manifest { kind, host_count, surface_lanes, seed, ref law, ref scenario, .. } = *manifest;
        Self {
            kind,
            law_name: law.name.clone(),
            law_version: law.version,
            host_count,
            surface_lanes,
            seed,
            scenario: scenario.clone(),
        }
    }
}

/// One injected fault on one process. The order puts those of aircraft that missed a frame first in a bounded list.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FaultOccurrence {
    /// Its aircraft missed no frame in the whole flight.
    pub is_masked: bool,
    /// Frames since the start of the measured interval.
    pub frame_index: u64,
    pub aircraft: u32,
    pub target: Process,
    pub kind: String,
    pub mode: Option<String>,
    /// The index of the scenario's `[[fault]]` entry.
    pub entry: u32,
    /// `None` if it lasted to the end of the record.
    pub duration_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    P1,
    P2,
    P3,
    P4,
    P5,
    /// The record is not empty and has no unexplained gap.
    #[serde(rename = "record")]
    Record,
}

impl Promise {
    pub const ALL: [Self; 6] = [Self::P1, Self::P2, Self::P3, Self::P4, Self::P5, Self::Record];

    pub fn get_statement(self) -> &'static str {
        match self {
            Self::P1 => "every output is the majority's, and equals the recomputed law",
            Self::P2 => "each command executes at most once, and none is lost unreported",
            Self::P3 => "acknowledged commands were bound, and execute within 5 frames, in order",
            Self::P4 => "outputs are in frame order and never late",
            Self::P5 => "channels rejoin within 50 frames, and the safe state holds without a majority",
            Self::Record => "the record is not empty and has no unexplained gap",
        }
    }
}

impl fmt::Display for Promise {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(["P1", "P2", "P3", "P4", "P5", "record"][*self as usize])
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Violation {
    /// The simulator's seed.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seed: Option<u64>,
    pub frame: Frame,
    pub aircraft: u32,
    pub promise: Promise,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// Something was checked, and none of it violates the promise.
    pub held: bool,
    pub checked: Extent,
    pub violation_count: u64,
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.violation_count, self.checked) {
            (0, Extent::All) => formatter.pad("held"),
            (0, Extent::Part) => formatter.pad("partly checked"),
            (0, Extent::Nothing) => formatter.pad("UNVERIFIED"),
            (count, _) => formatter.pad(&format!("VIOLATED ({count})")),
        }
    }
}

/// How much of the flight a verdict is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Extent {
    All,
    Part,
    Nothing,
}

/// An applied output that the law does not reproduce.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Difference {
    pub frame: Frame,
    pub aircraft: u32,
    pub detail: String,
}

/// The first cause that applies, in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MissCause {
    Unavoidable,
    HostStall,
    DuringFault,
    Other,
}

impl MissCause {
    pub fn get_label(self) -> &'static str {
        ["unavoidable", "host stall", "during a fault", "other"][self as usize]
    }
}

/// The stage of the frame path at which a missed frame stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MissStage {
    Sample,
    Vote,
    Agreement,
    Delivery,
    Application,
    LaneMajority,
    Device,
    Surface,
    /// The last stage with an event is followed by one whose processes have a gap.
    Unrecorded,
}

impl MissStage {
    pub fn get_label(self) -> &'static str {
        match self {
            Self::Sample => "no sensor sampled",
            Self::Vote => "fewer than two channels voted",
            Self::Agreement => "no two votes matched",
            Self::Delivery => "no controller sent",
            Self::Application => "no lane applied",
            Self::LaneMajority => "only one lane applied",
            Self::Device => "late at the devices",
            Self::Surface => "not taken by the surface",
            Self::Unrecorded => "ended at an unrecorded stage",
        }
    }
}

/// All missed frames, counted in three ways.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MissCounts {
    pub stage: BTreeMap<MissStage, u64>,
    /// By how many hosts of the aircraft's frame path stalled in the frame.
    pub stalled_host_count: BTreeMap<usize, u64>,
    /// A frame counts for each of those hosts.
    pub stalled_host: BTreeMap<u32, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MissedRun {
    pub frame: Frame,
    pub aircraft: u32,
    /// Frames since the start of the measured interval, or for a service since `start_time_unix_s`.
    pub frame_index: u64,
    pub count: u64,
    pub cause: MissCause,
    pub stage: MissStage,
    /// The sensors, computers and lanes that recorded no sample, vote, send or application.
    pub silent: Vec<Process>,
    pub stalled_hosts: BTreeSet<u32>,
}

/// Defines a struct of counts, and how two of them merge: `sum` fields add up and `max` fields keep the larger.
macro_rules! define_counts {
    ($name:ident { sum: $($sum:ident),*; max: $($max:ident),*; }) => {
        #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        pub struct $name {
            $(pub $sum: u64,)*
            $(pub $max: u64,)*
        }

        impl $name {
            pub(super) fn merge_counts(&mut self, other: &Self) {
                $(self.$sum = self.$sum.saturating_add(other.$sum);)*
                $(self.$max = self.$max.max(other.$max);)*
            }
        }
    };
}

define_counts!(FrameCounts {
    sum: total, applied, missed, missed_unavoidable, missed_host_stall, missed_during_fault, missed_other, unchecked,
        not_recomputed, safe_state, lane_missed, samples_omitted;
    max: longest_missed_run;
});
define_counts!(CommandCounts {
    sum: submitted, acknowledged, executed, refused, lost, unknown, executed_twice, failed,
        duplicates_suppressed, restored_setpoints;
    max: first_binding_to_execution_frames_max;
});
define_counts!(Overruns { sum: lost_or_refused, first_binding, rejoin, safe_state; max: ; });
define_counts!(Failures { sum: f1, f2, f3; max: ; });
define_counts!(Changes { sum: requested, completed, moved_processes; max: ; });
define_counts!(Datagrams { sum: sent, dropped; max: ; });
define_counts!(Totals {
    sum: aircraft, healthy_channels_excluded, exclusions, readmissions, switchovers, faults_injected, faults_skipped;
    max: ;
});

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Commands {
    #[serde(flatten)]
    pub counts: CommandCounts,
    /// Never truncated: P2 promises each of them.
    pub lost_ids: Vec<CommandId>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CpuUsage {
    pub computers: f64,
    pub total: f64,
}

/// The mean for one aircraft, in IP bytes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct GroundLinkUsage {
    pub kbit_s_from_aircraft: f64,
    pub kbit_s_to_aircraft: f64,
    /// Of both directions.
    pub packets_per_s: f64,
}

/// What happened in one second of the measured interval.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub faults: BTreeMap<String, u64>,
    pub missed: BTreeMap<MissCause, u64>,
}
