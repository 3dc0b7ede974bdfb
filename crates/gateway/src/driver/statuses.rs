//! Refreshes and publishes the aircraft's statuses. Only the leader hears the aircraft, and it tells the other replicas.

use std::collections::BTreeMap;
use std::sync::Arc;

use gerrow_gateway_core::events::{AlertLatch, Collector};
use gerrow_gateway_core::leader::UplinkNode;
use gerrow_gateway_core::refresh::RefreshKind;
use gerrow_gateway_core::reporter::RefreshWrites;
use gerrow_gateway_core::status::is_uplink_down;
use gerrow_gateway_core::status_table::{StatusRow, TimedStatus};
use gerrow_gateway_core::{Time, select_elements};
use gerrow_record::Process;
use gerrow_relay::GroundLink;
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::prefetch_value;
use gerrow_uplink::{AircraftStatus, JournalSummary, Uplink};

use super::{Driver, Leadership, read_time};
use crate::{AircraftLink, Gateway, MILLISECOND_NS};

/// Bounds the work that a lying process can cause with notices of its stop.
const MIN_STOP_REFRESH_INTERVAL_NS: i64 = 10 * MILLISECOND_NS;
/// About 30 kB, behind which a heartbeat of Raft may wait.
const MAX_MESSAGE_STATUSES: usize = 32;

pub fn create_initial_status(link: &AircraftLink) -> AircraftStatus {
    Uplink::new(link.node.clone(), JournalSummary::default(), 0).get_status(0)
}

/// Returns `timed` as this replica shows it.
fn add_record_failure(timed: &Arc<TimedStatus>, is_record_failing: bool) -> Arc<TimedStatus> {
    let mut shown = timed.clone();
    if is_record_failing && !shown.status.unrecorded.contains(&Process::GATEWAY) {
        Arc::make_mut(&mut shown).status.unrecorded.push(Process::GATEWAY);
    }
    shown
}

/// What the aircraft of one refresh share.
#[derive(Clone, Copy)]
struct RefreshContext<'a> {
    gateway: &'a Gateway,
    now: Time,
    /// Whether the statuses may cause events and alerts.
    is_observable: bool,
    is_writable: bool,
    is_record_failing: bool,
}

struct RefreshJob<'a, N> {
    aircraft: u32,
    kind: RefreshKind,
    node: &'a mut N,
    link: &'a GroundLink,
    collector: &'a mut Collector,
    latch: &'a mut AlertLatch,
    row: StatusRow<'a>,
}

impl<N: UplinkNode> RefreshJob<'_, N> {
    /// Publishes the aircraft's status. Returns what the leader must store, and the status that the followers need.
    fn run_job(mut self, context: RefreshContext) -> (RefreshWrites, Option<Arc<TimedStatus>>) {
        prefetch_value(self.node);
        prefetch_value(self.collector);
        let (RefreshContext { gateway, now, .. }, aircraft) = (context, self.aircraft);
        let mut status = (*self.node).borrow().get_status(self.node.convert_to_local_ns(now.monotonic_ns));
        status.links = self.link.list_statuses(now.monotonic_ns);
        status.accepts_commands &= !is_uplink_down(&status);
        let timed = self.row.suppress_unconfirmed_silence(TimedStatus { aircraft, status, time_ns: now.monotonic_ns });
        let writes = match context.is_observable && !gateway.is_retired(aircraft) {
            true => self.collector.observe_refresh(
                (aircraft, self.latch),
                now,
                (&timed.status, self.kind),
                context.is_writable,
            ),
            false => RefreshWrites::default(),
        };
        let Some(timed) = self.row.observe_own_status(timed) else { return (writes, None) };
        let shown = add_record_failure(timed, context.is_record_failing);
        let has_changed = gateway.publish_status(shown.clone());
        let is_relayed = (has_changed || self.kind == RefreshKind::Full) && gateway.get_group().is_replicated();
        (writes, is_relayed.then_some(shown))
    }
}

impl<N: UplinkNode + Send> Driver<'_, N> {
    /// `is_empty` says whether the last turn has read all datagrams, and `poll_ns` is when it polled the leader.
    pub(super) fn observe_socket(&mut self, is_empty: bool, poll_ns: i64) -> std::io::Result<()> {
        // An aircraft answers a new leader only once it has been asked.
        let is_empty = is_empty && !self.leadership.as_ref().is_some_and(|own| own.leader.has_overdue_poll(poll_ns));
        let total_count = self.socket.read_drop_count()?;
        let dropped_count = total_count.wrapping_sub(std::mem::replace(&mut self.socket_drop_count, total_count));
        self.gateway.get_metrics().dropped_datagrams.inc_by(dropped_count.into());
        self.statuses.reception.observe_socket(read_monotonic_ns(), is_empty, dropped_count);
        Ok(())
    }

    /// Refreshes the next aircraft that are due.
    pub(super) fn refresh_statuses(&mut self) {
        let (Some(leadership), now_ns) = (&mut self.leadership, read_monotonic_ns()) else {
            self.gateway.get_metrics().relayed_host_count.set(0);
            return;
        };
        let mut due_kinds = BTreeMap::new();
        // An operator who restarts a machine may ask for the status at once.
        if !leadership.stopped_indexes.is_empty() && now_ns >= leadership.stop_refresh_ns {
            leadership.stop_refresh_ns = now_ns + MIN_STOP_REFRESH_INTERVAL_NS;
            let indexes = std::mem::take(&mut leadership.stopped_indexes);
            due_kinds.extend(indexes.into_iter().map(|index| (index, RefreshKind::Changes)));
        }
        // A long turn makes several slices due, but never more than one round.
        while let Some((indexes, kind)) = leadership.refresh.take_due_slice(now_ns) {
            due_kinds.extend(indexes.map(|index| (index, kind)));
        }
        if due_kinds.get(&0) == Some(&RefreshKind::Full) {
            self.gateway.get_metrics().relayed_host_count.set(self.ground_links.count_forwarded_hosts(now_ns) as i64);
        }
        if !due_kinds.is_empty() {
            self.publish_own_statuses(due_kinds);
        }
    }

    /// `due_kinds` is by the aircraft's index.
    fn publish_own_statuses(&mut self, mut due_kinds: BTreeMap<usize, RefreshKind>) {
        let (gateway, group, now) = (self.gateway, self.gateway.get_group(), read_time());
        self.discard_backlog_after_pause();
        // A leader without a lease may have been replaced, and the aircraft then report to its successor.
        let Some(Leadership { leader, nodes, reporter, .. }) = self.leadership.as_mut().filter(|_| group.has_lease())
        else {
            return;
        };
        let is_observable = reporter.begin_refresh(now.monotonic_ns);
        if is_observable {
            let boots = group.view.borrow().boots.clone();
            reporter.observe_replicas(leader, now, &group.list_replicas(), &boots);
        }
        let (is_writable, is_record_failing) = (leader.check_journal().is_ok(), self.recorder.is_failing());
        let context = RefreshContext { gateway, now, is_observable, is_writable, is_record_failing };
        due_kinds.retain(|&index, _| self.served_numbers[index].is_some());
        let indexes = || due_kinds.keys().copied();
        let parts = select_elements(nodes, indexes()).zip(select_elements(&mut reporter.collectors, indexes()));
        let parts = parts.zip(leader.select_alert_latches(indexes()).zip(self.statuses.select_rows(indexes())));
        let jobs =
            Vec::from_iter(due_kinds.iter().zip(parts).map(|((&index, &kind), ((node, collector), (latch, row)))| {
                let (aircraft, link) =
                    (self.served_numbers[index].expect("it is served"), self.ground_links.get_link(index));
                RefreshJob { aircraft, kind, node, link, collector, latch, row }
            }));
        let mut relayed = Vec::new();
        for (writes, status) in self.workers.map_items(jobs, |job| job.run_job(context)) {
            leader.store_refresh_writes(writes);
            relayed.extend(status);
            if relayed.len() == MAX_MESSAGE_STATUSES {
                group.broadcast_statuses(&relayed);
                relayed.clear();
            }
        }
        if !relayed.is_empty() {
            group.broadcast_statuses(&relayed);
        }
    }

    /// Stores the events that the collectors still hold back for their order.
    pub(super) fn store_pending_events(&mut self) {
        let leadership = self.leadership.as_mut().filter(|leadership| leadership.leader.check_journal().is_ok());
        let (Some(Leadership { leader, nodes, reporter, .. }), now) = (leadership, read_time()) else { return };
        for (index, (node, collector)) in nodes.iter().zip(&mut reporter.collectors).enumerate() {
            let (aircraft, uplink) = (self.links[index].node.keys.get_aircraft(), (*node).borrow());
            if self.links[index].is_served && !self.gateway.is_retired(aircraft) {
                let status = uplink.get_status(node.convert_to_local_ns(now.monotonic_ns));
                let latch = leader.select_alert_latches([index]).next().expect("each aircraft has a latch");
                let writes = collector.take_final_writes((aircraft, latch), now, (uplink, &status));
                leader.store_refresh_writes(writes);
            }
        }
    }

    pub(super) fn publish_leader_statuses(&mut self, statuses: Vec<TimedStatus>) {
        for status in statuses {
            let Some(index) = self.find_index(status.aircraft) else { continue };
            if let Some(status) = self.statuses.get_row(index).observe_status(status) {
                self.gateway.publish_status(add_record_failure(status, self.recorder.is_failing()));
            }
        }
    }
}
