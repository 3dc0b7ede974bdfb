//! The timeline of one command or one frame, across all processes.

use anyhow::{Result, bail, ensure};
use gerrow_law::{Field, Values};
use gerrow_record::{CommandId, Event, FRAME_NS, FaultPhase, Frame, Process, Record, RecordedEvent};
use rayon::prelude::*;

use crate::export::{convert_effect, format_fields};
use crate::impairments::{Span, create_span_before, has_overlap};
use crate::summary::escape_controls;

/// How far before a frame its faults and exclusions are searched for: five minutes.
const LOOKBACK_FRAMES: u64 = 15_000;
/// A missed frame is recorded when `surfaces` next runs, which can be much later.
const LOOKAHEAD_FRAMES: u64 = 3000;

/// Returns what happened to the command `id`, with the faults and restarts that it met.
pub fn explain_command(record: &Record, id: &CommandId) -> Result<String> {
    let mut text = String::new();
    let find_frames = |find: fn(&Record, u32, &CommandId) -> Vec<Frame>| -> Vec<_> {
        let matches =
            (0..record.get_aircraft_count()).into_par_iter().map(|aircraft| (aircraft, find(record, aircraft, id)));
        matches.filter(|(_, frames)| !frames.is_empty()).collect()
    };
    let matches = Some(find_frames(Record::find_command)).filter(|matches| !matches.is_empty());
    for (aircraft, frames) in matches.unwrap_or_else(|| find_frames(Record::search_command)) {
        let frames: Vec<_> =
            frames.into_iter().map(|frame| frame - LOOKBACK_FRAMES..=frame + LOOKAHEAD_FRAMES).collect();
        let events = select_events(record.read_frames(aircraft, &frames), |event| event.get_command_id() == Some(id))?;
        let outcomes = events.iter().filter_map(|event| describe_outcome(&event.timed.event, event.timed.process));
        let mut outcomes: Vec<_> = outcomes.collect();
        outcomes.extend(outcomes.is_empty().then(|| "no outcome is recorded".to_owned()));
        let heading = format!("Command `{id}` on aircraft {aircraft}: {}.", outcomes.join("; "));
        let origin_ns =
            events.iter().find(|event| event.timed.event.get_command_id().is_some()).map(|event| event.aligned_ns);
        text += &format_timeline(&[heading], &events, origin_ns.unwrap_or(0))?;
    }
    ensure!(!text.is_empty(), "the record has no command with the ID `{}`", escape_controls(id.as_str()));
    Ok(text)
}

/// Returns what happened in `frame`, and why any channel was excluded at the time.
pub fn explain_frame(record: &Record, aircraft: u32, frame: Frame) -> Result<String> {
    let read_events = || record.read_frames(aircraft, &[frame - LOOKBACK_FRAMES..=frame + LOOKAHEAD_FRAMES]);
    let events = select_events(read_events(), |event| has_frame(event, frame))?;
    if events.is_empty() {
        let applied = record.read_aircraft(aircraft).filter_map(|event| match event.timed.event {
            Event::Applied { frame, .. } => Some(frame),
            _ => None,
        });
        let range = applied.fold(None, |range, frame| Some((range.map_or(frame, |(first, _)| first), frame)));
        let hint = range.map(|(first, last)| format!("; its applied frames are {first} to {last}"));
        bail!("aircraft {aircraft} has no event in frame {frame}{}", hint.unwrap_or_default());
    }
    let (mut outcome, mut origin_ns) = ("has no recorded outcome".to_owned(), frame.get_start_ns());
    for event in &events {
        match event.timed.event {
            Event::Applied { controller, offset_us, .. } => {
                outcome = format!("was applied after {offset_us} us, from controller:{controller}");
                origin_ns = event.aligned_ns.saturating_sub(i64::from(offset_us) * 1000);
            }
            Event::Missed { .. } if has_frame(&event.timed.event, frame) => outcome = "was missed".to_owned(),
            _ => {}
        }
    }
    let mut headings = vec![format!("Frame {frame} of aircraft {aircraft} {outcome}.")];
    for event in &events {
        if let Event::Excluded { frame: excluded_frame, subject } = event.timed.event
            && excluded_frame <= frame
        {
            let nearby = record.read_frames(aircraft, &[excluded_frame - 5..=excluded_frame + 5]);
            let votes = select_events(nearby, |event| has_frame(event, excluded_frame))?;
            let reason = describe_dissent(&votes, subject, &record.get_manifest().law.output_fields);
            headings.push(format!("{} excluded {subject} in frame {excluded_frame}: {reason}.", event.timed.process));
        }
    }
    format_timeline(&headings, &events, origin_ns)
}

/// Returns the events that `is_subject` accepts, the faults and exclusions in force at the first of them, the
/// circumstances between the first and the last, and the stalls within a frame of that interval.
fn select_events(
    events: impl Iterator<Item = RecordedEvent>,
    is_subject: impl Fn(&Event) -> bool,
) -> Result<Vec<RecordedEvent>> {
    let (mut selected, mut length) = (Vec::<RecordedEvent>::new(), 0);
    for event in events.map(convert_effect) {
        if is_subject(&event.timed.event) {
            selected.push(event);
            length = selected.len();
        } else if get_stall_span(&event).is_some() {
            selected.push(event);
        } else if length > 0 {
            selected.extend(is_circumstance(&event.timed.event).then_some(event));
        } else if let Some(index) = selected.iter().position(|start| is_ended_by(start, &event)) {
            selected.remove(index);
        } else if is_lasting(&event.timed.event) {
            selected.push(event);
        }
    }
    let Some(first) = selected.iter().find(|event| is_subject(&event.timed.event)) else { return Ok(Vec::new()) };
    // A stall is recorded at its end, which can precede all the events that it delayed, or follow them on another core.
    let span = first.aligned_ns.saturating_sub(FRAME_NS)..=selected[length - 1].aligned_ns.saturating_add(FRAME_NS);
    let is_relevant = |(index, event): &(usize, RecordedEvent)| {
        get_stall_span(event).map_or(*index < length, |stall| has_overlap(&stall, &span))
    };
    Ok(selected.into_iter().enumerate().filter(is_relevant).map(|(_, event)| event).collect())
}

/// Returns the interval of a stall of a machine or a disk.
fn get_stall_span(event: &RecordedEvent) -> Option<Span> {
    match event.timed.event {
        Event::Stall { duration_us } | Event::PeerStall { duration_us, .. } | Event::SlowSync { duration_us } => {
            Some(create_span_before(event.aligned_ns, duration_us))
        }
        _ => None,
    }
}

fn is_lasting(event: &Event) -> bool {
    match event {
        Event::Fault(fault) => fault.phase == FaultPhase::Start,
        Event::Unrecorded { phase, .. } => *phase == FaultPhase::Start,
        _ => matches!(event, Event::Excluded { .. } | Event::SafeState { entered: true, .. }),
    }
}

fn is_ended_by(start: &RecordedEvent, end: &RecordedEvent) -> bool {
    let is_same_process = start.timed.process == end.timed.process;
    match (&start.timed.event, &end.timed.event) {
        (Event::Fault(start), Event::Fault(end)) => {
            end.phase == FaultPhase::End && (start.entry, start.target) == (end.entry, end.target)
        }
        (Event::Excluded { subject: excluded, .. }, Event::Readmitted { subject, .. }) => {
            is_same_process && excluded == subject
        }
        (Event::Excluded { .. }, Event::Started { .. })
        | (Event::SafeState { .. }, Event::SafeState { entered: false, .. })
        | (Event::Unrecorded { .. }, Event::Unrecorded { phase: FaultPhase::End, .. }) => is_same_process,
        _ => false,
    }
}

fn is_circumstance(event: &Event) -> bool {
    use Event::*;
    matches!(event, Fault(_) | Gap { .. } | Unrecorded { .. })
        || matches!(event, Started { .. } | Switchover { .. } | SafeState { .. } | PeerRefused { .. })
}

fn has_frame(event: &Event, expected: Frame) -> bool {
    use Event::*;
    match *event {
        Missed { frame, count } => (frame..frame + count).contains(&expected),
        Sample { frame, .. }
        | Vote { frame, .. }
        | Bound { frame, .. }
        | LawFailed { frame, .. }
        | Sent { frame, .. }
        | Confirmed { frame, .. }
        | Switchover { frame, .. }
        | Excluded { frame, .. }
        | Readmitted { frame, .. }
        | Applied { frame, .. }
        | SafeState { frame, .. }
        | RecordRefused { frame, .. }
        | Executed { frame, .. }
        | DuplicateSuppressed { frame, .. }
        | Note { frame, .. } => frame == expected,
        _ => false,
    }
}

fn describe_outcome(event: &Event, process: Process) -> Option<String> {
    Some(match event {
        Event::Executed { frame, bound_frame, .. } => {
            format!("bound to frame {bound_frame} and executed by {process} in frame {frame}")
        }
        Event::Acknowledged { .. } => "acknowledged".to_owned(),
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
    let mut triples = own.iter().zip(expected.iter()).zip(fields);
    match triples.find(|((own, expected), _)| own.to_bits() != expected.to_bits()) {
        Some(((own, expected), field)) => format!("its `{}` was {own:?} and theirs {expected:?}", field.name),
        None => "the outputs are equal, so its state or setpoints differed".to_owned(),
    }
}

fn format_timeline(headings: &[String], events: &[RecordedEvent], origin_ns: i64) -> Result<String> {
    let mut lines = headings.to_vec();
    lines.extend([String::new(), format!("{:>11}  {:<17}  {:<20}  fields", "time_ms", "process", "event")]);
    for event in events {
        let (name, fields) = match &event.timed.event {
            Event::Vote { frame, round, digest, parent, inputs, output } => {
                let sensors: Vec<_> = (0..3).filter(|&index| inputs.samples[index].is_some()).collect();
                let command = inputs.command.as_ref().map(|order| format!(" command={}", order.id)).unwrap_or_default();
                let (reset, output) = (if inputs.reset { " reset" } else { "" }, &**output);
                let fields = format!(
                    "frame={frame} round={round} digest={digest:.8} parent={parent:.8} sensors={sensors:?}{command}{reset} output={output:?}"
                );
                ("vote".to_owned(), fields)
            }
            Event::Missed { frame, count } => ("missed".to_owned(), format!("frame={frame} count={count}")),
            other => {
                let (name, fields) = format_fields(other)?;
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
