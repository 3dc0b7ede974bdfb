//! The aircraft's statuses on every replica. Only the leader hears the aircraft, and it tells the others.
//!
//! A new leader's state machines start without any knowledge. The table carries over what the last leader knew, so that
//! no value goes back (journal/status-age.md).

use gerrow_protocol::message::FrameRecord;
use gerrow_protocol::uplink::{AircraftMode, AircraftStatus, JournalSummary, Uplink};
use gerrow_record::Epoch;

use crate::inbox::TimedStatus;
use crate::status::{advance_status, has_changed};
use crate::{AircraftLink, MILLISECOND_NS};

/// A new or resumed leader has heard no process yet. For this long, that does not replace the previous status.
const HANDOVER_NS: i64 = 1000 * MILLISECOND_NS;
/// `unreachable` waits this much longer, since a lane's first answer takes a ground round trip of up to 1.4 s.
const UNREACHABLE_DELAY_NS: i64 = 500 * MILLISECOND_NS;
/// After an aircraft's first answer, the others have this long, which covers jitter and three lost challenges.
const ANSWER_TIMEOUT_NS: i64 = 600 * MILLISECOND_NS;
/// The estimate of the frame time lags by less. A record that is further ahead is from before the time went back.
const MAX_RECORD_LEAD_NS: i64 = 500 * MILLISECOND_NS;

pub fn create_initial_status(link: &AircraftLink) -> AircraftStatus {
    Uplink::new(link.node.clone(), JournalSummary::default(), 0).get_status(0)
}

#[derive(Default)]
struct Row {
    latest: Option<TimedStatus>,
    /// It stays while the aircraft is unreachable.
    newest_record: Option<FrameRecord>,
    /// The epoch of the latest `missed_frame_count`.
    counter_epoch: Option<Epoch>,
    /// On a long ground link, the handover lasts until this time.
    answer_deadline_ns: i64,
}

pub struct StatusTable {
    rows: Vec<Row>,
    handover_end_ns: i64,
}

impl StatusTable {
    pub fn new(aircraft_count: usize) -> Self {
        Self { rows: (0..aircraft_count).map(|_| Row::default()).collect(), handover_end_ns: 0 }
    }

    pub fn start_handover(&mut self, now_ns: i64) {
        self.handover_end_ns = now_ns + HANDOVER_NS;
    }

    /// Takes a status of this replica's state machine. Returns the status to show, if there is a new one.
    pub fn observe_own_status(&mut self, mut current: TimedStatus) -> Option<&TimedStatus> {
        let row = &mut self.rows[current.index];
        let has_answer = current.status.processes.iter().any(|process| process.age_ns.is_some());
        if !has_answer && current.time_ns < self.handover_end_ns + UNREACHABLE_DELAY_NS {
            row.answer_deadline_ns = current.time_ns + ANSWER_TIMEOUT_NS;
        }
        let lacks_answer = current.status.processes.iter().any(|process| process.age_ns.is_none());
        let awaits_answers = has_answer && lacks_answer && current.time_ns < row.answer_deadline_ns;
        if let Some(previous) = &row.latest {
            let previous = advance_status(previous.status.clone(), current.time_ns - previous.time_ns);
            inherit_status(&mut current.status, &previous);
            if get_counter_epoch(&current.status).is_none_or(|epoch| Some(epoch) == row.counter_epoch) {
                current.status.missed_frame_count = current.status.missed_frame_count.max(previous.missed_frame_count);
            }
            let delay_ns = if current.status.mode == AircraftMode::Unreachable { UNREACHABLE_DELAY_NS } else { 0 };
            let is_inherited =
                (awaits_answers || current.time_ns < self.handover_end_ns + delay_ns) && !previous.mode.is_initial();
            if is_inherited && has_changed(&previous, &current.status) {
                return None;
            }
        }
        self.observe_status(current)
    }

    /// Returns the status to show, unless a later one is known.
    pub fn observe_status(&mut self, mut current: TimedStatus) -> Option<&TimedStatus> {
        let Row { latest, newest_record, counter_epoch, .. } = &mut self.rows[current.index];
        if latest.as_ref().is_some_and(|latest| latest.time_ns > current.time_ns) {
            return None;
        }
        *counter_epoch = get_counter_epoch(&current.status).or(*counter_epoch);
        let AircraftStatus { frame_time_ns, surfaces, .. } = &mut current.status;
        // A lane that returns from a pause or a partition first reports the record that it had before.
        if let Some(record) = surfaces.as_mut().and_then(|report| report.applied.as_mut()) {
            let is_later = |newest: &FrameRecord| {
                let is_past = |now_ns: i64| newest.frame.get_start_ns() < now_ns.saturating_add(MAX_RECORD_LEAD_NS);
                newest.frame > record.frame && frame_time_ns.is_none_or(is_past)
            };
            if let Some(newest) = newest_record.take().filter(is_later) {
                *record = newest;
            }
            *newest_record = Some(record.clone());
        }
        Some(latest.insert(current))
    }
}

fn get_counter_epoch(status: &AircraftStatus) -> Option<Epoch> {
    status.surfaces.as_ref()?.get_counter_epoch()
}

/// Fills in what `current` lacks because its state machine has not heard a process.
fn inherit_status(current: &mut AircraftStatus, previous: &AircraftStatus) {
    let mut lanes = current.processes.iter().filter(|process| process.process.get_lane().is_some());
    if !previous.mode.is_initial() && lanes.all(|lane| lane.age_ns.is_none()) {
        current.mode = AircraftMode::Unreachable;
    }
    for (process, earlier) in current.processes.iter_mut().zip(&previous.processes) {
        if process.age_ns.is_none() {
            (process.age_ns, process.pid) = (earlier.age_ns, earlier.pid);
        }
    }
}

#[cfg(test)]
mod tests {
    use gerrow_protocol::message::LaneReport;
    use gerrow_protocol::uplink::Health;
    use gerrow_record::Frame;

    use super::*;
    use crate::http::tests::create_healthy_status;

    #[test]
    fn record_goes_back_only_with_the_frame_time() {
        let mut table = StatusTable::new(1);
        let (report, record): (LaneReport, FrameRecord) = postcard::from_bytes(&[0; 1024]).unwrap();
        for (time_frame, reported_frame, expected) in [(900, 900, 900), (910, 750, 900), (920, 920, 920), (20, 19, 19)]
        {
            let applied = Some(FrameRecord { frame: Frame(reported_frame), ..record.clone() });
            let (surfaces, frame_time_ns) =
                (Some(LaneReport { applied, ..report.clone() }), Some(Frame(time_frame).get_start_ns()));
            let status = AircraftStatus { surfaces, frame_time_ns, ..create_healthy_status() };
            let shown = table.observe_status(TimedStatus { index: 0, status, time_ns: 0 }).unwrap().status.clone();
            assert_eq!(shown.surfaces.unwrap().applied.unwrap().frame, Frame(expected));
        }
    }

    #[test]
    fn new_leader_shows_a_process_as_silent_only_a_timeout_after_the_first_answer() {
        for (last_unanswered_ms, end_ms) in [(0, 1000), (1200, 1800)] {
            let mut table = StatusTable::new(1);
            let create_timed = |silent_count, time_ms: i64| {
                let mut status = create_healthy_status();
                for process in status.processes.iter_mut().take(silent_count) {
                    (process.health, process.age_ns) = (Health::Silent, None);
                }
                TimedStatus { index: 0, status, time_ns: time_ms * MILLISECOND_NS }
            };
            table.observe_status(create_timed(0, 0));
            table.start_handover(0);
            assert!(table.observe_own_status(create_timed(usize::MAX, last_unanswered_ms)).is_none());
            assert!(table.observe_own_status(create_timed(1, end_ms - 1)).is_none(), "end_ms {end_ms}");
            assert!(table.observe_own_status(create_timed(1, end_ms)).is_some(), "end_ms {end_ms}");
        }
    }

    #[test]
    fn missed_frame_count_is_inherited_only_within_its_epoch() {
        let mut table = StatusTable::new(1);
        let (mut report, summary): (LaneReport, _) = postcard::from_bytes(&[0; 1024]).unwrap();
        report.summary = Some(summary);
        for (epoch, count, expected) in [(1, 400, 400), (1, 390, 400), (2, 150, 150), (2, 140, 150)] {
            (report.first_epoch, report.summary.as_mut().unwrap().epoch) = (Some(Epoch(epoch)), Epoch(epoch));
            let status = AircraftStatus {
                surfaces: Some(report.clone()),
                missed_frame_count: Some(count),
                ..create_healthy_status()
            };
            let shown = table.observe_own_status(TimedStatus { index: 0, status, time_ns: 0 }).unwrap();
            assert_eq!(shown.status.missed_frame_count, Some(expected));
        }
    }

    #[test]
    fn new_leader_that_hears_nothing_shows_a_known_aircraft_as_unreachable_with_its_true_age() {
        let (mut table, flying) =
            (StatusTable::new(1), AircraftStatus { missed_frame_count: Some(7), ..create_healthy_status() });
        let mut unheard = AircraftStatus { mode: AircraftMode::Connecting, ..create_healthy_status() };
        unheard.processes.iter_mut().for_each(|process| (process.health, process.age_ns) = (Health::Silent, None));
        let create_timed = |status: &AircraftStatus, time_ns| TimedStatus { index: 0, status: status.clone(), time_ns };
        table.observe_status(create_timed(&flying, 0));
        let end_ns = 1500 * MILLISECOND_NS;
        table.start_handover(0);
        assert!(table.observe_own_status(create_timed(&unheard, end_ns - 1)).is_none());
        let shown = &table.observe_own_status(create_timed(&unheard, end_ns)).unwrap().status;
        let expected = (AircraftMode::Unreachable, Some(7), Some(end_ns + 1));
        assert_eq!((shown.mode, shown.missed_frame_count, shown.processes[0].age_ns), expected);
        assert!(table.observe_status(create_timed(&flying, 1)).is_none());
        let outdated = AircraftStatus { missed_frame_count: Some(3), ..flying };
        let shown = &table.observe_own_status(create_timed(&outdated, end_ns)).unwrap().status;
        assert_eq!(shown.missed_frame_count, Some(7));
    }
}
