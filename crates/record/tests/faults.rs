//! A read error, a failed write or a changed bound is named as what it is, and costs no more than it must.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use gerrow_record::*;
use tempfile::tempdir;

const UNBOUNDED_BYTES: u64 = 1 << 30;

fn create_manifest() -> Manifest {
    Manifest::new(FlightKind::Up, gerrow_law::create_reference_law().get_description().clone(), 1)
}

fn get_segment_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("record/aircraft-0/{number:08}.segment"))
}

/// One run of a service.
struct Run<'a> {
    directory: &'a Path,
    manifest: Manifest,
    writer: RecordWriter,
    now_ns: i64,
}

impl<'a> Run<'a> {
    /// Does not yet write the manifest.
    fn start_writer(directory: &'a Path, mut manifest: Manifest, max_bytes: u64) -> Self {
        manifest.start_record(directory).unwrap();
        Self { directory, manifest, writer: RecordWriter::open_directory(directory, 1, max_bytes).unwrap(), now_ns: 0 }
    }

    /// Writes a block for every ten `frames`.
    fn write_samples(&mut self, frames: Range<u64>) {
        for frame in frames {
            let values = (0..8).map(|field| ((frame * 8 + field) as f32).sqrt()).collect();
            let event = Event::Sample { frame: Frame(frame), values };
            self.now_ns = Frame(frame).get_start_ns();
            self.writer.append_event(0, &TimedEvent { process: Process::SENSORS[0], time_ns: self.now_ns, event });
            if frame % 10 == 9 {
                self.writer.write_blocks(self.now_ns + 1);
            }
        }
    }

    fn finish_record(mut self) {
        let recorded_aircraft = self.writer.list_aircraft();
        let dropped_block_count = self.writer.finish_record(self.now_ns + 2);
        self.manifest.finish_record(self.directory, &recorded_aircraft, dropped_block_count);
        self.manifest.write_file(self.directory).unwrap();
    }
}

fn write_run(directory: &Path, frames: Range<u64>, max_bytes: u64) {
    let mut run = Run::start_writer(directory, create_manifest(), max_bytes);
    run.write_samples(frames);
    run.finish_record();
}

/// Returns the frames of the samples, and the cause of each of the sensor's gaps.
fn list_samples(events: impl Iterator<Item = RecordedEvent>) -> (Vec<u64>, Vec<GapCause>) {
    let (mut frames, mut causes) = (Vec::new(), Vec::new());
    for event in events.filter(|event| event.timed.process == Process::SENSORS[0]) {
        match event.timed.event {
            Event::Sample { frame, .. } => frames.push(frame.0),
            Event::Unrecorded { cause, phase: FaultPhase::Start } => causes.push(cause),
            _ => {}
        }
    }
    (frames, causes)
}

fn read_samples(directory: &Path) -> (Vec<u64>, Vec<GapCause>) {
    list_samples(Record::open_directories(&[directory]).unwrap().read_aircraft(0))
}

/// Makes each access to `path` fail with ELOOP, also for root.
fn break_path(path: &Path) {
    fs::rename(path, path.with_added_extension("moved")).unwrap();
    symlink(path, path).unwrap();
}

#[test]
fn unreadable_segment_of_a_killed_or_earlier_run_is_damage() {
    for number in 0..3 {
        let directory = tempdir().unwrap();
        for first_frame in [0, 100, 200] {
            let mut run = Run::start_writer(directory.path(), create_manifest(), UNBOUNDED_BYTES);
            run.manifest.write_file(directory.path()).unwrap();
            run.write_samples(first_frame..first_frame + 20);
        }
        // A directory has a size, so only the read fails.
        let path = get_segment_path(directory.path(), number);
        fs::remove_file(&path).unwrap();
        (0..100).for_each(|index| fs::create_dir_all(path.join(index.to_string())).unwrap());
        let (_, causes) = read_samples(directory.path());
        assert!(causes.contains(&GapCause::Damaged), "segment {number}: {causes:?}");
    }
}

#[test]
fn unreadable_directory_or_manifest_of_an_earlier_record_is_not_taken_for_downtime() {
    let directory = tempdir().unwrap();
    write_run(directory.path(), 0..20, UNBOUNDED_BYTES);
    let mut run = Run::start_writer(directory.path(), Manifest { aircraft_count: 2, ..create_manifest() }, 1 << 30);
    run.write_samples(100..120);
    run.finish_record();
    let earlier = directory.path().join("earlier-records/0/record");
    break_path(&earlier.join("aircraft-0"));
    assert_eq!(read_samples(directory.path()).1, [GapCause::Damaged]);
    ["manifest.json", "manifest.copy.json"].iter().for_each(|name| break_path(&earlier.join(name)));
    assert!(Record::open_directories(&[directory.path()]).is_err());
}

#[test]
fn earlier_record_without_a_manifest_is_unread_unless_its_first_write_was_interrupted() {
    let directory = tempdir().unwrap();
    write_run(directory.path(), 0..20, UNBOUNDED_BYTES);
    for name in ["manifest.json", "manifest.copy.json"] {
        fs::remove_file(directory.path().join("record").join(name)).unwrap();
    }
    write_run(directory.path(), 100..120, UNBOUNDED_BYTES);
    let earlier = directory.path().join("earlier-records/0/record");
    let list_unread = || Record::open_directories(&[directory.path()]).unwrap().get_unread_series().to_vec();
    assert_eq!(list_unread(), [(0, earlier.join("aircraft-0"))]);
    fs::write(earlier.join("manifest.tmp"), "").unwrap();
    assert_eq!(list_unread(), []);
}

#[test]
fn run_in_which_every_write_failed_is_a_failed_write_after_later_runs() {
    for (earlier_run_count, is_fleet_changed) in [(0, false), (1, false), (0, true), (1, true)] {
        let directory = tempdir().unwrap();
        (0..earlier_run_count).for_each(|_| write_run(directory.path(), 0..20, UNBOUNDED_BYTES));
        let mut run = Run::start_writer(directory.path(), create_manifest(), UNBOUNDED_BYTES);
        fs::create_dir_all(directory.path().join("record/aircraft-0")).unwrap();
        run.writer.suspend_writes();
        run.write_samples(100..120);
        run.finish_record();
        let manifest = Manifest { aircraft_count: 1 + u32::from(is_fleet_changed), ..create_manifest() };
        let mut run = Run::start_writer(directory.path(), manifest, UNBOUNDED_BYTES);
        run.write_samples(200..220);
        run.finish_record();
        assert_eq!(read_samples(directory.path()).1, [GapCause::WriteFailed], "{earlier_run_count} {is_fleet_changed}");

        let (data_directory, archive_directory) = (directory.path().to_owned(), directory.path().join("archive"));
        let mirror = RecordMirror { data_directory, archive_directory, name_prefix: "host-0-".into(), max_bytes: None };
        mirror.copy_segments(true).unwrap();
        let mut copies = fs::read_dir(&mirror.archive_directory).unwrap().map(|entry| entry.unwrap().path());
        assert!(copies.any(|copy| read_samples(&copy).1.contains(&GapCause::WriteFailed)));
    }
}

#[test]
fn run_that_could_not_create_its_directory_is_a_failed_write() {
    let directory = tempdir().unwrap();
    let mut run = Run::start_writer(directory.path(), create_manifest(), UNBOUNDED_BYTES);
    run.manifest.write_file(directory.path()).unwrap();
    run.writer.suspend_writes();
    run.write_samples(0..20);
    assert_eq!(read_samples(directory.path()).1, [GapCause::WriteFailed]);
    write_run(directory.path(), 100..120, UNBOUNDED_BYTES);
    write_run(directory.path(), 200..220, UNBOUNDED_BYTES);
    assert_eq!(read_samples(directory.path()).1, [GapCause::WriteFailed, GapCause::HostDown]);
}

#[test]
fn failed_write_is_retried_without_new_events() {
    let directory = tempdir().unwrap();
    let mut run = Run::start_writer(directory.path(), create_manifest(), UNBOUNDED_BYTES);
    run.writer.append_event(0, &TimedEvent { process: Process::GATEWAY, time_ns: 0, event: Event::Started { pid: 1 } });
    fs::create_dir_all(get_segment_path(directory.path(), 0)).unwrap();
    run.writer.write_blocks(1);
    assert!(run.writer.get_write_error(0).is_some());
    fs::remove_dir(get_segment_path(directory.path(), 0)).unwrap();
    run.writer.write_blocks(2);
    assert!(run.writer.get_write_error(0).is_none());
    run.finish_record();
    assert_eq!(read_samples(directory.path()).1, [GapCause::WriteFailed]);
}

#[test]
fn run_that_is_later_than_the_manifest_is_no_damage() {
    // The run that wrote the manifest has recorded the aircraft, or only an earlier run has, or none.
    for earlier_runs in [&[0..20, 50..70][..], &[0..20, 0..0], &[0..0, 0..0]] {
        let directory = tempdir().unwrap();
        earlier_runs.iter().for_each(|frames| write_run(directory.path(), frames.clone(), UNBOUNDED_BYTES));
        let record = Record::open_directories(&[directory.path()]).unwrap();
        Run::start_writer(directory.path(), create_manifest(), UNBOUNDED_BYTES).write_samples(100..120);
        let (frames, causes) = list_samples(record.read_aircraft(0));
        assert_eq!((frames.last(), causes.last()), (Some(&119), Some(&GapCause::HostDown)), "{earlier_runs:?}");
        write_run(directory.path(), 0..0, UNBOUNDED_BYTES);
        assert_eq!(read_samples(directory.path()).1.last(), Some(&GapCause::HostDown), "{earlier_runs:?}");
    }
}

fn sum_allocated_bytes(directory: &Path) -> u64 {
    let entries = fs::read_dir(directory.join("record/aircraft-0")).unwrap();
    entries.map(|entry| entry.unwrap().metadata().unwrap().blocks() * 512).sum()
}

#[test]
fn lower_bound_keeps_five_eighths_of_it_and_the_latest_frames() {
    const MAX_BYTES: u64 = 400_000;
    let directory = tempdir().unwrap();
    write_run(directory.path(), 0..30_000, UNBOUNDED_BYTES);
    assert!(sum_allocated_bytes(directory.path()) > 2 * MAX_BYTES);
    for first_frame in (30_000..42_000).step_by(1000) {
        write_run(directory.path(), first_frame..first_frame + 1000, MAX_BYTES);
        let size_bytes = sum_allocated_bytes(directory.path());
        assert!((MAX_BYTES * 5 / 8..=MAX_BYTES).contains(&size_bytes), "{size_bytes} bytes at frame {first_frame}");
        let record = Record::open_directories(&[directory.path()]).unwrap();
        let mut events = record.read_aircraft(0);
        let (frames, causes) = list_samples(events.by_ref());
        assert_eq!(frames, Vec::from_iter(frames[0]..first_frame + 1000));
        assert_eq!((causes[0], events.list_file_errors()), (GapCause::SizeBound, vec![]));
        assert!(causes[1..].iter().all(|&cause| cause == GapCause::HostDown), "{causes:?}");
    }
}

#[test]
fn segment_that_is_trimmed_during_a_read_is_no_damage() {
    let directory = tempdir().unwrap();
    write_run(directory.path(), 0..30_000, UNBOUNDED_BYTES);
    let record = Record::open_directories(&[directory.path()]).unwrap();
    let mut events = record.read_aircraft(0);
    events.next().unwrap();
    write_run(directory.path(), 30_000..30_010, 400_000);
    let (frames, causes) = list_samples(events.by_ref());
    assert_eq!((frames.last(), events.list_file_errors()), (Some(&29_999), vec![]));
    assert!(!causes.is_empty() && causes.iter().all(|&cause| cause == GapCause::SizeBound), "{causes:?}");
}

/// Returns the record's size after `frames`, on a volume that has `free_bytes` without the record.
fn write_on_volume(run: &mut Run, frames: Range<u64>, free_bytes: u64, is_shared: bool) -> u64 {
    for first_frame in frames.step_by(100) {
        run.write_samples(first_frame..first_frame + 100);
        // Aircraft 0 has a sixteenth of the volume.
        let free_bytes = 16 * free_bytes.saturating_sub(sum_allocated_bytes(run.directory));
        run.writer.set_volume(Some(Volume { free_bytes, is_shared }));
    }
    sum_allocated_bytes(run.directory)
}

#[test]
fn record_leaves_half_of_a_small_volume_and_does_not_yield_to_another_program() {
    const FREE_BYTES: u64 = 2_000_000;
    for (is_shared, expected_bytes) in [(true, FREE_BYTES / 2), (false, FREE_BYTES)] {
        let directory = tempdir().unwrap();
        let mut run = Run::start_writer(directory.path(), create_manifest(), UNBOUNDED_BYTES);
        run.writer = RecordWriter::open_directory(directory.path(), 16, UNBOUNDED_BYTES).unwrap();
        let size_bytes = write_on_volume(&mut run, 0..80_000, FREE_BYTES, is_shared);
        assert!((expected_bytes * 5 / 8..=expected_bytes).contains(&size_bytes), "{size_bytes}");
        let later_bytes = write_on_volume(&mut run, 80_000..120_000, 0, is_shared);
        assert!((size_bytes * 5 / 8..=expected_bytes).contains(&later_bytes), "{later_bytes} after {size_bytes}");
        run.finish_record();
        let (frames, causes) = read_samples(directory.path());
        assert_eq!((frames.clone(), causes), (Vec::from_iter(frames[0]..120_000), vec![GapCause::SizeBound]));
    }
}

#[test]
fn first_run_that_could_write_neither_its_manifest_nor_a_block_is_a_failed_write() {
    let directory = tempdir().unwrap();
    let mut run = Run::start_writer(directory.path(), create_manifest(), UNBOUNDED_BYTES);
    fs::create_dir_all(directory.path().join("record/aircraft-0")).unwrap();
    run.writer.suspend_writes();
    run.write_samples(0..20);
    write_run(directory.path(), 100..120, UNBOUNDED_BYTES);
    assert_eq!(read_samples(directory.path()).1, [GapCause::WriteFailed]);
}

/// The sensor is on host 1 in the frames 10,000 to 10,499. That host then loses its record, restarts, and briefly follows a
/// frame time that is `lag_frames` behind.
#[test]
fn short_session_after_a_lost_record_ends_no_gap_and_moves_no_process() {
    for lag_frames in [9000, 1200, 700] {
        let directories = [(); 2].map(|()| tempdir().unwrap());
        let create_host_manifest = |host_index| Manifest { host_index, host_count: 2, ..create_manifest() };
        let record_move = |run: &mut Run, host, slot_version| {
            let event = Event::Moved { subject: Process::SENSORS[0], host, slot_version };
            run.writer.append_event(0, &TimedEvent { process: Process::RUNNER, time_ns: run.now_ns, event });
        };
        let mut run = Run::start_writer(directories[0].path(), create_host_manifest(0), UNBOUNDED_BYTES);
        for (frames, host, slot_version) in [(9500..10_000, 1, 1), (10_000..10_500, 0, 2), (10_500..11_500, 0, 2)] {
            run.write_samples(frames);
            record_move(&mut run, host, slot_version);
        }
        run.finish_record();
        create_host_manifest(1).write_file(directories[1].path()).unwrap();
        let mut run = Run::start_writer(directories[1].path(), create_host_manifest(1), UNBOUNDED_BYTES);
        run.write_samples(11_000 - lag_frames..11_010 - lag_frames);
        record_move(&mut run, 0, 2);
        run.finish_record();

        let record = Record::open_directories(&directories).unwrap();
        let markers = record.read_aircraft(0).filter_map(|event| match event.timed.event {
            Event::Unrecorded { phase, .. } if event.clock.host == 1 => Some((event.frame_time_ns / FRAME_NS, phase)),
            _ => None,
        });
        assert_eq!(Vec::from_iter(markers), [(9999, FaultPhase::Start), (10_499, FaultPhase::End)], "{lag_frames}");
    }
}

/// The writer stores the real wall clock, so that of host 2 seems 250 frames ahead.
#[test]
fn time_gives_the_frame_by_each_hosts_wall_clock_whichever_block_is_nearest() {
    let directories = [(); 3].map(|()| tempdir().unwrap());
    for (host_index, last_frame) in [(0, 1000), (1, 1000), (2, 750)] {
        let manifest = Manifest { host_index, host_count: 3, ..create_manifest() };
        let mut run = Run::start_writer(directories[host_index as usize].path(), manifest, UNBOUNDED_BYTES);
        run.write_samples(last_frame - 9..last_frame - 1);
        run.finish_record();
    }
    let record = Record::open_directories(&directories).unwrap();
    let starts_ns =
        directories.each_ref().map(|own| Record::open_directories(&[own]).unwrap().find_start_unix_ns(0).unwrap());
    let frames = record.list_frames_at(0, starts_ns[2]);
    assert!(frames.contains(&Frame(741)) && frames.is_sorted(), "{frames:?}");
    // A host counts only if it has a block within 2 s.
    assert!(frames.len() == 3 || starts_ns[2] - starts_ns[0] > 1_000_000_000, "{frames:?}");
}

#[test]
fn failed_trim_keeps_the_segment_and_is_retried() {
    const MAX_BYTES: u64 = 400_000;
    let directory = tempdir().unwrap();
    write_run(directory.path(), 0..30_000, UNBOUNDED_BYTES);
    let mut run = Run::start_writer(directory.path(), create_manifest(), MAX_BYTES);
    run.write_samples(30_000..30_005);
    let path = get_segment_path(directory.path(), 0);
    break_path(&path);
    run.write_samples(30_005..30_100);
    assert!(path.is_symlink(), "segment 0 was deleted");
    fs::rename(path.with_added_extension("moved"), &path).unwrap();
    run.write_samples(30_100..33_000);
    let size_bytes = sum_allocated_bytes(directory.path());
    assert!((MAX_BYTES * 5 / 8..=MAX_BYTES).contains(&size_bytes), "{size_bytes}");
}

#[test]
fn restarts_on_a_full_volume_keep_five_eighths_of_the_largest_size() {
    let directory = tempdir().unwrap();
    write_run(directory.path(), 0..60_000, UNBOUNDED_BYTES);
    let peak_bytes = sum_allocated_bytes(directory.path());
    for first_frame in (60_000..60_600).step_by(100) {
        let mut run = Run::start_writer(directory.path(), create_manifest(), UNBOUNDED_BYTES);
        run.writer = RecordWriter::open_directory(directory.path(), 16, UNBOUNDED_BYTES).unwrap();
        run.writer.set_volume(Some(Volume { free_bytes: 0, is_shared: true }));
        run.write_samples(first_frame..first_frame + 100);
        run.finish_record();
        let size_bytes = sum_allocated_bytes(directory.path());
        assert!((peak_bytes * 5 / 8..peak_bytes).contains(&size_bytes), "{size_bytes} of {peak_bytes} bytes");
    }
}

fn create_mirror(directory: &Path) -> RecordMirror {
    let (data_directory, archive_directory) = (directory.to_owned(), directory.join("archive"));
    RecordMirror { data_directory, archive_directory, name_prefix: "host-0-".into(), max_bytes: None }
}

fn read_archived_samples(mirror: &RecordMirror) -> (Vec<u64>, Vec<GapCause>) {
    read_samples(&fs::read_dir(&mirror.archive_directory).unwrap().next().unwrap().unwrap().path())
}

#[test]
fn segment_is_trimmed_only_after_the_archive_has_copied_it() {
    let directory = tempdir().unwrap();
    let (mirror, pass_count) = (create_mirror(directory.path()), Arc::new(AtomicU64::new(0)));
    let mut run = Run::start_writer(directory.path(), create_manifest(), UNBOUNDED_BYTES);
    run.manifest.write_file(directory.path()).unwrap();
    run.writer = RecordWriter::open_directory(directory.path(), 16, UNBOUNDED_BYTES).unwrap();
    run.writer.set_archive_pass_count(pass_count.clone());
    run.write_samples(0..30_000);
    run.writer.set_volume(Some(Volume { free_bytes: 0, is_shared: true }));
    for first_frame in [30_000, 30_100, 30_200] {
        run.write_samples(first_frame..first_frame + 100);
        mirror.copy_segments(false).unwrap();
        pass_count.fetch_add(1, Ordering::Release);
    }
    run.finish_record();
    mirror.copy_segments(true).unwrap();
    assert_eq!(read_samples(directory.path()).1, [GapCause::SizeBound]);
    let (frames, causes) = read_archived_samples(&mirror);
    assert_eq!((frames.len(), causes), (30_300, vec![]));
    assert_eq!(mirror.detach_diverged_records().unwrap().len(), 0);
}

#[test]
fn lower_bound_deletes_no_segment_before_the_first_pass_unless_the_archive_stalls() {
    const MAX_BYTES: u64 = 100_000;
    for is_stalled in [false, true] {
        let directory = tempdir().unwrap();
        let (mirror, pass_count) = (create_mirror(directory.path()), Arc::new(AtomicU64::new(0)));
        [0..5000, 5000..10_000].into_iter().for_each(|frames| write_run(directory.path(), frames, UNBOUNDED_BYTES));
        let mut run = Run::start_writer(directory.path(), create_manifest(), MAX_BYTES);
        run.writer.set_archive_pass_count(pass_count.clone());
        run.write_samples(10_000..10_100);
        if is_stalled {
            run.write_samples(10_100..13_000);
        } else {
            mirror.copy_segments(false).unwrap();
            assert_eq!(read_archived_samples(&mirror).0, Vec::from_iter(0..10_000));
            pass_count.fetch_add(1, Ordering::Release);
            run.write_samples(10_100..10_110);
        }
        assert!(!get_segment_path(directory.path(), 0).exists(), "is_stalled {is_stalled}");
    }
}

/// Bug 1282.
#[test]
fn bound_from_the_free_space_awaits_the_first_pass_until_half_of_that_space_is_used() {
    for is_stalled in [false, true] {
        let directory = tempdir().unwrap();
        let (mirror, pass_count) = (create_mirror(directory.path()), Arc::new(AtomicU64::new(0)));
        (0..12).for_each(|index| write_run(directory.path(), index * 5000..(index + 1) * 5000, UNBOUNDED_BYTES));
        let mut run = Run::start_writer(directory.path(), create_manifest(), UNBOUNDED_BYTES);
        run.writer = RecordWriter::open_directory(directory.path(), 16, UNBOUNDED_BYTES).unwrap();
        run.writer.set_archive_pass_count(pass_count.clone());
        run.writer.set_volume(Some(Volume { free_bytes: 50_000, is_shared: true }));
        run.write_samples(60_000..60_100);
        if is_stalled {
            run.write_samples(60_100..63_000);
        } else {
            mirror.copy_segments(false).unwrap();
            assert_eq!(read_archived_samples(&mirror).0.len(), 60_000);
            pass_count.fetch_add(1, Ordering::Release);
            run.write_samples(60_100..60_110);
        }
        assert!(!get_segment_path(directory.path(), 0).exists(), "is_stalled {is_stalled}");
    }
}

#[test]
#[should_panic(expected = "bug 923")]
fn lower_bound_deletes_no_segment_after_a_failed_pass() {
    let directory = tempdir().unwrap();
    let (mirror, pass_count) = (create_mirror(directory.path()), Arc::new(AtomicU64::new(0)));
    [0..5000, 5000..10_000].into_iter().for_each(|frames| write_run(directory.path(), frames, UNBOUNDED_BYTES));
    let mut run = Run::start_writer(directory.path(), create_manifest(), 100_000);
    run.writer.set_archive_pass_count(pass_count.clone());
    fs::write(&mirror.archive_directory, "").unwrap();
    mirror.copy_segments(false).unwrap_err();
    pass_count.fetch_add(1, Ordering::Release);
    run.write_samples(10_000..10_100);
    fs::remove_file(&mirror.archive_directory).unwrap();
    mirror.copy_segments(false).unwrap();
    assert_eq!(read_archived_samples(&mirror).0.len(), 10_000, "bug 923: the archive lacks frames");
}

#[test]
#[should_panic(expected = "bug 1283")]
fn record_of_a_departed_aircraft_counts_toward_the_bound() {
    const MAX_BYTES: u64 = 100_000;
    let directory = tempdir().unwrap();
    write_run(directory.path(), 0..5000, MAX_BYTES);
    let mut writer = RecordWriter::open_directory(directory.path(), 1, MAX_BYTES).unwrap();
    for time_ns in 0..5000 {
        writer.append_event(
            1,
            &TimedEvent { process: Process::SURFACES, time_ns, event: Event::Stall { duration_us: 1 } },
        );
        writer.write_block(1, time_ns);
    }
    let paths = [0, 1].map(|aircraft| {
        get_segment_path(directory.path(), 0).parent().unwrap().with_file_name(format!("aircraft-{aircraft}"))
    });
    let sum_bytes =
        |path| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().metadata().unwrap().len()).sum::<u64>();
    let size_bytes = paths.map(sum_bytes).iter().sum::<u64>();
    assert!(size_bytes <= MAX_BYTES, "bug 1283: the record has {size_bytes} bytes");
}

#[test]
fn record_on_a_stale_disk_is_archived_in_a_new_directory() {
    // At the comparison, the source has no, a shorter or a longer segment with the lost one's number.
    for frame_count in [0, 20, 200] {
        let directory = tempdir().unwrap();
        let mirror = create_mirror(directory.path());
        [0..20, 100..200].into_iter().for_each(|frames| write_run(directory.path(), frames, UNBOUNDED_BYTES));
        mirror.copy_segments(true).unwrap();
        assert_eq!(mirror.detach_diverged_records().unwrap().len(), 0);
        let mut bytes = fs::read(get_segment_path(directory.path(), 1)).unwrap();
        let synced_count = bytes.len() - 100;
        bytes[synced_count..].fill(0);
        fs::write(get_segment_path(directory.path(), 1), bytes).unwrap();
        assert_eq!(mirror.detach_diverged_records().unwrap().len(), 0, "a tail of zeros is no other segment");
        fs::remove_file(get_segment_path(directory.path(), 1)).unwrap();
        write_run(directory.path(), 1000..1000 + frame_count, UNBOUNDED_BYTES);
        let [detached] = mirror.detach_diverged_records().unwrap().try_into().unwrap();
        mirror.copy_segments(true).unwrap();
        assert_eq!(read_samples(&detached).0, Vec::from_iter((0..20).chain(100..200)));
        let name = fs::read_to_string(directory.path().join("record/archive-name")).unwrap();
        let expected = Vec::from_iter((0..20).chain(1000..1000 + frame_count));
        assert_eq!(read_samples(&mirror.archive_directory.join(name)).0, expected);
    }
}

#[test]
fn archive_drops_the_write_failure_marker_after_a_successful_write() {
    let directory = tempdir().unwrap();
    let mirror = create_mirror(directory.path());
    let mut run = Run::start_writer(directory.path(), create_manifest(), UNBOUNDED_BYTES);
    run.manifest.write_file(directory.path()).unwrap();
    run.write_samples(0..20);
    let path = get_segment_path(directory.path(), 0);
    break_path(&path);
    run.write_samples(20..40);
    mirror.copy_segments(false).unwrap();
    fs::rename(path.with_added_extension("moved"), &path).unwrap();
    run.write_samples(40..60);
    run.finish_record();
    mirror.copy_segments(true).unwrap();
    let copy = fs::read_dir(&mirror.archive_directory).unwrap().next().unwrap().unwrap().path();
    assert!(!get_segment_path(&copy, 0).with_extension("write-failed").exists());
    assert_eq!(read_archived_samples(&mirror), read_samples(directory.path()));
}
