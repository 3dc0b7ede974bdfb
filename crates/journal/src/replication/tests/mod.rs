//! Three replicas under virtual time, with seeded faults.

mod health;
mod links;
mod status_relay;

use std::collections::{HashMap, HashSet, VecDeque};

use gerrow_gateway_core::MILLISECOND_NS;
use protobuf::Message as _;
use raft::eraftpb::{Message, MessageType};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

use super::connection::{AuthenticationFailure, Connection};
use super::messages::{Body, Download, Envelope, Output};
use super::recovery::{Phase, Status};
use super::replica::{Replica, TICK_NS};
use super::*;
use crate::inbox::create_inbox;
use crate::test_support::create_journal;
use crate::{LogPosition, LogWrite, StoredLog};

const STEP_NS: i64 = 5 * MILLISECOND_NS;

#[derive(Clone, Default)]
struct Disk {
    log: StoredLog,
    /// The state machine: every applied value, in order.
    values: Vec<u64>,
    /// The epoch and the lineage of the last applied identity, which follows the value in its entry.
    identity: Option<(u64, u64)>,
}

impl Disk {
    fn find_lineage(&self, term: u64) -> Option<u64> {
        self.identity.filter(|&(epoch, _)| epoch == get_epoch(term)).map(|(_, lineage)| lineage)
    }

    fn perform_write(&mut self, write: &LogWrite) {
        for entry in &write.committed {
            assert_eq!(entry.index, self.log.applied.index + 1);
            self.log.applied = LogPosition::from(entry);
            self.values.extend(entry.data.first_chunk().copied().map(u64::from_le_bytes));
            if let (&[_, lineage], []) = entry.data.as_chunks() {
                let epoch = get_epoch(entry.term);
                self.identity =
                    self.identity.filter(|identity| identity.0 == epoch).or(Some((epoch, u64::from_le_bytes(lineage))));
            }
        }
        let replaced_index = write.entries.first().map_or(u64::MAX, |entry| entry.index);
        let mut epoch = get_epoch(self.log.entries.last().map_or(self.log.base.term, |last| last.term));
        for entry_epoch in write.entries.iter().map(|entry| get_epoch(entry.term)) {
            self.log.is_witnessed &= entry_epoch <= epoch || self.identity.is_some_and(|identity| identity.0 == epoch);
            epoch = entry_epoch;
        }
        self.log.is_witnessed |= write.is_member && self.find_lineage(write.term).is_some();
        self.log.entries.retain(|entry| entry.index > write.base.index && entry.index < replaced_index);
        self.log.entries.extend_from_slice(&write.entries);
        (self.log.term, self.log.base) = (write.term, write.base);
    }
}

#[derive(Default)]
struct Host {
    replica: Option<Replica>,
    disk: Disk,
    backup: Disk,
    jobs: VecDeque<Output>,
    paused_until_ns: i64,
    /// The added duration of a synced write, and for how long the disk has been working on the first job.
    sync_delay_ns: i64,
    busy_ns: i64,
}

/// Each envelope has the earliest time of its arrival.
type Link = VecDeque<(i64, Envelope)>;

struct Simulation {
    random: Xoshiro256PlusPlus,
    now_ns: i64,
    hosts: [Host; 3],
    /// By sender and receiver: the connection of the messages, and that of the appends.
    links: [[[Link; 2]; 3]; 3],
    latency_ns: i64,
    /// The time that each byte of an append occupies its connection.
    append_ns_per_byte: i64,
    /// By sender and receiver: until when other traffic occupies the link.
    busy_until_ns: [[i64; 3]; 3],
    is_cut: [[bool; 3]; 3],
    /// For each epoch, the longest state that a replica has shown in it.
    shown: HashMap<u64, Vec<u64>>,
    /// Likewise for each lineage.
    shown_by_lineage: HashMap<u64, Vec<u64>>,
    /// The epochs that have continued an earlier one's lineage.
    witnessed_epochs: HashSet<u64>,
    /// Whether the faults stay within one lost disk at a time.
    is_lossless: bool,
    /// For each read, the number of values that had been shown at its start.
    read_lengths: Vec<usize>,
    confirmed_reads: HashSet<u64>,
    /// The fraction of the messages that is lost.
    loss_ratio: f64,
    download_count: u32,
    has_slow_disks: bool,
    is_idle: bool,
    retained_bytes: usize,
}

impl Simulation {
    fn new(seed: u64, is_lossless: bool) -> Self {
        let mut simulation = Self {
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            now_ns: 0,
            hosts: Default::default(),
            links: Default::default(),
            latency_ns: 0,
            append_ns_per_byte: 0,
            busy_until_ns: Default::default(),
            is_cut: Default::default(),
            shown: HashMap::new(),
            shown_by_lineage: HashMap::new(),
            witnessed_epochs: HashSet::new(),
            is_lossless,
            read_lengths: Vec::new(),
            confirmed_reads: HashSet::new(),
            loss_ratio: 0.01,
            download_count: 0,
            has_slow_disks: false,
            is_idle: false,
            retained_bytes: 2048,
        };
        simulation.end_faults();
        simulation
    }

    fn start_host(&mut self, index: usize) {
        let (config, host) = (
            ReplicaConfig { index, replica_count: 3, retained_bytes: self.retained_bytes, is_replacement: false },
            &mut self.hosts[index],
        );
        host.replica = Some(Replica::new(config, host.disk.log.clone(), self.random.random(), self.now_ns));
        host.jobs.clear();
    }

    fn stop_host(&mut self, index: usize, loses_disk: bool) {
        let host = &mut self.hosts[index];
        host.replica = None;
        if loses_disk {
            host.disk = if self.random.random() { host.backup.clone() } else { Disk::default() };
            host.disk.log.is_witnessed = false;
        }
    }

    fn find_leader(&self) -> Option<usize> {
        let [first, second, third] = self.hosts.each_ref().map(|host| host.replica.as_ref()?.get_leader());
        first.filter(|_| first == second && first == third)
    }

    fn end_faults(&mut self) {
        self.is_cut = Default::default();
        for index in 0..3 {
            (self.hosts[index].paused_until_ns, self.hosts[index].sync_delay_ns) = (0, 0);
            if self.hosts[index].replica.is_none() {
                self.start_host(index);
            }
        }
        let deadline_ns = self.now_ns + 10_000 * MILLISECOND_NS;
        while self.find_leader().is_none() {
            assert!(self.now_ns < deadline_ns, "the replicas did not agree on a leader");
            self.run_step();
        }
    }

    fn run_for_up_to(&mut self, max_ms: i64) {
        (0..self.random.random_range(0..=max_ms * MILLISECOND_NS / STEP_NS)).for_each(|_| self.run_step());
    }

    fn run_step(&mut self) {
        self.now_ns += STEP_NS;
        for index in 0..3 {
            if self.now_ns >= self.hosts[index].paused_until_ns && self.hosts[index].replica.is_some() {
                self.run_disk(index);
                self.run_replica(index);
            }
        }
    }

    fn run_disk(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        let is_synced = host.jobs.iter().any(|job| matches!(job, Output::Store(write) if !write.entries.is_empty()));
        if is_synced && host.busy_ns < host.sync_delay_ns {
            host.busy_ns += STEP_NS;
            return;
        }
        // The writes that waited share one fsync.
        let is_batch = host.busy_ns > 0;
        while (is_batch || self.random.random_bool(0.8))
            && let Some(job) = self.hosts[index].jobs.pop_front()
        {
            if let Output::Store(write) = job {
                let host = &mut self.hosts[index];
                host.disk.perform_write(&write);
                if is_batch && matches!(host.jobs.front(), Some(Output::Store(_))) {
                    continue;
                }
                let replica = host.replica.as_mut().unwrap();
                replica.is_witnessed = host.disk.log.is_witnessed;
                replica.handle_stored(write.number, host.disk.log.applied.index, self.now_ns);
            } else if let Output::Download(Download { source, min_applied, .. }) = job {
                if self.hosts[source].replica.is_some() && !self.is_cut[source][index] {
                    let Disk { log: StoredLog { applied, .. }, values, identity } = self.hosts[source].disk.clone();
                    let own = &mut self.hosts[index].disk;
                    if applied >= min_applied {
                        let log = StoredLog {
                            is_witnessed: false,
                            term: own.log.term.max(applied.term),
                            base: applied,
                            applied,
                            entries: Vec::new(),
                        };
                        *own = Disk { log, values, identity };
                        self.download_count += 1;
                    }
                }
                self.start_host(index);
            }
        }
        self.hosts[index].busy_ns = 0;
    }

    fn run_replica(&mut self, index: usize) {
        let (now_ns, host) = (self.now_ns, &mut self.hosts[index]);
        let replica = host.replica.as_mut().unwrap();
        for sender in 0..3 {
            for link in &mut self.links[sender][index] {
                let due_count = link.partition_point(|&(arrival_ns, _)| arrival_ns <= now_ns);
                for (_, envelope) in link.drain(..self.random.random_range(0..=due_count)) {
                    replica.handle_envelope(sender, envelope, now_ns);
                }
            }
        }
        if (now_ns + index as i64 * STEP_NS) % TICK_NS == 0 {
            replica.seed_election_timeout();
            replica.handle_tick(now_ns, (now_ns / MILLISECOND_NS) as u64);
        }
        let shown = self.shown.entry(if self.is_lossless { 0 } else { get_epoch(replica.get_term()) }).or_default();
        if replica.get_leader().is_some() {
            extend_history(shown, &host.disk.values);
            let lineage = host.disk.find_lineage(replica.get_term());
            lineage.into_iter().for_each(|lineage| {
                extend_history(self.shown_by_lineage.entry(lineage).or_default(), &host.disk.values)
            });
            if !self.is_idle && self.random.random_bool(0.2) {
                let mut words = vec![self.random.random::<u64>()];
                if lineage.is_none() && replica.get_leader() == Some(index) {
                    let continued = host.disk.identity.filter(|_| replica.are_voters_witnessed());
                    self.witnessed_epochs.extend(continued.map(|_| get_epoch(replica.get_term())));
                    words.push(continued.map_or(words[0], |(_, lineage)| lineage));
                }
                replica.propose_entry(replica.get_term(), words.into_iter().flat_map(u64::to_le_bytes).collect());
                replica.request_read(self.read_lengths.len() as u64);
                self.read_lengths.push(shown.len());
            }
        }
        for output in replica.take_outputs(now_ns) {
            match output {
                Output::Send { receiver, .. }
                    if self.is_cut[index][receiver] || self.random.random_bool(self.loss_ratio) => {}
                Output::Send { receiver, envelope } => {
                    let byte_count = if let Body::RaftAppend(bytes) = &envelope.body { bytes.len() } else { 0 };
                    let link = &mut self.links[index][receiver][usize::from(byte_count > 0)];
                    let free_ns = now_ns.max(self.busy_until_ns[index][receiver]);
                    let start_ns = link.back().map_or(0, |&(arrival_ns, _)| arrival_ns).max(free_ns + self.latency_ns);
                    link.push_back((start_ns + byte_count as i64 * self.append_ns_per_byte, envelope));
                }
                Output::Readable(number) => {
                    self.confirmed_reads.insert(number);
                    assert!(
                        !self.is_lossless || host.disk.values.len() >= self.read_lengths[number as usize],
                        "stale read"
                    );
                }
                job => host.jobs.push_back(job),
            }
        }
    }

    /// Each round restarts, pauses and partitions any hosts, and erases or restores the disks of one or of all.
    fn run_fault_rounds(&mut self) {
        for _ in 0..8 {
            let unreliable_index = self.random.random_range(0..3);
            for _ in 0..self.random.random_range(1..12) {
                let [index, other] = [(); 2].map(|()| self.random.random_range(0..3));
                match self.random.random_range(0..8) {
                    0 => self.stop_host(index, !self.is_lossless),
                    1 | 2 => self.start_host(index),
                    3 => {
                        self.hosts[index].paused_until_ns =
                            self.now_ns + self.random.random_range(0..2000) * MILLISECOND_NS
                    }
                    4 => self.hosts[index].backup = self.hosts[index].disk.clone(),
                    5 | 6 if self.has_slow_disks => {
                        self.hosts[index].sync_delay_ns = self.random.random_range(0..3000) * MILLISECOND_NS
                    }
                    _ => self.is_cut[index][other] ^= true,
                }
                self.run_for_up_to(1200);
            }
            self.end_faults();
            // The third replica lags, so that only the lost disk and one other hold the latest entries.
            self.is_cut[self.find_leader().unwrap()][self.random.random_range(0..3)] = true;
            self.run_for_up_to(400);
            self.stop_host(unreliable_index, true);
            self.start_host(unreliable_index);
            self.run_for_up_to(60);
            self.hosts[self.random.random_range(0..3)].paused_until_ns = i64::MAX;
            self.run_for_up_to(800);
            self.end_faults();
        }
        let shown_count = self.hosts.iter().map(|host| host.disk.values.len()).max().unwrap();
        (0..1000).for_each(|_| self.run_step());
        assert!(self.hosts.iter().all(|host| host.disk.values.len() > shown_count), "a replica makes no progress");
    }
}

/// Checks that the shorter of `shown` and `values` is a prefix of the other, and makes `shown` the longer.
#[track_caller]
fn extend_history(shown: &mut Vec<u64>, values: &[u64]) {
    let common_count = shown.len().min(values.len());
    assert!(shown[..common_count] == values[..common_count], "a replica shows another history");
    shown.extend_from_slice(&values[common_count..]);
}

fn run_seeds(is_lossless: bool, has_slow_disks: bool) {
    let seed_count = std::env::var("GERROW_REPLICATION_SEEDS").map_or(100, |count| count.parse().unwrap());
    let (mut download_count, mut witnessed_count) = (0, 0);
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut simulation = Simulation { has_slow_disks, ..Simulation::new(seed, is_lossless) };
        simulation.run_fault_rounds();
        download_count += simulation.download_count;
        witnessed_count += simulation.witnessed_epochs.len();
    }
    println!("{witnessed_count} epochs continued a lineage");
    assert!(download_count > 0 && witnessed_count > 0);
}

/// P2: nothing that was shown is taken back.
#[test]
fn history_survives_any_crashes_and_partitions_and_one_lost_disk() {
    run_seeds(true, false);
}

/// P2: a leader trusts the journal only within an epoch, or within a lineage that the witnesses prove.
#[test]
fn history_changes_only_with_the_epoch_when_several_disks_are_lost() {
    run_seeds(false, false);
}

#[test]
fn leader_on_an_empty_disk_rejoins_without_a_new_epoch() {
    let mut simulation = Simulation::new(1, true);
    let read_epoch = |simulation: &Simulation| get_epoch(simulation.hosts[0].replica.as_ref().unwrap().get_term());
    let epoch = read_epoch(&simulation);
    for _ in 0..10 {
        simulation.run_for_up_to(2000);
        simulation.stop_host(simulation.find_leader().unwrap(), true);
        simulation.end_faults();
    }
    assert_eq!(read_epoch(&simulation), epoch);
}

/// Stops all hosts, and leaves only host 0 with a journal, whose values it returns.
fn erase_two_disks(simulation: &mut Simulation) -> Vec<u64> {
    (0..400).for_each(|_| simulation.run_step());
    (0..3).for_each(|index| simulation.stop_host(index, false));
    (1..3).for_each(|index| simulation.hosts[index].disk = Disk::default());
    assert!(!simulation.hosts[0].disk.values.is_empty());
    simulation.hosts[0].disk.values.clone()
}

/// P2: in odd seeds the journal is a migrated one, whose position is below that of any group.
#[test]
fn two_empty_replicas_never_outvote_the_only_journal() {
    for seed in 0..100 {
        let mut simulation = Simulation::new(seed, false);
        let values = erase_two_disks(&mut simulation);
        if seed % 2 == 1 {
            let applied = LogPosition { term: 1, index: 1 };
            simulation.hosts[0].disk.log = StoredLog { term: 1, base: applied, applied, ..Default::default() };
        }
        (1..3).for_each(|index| simulation.start_host(index));
        simulation.run_for_up_to(3000);
        // The peers may learn of the journal, which is then absent again before it can win an election.
        simulation.start_host(0);
        simulation.run_for_up_to(100);
        simulation.stop_host(0, false);
        (0..1000).for_each(|_| simulation.run_step());
        for host in &simulation.hosts[1..] {
            assert_eq!(host.replica.as_ref().unwrap().list_awaited_peers(simulation.now_ns), [0], "seed {seed}");
        }
        simulation.end_faults();
        assert!(simulation.hosts.iter().all(|host| host.disk.values.starts_with(&values)), "seed {seed}");
    }
}

#[test]
fn bootstrap_applies_only_to_the_one_awaited_peer() {
    let mut simulation = Simulation::new(1, false);
    erase_two_disks(&mut simulation);
    let request_bootstrap = |simulation: &mut Simulation, absent_index| {
        (0..400).for_each(|_| simulation.run_step());
        let (now_ns, replica) = (simulation.now_ns, simulation.hosts[1].replica.as_mut().unwrap());
        replica.bootstrap_without_peer(absent_index, now_ns, (now_ns / MILLISECOND_NS) as u64)
    };
    simulation.start_host(1);
    assert!(!request_bootstrap(&mut simulation, 0));
    simulation.start_host(2);
    assert!(!request_bootstrap(&mut simulation, 2));
    assert!(request_bootstrap(&mut simulation, 0));
    assert!(!request_bootstrap(&mut simulation, 0));
    assert!(simulation.hosts[1..].iter().all(|host| host.replica.as_ref().unwrap().get_leader().is_some()));
}

#[test]
fn restarted_replica_does_not_vote_again_in_a_term_that_it_may_have_forgotten() {
    let config = ReplicaConfig { index: 0, replica_count: 3, retained_bytes: 0, is_replacement: false };
    let mut replica = Replica::new(config, StoredLog::default(), 1, 0);
    let create_envelope = |body| Envelope { sender_boot: 2, receiver_boot: Some(1), body };
    let (last, committed) = Default::default();
    let status = Status {
        has_telemetry: true,
        is_witnessed: false,
        phase: Phase::Member,
        term: 7,
        last,
        committed,
        disk: Default::default(),
        has_working_leader: false,
        sent_ns: 0,
        echoed_ns: None,
    };
    (1..3).for_each(|sender| replica.handle_envelope(sender, create_envelope(Body::Status(status)), 0));
    replica.handle_tick(0, 0);
    for (term, is_rejected) in [(7, true), (8, false)] {
        let request = Message { msg_type: MessageType::MsgRequestVote, from: 2, to: 1, term, ..Message::default() };
        replica.handle_envelope(1, create_envelope(Body::Raft(request.write_to_bytes().unwrap())), 0);
        let response = replica.take_outputs(0).into_iter().find_map(|output| match output {
            Output::Send { envelope: Envelope { body: Body::Raft(bytes), .. }, .. } => {
                Message::parse_from_bytes(&bytes).ok()
            }
            _ => None,
        });
        assert_eq!(response.unwrap().reject, is_rejected, "term {term}");
    }
}

/// Bug 1002. The driver drops each request, as a leader does whose term ends.
#[test]
fn withdrawn_request_goes_to_no_later_leader() {
    let ((_directory, writer, _), (driver, inbox)) = (create_journal(), create_inbox().unwrap());
    let early_withdrawal = Withdrawal::default();
    early_withdrawal.set_flag();
    let (group, _threads) = start_replica(Membership::default(), writer, driver).unwrap();
    let (request_sender, requests) = mpsc::channel();
    thread::spawn(move || {
        for input in inbox.queue {
            if let Input::Request { request, .. } = input {
                request.withdrawal.set_flag();
                let _ = request_sender.send(());
            }
        }
    });
    Runtime::new().unwrap().block_on(async {
        group.view.clone().wait_for(|view| view.leader.is_some()).await.unwrap();
        for (withdrawal, expected_count) in [(early_withdrawal, 0), (Withdrawal::default(), 1)] {
            let result = group.call_leader_for_client(Operation::GetRecovery { aircraft: None }, &withdrawal).await;
            assert!(matches!(result, Err(ApiError::Unavailable(_))));
            assert_eq!(requests.try_iter().count(), expected_count);
        }
    });
}

#[tokio::test]
async fn replicas_connect_only_with_the_same_key_and_group_name() {
    for (key, group_name, is_accepted) in [(1, "a", true), (2, "a", false), (1, "b", false), (1, "a\nb", false)] {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let create_membership = |own_index, key, group_name: &str| {
            let link = ReplicaLink {
                host: String::new(),
                address: listener.local_addr().unwrap(),
                api_address: listener.local_addr().unwrap(),
                key: [key; 32],
            };
            Membership {
                replicas: vec![link.into(); 3],
                own_index,
                group_name: group_name.into(),
                ..Membership::default()
            }
        };
        let (server, client) = (create_membership(0, 1, "a"), create_membership(2, key, group_name));
        let accept = async { Connection::accept_peer(&server, listener.accept().await.unwrap().0).await };
        let (accepted, connected) = tokio::join!(accept, Connection::connect_to_peer(&client, 0));
        for result in [accepted, connected] {
            assert_eq!(result.err().map(|error| error.is::<AuthenticationFailure>()), (!is_accepted).then_some(true));
        }
    }
}
