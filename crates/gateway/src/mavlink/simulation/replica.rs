//! A replica's port, as in `port.rs`, and the journal's commands, as in `commands.rs`.

use std::hash::{DefaultHasher, Hasher};

use super::*;
use crate::mavlink::calls::{CallLog, CallReference, Claim, Frame, Reception, Role, Verdict};
use crate::mavlink::link::Link;
use crate::mavlink::round_trips::Echo;
use crate::mavlink::transactions::{self, Caller, Transactions};

const COMMIT_MS: u64 = 5;
const EXECUTION_MS: u64 = 60;
const LEASE_MS: u64 = 110;

#[derive(Default)]
pub struct Replica {
    boot: u32,
    links: BTreeMap<SocketAddr, Link>,
    transactions: Transactions,
    signature_timestamp: u64,
    /// It is paused or down until this time.
    resume_ms: u64,
    is_down: bool,
    /// Until this time it receives datagrams, and its commits fail.
    partition_end_ms: u64,
    /// When it last classified a fuel cut that was sent before the latest re-arm.
    stale_cut_ms: Option<u64>,
}

#[derive(Clone, Copy)]
pub struct Task {
    number: u64,
    reception: Reception,
    request: Request,
    call_index: usize,
    is_answered: bool,
    /// A second stale fuel cut at one replica equals the retry of a blocked one, which must execute.
    is_like_retry: bool,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    Store,
    Claim(MavResult),
    Send(MavResult, u64),
}

impl std::fmt::Debug for Task {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.reception.frame.fmt(formatter)
    }
}

struct Setpoint {
    call_id: u64,
    issue_time: SystemTime,
}

#[derive(Default)]
struct Attempts {
    /// The call that executed each.
    executions: Vec<usize>,
    rearm_count: usize,
    rearm_time: Option<SystemTime>,
    /// The call that re-armed last.
    rearm_call_index: usize,
}

#[derive(Default)]
pub struct Journal {
    /// For the actions and for the setpoints.
    logs: [CallLog; 2],
    /// The executed ones, in order.
    setpoints: Vec<Setpoint>,
    /// By the client's call: the index in `setpoints` of the command that it created or joined.
    setpoint_indexes: BTreeMap<usize, usize>,
    attempts: BTreeMap<u16, Attempts>,
}

impl Journal {
    pub fn is_after_fuel_rearm(&self, frame: &Frame) -> bool {
        let attempts = self.attempts.get(&(MavCmd::MAV_CMD_USER_1 as u16));
        attempts.and_then(|attempts| attempts.rearm_time).is_some_and(|time| time < frame.arrival_time)
    }

    pub fn get_next_request(&self, command: MavCmd) -> Request {
        let Some(attempts) = self.attempts.get(&(command as u16)) else { return Request::Action(command) };
        match attempts.executions.len() > attempts.rearm_count {
            true => Request::Rearm(command, attempts.rearm_count + 1),
            false => Request::Action(command),
        }
    }
}

impl Simulation {
    pub fn inject_fault(&mut self) {
        let index = self.random.random_range(0..self.replicas.len());
        let (resume_ms, is_down) = (self.now_ms + self.random.random_range(200..2500), self.random.random_bool(0.5));
        if self.settings.is_extended && self.random.random_bool(0.3) {
            self.replicas[index].partition_end_ms = resume_ms;
            return self.add_trace(format!("replica {index} is partitioned until {resume_ms} ms"));
        }
        self.add_trace(format!("replica {index} stops until {resume_ms} ms; is_down {is_down}"));
        let replica = &mut self.replicas[index];
        if is_down {
            *replica = Replica { boot: replica.boot + 1, stale_cut_ms: replica.stale_cut_ms, ..Replica::default() };
        }
        (replica.resume_ms, replica.is_down) = (resume_ms, is_down);
    }

    pub fn set_other_setpoint(&mut self) {
        self.add_trace("another operator sets the altitude".into());
        self.journal.setpoints.push(Setpoint { call_id: 0, issue_time: create_time(self.now_ms) });
    }

    fn send_reply(&mut self, replica_index: usize, address: SocketAddr, reply: Reply) {
        if !self.is_lost() {
            let delay_ms = self.settings.delays_ms[replica_index];
            self.schedule_event(delay_ms, Event::ReceiveReply { replica_index, address, reply });
        }
    }

    pub fn send_pings(&mut self) {
        for index in 0..self.replicas.len() {
            let replica = &self.replicas[index];
            if let Some(&address) = replica.links.keys().last().filter(|_| replica.resume_ms <= self.now_ms) {
                self.send_reply(index, address, Reply::Ping { sent_ms: self.now_ms });
            }
        }
    }

    pub fn receive_datagram(&mut self, replica_index: usize, datagram: Datagram, arrival_ms: u64) {
        let Datagram { address, sequence, signature_timestamp, payload } = datagram;
        let (replica, time) = (&mut self.replicas[replica_index], create_time(arrival_ms));
        if replica.resume_ms > self.now_ms {
            if !replica.is_down {
                let delay_ms = replica.resume_ms - self.now_ms;
                self.schedule_event(delay_ms, Event::ReceiveDatagram { replica_index, datagram, arrival_ms });
            }
            return;
        }
        if signature_timestamp.is_some_and(|timestamp| timestamp <= replica.signature_timestamp) {
            return;
        }
        replica.signature_timestamp = signature_timestamp.unwrap_or(0);
        if !replica.links.contains_key(&address) {
            self.send_reply(replica_index, address, Reply::Ping { sent_ms: self.now_ms });
        }
        let replica = &mut self.replicas[replica_index];
        let link = replica.links.entry(address).or_insert_with(|| Link::new(sequence, time));
        let Payload::Command { request, confirmation, call_index } = payload else {
            if let Payload::Echo { replica_index: pinging_index, sent_ms } = payload
                && pinging_index == replica_index
            {
                let sent_unix_us =
                    create_time(sent_ms).duration_since(SystemTime::UNIX_EPOCH).unwrap().as_micros() as u64;
                link.round_trips.add_sample(Echo { receiver_id: 0, sent_unix_us }, time);
            }
            return link.add_frame(sequence, None, time);
        };
        let mut hasher = DefaultHasher::new();
        hasher.write(format!("{request:?}").as_bytes());
        let (command, digest) = (request.get_command(), hasher.finish());
        link.add_frame(sequence, Some((command, digest)), time);
        let caller = Caller { address, system_id: 255, component_id: 0, command };
        let (round_trip_time, min_round_trip_time) =
            (link.round_trips.estimate_upper_bound(), link.round_trips.estimate_lower_bound());
        let may_follow_timeout = !round_trip_time.is_zero() && link.may_follow_timeout((command, digest), time);
        let precedes_acknowledgement = replica.transactions.was_unacknowledged(caller, digest, time - round_trip_time);
        let crossing_result = replica.transactions.find_crossing_result(caller, digest, time - min_round_trip_time);
        let is_answered = match crossing_result.filter(|_| may_follow_timeout && !min_round_trip_time.is_zero()) {
            Some(ACCEPTED) => true,
            Some(_) => return,
            None => false,
        };
        let frame = Frame {
            id: self.event_count + 1,
            receiver_id: replica_index as u32,
            address,
            command,
            digest,
            sequence,
            confirmation: confirmation.unwrap_or(0),
            arrival_time: time,
            rearmed_command: if let Request::Rearm(command, _) = request { Some(command as u16) } else { None },
            signature_link_id: signature_timestamp.map(|_| 0),
            may_follow_timeout,
            missing_sequences: link.find_missing_sequences(sequence, time),
        };
        let reception = Reception {
            frame,
            is_setpoint: matches!(request, Request::Setpoint(_)),
            has_confirmation: confirmation.is_some(),
            signature_timestamp,
            issue_time: time,
            link_start_time: link.start_time,
            sequence_reset_time: link.sequence_reset_time,
            sequence_wrap_time: link.sequence_wrap_time,
            forward_wrap_time: link.forward_wrap_time,
            distant_frame_time: link.find_distant_frame_time(sequence),
            round_trip_time,
            precedes_acknowledgement,
            previous_on_link: link.find_previous_command(command, time),
            previous_fuel_cut: replica.transactions.replace_fuel_cut(caller, frame),
        };
        let (number, boot) = (replica.transactions.start_transaction(caller, digest).unwrap(), replica.boot);
        let task =
            Task { number, reception, request, call_index, is_answered, is_like_retry: false, stage: Stage::Store };
        self.schedule_event(COMMIT_MS, Event::RunTask { replica_index, boot, task: Box::new(task) });
    }

    pub fn run_task(&mut self, replica_index: usize, boot: u32, task: Task) {
        let replica = &self.replicas[replica_index];
        if replica.boot != boot {
            return;
        }
        if replica.resume_ms > self.now_ms {
            return self.schedule_event(
                replica.resume_ms - self.now_ms,
                Event::RunTask { replica_index, boot, task: Box::new(task) },
            );
        }
        if replica.partition_end_ms > self.now_ms && !matches!(task.stage, Stage::Send(..)) {
            return self.finish_task(replica_index, &task, None);
        }
        let (frame, now) = (task.reception.frame, create_time(self.now_ms));
        let log = &mut self.journal.logs[usize::from(task.reception.is_setpoint)];
        let next_stage = match task.stage {
            Stage::Store => {
                let verdict = log.add_frame(&task.reception, now);
                let reference = if let Verdict::Handle(reference) = verdict { Some(reference) } else { None };
                let is_logged = log.entries.last().is_some_and(|entry| entry.frame.id == frame.id);
                let role = reference.map(|reference| reference.role);
                let Task { call_index, .. } = task;
                self.add_trace(format!(
                    "replica {replica_index}: call {call_index}, sequence {}: {role:?}",
                    frame.sequence
                ));
                self.record_frame(call_index, &frame, is_logged);
                // Without a measurement, a retransmission that crossed its acknowledgement equals one after a lost one.
                let may_cross = self.settings.has_faults || self.settings.library == Library::Mavsdk;
                let is_retransmitted = role.is_some() && self.client.calls[call_index].transmission_count > 1;
                // With failover, MAVSDK's retransmission can overtake an acknowledgement on an unmeasured link.
                let may_be_overtaken =
                    self.settings.library == Library::Mavsdk && self.settings.routing != Routing::AllReplicas;
                if ((may_cross && is_retransmitted) || may_be_overtaken) && task.reception.round_trip_time.is_zero() {
                    self.expect_late_result();
                }
                let task = Task { is_like_retry: self.record_stale_cut(&task), ..task };
                let outcome = reference.and_then(|reference| self.start_request(&task, reference));
                let call = &mut self.client.calls[call_index];
                let is_rejected = outcome.is_some_and(|(result, _)| result == TEMPORARILY_REJECTED);
                call.history.has_rejected_frame |= is_rejected;
                if is_rejected && call.result.is_none() {
                    call.history.rejection = Some((self.now_ms, frame.sequence));
                }
                outcome.filter(|_| !task.is_answered).map(|(result, delay_ms)| (Stage::Claim(result), delay_ms))
            }
            Stage::Claim(result) => {
                let claim =
                    Claim { frame, missing_count: replica.links[&frame.address].count_missing_frames(now), result };
                let is_granted = log.claim_acknowledgement(&claim, now, Duration::from_millis(LEASE_MS));
                is_granted.then_some((Stage::Send(result, self.now_ms + LEASE_MS), COMMIT_MS))
            }
            Stage::Send(result, lease_end_ms) if lease_end_ms < self.now_ms => Some((Stage::Claim(result), 0)),
            Stage::Send(result, _) => return self.finish_task(replica_index, &task, Some(result)),
        };
        match next_stage {
            Some((stage, delay_ms)) => self.schedule_event(
                delay_ms,
                Event::RunTask { replica_index, boot, task: Box::new(Task { stage, ..task }) },
            ),
            None => self.finish_task(replica_index, &task, None),
        }
    }

    /// Returns whether the frame is an unsigned fuel cut from before the re-arm, and its replica had another within 5 s, with no
    /// superseded re-arm between the two.
    fn record_stale_cut(&mut self, task: &Task) -> bool {
        let attempts = self.journal.attempts.get(&(MavCmd::MAV_CMD_USER_1 as u16));
        let stale_cut_ms = &mut self.replicas[task.reception.frame.receiver_id as usize].stale_cut_ms;
        if let Request::Rearm(MavCmd::MAV_CMD_USER_1, rearm_count) = task.request {
            stale_cut_ms.take_if(|_| attempts.is_some_and(|attempts| rearm_count < attempts.rearm_count));
        }
        task.reception.frame.is_unmarked_fuel_cut()
            && !self.settings.is_signed
            && attempts.is_some_and(|attempts| task.call_index < attempts.rearm_call_index)
            && stale_cut_ms.replace(self.now_ms).is_some_and(|time_ms| self.now_ms < time_ms + 5000)
    }

    fn finish_task(&mut self, replica_index: usize, task: &Task, result: Option<MavResult>) {
        let reply = result.map(|result| transactions::Reply::new(result, task.call_index.to_string()));
        let transactions = &mut self.replicas[replica_index].transactions;
        for (caller, reply) in transactions.finish_transaction(task.number, reply, create_time(self.now_ms)) {
            let (command, call_index) = (caller.command, reply.text.parse().unwrap());
            let reply = Reply::Acknowledgement { command, result: reply.result.unwrap(), call_index };
            self.send_reply(replica_index, caller.address, reply);
        }
    }

    /// Returns the result, and the time until it is known.
    fn start_request(&mut self, task: &Task, reference: CallReference) -> Option<(MavResult, u64)> {
        match task.request {
            Request::Setpoint(0) => Some((MavResult::MAV_RESULT_DENIED, 0)),
            Request::Setpoint(_) => Some(self.start_setpoint(task, reference)),
            Request::Action(command) => self.start_action(task, command, reference),
            Request::Rearm(command, rearm_count) => {
                let attempts = self.journal.attempts.entry(command as u16).or_default();
                if rearm_count > attempts.rearm_count {
                    attempts.rearm_time = Some(task.reception.frame.arrival_time);
                    (attempts.rearm_count, attempts.rearm_call_index) = (rearm_count, task.call_index);
                }
                Some((ACCEPTED, COMMIT_MS))
            }
        }
    }

    fn start_setpoint(&mut self, task: &Task, reference: CallReference) -> (MavResult, u64) {
        let call_index = task.call_index;
        let Journal { setpoints, setpoint_indexes, .. } = &mut self.journal;
        match setpoints.iter().position(|setpoint| setpoint.call_id == reference.id) {
            Some(index) if index + 1 == setpoints.len() => {
                setpoint_indexes.insert(call_index, index);
                return (ACCEPTED, EXECUTION_MS);
            }
            None if reference.role != Role::Untraceable => {}
            _ => return (TEMPORARILY_REJECTED, 0),
        }
        if setpoints.iter().any(|setpoint| setpoint.issue_time > reference.issue_time) {
            return (MavResult::MAV_RESULT_FAILED, EXECUTION_MS);
        }
        let earlier_index = setpoint_indexes.insert(call_index, setpoints.len());
        setpoints.push(Setpoint { call_id: reference.id, issue_time: reference.issue_time });
        self.require_condition(
            earlier_index.is_none() || self.equals_new_request(call_index, &task.reception),
            "MAV-2: a setpoint executed again",
        );
        self.record_execution(call_index, &task.reception);
        (ACCEPTED, EXECUTION_MS)
    }

    fn start_action(&mut self, task: &Task, command: MavCmd, reference: CallReference) -> Option<(MavResult, u64)> {
        let attempts = self.journal.attempts.entry(command as u16).or_default();
        let is_stale = task.call_index < attempts.rearm_call_index;
        match attempts.rearm_time {
            Some(time) if task.reception.frame.arrival_time < time => return None,
            Some(time) if reference.issue_time < time || reference.role == Role::Untraceable => {
                return Some((TEMPORARILY_REJECTED, 0));
            }
            _ => {}
        }
        if attempts.executions.len() == attempts.rearm_count {
            attempts.executions.push(task.call_index);
            self.require_condition(
                !is_stale || task.is_like_retry || self.equals_new_request(task.call_index, &task.reception),
                &format!("MAV-1: {command:?} from before the re-arm executed"),
            );
            self.record_execution(task.call_index, &task.reception);
        }
        Some((ACCEPTED, EXECUTION_MS))
    }
}
