//! A collector and an alert latch on scripted observations and statuses.

use gerrow_protocol::config::BootId;
use gerrow_protocol::message::Condition::{
    Excluded, SafeState, SensorInvalid, Silent, StorageFailing, SurfaceUnreachable,
};
use gerrow_protocol::message::ObservedChange::{
    Booted, Entered, Left, MissedFrames, SurfaceReported, SurfaceRestarted,
};
use gerrow_protocol::message::{Observation, ObservationPage, ObservedChange, SurfaceMode};
use gerrow_record::{Epoch, Frame, Process, Topology};
use gerrow_uplink::{AircraftMode, AircraftStatus, Health};

use super::EventKind::{EventsLost, FramesMissed, Recovered, Restarted, SafeStateEntered, SafeStateLeft, Started};
use super::collector::CollectorState;
use super::*;
use crate::test_support::create_healthy_status;

const CHANNELS: [Process; 3] = Process::CHANNELS;
const CONTROLLERS: [Process; 2] = Process::CONTROLLERS;
const LANES: [Process; 3] = Process::LANES;
const BOOT: BootId = BootId([1; 8]);

/// All three clocks show the frame time.
struct Fixture {
    collector: Collector,
    status: AircraftStatus,
    frame: Frame,
    next_indexes: [u64; Process::PEER_COUNT],
    stored_state: CollectorState,
}

impl Fixture {
    fn new(topology: Topology) -> Self {
        let (collector, status) = (Collector::new(0, topology, CollectorState::default()), create_healthy_status());
        Self {
            collector,
            status,
            frame: Frame(1000),
            next_indexes: Default::default(),
            stored_state: Default::default(),
        }
    }

    fn send_page(&mut self, observer: Process, entries: &[(u64, Process, ObservedChange)]) -> Option<u64> {
        let observations =
            entries.iter().map(|&(frame, subject, change)| Observation { frame: Frame(frame), subject, change });
        let first_index = self.next_indexes[observer.get_index()];
        self.next_indexes[observer.get_index()] += entries.len() as u64;
        let page = ObservationPage { first_index, observations: observations.collect(), ..Default::default() };
        self.collector.handle_page(observer, BOOT, &page, self.frame.get_start_ns())
    }

    fn run_frames(&mut self, frame_count: u64) -> Vec<AircraftEvent> {
        let mut all_events = Vec::new();
        for _ in 0..frame_count {
            self.frame = self.frame + 1;
            let now_ns = *self.status.frame_time_ns.insert(self.frame.get_start_ns());
            self.collector.observe_status(&self.status, now_ns);
            if let Some((events, state)) = self.collector.take_events(&self.status, now_ns, now_ns as u64 / 1000) {
                all_events.extend(events);
                self.stored_state = serde_json::from_value(serde_json::json!(state)).unwrap();
            }
        }
        all_events
    }

    fn collect_kinds(&mut self) -> Vec<EventKind> {
        self.run_frames(200).into_iter().map(|event| event.kind).collect()
    }

    /// Includes any process's `EventsLost`.
    fn collect_kinds_of(&mut self, process: Process, frame_count: u64) -> Vec<EventKind> {
        let events = self.run_frames(frame_count).into_iter();
        events.filter(|event| event.process == process || event.kind == EventsLost).map(|event| event.kind).collect()
    }

    fn collect_safe_states(&mut self) -> Vec<(EventKind, u64)> {
        let events =
            self.run_frames(200).into_iter().filter(|event| matches!(event.kind, SafeStateEntered | SafeStateLeft));
        events.map(|event| (event.kind, event.frame.unwrap())).collect()
    }

    /// Sends a page of `boot` that follows one which the gateway has missed.
    fn send_page_after_gap(&mut self, process: Process, boot: BootId) {
        let page = ObservationPage { first_index: 1, ..Default::default() };
        assert_eq!(self.collector.handle_page(process, boot, &page, self.frame.get_start_ns()), Some(0));
    }
}

fn report_safe(epoch: u64) -> ObservedChange {
    SurfaceReported(Epoch(epoch), SurfaceMode::Safe)
}

fn report_flying(epoch: u64) -> ObservedChange {
    SurfaceReported(Epoch(epoch), SurfaceMode::Flying)
}

fn create_silent_status(silent: &[Process]) -> AircraftStatus {
    let mut status = create_healthy_status();
    silent.iter().for_each(|process| status.processes[process.get_index()].health = Health::Silent);
    status
}

#[test]
fn safe_state_gets_its_own_time_and_a_cause_that_arrives_later() {
    let mut fixture = Fixture::new(Topology::THREE_LANES);
    for lane in LANES {
        fixture.send_page(lane, &[(105, lane, report_safe(2)), (108, lane, report_flying(2))]);
    }
    assert_eq!(fixture.run_frames(40), []);
    let [first, second, _] = CHANNELS;
    fixture.send_page(
        CONTROLLERS[0],
        &[(50, first, Entered(Silent)), (100, second, Entered(Silent)), (104, second, Left(Silent))],
    );
    let [entered, left] = &fixture.run_frames(200)[..] else { panic!("expected two events") };
    assert_eq!((entered.kind, entered.time_unix_us, left.kind), (SafeStateEntered, 2_120_000, SafeStateLeft));
    assert_eq!(entered.cause, "fewer than two healthy channels (channel:0, channel:1 silent)");
}

#[test]
fn paused_majority_of_lanes_gives_one_safe_state_whether_or_not_the_third_reports_it() {
    let (lane, run) = (LANES[2], MissedFrames { count: 20, span: 20 });
    let entries = [(105, lane, report_safe(2)), (120, lane, report_flying(2)), (100, lane, run)];
    for third_entries in [&entries[..], &entries[2..]] {
        let mut fixture = Fixture::new(Topology::THREE_LANES);
        LANES[..2].iter().for_each(|&paused| {
            _ = fixture.send_page(
                paused,
                &[(105, paused, report_safe(2)), (120, paused, report_flying(2)), (100, paused, run)],
            )
        });
        fixture.send_page(lane, third_entries);
        let events = fixture.run_frames(200).into_iter().filter(|event| event.kind != FramesMissed);
        let events: Vec<_> = events.map(|event| (event.kind, event.frame)).collect();
        assert_eq!(events, [(SafeStateEntered, Some(105)), (SafeStateLeft, Some(120))]);
    }
}

#[test]
fn one_computer_can_neither_accuse_a_process_nor_hide_its_failure() {
    let (mut fixture, liar, subject) = (Fixture::new(Topology::ONE_LANE), CHANNELS[0], CHANNELS[1]);
    let changes =
        [Booted(BOOT), Entered(Silent), Entered(Excluded), Entered(SafeState), report_safe(2), Entered(StorageFailing)];
    for subject in [subject, Process::GATEWAY, Process::AIRFRAME, LANES[2]] {
        fixture.send_page(liar, &changes.map(|change| (u64::MAX, subject, change)).repeat(2));
    }
    assert_eq!(fixture.collect_kinds(), []);
    for controller in CONTROLLERS {
        fixture.send_page(controller, &[(1100, subject, Entered(Silent)), (1125, subject, Booted(BootId([2; 8])))]);
    }
    fixture.send_page(liar, &[(1101, subject, Left(Silent))]);
    assert_eq!(fixture.collect_kinds(), [EventKind::Silent, Restarted, Recovered]);
}

#[test]
fn flood_is_limited_to_a_burst_and_two_events_a_second() {
    let (mut fixture, mut event_count) = (Fixture::new(Topology::ONE_LANE), 0);
    for _ in 0..1000 {
        fixture.send_page(CONTROLLERS[0], &[(0, CONTROLLERS[0], ObservedChange::Switchover); 16]);
        event_count += fixture.run_frames(1).len();
        fixture.next_indexes[CONTROLLERS[0].get_index()] = event_count as u64;
    }
    assert!((512..=512 + 2 * 20 + 16).contains(&event_count), "{event_count}");
}

#[test]
fn new_leader_requests_only_the_gap_and_repeats_no_event() {
    let (mut fixture, lane) = (Fixture::new(Topology::ONE_LANE), LANES[0]);
    let entries = [(105, lane, report_safe(2)), (108, lane, report_flying(2))];
    fixture.send_page(lane, &entries[..1]);
    assert_eq!(fixture.collect_kinds(), [SafeStateEntered]);
    fixture.send_page(lane, &entries[1..]);
    fixture.collector = Collector::new(0, Topology::ONE_LANE, fixture.stored_state.clone());
    assert_eq!(fixture.send_page(lane, &[]), Some(1));
    fixture.next_indexes = Default::default();
    fixture.send_page(lane, &entries);
    assert_eq!(fixture.collect_kinds(), [SafeStateLeft]);

    let observations = vec![Observation { frame: Frame(900), subject: lane, change: report_safe(3) }];
    let page = ObservationPage { first_index: 9, is_oldest: true, has_more: false, observations };
    assert_eq!(fixture.collector.handle_page(lane, BOOT, &page, fixture.frame.get_start_ns()), None);
    assert_eq!(fixture.collect_kinds(), [EventsLost, SafeStateEntered]);
}

#[test]
fn alert_outlasts_its_cause_and_returns_when_the_aircraft_gets_worse() {
    let (mut latch, mut status) = (AlertLatch::new(0, None), create_healthy_status());
    status.processes[Process::CARGO.get_index()].health = Health::Silent;
    latch.observe_status(&status, false, 1);
    assert_eq!(latch.take_change(), None);
    latch.observe_status(&status, true, 2);
    assert!(latch.acknowledge_alert(2, "day", 3).unwrap().is_some());
    assert_eq!(latch.acknowledge_alert(2, "night", 4), Ok(None));
    latch.observe_status(&status, true, 5);
    assert_eq!(latch.take_change().unwrap().acknowledged_by.as_deref(), Some("day"));

    status.mode = AircraftMode::SafeState;
    latch.observe_status(&status, true, 6);
    latch.observe_status(&create_healthy_status(), true, 7);
    assert!(latch.acknowledge_alert(2, "day", 8).is_err());
    let alert = latch.take_change().unwrap();
    assert_eq!((alert.time_unix_us, alert.end_time_unix_us, alert.acknowledged_by), (6, Some(7), None));
    for (time_unix_us, is_new) in [(5, false), (9, true)] {
        latch.observe_event(&AircraftEvent::new(time_unix_us, 0, SafeStateEntered, LANES[0], String::new()));
        assert_eq!(latch.take_change().is_some(), is_new);
    }
}

#[test]
fn acknowledged_alert_hides_no_fault_that_takes_the_place_of_another_or_returns() {
    let (mut latch, cargo, fuel) = (AlertLatch::new(0, None), Process::CARGO, Process::ACTUATORS[2]);
    let steps: [(&[Process], bool); 6] = [
        (&[cargo, CHANNELS[0]], true),
        (&[cargo], false),
        (&[cargo, fuel], true),
        (&[cargo, fuel], false),
        (&[cargo], false),
        (&[cargo, fuel], true),
    ];
    for (time_unix_us, (silent, expected)) in (1..).zip(steps) {
        latch.observe_status(&create_silent_status(silent), true, time_unix_us);
        assert_eq!(latch.acknowledge_alert(time_unix_us, "day", time_unix_us).is_ok(), expected, "step {time_unix_us}");
    }
}

#[test]
fn acknowledged_alert_hides_no_fault_that_returns_during_a_change_of_leader() {
    let fuel = Process::ACTUATORS[2];
    for is_end_observed in [true, false] {
        let (mut latch, status) = (AlertLatch::new(0, None), create_silent_status(&[Process::CARGO, fuel]));
        latch.observe_status(&status, true, 10);
        latch.acknowledge_alert(10, "day", 11).unwrap();
        if is_end_observed {
            latch.observe_status(&create_silent_status(&[Process::CARGO]), true, 20);
        }
        let mut latch = AlertLatch::new(0, latch.take_change());
        if !is_end_observed {
            latch.observe_event(&AircraftEvent::new(5, 0, EventKind::Silent, fuel, String::new()));
            latch.observe_status(&status, true, 25);
            assert_eq!(latch.take_change(), None, "the event of the acknowledged fault raises nothing");
            latch.observe_event(&AircraftEvent::new(30, 0, EventKind::Silent, fuel, String::new()));
        }
        latch.observe_status(&status, true, 40);
        let alert = latch.take_change().map(|alert| (alert.time_unix_us, alert.acknowledged_by));
        assert_eq!(alert, Some((40, None)), "is_end_observed = {is_end_observed}");
    }
}

#[test]
fn alert_keeps_the_reasons_and_the_time_of_the_unacknowledged_one_that_it_replaces() {
    let mut latch = AlertLatch::new(0, None);
    for second in [10, 20, 30] {
        let time_unix_us = second * 1_000_000;
        latch.observe_event(&AircraftEvent::new(time_unix_us, 0, SafeStateEntered, LANES[0], "no sensor".into()));
        latch.observe_status(&create_silent_status(&[Process::CARGO]), true, time_unix_us + 1);
    }
    let expected = [
        "actuator:cargo is silent",
        "earlier, at 1970-01-01T00:00:10Z: safe state: no sensor",
        "earlier, at 1970-01-01T00:00:10Z: actuator:cargo is silent",
    ];
    assert_eq!(latch.take_change().unwrap().reasons, expected);
}

#[test]
fn alert_whose_end_the_gateway_saw_late_covers_no_later_safe_state() {
    let mut latch = AlertLatch::new(0, None);
    latch.observe_status(&AircraftStatus { mode: AircraftMode::SafeState, ..create_healthy_status() }, true, 10);
    latch.acknowledge_alert(10, "day", 11).unwrap();
    latch.observe_status(&create_healthy_status(), true, 90);
    for (time_unix_us, kind) in [(20, SafeStateLeft), (50, SafeStateEntered), (60, SafeStateLeft)] {
        latch.observe_event(&AircraftEvent::new(time_unix_us, 0, kind, LANES[0], String::new()));
    }
    let alert = latch.take_change().unwrap();
    assert_eq!((alert.time_unix_us, alert.end_time_unix_us, alert.acknowledged_by), (50, Some(60), None));
}

#[test]
fn silence_that_ended_during_the_gateway_s_pause_has_its_true_end_and_causes_no_later_safe_state() {
    let (mut fixture, lane) = (Fixture::new(Topology::ONE_LANE), LANES[0]);
    fixture.status = create_silent_status(&[CHANNELS[0], CHANNELS[1], Process::CARGO]);
    let create_entries = |frame, change| [CHANNELS[0], CHANNELS[1]].map(|channel| (frame, channel, change));
    CONTROLLERS
        .into_iter()
        .for_each(|observer| _ = fixture.send_page(observer, &create_entries(1000, Entered(Silent))));
    assert_eq!(fixture.collect_kinds(), [EventKind::Silent; 3]);

    (fixture.frame, fixture.status) = (Frame(2000), create_silent_status(&[Process::CARGO]));
    fixture.collector.reset_contact();
    CONTROLLERS.into_iter().for_each(|observer| _ = fixture.send_page(observer, &create_entries(1300, Left(Silent))));
    fixture.send_page(lane, &[(1500, lane, report_safe(2)), (1600, lane, report_flying(2))]);
    let events = fixture.run_frames(300);
    let summaries: Vec<_> = events.iter().map(|event| (event.kind, event.frame.unwrap())).collect();
    assert_eq!(summaries, [(Recovered, 1300), (Recovered, 1300), (SafeStateEntered, 1500), (SafeStateLeft, 1600)]);
    assert!(!events[2].cause.contains("channel"), "{}", events[2].cause);
}

#[test]
fn changes_that_only_the_gateway_sees_wait_for_the_journal() {
    let mut fixture = Fixture::new(Topology::ONE_LANE);
    fixture.run_frames(100);
    let unreachable = AircraftStatus { mode: AircraftMode::Unreachable, ..create_silent_status(&[Process::CARGO]) };
    for (frame, status) in [(1110, unreachable), (1200, create_healthy_status())] {
        let now_ns = Frame(frame).get_start_ns();
        fixture.collector.observe_status(&AircraftStatus { frame_time_ns: Some(now_ns + 1), ..status }, now_ns + 1);
    }
    fixture.frame = Frame(2000);
    let events: Vec<_> = fixture.run_frames(1).iter().map(|event| (event.kind, event.time_unix_us / 20_000)).collect();
    let expected =
        [(EventKind::Silent, 1111), (Recovered, 1201), (EventKind::Unreachable, 1110), (EventKind::Reachable, 1200)];
    assert_eq!(events, expected);
}

#[test]
fn lane_that_dies_in_a_safe_state_neither_prolongs_it_nor_hides_the_next() {
    for dead in LANES {
        let mut fixture = Fixture::new(Topology::THREE_LANES);
        fixture.send_page(dead, &[(105, dead, report_safe(2))]);
        for lane in LANES.into_iter().filter(|&lane| lane != dead) {
            for (epoch, first, end) in [(2, 100, 200), (3, 500, 520)] {
                let run = MissedFrames { count: end - first, span: end - first };
                let entries =
                    [(first + 5, lane, report_safe(epoch)), (end, lane, report_flying(epoch)), (first, lane, run)];
                fixture.send_page(lane, &entries);
            }
        }
        let expected = [(SafeStateEntered, 105), (SafeStateLeft, 200), (SafeStateEntered, 505), (SafeStateLeft, 520)];
        assert_eq!(fixture.collect_safe_states(), expected, "{dead:?}");
    }
}

#[test]
fn safe_state_that_a_restarted_lane_dates_before_the_end_of_the_previous_one_is_stored() {
    let (mut fixture, lane) = (Fixture::new(Topology::ONE_LANE), LANES[0]);
    let first = [(105, report_safe(2)), (200, report_flying(2))];
    let second = [(400, Booted(BOOT)), (105, report_safe(5000)), (420, report_flying(5000))];
    for (frame, change) in first.into_iter().chain(second) {
        fixture.send_page(lane, &[(frame, lane, change)]);
    }
    let expected = [(SafeStateEntered, 105), (SafeStateLeft, 200), (SafeStateEntered, 201), (SafeStateLeft, 420)];
    assert_eq!(fixture.collect_safe_states(), expected);
}

#[test]
fn safe_state_is_stored_once_although_it_spans_several_epochs() {
    let mut fixture = Fixture::new(Topology::THREE_LANES);
    let changes = [(105, report_safe(2)), (105, report_safe(3)), (150, report_flying(3))];
    for lane in &LANES[..2] {
        fixture.send_page(*lane, &changes.map(|(frame, change)| (frame, *lane, change)));
    }
    assert_eq!(fixture.collect_safe_states(), [(SafeStateEntered, 105), (SafeStateLeft, 150)]);
}

#[test]
fn crash_loop_delays_no_other_event() {
    let (mut fixture, lane) = (Fixture::new(Topology::ONE_LANE), LANES[0]);
    fixture.send_page(lane, &[(1000, lane, report_safe(2))]);
    let mut kinds = Vec::new();
    for boot in 0..20 {
        fixture.send_page_after_gap(Process::SENSORS[0], BootId([boot; 8]));
        kinds.extend(fixture.run_frames(5).into_iter().map(|event| event.kind));
    }
    assert!(kinds.contains(&SafeStateEntered), "{kinds:?}");
}

#[test]
fn restart_before_the_first_boot_s_observations_are_fetched_is_stored_as_a_restart() {
    let (mut fixture, process) = (Fixture::new(Topology::ONE_LANE), CONTROLLERS[1]);
    fixture.run_frames(1);
    fixture.send_page_after_gap(process, BootId([0; 8]));
    fixture.run_frames(5);
    fixture.send_page(process, &[(1005, process, Booted(BOOT))]);
    assert_eq!(fixture.collect_kinds(), [Started, Restarted]);
}

#[test]
fn event_is_not_dated_before_any_instant_of_its_frame() {
    let (mut fixture, process) = (Fixture::new(Topology::ONE_LANE), CONTROLLERS[1]);
    fixture.send_page(process, &[(999, process, Booted(BOOT))]);
    let [event] = &fixture.run_frames(200)[..] else { panic!("expected one event") };
    assert_eq!((event.frame, event.time_unix_us), (Some(999), Frame(1000).get_start_ns() as u64 / 1000));
}

#[test]
fn silence_on_an_intermittent_link_gets_its_alert_and_events_and_a_dropout_gets_none() {
    let (mut fixture, mut latch) = (Fixture::new(Topology::ONE_LANE), AlertLatch::new(0, None));
    let mut events = Vec::new();
    for cycle_index in 0..20 {
        // A dropout, the time until a channel's first heartbeat after it, and the rest of the contact.
        for (frame_count, age_ns, late_process) in [(25, 500_000_000, None), (10, 1, Some(CHANNELS[0])), (35, 1, None)]
        {
            let paused_process = (3..12).contains(&cycle_index).then_some(Process::CARGO);
            fixture.status = create_silent_status(&Vec::from_iter(paused_process.into_iter().chain(late_process)));
            fixture.status.processes.iter_mut().for_each(|process| process.age_ns = Some(age_ns));
            events.extend(fixture.run_frames(frame_count));
            let now_ns = fixture.frame.get_start_ns();
            latch.observe_status(&fixture.status, fixture.collector.has_stable_contact(now_ns), now_ns as u64 / 1000);
        }
    }
    assert_eq!(latch.take_change().map(|alert| alert.reasons), Some(vec!["actuator:cargo is silent".into()]));
    let summaries: Vec<_> = events.iter().map(|event| (event.kind, event.process)).collect();
    assert_eq!(summaries, [(EventKind::Silent, Process::CARGO), (Recovered, Process::CARGO)]);
}

fn check_late_restarts(restart_count: u8, expected_late_kinds: &[EventKind]) {
    let mut fixture = Fixture::new(Topology::THREE_LANES);
    report_restarts(&mut fixture, &CHANNELS, restart_count);
    assert_eq!(fixture.collect_kinds(), vec![Restarted; restart_count.into()]);
    report_restarts(&mut fixture, &CONTROLLERS, restart_count);
    assert_eq!(fixture.collect_kinds(), expected_late_kinds);
}

fn report_restarts(fixture: &mut Fixture, observers: &[Process], restart_count: u8) {
    let entries =
        Vec::from_iter((0..restart_count).map(|boot| (boot.into(), Process::SENSORS[1], Booted(BootId([boot; 8])))));
    observers.iter().for_each(|&observer| _ = fixture.send_page(observer, &entries));
}

#[test]
fn late_observers_repeat_no_restart() {
    check_late_restarts(3, &[]);
}

#[test]
fn late_observers_repeat_none_of_many_restarts() {
    check_late_restarts(40, &[EventsLost; 2]);

    let mut fixture = Fixture::new(Topology::THREE_LANES);
    for (silent, observers, expected_count) in [(&CONTROLLERS[..], &CHANNELS[..], 40), (&[], &CONTROLLERS[..], 0)] {
        fixture.status = create_silent_status(silent);
        report_restarts(&mut fixture, observers, 40);
        assert_eq!(fixture.collect_kinds_of(Process::SENSORS[1], 200), vec![Restarted; expected_count]);
    }
}

#[test]
fn silence_is_stored_once_however_late_its_observers_report() {
    let (sensor, observers) = (Process::SENSORS[0], Process::COMPUTERS);
    let changes = [(100, Entered(Silent)), (115, Left(Silent)), (117, Entered(Silent)), (130, Left(Silent))];
    for group_size in 1..=observers.len() {
        let (mut fixture, mut kinds) = (Fixture::new(Topology::THREE_LANES), Vec::new());
        for group in observers.chunks(group_size) {
            for &observer in group {
                fixture.send_page(observer, &changes.map(|(frame, change)| (frame, sensor, change)));
            }
            kinds.extend(fixture.collect_kinds());
            fixture.collector = Collector::new(0, Topology::THREE_LANES, fixture.stored_state.clone());
        }
        assert_eq!(kinds, [EventKind::Silent, Recovered].repeat(2), "group_size {group_size}");
    }
}

#[test]
fn liar_s_long_silence_hides_no_late_report() {
    let (mut fixture, subject) = (Fixture::new(Topology::THREE_LANES), CHANNELS[1]);
    fixture.send_page(CHANNELS[0], &[(0, subject, Entered(Silent)), (900, subject, Left(Silent))]);
    assert_eq!(fixture.collect_kinds(), []);
    let changes = [(100, Entered(Silent)), (115, Left(Silent)), (200, Entered(Silent))];
    for controller in CONTROLLERS {
        fixture.send_page(controller, &changes.map(|(frame, change)| (frame, subject, change)));
    }
    assert_eq!(fixture.collect_kinds(), [EventKind::Silent, Recovered, EventKind::Silent]);
}

/// Bugs 447 and 534. The gateway gets the same messages from a partition and from the loss of the other hosts.
#[test]
fn only_the_surface_s_report_tells_a_safe_state_from_a_partition() {
    for (channel_count, is_outage) in [(1, false), (2, false), (1, true), (2, true)] {
        let (mut fixture, lane) = (create_last_lane_fixture(channel_count), LANES[2]);
        assert_eq!(fixture.collect_kinds(), [EventKind::SurfaceUnreachable]);
        fixture.status = create_healthy_status();
        fixture.send_page(LANES[0], &[(1390, LANES[0], MissedFrames { count: 6, span: 6 })]);
        let mut expected = Vec::new();
        if is_outage {
            fixture.send_page(lane, &[(1105, lane, report_safe(5000)), (1395, lane, report_flying(5000))]);
            expected = vec![(SafeStateEntered, 1105), (SafeStateLeft, 1395)];
        }
        assert_eq!(fixture.collect_safe_states(), expected, "channel_count {channel_count}");
    }
}

#[test]
fn later_epoch_proves_a_safe_state_whose_report_is_lost() {
    let (mut fixture, lane) = (Fixture::new(Topology::ONE_LANE), LANES[0]);
    fixture.send_page(lane, &[(10, lane, report_flying(1)), (500, lane, report_flying(2))]);
    assert_eq!(fixture.collect_safe_states(), [(SafeStateEntered, 500), (SafeStateLeft, 500)]);
}

/// Bug 494.
#[test]
fn restart_does_not_end_a_storage_failure() {
    let (mut fixture, lane) = (Fixture::new(Topology::ONE_LANE), LANES[0]);
    let changes = [(10, Booted(BOOT)), (100, Entered(StorageFailing)), (200, Booted(BootId([2; 8])))];
    fixture.send_page(lane, &changes.map(|(frame, change)| (frame, lane, change)));
    assert_eq!(fixture.collect_kinds(), [Started, EventKind::DiskFailed, Restarted]);
    fixture.send_page(lane, &[(1100, lane, Left(StorageFailing))]);
    assert_eq!(fixture.collect_kinds(), [Recovered]);
}

/// Bug 609.
#[test]
fn safe_state_after_three_invalid_samples_names_the_sensors() {
    let mut fixture = Fixture::new(Topology::ONE_LANE);
    for sensor in Process::SENSORS {
        fixture.send_page(sensor, &[(100, sensor, Entered(SensorInvalid))]);
    }
    fixture.send_page(CONTROLLERS[0], &CHANNELS.map(|channel| (100, channel, Entered(Silent))));
    fixture.send_page(LANES[0], &[(105, LANES[0], report_safe(2))]);
    let cause = fixture.run_frames(200).pop().unwrap().cause;
    assert_eq!(cause, "no healthy sensor (sensor:0, sensor:1, sensor:2 faulty)");
}

#[test]
fn each_restart_of_the_surface_has_one_event() {
    let mut fixture = Fixture::new(Topology::THREE_LANES);
    for (offset, (lane, expected_count)) in (0..).zip(LANES.into_iter().zip([2, 0, 0])) {
        fixture
            .send_page(lane, &[5000, 10_000].map(|epoch| (epoch / 100, lane, SurfaceRestarted(Epoch(epoch + offset)))));
        let events = Vec::from_iter(fixture.run_frames(200).iter().map(|event| (event.kind, event.process)));
        assert_eq!(events, vec![(Restarted, Process::AIRFRAME); expected_count]);
    }
}

#[test]
fn reports_of_evicted_occurrences_repeat_no_event_and_hide_no_later_one() {
    let sensor = Process::SENSORS[0];
    let list_entries = |indexes: std::ops::Range<u64>| {
        let changes =
            |index: u64| [(0, Entered(Silent)), (60, Left(Silent)), (60, Booted(BootId(index.to_le_bytes())))];
        Vec::from_iter(
            indexes.flat_map(|index| changes(index).map(|(age, change)| (100 * index + age, sensor, change))),
        )
    };
    let (mut fixture, kinds) = (Fixture::new(Topology::THREE_LANES), [EventKind::Silent, Recovered, Restarted]);
    (fixture.frame, fixture.status) = (Frame(100_000), create_silent_status(&CONTROLLERS));
    let collect_kinds = |fixture: &mut Fixture, observers: &[Process], indexes| {
        let entries = list_entries(indexes);
        observers.iter().for_each(|&observer| _ = fixture.send_page(observer, &entries));
        fixture.collect_kinds_of(sensor, 8000)
    };
    for first_index in [100, 200, 300] {
        assert_eq!(collect_kinds(&mut fixture, &CHANNELS[..2], first_index..first_index + 100), kinds.repeat(100));
    }
    fixture.status = create_healthy_status();
    assert_eq!(collect_kinds(&mut fixture, &CONTROLLERS, 100..250), [EventsLost; 2]);
    assert_eq!(collect_kinds(&mut fixture, &CONTROLLERS, 400..401), kinds);
    assert!(serde_json::json!(fixture.stored_state).to_string().len() < 8000);

    // The aircraft's time has gone back.
    (fixture.collector, fixture.frame) =
        (Collector::new(0, Topology::THREE_LANES, fixture.stored_state.clone()), Frame(1000));
    assert_eq!(collect_kinds(&mut fixture, &CONTROLLERS, 5..6), kinds);
}

#[test]
fn replica_s_restart_has_one_event_and_its_download_of_the_journal_has_none() {
    use gerrow_api::{ReplicaHealth, ReplicaState};
    let replicas =
        ["a", "b"].map(|host| ReplicaState { host: host.into(), health: ReplicaHealth::Healthy, is_leader: false });
    let mut reporter = ReplicaReporter::default();
    reporter.boots = Some(Default::default());
    let steps = [
        (None, Some(0)),
        (Some(7), Some(0)),
        (Some(8), None),
        (Some(1 << 40), Some(1)),
        (Some(8), None),
        (Some(1 << 40), None),
    ];
    for (boot, expected_count) in steps {
        let events = reporter.observe_boots(&replicas, &[Some(1), boot], 0, 0);
        assert_eq!(events.map(|events| events.len()), expected_count, "boot {boot:?}");
    }
}

#[test]
fn single_gateway_s_restart_has_an_event_under_another_host_name() {
    use gerrow_api::{ReplicaHealth, ReplicaState};
    let mut reporter = ReplicaReporter::default();
    reporter.boots = Some(Default::default());
    for (host, boot, expected_count) in [("127.0.0.2", 1, 0), ("127.0.0.3", 1 << 40, 1)] {
        let replica = ReplicaState { host: host.into(), health: ReplicaHealth::Healthy, is_leader: true };
        assert_eq!(reporter.observe_boots(&[replica], &[Some(boot)], 0, 0).unwrap().len(), expected_count);
    }
}

/// Returns a fixture in which only lane 2 is heard and has lost the surface, while `channel_count` channels are unheard.
fn create_last_lane_fixture(channel_count: usize) -> Fixture {
    let mut fixture = Fixture::new(Topology::THREE_LANES);
    fixture.status = create_silent_status(&[&CHANNELS[..channel_count], &LANES[..1]].concat());
    let mut second_lane = fixture.status.processes[LANES[0].get_index()].clone();
    second_lane.process = LANES[1];
    fixture.status.processes.push(second_lane);
    fixture.run_frames(200);
    fixture.send_page(LANES[2], &[(10, LANES[2], report_flying(1)), (1130, LANES[2], Entered(SurfaceUnreachable))]);
    fixture
}

/// Bug 1018.
#[test]
fn stop_stores_the_pending_observations_and_not_the_silence_of_the_stopped_processes() {
    let (mut fixture, lane) = (Fixture::new(Topology::ONE_LANE), LANES[0]);
    fixture.run_frames(100);
    fixture.send_page(lane, &[(1095, lane, report_safe(2)), (1098, lane, report_flying(2))]);
    fixture.status = create_silent_status(&[lane]);
    assert_eq!(fixture.run_frames(2), []);
    fixture.collector.prepare_stop(lane.into());
    let kinds = Vec::from_iter(fixture.run_frames(1).into_iter().map(|event| event.kind));
    assert_eq!(kinds, [SafeStateEntered, SafeStateLeft]);
}

/// Bug 1053. The sensors' heartbeats go on, as when the physics stops.
#[test]
fn sensors_without_samples_stay_silent_and_their_channels_are_not() {
    let mut fixture = Fixture::new(Topology::ONE_LANE);
    let report_silences = |fixture: &mut Fixture, frame, change| {
        for channel in CHANNELS {
            fixture.send_page(channel, &Process::SENSORS.map(|sensor| (frame, sensor, change)));
        }
        for controller in CONTROLLERS {
            fixture.send_page(controller, &CHANNELS.map(|channel| (frame + 1, channel, change)));
        }
        Vec::from_iter(fixture.run_frames(300).into_iter().map(|event| (event.kind, event.process)))
    };
    assert_eq!(
        report_silences(&mut fixture, 990, Entered(Silent)),
        Process::SENSORS.map(|sensor| (EventKind::Silent, sensor))
    );
    assert_eq!(report_silences(&mut fixture, 1290, Left(Silent)), Process::SENSORS.map(|sensor| (Recovered, sensor)));
}

/// Bugs 1054 and 1055.
#[test]
fn safe_state_is_blamed_neither_on_a_tolerated_channel_nor_on_the_sensors_of_a_stopped_aircraft() {
    let explain = |absent| causes::explain_missed_frames(Topology::ONE_LANE, absent, Default::default());
    assert_eq!(explain(CHANNELS[0].into()), None);
    let cause = explain(Topology::ONE_LANE.iter_onboard().collect());
    assert_eq!(cause.as_deref(), Some("every sensor and computer was stopped or silent"));
}

/// Bug 1056.
#[test]
fn switchover_before_the_clock_is_synchronized_gets_the_time_of_the_boot() {
    let (mut fixture, controller) = (Fixture::new(Topology::ONE_LANE), CONTROLLERS[0]);
    fixture.send_page(controller, &[(5, controller, ObservedChange::Switchover), (995, controller, Booted(BOOT))]);
    assert_eq!(Vec::from_iter(fixture.run_frames(200).into_iter().map(|event| event.frame)), [Some(995); 2]);
}

/// Bug 941.
#[test]
fn stop_during_the_fetch_of_a_backlog_leaves_the_observations_to_the_next_leader() {
    let (mut fixture, lane) = (Fixture::new(Topology::ONE_LANE), LANES[0]);
    fixture.run_frames(100);
    fixture.send_page(lane, &[(105, lane, report_safe(2)), (108, lane, report_flying(2))]);
    let observations = vec![Observation { frame: Frame(100), subject: CHANNELS[0], change: Entered(Silent) }];
    let page = ObservationPage { first_index: 5, observations, ..Default::default() };
    assert_eq!(fixture.collector.handle_page(CONTROLLERS[0], BOOT, &page, fixture.frame.get_start_ns()), Some(0));
    fixture.collector.prepare_stop(Default::default());
    assert_eq!(fixture.run_frames(1), []);
}

/// Bug 1018. A leader without followers can't commit the state of its stop.
#[test]
fn restart_of_every_computer_is_reported_as_a_loss_unless_their_stop_is_stored() {
    for (is_stop_stored, restarted_count, expected_count) in [(false, 5, 1), (false, 4, 0), (true, 5, 0)] {
        let mut fixture = Fixture::new(Topology::THREE_LANES);
        for computer in Process::COMPUTERS {
            fixture.send_page(computer, &[(990, computer, Booted(BOOT))]);
        }
        fixture.run_frames(200);
        if is_stop_stored {
            fixture.collector.prepare_stop(Process::COMPUTERS.into_iter().collect());
            fixture.run_frames(1);
        }
        fixture.collector = Collector::new(0, Topology::THREE_LANES, fixture.stored_state.clone());
        for (index, computer) in Process::COMPUTERS.into_iter().enumerate() {
            let boot = if index < restarted_count { BootId([2; 8]) } else { BOOT };
            fixture.collector.handle_page(computer, boot, &ObservationPage::default(), fixture.frame.get_start_ns());
        }
        let loss_count = fixture.collect_kinds().into_iter().filter(|&kind| kind == EventsLost).count();
        assert_eq!(loss_count, expected_count, "is_stop_stored {is_stop_stored}, restarted_count {restarted_count}");
    }
}
