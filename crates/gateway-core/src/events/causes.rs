//! The text of an event's cause.

use gerrow_protocol::message::Condition;
use gerrow_record::{FRAME_NS, Frame, Process, ProcessSet, Topology};

use super::EventKind;

const UNKNOWN_CAUSE: &str = "actuator:surfaces was paused, could not reach its surface, or got no voted output from controller:0 or controller:1";

pub fn format_process(topology: Topology, process: Process) -> String {
    match process.get_lane().filter(|_| topology != Topology::ONE_LANE) {
        Some(lane) => format!("lane:{lane}"),
        None => process.to_string(),
    }
}

fn format_processes(topology: Topology, processes: ProcessSet) -> String {
    let members = topology.iter_peers().filter(|&process| processes.has_any(process));
    members.map(|process| format_process(topology, process)).collect::<Vec<_>>().join(", ")
}

pub fn describe_restart(name: &str, silent_frame: Option<Frame>, frame: Frame) -> String {
    let silence_s = silent_frame.map(|first| frame.count_since(first) as f64 * FRAME_NS as f64 / 1e9);
    let silence = silence_s.map(|silence_s| format!(" after {silence_s:.1} s of silence")).unwrap_or_default();
    format!("{name} started again{silence}")
}

/// Returns the kind and the cause of a condition's start, or of its end.
pub fn describe_condition(
    topology: Topology,
    condition: Condition,
    subject: Process,
    observers: ProcessSet,
    is_start: bool,
) -> (EventKind, String) {
    use EventKind::*;
    let observers = format_processes(topology, observers);
    let (start, end): ((_, &str), (_, &str)) = match condition {
        Condition::Silent => ((Silent, &format!("is not heard by {observers}")), (Recovered, "is heard again")),
        Condition::Excluded => (
            (Excluded, &format!("computed another output than both other channels, according to {observers}")),
            (Readmitted, &format!("is no longer excluded by {observers}")),
        ),
        Condition::LawFailing => ((Faulty, "gets an error from its control law"), (Recovered, "votes again")),
        Condition::SensorInvalid => ((Faulty, "sends invalid samples"), (Recovered, "no longer sends invalid samples")),
        Condition::SensorFrozen => ((Faulty, "has frozen values"), (Recovered, "no longer has frozen values")),
        Condition::SensorDisagreeing => {
            ((Faulty, "disagrees with the other sensors"), (Recovered, "no longer disagrees with the other sensors"))
        }
        Condition::RecordFailing => {
            ((DiskFailed, "can't write its flight record"), (Recovered, "writes its flight record again"))
        }
        Condition::StorageFailing if subject.get_lane().is_some() => (
            (DiskFailed, "reports that the airframe can't write its checkpoint"),
            (Recovered, "reports that the airframe writes its checkpoint again"),
        ),
        Condition::StorageFailing => {
            ((DiskFailed, "can't write its data file"), (Recovered, "writes its data file again"))
        }
        Condition::StorageDamaged => {
            ((DiskFailed, "started with a damaged data file"), (Recovered, "started with an intact data file"))
        }
        Condition::SurfaceUnreachable => {
            ((SurfaceUnreachable, "gets no report from the surface"), (Recovered, "gets the surface's reports again"))
        }
        Condition::SafeState => {
            return match is_start {
                true => (SafeStateEntered, UNKNOWN_CAUSE.into()),
                false => (SafeStateLeft, "actuator:surfaces applies voted outputs again".into()),
            };
        }
    };
    let (kind, predicate) = if is_start { start } else { end };
    (kind, format!("{} {predicate}", format_process(topology, subject)))
}

/// Names the processes of the first stage of a frame that lacks its quorum. Fewer faults are tolerated, and explain nothing.
pub fn explain_missed_frames(topology: Topology, absent: ProcessSet, failing: ProcessSet) -> Option<String> {
    if ((ProcessSet::SENSORS | ProcessSet::COMPUTERS) & !absent).is_empty() {
        return Some("every sensor and computer was stopped or silent".into());
    }
    let stages = [
        (ProcessSet::SENSORS, 3, "no healthy sensor"),
        (ProcessSet::LANES, topology.get_lane_majority(), "too few running lanes"),
        (ProcessSet::CHANNELS, 2, "fewer than two healthy channels"),
        (ProcessSet::CONTROLLERS, 2, "no healthy controller"),
    ];
    let has_failed = |&(members, min_count, _): &(ProcessSet, usize, _)| {
        ((absent | failing) & members).count_members() as usize >= min_count
    };
    let (members, _, summary) = stages.into_iter().find(has_failed)?;
    let groups = [(absent & members, "silent"), (failing & !absent & members, "faulty")];
    let groups = groups.into_iter().filter(|(processes, _)| !processes.is_empty());
    let groups: Vec<_> =
        groups.map(|(processes, state)| format!("{} {state}", format_processes(topology, processes))).collect();
    Some(format!("{summary} ({})", groups.join("; ")))
}
