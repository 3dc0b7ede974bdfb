//! What `explain` and the report say about a flight is true, also across hosts and gaps.

use gerrow_checker::*;
use gerrow_law::create_reference_law;
use gerrow_record::*;
use tempfile::tempdir;

use crate::files::write_flight;
use crate::flight::*;

fn convert_to_service(mut flight: Flight) -> Flight {
    flight.manifest.kind = FlightKind::Up;
    flight.remove_events(&[Process::RUNNER], 0..FRAMES.end);
    flight
}

#[track_caller]
fn assert_order(text: &str, names: &[&str]) {
    let (_, timeline) = text.split_once("time_ms").unwrap();
    let offsets = Vec::from_iter(names.iter().map(|name| timeline.find(&format!("  {name} "))));
    assert!(offsets.is_sorted() && offsets[0].is_some(), "expected {names:?} in {text}");
}

/// The airframe's host is aligned by its moves, which it dates at the start of their frames.
#[test]
fn explain_shows_no_effect_before_its_cause_on_another_host() {
    let mut flight = Flight::new();
    flight
        .events
        .iter_mut()
        .filter(|timed| timed.process == Process::AIRFRAME)
        .for_each(|own| own.time_ns += 10_000_000);
    flight.get_event(Process::AIRFRAME, DROP_FRAME, 10_405).time_ns -= 1_000_000;
    flight.get_event(Process::CLIENT, DROP_FRAME, 900).time_ns += FRAME_NS;
    flight.get_event(Process::CLIENT, CLIMB_FRAME, 900).time_ns += FRAME_NS;
    flight.manifest.placement = vec![
        (0..=Process::AIRFRAME.get_index()).map(|index| u32::from(index == Process::AIRFRAME.get_index())).collect(),
    ];
    let directories = write_flight(&flight, 2);
    let record = Record::open_directories(&directories).unwrap();
    let text = explain_command(&record, &create_id("drop")).unwrap();
    assert_order(&text, &["submitted", "signed", "bound", "sent", "executed", "acknowledged"]);
    assert_order(&explain_command(&record, &create_id("climb")).unwrap(), &["bound", "surface_moved"]);
    let text = explain_frame(&record, &create_reference_law(), 0, Frame(1200)).unwrap();
    assert_order(&text, &["sample", "vote", "applied", "surface_moved"]);
}

#[test]
fn submission_that_is_recorded_at_its_commit_counts_from_its_signature() {
    let mut flight = convert_to_service(Flight::new());
    for frame in [CLIMB_FRAME, DROP_FRAME] {
        flight.get_event(Process::CLIENT, frame - 1, 0).time_ns += 10_000_000;
    }
    let latency_us = flight.assert_clean().uplink_latency_us.get_max();
    assert!(latency_us.abs_diff(20_800) < 100, "{latency_us}");
    let directories = write_flight(&flight, 1);
    let text = explain_command(&Record::open_directories(&directories).unwrap(), &create_id("drop")).unwrap();
    assert_order(&text, &["submitted", "signed"]);
}

#[test]
fn explain_names_each_acknowledged_frame() {
    let mut flight = Flight::new();
    flight.add_event(Process::CLIENT, 1700, 0, Event::Acknowledged { id: create_id("drop"), frame: Frame(1699) });
    let directories = write_flight(&flight, 1);
    let text = explain_command(&Record::open_directories(&directories).unwrap(), &create_id("drop")).unwrap();
    assert!(text.contains("acknowledged for frame 1500; acknowledged for frame 1699."), "{text}");
}

#[test]
fn missed_frame_has_no_stage_if_an_unrecorded_process_can_have_passed_it() {
    let find_stage = |unrecorded: &[Process]| {
        let mut flight = Flight::with_missed(1200..1201, false);
        let is_work = |timed: &TimedEvent| matches!(timed.event, Event::Sample { frame, .. } | Event::Vote { frame, .. } if frame.0 == 1200);
        flight.events.extend(Flight::new().events.into_iter().filter(is_work));
        flight.add_gap(unrecorded, 1150..1250);
        flight.assert_clean().missed_runs[0].stage.get_label()
    };
    assert_eq!(find_stage(&Process::CHANNELS[..1]), "no controller sent");
    for unrecorded in
        [&Process::CHANNELS[..2], &[Process::CHANNELS, Process::SENSORS].concat(), &Process::CONTROLLERS[..1]]
    {
        assert_eq!(find_stage(unrecorded), "ended at an unrecorded stage", "{unrecorded:?}");
    }
}

#[test]
fn unrecorded_frames_count_neither_in_the_missed_rate_nor_as_safe() {
    let mut flight = Flight::with_missed(1200..1450, true);
    flight.add_gap(&[Process::AIRFRAME, Process::SURFACES, Process::DEVICES[0]], 1251..1450);
    let report = flight.assert_clean();
    let frames = &report.frames;
    assert!(frames.unchecked > 190 && frames.safe_state == frames.missed - 5, "{frames:?}");
    assert_eq!(report.get_missed_per_million(), frames.missed as f64 * 1e6 / (frames.applied + frames.missed) as f64);
}

/// Writes the events of `flight` from `first_frame` on as those of `aircraft`, with one block.
fn append_flight(writer: &mut RecordWriter, aircraft: u32, flight: &Flight, first_frame: u64) {
    let events = flight.sort_events().into_iter().filter(|timed| timed.time_ns >= get_time_ns(first_frame, 0));
    events.for_each(|timed| writer.append_event(aircraft, &timed));
}

#[test]
fn times_of_all_aircraft_of_a_service_count_from_the_start_of_the_record() {
    let (directory, flight) = (tempdir().unwrap(), convert_to_service(Flight::with_missed(1600..1602, false)));
    let mut writer = RecordWriter::open_directory(directory.path(), 2, DEFAULT_MAX_RECORD_BYTES).unwrap();
    append_flight(&mut writer, 0, &flight, 900);
    append_flight(&mut writer, 1, &flight, 1400);
    let dropped_block_count = Some(writer.finish_record(get_time_ns(FRAMES.end, 0)));
    Manifest { aircraft_count: 2, dropped_block_count, ..flight.manifest }.write_file(directory.path()).unwrap();
    let record = Record::open_directories(&[directory.path()]).unwrap();
    let report = check_record(&record, &create_reference_law()).unwrap();
    // Each block has the wall clock of its write, so the expected time is relative to each aircraft's own.
    for (run, first_frame) in report.missed_runs.iter().zip([900, 1400]) {
        let unix_ns = record.find_start_unix_ns(run.aircraft).unwrap() + get_time_ns(1600 - first_frame, 0);
        let listed_ns = report.start_time_unix_s.unwrap() * 1_000_000_000 + get_time_ns(run.frame_index, 0);
        assert!((listed_ns - unix_ns).abs() < 2 * FRAME_NS, "{run:?}: {listed_ns}; expected {unix_ns}");
    }
    assert_eq!(report.missed_runs.len(), 2);
}
