//! Turns lasting changes of the replicas' health into events.

use gerrow_record::Process;

use super::{AircraftEvent, EventKind};
use crate::MILLISECOND_NS;
use crate::api::{ReplicaHealth, ReplicaState};

/// A replica that starts catches up within this time, unless it copies the journal.
const MIN_DURATION_NS: i64 = 1000 * MILLISECOND_NS;

#[derive(Default)]
pub struct ReplicaReporter {
    /// By replica index, the health that the journal's events show. It is committed with them, for the next leader.
    pub reported: Vec<ReplicaHealth>,
    /// By replica index, the current health and since when it has held.
    observed: Vec<(ReplicaHealth, i64)>,
}

impl ReplicaReporter {
    pub const STATE_KEY: &str = "events/replicas";

    pub fn new(reported: Vec<ReplicaHealth>) -> Self {
        Self { reported, observed: Vec::new() }
    }

    /// Every event has an aircraft, so these get `aircraft`.
    pub fn observe_replicas(
        &mut self,
        replicas: &[ReplicaState],
        aircraft: u32,
        now_ns: i64,
        now_unix_us: u64,
    ) -> Vec<AircraftEvent> {
        self.reported.resize(replicas.len(), ReplicaHealth::Healthy);
        self.observed.resize(replicas.len(), (ReplicaHealth::Healthy, now_ns));
        let mut events = Vec::new();
        for ((replica, reported), (health, since_ns)) in replicas.iter().zip(&mut self.reported).zip(&mut self.observed)
        {
            if std::mem::replace(health, replica.health) != replica.health {
                *since_ns = now_ns;
            }
            if now_ns - *since_ns < MIN_DURATION_NS || std::mem::replace(reported, *health) == *health {
                continue;
            }
            let (kind, condition) = match health {
                ReplicaHealth::Healthy => (EventKind::ReplicaRecovered, "is healthy again"),
                ReplicaHealth::CatchingUp => (EventKind::ReplicaFailed, "has not caught up"),
                ReplicaHealth::DiskSlow => (EventKind::ReplicaFailed, "has a slow disk"),
                ReplicaHealth::DiskStalled => (EventKind::ReplicaFailed, "can't write its journal"),
                ReplicaHealth::Unreachable => (EventKind::ReplicaFailed, "is not heard by the leader"),
            };
            let cause = format!("the gateway's replica on {} {condition}", replica.host);
            let time_unix_us = now_unix_us.saturating_sub((now_ns - *since_ns) as u64 / 1000);
            events.push(AircraftEvent::new(time_unix_us, aircraft, kind, Process::GATEWAY, cause));
        }
        events
    }
}
