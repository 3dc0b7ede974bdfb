//! The scenarios: each is a default schedule, a set of deviations and a bound.

use std::ops::Range;

use gerrow_harness::Request;
use gerrow_record::{
    CommandAction, CommandSpec, CommandState, EpochCause, FRAME_NS, Note, Process, ProcessSet, Refusal, Topology,
    reference,
};

use crate::deviation::{Class, Deviation, Disk, OUTAGE_FRAMES};
use crate::environment::Links;
use crate::goals::Goal;
use crate::search::Report;

/// More than the fault model allows. One forgery then does the work of several.
const ACCOMPLICES: &[Process] = &[Process::CHANNELS[0], Process::CONTROLLERS[1]];
/// `Outage` makes schedules ten times as long, and `Interruption` and `Device` several times as many.
const SHORT_CLASSES: &[Class] = &[
    Class::Loss,
    Class::Reordering,
    Class::Isolation,
    Class::Stall,
    Class::ChannelRestart,
    Class::LaneRestart,
    Class::LaneLink,
    Class::CommandRestart,
    Class::Forgery,
    Class::Cancellation,
];

const LANE_CLASSES: &[Class] = &[Class::LaneLink, Class::LaneRestart, Class::LaneForgery];
const SURFACE_CLASSES: &[Class] = &[Class::SurfaceRestart, Class::Device, Class::LaneRestart];
const SHORT_TAIL_FRAMES: u64 = 10;

const COMMON_GOALS: &[(usize, Goal)] = &[
    (1, Goal::MissedFrame),
    (1, Goal::SafeState),
    (1, Goal::Switchover),
    (1, Goal::CompetingRecords),
    (1, Goal::DuplicateSuppressed),
    (1, Goal::ExecutedAfterBoundFrame),
    (1, Goal::ExecutedDespiteCancellation),
    (1, Goal::ClosedByCancellation),
    (1, Goal::ClosedAfterExpiry),
    (1, Goal::Noted(Note::FrameSkew)),
    (1, Goal::Noted(Note::SampleMissed)),
    (1, Goal::Noted(Note::UplinkRelayed)),
    (1, Goal::Noted(Note::RepairVote)),
    (1, Goal::Noted(Note::ParentRecomputed)),
    (1, Goal::Noted(Note::StateFetched)),
    (1, Goal::Noted(Note::StandbyDelivery)),
    (1, Goal::RecordRefused(Refusal::Late)),
    (1, Goal::RecordRefused(Refusal::WrongParent)),
    (1, Goal::RecordRefused(Refusal::Starting)),
    (1, Goal::Reported(CommandState::Executed)),
    (1, Goal::Reported(CommandState::Refused)),
    (1, Goal::Reported(CommandState::Lost)),
    (2, Goal::Noted(Note::FallbackVote)),
    (2, Goal::Noted(Note::ResetVote)),
];

const SURFACE_GOALS: &[(usize, Goal)] = &[
    (1, Goal::EpochBegan(EpochCause::Restart)),
    (1, Goal::EpochBegan(EpochCause::MemoryLost)),
    (1, Goal::EpochBegan(EpochCause::Seeded)),
    (1, Goal::Noted(Note::ResetVote)),
    (1, Goal::Reported(CommandState::Unknown)),
];

#[derive(Clone)]
pub struct Scenario {
    pub name: &'static str,
    /// The most deviations in `cargo test`.
    pub small_bound: usize,
    /// The most deviations in a full check.
    pub large_bound: usize,
    pub(crate) topology: Topology,
    pub(crate) liars: &'static [Process],
    /// What the default schedule does at the start of a frame. These don't count as deviations.
    pub(crate) script: Vec<(u64, Deviation)>,
    /// The frames in which a schedule may deviate.
    pub(crate) window: Range<u64>,
    /// The most frames that a schedule continues after the window.
    pub(crate) tail_frames: u64,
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

fn create_submission(action: CommandAction, ttl_ms: u32) -> (u64, Deviation) {
    let id = action.get_name().parse().expect("an action's name has 1 to 64 bytes");
    let value = action.get_setpoint_index().map(|index| [3500.0, 180.0, 160.0][index]);
    (
        0,
        Deviation::Submit(Request {
            spec: CommandSpec { id, action, value: value.into() },
            table: None,
            ttl_ms,
            is_new_id: true,
        }),
    )
}

pub fn list_scenarios() -> Vec<Scenario> {
    [list_one_lane_scenarios(), list_three_lane_scenarios()].concat()
}

fn list_one_lane_scenarios() -> Vec<Scenario> {
    use Goal::*;
    let release_cargo = create_submission(reference::RELEASE_CARGO, 10_000);
    let set_altitude = create_submission(reference::SET_ALTITUDE, 10_000);
    // It expires after frame 1, in which it executes by default.
    let cut_fuel = create_submission(reference::CUT_FUEL_VALVE, 50);
    let restart_engine = create_submission(reference::RESTART_ENGINE, 10_000);
    let erase_gateway = (1, Deviation::Restart(Process::GATEWAY, Disk::Empty));
    let erase_channels = Process::CHANNELS.map(|channel| (2, Deviation::Restart(channel, Disk::Empty)));
    let base = Scenario {
        name: "lying-channel",
        small_bound: 1,
        large_bound: 2,
        topology: Topology::ONE_LANE,
        liars: &[Process::CHANNELS[1]],
        script: vec![release_cargo.clone(), set_altitude.clone(), cut_fuel.clone(), restart_engine],
        window: 0..3,
        tail_frames: SHORT_TAIL_FRAMES,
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
            tail_frames: OUTAGE_FRAMES,
            goals: vec![(0, ResubmissionRecognized)],
            ..base
        },
        Scenario {
            name: "reset",
            liars: ACCOMPLICES,
            script: [set_altitude.clone()].into_iter().chain(erase_channels).collect(),
            window: 7..9,
            goals: vec![(0, Noted(Note::ResetVote)), (1, LiarInQuorum)],
            ..base
        },
        Scenario {
            name: "recovery",
            liars: ACCOMPLICES,
            script: vec![set_altitude.clone(), (1, Deviation::Restart(Process::SURFACES, Disk::Empty))],
            window: 1..3,
            goals: vec![(1, RecordRefused(Refusal::Starting)), (1, Noted(Note::RepairRequested))],
            ..base
        },
        Scenario {
            name: "surface-restarts",
            small_bound: 2,
            large_bound: 3,
            liars: &[],
            script: vec![set_altitude.clone(), create_submission(reference::SET_HEADING, 10_000)],
            window: 0..3,
            tail_frames: 3 * SHORT_TAIL_FRAMES,
            classes: SURFACE_CLASSES,
            goals: [SURFACE_GOALS, &[(2, Noted(Note::SetpointRestored))]].concat(),
            ..base
        },
        Scenario {
            name: "stalls",
            small_bound: 2,
            liars: &[],
            script: vec![create_submission(reference::RELEASE_CARGO, 200)],
            window: 0..2,
            tail_frames: OUTAGE_FRAMES + SHORT_TAIL_FRAMES,
            classes: &[Class::Stall, Class::Outage, Class::Device],
            goals: vec![(1, Reported(CommandState::Unknown))],
            ..base
        },
        Scenario {
            name: "devices",
            liars: &[],
            script: vec![create_submission(reference::RELEASE_CARGO, 90), cut_fuel.clone()],
            window: 0..2,
            classes: &[Class::Device, Class::Interruption, Class::Stall, Class::CommandRestart, Class::Cancellation],
            goals: vec![
                (1, OutputDiscarded),
                (2, Noted(Note::IntentOverrun)),
                (1, Reported(CommandState::Failed)),
                (1, Reported(CommandState::Lost)),
            ],
            ..base
        },
        // A cancelled command is not signed again, so its closure is its outcome.
        Scenario {
            name: "cancellations",
            large_bound: 3,
            liars: &[],
            script: vec![release_cargo.clone()],
            window: 0..1,
            classes: &[Class::Device, Class::CommandRestart, Class::Cancellation],
            goals: vec![(1, Noted(Note::CommandClosed)), (2, ClosedByCancellation), (1, ExecutedDespiteCancellation)],
            ..base
        },
        Scenario {
            name: "device-restarts",
            liars: &[],
            script: vec![release_cargo.clone(), cut_fuel.clone()],
            window: 0..2,
            tail_frames: OUTAGE_FRAMES,
            classes: &[Class::DeviceRestart, Class::CommandRestart],
            goals: vec![(1, Reported(CommandState::Unknown)), (1, ResubmissionRecognized)],
            ..base
        },
        Scenario {
            name: "quorums",
            small_bound: 2,
            large_bound: 3,
            liars: ACCOMPLICES,
            script: vec![set_altitude.clone(), release_cargo.clone()],
            window: 0..2,
            classes: &[Class::Loss, Class::Forgery],
            goals: vec![(2, LiarInQuorum), (2, CompetingRecords), (1, DuplicateSuppressed)],
            ..base
        },
        Scenario {
            name: "restarts",
            small_bound: 2,
            large_bound: 3,
            liars: &[],
            script: vec![release_cargo.clone(), set_altitude.clone()],
            window: 0..2,
            tail_frames: OUTAGE_FRAMES,
            classes: &[Class::CommandRestart],
            goals: vec![(1, ResubmissionRecognized)],
            ..base
        },
        Scenario {
            name: "outages",
            large_bound: 3,
            liars: &[],
            script: vec![release_cargo, set_altitude, cut_fuel, erase_gateway],
            window: 1..2,
            tail_frames: OUTAGE_FRAMES + SHORT_TAIL_FRAMES,
            classes: &[Class::Outage, Class::CommandRestart],
            goals: vec![(1, ResubmissionRecognized), (2, ClosedAfterExpiry)],
            ..base
        },
    ]
}

fn list_three_lane_scenarios() -> Vec<Scenario> {
    use Goal::*;
    let set_altitude = create_submission(reference::SET_ALTITUDE, 10_000);
    let erase_lane = |lane: usize| (1, Deviation::Restart(Process::LANES[lane], Disk::Empty));
    let disconnect = |senders, receivers, duration_ns| {
        (0, Deviation::Disconnect { links: Links { senders, receivers }, duration_ns })
    };
    let base = Scenario {
        name: "lanes-lying-channel",
        small_bound: 1,
        large_bound: 2,
        topology: Topology::THREE_LANES,
        liars: &[Process::CHANNELS[1]],
        script: vec![create_submission(reference::SET_ALTITUDE, 90)],
        window: 0..3,
        tail_frames: 2 * SHORT_TAIL_FRAMES,
        classes: SHORT_CLASSES,
        goals: vec![(1, LiarInQuorum), (1, Exclusion), (2, CompetingRecords), (2, Reported(CommandState::Lost))],
    };
    vec![
        base.clone(),
        Scenario {
            name: "lanes-lying-controller",
            liars: &[Process::CONTROLLERS[0]],
            goals: vec![(1, RecordRefused(Refusal::NoQuorum)), (1, MissedFrame), (2, SafeState)],
            ..base.clone()
        },
        // `channel:2` lacks a sample, so frame 0 has two certificates before any honest controller can deliver one.
        Scenario {
            name: "lanes-two-certificates",
            large_bound: 3,
            liars: ACCOMPLICES,
            script: vec![
                set_altitude.clone(),
                disconnect(ProcessSet::CHANNELS | Process::SENSORS[0], Process::CHANNELS[2].into(), FRAME_NS),
                disconnect(ProcessSet::CONTROLLERS, ProcessSet::LANES, FRAME_NS / 2),
            ],
            window: 0..2,
            classes: LANE_CLASSES,
            goals: vec![(1, CompetingRecords), (1, LiarInQuorum), (2, AppliedRecordBypassed)],
            ..base
        },
        Scenario {
            name: "lanes-recovery",
            small_bound: 1,
            large_bound: 2,
            liars: ACCOMPLICES,
            script: vec![set_altitude.clone(), erase_lane(1)],
            window: 0..4,
            classes: LANE_CLASSES,
            // No two deviations cost more than 3 frames, so the safe state is the goal of the next scenario.
            goals: vec![(1, RecordRefused(Refusal::Starting)), (2, MissedRun(3))],
            ..base
        },
        // The third lane hears nothing, so one delay of the erased lane's return enters the safe state.
        Scenario {
            name: "lanes-safe-recovery",
            liars: ACCOMPLICES,
            script: vec![
                set_altitude.clone(),
                disconnect(!ProcessSet::default(), Process::LANES[2].into(), 8 * FRAME_NS),
                erase_lane(1),
            ],
            window: 0..4,
            classes: LANE_CLASSES,
            goals: vec![(1, RecordRefused(Refusal::Starting)), (1, SafeState), (1, Noted(Note::ResetVote))],
            ..base
        },
        // The third lane is behind, so every output depends on both of the others.
        Scenario {
            name: "lanes-restarts",
            large_bound: 3,
            liars: &[],
            script: vec![
                set_altitude.clone(),
                disconnect(!ProcessSet::default(), Process::LANES[2].into(), 2 * FRAME_NS),
            ],
            window: 0..3,
            classes: &[Class::LaneLink, Class::LaneRestart],
            goals: vec![(2, OlderRecordRecovered), (2, AppliedRecordBypassed)],
            ..base
        },
        Scenario {
            name: "lanes-surface-restarts",
            liars: &[],
            script: vec![set_altitude.clone()],
            window: 0..3,
            classes: &[Class::SurfaceRestart, Class::Device, Class::LaneRestart, Class::LaneLink],
            goals: SURFACE_GOALS.to_vec(),
            ..base
        },
        Scenario {
            name: "lanes-interruptions",
            liars: &[],
            script: vec![set_altitude],
            window: 0..2,
            classes: &[Class::Interruption, Class::Stall, Class::LaneRestart],
            goals: vec![(1, OutputDiscarded), (2, SafeState)],
            ..base
        },
    ]
}
