//! The record's files return what was written, and name the cause of everything that is absent.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use gerrow_record::*;
use proptest::prelude::*;
use tempfile::{TempDir, tempdir};

const BLOCK_NS: i64 = 10 * FRAME_NS;

fn create_manifest() -> Manifest {
    Manifest::new(FlightKind::Run, gerrow_law::create_reference_law().get_description().clone(), 1)
}

fn create_sample(frame: u64, time_ns: i64) -> TimedEvent {
    let values = (0..8).map(|field| ((frame * 8 + field) as f32).sqrt()).collect();
    TimedEvent { process: Process::SENSORS[0], time_ns, event: Event::Sample { frame: Frame(frame), values } }
}

/// Writes ten frames a block, on a host clock that reads 0 in frame `origin`.
fn write_samples(writer: &mut RecordWriter, blocks: std::ops::Range<u64>, origin: u64) {
    for frame in blocks.start * 10..blocks.end * 10 {
        let time_ns = (frame - origin) as i64 * FRAME_NS;
        writer.append_event(0, &create_sample(frame, time_ns));
        if frame % 10 == 9 {
            writer.write_blocks(time_ns + 1);
        }
    }
}

fn finish_record(directory: &Path, writer: RecordWriter) {
    let dropped_block_count = Some(writer.finish_record(1000 * BLOCK_NS));
    Manifest { dropped_block_count, ..create_manifest() }.write_file(directory).unwrap();
}

fn create_record(block_count: u64, max_bytes: u64) -> TempDir {
    let directory = tempdir().unwrap();
    let mut writer = RecordWriter::open_directory(directory.path(), 1, max_bytes).unwrap();
    write_samples(&mut writer, 0..block_count, 0);
    finish_record(directory.path(), writer);
    directory
}

fn read_events(directories: &[&Path]) -> Vec<RecordedEvent> {
    Record::open_directories(directories).unwrap().read_aircraft(0).collect()
}

/// Returns the frames of the samples, and the cause of each of the sensor's gaps.
fn read_samples(directory: &Path) -> (Vec<u64>, Vec<GapCause>) {
    let (mut frames, mut causes) = (Vec::new(), Vec::new());
    for event in read_events(&[directory]).into_iter().filter(|event| event.timed.process == Process::SENSORS[0]) {
        match event.timed.event {
            Event::Sample { frame, .. } => frames.push(frame.0),
            Event::Unrecorded { cause, phase: FaultPhase::Start } => causes.push(cause),
            _ => {}
        }
    }
    (frames, causes)
}

fn list_segments(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory.join("record/aircraft-0")).unwrap();
    let mut paths: Vec<_> =
        entries.map(|entry| entry.unwrap().path()).filter(|path| path.extension().unwrap() == "segment").collect();
    paths.sort();
    paths
}

#[test]
fn whole_record_has_every_event_and_no_gap() {
    assert_eq!(read_samples(create_record(20, 1 << 30).path()), ((0..200).collect(), vec![]));
}

#[test]
fn cause_drained_after_its_effect_is_read_before_it() {
    let directory = tempdir().unwrap();
    let mut writer = RecordWriter::open_directory(directory.path(), 1, 1 << 30).unwrap();
    let effect = TimedEvent { process: Process::SURFACES, time_ns: 102, event: Event::Started { pid: 1 } };
    writer.append_event(0, &effect);
    writer.write_blocks(100);
    writer.append_event(0, &create_sample(0, 101));
    writer.write_blocks(200);
    finish_record(directory.path(), writer);
    let events: Vec<_> = read_events(&[directory.path()]).into_iter().map(|event| event.timed).collect();
    assert_eq!(events, [create_sample(0, 101), effect]);
}

#[test]
fn size_bound_deletes_the_oldest_segments_and_marks_the_gap() {
    let directory = create_record(500, 40_000);
    let size_bytes: u64 = list_segments(directory.path()).iter().map(|path| path.metadata().unwrap().len()).sum();
    assert!((20_000..=40_000).contains(&size_bytes), "{size_bytes}");
    let (frames, causes) = read_samples(directory.path());
    assert_eq!((frames.clone(), causes), ((frames[0]..5000).collect(), vec![GapCause::SizeBound]));
}

#[test]
fn segments_that_the_size_bound_deletes_during_a_read_are_no_damage() {
    let directory = tempdir().unwrap();
    create_manifest().write_file(directory.path()).unwrap();
    let mut writer = RecordWriter::open_directory(directory.path(), 1, 400_000).unwrap();
    write_samples(&mut writer, 0..1000, 0);
    let record = Record::open_directories(&[directory.path()]).unwrap();
    let mut events = record.read_aircraft(0);
    events.find(|event| matches!(event.timed.event, Event::Sample { .. })).unwrap();
    let (third_segment, mut block_index) = (list_segments(directory.path()).remove(2), 1000);
    while third_segment.exists() {
        write_samples(&mut writer, block_index..block_index + 1, 0);
        block_index += 1;
    }
    let first_cause = events.find_map(|event| match event.timed.event {
        Event::Unrecorded { cause, phase: FaultPhase::Start } => Some(cause),
        _ => None,
    });
    assert_eq!(first_cause, Some(GapCause::SizeBound));
    events.by_ref().for_each(drop);
    assert_eq!(events.list_file_errors(), Vec::<String>::new());
}

#[test]
fn deleted_segment_is_damage() {
    for index in [0, 2] {
        let directory = create_record(500, 40_000);
        fs::remove_file(&list_segments(directory.path())[index]).unwrap();
        assert_eq!(read_samples(directory.path()).1.last(), Some(&GapCause::Damaged));
    }
}

#[test]
fn failed_writes_are_marked_and_writing_resumes() {
    let directory = tempdir().unwrap();
    let mut writer = RecordWriter::open_directory(directory.path(), 1, 1 << 30).unwrap();
    write_samples(&mut writer, 0..2, 0);
    let (segment, moved) = (list_segments(directory.path()).remove(0), directory.path().join("moved"));
    fs::rename(&segment, &moved).unwrap();
    fs::create_dir(&segment).unwrap();
    write_samples(&mut writer, 2..4, 0);
    fs::remove_dir(&segment).unwrap();
    fs::write(&segment, [fs::read(&moved).unwrap(), b"GRB half a block".to_vec()].concat()).unwrap();
    write_samples(&mut writer, 4..6, 0);
    finish_record(directory.path(), writer);
    assert_eq!(read_samples(directory.path()), ((0..20).chain(40..60).collect(), vec![GapCause::WriteFailed]));
}

#[test]
fn host_restart_after_a_torn_tail_continues_on_a_new_clock() {
    let directory = tempdir().unwrap();
    write_samples(&mut RecordWriter::open_directory(directory.path(), 1, 1 << 30).unwrap(), 0..3, 0);
    let segment = fs::File::options().write(true).open(&list_segments(directory.path())[0]).unwrap();
    segment.set_len(segment.metadata().unwrap().len() - 5).unwrap();
    let mut writer = RecordWriter::open_directory(directory.path(), 1, 1 << 30).unwrap();
    write_samples(&mut writer, 10..12, 100);
    finish_record(directory.path(), writer);
    assert_eq!(read_samples(directory.path()), ((0..20).chain(100..120).collect(), vec![GapCause::HostDown]));
    let events = read_events(&[directory.path()]);
    assert!(events.is_sorted_by_key(|event| event.aligned_ns));
    assert_ne!(events[0].clock, events.last().unwrap().clock);
}

#[test]
fn truncated_segment_of_an_earlier_start_or_record_is_named() {
    for (is_archived, kept_percent) in [(false, 0), (false, 50), (true, 0), (true, 50)] {
        let directory = create_record(5, 1 << 30);
        let segment = fs::File::options().write(true).open(&list_segments(directory.path())[0]).unwrap();
        segment.set_len(segment.metadata().unwrap().len() * kept_percent / 100).unwrap();
        let mut manifest = Manifest { host_count: 1 + u32::from(is_archived), ..create_manifest() };
        manifest.start_record(directory.path()).unwrap();
        let mut writer = RecordWriter::open_directory(directory.path(), 1, 1 << 30).unwrap();
        write_samples(&mut writer, 10..12, 100);
        manifest.dropped_block_count = Some(writer.finish_record(1000 * BLOCK_NS));
        manifest.write_file(directory.path()).unwrap();

        let record = Record::open_directories(&[directory.path()]).unwrap();
        let mut events = record.read_aircraft(0);
        events.by_ref().for_each(drop);
        let errors = events.list_file_errors();
        let is_advice = |error: &str| error.contains("00000000.segment is truncated") && error.contains("restore it");
        assert!(matches!(&errors[..], [error] if is_advice(error)), "{is_archived}, {kept_percent}%: {errors:?}");
    }
}

/// Records two blocks from `first_block` on as one run of a service.
fn write_run(directory: &Path, mut manifest: Manifest, first_block: u64, is_killed: bool) {
    manifest.start_record(directory).unwrap();
    let mut writer = RecordWriter::open_directory(directory, 1, 1 << 30).unwrap();
    write_samples(&mut writer, first_block..first_block + 2, 0);
    manifest.dropped_block_count = (!is_killed).then(|| writer.finish_record((first_block as i64 + 2) * BLOCK_NS));
    manifest.write_file(directory).unwrap();
}

#[test]
fn missing_segment_of_the_last_run_is_a_gap() {
    for (is_killed, is_archived, expected) in
        [(false, false, GapCause::Damaged), (true, false, GapCause::HostDown), (false, true, GapCause::Damaged)]
    {
        let directory = tempdir().unwrap();
        write_run(directory.path(), create_manifest(), 0, false);
        write_run(directory.path(), create_manifest(), 10, is_killed);
        fs::remove_file(&list_segments(directory.path())[1]).unwrap();
        if is_archived {
            write_run(directory.path(), Manifest { aircraft_count: 2, ..create_manifest() }, 20, false);
        }
        assert_eq!(read_samples(directory.path()).1, [expected]);
    }
}

#[test]
fn corrupt_last_block_of_a_killed_host_is_damage_and_a_zeroed_tail_is_not() {
    for (is_zeroed, expected) in [(false, GapCause::Damaged), (true, GapCause::HostDown)] {
        let directory = tempdir().unwrap();
        write_run(directory.path(), create_manifest(), 0, true);
        let path = list_segments(directory.path()).remove(0);
        let mut bytes = fs::read(&path).unwrap();
        let header_offset = bytes.windows(3).rposition(|window| window == b"GRB").unwrap() + 14;
        if is_zeroed {
            bytes[header_offset..].fill(0);
        } else {
            bytes[header_offset] ^= 1;
        }
        fs::write(&path, bytes).unwrap();
        assert_eq!(read_samples(directory.path()), ((0..10).collect(), vec![expected]));
    }
}

#[test]
fn record_on_a_volume_of_its_own_stays_there_when_the_fleet_changes() {
    let (directory, volume) = (tempdir().unwrap(), tempdir().unwrap());
    fs::create_dir(volume.path().join("lost+found")).unwrap();
    std::os::unix::fs::symlink(volume.path(), directory.path().join("record")).unwrap();
    write_run(directory.path(), create_manifest(), 0, false);
    assert!(!Manifest::read_file(directory.path()).unwrap().has_predecessor);
    write_run(directory.path(), Manifest { aircraft_count: 2, ..create_manifest() }, 10, false);
    // A start that was killed after it had moved only the series.
    let staging = volume.path().join("earlier-records/incomplete/record");
    fs::create_dir_all(&staging).unwrap();
    fs::rename(volume.path().join("aircraft-0"), staging.join("aircraft-0")).unwrap();
    write_run(directory.path(), Manifest { aircraft_count: 2, ..create_manifest() }, 20, false);
    assert!(volume.path().join("manifest.json").exists() && volume.path().join("lost+found").exists());
    let expected_frames = (0..20).chain(100..120).chain(200..220).collect();
    assert_eq!(read_samples(directory.path()), (expected_frames, vec![GapCause::HostDown; 2]));
}

#[test]
fn size_bound_covers_the_earlier_records_of_removed_aircraft() {
    fn sum_segment_bytes(path: &Path) -> u64 {
        match fs::read_dir(path) {
            Ok(entries) => entries.map(|entry| sum_segment_bytes(&entry.unwrap().path())).sum(),
            Err(_) if path.extension().unwrap() == "segment" => path.metadata().unwrap().len(),
            Err(_) => 0,
        }
    }
    let directory = tempdir().unwrap();
    for (aircraft_count, frames) in [(4, 0..2000), (1, 2000..2010), (1, 2010..5000)] {
        let mut manifest = Manifest { aircraft_count, ..create_manifest() };
        manifest.start_record(directory.path()).unwrap();
        manifest.write_file(directory.path()).unwrap();
        let mut writer = RecordWriter::open_directory(directory.path(), aircraft_count, 40_000).unwrap();
        for frame in frames {
            let sample = create_sample(frame, frame as i64 * FRAME_NS);
            (0..aircraft_count).for_each(|aircraft| writer.append_event(aircraft, &sample));
            if frame % 10 == 9 {
                writer.write_blocks(sample.time_ns + 1);
            }
        }
        let size_bytes = sum_segment_bytes(directory.path());
        assert!((20_000..=40_000).contains(&size_bytes), "{size_bytes}");
    }
}

/// The times at which a host samples, and its frame time minus those times, in blocks.
type Period = (std::ops::Range<u64>, i64);

/// Writes the record of one of three hosts. Each session has a clock of its own.
fn write_host(host_index: u32, sessions: &[&[Period]]) -> TempDir {
    let directory = tempdir().unwrap();
    for (index, periods) in sessions.iter().enumerate() {
        let skew_ns = (i64::from(host_index) * 10 + index as i64) * 1000 * BLOCK_NS;
        let mut writer = RecordWriter::open_directory(directory.path(), 1, 1 << 30).unwrap();
        for (blocks, lead) in periods.iter() {
            for tick in blocks.start * 10..blocks.end * 10 {
                let time_ns = tick as i64 * FRAME_NS + skew_ns;
                let event = Event::Sample {
                    frame: Frame((1_000_000 + tick).strict_add_signed(lead * 10)),
                    values: [tick as f32].into_iter().collect(),
                };
                writer.append_event(0, &TimedEvent { process: Process::SENSORS[0], time_ns, event });
                if tick % 10 == 9 {
                    writer.write_blocks(time_ns + 1);
                }
            }
        }
    }
    Manifest { host_index, host_count: 3, ..create_manifest() }.write_file(directory.path()).unwrap();
    directory
}

/// Asserts that the aligned time of every sample is its true time plus one constant.
#[track_caller]
fn assert_aligned(hosts: &[&[&[Period]]]) {
    let directories: Vec<_> = (0..).zip(hosts).map(|(index, sessions)| write_host(index, sessions)).collect();
    let mut errors = std::collections::BTreeSet::new();
    for event in Record::open_directories(&directories).unwrap().read_aircraft(0) {
        if let Event::Sample { values, .. } = event.timed.event {
            errors.insert(event.aligned_ns / FRAME_NS - values[0] as i64);
        }
    }
    assert_eq!(Vec::from_iter(errors), [1_000_000]);
}

#[test]
fn hosts_stay_aligned_whenever_each_adopts_a_step_of_frame_time() {
    for step in [18_000, 7, 1, -1, -7, -18_000] {
        let first: &[&[Period]] = &[&[(0..50, 0), (55..100, step)]];
        assert_aligned(&[first, &[&[(0..60, 0), (60..100, step)]], &[&[(0..50, 0)], &[(56..100, step)]]]);
        assert_aligned(&[first, &[&[(0..70, 0)]], &[&[(88..90, step)]]]);
    }
}

#[test]
fn frame_time_that_only_one_host_shows_moves_none_of_its_events() {
    for (lead, end) in [(18_000, 52), (-18_000, 60), (-20, 60)] {
        let steady: &[&[Period]] = &[&[(0..100, 0)]];
        let faulty = [(0..50, 0), (50..end, lead), (end..100, 0)];
        assert_aligned(&[steady, &[&faulty], &[&faulty[..1], &faulty[1..]]]);
    }
}

#[test]
fn restart_of_all_hosts_keeps_the_order_of_their_sessions_when_frame_time_steps_back() {
    let host: &[&[Period]] = &[&[(0..50, 0)], &[(50..70, -10)], &[(70..80, -15)], &[(80..120, -25)]];
    let directories = [write_host(0, host), write_host(1, host)];
    let events = Record::open_directories(&directories).unwrap().read_aircraft(0).collect::<Vec<_>>();
    let ticks = events.iter().filter_map(|event| match &event.timed.event {
        Event::Sample { values, .. } => Some(values[0]),
        _ => None,
    });
    assert!(ticks.is_sorted() && events.is_sorted_by_key(|event| event.aligned_ns));
}

#[test]
fn frame_time_of_an_event_follows_a_step() {
    let directory = write_host(0, &[&[(0..50, 0), (50..100, 18_000)]]);
    for event in read_events(&[directory.path()]) {
        if let Event::Sample { frame, .. } = event.timed.event {
            assert_eq!(event.frame_time_ns, frame.get_start_ns());
        }
    }
}

#[test]
fn seeking_skips_the_blocks_of_other_frames() {
    let directory = create_record(20, 1 << 30);
    let record = Record::open_directories(&[directory.path()]).unwrap();
    let events = record.read_frames(0, &[Frame(55)..=Frame(62)]);
    let times_ns: Vec<_> = events.map(|event| event.timed.time_ns / FRAME_NS).collect();
    assert_eq!(times_ns, (50..70).collect::<Vec<_>>());
}

#[test]
fn other_version_other_flight_and_repeated_host_are_refused() {
    let (first, second) = (create_record(1, 1 << 30), create_record(1, 1 << 30));
    let get_error = || Record::open_directories(&[first.path(), second.path()]).err().unwrap().to_string();
    assert!(get_error().contains("host_index 0 is also that of"));
    Manifest { seed: Some(9), ..create_manifest() }.write_file(second.path()).unwrap();
    assert!(get_error().contains("seed differs"));
    Manifest { version: 9, ..create_manifest() }.write_file(second.path()).unwrap();
    assert!(get_error().contains("version is 9"));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..<_>::default() })]

    #[test]
    fn flipped_bit_loses_only_its_block(index: prop::sample::Index, bit in 0..8_u8) {
        let directory = create_record(5, 1 << 30);
        let path = list_segments(directory.path()).remove(0);
        let mut bytes = fs::read(&path).unwrap();
        *index.get_mut(&mut bytes) ^= 1 << bit;
        fs::write(&path, bytes).unwrap();
        let (frames, causes) = read_samples(directory.path());
        let first_lost = (0..50).find(|frame| !frames.contains(frame)).unwrap_or(50);
        prop_assert_eq!((frames, causes), ((0..first_lost).chain(first_lost + 10..50).collect(), vec![GapCause::Damaged]));
    }
}

#[test]
fn retired_hosts_share_of_a_smaller_fleets_flight_is_a_gap_until_the_next_flight() {
    for is_replaced in [false, true] {
        let directories = [(); 3].map(|()| tempdir().unwrap());
        let [first, second, replacement] = directories.each_ref().map(TempDir::path);
        let last_hosts = [if is_replaced { replacement } else { first }, second];
        for (hosts, host_count, first_block) in [([first, second], 2, 0), (last_hosts, 3, 50)] {
            for (directory, host_index) in hosts.into_iter().zip(0..) {
                let manifest = Manifest { kind: FlightKind::Up, host_index, host_count, ..create_manifest() };
                write_run(directory, manifest, first_block, false);
            }
        }
        assert_eq!(list_frames_of_missing_host(&last_hosts), (0..20).filter(|_| is_replaced).collect());
    }
}

/// Returns the frames of the samples that are read while the first sensor's host is missing.
fn list_frames_of_missing_host(directories: &[&Path]) -> BTreeSet<u64> {
    let (mut is_missing, mut frames_in_gap) = (false, BTreeSet::new());
    for event in read_events(directories).into_iter().filter(|event| event.timed.process == Process::SENSORS[0]) {
        match event.timed.event {
            Event::Unrecorded { cause: GapCause::HostMissing, phase } => is_missing = phase == FaultPhase::Start,
            Event::Sample { frame, .. } if is_missing => frames_in_gap.extend([frame.0]),
            _ => {}
        }
    }
    frames_in_gap
}

#[test]
fn retired_hosts_share_is_a_gap_if_another_host_takes_its_index_in_a_fleet_of_equal_size() {
    let directories = [(); 2].map(|()| tempdir().unwrap());
    let [remaining, replacement] = directories.each_ref().map(TempDir::path);
    for (directory, host_index, host_count, first_block) in [
        (remaining, 1, 2, 0),
        (remaining, 0, 2, 50),
        (replacement, 1, 2, 50),
        (remaining, 0, 3, 100),
        (replacement, 1, 3, 100),
    ] {
        let manifest = Manifest { kind: FlightKind::Up, host_index, host_count, ..create_manifest() };
        write_run(directory, manifest, first_block, false);
    }
    assert_eq!(list_frames_of_missing_host(&[remaining, replacement]), (0..20).collect());
}

/// Writes 500 blocks into a record of 40 kB, and archives it after the blocks for which `is_copied` holds. The block 203 has
/// an incident. Returns the record's directory in the archive, and the count of the segments that were missed.
fn archive_flight(root: &Path, max_bytes: Option<u64>, is_copied: impl Fn(u64) -> bool) -> (PathBuf, u64) {
    let [data_directory, archive_directory] = ["data", "archive"].map(|name| root.join(name));
    let mirror = RecordMirror { data_directory, archive_directory, name_prefix: "host-0-".into(), max_bytes };
    let (mut writer, mut missed_count) = (RecordWriter::open_directory(&mirror.data_directory, 1, 40_000).unwrap(), 0);
    create_manifest().write_file(&mirror.data_directory).unwrap();
    for block in 0..500 {
        if block == 203 {
            let event = Event::SafeState { frame: Frame(2030), entered: true };
            writer.append_event(0, &TimedEvent { process: Process::SURFACES, time_ns: 203 * BLOCK_NS, event });
        }
        write_samples(&mut writer, block..block + 1, 0);
        missed_count += if is_copied(block) { mirror.copy_segments(false).unwrap() } else { 0 };
    }
    finish_record(&mirror.data_directory, writer);
    missed_count += mirror.copy_segments(true).unwrap();
    let mut entries = fs::read_dir(&mirror.archive_directory).unwrap();
    (entries.next().filter(|_| entries.next().is_none()).unwrap().unwrap().path(), missed_count)
}

#[test]
fn archive_has_the_whole_flight() {
    let root = tempdir().unwrap();
    let (directory, missed_count) = archive_flight(root.path(), None, |block| block % 20 == 0);
    assert_eq!((read_samples(&directory), missed_count), (((0..5000).collect(), vec![]), 0));
}

#[test]
fn full_archive_keeps_an_incident_and_what_precedes_it() {
    let root = tempdir().unwrap();
    let (frames, causes) = read_samples(&archive_flight(root.path(), Some(0), |block| block % 20 == 0).0);
    assert!((1950..=2030).all(|frame| frames.contains(&frame)) && frames.contains(&4999));
    assert!(!frames.contains(&1000) && !frames.contains(&3000));
    assert_eq!(causes, [GapCause::SizeBound; 2]);
}

#[test]
fn segments_that_expire_during_an_outage_of_the_archive_are_counted_and_marked() {
    let root = tempdir().unwrap();
    let (directory, missed_count) = archive_flight(root.path(), None, |block| block % 20 == 0 && block / 200 != 1);
    let last_number: u64 =
        list_segments(&directory).pop().unwrap().file_stem().unwrap().to_str().unwrap().parse().unwrap();
    assert_eq!(missed_count, last_number + 1 - list_segments(&directory).len() as u64);
    assert_eq!(read_samples(&directory).1, [GapCause::SizeBound]);
}
