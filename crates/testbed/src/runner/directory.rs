//! The output directory: replacing an earlier run, and continuing this one after the host was restarted.

use std::fs;
use std::path::Path;

use anyhow::{Context, ensure};
use gerrow_fleet::supervisor::{SupervisorConfig, lock_directory};
use gerrow_record::{
    Event, FaultEvent, FaultPhase, FlightKind, Manifest, Process, Record, RecordWriter, TimedEvent,
    get_record_directory,
};
use gerrow_runtime::clock::measure_wall_offset_ns;

use super::disks::remove_directory;

/// Returns whether `directory` holds this host's record of the same flight, which is then continued. Otherwise an
/// earlier run's files are removed. Files that no run wrote are never touched.
pub fn prepare_output_directory(directory: &Path, manifest: &Manifest) -> anyhow::Result<bool> {
    let _lock = lock_directory(directory)?;
    let previous = Manifest::read_file(directory).ok().filter(|previous| previous.kind != FlightKind::Up);
    let get_identity = |flight: &Manifest| (flight.start_time_unix_s, flight.host_index, flight.scenario.clone());
    if manifest.start_time_unix_s.is_some() && previous.as_ref().map(get_identity) == Some(get_identity(manifest)) {
        return Ok(true);
    }
    let previous_kind = previous.map(|previous| previous.kind);
    let (data_directory, record_directory) = (directory.join("data"), get_record_directory(directory));
    let report_files = ["report.json", "report.html"].map(|name| directory.join(name));
    let ownership =
        [(&data_directory, previous_kind == Some(FlightKind::Run)), (&record_directory, previous_kind.is_some())];
    for (path, is_replaceable) in ownership {
        ensure!(
            is_replaceable || !path.exists(),
            "{} exists and is not from `gerrow run`; choose another --output-directory",
            path.display()
        );
    }
    for path in report_files.iter().filter(|path| previous_kind.is_some() && path.exists()) {
        fs::remove_file(path).with_context(|| format!("cannot remove {}", path.display()))?;
    }
    remove_directory(&data_directory)?;
    remove_directory(&record_directory)?;
    // The manifest marks the directory as a run's even if the fleet then fails to start.
    manifest.write_file(directory)?;
    Ok(false)
}

/// Starts the record of a host that joins a flight in progress without its earlier record.
///
/// A reader reports the time between two sessions of a record as a host failure, so this writes a session that holds
/// only a clock reading, at the monotonic time `time_ns`, which must precede the launch of every host.
pub fn mark_lost_history(config: &SupervisorConfig, time_ns: i64) -> anyhow::Result<()> {
    let mut writer =
        RecordWriter::open_directory(&config.directory, config.fleet.aircraft_count, config.max_record_bytes)?;
    let event = Event::Clock { frame_time_ns: time_ns + measure_wall_offset_ns() };
    let reading = TimedEvent { process: Process::RUNNER, time_ns, event };
    for aircraft in config.fleet.list_aircraft(config.host_index) {
        writer.append_event(aircraft, &reading);
    }
    ensure!(writer.finish_record(time_ns) == 0, "cannot write the record in {}", config.directory.display());
    Ok(())
}

/// What this host's earlier runner recorded for one aircraft.
#[derive(Default)]
pub struct History {
    pub client_events: Vec<Event>,
    pub unended_faults: Vec<FaultEvent>,
}

pub fn read_history(record: &Record, aircraft: u32) -> anyhow::Result<History> {
    let mut history = History::default();
    for recorded in record.read_aircraft(aircraft) {
        let timed = recorded.timed;
        match timed.event {
            Event::Fault(fault) if fault.phase == FaultPhase::Start => history.unended_faults.push(*fault),
            Event::Fault(end) => {
                let is_its_start = |start: &FaultEvent| (start.entry, start.target) == (end.entry, end.target);
                if let Some(index) = history.unended_faults.iter().position(is_its_start) {
                    history.unended_faults.remove(index);
                }
            }
            event if timed.process == Process::CLIENT => history.client_events.push(event),
            _ => {}
        }
    }
    Ok(history)
}
