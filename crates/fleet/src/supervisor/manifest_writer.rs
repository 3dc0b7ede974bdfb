//! Starts a service's record and writes its manifest, and retries both until they succeed.

use std::path::PathBuf;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use gerrow_record::{Manifest, RecordError, RecordWriter, TailNumberHistory};

use super::config::{get_gateway_directory, list_gateway_indexes};
use super::log::log_warning;

const TAIL_NUMBER_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub struct ManifestWriter {
    manifest: Manifest,
    directory: PathBuf,
    state: State,
    error: Option<RecordError>,
    next_poll_time: Instant,
}

enum State {
    /// The directory may hold the record of another fleet, to which no block may be appended.
    NotStarted,
    Unwritten,
    /// In a thread of its own, since a slow fsync must not delay the blocks.
    Writing(JoinHandle<Result<(), RecordError>>),
    Written,
}

impl ManifestWriter {
    pub fn new(manifest: Manifest, directory: PathBuf) -> Self {
        Self { manifest, directory, state: State::NotStarted, error: None, next_poll_time: Instant::now() }
    }

    /// Returns why the latest attempt failed, until one succeeds.
    pub fn get_error(&self) -> Option<&RecordError> {
        self.error.as_ref()
    }

    /// Takes the next step that needs no waiting. `writer` is suspended until the record has started.
    pub fn advance_state(&mut self, writer: &mut RecordWriter) {
        self.start_record(writer);
        self.state = match std::mem::replace(&mut self.state, State::Unwritten) {
            State::Unwritten => {
                let (manifest, directory) = (self.manifest.clone(), self.directory.clone());
                let spawned = thread::Builder::new().spawn(move || manifest.write_file(&directory));
                spawned.map(State::Writing).unwrap_or_else(|cause| {
                    self.error = Some(RecordError::Io { path: self.directory.clone(), cause });
                    State::Unwritten
                })
            }
            State::Writing(thread) if thread.is_finished() => {
                self.error = thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload)).err();
                if self.error.is_some() { State::Unwritten } else { State::Written }
            }
            State::Written if self.next_poll_time <= Instant::now() => {
                self.next_poll_time = Instant::now() + TAIL_NUMBER_POLL_INTERVAL;
                if self.import_tail_numbers() { State::Unwritten } else { State::Written }
            }
            state => state,
        };
    }

    /// Calls [`RecordWriter::finish_record`], writes its result to the manifest, and returns it.
    pub fn finish_record(mut self, mut writer: RecordWriter, now_ns: i64) -> u64 {
        self.start_record(&mut writer);
        self.import_tail_numbers();
        let recorded_aircraft = writer.list_aircraft();
        let dropped_block_count = writer.finish_record(now_ns);
        match self.state {
            State::NotStarted => return dropped_block_count,
            State::Writing(thread) => drop(thread.join()),
            State::Unwritten | State::Written => {}
        }
        self.manifest.finish_record(&self.directory, &recorded_aircraft, dropped_block_count);
        self.manifest.write_file(&self.directory).unwrap_or_else(|error| log_warning(format_args!("warning: {error}")));
        dropped_block_count
    }

    /// Adds the tail numbers that this host's gateways have published, and returns whether any is new.
    fn import_tail_numbers(&mut self) -> bool {
        let entries = &mut self.manifest.tail_number_history.0;
        let previous_count = entries.len();
        for index in list_gateway_indexes(&self.directory).unwrap_or_default() {
            let directory = get_gateway_directory(&self.directory, index);
            entries.extend(TailNumberHistory::read_file(&directory).unwrap_or_default().0);
        }
        entries.len() > previous_count
    }

    fn start_record(&mut self, writer: &mut RecordWriter) {
        if !matches!(self.state, State::NotStarted) {
            return;
        }
        writer.suspend_writes();
        match self.manifest.start_record(&self.directory) {
            Ok(notices) => {
                notices.iter().for_each(log_warning);
                writer.resume_writes();
                self.state = State::Unwritten;
            }
            Err(error) => self.error = Some(error),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use gerrow_record::{Event, FlightKind, GapCause, Process, Record, TimedEvent};

    use super::*;

    fn start_writers(directory: &Path, aircraft_count: u32) -> (ManifestWriter, RecordWriter) {
        let law = gerrow_law::create_reference_law().get_description().clone();
        let manifest_writer = ManifestWriter::new(Manifest::new(FlightKind::Up, law, aircraft_count), directory.into());
        (manifest_writer, RecordWriter::open_directory(directory, aircraft_count, 1 << 30).unwrap())
    }

    fn write_manifest((manifest_writer, writer): &mut (ManifestWriter, RecordWriter)) {
        manifest_writer.advance_state(writer);
        while let State::Writing(_) = manifest_writer.state {
            manifest_writer.advance_state(writer);
            thread::yield_now();
        }
    }

    fn write_start(writers: &mut (ManifestWriter, RecordWriter), pid: u32) {
        write_manifest(writers);
        let writer = &mut writers.1;
        let event = TimedEvent { process: Process::GATEWAY, time_ns: pid.into(), event: Event::Started { pid } };
        writer.append_event(0, &event);
        writer.write_blocks(pid.into());
    }

    fn list_pids(directory: &Path) -> Vec<u32> {
        let record = Record::open_directories(&[directory]).unwrap();
        let events = record.read_aircraft(0).map(|event| event.timed.event);
        events.filter_map(|event| if let Event::Started { pid } = event { Some(pid) } else { None }).collect()
    }

    /// Returns the cause of the gap in the record of aircraft 0, which the first of four runs has recorded alone.
    fn find_gap_cause(crashed_run_index: Option<usize>, is_truncated: bool) -> Option<GapCause> {
        let directory = tempfile::tempdir().unwrap();
        for run_index in 0..4 {
            let mut writers = start_writers(directory.path(), 1);
            if run_index == 0 {
                write_start(&mut writers, 1);
            } else {
                write_manifest(&mut writers);
            }
            if crashed_run_index != Some(run_index) {
                writers.0.finish_record(writers.1, 2);
            }
        }
        if is_truncated {
            let paths = Record::list_files(directory.path(), Some(0)).unwrap();
            let segment = paths.iter().find(|path| path.components().count() > 2).unwrap();
            let file = fs::File::options().write(true).open(directory.path().join(segment)).unwrap();
            file.set_len(file.metadata().unwrap().len() - 1).unwrap();
        }
        let record = Record::open_directories(&[directory.path()]).unwrap();
        record.read_aircraft(0).find_map(|event| match event.timed.event {
            Event::Unrecorded { cause, .. } => Some(cause),
            _ => None,
        })
    }

    #[test]
    fn short_record_of_a_departed_aircraft_is_damaged_unless_its_last_session_crashed() {
        assert_eq!(find_gap_cause(None, false), None);
        assert_eq!(find_gap_cause(Some(0), false), Some(GapCause::HostDown));
        for crashed_run_index in [None, Some(1), Some(2)] {
            assert_eq!(find_gap_cause(crashed_run_index, true), Some(GapCause::Damaged), "{crashed_run_index:?}");
        }
    }

    #[test]
    fn failed_write_of_the_manifest_is_reported_and_retried() {
        let directory = tempfile::tempdir().unwrap();
        let obstacle = directory.path().join("record/manifest.tmp");
        fs::create_dir_all(&obstacle).unwrap();
        let mut writers = start_writers(directory.path(), 1);
        write_start(&mut writers, 1);
        assert!(writers.0.get_error().is_some());
        fs::remove_dir(&obstacle).unwrap();
        write_start(&mut writers, 2);
        assert!(writers.0.get_error().is_none());
        assert_eq!(list_pids(directory.path()), [1, 2]);
    }

    #[test]
    fn no_block_is_appended_to_the_record_of_another_fleet() {
        let directory = tempfile::tempdir().unwrap();
        let mut writers = start_writers(directory.path(), 1);
        write_start(&mut writers, 1);
        writers.0.finish_record(writers.1, 1);
        let obstacle = directory.path().join("earlier-records");
        fs::write(&obstacle, "").unwrap();
        let mut writers = start_writers(directory.path(), 2);
        write_start(&mut writers, 2);
        assert!(writers.0.get_error().is_some());
        fs::remove_file(&obstacle).unwrap();
        write_start(&mut writers, 3);
        assert!(writers.0.get_error().is_none());
        assert_eq!(Manifest::read_file(directory.path()).unwrap().aircraft_count, 2);
        assert_eq!(list_pids(directory.path()), [1, 3]);
    }
}
