//! Puts each cause in a timeline before its effect.
//!
//! A host without a frame clock is aligned by events that it dates at the start of their frames, so it seems early.

use std::mem::discriminant;

use gerrow_record::{ClockId, Event, FRAME_NS, Process, RecordedEvent};

/// A larger contradiction is no error of the alignment, and stays visible.
const MAX_CORRECTION_NS: i64 = 2 * FRAME_NS;

fn is_cause(cause: &Event, effect: &Event) -> bool {
    use Event::*;
    match (cause, effect) {
        (Signed { spec, .. }, Bound { id, .. }) => spec.id == *id,
        (
            Bound { frame, .. },
            Sent { frame: own, id: Some(_) } | Executed { bound_frame: own, .. } | SurfaceMoved { frame: own, .. },
        )
        | (Sent { frame, id: Some(_) }, Executed { bound_frame: own, .. })
        | (Sample { frame, .. }, Vote { frame: own, .. })
        | (Vote { frame, .. }, Sent { frame: own, id: None } | Applied { frame: own, .. })
        | (Applied { frame, .. }, SurfaceMoved { frame: own, .. })
        | (Executed { bound_frame: frame, .. }, Acknowledged { frame: own, .. }) => frame == own,
        _ => false,
    }
}

/// Returns the events that `effect` must follow: the first cause of each kind, or the second where it takes a majority.
fn list_causes<'a>(events: &'a [RecordedEvent], effect: &Event) -> Vec<&'a RecordedEvent> {
    let mut causes = Vec::<(&RecordedEvent, Option<Process>)>::new();
    for event in events.iter().filter(|event| is_cause(&event.timed.event, effect)) {
        let (kind, process) = (discriminant(&event.timed.event), event.timed.process);
        let needs_majority =
            matches!(event.timed.event, Event::Bound { .. } | Event::Vote { .. } | Event::Applied { .. });
        match causes.iter_mut().find(|(other, _)| discriminant(&other.timed.event) == kind) {
            Some(cause) if cause.1.is_some_and(|first| first != process) => *cause = (event, None),
            Some(_) => {}
            None => causes.push((event, needs_majority.then_some(process))),
        }
    }
    causes.into_iter().map(|(event, _)| event).collect()
}

/// Returns a clock that shows an effect before its cause on another clock, and by how much.
fn find_early_clock(events: &[RecordedEvent], corrections_ns: &[(ClockId, i64)]) -> Option<(ClockId, i64)> {
    events.iter().find_map(|effect| {
        let causes = list_causes(events, &effect.timed.event).into_iter().filter(|cause| cause.clock != effect.clock);
        let lead_ns = causes.map(|cause| cause.aligned_ns.saturating_sub(effect.aligned_ns).saturating_add(1)).max()?;
        let earlier_ns: i64 = corrections_ns.iter().filter(|(clock, _)| *clock == effect.clock).map(|own| own.1).sum();
        (1..=MAX_CORRECTION_NS - earlier_ns).contains(&lead_ns).then_some((effect.clock, lead_ns))
    })
}

/// Delays whole clocks by as little as their events' causes need, and sorts `events`.
pub fn order_by_causes(events: &mut [RecordedEvent]) {
    const MAX_CORRECTION_COUNT: usize = 64;
    // A service records a submission at its commit, and may have signed it by then.
    let find_index = |is_match: fn(&Event) -> bool| events.iter().position(|event| is_match(&event.timed.event));
    if let Some(signed) = find_index(|event| matches!(event, Event::Signed { .. }))
        && let Some(submitted) = find_index(|event| matches!(event, Event::Submitted { .. }))
        && signed < submitted
        && events[signed].clock == events[submitted].clock
    {
        events[submitted].aligned_ns = events[signed].aligned_ns;
        events[signed..=submitted].rotate_right(1);
    }
    let mut corrections_ns = Vec::new();
    while corrections_ns.len() < MAX_CORRECTION_COUNT
        && let Some((clock, lead_ns)) = find_early_clock(events, &corrections_ns)
    {
        corrections_ns.push((clock, lead_ns));
        for event in events.iter_mut().filter(|event| event.clock == clock) {
            event.aligned_ns = event.aligned_ns.saturating_add(lead_ns);
        }
        events.sort_by_key(|event| event.aligned_ns);
    }
}
