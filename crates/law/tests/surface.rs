//! The surface's rules, one at a time.

use gerrow_law::driver::Mark;
use gerrow_law::surface::*;
use gerrow_law::{Digest, Frame, MemoryId, Sequence, Setpoints};

const START_US: u64 = 1_000_000;
const EPOCH: Epoch = Epoch(START_US);

fn create_request(boot: u8) -> SurfaceRequest {
    SurfaceRequest {
        boot: [boot; 8],
        number: 1,
        epoch: Epoch(0),
        is_epoch_expired: false,
        marked_through: Default::default(),
        seed: None,
        closure: None,
        versions: Default::default(),
    }
}

fn create_mark(sequence: u64) -> Mark {
    Mark { sequence: Sequence(sequence), digest: Digest::GENESIS }
}

fn create_summary(frame: u64) -> Summary {
    let setpoints = Setpoints { altitude_m: 0.0, heading_deg: 0.0, airspeed_m_s: 0.0 };
    Summary {
        retained: <_>::default(),
        epoch: EPOCH,
        frame: Frame(frame),
        digest: Digest([1; 16]),
        setpoints: setpoints.into(),
        history: SetpointHistory::default(),
    }
}

fn send_request(surface: &mut Surface, lane: usize, request: SurfaceRequest) -> SurfaceReport {
    surface.handle_request(lane, &request, 0);
    surface.take_report().unwrap()
}

fn fence_lane(surface: &mut Surface, lane: usize, boot: u8) -> u64 {
    send_request(surface, lane, create_request(boot)).grants[lane].unwrap().fencing_token
}

/// Returns a surface of three lanes that frame 10 has moved, and the lanes' tokens.
fn start_surface() -> (Surface, [u64; 3]) {
    let mut surface = Surface::start(3, None, Freshness::Unproven, START_US);
    let tokens = [0, 1, 2].map(|lane| fence_lane(&mut surface, lane, 1));
    assert!(send_majority(&mut surface, tokens, create_summary(10)));
    (surface, tokens)
}

fn send_majority(surface: &mut Surface, tokens: [u64; 3], summary: Summary) -> bool {
    assert!(!surface.handle_actuation(0, tokens[0], &summary));
    surface.handle_actuation(1, tokens[1], &summary)
}

#[test]
fn p1_p4_surface_moves_only_for_a_majority_s_record_of_its_epoch_in_one_of_the_next_five_frames() {
    let other_epoch = Summary { epoch: Epoch(START_US - 1), ..create_summary(11) };
    for (summary, expected) in [(10, false), (11, true), (15, true), (16, false)]
        .map(|(frame, expected)| (create_summary(frame), expected))
        .into_iter()
        .chain([(other_epoch, false)])
    {
        let (mut surface, tokens) = start_surface();
        assert_eq!(send_majority(&mut surface, tokens, summary), expected, "{summary:?}");
    }
    let (mut surface, tokens) = start_surface();
    let other = Summary { digest: Digest([2; 16]), ..create_summary(11) };
    for (lane, summary) in [(0, create_summary(11)), (0, create_summary(11)), (1, other)] {
        assert!(!surface.handle_actuation(lane, tokens[lane], &summary));
    }
    assert!(surface.handle_actuation(2, tokens[2], &other));
}

#[test]
fn p1_fence_revokes_the_pending_and_the_later_actuations_of_its_own_lane_for_good() {
    let (mut surface, tokens) = start_surface();
    assert_eq!(fence_lane(&mut surface, 0, 1), tokens[0]);
    surface.handle_actuation(0, tokens[0], &create_summary(11));
    fence_lane(&mut surface, 0, 2);
    assert!(!surface.handle_actuation(1, tokens[1], &create_summary(11)));
    fence_lane(&mut surface, 0, 1);
    assert!(!surface.handle_actuation(0, tokens[0], &create_summary(11)));
    assert!(surface.handle_actuation(2, tokens[2], &create_summary(11)));
}

#[test]
fn p5_epoch_rises_once_at_the_timeout_and_on_request_only_while_the_surface_is_safe() {
    let (mut surface, _) = start_surface();
    let expire = |epoch| SurfaceRequest { epoch: Epoch(epoch), is_epoch_expired: true, ..create_request(1) };
    surface.check_timeout(Frame(15));
    assert!(!send_request(&mut surface, 0, expire(START_US)).is_safe());
    (16..40).for_each(|frame| surface.check_timeout(Frame(frame)));
    for (requested, expected) in [(0, 1), (1, 2), (1, 2)] {
        let report = send_request(&mut surface, 0, expire(START_US + requested));
        assert_eq!((report.epoch, report.is_safe()), (Epoch(START_US + expected), true));
    }
}

#[test]
fn p4_clock_counts_from_the_last_move_and_follows_a_lane_only_while_the_surface_is_safe() {
    let (mut surface, _) = start_surface();
    let ahead = SurfaceRequest { marked_through: Frame(100), ..create_request(1) };
    assert_eq!(send_request(&mut surface, 0, ahead).clock_frame, Frame(10));
    surface.check_timeout(Frame(16));
    assert_eq!(surface.take_report().unwrap().clock_frame, Frame(16));
    assert_eq!(send_request(&mut surface, 0, ahead).clock_frame, Frame(100));
    surface.check_timeout(Frame(17));
    assert_eq!(surface.take_report().unwrap().clock_frame, Frame(101));
}

#[test]
fn p4_lane_without_a_record_continues_after_the_wall_clock_s_count_or_else_after_the_reservation() {
    let (mut surface, _) = start_surface();
    surface.observe_wall_clock(START_US);
    let reserved_frame = surface.get_memory().frame_floor.reserved_frame;
    for (start_us, marked_through, expected) in
        [(3 * START_US, 0, Frame(110)), (START_US / 2, 0, reserved_frame), (3 * START_US, 12, Frame(12))]
    {
        let mut restarted = Surface::start(3, Some(surface.get_memory().clone()), Freshness::Unproven, start_us);
        let request = SurfaceRequest { marked_through: Frame(marked_through), ..create_request(1) };
        assert_eq!(send_request(&mut restarted, 0, request).clock_frame, expected);
    }
}

#[test]
fn p4_reservation_stays_30_s_ahead_with_at_most_one_write_a_minute() {
    let (mut surface, _) = start_surface();
    surface.check_timeout(Frame(16));
    surface.observe_wall_clock(START_US);
    let first_revision = surface.get_memory().revision;
    for frame in 17..15_000 {
        send_request(&mut surface, 0, SurfaceRequest { marked_through: Frame(frame), ..create_request(1) });
        surface.observe_wall_clock(START_US + (frame - 10) * 20_000);
        assert!(surface.get_memory().frame_floor.reserved_frame >= Frame(frame + 1500));
    }
    assert!(surface.get_memory().revision <= first_revision + 5);
}

#[test]
fn p2_move_lists_the_setpoints_of_the_records_that_it_skips_and_reports_them_durable_after_the_sync() {
    let (mut surface, tokens) = start_surface();
    let history = SetpointHistory::default()
        .create_child(1, Some((0, create_mark(5))))
        .create_child(2, Some((0, create_mark(6))));
    for (frame, age_frames) in [(15, 2), (16, 3)] {
        assert!(send_majority(
            &mut surface,
            tokens,
            Summary { history: history.create_child(age_frames, None), ..create_summary(frame) }
        ));
    }
    let report = send_request(&mut surface, 0, create_request(1));
    let executions =
        [(5, 11), (6, 13)].map(|(sequence, frame)| Execution { sequence: Sequence(sequence), frame: Frame(frame) });
    assert_eq!((&report.executions[..], report.missed_frames.unwrap().count), (&executions[..], 4));
    let describe = |report: SurfaceReport| {
        (report.durable_sequence, report.durable_mark, report.grants[0].unwrap().answered_number)
    };
    assert_eq!(describe(report), (Sequence(0), None, 0));
    surface.handle_synced(&surface.get_memory().clone());
    assert_eq!(describe(surface.take_report().unwrap()), (Sequence(6), Some(create_mark(6)), 1));
}

#[test]
fn p2_start_knows_only_the_epochs_that_its_memory_provably_covers_and_repeats_none() {
    let (mut surface, _) = start_surface();
    surface.check_timeout(Frame(16));
    let stored = surface.get_memory();
    for (stored, freshness, known_count) in [
        (Some(stored), Freshness::Current, 3),
        (Some(stored), Freshness::Final, 2),
        (Some(stored), Freshness::Unproven, 0),
        (None, Freshness::Current, 0),
    ] {
        let memory = Surface::start(3, stored.cloned(), freshness, 2 * START_US).get_memory().clone();
        let is_known = [0, 1, 2].map(|offset| memory.known_epochs.contains_epoch(Epoch(START_US + offset)));
        assert_eq!(is_known, [0, 1, 2].map(|offset| offset < known_count), "{freshness:?}");
    }
    let [first, second] = [1, 2].map(|slow_clock_us| {
        Surface::start(3, Some(stored.clone()), Freshness::Current, slow_clock_us).get_memory().epoch
    });
    assert!(first.0 > stored.epoch.0 + 1000 && first != second);
}

#[test]
fn p1_seed_counts_only_until_the_surface_has_moved_and_only_in_a_new_epoch() {
    let seed = |frame| SurfaceRequest {
        seed: Some(Summary { epoch: Epoch(7), ..create_summary(frame) }),
        ..create_request(1)
    };
    let mut surface = Surface::start(3, None, Freshness::Unproven, START_US);
    for (frame, expected_frame, epoch_count) in [(5, 5, 1), (4, 5, 1), (6, 6, 2)] {
        let report = send_request(&mut surface, 0, seed(frame));
        assert_eq!(
            (report.summary.unwrap().frame, report.epoch),
            (Frame(expected_frame), Epoch(START_US + epoch_count))
        );
    }
    assert_eq!(send_request(&mut start_surface().0, 0, seed(11)).summary, Some(create_summary(10)));
}

#[test]
fn p2_closure_that_may_precede_the_start_raises_the_mark_and_does_not_prove_it() {
    let (mut surface, _) = start_surface();
    for (memory_id, expected) in [(MemoryId::NONE, true), (surface.get_memory().known_epochs.get_memory_id(), false)] {
        let closure = Some(Closure { mark: create_mark(7), deadline_ns: i64::MAX, memory_id });
        surface.handle_request(0, &SurfaceRequest { closure, ..create_request(1) }, 0);
        assert_eq!(
            (surface.get_memory().mark, surface.get_memory().is_mark_unproven),
            (Some(create_mark(7)), expected)
        );
    }
}

#[test]
fn frames_since_a_seed_are_not_counted() {
    for seed_epoch in [Epoch(1), Epoch(0)] {
        let mut surface = Surface::start(3, None, Freshness::Unproven, START_US);
        let tokens = [0, 1, 2].map(|lane| fence_lane(&mut surface, lane, 1));
        let seed = Some(Summary { epoch: seed_epoch, ..create_summary(10) });
        let epoch = send_request(&mut surface, 0, SurfaceRequest { seed, ..create_request(1) }).epoch;
        assert!(send_majority(&mut surface, tokens, Summary { epoch, ..create_summary(1010) }));
        assert_eq!(surface.get_missed_frames().map(|missed| (missed.first_frame.0, missed.count)), Some((1010, 0)));
    }
}

#[test]
fn safe_state_after_a_start_without_proof_is_counted_before_and_after_its_first_output() {
    let stored = start_surface().0.get_memory().clone();
    let mut surface = Surface::start(3, Some(stored), Freshness::Unproven, START_US);
    let tokens = [0, 1, 2].map(|lane| fence_lane(&mut surface, lane, 1));
    let create_counter = |count| Some(MissedFrames { first_frame: Frame(1000), count });
    (0..20).for_each(|_| surface.check_timeout(Frame(0)));
    let report = send_request(&mut surface, 0, SurfaceRequest { marked_through: Frame(1019), ..create_request(1) });
    assert_eq!(report.missed_frames, create_counter(20));
    (0..30).for_each(|_| surface.check_timeout(Frame(0)));
    assert_eq!(surface.take_report().unwrap().missed_frames, create_counter(50));
    for (frame, expected_count) in [(1050, 50), (1053, 52)] {
        assert!(send_majority(&mut surface, tokens, Summary { epoch: report.epoch, ..create_summary(frame) }));
        assert_eq!(surface.get_missed_frames(), create_counter(expected_count));
    }
}
