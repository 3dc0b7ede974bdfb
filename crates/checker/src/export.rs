//! Writes a record as JSON Lines or as MCAP.
//!
//! Formatting is the cost, so aircraft are dealt to a fixed number of sockets, each a thread that formats batches. The
//! writer takes one batch from each socket in turn. That uses every core, holds a few batches at a time, and gives the
//! same order on any machine.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::io::Write;
use std::ops::Range;
use std::sync::mpsc::{SyncSender, sync_channel};

use anyhow::Result;
use gerrow_record::{Event, Process, Record, RecordedEvent};
use mcap::records::MessageHeader;
use mcap::write::NoSeek;
use serde_json::json;

const CLASS_COUNT: usize = 32;
const BATCH_BYTES: usize = 256 << 10;

struct Line {
    /// The ranges of the line and of its event's name in the batch's text.
    text: Range<usize>,
    name: Range<usize>,
    aligned_ns: i64,
}

#[derive(Default)]
struct Batch {
    text: Vec<u8>,
    lines: Vec<Line>,
}

/// Writes one JSON object a line for each event of `aircraft`.
pub fn export_jsonl(record: &Record, aircraft: Range<u32>, mut output: impl Write) -> Result<()> {
    consume_batches(record, aircraft, |batch| Ok(output.write_all(&batch.text)?))?;
    Ok(output.flush()?)
}

/// Writes the objects of [`export_jsonl`] as MCAP messages, with one topic for each event name.
pub fn export_mcap(record: &Record, aircraft: Range<u32>, output: impl Write) -> Result<()> {
    let mut writer = mcap::WriteOptions::new().disable_seeking(true).create(NoSeek::new(output))?;
    let schema = writer.add_schema("gerrow.Event", "jsonschema", br#"{"type":"object"}"#)?;
    let mut channels: HashMap<Vec<u8>, u16> = HashMap::new();
    consume_batches(record, aircraft, |batch| {
        for line in &batch.lines {
            let name = &batch.text[line.name.clone()];
            if !channels.contains_key(name) {
                let topic = format!("/{}", String::from_utf8_lossy(name));
                channels.insert(name.to_vec(), writer.add_channel(schema, &topic, "json", &BTreeMap::new())?);
            }
            let time_ns = line.aligned_ns.max(0) as u64;
            let header =
                MessageHeader { channel_id: channels[name], sequence: 0, log_time: time_ns, publish_time: time_ns };
            writer.write_to_known_channel(&header, &batch.text[line.text.clone()])?;
        }
        Ok(())
    })?;
    writer.finish()?;
    Ok(writer.into_inner().flush()?)
}

fn consume_batches(record: &Record, aircraft: Range<u32>, mut consume: impl FnMut(Batch) -> Result<()>) -> Result<()> {
    std::thread::scope(|scope| {
        let spawn_worker = |class| {
            let (sender, receiver) = sync_channel(2);
            let share = aircraft.clone().skip(class).step_by(CLASS_COUNT);
            scope.spawn(move || produce_batches(record, share, &sender).or_else(|error| sender.send(Err(error))));
            receiver
        };
        let mut classes: VecDeque<_> = (0..CLASS_COUNT).map(spawn_worker).collect();
        while let Some(class) = classes.pop_front() {
            if let Ok(batch) = class.recv() {
                consume(batch?)?;
                classes.push_back(class);
            }
        }
        Ok(())
    })
}

fn produce_batches(
    record: &Record,
    share: impl Iterator<Item = u32>,
    sender: &SyncSender<Result<Batch>>,
) -> Result<()> {
    let send_batch = |batch| sender.send(Ok(batch)).map_err(|_| anyhow::anyhow!("the writer has stopped"));
    let (mut batch, mut tagged) = (Batch::default(), Vec::new());
    for aircraft in share {
        for event in record.read_aircraft(aircraft).map(convert_effect) {
            let line_count = if let Event::Missed { count, .. } = event.timed.event { count } else { 1 };
            for index in 0..line_count {
                serialize_tagged(&event.timed.event, index, &mut tagged)?;
                batch.push_line(aircraft, &event, &tagged)?;
                if batch.text.len() >= BATCH_BYTES {
                    let next = Batch { text: Vec::with_capacity(BATCH_BYTES + 4096), lines: Vec::new() };
                    send_batch(std::mem::replace(&mut batch, next))?;
                }
            }
        }
    }
    send_batch(batch)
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
        Event::Submitted { order, position } => {
            // Through text, because `json!` would widen the value to 64 bits and show digits that it does not have.
            let (id, value) = (json!(order.id), serde_json::to_string(&order.value)?);
            let action = order.action;
            write!(tagged, r#"{{"submitted":{{"id":{id},"action":"{action}","value":{value},"order":{position}}}}}"#)
        }
        Event::Signed { order, sequence, expiry } => {
            let (id, action, sequence) = (json!(order.id), order.action, sequence.0);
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
pub(crate) fn format_fields(event: &Event) -> serde_json::Result<(String, String)> {
    let mut tagged = Vec::new();
    serialize_tagged(event, 0, &mut tagged)?;
    let (name, fields) = split_tagged(&tagged);
    Ok((String::from_utf8_lossy(name).into_owned(), String::from_utf8_lossy(fields).into_owned()))
}

impl Batch {
    fn push_line(&mut self, aircraft: u32, event: &RecordedEvent, tagged: &[u8]) -> std::io::Result<()> {
        let ((name, fields), start) = (split_tagged(tagged), self.text.len());
        let (process, time_ns, host) = (event.timed.process.get_name(), event.timed.time_ns, event.clock.host);
        self.text.extend_from_slice(br#"{"event":""#);
        let name_range = self.text.len()..self.text.len() + name.len();
        self.text.extend_from_slice(name);
        write!(self.text, r#"","aircraft":{aircraft},"process":"{process}","time_ns":{time_ns},"host":{host},"#)?;
        let device = Process::DEVICES.iter().position(|&device| device == event.timed.process);
        if let Some(lane) = event.timed.process.get_lane().or(device) {
            write!(self.text, r#""lane":{lane},"#)?;
        }
        self.text.extend_from_slice(fields);
        self.text.push(b'}');
        self.lines.push(Line { text: start..self.text.len(), name: name_range, aligned_ns: event.aligned_ns });
        self.text.push(b'\n');
        Ok(())
    }
}
