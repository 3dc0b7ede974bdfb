//! Tells the processes and the operator when the flight record can't be written, and how long a flight it retains.

use std::time::{Duration, Instant};

use gerrow_record::{RecordError, RecordWriter};

use super::collector::Sources;
use super::log::log_warning;

/// Long enough that start-up is a small part of the measured rate.
const RATE_INTERVAL: Duration = Duration::from_secs(300);

pub struct RecordMonitor {
    sources: Sources,
    was_failing: bool,
    /// `None` once the retention has been printed.
    start: Option<Instant>,
}

impl RecordMonitor {
    pub fn new(sources: Sources) -> Self {
        Self { sources, was_failing: false, start: Some(Instant::now()) }
    }

    pub fn observe_writer(&mut self, writer: &RecordWriter, manifest_error: Option<&RecordError>) {
        let mut first_error = None;
        let has_error = manifest_error.is_some()
            || writer.list_aircraft().into_iter().any(|aircraft| writer.get_write_error(aircraft).is_some());
        // A ring starts without the flag, and a store to each costs a cache miss.
        let may_change = has_error || self.was_failing;
        for source in self.sources.lock().expect("no holder panics").iter().take_while(|_| may_change) {
            let error = manifest_error
                .or_else(|| source.aircraft.iter().find_map(|&aircraft| writer.get_write_error(aircraft)));
            source.ring.set_record_failing(error.is_some());
            first_error = first_error.or(error);
        }
        match (std::mem::replace(&mut self.was_failing, first_error.is_some()), first_error) {
            (false, Some(error)) => log_warning(format_args!(
                "warning: the flight record is not being written: {error}; free space or repair the disk, and recording resumes"
            )),
            (true, None) => log_warning("the flight record is being written again"),
            _ => {}
        }
        if let Some(start) = self.start.take_if(|start| start.elapsed() >= RATE_INTERVAL)
            && let Some(retention) = writer.estimate_retention(start.elapsed())
        {
            let hours = retention.as_secs_f64() / 3600.0;
            log_warning(format_args!(
                "the flight record retains the last {hours:.1} hours; --max-record-mib and the free space limit that"
            ));
        }
    }
}
