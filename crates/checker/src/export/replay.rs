//! Writes what only a recomputation shows: the inputs that the law got, and its state.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::sync::{Mutex, PoisonError};

use gerrow_law::{FieldList, Law, Step};
use gerrow_record::{Digest, Inputs};
use serde_json::json;

use super::signals::{name_numbers, name_telemetry};
use crate::history::Snapshot;

pub(crate) struct ReplayedRecord<'a> {
    pub aircraft: u32,
    pub parent: Digest,
    pub parent_state: &'a [u8],
    pub inputs: &'a Inputs,
    pub step: &'a Step,
    pub result: &'a Snapshot,
}

/// A file with one JSON line for each recomputed record.
pub struct ReplayExport {
    pub(crate) aircraft: Range<u32>,
    /// The first error replaces the writer.
    output: Mutex<io::Result<BufWriter<File>>>,
}

impl ReplayExport {
    pub fn new(file: File, aircraft: Range<u32>) -> Self {
        Self { aircraft, output: Mutex::new(Ok(BufWriter::with_capacity(1 << 20, file))) }
    }

    pub(crate) fn write_record(&self, law: &dyn Law, record: &ReplayedRecord) {
        let (ReplayedRecord { inputs, step, result, .. }, description) = (record, law.get_description());
        let sensors = law.select_inputs(record.parent_state, &inputs.samples).unwrap_or_default();
        let object = json!({
            "aircraft": record.aircraft,
            "frame": result.frame,
            "digest": result.digest,
            "parent": record.parent,
            "reset": inputs.reset,
            "sensors": name_numbers(&description.sensor_fields, &sensors),
            "sensor_flags": step.sensor_flags,
            "setpoints": result.setpoints,
            "output": name_numbers(&description.output_fields, &description.output_fields.decode_words(&step.output)),
            "telemetry": name_telemetry(description, &step.telemetry, &step.retained),
            "state": result.state.as_ref().and_then(|state| law.describe_state(state)),
        });
        let line = format!("{object}\n");
        let mut output = self.output.lock().unwrap_or_else(PoisonError::into_inner);
        if let Ok(Err(error)) = output.as_mut().map(|writer| writer.write_all(line.as_bytes())) {
            *output = Err(error);
        }
    }

    pub fn finish_file(self) -> io::Result<()> {
        self.output.into_inner().unwrap_or_else(PoisonError::into_inner)?.flush()
    }
}
