//! The leader's work for each aircraft in one turn: its packets, the poll of its node, and the packets to it.
//!
//! That is most of the driver's work, and needs no other aircraft, so the [`Workers`](super::workers::Workers) share it. The
//! driver then performs the nodes' actions by itself. A datagram that these release leaves in the next turn.

use std::ops::Range;

use gerrow_gateway_core::events::Collector;
use gerrow_gateway_core::leader::{Context, DetachedPoll, UplinkNode};
use gerrow_gateway_core::select_elements;
use gerrow_journal::inbox::Relay;
use gerrow_protocol::node::Outbox;
use gerrow_protocol::wire::peek_header;
use gerrow_relay::{Direction, GroundLink, Route};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::{DatagramSocket, prefetch_value};

use super::ground_links::DelayedPacket;
use super::journal::LocalJournal;
use super::{Driver, Leadership, read_time};
use crate::Gateway;

/// A poll can challenge every process of an aircraft, and the socket must hold the answers. A command takes
/// about six turns, so those must stay short also while a new leader connects to the fleet.
const MAX_TURN_POLLS: usize = 96;
/// The same while the socket has a backlog.
const MAX_BACKLOG_TURN_POLLS: usize = 32;
const MAX_TURN_LINKS: usize = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum PacketStage {
    /// It has yet to pass the link that the aircraft's node may emulate.
    Received,
    Transmitted,
}

enum Task {
    /// With its range of [`TurnWork::packet_bytes`].
    HandlePacket(PacketStage, Route, Range<usize>),
    PollNode,
    PollLink,
}

/// What is due in one turn. Its buffers serve every turn.
#[derive(Default)]
pub struct TurnWork {
    /// Each with its aircraft's index.
    tasks: Vec<(usize, Task)>,
    packet_bytes: Vec<u8>,
}

impl TurnWork {
    pub fn add_packet(&mut self, index: usize, stage: PacketStage, route: Route, packet: &[u8]) {
        let start = self.packet_bytes.len();
        self.packet_bytes.extend_from_slice(packet);
        self.tasks.push((index, Task::HandlePacket(stage, route, start..self.packet_bytes.len())));
    }

    pub fn add_poll(&mut self, index: usize) {
        self.tasks.push((index, Task::PollNode));
    }

    pub fn clear_tasks(&mut self) {
        self.tasks.clear();
        self.packet_bytes.clear();
    }
}

/// What an aircraft's work leaves to the driver.
#[derive(Default)]
struct Outcome {
    poll: Option<DetachedPoll>,
    link_deadline_ns: i64,
    has_stopped_process: bool,
    delayed_packets: Vec<(i64, DelayedPacket)>,
    missed_heartbeats: Vec<Vec<u8>>,
}

struct Job<'a, N> {
    index: usize,
    aircraft: u32,
    tasks: &'a [(usize, Task)],
    packet_bytes: &'a [u8],
    is_poll_due: bool,
    node: &'a mut N,
    link: &'a mut GroundLink,
    collector: &'a mut Collector,
    outcome: Outcome,
}

/// A failed send is a lost packet. A relay reports to the leader that last connected to it, so one that may have been
/// replaced stays silent.
fn send_packet((socket, gateway): (&DatagramSocket, &Gateway), route: Route, packet: &[u8]) {
    let (address, group) = (route.address.into(), gateway.get_group());
    if !group.has_lease() {
        return;
    }
    if route.replica == group.membership.own_index {
        let _ = socket.send_concurrently(packet, address);
    } else {
        group.send_relay(route.replica, Relay::ToAircraft { address, datagram: packet.to_vec() });
    }
}

impl<N: UplinkNode> Job<'_, N> {
    fn run_job(mut self, sender: (&DatagramSocket, &Gateway), commit_latency_ns: i64) -> Outcome {
        let (now_ns, mut outbox, mut packets) = (read_monotonic_ns(), Outbox::default(), Vec::new());
        // An aircraft's state has left the cache since its last packet.
        if self.tasks.iter().any(|(_, task)| !matches!(task, Task::PollLink)) {
            prefetch_value(self.link);
            prefetch_value(self.node);
            prefetch_value(self.collector);
        }
        for (_, task) in self.tasks {
            self.is_poll_due |= matches!(task, Task::PollNode);
            let Task::HandlePacket(stage, route, ref range) = *task else { continue };
            let packet = &self.packet_bytes[range.clone()];
            let copy_count = match stage {
                PacketStage::Received => self.transmit_packet(now_ns, Direction::FromAircraft, route, packet),
                PacketStage::Transmitted => 1,
            };
            (0..copy_count).for_each(|_| self.handle_packet(now_ns, route, packet, &mut outbox));
        }
        if self.is_poll_due {
            let send = |receiver, class, bytes: &[u8]| self.link.queue_datagram(receiver, class, bytes.to_vec());
            let (gateway, aircraft) = (sender.1, self.aircraft);
            let find_record = &mut |id| {
                gateway
                    .query_journal(|view| view.find_record(aircraft, id))
                    .map_err(|error| gateway.report_read_error(error))
            };
            self.outcome.poll =
                Some(DetachedPoll::poll_node(self.node, (now_ns, commit_latency_ns), outbox, find_record, send));
        }
        if self.link.get_deadline_ns() <= now_ns {
            self.link.poll_packets(now_ns, |route, packet| packets.push((route, packet)));
        }
        for (route, packet) in packets {
            let copy_count = self.transmit_packet(now_ns, Direction::ToAircraft, route, &packet);
            (0..copy_count).for_each(|_| send_packet(sender, route, &packet));
        }
        Outcome { link_deadline_ns: self.link.get_deadline_ns(), ..self.outcome }
    }

    /// Passes `packet` through the link that the node may emulate, and returns how many copies pass at once.
    fn transmit_packet(&mut self, now_ns: i64, direction: Direction, route: Route, packet: &[u8]) -> usize {
        let mut due_count = 0;
        self.node.transmit_packet(now_ns, direction, packet, |copy, due_ns| {
            if due_ns <= now_ns && copy == packet {
                due_count += 1;
            } else {
                let delayed = DelayedPacket { index: self.index, direction, route, bytes: copy.to_vec() };
                self.outcome.delayed_packets.push((due_ns, delayed));
            }
        });
        due_count
    }

    fn handle_packet(&mut self, now_ns: i64, route: Route, packet: &[u8], outbox: &mut Outbox) {
        let Outcome { has_stopped_process, missed_heartbeats, .. } = &mut self.outcome;
        self.link.handle_packet(now_ns, route, packet, |datagram| {
            let Some(process) = peek_header(datagram).map(|header| header.sender) else { return };
            self.node.handle_datagram(now_ns, datagram, outbox);
            let uplink = (*self.node).borrow();
            self.collector.observe_heartbeat(uplink, process, now_ns, outbox);
            *has_stopped_process |= uplink.get_heartbeat(process).is_some_and(|heartbeat| heartbeat.is_stopping);
            self.is_poll_due = true;
        });
        missed_heartbeats.extend(self.link.take_missed_heartbeat());
    }
}

impl<N: UplinkNode + Send> Driver<'_, N> {
    /// Performs the work of this turn, and a bounded number of the polls and sends that are due.
    pub(super) fn serve_aircraft(&mut self, has_backlog: bool) {
        let work = &mut self.turn_work;
        let Some(Leadership { leader, nodes, reporter, stopped_indexes, .. }) = &mut self.leadership else {
            return work.clear_tasks();
        };
        let (now_ns, sender) = (read_monotonic_ns(), (&self.socket, self.gateway));
        let max_poll_count = if has_backlog { MAX_BACKLOG_TURN_POLLS } else { MAX_TURN_POLLS };
        // A new leader connects to the fleet.
        self.workers.is_busy |= leader.iter_due_polls(now_ns).nth(max_poll_count).is_some();
        leader.iter_due_polls(now_ns).take(max_poll_count).for_each(|index| work.add_poll(index));
        for index in std::iter::from_fn(|| self.ground_links.pop_due_index(now_ns)).take(MAX_TURN_LINKS) {
            work.tasks.push((index, Task::PollLink));
        }
        while let Some(DelayedPacket { index, direction, route, bytes }) = self.ground_links.pop_due_packet(now_ns) {
            match direction {
                Direction::ToAircraft => send_packet(sender, route, &bytes),
                Direction::FromAircraft => work.add_packet(index, PacketStage::Transmitted, route, &bytes),
            }
        }

        work.tasks.retain(|&(index, _)| self.served_numbers[index].is_some());
        // An aircraft's packets keep their order.
        work.tasks.sort_by_key(|&(index, _)| index);
        let task_groups = work.tasks.chunk_by(|left, right| left.0 == right.0);
        let indexes = Vec::from_iter(task_groups.clone().map(|tasks| tasks[0].0));
        let parts = select_elements(nodes, indexes.iter().copied())
            .zip(select_elements(self.ground_links.get_links_mut(), indexes.iter().copied()))
            .zip(select_elements(&mut reporter.collectors, indexes.iter().copied()));
        let mut jobs = Vec::with_capacity(indexes.len());
        jobs.extend(task_groups.zip(parts).map(|(tasks, ((node, link), collector))| Job {
            index: tasks[0].0,
            aircraft: self.served_numbers[tasks[0].0].expect("it is served"),
            tasks,
            packet_bytes: &work.packet_bytes,
            is_poll_due: false,
            node,
            link,
            collector,
            outcome: Outcome::default(),
        }));
        let commit_latency_ns = leader.estimate_commit_latency_ns();
        let outcomes = self.workers.map_items(jobs, |job| job.run_job(sender, commit_latency_ns));
        work.clear_tasks();

        let now = read_time();
        let journal = LocalJournal::new(&self.reader, self.gateway);
        let (mut context, mut missed_heartbeats) = (Context { now, nodes, journal: &journal }, Vec::new());
        for (index, outcome) in indexes.into_iter().zip(outcomes) {
            outcome.poll.into_iter().for_each(|poll| leader.finish_detached_poll(&mut context, index, poll));
            stopped_indexes.extend(outcome.has_stopped_process.then_some(index));
            self.ground_links.advance_timer(index, outcome.link_deadline_ns);
            outcome
                .delayed_packets
                .into_iter()
                .for_each(|(due_ns, packet)| self.ground_links.delay_packet(due_ns, packet));
            missed_heartbeats.extend(outcome.missed_heartbeats);
        }
        drop(journal);
        self.perform_outputs(now.monotonic_ns);
        missed_heartbeats.into_iter().for_each(|datagram| self.share_missed_heartbeat(datagram));
    }
}
