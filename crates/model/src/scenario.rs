//! The scenarios: each is a default schedule, a set of deviations and a bound.

use std::ops::Range;

use gerrow_record::{CommandAction, CommandSpec, CommandState, Note, Process, Refusal};

use crate::deviation::{Class, Deviation};
use crate::host::Disk;
use crate::invariants::Goal;
use crate::search::Report;

/// More than the fault model allows. One forgery then does the work of several.
const ACCOMPLICES: &[Process] = &[Process::CHANNELS[0], Process::CONTROLLERS[1]];
/// All but `Class::Outage`, whose schedules are ten times as long.
const SHORT_CLASSES: &[Class] = &[
    Class::Loss,
    Class::Reordering,
    Class::Isolation,
    Class::Stall,
    Class::FrameRestart,
    Class::CommandRestart,
    Class::Forgery,
    Class::Cancellation,
];

const COMMON_GOALS: &[(usize, Goal)] = &[
    (1, Goal::MissedFrame),
    (1, Goal::SafeState),
    (1, Goal::Switchover),
    (1, Goal::CompetingRecords),
    (1, Goal::OlderRecordRecovered),
    (1, Goal::DuplicateSuppressed),
    (1, Goal::ExecutedAfterBoundFrame),
    (1, Goal::ExecutedDespiteCancellation),
    (1, Goal::ClosedByCancellation),
    (1, Goal::ClosedAfterExpiry),
    (1, Goal::ResubmissionRecognized),
    (1, Goal::Noted(Note::FrameSkew)),
    (1, Goal::Noted(Note::SampleMissed)),
    (1, Goal::Noted(Note::UplinkRelayed)),
    (1, Goal::Noted(Note::RepairVote)),
    (1, Goal::Noted(Note::ParentRecomputed)),
    (1, Goal::Noted(Note::StateFetched)),
    (1, Goal::Noted(Note::StandbyDelivery)),
    (1, Goal::RecordRefused(Refusal::Late)),
    (1, Goal::RecordRefused(Refusal::WrongParent)),
    (1, Goal::RecordRefused(Refusal::InvalidCommand)),
    (1, Goal::RecordRefused(Refusal::Starting)),
    (1, Goal::Reported(CommandState::Executed)),
    (1, Goal::Reported(CommandState::Refused)),
    (1, Goal::Reported(CommandState::Lost)),
    (1, Goal::Reported(CommandState::Unknown)),
    (2, Goal::Noted(Note::FallbackVote)),
    (2, Goal::Noted(Note::ResetVote)),
    (2, Goal::Noted(Note::IntentOverrun)),
    (2, Goal::Noted(Note::SetpointRestored)),
    (2, Goal::ResubmissionForgotten),
];

#[derive(Clone)]
pub struct Scenario {
    pub name: &'static str,
    /// The most deviations in `cargo test`.
    pub small_bound: usize,
    /// The most deviations in a full check.
    pub large_bound: usize,
    pub(crate) liars: &'static [Process],
    /// What the default schedule does at the start of a frame. These don't count as deviations.
    pub(crate) script: Vec<(u64, Deviation)>,
    /// The frames in which a schedule may deviate.
    pub(crate) window: Range<u64>,
    pub(crate) classes: &'static [Class],
    /// The goals that must be reached, with the number of deviations that they need.
    pub(crate) goals: Vec<(usize, Goal)>,
}

impl Scenario {
    /// Returns the goals that are within the bound of `report` and that it did not reach.
    pub fn list_missing_goals(&self, report: &Report) -> Vec<Goal> {
        let in_bound = self.goals.iter().filter(|(deviation_count, _)| *deviation_count < report.schedule_counts.len());
        in_bound.map(|&(_, goal)| goal).filter(|goal| !report.goal_counts.contains_key(goal)).collect()
    }
}

fn create_submission(action: CommandAction, ttl_ms: u32) -> Deviation {
    let id = action.get_name().parse().expect("an action's name has 1 to 64 bytes");
    let value = (action == CommandAction::SetAltitude).then_some(3500.0);
    Deviation::Submit { order: CommandSpec { id, action, value }, ttl_ms }
}

pub fn list_scenarios() -> Vec<Scenario> {
    use Goal::*;
    let release_cargo = (0, create_submission(CommandAction::ReleaseCargo, 10_000));
    let set_altitude = (0, create_submission(CommandAction::SetAltitude, 10_000));
    // It expires after frame 1, in which it executes by default.
    let cut_fuel = (0, create_submission(CommandAction::CutFuelValve, 50));
    let restart_engine = (0, create_submission(CommandAction::RestartEngine, 10_000));
    let erase_gateway = (1, Deviation::Restart(Process::GATEWAY, Disk::Empty));
    let erase_channels = Process::CHANNELS.map(|channel| (2, Deviation::Restart(channel, Disk::Empty)));
    let base = Scenario {
        name: "lying-channel",
        small_bound: 1,
        large_bound: 2,
        // The default tuning routes the third channel's samples through this one.
        liars: &[Process::CHANNELS[1]],
        script: vec![release_cargo.clone(), set_altitude.clone(), cut_fuel.clone(), restart_engine],
        window: 0..3,
        classes: SHORT_CLASSES,
        goals: vec![(1, LiarInQuorum), (1, Exclusion), (2, RecordRefused(Refusal::NoQuorum))],
    };
    let add_common_goals =
        |scenario: Scenario| Scenario { goals: [&scenario.goals, COMMON_GOALS].concat(), ..scenario };
    vec![
        add_common_goals(base.clone()),
        add_common_goals(Scenario {
            name: "lying-controller",
            liars: &[Process::CONTROLLERS[0]],
            goals: vec![(1, RecordRefused(Refusal::NoQuorum))],
            ..base.clone()
        }),
        Scenario {
            name: "resubmission",
            liars: ACCOMPLICES,
            script: vec![release_cargo.clone(), set_altitude.clone(), erase_gateway.clone()],
            goals: vec![(0, ResubmissionRecognized), (1, Reported(CommandState::Unknown)), (2, ResubmissionForgotten)],
            ..base.clone()
        },
        Scenario {
            name: "reset",
            liars: ACCOMPLICES,
            script: [set_altitude.clone()].into_iter().chain(erase_channels).collect(),
            window: 7..8,
            goals: vec![(0, Noted(Note::ResetVote)), (1, LiarInQuorum), (2, OlderRecordRecovered)],
            ..base
        },
        Scenario {
            name: "recovery",
            small_bound: 1,
            large_bound: 2,
            liars: ACCOMPLICES,
            script: vec![set_altitude.clone(), (1, Deviation::Restart(Process::SURFACES, Disk::Empty))],
            window: 1..3,
            classes: SHORT_CLASSES,
            goals: vec![(1, RecordRefused(Refusal::Starting)), (1, Noted(Note::RepairRequested))],
        },
        Scenario {
            name: "stalls",
            small_bound: 2,
            large_bound: 2,
            liars: &[],
            script: vec![(0, create_submission(CommandAction::ReleaseCargo, 200))],
            window: 0..2,
            classes: &[Class::Stall, Class::Outage],
            goals: vec![(2, Noted(Note::IntentOverrun)), (1, Reported(CommandState::Unknown))],
        },
        Scenario {
            name: "quorums",
            small_bound: 2,
            large_bound: 3,
            liars: ACCOMPLICES,
            script: vec![set_altitude.clone(), release_cargo.clone()],
            window: 0..2,
            classes: &[Class::Loss, Class::Forgery],
            goals: vec![(2, LiarInQuorum), (2, CompetingRecords), (1, DuplicateSuppressed), (1, Switchover)],
        },
        Scenario {
            name: "restarts",
            small_bound: 2,
            large_bound: 3,
            liars: &[],
            script: vec![release_cargo.clone(), set_altitude.clone()],
            window: 0..2,
            classes: &[Class::CommandRestart],
            goals: vec![(1, ResubmissionRecognized), (1, Reported(CommandState::Unknown))],
        },
        Scenario {
            name: "outages",
            small_bound: 1,
            large_bound: 3,
            liars: &[],
            script: vec![release_cargo, cut_fuel, erase_gateway],
            window: 1..2,
            classes: &[Class::Outage, Class::CommandRestart],
            goals: vec![
                (1, ResubmissionRecognized),
                (1, Reported(CommandState::Unknown)),
                (3, ResubmissionForgotten),
                (3, ResubmissionUnreachable),
            ],
        },
    ]
}
