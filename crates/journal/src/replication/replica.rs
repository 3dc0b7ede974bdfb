//! One replica's state machine: the Raft library, behind the rules of [`super::recovery`]. It does no I/O.

mod catch_up;

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::mem;

use gerrow_api::ReplicaHealth;
use gerrow_gateway_core::MILLISECOND_NS;
use protobuf::Message as _;
use raft::eraftpb::{Message, MessageType};
use raft::{Config, INVALID_ID, Progress, RawNode, ReadOnlyOption, StateRole};

use super::disk::DiskMonitor;
use super::log::MemoryLog;
use super::messages::{Body, Download, Envelope, Output};
use super::recovery::{Phase, Status, get_epoch};
use crate::{LogPosition, LogWrite, StoredLog};

pub const TICK_NS: i64 = 25 * MILLISECOND_NS;
/// 250 to 350 ms, which outlasts a stall of 100 ms at the leader and another at a follower.
const ELECTION_TICKS: std::ops::Range<usize> = 10..15;
/// No follower votes for another replica this soon after it has heard the leader.
const LEASE_NS: i64 = (ELECTION_TICKS.start as i64 - 1) * TICK_NS;
/// A peer that has been silent for this long is absent.
const ABSENCE_NS: i64 = 1000 * MILLISECOND_NS;
/// A leader appends an empty entry after this time without a commit, so that an idle group notices a failed disk.
const IDLE_ENTRY_INTERVAL_NS: i64 = 1000 * MILLISECOND_NS;
const MAX_MESSAGE_BYTES: u64 = 64 << 10;
/// The library repeats its first append to a follower for each answer to a heartbeat, also while that append is still on
/// the link. Repetitions are therefore limited to 1 Mbit/s.
const REPETITION_NS_PER_BYTE: i64 = 8000;
const MAX_REPETITION_DELAY_NS: i64 = 10_000 * MILLISECOND_NS;
/// The part of a measured round trip that [`ELECTION_TICKS`] covers. It includes the wait for the peer's tick.
const COVERED_ROUND_TRIP_NS: i64 = 4 * TICK_NS;
/// How much one status can raise the estimate of a round trip, since a pause delays a few statuses by any time.
const MAX_ROUND_TRIP_STEP_NS: i64 = MILLISECOND_NS;
/// A request may wait for the election timeout (3), the pre-vote and the vote (2), the first commit (2) and its reply (1).
const FAILOVER_ROUND_TRIP_COUNT: i64 = 8;
const MAX_IN_FLIGHT_MESSAGES: usize = 64;
/// A peer that downloads the journal then needs every entry that was added during the download.
const DOWNLOAD_RETENTION_FACTOR: usize = 8;

#[derive(Clone, Copy)]
pub struct ReplicaConfig {
    pub index: usize,
    pub replica_count: usize,
    /// How much of the applied log is kept for peers that lag.
    pub retained_bytes: usize,
    /// See [`super::Membership::is_replacement`].
    pub is_replacement: bool,
}

/// What a peer's latest status says about the connection of this replica's messages.
#[derive(Clone, Copy)]
pub struct Echo {
    /// Each message that was sent before this time has arrived, or is lost.
    pub sent_ns: i64,
    pub round_trip_ns: i64,
    /// The delay from the peer to this replica, plus the offset between their monotonic clocks.
    pub return_delay_ns: i64,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    boot: Option<u64>,
    /// The latest status of that boot, and when it arrived.
    status: Option<(Status, i64)>,
    /// The term in which this replica, as the leader, found the peer's committed entries in its own log.
    admitted_term: Option<u64>,
    /// The position before the entries of the last append to it, and when that append may be repeated.
    last_append: Option<(LogPosition, i64)>,
    round_trip_ns: Option<i64>,
}

impl Peer {
    /// Returns the part of the round trip that the fixed timeouts don't cover.
    fn get_excess_round_trip_ns(&self) -> i64 {
        (self.round_trip_ns.unwrap_or(0).min(ABSENCE_NS) - COVERED_ROUND_TRIP_NS).max(0)
    }

    /// Returns how much longer than usual an election with this peer must wait, for a request and its answer.
    fn get_election_extension_ns(&self) -> i64 {
        2 * self.get_excess_round_trip_ns()
    }
}

pub struct Replica {
    config: ReplicaConfig,
    boot: u64,
    started_ns: i64,
    /// Since when some peer has been present.
    contact_since_ns: Option<i64>,
    phase: Phase,
    /// See [`Status::is_witnessed`].
    pub is_witnessed: bool,
    /// See [`Status::has_telemetry`].
    pub has_telemetry: bool,
    node: RawNode<MemoryLog>,
    /// By replica index. This replica's own element stays empty.
    peers: Vec<Peer>,
    announced_term: u64,
    next_campaign_ns: i64,
    /// How much time the election timer has yet to skip, because of long round trips.
    election_delay_ns: i64,
    last_commit_ns: Option<i64>,
    disk: DiskMonitor,
    /// A follower with a stalled disk takes no part in Raft, which bounds the writes that wait in memory.
    is_suspended: bool,
    last_stored_number: u64,
    /// Acknowledgements, each with the number of the write that it waits for.
    unsynced_messages: VecDeque<(u64, Message)>,
    /// Confirmed reads, each as the log index that it waits for and its number.
    reads: Vec<(u64, u64)>,
    outputs: Vec<Output>,
}

fn convert_to_id(index: usize) -> u64 {
    index as u64 + 1
}

impl Replica {
    /// `boot` must be random.
    pub fn new(config: ReplicaConfig, stored: StoredLog, boot: u64, now_ns: i64) -> Self {
        let raft_config = Config {
            id: convert_to_id(config.index),
            applied: stored.applied.index,
            heartbeat_tick: 1,
            election_tick: ELECTION_TICKS.start,
            max_election_tick: ELECTION_TICKS.end,
            check_quorum: true,
            pre_vote: true,
            max_size_per_msg: MAX_MESSAGE_BYTES,
            max_inflight_msgs: MAX_IN_FLIGHT_MESSAGES,
            ..Config::default()
        };
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let is_witnessed = stored.is_witnessed;
        let node = RawNode::new(&raft_config, MemoryLog::new(stored, config.replica_count), &logger);
        Self {
            config,
            boot,
            started_ns: now_ns,
            contact_since_ns: None,
            phase: Phase::Probing,
            is_witnessed,
            has_telemetry: true,
            node: node.expect("the configuration is valid"),
            peers: vec![Peer::default(); config.replica_count],
            announced_term: 0,
            next_campaign_ns: now_ns,
            election_delay_ns: 0,
            last_commit_ns: None,
            disk: DiskMonitor::default(),
            is_suspended: false,
            last_stored_number: 0,
            unsynced_messages: VecDeque::new(),
            reads: Vec::new(),
            outputs: Vec::new(),
        }
    }

    pub fn get_term(&self) -> u64 {
        self.node.raft.term
    }

    /// Returns the leader's index, once this replica has caught up and has applied the entries of all earlier terms.
    pub fn get_leader(&self) -> Option<usize> {
        let is_current = self.phase == Phase::Member && !self.is_suspended && self.node.raft.apply_to_current_term();
        (self.node.raft.leader_id as usize).checked_sub(1).filter(|_| is_current)
    }

    /// Returns whether this leader has every commit of the earlier epochs, since none of its voters has lost an entry.
    pub fn are_voters_witnessed(&self) -> bool {
        self.is_witnessed && self.peers.iter().flat_map(|peer| peer.status).all(|(status, _)| status.is_witnessed)
    }

    /// Returns each replica's health, by index.
    pub fn list_health(&self, now_ns: i64) -> Vec<ReplicaHealth> {
        let mut statuses = self.list_statuses(now_ns);
        statuses.insert(self.config.index, Some(self.create_status(now_ns)));
        statuses.iter().map(|status| status.as_ref().map_or(ReplicaHealth::Unreachable, Status::get_health)).collect()
    }

    /// Returns the boot of each replica that is heard, by index.
    pub fn list_boots(&self, now_ns: i64) -> Vec<Option<u64>> {
        let get_boot = |(index, health): (usize, ReplicaHealth)| match index == self.config.index {
            true => Some(self.boot),
            false => self.peers[index].boot.filter(|_| health != ReplicaHealth::Unreachable),
        };
        self.list_health(now_ns).into_iter().enumerate().map(get_boot).collect()
    }

    /// Returns the boot that follows a download of the journal. The boots of one process are consecutive, which tells
    /// them from its restart.
    pub fn get_next_boot(&self) -> u64 {
        self.boot.wrapping_add(1)
    }

    /// Returns a lower bound on the monotonic time of the peer `index` at this replica's `time_ns`.
    pub fn convert_to_peer_ns(&self, index: usize, time_ns: i64) -> Option<i64> {
        self.peers[index].status.map(|(status, received_ns)| status.sent_ns + (time_ns - received_ns))
    }

    pub fn find_echo(&self, index: usize) -> Option<Echo> {
        let (status, received_ns) = self.peers[index].status?;
        status.echoed_ns.map(|sent_ns| Echo {
            sent_ns,
            round_trip_ns: received_ns - sent_ns,
            return_delay_ns: received_ns - status.sent_ns,
        })
    }

    /// Returns the time before which a peer supports no other leader.
    pub fn get_lease_end_ns(&self) -> Option<i64> {
        let get_end_ns = |peer: &Peer| {
            let (status, _) = peer.status.filter(|(status, _)| status.term == self.get_term())?;
            Some(status.echoed_ns? + LEASE_NS + peer.get_election_extension_ns() * 3 / 4)
        };
        self.peers.iter().filter_map(get_end_ns).max()
    }

    /// Returns how much longer than on a local network a request must wait for the group.
    pub fn get_timeout_extension_ns(&self, now_ns: i64) -> i64 {
        FAILOVER_ROUND_TRIP_COUNT
            * self.iter_present_peers(now_ns).map(Peer::get_excess_round_trip_ns).max().unwrap_or(0)
    }

    /// Drops `data` unless this replica leads `term`.
    pub fn propose_entry(&mut self, term: u64, data: Vec<u8>) {
        if self.is_leading() && term == self.get_term() {
            self.node.propose(Vec::new(), data).expect("a leader without a size limit or a transfer drops no proposal");
        }
    }

    /// The request is lost if there is no leader, so repeat it with a higher `number`.
    pub fn request_read(&mut self, number: u64) {
        if self.get_leader().is_some() {
            self.node.read_index([number.to_le_bytes(), self.boot.to_le_bytes()].concat());
        }
    }

    /// Lets a peer take over, if this replica leads and a peer could.
    pub fn resign_leadership(&mut self, now_ns: i64) {
        self.resign_for_successor(now_ns, |status| !status.disk.is_stalled);
    }

    /// Call it when another machine has become the peer `index`.
    pub fn forget_peer(&mut self, index: usize) {
        self.peers[index] = Peer::default();
    }

    /// Replaces the election timeout, which the library draws from an unseeded generator, by a function of the boot and the term.
    #[cfg(test)]
    pub fn seed_election_timeout(&mut self) {
        use rand::{Rng, SeedableRng};
        let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(self.boot ^ self.get_term());
        self.node.raft.set_randomized_election_timeout(random.random_range(ELECTION_TICKS));
    }

    /// Call it every [`TICK_NS`], and only once after a pause.
    pub fn handle_tick(&mut self, now_ns: i64, now_unix_ms: u64) {
        self.advance_recovery(now_ns, now_unix_ms);
        let disk = self.disk.get_status(now_ns);
        self.resign_for_successor(now_ns, |status| disk.is_worse_than(status.disk));
        self.is_suspended = disk.is_stalled && !self.is_leading();
        let log = &self.node.raft.raft_log;
        let is_synced = log.persisted == log.last_index() && !disk.is_stalled;
        let is_idle = log.committed == log.last_index() && !self.has_commit_since(now_ns - IDLE_ENTRY_INTERVAL_NS);
        if is_idle && self.config.replica_count > 1 {
            self.propose_entry(self.get_term(), Vec::new());
        }
        self.slow_election_timer(now_ns);
        let may_campaign = self.is_electable(self.get_last_position()) && is_synced && now_ns >= self.next_campaign_ns;
        if !self.is_leading() && !may_campaign {
            // A follower ignores candidates until this counter shows that its leader is silent.
            self.node.raft.election_elapsed += 1;
        } else if !self.is_leading() && self.config.replica_count == 1 {
            self.node.campaign().expect("a campaign can't fail");
        } else {
            self.node.tick();
        }
        self.iter_peers().for_each(|receiver| self.send_status(receiver, now_ns));
    }

    pub fn handle_envelope(&mut self, sender: usize, envelope: Envelope, now_ns: i64) {
        if self.peers[sender].boot != Some(envelope.sender_boot) {
            // A boot's statuses precede its appends, so this append is from an earlier boot.
            if matches!(envelope.body, Body::RaftAppend(_)) {
                return;
            }
            self.peers[sender] = Peer { boot: Some(envelope.sender_boot), ..Peer::default() };
            self.node.raft.msgs.retain(|message| message.to != convert_to_id(sender));
            self.send_status(sender, now_ns);
        }
        match envelope.body {
            _ if envelope.receiver_boot != Some(self.boot) => {}
            Body::Status(status) => self.handle_status(sender, status, now_ns),
            _ if !self.is_participating() || self.is_suspended => {}
            Body::Raft(bytes) | Body::RaftAppend(bytes) => {
                if let Ok(message) = Message::parse_from_bytes(&bytes) {
                    self.handle_raft_message(sender, message);
                }
            }
            Body::DownloadRequired { term, applied } if term == self.get_term() => {
                self.phase = Phase::Downloading;
                let (index, committed_term) = self.node.raft.raft_log.commit_info();
                let may_have_diverged = index > 0 && get_epoch(committed_term) != get_epoch(term);
                self.outputs.push(Output::Download(Download {
                    source: sender,
                    min_applied: applied,
                    may_have_diverged,
                }));
            }
            Body::DownloadRequired { .. } => {}
        }
    }

    /// Takes the result of the writes up to `number`, after which the journal has applied `applied_index`.
    pub fn handle_stored(&mut self, number: u64, applied_index: u64, now_ns: i64) {
        self.disk.finish_writes(number, now_ns);
        self.last_stored_number = number;
        self.node.on_persist_ready(number);
        self.node.advance_apply_to(applied_index);
        while let Some((_, message)) = self.unsynced_messages.pop_front_if(|(awaited, _)| *awaited <= number) {
            self.send_raft_message(&message, now_ns);
        }
    }

    pub fn take_outputs(&mut self, now_ns: i64) -> Vec<Output> {
        if self.is_participating() && self.node.has_ready() {
            self.process_ready(now_ns);
        }
        let raft = &self.node.raft;
        let applied = LogPosition { term: raft.term, index: raft.raft_log.applied };
        if matches!(self.phase, Phase::CatchingUp { required } if raft.apply_to_current_term() && applied >= required) {
            self.phase = Phase::Member;
        }
        let readable = self.reads.extract_if(.., |(index, _)| *index <= applied.index);
        self.outputs.extend(readable.map(|(_, number)| Output::Readable(number)));
        // A new leader sends a follower nothing before it has a status of its own term.
        if mem::replace(&mut self.announced_term, applied.term) != applied.term {
            self.iter_peers().for_each(|receiver| self.send_status(receiver, now_ns));
        }
        mem::take(&mut self.outputs)
    }

    fn is_leading(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    fn handle_raft_message(&mut self, sender: usize, message: Message) {
        use MessageType::{MsgReadIndex, MsgRequestPreVote, MsgRequestVote};
        let last = LogPosition { term: message.log_term, index: message.index };
        // An error means that the library ignored the message.
        let _ = match message.msg_type {
            MsgRequestPreVote | MsgRequestVote if !self.is_electable(last) => Ok(()),
            // Two pre-candidates that granted each other's crossing requests would split the vote. The one with the later
            // log, or else the lower index, repeats its own request, which the sender may have ignored during its lease.
            MsgRequestPreVote
                if self.node.raft.state == StateRole::PreCandidate
                    && message.term == self.get_term() + 1
                    && (self.get_last_position(), Reverse(self.config.index)) > (last, Reverse(sender)) =>
            {
                self.node.campaign()
            }
            // The sender ignores the response if it has a later term by then. Otherwise it and this leader are a majority
            // that had no later term when the read began, so no round of heartbeats is needed. No clock is involved.
            MsgReadIndex if self.config.replica_count <= 3 && self.is_leading() => {
                self.node.raft.read_only.option = ReadOnlyOption::LeaseBased;
                let result = self.node.step(message);
                self.node.raft.read_only.option = ReadOnlyOption::Safe;
                result
            }
            // The library would forward it, and its sender may lead by then, so that only one replica would confirm it.
            MsgReadIndex if !self.is_leading() => Ok(()),
            _ => self.node.step(message),
        };
    }

    fn iter_present_peers(&self, now_ns: i64) -> impl Iterator<Item = &Peer> {
        self.peers.iter().filter(move |peer| peer.status.is_some_and(|(_, time_ns)| now_ns - time_ns < ABSENCE_NS))
    }

    /// Takes back some ticks of the election timer, so that its timeout exceeds the round trip to the nearest peer.
    fn slow_election_timer(&mut self, now_ns: i64) {
        let extension_ns = self.iter_present_peers(now_ns).map(Peer::get_election_extension_ns).min().unwrap_or(0);
        self.election_delay_ns += TICK_NS * extension_ns / (ELECTION_TICKS.start as i64 * TICK_NS + extension_ns);
        if self.election_delay_ns >= TICK_NS {
            self.election_delay_ns -= TICK_NS;
            self.node.raft.election_elapsed = self.node.raft.election_elapsed.saturating_sub(1);
        }
    }

    fn has_commit_since(&self, time_ns: i64) -> bool {
        self.last_commit_ns > Some(time_ns)
    }

    fn resign_for_successor(&mut self, now_ns: i64, is_successor: impl Fn(&Status) -> bool) {
        let statuses = self.list_statuses(now_ns);
        let mut members = statuses.iter().flatten().filter(|status| status.phase == Phase::Member);
        if self.is_leading() && members.any(is_successor) {
            self.node.raft.become_follower(self.get_term(), INVALID_ID);
            self.next_campaign_ns = now_ns + ABSENCE_NS;
        }
    }

    fn is_participating(&self) -> bool {
        matches!(self.phase, Phase::CatchingUp { .. } | Phase::Member)
    }

    fn is_electable(&self, last: LogPosition) -> bool {
        self.phase == Phase::Member || matches!(self.phase, Phase::CatchingUp { required } if last >= required)
    }

    fn get_last_position(&self) -> LogPosition {
        self.get_position(self.node.raft.raft_log.last_index())
    }

    /// `index` is at least that of the applied entry.
    fn get_position(&self, index: u64) -> LogPosition {
        LogPosition { term: self.node.raft.raft_log.term(index).expect("compaction stops at the applied entry"), index }
    }

    fn iter_peers(&self) -> impl Iterator<Item = usize> + use<> {
        let own_index = self.config.index;
        (0..self.config.replica_count).filter(move |&index| index != own_index)
    }

    fn list_statuses(&self, now_ns: i64) -> Vec<Option<Status>> {
        let get_recent = |(status, received_ns): (Status, i64)| (now_ns - received_ns < ABSENCE_NS).then_some(status);
        self.iter_peers().map(|index| self.peers[index].status.and_then(get_recent)).collect()
    }

    fn handle_status(&mut self, sender: usize, status: Status, now_ns: i64) {
        let peer = &mut self.peers[sender];
        peer.status = Some((status, now_ns));
        let max_round_trip_ns = peer.round_trip_ns.map(|round_trip_ns| round_trip_ns + MAX_ROUND_TRIP_STEP_NS);
        peer.round_trip_ns =
            status.echoed_ns.map(|echoed_ns| now_ns - echoed_ns).into_iter().chain(max_round_trip_ns).min();
        let term = self.get_term();
        if self.is_participating() && status.term > term {
            self.node.raft.become_follower(status.term, INVALID_ID);
        }
        if !self.is_leading() || status.term != term || matches!(status.phase, Phase::Probing | Phase::Downloading) {
            return;
        }
        let positions = [status.last, status.committed];
        let Some(common) = positions.into_iter().find(|&position| self.node.store().has_position(position)) else {
            let applied = self.get_position(self.node.raft.raft_log.applied);
            return self.send_body(sender, Body::DownloadRequired { term, applied });
        };
        if self.peers[sender].admitted_term.replace(term) != Some(term) {
            // The library never lowers its record of what a follower holds, which an earlier boot may have raised.
            let mut progress = Progress::new(common.index + 1, MAX_IN_FLIGHT_MESSAGES);
            (progress.recent_active, self.peers[sender].last_append) = (true, None);
            *self.node.raft.mut_prs().get_mut(convert_to_id(sender)).expect("every peer is a voter") = progress;
            self.node.raft.msgs.retain(|message| message.to != convert_to_id(sender));
            self.node.raft.send_append(convert_to_id(sender));
        }
    }

    fn process_ready(&mut self, now_ns: i64) {
        let mut ready = self.node.ready();
        let (number, term) = (ready.number(), self.get_term());
        for message in ready.take_messages().into_iter().chain(ready.take_persisted_messages()) {
            // No boot relies on a stored vote, so an election need not wait for the disk.
            if message.msg_type == MessageType::MsgAppendResponse {
                self.unsynced_messages.push_back((number, message));
            } else {
                self.send_raft_message(&message, now_ns);
            }
        }
        for read in ready.take_read_states() {
            if let (&[number, boot], []) = read.request_ctx.as_chunks()
                && u64::from_le_bytes(boot) == self.boot
            {
                self.reads.push((read.index, u64::from_le_bytes(number)));
            }
        }
        let has_recovering_peer =
            self.list_statuses(now_ns).iter().flatten().any(|status| status.phase != Phase::Member);
        let max_bytes = self.config.retained_bytes * if has_recovering_peer { DOWNLOAD_RETENTION_FACTOR } else { 1 };
        let (entries, committed) = (ready.take_entries(), ready.take_committed_entries());
        if !committed.is_empty() {
            self.last_commit_ns = Some(now_ns);
        }
        let applied_index = self.node.raft.raft_log.applied;
        self.node.mut_store().append_entries(&entries);
        let base = self.node.mut_store().compact_entries(applied_index, max_bytes);
        let needs_disk = ready.must_sync() || !committed.is_empty() || self.last_stored_number + 1 < number;
        self.node.advance_append_async(ready);
        if needs_disk {
            self.disk.start_write(number, !entries.is_empty(), now_ns);
            self.outputs.push(Output::Store(LogWrite {
                number,
                term,
                base,
                entries,
                committed,
                is_member: self.phase == Phase::Member,
            }));
        } else {
            self.handle_stored(number, applied_index, now_ns);
        }
        // While several entries are in flight, the next append or heartbeat carries the commit index.
        let log = &self.node.raft.raft_log;
        self.node.skip_bcast_commit(log.last_index() > log.committed + 2);
    }

    fn send_raft_message(&mut self, message: &Message, now_ns: i64) {
        use MessageType::{MsgAppend, MsgHeartbeat, MsgReadIndexResp};
        let receiver = message.to as usize - 1;
        let needs_admission = matches!(message.msg_type, MsgAppend | MsgHeartbeat | MsgReadIndexResp);
        let peer = &mut self.peers[receiver];
        if needs_admission && peer.admitted_term != Some(message.term) {
            return;
        }
        if message.msg_type == MsgAppend && !message.entries.is_empty() {
            let position = LogPosition { term: message.log_term, index: message.index };
            if peer.last_append.is_some_and(|(last, repetition_ns)| last == position && now_ns < repetition_ns) {
                return;
            }
            let delay_ns = (i64::from(message.compute_size()) * REPETITION_NS_PER_BYTE).min(MAX_REPETITION_DELAY_NS);
            peer.last_append = Some((position, now_ns + delay_ns));
        }
        let bytes = message.write_to_bytes().expect("a message has no required field");
        self.send_body(
            receiver,
            if message.msg_type == MsgAppend { Body::RaftAppend(bytes) } else { Body::Raft(bytes) },
        );
    }

    fn create_status(&self, now_ns: i64) -> Status {
        let (raft, log) = (&self.node.raft, &self.node.raft.raft_log);
        // A peer that starts supports no log behind `last`, and an entry that a full disk keeps in memory reaches nobody.
        let last_index = if self.is_leading() { log.last_index() } else { log.persisted };
        let (index, term) = log.commit_info();
        let has_leader = raft.leader_id != INVALID_ID && raft.election_elapsed < ELECTION_TICKS.end;
        Status {
            is_witnessed: self.is_witnessed,
            has_telemetry: self.has_telemetry,
            phase: self.phase,
            term: self.get_term(),
            last: self.get_position(last_index),
            committed: LogPosition { term, index },
            disk: self.disk.get_status(now_ns),
            has_working_leader: has_leader && self.has_commit_since(now_ns - 2 * IDLE_ENTRY_INTERVAL_NS),
            sent_ns: now_ns,
            echoed_ns: None,
        }
    }

    fn send_status(&mut self, receiver: usize, now_ns: i64) {
        let echoed_ns = self.peers[receiver].status.map(|(status, _)| status.sent_ns);
        let status = Status { echoed_ns, ..self.create_status(now_ns) };
        self.send_body(receiver, Body::Status(status));
    }

    fn send_body(&mut self, receiver: usize, body: Body) {
        let envelope = Envelope { sender_boot: self.boot, receiver_boot: self.peers[receiver].boot, body };
        self.outputs.push(Output::Send { receiver, envelope });
    }
}
