//! A collector and an alert latch on scripted observations and statuses.

use gerrow_protocol::config::BootId;
use gerrow_protocol::message::Condition::{Excluded, SafeState, Silent, StorageFailing};
use gerrow_protocol::message::ObservedChange::{Booted, Entered, Left, MissedFrames};
use gerrow_protocol::message::{Observation, ObservationPage, ObservedChange};
use gerrow_protocol::uplink::{AircraftMode, AircraftStatus, Health};
use gerrow_record::{Frame, Process, Topology};

use super::EventKind::{EventsLost, FramesMissed, Recovered, Restarted, SafeStateEntered, SafeStateLeft};
use super::collector::CollectorState;
use super::*;
use crate::http::tests::create_healthy_status;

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
}

#[test]
fn safe_state_gets_its_own_time_and_a_cause_that_arrives_later() {
    let mut fixture = Fixture::new(Topology::THREE_LANES);
    for lane in LANES {
        fixture.send_page(lane, &[(105, lane, Entered(SafeState)), (108, lane, Left(SafeState))]);
    }
    assert_eq!(fixture.run_frames(40), []);
    let [first, second, _] = CHANNELS;
    fixture.send_page(
        CONTROLLERS[0],
        &[(50, first, Entered(Silent)), (100, second, Entered(Silent)), (104, second, Left(Silent))],
    );
    let [entered, left] = &fixture.run_frames(200)[..] else { panic!("expected two events") };
    assert_eq!((entered.kind, entered.time_unix_us, left.kind), (SafeStateEntered, 2_100_000, SafeStateLeft));
    assert_eq!(entered.cause, "fewer than two healthy channels (channel:0, channel:1 silent)");
}

#[test]
fn one_lane_proves_the_safe_state_only_if_another_was_down() {
    let mut fixture = Fixture::new(Topology::THREE_LANES);
    fixture.send_page(LANES[2], &[(105, LANES[2], Entered(SafeState)), (150, LANES[2], Left(SafeState))]);
    assert_eq!(fixture.collect_kinds(), []);
    fixture.send_page(LANES[2], &[(205, LANES[2], Entered(SafeState)), (250, LANES[2], Left(SafeState))]);
    fixture.send_page(LANES[0], &[(200, LANES[0], MissedFrames { count: 50, span: 50 })]);
    assert_eq!(fixture.collect_kinds(), [FramesMissed, SafeStateEntered, SafeStateLeft]);
}

#[test]
fn paused_majority_of_lanes_gives_one_safe_state_whether_or_not_the_third_reports_it() {
    let (lane, run) = (LANES[2], MissedFrames { count: 20, span: 20 });
    let entries = [(105, lane, Entered(SafeState)), (120, lane, Left(SafeState)), (100, lane, run)];
    for third_entries in [&entries[..], &entries[2..]] {
        let mut fixture = Fixture::new(Topology::THREE_LANES);
        LANES[..2].iter().for_each(|&paused| _ = fixture.send_page(paused, &[(100, paused, run)]));
        fixture.send_page(lane, third_entries);
        let events = fixture.run_frames(200).into_iter().filter(|event| event.kind != FramesMissed);
        let events: Vec<_> = events.map(|event| (event.kind, event.frame)).collect();
        assert_eq!(events, [(SafeStateEntered, Some(105)), (SafeStateLeft, Some(120))]);
    }
}

#[test]
fn one_computer_can_neither_accuse_a_process_nor_hide_its_failure() {
    let (mut fixture, liar, subject) = (Fixture::new(Topology::ONE_LANE), CHANNELS[0], CHANNELS[1]);
    let changes = [Booted(BOOT), Entered(Silent), Entered(Excluded), Entered(SafeState), Entered(StorageFailing)];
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
    let entries = [(105, lane, Entered(SafeState)), (108, lane, Left(SafeState))];
    fixture.send_page(lane, &entries[..1]);
    assert_eq!(fixture.collect_kinds(), [SafeStateEntered]);
    fixture.send_page(lane, &entries[1..]);
    fixture.collector = Collector::new(0, Topology::ONE_LANE, fixture.stored_state.clone());
    assert_eq!(fixture.send_page(lane, &[]), Some(1));
    fixture.next_indexes = Default::default();
    fixture.send_page(lane, &entries);
    assert_eq!(fixture.collect_kinds(), [SafeStateLeft]);

    let observations = vec![Observation { frame: Frame(900), subject: lane, change: Entered(SafeState) }];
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
