//! Selects the events that belong in a timeline.

use std::collections::VecDeque;

use anyhow::Result;
use gerrow_record::{AircraftReader, Event, FRAME_NS, FaultPhase, Frame, RecordedEvent};

use super::causality::order_by_causes;
use crate::Coverage;
use crate::coverage::visit_events;
use crate::export::convert_effect;
use crate::impairments::{SECOND_NS, Span, create_span_before, has_overlap};

const MAX_RECENT_MOVE_COUNT: usize = 5;

/// Returns the events that `is_subject` accepts, the faults and exclusions in force at the first of them, the
/// circumstances between the first and the last, the surface's first move after each binding, and the stalls within a frame of that interval.
pub fn select_events(
    aircraft: u32,
    events: AircraftReader,
    is_subject: impl Fn(&Event) -> bool,
) -> Result<(Vec<RecordedEvent>, Coverage)> {
    let (mut selected, mut length) = (Vec::<RecordedEvent>::new(), 0);
    let (mut bound_frame, mut last_bound_frame) = (None, Frame(0));
    // The surface's host can seem early, so a move can come before its binding.
    let mut recent_moves = VecDeque::<(Frame, RecordedEvent)>::new();
    let coverage = visit_events(aircraft, events, |event| {
        let event = convert_effect(event);
        if is_subject(&event.timed.event) {
            if let Event::Bound { frame, .. } = event.timed.event {
                bound_frame = bound_frame.or(Some(frame).filter(|&frame| frame > last_bound_frame));
                last_bound_frame = last_bound_frame.max(frame);
                if let Some(index) = recent_moves.iter().position(|(own, _)| Some(*own) == bound_frame) {
                    bound_frame = None;
                    selected.extend(recent_moves.remove(index).map(|(_, moved)| moved));
                }
            }
            selected.push(event);
            length = selected.len();
        } else if let Event::SurfaceMoved { frame, .. } = event.timed.event {
            match bound_frame.take_if(|bound_frame| frame >= *bound_frame) {
                Some(_) => selected.push(event),
                None => recent_moves.push_back((frame, event)),
            }
            recent_moves.drain(..recent_moves.len().saturating_sub(MAX_RECENT_MOVE_COUNT));
        } else if get_stall_span(&event).is_some() {
            selected.push(event);
        } else if length > 0 {
            selected.extend(is_circumstance(&event.timed.event).then_some(event));
        } else {
            let is_old_stall = |stall: &RecordedEvent| {
                get_stall_span(stall).is_some() && event.aligned_ns.saturating_sub(stall.aligned_ns) > SECOND_NS
            };
            selected.retain(|start| !is_ended_by(start, &event) && !is_old_stall(start));
            selected.extend(is_lasting(&event.timed.event).then_some(event));
        }
        Ok(())
    })?;
    let Some(first) = selected.iter().find(|event| is_subject(&event.timed.event)) else {
        return Ok((Vec::new(), coverage));
    };
    // A stall is recorded at its end, which can precede all the events that it delayed, or follow them on another core.
    let span = first.aligned_ns.saturating_sub(FRAME_NS)..=selected[length - 1].aligned_ns.saturating_add(FRAME_NS);
    let is_relevant = |(index, event): &(usize, RecordedEvent)| {
        get_stall_span(event).map_or(*index < length, |stall| has_overlap(&stall, &span))
    };
    let mut selected = Vec::from_iter(selected.into_iter().enumerate().filter(is_relevant).map(|(_, event)| event));
    order_by_causes(&mut selected);
    Ok((selected, coverage))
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
        _ => matches!(
            event,
            Event::Excluded { .. }
                | Event::EpochBegan { .. }
                | Event::SafeState { entered: true, .. }
                | Event::SafeOutput { entered: true, .. }
        ),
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
        | (Event::EpochBegan { .. }, Event::EpochBegan { .. } | Event::SafeOutput { entered: false, .. })
        | (Event::SafeState { .. }, Event::SafeState { entered: false, .. })
        | (Event::SafeOutput { .. }, Event::SafeOutput { entered: false, .. }) => is_same_process,
        _ => false,
    }
}

fn is_circumstance(event: &Event) -> bool {
    use Event::*;
    matches!(event, Fault(_) | Gap { .. } | SafeOutput { .. } | EffectFailed { .. } | Recovered { .. })
        || matches!(event, Started { .. } | Switchover { .. } | SafeState { .. } | PeerRefused { .. })
        || matches!(event, EpochBegan { .. } | Fenced { .. } | EffectInherited { .. })
}

pub fn has_frame(event: &Event, expected: Frame) -> bool {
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
        | SafeOutput { frame, .. }
        | SurfaceMoved { frame, .. }
        | OutputAccepted { frame, .. }
        | OutputDiscarded { frame, .. }
        | RecordRefused { frame, .. }
        | Executed { frame, .. }
        | DuplicateSuppressed { frame, .. }
        | Note { frame, .. } => frame == expected,
        _ => false,
    }
}
