//! [`Leader::poll`] in parts, for a host that calls the nodes on several threads.

use std::collections::BTreeSet;

use gerrow_api::ApiError;
use gerrow_protocol::node::{Action, Outbox, TrafficClass, Wakeup};
use gerrow_record::Process;
use gerrow_uplink::{FindRecord, Uplink};

use super::{Context, Leader, Requester, UplinkNode, is_status_request};
use crate::events::AlertLatch;
use crate::reporter::RefreshWrites;

/// The part of a poll that needs only the aircraft's own node.
pub struct DetachedPoll {
    wakeup: Wakeup,
    outbox: Outbox,
    /// Whether the node has no actions left, no gap and no read of the journal.
    is_idle: bool,
    /// Whether the node has just learned the aircraft's frame, for which its requests are held.
    is_first_contact: bool,
}

impl DetachedPoll {
    /// Polls `node`. `outbox` has the actions of its calls since the leader's last. The datagrams that wait for no commit go
    /// to `send`. `find_record` must see every commit that the leader has been told of.
    pub fn poll_node(
        node: &mut impl UplinkNode,
        (now_ns, commit_latency_ns): (i64, i64),
        mut outbox: Outbox,
        find_record: FindRecord<ApiError>,
        mut send: impl FnMut(Process, TrafficClass, &[u8]),
    ) -> Self {
        node.borrow_mut().set_commit_latency(commit_latency_ns);
        let was_heard = (*node).borrow().has_frame_reading();
        let mut wakeup = node.poll(now_ns, &mut outbox);
        if (*node).borrow().needs_journal() {
            // The leader repeats a read that has failed.
            let _ = node.borrow_mut().read_journal(&mut outbox, find_record);
            wakeup = node.poll(now_ns, &mut outbox);
        }
        outbox.actions.retain(|action| match action {
            Action::Send { receiver, class, datagram } if is_status_request(&outbox.bytes[datagram.clone()]) => {
                send(*receiver, *class, &outbox.bytes[datagram.clone()]);
                false
            }
            _ => true,
        });
        let uplink: &Uplink = (*node).borrow();
        let is_idle = outbox.actions.is_empty() && !uplink.needs_journal() && uplink.iter_gaps().next().is_none();
        Self { wakeup, outbox, is_idle, is_first_contact: !was_heard && uplink.has_frame_reading() }
    }
}

impl<R: Requester> Leader<R> {
    /// Performs the requests that are due in up to `max_count` aircraft's queues. Returns the indexes of the aircraft that
    /// have accepted submissions, which are signed and committed once the host has polled them.
    pub fn serve_queues(&mut self, context: &mut Context<impl UplinkNode>, max_count: usize) -> BTreeSet<usize> {
        for _ in 0..max_count {
            if !self.committer.unpolled_indexes.is_empty() && self.committer.is_last_batch_large() {
                break;
            }
            self.serve_next_queue(context);
        }
        self.committer.unpolled_indexes.clone()
    }

    /// Returns the indexes of the aircraft that are due for a poll, the most overdue first.
    pub fn iter_due_polls(&self, now_ns: i64) -> impl Iterator<Item = usize> {
        self.poll_timers.iter().take_while(move |timer| timer.0 <= now_ns).map(|&(_, index)| index)
    }

    /// Returns what [`DetachedPoll::poll_node`] needs.
    pub fn estimate_commit_latency_ns(&self) -> i64 {
        self.committer.estimate_latency_ns()
    }

    /// `indexes` must ascend.
    pub fn select_alert_latches(
        &mut self,
        indexes: impl IntoIterator<Item = usize>,
    ) -> impl Iterator<Item = &mut AlertLatch> {
        crate::select_elements(&mut self.aircraft, indexes).map(|state| &mut state.alert)
    }

    pub fn store_refresh_writes(&mut self, RefreshWrites { events, collector_state, alert }: RefreshWrites) {
        self.committer.add_events(events, alert);
        collector_state.into_iter().for_each(|state| self.committer.put_value(state));
    }

    /// No other call may have used the node since `poll`.
    pub fn finish_detached_poll(&mut self, context: &mut Context<impl UplinkNode>, index: usize, poll: DetachedPoll) {
        let state = &self.aircraft[index];
        if poll.is_first_contact {
            self.admission.wake_queue(state.number, context.now.monotonic_ns);
        }
        // Most polls follow a heartbeat. The node is then in another core's cache, and stays there.
        if poll.is_idle
            && !self.committer.unpolled_indexes.contains(&index)
            && state.early_datagrams.is_empty()
            && !state.recovery.has_unconfirmed_commands()
            && !self.gap_indexes.contains(&index)
        {
            return self.schedule_poll(index, poll.wakeup.deadline_ns);
        }
        self.release_early_datagrams(context, index);
        self.outbox = poll.outbox;
        self.finish_poll(context, index, poll.wakeup);
    }
}
