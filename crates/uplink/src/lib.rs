//! The gateway's side of the protocol, for one aircraft: numbers and signs commands, sends them until their outcome
//! is proven, keeps the journal and the controllers' logs complete, and restores setpoints that the surface has lost.

#![forbid(unsafe_code)]

mod acceptance;
mod chain;
mod channel_reports;
mod commit_lead;
mod deadlines;
mod envelope;
mod gaps;
mod latency;
mod monitor;
mod open_command;
mod outcomes;
mod paths;
mod phase;
mod provenance;
mod queue;
mod records;
mod recovery;
mod refill;
mod rollbacks;
mod round_trip;
mod sending;
mod sequences;
mod setpoints;
mod settings;
mod signing;
mod staging;
mod stalls;
mod verdicts;

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};

use acceptance::FrameReading;
use chain::Chain;
use commit_lead::CommitLead;

use gerrow_law::{Envelope, SettingWords};
use gerrow_record::{CommandId, Event, Process, ProcessSet, RejectionCause, Role};
use latency::{Backoff, LatencyEstimate};
use monitor::Monitor;
use open_command::OpenCommand;
use outcomes::UnresolvedCommands;
use paths::PathState;
use provenance::Provenance;
pub use records::*;
use recovery::Recovery;
use refill::Refills;
use rollbacks::Rollbacks;
use round_trip::RoundTripMeter;
use sequences::SequenceAllocator;
pub use sequences::estimate_signing_time_ns;
use setpoints::LatestSetpoints;
pub use setpoints::is_replacement;
use staging::Staging;
use stalls::StallEvidence;

pub use gerrow_protocol::command_record::{Acceptance, ChainState, ChainWrite, CommandRecord, DeadlineCause};
use gerrow_protocol::config::{NodeConfig, Tuning};
pub use gerrow_protocol::journal_id::{JournalId, JournalIdentity};
use gerrow_protocol::keys::KeyRing;
use gerrow_protocol::message::{ChainEntry, Heartbeat, Message, get_chain_index};
use gerrow_protocol::node::{Node, Outbox, TrafficClass, Wakeup};
use gerrow_protocol::wire::{Authenticated, Codec, Rejection, record_mismatch};
use gerrow_protocol::{MILLISECOND_NS, MonotonicTime};

const DISTRUST_NS: i64 = 1000 * MILLISECOND_NS;
const CLOCK_RECORD_INTERVAL_NS: i64 = 1000 * MILLISECOND_NS;
const IDLE_POLL_NS: i64 = 5000 * MILLISECOND_NS;

#[derive(Clone, Debug)]
pub struct Uplink {
    codec: Codec,
    tuning: Tuning,
    /// From the boot ID. It tells this boot's probes of inherited commands from those of earlier boots.
    probe_nonce: u64,
    time: MonotonicTime,
    started_ns: i64,
    /// The latest reading of the wall clock, and the local time of that reading.
    wall_clock: (u64, i64),
    next_clock_record_ns: i64,
    monitor: Monitor,
    round_trip: RoundTripMeter,
    binding_latency: LatencyEstimate,
    receipt_latency: LatencyEstimate,
    commit_lead: CommitLead,
    identity: JournalIdentity,
    frame_reading: Option<FrameReading>,
    last_position: u64,
    /// One for each of `Process::ACTUATORS`.
    chains: [Chain; 4],
    recovery: Recovery,
    refills: Refills,
    last_nonce: u64,
    /// The commands that may still execute, in the order of acceptance. The signed ones come first.
    queue: VecDeque<OpenCommand>,
    unresolved: UnresolvedCommands,
    /// One for each of `Process::ACTUATORS`.
    paths: [PathState; 4],
    /// For each of `Process::ACTUATORS`, the next [`OpenCommand::signed_index`].
    signed_counts: [u64; 4],
    stall: StallEvidence,
    sequences: SequenceAllocator,
    setpoints: LatestSetpoints,
    /// See [`Submission::envelope`].
    envelope: Option<(Envelope, SettingWords)>,
    rollbacks: Rollbacks,
    staging: Option<Staging>,
    distrusted_until_ns: [Option<i64>; Process::PEER_COUNT],
    mismatched_peers: ProcessSet,
}

impl Uplink {
    pub fn new(config: NodeConfig, journal: JournalSummary, now_ns: i64) -> Self {
        let chains = Process::ACTUATORS.map(|actuator| Chain::new(actuator, &journal));
        let last_sequence = chains.iter().map(Chain::get_head_sequence).max().unwrap_or_default();
        let has_waited = chains.iter().any(Chain::has_read_mark);
        let topology = config.keys.get_topology();
        let mut uplink = Self {
            monitor: Monitor::new(topology, config.boot, &config.tuning),
            codec: Codec { keys: config.keys, fingerprint: config.fingerprint },
            tuning: config.tuning,
            round_trip: RoundTripMeter::default(),
            probe_nonce: u64::from_le_bytes(config.boot.0),
            time: MonotonicTime::new(now_ns),
            started_ns: now_ns,
            wall_clock: (journal.now_unix_ms, now_ns),
            next_clock_record_ns: now_ns,
            binding_latency: LatencyEstimate::BINDING,
            receipt_latency: LatencyEstimate::RECEIPT,
            commit_lead: CommitLead::default(),
            identity: journal.identity,
            frame_reading: None,
            last_position: journal.last_position,
            recovery: Recovery::new(has_waited, config.tuning, now_ns),
            chains,
            refills: Refills::default(),
            last_nonce: u64::from_le_bytes(config.boot.0),
            queue: VecDeque::new(),
            unresolved: UnresolvedCommands::default(),
            paths: Default::default(),
            signed_counts: [0; 4],
            stall: StallEvidence::new(topology, u64::from_le_bytes(config.boot.0) ^ 1 << 63),
            sequences: SequenceAllocator::new(last_sequence, config.boot),
            setpoints: LatestSetpoints::default(),
            envelope: journal.envelope,
            rollbacks: Rollbacks::default(),
            staging: None,
            distrusted_until_ns: [None; Process::PEER_COUNT],
            mismatched_peers: ProcessSet::default(),
        };
        for record in journal.executed_setpoints.iter().chain(&journal.ranked_setpoints) {
            uplink.setpoints.observe_issue(record, journal.now_unix_ms);
            uplink.setpoints.observe_execution(record);
        }
        for record in journal.open {
            // `deadline_frame` ends it sooner, unless the aircraft stays unheard.
            let deadline_ns = now_ns + i64::from(record.ttl_ms.unwrap_or(0)) * MILLISECOND_NS;
            let mut open = OpenCommand::new(record, deadline_ns);
            open.ttl_end_ns = if open.is_rejected() || open.has_effect() { now_ns } else { deadline_ns };
            open.is_inherited = true;
            (open.is_dirty, open.provenance) = (false, Provenance::from_record(&open.record, journal.identity));
            if open.is_rejected() && open.get_sent().is_none() {
                uplink.insert_unresolved(open);
            } else {
                uplink.queue.push_back(open);
            }
        }
        for actuator in Process::ACTUATORS {
            uplink.mark_answered_commands(actuator);
            if uplink.chains[get_chain_index(actuator)].has_read_mark() {
                uplink.confirm_witnessed_commands(actuator);
            }
        }
        uplink
    }

    pub fn get_journal_id(&self) -> JournalId {
        self.identity.journal_id
    }

    /// Accepts a submission, which the next poll journals. Returns its row as it was accepted.
    pub fn submit_command(&mut self, now_ns: i64, submission: Submission) -> Result<CommandRecord, SubmitError> {
        self.time.advance_to(now_ns);
        let now_ns = self.time.get_now_ns();
        (self.wall_clock, self.envelope) = ((submission.now_unix_ms, now_ns), submission.envelope);
        if let Some(gap) = self.find_blocking_gap(&submission).filter(|_| !submission.is_new_id) {
            return Err(SubmitError::IdUnproven(gap));
        }
        if !self.has_free_slot(submission.spec.action.get_actuator()) {
            return Err(SubmitError::QueueFull);
        }
        self.update_frame_reading(now_ns);
        self.last_position = self.compute_next_position().ok_or(SubmitError::AircraftUnheard)?;
        let mut open = self.accept_record(submission.create_record(self.last_position), submission.now_unix_ms);
        let accepted = open.record.clone();
        if now_ns >= open.ttl_end_ns {
            open.reject_command(RejectionCause::ExpiredInQueue, now_ns);
        } else if self.setpoints.is_superseded(&submission) {
            open.reject_command(RejectionCause::Superseded, now_ns);
        } else if let Some(cause) = submission.rejection_cause.or(self.find_envelope_violation(&submission)) {
            open.reject_command(cause, now_ns);
        }
        self.setpoints.observe_issue(&open.record, submission.now_unix_ms);
        self.queue.push_back(open);
        Ok(accepted)
    }

    /// Asks for a command to be closed, which its execution may still forestall. Returns false if it is not open.
    pub fn cancel_command(&mut self, id: &CommandId, operator: Option<&str>) -> bool {
        let Some(open) = self.find_open(id) else { return false };
        if !std::mem::replace(&mut open.record.cancel_requested, true) {
            open.backoff = Backoff::default();
        }
        open.record.cancelled_by = open.record.cancelled_by.take().or(operator.map(str::to_owned));
        open.is_dirty = true;
        true
    }

    /// Returns whether the command `id` is open, and no forgotten boot can have given it an outcome.
    pub fn is_open_and_current(&self, id: &CommandId) -> bool {
        self.get_open(id).is_some_and(|open| self.may_sign(open))
    }

    /// Returns why each actuator that takes only generated IDs does so. No gap is left once the writes of the last call
    /// are in the journal, so the driver must look for an ID among its uncommitted writes too.
    pub fn iter_gaps(&self) -> impl Iterator<Item = Gap> {
        Process::ACTUATORS.into_iter().filter_map(|actuator| self.find_gap(actuator))
    }

    /// Returns whether the driver must call [`Self::read_journal`] and then poll again. It asks after each poll.
    pub fn needs_journal(&self) -> bool {
        !self.refills.requests.is_empty() || self.recovery.needs_journal() || self.chains.iter().any(Chain::needs_check)
    }

    /// What an error of `find_record` interrupts is tried again.
    pub fn read_journal<E>(&mut self, outbox: &mut Outbox, find_record: FindRecord<E>) -> Result<(), E> {
        self.answer_refills(outbox, find_record)?;
        self.check_imports(find_record)?;
        self.advance_recovery(outbox, find_record)
    }

    /// Returns the latest heartbeat of the current boot of `process`.
    pub fn get_heartbeat(&self, process: Process) -> Option<&Heartbeat> {
        self.monitor.get_heartbeat(process)
    }

    /// Sends a [`Message::Challenge`] or a [`Message::ObservationRequest`], which `process` answers in a heartbeat.
    pub fn send_request(&self, process: Process, request: &Message, outbox: &mut Outbox) {
        self.codec.send_message(0, [process], TrafficClass::Prompt, request, outbox);
    }

    /// Returns whether `entry` is authentic. A forged entry proves that its sender lies. Ignoring that sender for a while
    /// bounds the time that it can take from the gateway's other aircraft.
    fn verify_entry(&mut self, sender: Process, entry: &ChainEntry, now_ns: i64) -> bool {
        let distrusted_until_ns = &mut self.distrusted_until_ns[sender.get_index()];
        if *distrusted_until_ns <= Some(now_ns) && !entry.verify_origin(&self.codec.keys, sender) {
            *distrusted_until_ns = Some(now_ns + DISTRUST_NS);
        }
        *distrusted_until_ns <= Some(now_ns)
    }

    fn estimate_unix_ms(&self) -> u64 {
        let (unix_ms, read_ns) = self.wall_clock;
        unix_ms + ((self.time.get_now_ns() - read_ns) / MILLISECOND_NS) as u64
    }

    /// A reader merges the hosts' records by frame time, and on a gateway's own host nothing else shows it.
    fn record_frame_time(&mut self, now_ns: i64, outbox: &mut Outbox) {
        if now_ns >= self.next_clock_record_ns
            && let Some(frame_time_ns) = self.monitor.estimate_frame_time_ns(now_ns)
        {
            self.next_clock_record_ns = now_ns + CLOCK_RECORD_INTERVAL_NS;
            outbox.record_event(Event::Clock { frame_time_ns });
            self.update_frame_reading(now_ns);
        }
    }
}

/// Sends to each of `receivers`, where `Process::SURFACES` stands for all lanes.
fn send_message(codec: &Codec, receivers: &[Process], message: &Message, outbox: &mut Outbox) {
    let topology = codec.keys.get_topology();
    let receivers = receivers.iter().flat_map(|&receiver| topology.iter_actuator_processes(receiver));
    codec.send_message(0, receivers, TrafficClass::Prompt, message, outbox);
}

/// Covers the commands and the boot, by which a model checker recognizes a state that it has seen.
impl Hash for Uplink {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (self.probe_nonce, &self.chains, &self.recovery, &self.queue, &self.unresolved).hash(hasher);
        (&self.paths, &self.stall, &self.sequences, &self.setpoints, &self.staging).hash(hasher);
    }
}

impl Node for Uplink {
    fn replace_keys(&mut self, keys: &KeyRing) {
        self.codec.keys = keys.clone();
    }

    fn handle_datagram(&mut self, now_ns: i64, datagram: &[u8], outbox: &mut Outbox) {
        self.time.advance_to(now_ns);
        let now_ns = self.time.get_now_ns();
        let Authenticated { sender, sent_ns, message, .. } = match self.codec.open_datagram(datagram) {
            Ok(authenticated) => authenticated,
            Err(rejection) => {
                if let Rejection::Mismatch { peer, part } = rejection {
                    self.monitor.handle_mismatch(peer, part);
                }
                return record_mismatch(rejection, &mut self.mismatched_peers, outbox);
            }
        };
        match (sender.get_role(), message) {
            (role, Message::Heartbeat(heartbeat)) => {
                if let Some(echo) = heartbeat.echo.filter(|_| sender.is_actuator()) {
                    self.handle_probe_echo(echo, now_ns);
                }
                let was_running = self.monitor.is_running(sender, now_ns);
                let earlier_boot = self.get_heartbeat(sender).map(|known| known.boot);
                self.monitor.handle_heartbeat(sender, heartbeat, sent_ns, now_ns);
                let is_new_boot = self.get_heartbeat(sender).map(|known| known.boot) != earlier_boot;
                match role {
                    Role::Channel(_) if is_new_boot && earlier_boot.is_some() => {
                        self.count_channel_restart(sender, now_ns)
                    }
                    Role::Controller(index) => self.compare_heads(index, is_new_boot || !was_running, now_ns),
                    _ => {}
                }
            }
            (Role::Channel(channel), Message::Binding(binding)) => self.handle_binding(channel, &binding, now_ns),
            (Role::Sensor(_), probe @ Message::LinkProbe { .. }) => self.send_request(sender, &probe, outbox),
            (Role::Channel(_), Message::ReceiptOverdue(sequence)) => self.stall.add_report(sender, sequence),
            (Role::Channel(channel), Message::Table(message)) => self.handle_table_message(channel, message),
            (Role::Channel(_), Message::SetpointFailed(sequence)) => self.count_law_failure(sender, sequence, now_ns),
            (_, Message::Entry(entry)) => {
                if sender.is_actuator() {
                    self.note_answer(&entry);
                }
                let (sequence, entry) = (entry.get_sequence(), ChainEntry::Signed(entry));
                let is_forgotten = sequence > self.sequences.get_last_sequence();
                if (is_forgotten || self.is_awaited_verdict(&entry)) && self.verify_entry(sender, &entry, now_ns) {
                    self.sequences.observe_sequence(sequence);
                    self.handle_verdict(&entry, now_ns);
                }
            }
            (role @ (Role::Surfaces | Role::DiscreteActuator), Message::MarkReply { nonce, mark, unproven_memory }) => {
                let actuator = if role == Role::Surfaces { Process::SURFACES } else { sender };
                self.stall.add_answer(sender, nonce);
                let chain = &mut self.chains[get_chain_index(actuator)];
                if chain.handle_mark(nonce, mark, unproven_memory) {
                    if !chain.has_read_mark() {
                        self.recovery.note_progress(now_ns);
                    }
                    self.unresolved.wake_commands();
                }
            }
            (Role::Controller(_), Message::RecordsHeld(marks)) => self.handle_held_records(sender, &marks),
            (Role::Controller(index), Message::Denial(probe)) => self.handle_denial(index, probe),
            (Role::Controller(index), Message::Heads { nonce, marks }) => {
                self.recovery.handle_heads(index, nonce, marks, now_ns)
            }
            (Role::Controller(index), Message::Records(entries)) => {
                self.recovery.note_answer(index, now_ns);
                (*entries).into_iter().for_each(|entry| self.handle_fetched_entry(sender, entry, now_ns))
            }
            (Role::Controller(index), Message::RecordRequest(request)) => {
                self.refills.handle_request(index, request, now_ns)
            }
            _ => {}
        }
    }

    fn poll(&mut self, now_ns: i64, outbox: &mut Outbox) -> Wakeup {
        self.time.advance_to(now_ns);
        let now_ns = self.time.get_now_ns();
        self.record_frame_time(now_ns, outbox);
        self.clear_reported_send_frame();
        self.measure_round_trip(now_ns, outbox);
        // These requests depend on no write, so they go before the writes that would hold them.
        let request_deadlines_ns = [self.poll_challenges(now_ns, outbox), self.poll_recovery(now_ns, outbox)];
        self.store_chain_states(now_ns, outbox);
        self.restore_setpoints(now_ns, outbox);
        self.roll_back_setpoint(now_ns);
        self.update_paths(now_ns);
        self.advance_queue(now_ns, outbox);
        let read_deadline_ns = self.poll_stall_evidence(now_ns, outbox);
        if self.lower_stalled_deadlines(now_ns, outbox) {
            self.advance_queue(now_ns, outbox);
        }
        let send_deadlines_ns = [
            read_deadline_ns,
            self.poll_unresolved(now_ns, outbox),
            self.send_queue(now_ns, outbox),
            self.poll_staging(now_ns, outbox),
        ];
        self.send_new_entries(outbox);
        let deadlines_ns = request_deadlines_ns.into_iter().chain(send_deadlines_ns).flatten();
        let deadlines_ns = deadlines_ns.chain(self.poll_marks(now_ns, outbox));
        let deadline_ns = deadlines_ns.fold(now_ns + IDLE_POLL_NS, i64::min);
        Wakeup { deadline_ns: self.time.convert_deadline(deadline_ns), on_background: true }
    }
}

#[cfg(test)]
mod tests;
