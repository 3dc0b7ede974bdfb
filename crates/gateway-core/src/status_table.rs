//! The aircraft's statuses on every replica. Only the leader hears the aircraft, and it tells the others.
//!
//! A new leader's state machines start without any knowledge. The table carries over what the last leader knew, so that
//! no value goes back (journal/decisions/status-age.md).

use std::sync::Arc;

use gerrow_protocol::message::{FrameRecord, MissedFrames};
use gerrow_uplink::{AircraftMode, AircraftStatus};
use serde::{Deserialize, Serialize};

use crate::MILLISECOND_NS;
use crate::reception::{MAX_SUPPRESSION_NS, ReceptionMonitor, may_be_caused_by_loss};
use crate::status::{advance_status, has_changed};

/// A new or resumed leader has heard no process yet. For this long, that does not replace the previous status.
const HANDOVER_NS: i64 = 1000 * MILLISECOND_NS;
/// `unreachable` waits this much longer, since a lane's first answer takes a ground round trip of up to 1.4 s.
const UNREACHABLE_DELAY_NS: i64 = 500 * MILLISECOND_NS;
/// After an aircraft's first answer, the others have this long, which covers jitter and three lost challenges.
const ANSWER_TIMEOUT_NS: i64 = 600 * MILLISECOND_NS;
/// The estimate of the frame time lags by less. A record that is further ahead is from before the time went back.
const MAX_RECORD_LEAD_NS: i64 = 500 * MILLISECOND_NS;

#[derive(Clone, Serialize, Deserialize)]
pub struct TimedStatus {
    pub aircraft: u32,
    pub status: AircraftStatus,
    /// The monotonic time at which `status` was current, or an earlier one.
    pub time_ns: i64,
}

#[derive(Default)]
struct Row {
    latest: Option<Arc<TimedStatus>>,
    /// It stays while the aircraft is unreachable.
    newest_record: Option<FrameRecord>,
    /// On a long ground link, the handover lasts until this time.
    answer_deadline_ns: i64,
    /// Since when each status has had a silence that the gateway's own losses may explain.
    suppression_start_ns: Option<i64>,
}

pub struct StatusTable {
    rows: Vec<Row>,
    handover_end_ns: i64,
    pub reception: ReceptionMonitor,
}

impl StatusTable {
    pub fn new(aircraft_count: usize) -> Self {
        Self {
            rows: (0..aircraft_count).map(|_| Row::default()).collect(),
            handover_end_ns: 0,
            reception: ReceptionMonitor::default(),
        }
    }

    /// `index` is the next, or one whose statuses no longer count.
    pub fn reset_row(&mut self, index: usize) {
        crate::put_element(&mut self.rows, index, Row::default());
    }

    pub fn start_handover(&mut self, now_ns: i64) {
        self.handover_end_ns = now_ns + HANDOVER_NS;
    }

    pub fn get_row(&mut self, index: usize) -> StatusRow<'_> {
        StatusRow { row: &mut self.rows[index], handover_end_ns: self.handover_end_ns, reception: &self.reception }
    }

    /// `indexes` must ascend.
    pub fn select_rows(&mut self, indexes: impl IntoIterator<Item = usize>) -> impl Iterator<Item = StatusRow<'_>> {
        let (handover_end_ns, reception) = (self.handover_end_ns, &self.reception);
        crate::select_elements(&mut self.rows, indexes).map(move |row| StatusRow { row, handover_end_ns, reception })
    }
}

/// One aircraft's part of a [`StatusTable`].
pub struct StatusRow<'a> {
    row: &'a mut Row,
    handover_end_ns: i64,
    reception: &'a ReceptionMonitor,
}

impl<'a> StatusRow<'a> {
    /// Returns `current`, or the previous status if this replica's own losses may explain the difference.
    pub fn suppress_unconfirmed_silence(&mut self, current: TimedStatus) -> TimedStatus {
        let (Row { latest, suppression_start_ns, .. }, now_ns) = (&mut *self.row, current.time_ns);
        let is_unconfirmed = |previous: &&Arc<TimedStatus>| {
            self.reception.has_recent_loss(now_ns) && may_be_caused_by_loss(&previous.status, &current.status)
        };
        let previous = latest.as_ref().filter(is_unconfirmed);
        *suppression_start_ns = previous.map(|_| suppression_start_ns.unwrap_or(now_ns));
        let Some(previous) = previous else { return current };
        let status = advance_status(previous.status.clone(), now_ns - previous.time_ns);
        let is_outdated = *suppression_start_ns <= Some(now_ns - MAX_SUPPRESSION_NS);
        TimedStatus { status: AircraftStatus { is_outdated, ..status }, ..current }
    }

    /// Takes a status of this replica's state machine. Returns the status to show, if there is a new one.
    pub fn observe_own_status(self, mut current: TimedStatus) -> Option<&'a Arc<TimedStatus>> {
        let row = &mut *self.row;
        let has_answer = current.status.processes.iter().any(|process| process.age_ns.is_some());
        if !has_answer && current.time_ns < self.handover_end_ns + UNREACHABLE_DELAY_NS {
            row.answer_deadline_ns = current.time_ns + ANSWER_TIMEOUT_NS;
        }
        let lacks_answer = current.status.processes.iter().any(|process| process.age_ns.is_none());
        let awaits_answers = has_answer && lacks_answer && current.time_ns < row.answer_deadline_ns;
        if let Some(previous) = &row.latest {
            inherit_status(&mut current.status, &previous.status, current.time_ns - previous.time_ns);
            let previous = &previous.status;
            current.status.missed_frames =
                MissedFrames::merge_readings(previous.missed_frames, current.status.missed_frames);
            let delay_ns = if current.status.mode == AircraftMode::Unreachable { UNREACHABLE_DELAY_NS } else { 0 };
            let is_inherited =
                (awaits_answers || current.time_ns < self.handover_end_ns + delay_ns) && !previous.mode.is_initial();
            if is_inherited && has_changed(previous, &current.status) {
                return None;
            }
        }
        self.observe_status(current)
    }

    /// Returns the status to show, unless a later one is known.
    pub fn observe_status(self, mut current: TimedStatus) -> Option<&'a Arc<TimedStatus>> {
        let Row { latest, newest_record, .. } = self.row;
        if latest.as_ref().is_some_and(|latest| latest.time_ns > current.time_ns) {
            return None;
        }
        let AircraftStatus { frame_time_ns, surfaces, .. } = &mut current.status;
        // A lane that returns from a pause or a partition first reports the record that it had before.
        if let Some(record) = surfaces.as_mut().and_then(|report| report.applied.as_mut()) {
            let is_later = |newest: &FrameRecord| {
                let is_past = |now_ns: i64| newest.frame.get_start_ns() < now_ns.saturating_add(MAX_RECORD_LEAD_NS);
                newest.frame > record.frame && frame_time_ns.is_none_or(is_past)
            };
            if let Some(newest) = newest_record.as_ref().filter(|newest| is_later(newest)) {
                record.clone_from(newest);
            } else {
                *newest_record = Some(record.clone());
            }
        }
        Some(latest.insert(Arc::new(current)))
    }
}

/// Fills in what `current` lacks because its state machine has not heard a process.
fn inherit_status(current: &mut AircraftStatus, previous: &AircraftStatus, elapsed_ns: i64) {
    let mut lanes = current.processes.iter().filter(|process| process.process.get_lane().is_some());
    if !previous.mode.is_initial() && lanes.all(|lane| lane.age_ns.is_none()) {
        current.mode = AircraftMode::Unreachable;
    }
    for (process, earlier) in current.processes.iter_mut().zip(&previous.processes) {
        if process.age_ns.is_none() {
            (process.age_ns, process.pid) = (earlier.age_ns.map(|age_ns| age_ns + elapsed_ns), earlier.pid);
        }
    }
}

#[cfg(test)]
mod tests {
    use gerrow_protocol::message::LaneReport;
    use gerrow_record::{Frame, Process};
    use gerrow_uplink::{Gap, GapCause, Health};

    use super::*;
    use crate::test_support::create_healthy_status;

    fn create_counter(first_frame: u64, count: u64) -> Option<MissedFrames> {
        Some(MissedFrames { first_frame: Frame(first_frame), count })
    }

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
            let shown = table
                .get_row(0)
                .observe_status(TimedStatus { aircraft: 0, status, time_ns: 0 })
                .unwrap()
                .status
                .clone();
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
                TimedStatus { aircraft: 0, status, time_ns: time_ms * MILLISECOND_NS }
            };
            table.get_row(0).observe_status(create_timed(0, 0));
            table.start_handover(0);
            assert!(table.get_row(0).observe_own_status(create_timed(usize::MAX, last_unanswered_ms)).is_none());
            assert!(table.get_row(0).observe_own_status(create_timed(1, end_ms - 1)).is_none(), "end_ms {end_ms}");
            assert!(table.get_row(0).observe_own_status(create_timed(1, end_ms)).is_some(), "end_ms {end_ms}");
        }
    }

    #[test]
    fn silence_is_shown_only_once_the_gateway_s_losses_cannot_explain_it() {
        // The time until which the socket drops datagrams, the time until which it has a backlog, and the mode.
        for (drop_end_ms, backlog_end_ms, mode, expected_ms) in [
            (0, 0, AircraftMode::Unreachable, 1000),
            (1000, 0, AircraftMode::Unreachable, 4900),
            (0, 1000, AircraftMode::Flying, 5000),
            (60_000, 0, AircraftMode::Flying, 11_000),
            (60_000, 0, AircraftMode::SafeState, 1000),
        ] {
            let mut table = StatusTable::new(1);
            let shown_ms = (0..20_000).step_by(100).find(|&time_ms| {
                let (mut status, time_ns) = (create_healthy_status(), time_ms * MILLISECOND_NS);
                if time_ms >= 1000 {
                    (status.mode, status.processes[0].health) = (mode, Health::Silent);
                }
                table.reception.observe_socket(time_ns, time_ms >= backlog_end_ms, (time_ms < drop_end_ms).into());
                let timed = table.get_row(0).suppress_unconfirmed_silence(TimedStatus { aircraft: 0, status, time_ns });
                let status = &table.get_row(0).observe_own_status(timed).unwrap().status;
                let process = &status.processes[0];
                assert_eq!(status.is_outdated, time_ms == 11_000);
                let expected_age_ns = (time_ms - 900).max(0) * MILLISECOND_NS + 1;
                assert!(process.health == Health::Silent || process.age_ns == Some(expected_age_ns));
                (process.health == Health::Silent) != status.is_outdated
            });
            assert_eq!(shown_ms, Some(expected_ms));
        }
    }

    #[test]
    fn aircraft_stays_connecting_while_the_gateway_may_have_dropped_a_first_heartbeat() {
        let (mut table, mut flying) = (StatusTable::new(1), create_healthy_status());
        flying.processes.last_mut().unwrap().health = Health::Silent;
        let status = AircraftStatus { mode: AircraftMode::Connecting, ..flying.clone() };
        table.get_row(0).observe_status(TimedStatus { aircraft: 0, status, time_ns: 0 });
        table.reception.observe_socket(0, true, 1);
        let shown =
            table.get_row(0).suppress_unconfirmed_silence(TimedStatus { aircraft: 0, status: flying, time_ns: 1 });
        assert_eq!(shown.status.mode, AircraftMode::Connecting);
    }

    #[test]
    fn gap_is_not_shown_as_stalled_while_the_gateway_may_have_dropped_its_records() {
        let mut table = StatusTable::new(1);
        let status = AircraftStatus { mode: AircraftMode::Connecting, ..create_healthy_status() };
        table.get_row(0).observe_status(TimedStatus { aircraft: 0, status, time_ns: 0 });
        table.reception.observe_socket(0, true, 1);
        let gap = Gap { actuator: Process::SURFACES, cause: GapCause::MarkUnproven, is_progressing: false };
        let status = AircraftStatus { gaps: vec![gap], ..create_healthy_status() };
        assert_eq!(
            table.get_row(0).suppress_unconfirmed_silence(TimedStatus { aircraft: 0, status, time_ns: 1 }).status.gaps,
            []
        );
    }

    #[test]
    fn missed_frame_count_is_inherited_only_within_its_counter() {
        let mut table = StatusTable::new(1);
        for (first_frame, count, expected) in [(1, 400, 400), (1, 390, 400), (2, 150, 150), (2, 140, 150)] {
            let status =
                AircraftStatus { missed_frames: create_counter(first_frame, count), ..create_healthy_status() };
            let shown = table.get_row(0).observe_own_status(TimedStatus { aircraft: 0, status, time_ns: 0 }).unwrap();
            assert_eq!(shown.status.missed_frames, create_counter(first_frame, expected));
        }
    }

    #[test]
    fn new_leader_that_hears_nothing_shows_a_known_aircraft_as_unreachable_with_its_true_age() {
        let (mut table, flying) =
            (StatusTable::new(1), AircraftStatus { missed_frames: create_counter(1, 7), ..create_healthy_status() });
        let mut unheard = AircraftStatus { mode: AircraftMode::Connecting, ..create_healthy_status() };
        unheard.processes.iter_mut().for_each(|process| (process.health, process.age_ns) = (Health::Silent, None));
        let create_timed =
            |status: &AircraftStatus, time_ns| TimedStatus { aircraft: 0, status: status.clone(), time_ns };
        table.get_row(0).observe_status(create_timed(&flying, 0));
        let end_ns = 1500 * MILLISECOND_NS;
        table.start_handover(0);
        assert!(table.get_row(0).observe_own_status(create_timed(&unheard, end_ns - 1)).is_none());
        let shown = &table.get_row(0).observe_own_status(create_timed(&unheard, end_ns)).unwrap().status;
        let expected = (AircraftMode::Unreachable, create_counter(1, 7), Some(end_ns + 1));
        assert_eq!((shown.mode, shown.missed_frames, shown.processes[0].age_ns), expected);
        assert!(table.get_row(0).observe_status(create_timed(&flying, 1)).is_none());
        let outdated = AircraftStatus { missed_frames: create_counter(1, 3), ..flying };
        let shown = &table.get_row(0).observe_own_status(create_timed(&outdated, end_ns)).unwrap().status;
        assert_eq!(shown.missed_frames, create_counter(1, 7));
    }
}
