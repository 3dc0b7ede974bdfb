//! Writes a record as JSON Lines or as MCAP.
//!
//! Formatting is the cost, so aircraft are dealt to a fixed number of workers, each a thread that formats batches. The
//! writer takes one batch from each worker in turn. That uses every core, holds a few batches at a time, and gives the
//! same order on any machine.

mod mcap;
mod naming;
mod replay;
mod signals;

use std::collections::VecDeque;
use std::io::Write;
use std::ops::Range;
use std::sync::mpsc::{SyncSender, sync_channel};

use anyhow::Result;
use gerrow_law::LawDescription;
use gerrow_record::{Event, Process, Record, RecordedEvent};
use serde_json::json;

pub use self::mcap::export_mcap;
pub use self::replay::ReplayExport;
pub(crate) use self::replay::ReplayedRecord;
use self::signals::decode_signals;
use crate::Coverage;
use crate::coverage::visit_events;

const WORKER_COUNT: usize = 32;
const BATCH_BYTES: usize = 256 << 10;
/// Four times the execution window, after which a request starts no effect.
const MAX_EFFECT_AGE_NS: i64 = 24 * gerrow_record::FRAME_NS;

/// Formatted events, in one of the formats.
trait Batch: Default + Send {
    /// Adds the JSON object `line`, which stands for `event`. Returns the batch's size in bytes.
    fn push_line(&mut self, record: &Record, aircraft: u32, event: &RecordedEvent, line: &[u8]) -> Result<usize>;
}

impl Batch for Vec<u8> {
    fn push_line(&mut self, _: &Record, _: u32, _: &RecordedEvent, line: &[u8]) -> Result<usize> {
        self.extend_from_slice(line);
        self.push(b'\n');
        Ok(self.len())
    }
}

/// Lines in which each sample and output is an object with the law's field names.
#[derive(Default)]
struct NamedLines(Vec<u8>);

impl Batch for NamedLines {
    fn push_line(&mut self, record: &Record, _: u32, event: &RecordedEvent, line: &[u8]) -> Result<usize> {
        naming::append_named_line(&mut self.0, line, &record.get_manifest_of(event.clock).law, naming::Nulls::Kept)?;
        self.0.push(b'\n');
        Ok(self.0.len())
    }
}

/// Like [`export_jsonl`], with objects in place of the arrays of values.
pub fn export_named_jsonl(record: &Record, aircraft: Range<u32>, mut output: impl Write) -> Result<Coverage> {
    consume_batches(record, aircraft, |NamedLines(text)| Ok(output.write_all(&text)?))
}

/// Writes one JSON object a line for each event of `aircraft`. Returns what the record lacks.
pub fn export_jsonl(record: &Record, aircraft: Range<u32>, mut output: impl Write) -> Result<Coverage> {
    let coverage = consume_batches(record, aircraft, |text: Vec<u8>| Ok(output.write_all(&text)?))?;
    output.flush()?;
    Ok(coverage)
}

fn consume_batches<B: Batch>(
    record: &Record,
    aircraft: Range<u32>,
    mut consume: impl FnMut(B) -> Result<()>,
) -> Result<Coverage> {
    std::thread::scope(|scope| {
        let spawn_worker = |index| {
            let (sender, receiver) = sync_channel(2);
            let share = aircraft.clone().skip(index).step_by(WORKER_COUNT);
            (receiver, scope.spawn(move || produce_batches(record, share, &sender)))
        };
        let mut workers: VecDeque<_> = (0..WORKER_COUNT).map(spawn_worker).collect();
        let mut coverage = Coverage::from_record(record);
        while let Some((receiver, thread)) = workers.pop_front() {
            if let Ok(batch) = receiver.recv() {
                consume(batch)?;
                workers.push_back((receiver, thread));
            } else {
                coverage.merge_coverage(thread.join().unwrap_or_else(|payload| std::panic::resume_unwind(payload))?);
            }
        }
        Ok(coverage)
    })
}

fn produce_batches<B: Batch>(
    record: &Record,
    share: impl Iterator<Item = u32>,
    sender: &SyncSender<B>,
) -> Result<Coverage> {
    let send_batch = |batch| sender.send(batch).map_err(|_| anyhow::anyhow!("the writer has stopped"));
    let (mut batch, mut coverage, mut tagged, mut line) = (B::default(), Coverage::default(), Vec::new(), Vec::new());
    for aircraft in share {
        let mut latest_ns = i64::MIN;
        let mut write_event = |mut event: RecordedEvent| {
            // The alignment of a drifting host moves its events back a little from one block to the next.
            latest_ns = latest_ns.max(event.aligned_ns);
            event.aligned_ns = latest_ns;
            let line_count = if let Event::Missed { count, .. } = event.timed.event { count } else { 1 };
            for index in 0..line_count {
                serialize_tagged(&event.timed.event, index, &mut tagged)?;
                decode_signals(&event.timed.event, &record.get_manifest_of(event.clock).law, &mut tagged)?;
                format_line(aircraft, &event, &tagged, &mut line)?;
                if batch.push_line(record, aircraft, &event, &line)? >= BATCH_BYTES {
                    send_batch(std::mem::take(&mut batch))?;
                }
            }
            anyhow::Ok(())
        };
        let mut pending = VecDeque::new();
        coverage.merge_coverage(visit_events(aircraft, record.read_aircraft(aircraft), |event| {
            let due_ns = event.aligned_ns.saturating_sub(MAX_EFFECT_AGE_NS);
            insert_event(&mut pending, event);
            std::iter::from_fn(|| pending.pop_front_if(|event| event.aligned_ns < due_ns))
                .try_for_each(&mut write_event)
        })?);
        pending.into_iter().try_for_each(write_event)?;
    }
    send_batch(batch)?;
    Ok(coverage)
}

/// The airframe dates an effect by its request, and can have recorded later events before it.
fn insert_event(pending: &mut VecDeque<RecordedEvent>, event: RecordedEvent) {
    let is_later = |other: &RecordedEvent| other.clock == event.clock && other.timed.time_ns > event.timed.time_ns;
    let index = matches!(event.timed.event, Event::Effect { .. }).then(|| pending.iter().position(is_later));
    pending.insert(index.flatten().unwrap_or(pending.len()), convert_effect(event));
}

/// A discrete device's effect is shown as the execution by its actuator.
pub(crate) fn convert_effect(mut event: RecordedEvent) -> RecordedEvent {
    if let Event::Effect { id, action, frame, bound_frame, .. } = event.timed.event {
        event.timed.process = action.get_actuator();
        event.timed.event = Event::Executed { id, frame, bound_frame };
    }
    event
}

/// Replaces `tagged` with `{"name":{fields}}` for line `index` of `event`.
fn serialize_tagged(event: &Event, index: u64, tagged: &mut Vec<u8>) -> serde_json::Result<()> {
    tagged.clear();
    match event {
        Event::Sent { frame, id: None } => write!(tagged, r#"{{"sent":{{"frame":{frame}}}}}"#),
        Event::Confirmed { frame, id: None } => write!(tagged, r#"{{"confirmed":{{"frame":{frame}}}}}"#),
        Event::Missed { frame, .. } => write!(tagged, r#"{{"missed":{{"frame":{}}}}}"#, *frame + index),
        Event::Submitted { spec, position } => {
            // Through text, because `json!` would widen the value to 64 bits and show digits that it does not have.
            let (id, value) = (json!(spec.id), spec.format_value());
            let action = spec.action;
            write!(tagged, r#"{{"submitted":{{"id":{id},"action":"{action}","value":{value},"order":{position}}}}}"#)
        }
        Event::Signed { spec, sequence, expiry } => {
            let (id, action, sequence) = (json!(spec.id), spec.action, sequence.0);
            write!(tagged, r#"{{"signed":{{"id":{id},"action":"{action}","sequence":{sequence},"expiry":{expiry}}}}}"#)
        }
        Event::Reported { id, state, reason } => {
            write!(tagged, "{{{}:{}}}", json!(state), json!({"id": id, "reason": reason}))
        }
        _ => return serde_json::to_writer(tagged, event),
    }
    .map_err(serde_json::Error::io)
}

/// Splits `{"name":{fields}}`. Every event has at least one field.
fn split_tagged(tagged: &[u8]) -> (&[u8], &[u8]) {
    let name_length = tagged[2..].iter().take_while(|&&byte| byte != b'"').count();
    (&tagged[2..][..name_length], &tagged[name_length + 5..tagged.len() - 2])
}

/// Returns the name and the fields of an event's first line.
pub(crate) fn format_fields(event: &Event, law: &LawDescription) -> serde_json::Result<(String, String)> {
    let mut tagged = Vec::new();
    serialize_tagged(event, 0, &mut tagged)?;
    decode_signals(event, law, &mut tagged)?;
    let (name, fields) = split_tagged(&tagged);
    Ok((String::from_utf8_lossy(name).into_owned(), String::from_utf8_lossy(fields).into_owned()))
}

/// Replaces `line` with the JSON object of the common fields and those of `tagged`.
fn format_line(aircraft: u32, event: &RecordedEvent, tagged: &[u8], line: &mut Vec<u8>) -> std::io::Result<()> {
    let (name, fields) = split_tagged(tagged);
    let (process, time_ns, host) = (event.timed.process, event.timed.time_ns, event.clock.host);
    line.clear();
    line.extend_from_slice(br#"{"event":""#);
    line.extend_from_slice(name);
    write!(line, r#"","aircraft":{aircraft},"process":"{}","time_ns":{time_ns},"host":{host},"#, process.get_name())?;
    if let Some(lane) = process.get_lane().or(Process::DEVICES.iter().position(|&device| device == process)) {
        write!(line, r#""lane":{lane},"#)?;
    }
    line.extend_from_slice(fields);
    line.push(b'}');
    Ok(())
}
