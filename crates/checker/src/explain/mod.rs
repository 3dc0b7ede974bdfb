//! The timeline of one command or one frame, across all processes.

mod causality;
mod selection;

use std::sync::Arc;

use anyhow::{Result, bail};
use gerrow_law::{Field, FieldList, Law, Values};
use gerrow_record::{CommandId, Event, FlightKind, Frame, Process, Record, RecordedEvent};
use rayon::prelude::*;

use self::selection::{has_frame, select_events};
use crate::coverage::visit_events;
use crate::export::format_fields;
use crate::fleet::check_events;
use crate::summary::{escape_controls, join_items};
use crate::{Coverage, Report};

/// How many frames before a frame or a command are read to judge it: five minutes.
const LOOKBACK_FRAMES: u64 = 15_000;
/// A lane records a missed frame when it next runs, and a command lives for up to 6,000 frames.
const LOOKAHEAD_FRAMES: u64 = 6500;

/// Returns what happened to the command `id`, with the faults and restarts that it met.
pub fn explain_command(record: &Record, id: &CommandId) -> Result<String> {
    let iter_aircraft = || (0..record.get_aircraft_count()).into_par_iter();
    // The headers are quick to search, but name a command only for the hosts of its client, gateway and airframe.
    for find_frames in [Record::find_command, Record::search_command] {
        let timelines =
            iter_aircraft().map(|aircraft| format_command(record, aircraft, id, &find_frames(record, aircraft, id)));
        let text: String = timelines.collect::<Result<_>>()?;
        if !text.is_empty() {
            return Ok(text);
        }
    }
    let mut coverage = Coverage::from_record(record);
    let parts = iter_aircraft().map(|aircraft| visit_events(aircraft, record.verify_aircraft(aircraft), |_| Ok(())));
    parts.collect::<Result<Vec<_>>>()?.into_iter().for_each(|part| coverage.merge_coverage(part));
    let heading = match coverage.is_complete() {
        true => format!("the record has no command with the ID `{id}`"),
        false => format!("the record is incomplete, and the ID `{id}` is not in what remains of it"),
    };
    bail!(format_lines(record, vec![heading], &coverage))
}

/// Returns the timeline of the events near `frames` that name `id`, or an empty string.
fn format_command(record: &Record, aircraft: u32, id: &CommandId, frames: &[Frame]) -> Result<String> {
    if frames.is_empty() {
        return Ok(String::new());
    }
    // An injected fault can have begun at any earlier time. The record of a service has none.
    let has_faults = record.get_manifest().kind != FlightKind::Up;
    let get_start = |frame: Frame| if has_faults { Frame(0) } else { frame - LOOKBACK_FRAMES };
    let frames: Vec<_> = frames.iter().map(|&frame| get_start(frame)..=frame + LOOKAHEAD_FRAMES).collect();
    let is_subject = |event: &Event| event.get_command_id() == Some(id);
    let (events, mut coverage) = select_events(aircraft, record.read_frames(aircraft, &frames), is_subject)?;
    let times_ns: Vec<_> =
        events.iter().filter(|event| is_subject(&event.timed.event)).map(|event| event.aligned_ns).collect();
    let Some((&first_ns, &last_ns)) = times_ns.first().zip(times_ns.last()) else { return Ok(String::new()) };
    coverage.retain_frames(
        Frame::from_time_ns(first_ns) - LOOKAHEAD_FRAMES,
        Frame::from_time_ns(last_ns) + LOOKAHEAD_FRAMES,
    );
    let (mut outcomes, failed_frames) =
        (Vec::new(), list_failed_effect_frames(record.read_frames(aircraft, &frames), id));
    for outcome in
        events.iter().filter_map(|event| describe_outcome(&event.timed.event, event.timed.process, &failed_frames))
    {
        outcomes.extend((!outcomes.contains(&outcome)).then_some(outcome));
    }
    outcomes.extend(outcomes.is_empty().then(|| "no outcome is recorded".to_owned()));
    let heading = format!("Command `{id}` on aircraft {aircraft}: {}.", outcomes.join("; "));
    Ok(format_lines(record, vec![heading], &coverage) + &format_timeline(record, &events, first_ns)?)
}

/// Returns what happened in `frame`, which processes were silent, and why any channel was excluded at the time.
pub fn explain_frame(record: &Record, law: &Arc<dyn Law>, aircraft: u32, frame: Frame) -> Result<String> {
    let read_events = || record.read_frames(aircraft, &[frame - LOOKBACK_FRAMES..=frame + LOOKAHEAD_FRAMES]);
    // An exclusion or a fault that is in force can have begun at any earlier time.
    let history = record.read_frames(aircraft, &[Frame(0)..=frame + LOOKAHEAD_FRAMES]);
    let (events, _) = select_events(aircraft, history, |event| has_frame(event, frame))?;
    let mut coverage = visit_events(aircraft, read_events(), |_| Ok(()))?;
    coverage.retain_frames(frame - 1, frame + 1);
    if events.is_empty() {
        let applied = record.read_aircraft(aircraft).filter_map(|event| match event.timed.event {
            Event::Applied { frame, .. } => Some(frame),
            _ => None,
        });
        let range = applied.fold(None, |range, frame| Some((range.map_or(frame, |(first, _)| first), frame)));
        let hint = range.map(|(first, last)| format!("; its applied frames are {first} to {last}")).unwrap_or_default();
        bail!(format_lines(
            record,
            vec![format!("the record of aircraft {aircraft} has no event in frame {frame}{hint}")],
            &coverage
        ));
    }
    let report = check_events(record, law, aircraft, read_events, Some((frame, 1)), None);
    let mut headings = vec![format!("Frame {frame} of aircraft {aircraft} {}.", describe_frame(&report))];
    let silent = list_silent(record, aircraft, frame, &events, &coverage);
    headings.extend((!silent.is_empty()).then(|| format!("No sample, vote or output from {}.", join_items(silent))));
    for event in &events {
        if let Event::Sample { frame: sample_frame, values } = &event.timed.event
            && *sample_frame == frame
            && let Err(error) = record.get_manifest_of(event.clock).law.validate_sample(values)
        {
            headings.push(format!("The sample of {} is invalid: {error}.", event.timed.process));
        }
        if let Event::Excluded { frame: excluded_frame, subject } = event.timed.event
            && excluded_frame <= frame
        {
            let nearby = record.read_frames(aircraft, &[excluded_frame - 5..=excluded_frame + 5]);
            let (votes, _) = select_events(aircraft, nearby, |event| has_frame(event, excluded_frame))?;
            let reason = describe_dissent(&votes, subject, &record.get_manifest_of(event.clock).law.output_fields);
            headings.push(format!("{} excluded {subject} in frame {excluded_frame}: {reason}.", event.timed.process));
        }
    }
    let boundaries_ns = events.iter().filter_map(|event| match event.timed.event {
        Event::Applied { offset_us, .. } => Some(event.aligned_ns.saturating_sub(i64::from(offset_us) * 1000)),
        _ => None,
    });
    let mut boundaries_ns: Vec<_> = boundaries_ns.collect();
    boundaries_ns.sort_unstable();
    let boundary_ns = boundaries_ns.get(boundaries_ns.len() / 2).copied().filter(|_| report.frames.applied > 0);
    Ok(format_lines(record, headings, &coverage)
        + &format_timeline(record, &events, boundary_ns.unwrap_or(frame.get_start_ns()))?)
}

/// `report` counts only the frame in question.
fn describe_frame(report: &Report) -> String {
    match report.missed_runs.first() {
        Some(run) if run.stalled_hosts.is_empty() => format!("was missed: {}", run.stage.get_label()),
        Some(run) => {
            format!("was missed: {}; stalled hosts: {}", run.stage.get_label(), join_items(&run.stalled_hosts))
        }
        None if report.frames.applied > 0 => format!("was applied after {} us", report.frame_latency_us.get_max()),
        None => "has an outcome that the record does not show".to_owned(),
    }
}

/// Returns the sensors, channels and lanes whose record covers `frame` and has no sample, vote or output for it.
fn list_silent(
    record: &Record,
    aircraft: u32,
    frame: Frame,
    events: &[RecordedEvent],
    coverage: &Coverage,
) -> Vec<Process> {
    let manifest = events.last().map_or(record.get_manifest(), |event| record.get_manifest_of(event.clock));
    let is_work = |event: &Event| {
        matches!(event, Event::Sample { .. } | Event::Vote { .. } | Event::Applied { .. }) && has_frame(event, frame)
    };
    let is_silent = |&process: &Process| {
        coverage.gaps.iter().all(|gap| gap.host != Some(manifest.get_host(aircraft, process)))
            && !events.iter().any(|event| event.timed.process == process && is_work(&event.timed.event))
    };
    [&Process::SENSORS, &Process::CHANNELS, manifest.surface_lanes.get_lanes()]
        .concat()
        .into_iter()
        .filter(is_silent)
        .collect()
}

/// Returns `lines`, followed by what the record lacks, with no final newline.
fn format_lines(record: &Record, mut lines: Vec<String>, coverage: &Coverage) -> String {
    let missing = join_items(record.iter_missing_hosts());
    lines
        .extend((!missing.is_empty()).then(|| format!("Missing hosts: {missing}. Give the directory of each as DIR.")));
    lines.extend(coverage.format_lines());
    lines.iter().map(|line| escape_controls(line)).collect::<Vec<_>>().join("\n")
}

/// Returns the start frame of each effect of the command `id` for which the physics has reported a failure.
fn list_failed_effect_frames(events: impl Iterator<Item = RecordedEvent>, id: &CommandId) -> Vec<Frame> {
    let (mut last_started, mut failed_frames) = (None, Vec::new());
    for event in events {
        match event.timed.event {
            Event::Effect { id: effect_id, sequence, frame, .. } => {
                last_started = (effect_id == *id).then_some((sequence, frame))
            }
            Event::EffectFailed { sequence } => {
                failed_frames.extend(last_started.take_if(|(started, _)| *started == sequence).map(|(_, frame)| frame));
            }
            _ => {}
        }
    }
    failed_frames
}

fn describe_outcome(event: &Event, process: Process, failed_frames: &[Frame]) -> Option<String> {
    Some(match event {
        Event::Executed { frame, bound_frame, .. } if failed_frames.contains(frame) => format!(
            "bound to frame {bound_frame} and started by {} in frame {frame}, but the physics reported a failure",
            process.get_name()
        ),
        Event::Executed { frame, bound_frame, .. } => {
            format!("bound to frame {bound_frame} and executed by {} in frame {frame}", process.get_name())
        }
        Event::Acknowledged { frame, .. } => format!("acknowledged for frame {frame}"),
        Event::Reported { state, reason, .. } => format!("reported {} ({reason})", format!("{state:?}").to_lowercase()),
        _ => return None,
    })
}

/// Compares the recorded votes of `subject` with those of its peers for the same parent and inputs.
fn describe_dissent(events: &[RecordedEvent], subject: Process, fields: &[Field]) -> String {
    let votes = events.iter().filter_map(|event| match &event.timed.event {
        Event::Vote { digest, parent, inputs, output, .. } => {
            Some((event.timed.process, digest, (parent, inputs), output))
        }
        _ => None,
    });
    let (own_votes, peer_votes): (Vec<_>, Vec<_>) = votes.partition(|(channel, ..)| *channel == subject);
    for (_, digest, basis, output) in &own_votes {
        let mut rivals = peer_votes.iter().filter(|(_, other, other_basis, _)| other_basis == basis && other != digest);
        if let Some((_, majority, _, expected)) = rivals.next() {
            let difference = describe_difference(output, expected, fields);
            return format!("from the same parent and inputs it voted {digest} and its peers {majority}; {difference}");
        }
    }
    "the controller received a dissenting vote, and the channel's own record shows none; \
     a Byzantine channel sends what it does not record"
        .to_owned()
}

fn describe_difference(own: &Values, expected: &Values, fields: &[Field]) -> String {
    match fields.find_difference(own, expected) {
        Some((field, own, expected)) => format!("its `{}` was {own} and theirs {expected}", field.name),
        None => "the outputs are equal, so its state or setpoints differed".to_owned(),
    }
}

fn format_timeline(record: &Record, events: &[RecordedEvent], origin_ns: i64) -> Result<String> {
    let mut lines = vec![String::new()];
    lines.extend([String::new(), format!("{:>11}  {:<17}  {:<20}  fields", "time_ms", "process", "event")]);
    for event in events {
        let law = &record.get_manifest_of(event.clock).law;
        let (name, fields) = match &event.timed.event {
            Event::Vote { frame, round, digest, parent, inputs, output, .. } => {
                let sensors: Vec<_> = (0..3).filter(|&index| inputs.samples[index].is_some()).collect();
                let command = inputs.command.as_ref().map(|spec| format!(" command={}", spec.id)).unwrap_or_default();
                let numbers = law.output_fields.iter().zip(law.output_fields.decode_words(output));
                let output = Vec::from_iter(
                    numbers.map(|(field, number)| format!("{}={}", field.name, field.format_number(number))),
                )
                .join(", ");
                let reset = if inputs.reset { " reset" } else { "" };
                let fields = format!(
                    "frame={frame} round={round} digest={digest:.8} parent={parent:.8} sensors={sensors:?}{command}{reset} output=[{output}]"
                );
                ("vote".to_owned(), fields)
            }
            Event::Missed { frame, count } => ("missed".to_owned(), format!("frame={frame} count={count}")),
            other => {
                let (name, fields) = format_fields(other, law)?;
                (name, format_pairs(&fields)?)
            }
        };
        let time_ms = event.aligned_ns.saturating_sub(origin_ns) as f64 / 1e6;
        lines.push(format!("{time_ms:>11.3}  {:<17}  {name:<20}  {fields}", event.timed.process));
    }
    Ok(lines.iter().map(|line| escape_controls(line) + "\n").collect())
}

/// Turns the fields of a JSON object into `name=value` pairs, without the null and empty ones.
fn format_pairs(fields: &str) -> Result<String> {
    let object: serde_json::Map<_, _> = serde_json::from_str(&format!("{{{fields}}}"))?;
    let pairs =
        object.iter().filter(|(_, value)| !value.is_null() && value.as_array().is_none_or(|list| !list.is_empty()));
    let pairs = pairs.map(|(name, value)| match value.as_str() {
        Some(digest) if matches!(name.as_str(), "digest" | "parent") => format!("{name}={digest:.8}"),
        Some(text) if !text.contains(' ') => format!("{name}={text}"),
        _ => format!("{name}={value}"),
    });
    Ok(pairs.collect::<Vec<_>>().join(" "))
}
