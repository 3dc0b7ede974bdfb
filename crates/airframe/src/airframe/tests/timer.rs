//! Which outputs reach the physics, and when the surface times out.

use gerrow_law::surface::{Freshness, Summary, Surface, SurfaceReport, SurfaceRequest, SurfacesActuation};
use gerrow_law::{RetainedLayout, Values, create_reference_law};
use gerrow_physics::DeviceTime;
use gerrow_record::{Event, FRAME_NS, Frame};

use super::super::surface::SurfaceDevice;
use crate::link::tests::create_output;
use crate::{Airframe, AirframeAction, LaneMessage};

fn create_fence() -> SurfaceRequest {
    let (boot, epoch, marked_through) = ([1; 8], <_>::default(), Frame(0));
    SurfaceRequest {
        boot,
        number: 1,
        epoch,
        is_epoch_expired: false,
        marked_through,
        seed: None,
        closure: None,
        versions: Default::default(),
    }
}

/// A surface with one fenced lane. Frame N ends at N + 1 frames on the host's clock, and its output is N.
struct Flight {
    surface: SurfaceDevice,
    report: SurfaceReport,
    running_ns: i64,
}

impl Flight {
    fn new() -> Self {
        let mut surface = SurfaceDevice::new(
            Surface::start(1, None, Freshness::Unproven, 1),
            RetainedLayout::new(create_reference_law().get_description()).into(),
            0,
        );
        assert!(!surface.handle_message(0, LaneMessage::Request(create_fence()), 0));
        assert!(surface.handle_barrier_passed(DeviceTime::default()).is_empty());
        Self { report: surface.take_report().unwrap(), surface, running_ns: 0 }
    }

    fn send_output(&mut self, frame: u64) {
        let actuation = SurfacesActuation {
            fencing_token: self.report.grants[0].unwrap().fencing_token,
            summary: Summary { epoch: self.report.epoch, history: <_>::default(), ..create_output(frame).summary },
            output: Values::from_iter([frame as f32]),
            deadline_ns: (frame as i64 + 1) * FRAME_NS,
        };
        assert!(!self.surface.handle_message(0, LaneMessage::Output(actuation), 0));
    }

    /// Polls during `frame`, one frame later on the running clock. Returns the number of steps and their output.
    fn poll_steps(&mut self, frame: i64) -> Option<(u64, u64)> {
        self.running_ns += FRAME_NS;
        let step_counts =
            self.surface.poll_timers(DeviceTime { host_ns: frame * FRAME_NS, running_ns: self.running_ns })?;
        Some((step_counts.0, self.surface.create_advance(step_counts).controls[0] as u64))
    }
}

#[test]
fn p4_physics_gets_only_the_newest_output_of_a_backlog() {
    let mut flight = Flight::new();
    flight.send_output(10);
    assert_eq!(flight.poll_steps(10), Some((1, 10)));
    (11..=130).for_each(|frame| flight.send_output(frame));
    assert_eq!(flight.poll_steps(130), Some((6, 130)));
    assert_eq!(flight.surface.get_missed_frames().unwrap().count, 0);
}

#[test]
fn p4_p5_old_output_never_reaches_the_physics_and_the_timeout_excludes_the_stall() {
    let mut flight = Flight::new();
    flight.send_output(10);
    let steps: Vec<_> = (130..139).map(|frame| flight.poll_steps(frame)).collect();
    assert_eq!(steps, [[None; 7].as_slice(), &[Some((1, 0)); 2]].concat());
    flight.send_output(139);
    assert_eq!(flight.poll_steps(139), Some((1, 0)), "only a reset in the new epoch ends the safe output");
}

#[test]
fn p5_stall_does_not_delay_the_timeout_once_the_lanes_have_no_record_to_continue() {
    // The hold is not shortened by a lane whose clock is ahead, nor by one whose record is older than the last output.
    for (frame, marked_through, is_safe) in [(15, Frame(15), false), (16, Frame(14), false), (16, Frame(15), true)] {
        let mut flight = Flight::new();
        flight.send_output(10);
        flight.poll_steps(10);
        let request =
            SurfaceRequest { epoch: flight.report.epoch, is_epoch_expired: true, marked_through, ..create_fence() };
        assert!(!flight.surface.handle_message(0, LaneMessage::Request(request), 0));
        flight.poll_steps(frame);
        assert_eq!(flight.surface.create_advance((0, 0)).deadline_ns.is_none(), is_safe);
    }
}

#[test]
fn p5_gap_of_five_frames_enters_the_safe_output_also_before_the_timer_runs() {
    let mut flight = Flight::new();
    [10, 15, 21, 22].into_iter().for_each(|frame| flight.send_output(frame));
    let changes = flight.surface.take_events().filter_map(|event| match event {
        Event::SafeOutput { frame, entered } => Some((frame.0, entered)),
        _ => None,
    });
    assert_eq!(changes.collect::<Vec<_>>(), [(10, false), (21, true)]);
}

/// Ticks every millisecond for 400 ms without an input, but for one stall. Returns what it has shown, and the skipped ticks.
fn run_ticks(mut airframe: Airframe, start_ns: i64, skips_idle_ticks: bool) -> (Vec<String>, usize) {
    let (mut shown, mut skipped_count, mut actions) = (Vec::new(), 0, Vec::new());
    for now_ns in (1..50).chain(97..400).map(|time_ms| start_ns + time_ms * 1_000_000) {
        if skips_idle_ticks && airframe.is_idle(now_ns) {
            airframe.skip_tick(now_ns);
            skipped_count += 1;
            continue;
        }
        airframe.handle_tick(now_ns, now_ns as u64 / 1000);
        airframe.take_actions(&mut actions);
        let is_shown =
            |action: &AirframeAction| matches!(action, AirframeAction::Output(_) | AirframeAction::PublishReport(_));
        shown.extend(actions.drain(..).filter(is_shown).map(|action| format!("{now_ns}: {action:?}")));
    }
    (shown, skipped_count)
}

#[test]
fn p5_skipped_ticks_change_no_step_stall_or_timeout() {
    for flight in super::iter_flights(&[super::ONE_HOST, super::SEPARATE_HOST]) {
        let [(expected, _), (shown, skipped_count)] = [false, true].map(|skips_idle_ticks| {
            run_ticks(flight.world.airframe.clone().unwrap(), flight.world.now_ns, skips_idle_ticks)
        });
        assert_eq!(shown, expected);
        assert!(["Stall", "SafeOutput"].iter().all(|name| shown.iter().any(|action| action.contains(name))));
        assert!(skipped_count > 200, "{skipped_count}");
    }
}
