//! Keeps the gateway's own overload from being shown as the aircraft's fault (journal/bugs/645-false-alerts-under-load.md).
//!
//! A silence is evidence only if the gateway has sent every request and read every datagram on time for as long as the silence has lasted.
//! Otherwise the aircraft keeps its previous status, whose ages go on growing.

use gerrow_uplink::{AircraftMode, AircraftStatus, Health};

use crate::MILLISECOND_NS;
use crate::status::{is_link_too_slow, iter_stalled_gaps, list_link_alerts};

/// A backlog that has lasted this long delays datagrams by a noticeable share of a silence timeout.
const MAX_BACKLOG_NS: i64 = 100 * MILLISECOND_NS;
/// Exceeds the longest time after which a process counts as silent.
const CONFIRMATION_NS: i64 = 4000 * MILLISECOND_NS;
/// A status that is kept for this long raises an alert of its own, so that a flood of datagrams hides no fault.
pub const MAX_SUPPRESSION_NS: i64 = 10_000 * MILLISECOND_NS;

#[derive(Default)]
pub struct ReceptionMonitor {
    /// Since when datagrams have waited in the socket, or aircraft for their poll.
    backlog_start_ns: Option<i64>,
    /// When a datagram was last dropped or delayed.
    last_loss_ns: Option<i64>,
}

impl ReceptionMonitor {
    /// `dropped_count` counts the datagrams that the socket has dropped since the last call.
    pub fn observe_socket(&mut self, now_ns: i64, is_empty: bool, dropped_count: u32) {
        let start_ns = self.backlog_start_ns.unwrap_or(now_ns);
        self.backlog_start_ns = (!is_empty).then_some(start_ns);
        if dropped_count > 0 || now_ns - start_ns > MAX_BACKLOG_NS {
            self.last_loss_ns = Some(now_ns);
        }
    }

    pub fn has_recent_loss(&self, now_ns: i64) -> bool {
        self.last_loss_ns.is_some_and(|loss_ns| now_ns - loss_ns < CONFIRMATION_NS)
    }
}

/// Returns whether missing or late datagrams can explain how `current` is worse than `previous`. A new safe state is the
/// aircraft's own report.
pub fn may_be_caused_by_loss(previous: &AircraftStatus, current: &AircraftStatus) -> bool {
    let has_entered = |mode| current.mode == mode && previous.mode != mode;
    // A process that has yet to be heard raises a critical alert from then on.
    let has_connected = previous.mode.is_initial() && !current.mode.is_initial();
    let mut healths = previous.processes.iter().zip(&current.processes).map(|(old, new)| (old.health, new.health));
    !has_entered(AircraftMode::SafeState)
        && (has_entered(AircraftMode::Unreachable)
            || healths.any(|(old, new)| new == Health::Silent && (old != Health::Silent || has_connected))
            || list_link_alerts(current).len() > list_link_alerts(previous).len()
            || iter_stalled_gaps(current).count() > iter_stalled_gaps(previous).count()
            || is_link_too_slow(current) && !is_link_too_slow(previous))
}
