//! The client: one call at a time, by a program that restarts with sequence number 0.

use super::*;

/// A stale request is rejected until 5 s after the result of its equal call, which a slow link can deliver 2 s late.
const MAX_RETRY_DURATION_MS: u64 = 7500;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Library {
    /// pymavlink, which counts `confirmation` and waits for longer than a round trip.
    CommandLong,
    /// The same with `COMMAND_INT`, which has no `confirmation`.
    CommandInt,
    /// Four unmarked transmissions, 0.5 s apart. It answers pings.
    Mavsdk,
    /// pymavlink without retransmissions.
    SingleFrame,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Routing {
    AllReplicas,
    /// Each call starts at replica 0, and each retransmission goes to the next replica.
    Failover,
    /// The same, starting at a random replica.
    RandomReplica,
}

pub struct Call {
    pub run_index: u16,
    pub history: checks::CallHistory,
    pub request: Request,
    pub start_ms: u64,
    pub result: Option<MavResult>,
    is_open: bool,
    pub has_own_result: bool,
    pub transmission_count: u8,
}

#[derive(Default)]
pub struct Client {
    pub calls: Vec<Call>,
    run_index: u16,
    /// The destination, unless the routing is `AllReplicas`.
    replica_index: usize,
    sequence: u8,
    signature_timestamp: u64,
    /// The start of the first call of the current request, and the number of its rejections.
    retries: Option<(u64, usize)>,
    /// Until this time, a timeout may have left a result to a later call (journal/bug-126-mavlink-slow-link.md).
    late_result_end_ms: u64,
}

impl Simulation {
    fn get_address(&self, replica_index: usize) -> SocketAddr {
        let port = if self.settings.has_fixed_port { 1 } else { self.client.run_index };
        let socket_index = if self.settings.has_single_socket { 0 } else { replica_index as u8 };
        ([127, 0, 0, 1 + socket_index], port).into()
    }

    fn choose_extra_delay(&mut self, payload: Payload) -> u64 {
        if !self.settings.is_extended {
            return 0;
        }
        if !self.random.random_bool(self.settings.reorder_rate) {
            return if matches!(payload, Payload::Command { .. }) { self.random.random_range(0..4) } else { 0 };
        }
        if let Payload::Command { call_index, .. } = payload {
            self.client.calls[call_index].history.is_reordered = true;
        }
        self.random.random_range(0..MAX_EXTRA_DELAY_MS)
    }

    fn send_payload(&mut self, payload: Payload) {
        let sequence = self.client.sequence;
        self.client.sequence = sequence.wrapping_add(1);
        self.client.signature_timestamp += 1;
        let signature_timestamp = self.settings.is_signed.then_some(self.client.signature_timestamp);
        for replica_index in 0..self.replicas.len() {
            if self.settings.routing != Routing::AllReplicas && replica_index != self.client.replica_index {
                continue;
            }
            let datagram =
                Datagram { address: self.get_address(replica_index), sequence, signature_timestamp, payload };
            let duplicate_delay_ms =
                self.random.random_bool(self.settings.duplication_rate).then(|| self.random.random_range(0..30));
            for extra_delay_ms in [0].into_iter().chain(duplicate_delay_ms) {
                let delay_ms =
                    self.settings.delays_ms[replica_index] + extra_delay_ms + self.choose_extra_delay(payload);
                if !self.is_lost() {
                    let arrival_ms = self.now_ms + delay_ms;
                    self.schedule_event(delay_ms, Event::ReceiveDatagram { replica_index, datagram, arrival_ms });
                }
            }
        }
    }

    pub fn send_heartbeat(&mut self) {
        if self.settings.has_heartbeats && self.settings.library != Library::SingleFrame {
            self.send_payload(Payload::Heartbeat);
        }
    }

    fn choose_request(&mut self) -> Request {
        let command = *[MavCmd::MAV_CMD_DO_GRIPPER, MavCmd::MAV_CMD_USER_1].choose(&mut self.random).unwrap();
        match self.random.random_range(0..4) {
            0 | 1 => Request::Setpoint(self.random.random_range(0..4)),
            _ => self.journal.get_next_request(command),
        }
    }

    pub fn start_call(&mut self) {
        let is_first_call = self.client.calls.is_empty();
        if is_first_call || self.random.random_bool(self.settings.restart_rate) {
            (self.client.run_index, self.client.sequence) = (self.client.run_index + 1, 0);
            self.add_trace("the program starts".into());
            let heartbeat_count = if self.settings.is_extended { self.random.random_range(1..6) } else { 1 };
            (0..heartbeat_count).for_each(|_| self.send_heartbeat());
            if self.settings.library == Library::Mavsdk {
                // It calls only after it has heard the aircraft.
                let delay_ms = 2 * self.settings.delays_ms.iter().min().unwrap() + 10;
                let request = self.get_request();
                self.add_call(request);
                let call_index = self.client.calls.len() - 1;
                return self.schedule_event(delay_ms, Event::ExpireTransmission { call_index });
            }
        }
        let request = self.get_request();
        self.add_call(request);
        self.expire_transmission(self.client.calls.len() - 1);
    }

    fn get_request(&mut self) -> Request {
        match self.client.retries {
            Some(_) => self.client.calls.last().unwrap().request,
            None => self.choose_request(),
        }
    }

    fn add_call(&mut self, request: Request) {
        let call = Call {
            run_index: self.client.run_index,
            history: checks::CallHistory::default(),
            request,
            start_ms: self.now_ms,
            result: None,
            is_open: true,
            has_own_result: false,
            transmission_count: 0,
        };
        self.client.calls.push(call);
    }

    /// Sends the call's next transmission, or ends it after the last.
    pub fn expire_transmission(&mut self, call_index: usize) {
        let round_trip_ms = 2 * self.settings.delays_ms.iter().max().unwrap();
        let (max_count, timeout_ms) = match self.settings.library {
            Library::CommandLong => (4, round_trip_ms + 500),
            // Its transmissions are recognized for 5 s after the first result.
            Library::CommandInt => ((1 + 2500 / (round_trip_ms + 500)).min(4) as u8, round_trip_ms + 500),
            Library::Mavsdk => (4, 500),
            Library::SingleFrame => (1, round_trip_ms + 500),
        };
        let call = &mut self.client.calls[call_index];
        if !call.is_open {
            return;
        }
        if call.transmission_count == max_count {
            return self.finish_call(None);
        }
        let confirmation = match self.settings.library {
            Library::CommandLong | Library::SingleFrame => Some(call.transmission_count),
            Library::CommandInt => None,
            Library::Mavsdk => Some(0),
        };
        call.transmission_count += 1;
        let request = call.request;
        self.client.replica_index = match (call.transmission_count, self.settings.routing) {
            (1, Routing::RandomReplica) => self.random.random_range(0..self.replicas.len()),
            (1, _) => 0,
            _ => (self.client.replica_index + 1) % self.replicas.len(),
        };
        call.history.sequences.push(self.client.sequence);
        self.add_trace(format!("call {call_index} sends {request:?} with sequence {}", self.client.sequence));
        self.send_payload(Payload::Command { request, confirmation, call_index });
        self.schedule_event(timeout_ms, Event::ExpireTransmission { call_index });
    }

    pub fn receive_reply(&mut self, replica_index: usize, address: SocketAddr, reply: Reply) {
        if address != self.get_address(replica_index) {
            return;
        }
        match reply {
            Reply::Ping { sent_ms } if self.settings.library == Library::Mavsdk => {
                self.send_payload(Payload::Echo { replica_index, sent_ms })
            }
            Reply::Ping { .. } => {}
            Reply::Acknowledgement { command, result, call_index } => {
                self.add_trace(format!("{result:?} of call {call_index} arrives from replica {replica_index}"));
                let (answered, current) = (&self.client.calls[call_index], self.client.calls.last().unwrap());
                if !current.is_open || current.transmission_count == 0 || current.request.get_command() != command {
                    return;
                }
                if !std::ptr::eq(answered, current) {
                    let is_late = !answered.has_own_result || self.now_ms < self.client.late_result_end_ms;
                    let is_equal = (answered.request, answered.result) == (current.request, Some(result));
                    // A fuel cut in doubt is rejected even if it may be a copy, so that its retry executes.
                    let is_rejected_cut = command == MavCmd::MAV_CMD_USER_1 as u16 && !self.settings.is_signed;
                    self.require_condition(
                        is_late || is_equal || is_rejected_cut || answered.history.is_reordered,
                        "MAV-2: a call took a surplus acknowledgement",
                    );
                    self.expect_late_result();
                }
                self.client.calls[call_index].has_own_result |= call_index + 1 == self.client.calls.len();
                self.finish_call(Some(result));
            }
        }
    }

    pub fn expect_late_result(&mut self) {
        self.client.late_result_end_ms = self.now_ms + 2 * self.settings.delays_ms.iter().max().unwrap() + 3000;
    }

    fn finish_call(&mut self, result: Option<MavResult>) {
        let call = self.client.calls.last_mut().unwrap();
        (call.is_open, call.result) = (false, result);
        let (request, start_ms) = (call.request, call.start_ms);
        self.add_trace(format!("call {} ends with {result:?}", self.client.calls.len() - 1));
        let needs_retry = result.is_none_or(|result| result == TEMPORARILY_REJECTED);
        let (first_start_ms, retry_count) = self.client.retries.unwrap_or((start_ms, 0));
        let is_abandoned = self.settings.is_extended && self.random.random_bool(0.1);
        self.client.retries = (needs_retry && !is_abandoned).then_some((first_start_ms, retry_count + 1));
        self.check_rejection(self.client.calls.len() - 1);
        if needs_retry {
            self.check_progress(retry_count);
        }
        let Settings { library, loss_rate, restart_rate, has_faults, ref delays_ms, .. } = self.settings;
        let round_trip_ms = 2 * delays_ms.iter().min().unwrap();
        let is_answerable = loss_rate == 0.0 && !has_faults && (library != Library::Mavsdk || round_trip_ms < 1000);
        if needs_retry && is_answerable && !self.settings.is_extended {
            self.require_condition(start_ms < first_start_ms + MAX_RETRY_DURATION_MS, "a retry never succeeds");
            // The frames of a next run on several links or on a fixed port can equal copies or duplicates.
            let may_equal_copy = restart_rate > 0.0 && (delays_ms.len() > 1 || self.settings.has_fixed_port);
            // On a slow link, MAVSDK's equal call continues the retransmissions of the previous one.
            let is_equal = self.client.calls.iter().rev().skip(1).take(3).any(|call| call.request == request);
            let may_equal_retransmission = library == Library::Mavsdk && round_trip_ms > 400 && is_equal;
            let is_answered = result.is_some() || may_equal_copy || may_equal_retransmission;
            self.require_condition(is_answered, "MAV-2: a call got no acknowledgement");
            let may_equal_duplicate =
                self.settings.has_fixed_port && restart_rate > 0.0 && start_ms < first_start_ms + 400;
            let is_blocked_cut = request == Request::Action(MavCmd::MAV_CMD_USER_1)
                && self.journal.get_next_request(MavCmd::MAV_CMD_USER_1) == request;
            self.require_condition(
                !is_blocked_cut || retry_count == 0 || may_equal_duplicate,
                "a fuel cut and its retry were both blocked",
            );
        }
        // No program starts within the 30 ms by which a link reorders frames.
        let delay_ms = *[35, 35, 100, 500, 2000].choose(&mut self.random).unwrap();
        let is_idle = self.settings.is_extended && self.random.random_bool(0.03);
        self.schedule_event(if is_idle { 6000 } else { delay_ms }, Event::StartCall);
    }
}
