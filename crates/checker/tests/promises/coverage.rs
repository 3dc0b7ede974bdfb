//! A verdict says how much of the flight it is about, and successive records of a directory are checked as one.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use gerrow_checker::*;
use gerrow_law::create_reference_law;
use gerrow_record::*;
use tempfile::tempdir;

use crate::flight::*;

/// Records `frames` of `flight` as one run of a host, and calls `after_block` with the frame of each block.
fn write_session(
    directory: &Path,
    flight: &Flight,
    frames: Range<u64>,
    max_bytes: u64,
    mut after_block: impl FnMut(u64),
) {
    let mut manifest = flight.manifest.clone();
    manifest.start_record(directory).unwrap();
    manifest.write_file(directory).unwrap();
    let mut writer = RecordWriter::open_directory(directory, 1, max_bytes).unwrap();
    let events = flight.sort_events();
    let get_frame = |event: &TimedEvent| Frame::from_time_ns(event.time_ns).0;
    for block in events.chunk_by(|first, second| get_frame(first) / 10 == get_frame(second) / 10) {
        if frames.contains(&get_frame(&block[0])) {
            block.iter().for_each(|event| writer.append_event(0, event));
            writer.write_blocks(block[block.len() - 1].time_ns + 1);
            after_block(get_frame(&block[0]));
        }
    }
    writer.finish_record(get_time_ns(frames.end, 0));
}

fn write_frames(directory: &Path, flight: &Flight, frames: Range<u64>) {
    write_session(directory, flight, frames, DEFAULT_MAX_RECORD_BYTES, |_| {});
}

fn check_directory(directory: &Path) -> Report {
    check_aircraft_subset(&Record::open_directories(&[directory]).unwrap(), &create_reference_law(), &[0]).unwrap()
}

fn list_causes(report: &Report) -> Vec<GapCause> {
    report.coverage.gaps.iter().map(|gap| gap.cause).collect()
}

fn create_service_flight() -> Flight {
    let mut flight = Flight::with_missed(1600..1610, true);
    flight.manifest.kind = FlightKind::Up;
    flight.remove_events(&[Process::RUNNER], 0..FRAMES.end);
    flight
}

#[test]
fn interrupted_run_has_unchecked_frames_and_no_violation() {
    let mut flight = Flight::new();
    flight.events.retain(|event| event.time_ns < get_time_ns(DROP_FRAME, 0));
    let report = flight.assert_clean();
    assert_eq!((report.frames.unchecked, list_causes(&report)), (500, vec![GapCause::Interrupted]));
    assert_eq!(report.verdicts[&Promise::P4].checked, Extent::Part);
}

#[test]
fn size_bound_that_leaves_nothing_to_recompute_leaves_p1_unverified() {
    let directory = tempdir().unwrap();
    write_session(directory.path(), &Flight::new(), 0..2000, 16_000, |_| {});
    let report = check_directory(directory.path());
    assert_eq!(
        (report.frames.total, list_causes(&report), report.violations),
        (1000, vec![GapCause::SizeBound], vec![])
    );
    assert_eq!((report.verdicts[&Promise::P1].held, report.verdicts[&Promise::P1].checked), (false, Extent::Nothing));
}

#[test]
fn writes_that_fail_until_the_end_are_a_violation_even_without_a_final_manifest() {
    let directory = tempdir().unwrap();
    let (segment, moved) =
        (directory.path().join("record/aircraft-0/00000000.segment"), directory.path().join("moved"));
    write_session(directory.path(), &Flight::new(), 0..2000, DEFAULT_MAX_RECORD_BYTES, |frame| {
        if frame == 1390 {
            fs::rename(&segment, &moved).unwrap();
            std::os::unix::fs::symlink("/dev/full", &segment).unwrap();
        }
    });
    fs::rename(&moved, &segment).unwrap();
    let report = check_directory(directory.path());
    assert_eq!((report.frames.unchecked, list_causes(&report)), (600, vec![GapCause::WriteFailed]));
    assert_eq!(report.violations.iter().map(|violation| violation.promise).collect::<Vec<_>>(), [Promise::Record]);
}

#[test]
fn larger_fleet_starts_a_new_record_and_an_id_is_followed_across_both() {
    let (directory, mut flight) = (tempdir().unwrap(), create_service_flight());
    flight.add_command(&create_release("drop"), 1, 1900);
    write_frames(directory.path(), &flight, 0..1600);
    flight.manifest.aircraft_count = 2;
    write_frames(directory.path(), &flight, 1610..2000);
    assert_eq!(check_directory(&directory.path().join("earlier-records/0")).frames.applied, 600);
    let Report { frames, commands, violations, .. } = check_directory(directory.path());
    assert_eq!((frames.applied, frames.unchecked, frames.not_recomputed), (990, 10, 0));
    assert_eq!((commands.counts.executed_twice, violations.len()), (1, 1));
}

#[test]
fn outputs_of_an_earlier_law_are_counted_as_not_recomputed() {
    let (directory, mut flight) = (tempdir().unwrap(), create_service_flight());
    flight.manifest.law.version -= 1;
    write_frames(directory.path(), &flight, 0..1600);
    flight.manifest.law.version += 1;
    write_frames(directory.path(), &flight, 1610..2000);
    let Report { frames, violations, .. } = check_directory(directory.path());
    assert_eq!((frames.applied, frames.not_recomputed, violations), (990, 600, vec![]));
}

#[test]
fn earlier_records_count_toward_the_size_bound() {
    let (directory, mut flight) = (tempdir().unwrap(), create_service_flight());
    write_frames(directory.path(), &flight, 0..1600);
    flight.manifest.aircraft_count = 2;
    write_session(directory.path(), &flight, 1610..1630, 30_000, |_| {});
    let report = check_directory(directory.path());
    let paths = ["earlier-records/0/record", "record"].map(|path| directory.path().join(path).join("aircraft-0"));
    let files = paths.iter().flat_map(|path| std::fs::read_dir(path).unwrap());
    let size_bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().blocks() * 512).sum();
    assert!((30_000 * 5 / 8..=30_000).contains(&size_bytes), "{size_bytes}");
    assert!((21..620).contains(&report.frames.applied), "{:?}", report.frames);
    assert_eq!((list_causes(&report)[0], report.violations), (GapCause::SizeBound, vec![]));
}

#[test]
fn truncation_of_an_earlier_session_is_damage_and_no_host_failure() {
    let (directory, flight) = (tempdir().unwrap(), create_service_flight());
    write_frames(directory.path(), &flight, 0..1600);
    write_frames(directory.path(), &flight, 1610..2000);
    assert_eq!(list_causes(&check_directory(directory.path())), [GapCause::HostDown]);
    let segment =
        fs::File::options().write(true).open(directory.path().join("record/aircraft-0/00000000.segment")).unwrap();
    segment.set_len(segment.metadata().unwrap().len() / 2).unwrap();
    assert_eq!(list_causes(&check_directory(directory.path())), [GapCause::Damaged]);
}

#[test]
fn outputs_that_a_stalled_device_records_seconds_later_are_read_in_order() {
    let (directory, flight) = (tempdir().unwrap(), Flight::new());
    let stall_ns = get_time_ns(1200, 0)..get_time_ns(1320, 0);
    let get_drain_frame = |event: &TimedEvent| {
        let is_delayed = event.process == Process::DEVICES[0] && stall_ns.contains(&event.time_ns);
        Frame::from_time_ns(if is_delayed { stall_ns.end } else { event.time_ns }).0 / 10 * 10 + 10
    };
    let mut events = flight.sort_events();
    events.sort_by_key(get_drain_frame);
    let mut writer = RecordWriter::open_directory(directory.path(), 1, DEFAULT_MAX_RECORD_BYTES).unwrap();
    for block in events.chunk_by(|first, second| get_drain_frame(first) == get_drain_frame(second)) {
        block.iter().for_each(|event| writer.append_event(0, event));
        writer.write_blocks(get_time_ns(get_drain_frame(&block[0]), 0));
    }
    writer.finish_record(get_time_ns(FRAMES.end, 0));
    flight.manifest.write_file(directory.path()).unwrap();
    let Report { frames, violations, .. } = check_directory(directory.path());
    assert_eq!((violations, frames.applied), (vec![], 1000));
}

#[test]
fn outputs_that_a_stalled_device_never_took_are_missed_frames_and_no_gap() {
    let mut flight = Flight::new();
    flight.remove_events(&Process::DEVICES, 1200..1203);
    flight.remove_moves(1200..1203);
    flight.add_event(Process::DEVICES[0], 1203, 399, Event::Gap { event_count: 3 });
    let report = flight.assert_clean();
    assert_eq!((report.frames.missed, list_causes(&report)), (3, vec![]));
}

/// The gateway's host gets another index, and the lane moves from a host that then has no process of the aircraft.
#[test]
fn added_host_leaves_the_whole_flight_checked() {
    let (directories, mut flight) = ([(); 4].map(|()| tempdir().unwrap()), create_service_flight());
    let (events, peers) = (flight.events.clone(), Vec::from_iter(flight.manifest.surface_lanes.iter_peers()));
    let mut write_hosts = |indexes: &[usize], lane_host: u32, frames: Range<u64>| {
        let host_count = indexes.len() as u32;
        let get_host = |&process: &Process| match process {
            Process::GATEWAY => host_count - 1,
            Process::SURFACES => lane_host,
            _ => 0,
        };
        let placement = vec![peers.iter().map(get_host).collect::<Vec<_>>()];
        for (host_index, &index) in (0..).zip(indexes) {
            flight.manifest =
                Manifest { host_index, host_count, placement: placement.clone(), ..flight.manifest.clone() };
            flight.events = events.clone();
            for process in [Process::SURFACES, Process::AIRFRAME] {
                flight.add_event(process, 1610, 0, Event::Started { pid: 2 });
            }
            flight.events.retain(|event| {
                flight.manifest.get_host(0, event.process) == host_index && !matches!(event.event, Event::Missed { .. })
            });
            write_frames(directories[index].path(), &flight, frames.clone());
        }
    };
    write_hosts(&[0, 1, 3], 1, 0..1600);
    write_hosts(&[0, 1, 2, 3], 2, 1610..2000);
    let record = Record::open_directories(&directories).unwrap();
    let Report { frames, commands, violations, coverage, .. } = check_record(&record, &create_reference_law()).unwrap();
    assert_eq!((violations, coverage.file_errors), (vec![], vec![]));
    assert_eq!((frames.applied, commands.counts.acknowledged), (990, 2));
}

/// The commits 829db40 and b92710e simulated this flight, and reported these counts for it.
#[test]
fn released_records_open_whole_before_and_after_an_upgrade() {
    [3, 4].into_iter().for_each(assert_fixture_opens_whole);
}

fn assert_fixture_opens_whole(version: u8) {
    let directory = tempdir().unwrap();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/fixtures/record-v{version}"));
    fs::create_dir_all(directory.path().join("record/aircraft-0")).unwrap();
    for path in Record::list_files(&fixture, None).unwrap() {
        fs::copy(fixture.join(&path), directory.path().join(&path)).unwrap();
    }
    let assert_whole = |expected_causes: &[GapCause]| {
        let report = check_directory(directory.path());
        assert_eq!((report.frames.applied, report.frames.not_recomputed, report.commands.counts.executed), (50, 0, 1));
        assert_eq!((&list_causes(&report)[..], report.violations), (expected_causes, vec![]));
    };
    assert_whole(&[]);
    let mut manifest = Manifest::read_file(directory.path()).unwrap();
    assert_eq!(manifest.version, version);
    (manifest.version, manifest.dropped_block_count) = (FORMAT_VERSION, None);
    assert!(manifest.start_record(directory.path()).unwrap()[0].contains("version has changed"));
    manifest.write_file(directory.path()).unwrap();
    assert_whole(&[GapCause::HostDown]);
}
