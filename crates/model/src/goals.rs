//! The states that the search must reach, or else the promises would hold vacuously.

use std::collections::{BTreeMap, HashSet};

use gerrow_record::{CommandState, Digest, EpochCause, Event, Frame, Note, Process, ProcessSet, Refusal, TimedEvent};
use gerrow_uplink::CommandRecord;

use crate::event_log::{EventLog, LogItem};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Goal {
    Noted(Note),
    RecordRefused(Refusal),
    Reported(CommandState),
    MissedFrame,
    /// The surface moved after exactly this many frames without an output.
    MissedRun(u64),
    SafeState,
    Switchover,
    Exclusion,
    /// A lane applied one of several records that healthy channels had voted for.
    CompetingRecords,
    /// A lane applied a record with one healthy channel's vote and the liar's.
    LiarInQuorum,
    EpochBegan(EpochCause),
    /// A restarted lane continued from a record before one that a lane had applied.
    OlderRecordRecovered,
    /// A lane applied a record that does not descend from one that a lane had applied before.
    AppliedRecordBypassed,
    /// A lane's device discarded a late output.
    OutputDiscarded,
    DuplicateSuppressed,
    ExecutedAfterBoundFrame,
    ExecutedDespiteCancellation,
    ClosedByCancellation,
    ClosedAfterExpiry,
    /// A gateway that had lost an executed ID fetched it from a controller, and acknowledged that execution.
    ResubmissionRecognized,
}

pub fn find_reached_goals(log: &EventLog, liars: &[Process]) -> HashSet<Goal> {
    let mut goals = HashSet::new();
    let mut voters = BTreeMap::<(Frame, Digest), ProcessSet>::new();
    let mut applications = Vec::<(Frame, Digest, Digest)>::new();
    let mut executed_ids = HashSet::new();
    let mut moved_frame = None;
    for item in log.iter_items() {
        let (process, event) = match item {
            LogItem::Event(TimedEvent { process, event, .. }) if !liars.contains(process) => (*process, event),
            LogItem::Record(record) => {
                goals.extend(find_record_goal(record).into_iter().chain([Goal::Reported(record.state)]));
                // A final row is never written again, unless the journal has lost it.
                if record.state == CommandState::Executed && !executed_ids.insert(&record.spec.id) {
                    goals.insert(Goal::ResubmissionRecognized);
                }
                continue;
            }
            _ => continue,
        };
        let goal = match *event {
            Event::Vote { frame, digest, .. } => {
                let channels = voters.entry((frame, digest)).or_default();
                *channels = *channels | process;
                continue;
            }
            Event::Applied { frame, digest, parent, .. } => {
                let voter_count = voters.get(&(frame, digest)).map_or(0, |channels| channels.count_members());
                let has_competitor = voters.keys().any(|&other| other.0 == frame && other.1 != digest);
                let has_sibling = applications.iter().any(|other| other.2 == parent && other.1 != digest);
                applications.push((frame, digest, parent));
                goals.extend((voter_count == 1).then_some(Goal::LiarInQuorum));
                goals.extend(has_competitor.then_some(Goal::CompetingRecords));
                goals.extend(has_sibling.then_some(Goal::AppliedRecordBypassed));
                continue;
            }
            Event::SurfaceMoved { frame, .. } => match moved_frame.replace(frame) {
                Some(previous) if frame > previous + 1 => Goal::MissedRun(frame.count_since(previous) - 1),
                _ => continue,
            },
            Event::EpochBegan { cause, .. } => Goal::EpochBegan(cause),
            Event::Fenced { frame, .. } if applications.iter().any(|other| other.0 > frame) => {
                Goal::OlderRecordRecovered
            }
            Event::Effect { frame, bound_frame, .. } if frame > bound_frame => Goal::ExecutedAfterBoundFrame,
            Event::Missed { .. } => Goal::MissedFrame,
            Event::Excluded { .. } => Goal::Exclusion,
            Event::Note { note, .. } => Goal::Noted(note),
            Event::RecordRefused { reason, .. } => Goal::RecordRefused(reason),
            Event::SafeOutput { entered: true, .. } => Goal::SafeState,
            Event::Switchover { .. } => Goal::Switchover,
            Event::DuplicateSuppressed { .. } => Goal::DuplicateSuppressed,
            Event::OutputDiscarded { .. } => Goal::OutputDiscarded,
            _ => continue,
        };
        goals.insert(goal);
    }
    goals
}

fn find_record_goal(record: &CommandRecord) -> Option<Goal> {
    match record.state {
        CommandState::Executed if record.cancel_requested => Some(Goal::ExecutedDespiteCancellation),
        CommandState::Refused | CommandState::Lost if record.cancel_requested => Some(Goal::ClosedByCancellation),
        CommandState::Refused | CommandState::Lost => record.signed.as_ref().map(|_| Goal::ClosedAfterExpiry),
        _ => None,
    }
}
