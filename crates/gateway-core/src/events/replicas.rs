//! Turns the replicas' restarts, and lasting changes of their health, into events.

use std::collections::BTreeMap;

use gerrow_api::{ReplicaHealth, ReplicaState};
use gerrow_record::Process;

use super::{AircraftEvent, EventKind};
use crate::MILLISECOND_NS;

/// A replica that starts catches up within this time, unless it copies the journal.
const MIN_DURATION_NS: i64 = 1000 * MILLISECOND_NS;
/// Two boots that differ by less are of one process, which has downloaded the journal in between.
const MAX_DOWNLOAD_COUNT: u64 = 1 << 16;

/// By host, the boots of the latest two processes. A delayed status can show the earlier one again.
pub type ReplicaBoots = BTreeMap<String, [u64; 2]>;

#[derive(Default)]
pub struct ReplicaReporter {
    /// By replica index, the health that the journal's events show. It is committed with them, for the next leader.
    pub reported: Vec<ReplicaHealth>,
    /// By replica index, the current health and since when it has held.
    observed: Vec<(ReplicaHealth, i64)>,
    /// Committed with the restarts' events; `None` until it has been read from the journal.
    pub boots: Option<ReplicaBoots>,
}

impl ReplicaReporter {
    pub const STATE_KEY: &str = "events/replicas";
    pub const BOOTS_KEY: &str = "events/replica-boots";

    pub fn new(reported: Vec<ReplicaHealth>) -> Self {
        Self { reported, observed: Vec::new(), boots: None }
    }

    /// Takes the boot of each of `replicas` that is heard. Returns the restarts' events if `self.boots` has changed.
    pub fn observe_boots(
        &mut self,
        replicas: &[ReplicaState],
        boots: &[Option<u64>],
        aircraft: u32,
        now_unix_us: u64,
    ) -> Option<Vec<AircraftEvent>> {
        let (known_boots, mut events) = (self.boots.as_mut()?, Vec::new());
        let host_count = known_boots.len();
        for (host, boot) in replicas.iter().zip(boots).filter_map(|(replica, &boot)| Some((&replica.host, boot?))) {
            // `gerrow up` has another loopback host at each start.
            let key = if replicas.len() > 1 { host.clone() } else { String::new() };
            let known = known_boots.entry(key).or_insert([boot; 2]);
            if known.iter().all(|known| known.abs_diff(boot) > MAX_DOWNLOAD_COUNT) {
                *known = [boot, known[0]];
                let name =
                    if replicas.len() > 1 { format!("the gateway's replica on {host}") } else { "the gateway".into() };
                let cause = format!("{name} started again");
                events.push(AircraftEvent::new(now_unix_us, aircraft, EventKind::Restarted, Process::GATEWAY, cause));
            }
        }
        (known_boots.len() > host_count || !events.is_empty()).then_some(events)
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
