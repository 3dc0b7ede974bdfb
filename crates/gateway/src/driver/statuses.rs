//! The aircraft's statuses on every replica. Only the leader hears the aircraft, and it tells the others.

use gerrow_protocol::uplink::{AircraftMode, AircraftStatus, Health, JournalSummary, Uplink};

use crate::AircraftLink;
use crate::MILLISECOND_NS;
use crate::status::has_changed;

/// A new leader has heard no process yet. For this long, that does not replace what the previous one reported.
const HANDOVER_NS: i64 = 500 * MILLISECOND_NS;
/// A status that no leader has renewed for this long says nothing about the aircraft.
const STALENESS_NS: i64 = 2000 * MILLISECOND_NS;
/// A leader that hears no aircraft for this long resigns, since the fault may be in its own link. The time doubles
/// with each resignation, since the whole fleet may be down instead.
const CONTACT_TIMEOUT_NS: i64 = 1000 * MILLISECOND_NS;
const MAX_CONTACT_TIMEOUT_NS: i64 = 16 * CONTACT_TIMEOUT_NS;

pub fn create_initial_status(link: &AircraftLink) -> AircraftStatus {
    Uplink::new(link.node.clone(), JournalSummary::default(), 0).get_status(0)
}

pub struct StatusTable {
    /// Each aircraft's status, and when it was current.
    statuses: Vec<(AircraftStatus, i64)>,
    leadership_start_ns: i64,
    contact_timeout_ns: i64,
}

impl StatusTable {
    pub fn new(statuses: Vec<AircraftStatus>, now_ns: i64) -> Self {
        let statuses = statuses.into_iter().map(|status| (status, now_ns)).collect();
        Self { statuses, leadership_start_ns: now_ns, contact_timeout_ns: CONTACT_TIMEOUT_NS }
    }

    pub fn start_leadership(&mut self, now_ns: i64) {
        self.leadership_start_ns = now_ns;
    }

    /// Takes the statuses of this replica's state machines, and returns whether it should resign.
    pub fn observe_own_statuses(&mut self, statuses: impl Iterator<Item = AircraftStatus>, now_ns: i64) -> bool {
        let leadership_ns = now_ns - self.leadership_start_ns;
        let mut silence_ns = leadership_ns;
        for (stored, current) in self.statuses.iter_mut().zip(statuses) {
            silence_ns = current.processes.iter().filter_map(|process| process.age_ns).fold(silence_ns, i64::min);
            let is_inherited = leadership_ns < HANDOVER_NS && stored.0.mode != AircraftMode::Starting;
            if !is_inherited || !has_changed(&stored.0, &current) {
                *stored = (current, now_ns);
            }
        }
        let is_isolated = silence_ns > self.contact_timeout_ns;
        if is_isolated {
            self.contact_timeout_ns = (2 * self.contact_timeout_ns).min(MAX_CONTACT_TIMEOUT_NS);
        } else if silence_ns < leadership_ns.min(CONTACT_TIMEOUT_NS) {
            self.contact_timeout_ns = CONTACT_TIMEOUT_NS;
        }
        is_isolated
    }

    pub fn observe_leader_statuses(&mut self, statuses: Vec<(usize, AircraftStatus)>, now_ns: i64) {
        for (index, status) in statuses {
            if status.accepts_commands {
                self.contact_timeout_ns = CONTACT_TIMEOUT_NS;
            }
            self.statuses[index] = (status, now_ns);
        }
    }

    pub fn list_statuses(&self, now_ns: i64) -> Vec<AircraftStatus> {
        self.statuses.iter().map(|(status, time_ns)| advance_status(status.clone(), now_ns - time_ns)).collect()
    }
}

fn advance_status(mut status: AircraftStatus, elapsed_ns: i64) -> AircraftStatus {
    status.processes.iter_mut().flat_map(|process| &mut process.age_ns).for_each(|age_ns| *age_ns += elapsed_ns);
    status.frame_time_ns = status.frame_time_ns.map(|time_ns| time_ns.saturating_add(elapsed_ns));
    if elapsed_ns > STALENESS_NS {
        (status.mode, status.accepts_commands) = (AircraftMode::Unreachable, false);
        (status.frame_time_ns, status.surfaces) = (None, None);
        for process in &mut status.processes {
            (process.health, process.active, process.recent_votes, process.sample) = (Health::Silent, false, 0, None);
        }
    }
    status
}
