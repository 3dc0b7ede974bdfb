//! One aircraft's port: its clients, their commands and the acknowledgements.
//!
//! A command is acknowledged once, with its outcome. `MAV_RESULT_IN_PROGRESS` is never sent, because it crashes MAVSDK's
//! blocking calls.

use std::net::SocketAddr;
use std::time::{Duration, SystemTime};

use mavlink::MAVLinkV2MessageRaw;
use mavlink::dialects::common::{MavMessage, MavResult, MavSeverity};
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior};

use super::addressing::check_single_receiver;
use super::backlog::Backlog;
use super::codec::{Codec, Received, Rejection};
use super::commands::{Commander, Progress};
use super::request::{Denial, Request, parse_request};
use super::socket::{Arrival, receive_datagram};
use super::telemetry::{create_heartbeat, create_state_messages, create_status_text};
use super::transactions::{Call, Caller, Disposition, Reply, Transactions};
use crate::api::{AircraftDetail, ApiError};

const MAX_DATAGRAM_BYTES: usize = 2048;
const MAX_CLIENT_COUNT: usize = 16;
const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);
const TELEMETRY_PERIOD: Duration = Duration::from_millis(200);
const TELEMETRY_PERIODS_PER_HEARTBEAT: u64 = 5;

struct Client {
    address: SocketAddr,
    last_message_time: Instant,
    /// Clients count gaps in this number as loss, so it is not shared between them.
    sequence: u8,
}

pub struct Port {
    commander: Commander,
    socket: UdpSocket,
    codec: Codec,
    /// Whether a message for this aircraft is valid for another one too.
    is_ambiguous: bool,
    clients: Vec<Client>,
    transactions: Transactions,
    backlog: Backlog,
    /// By the number of their transaction.
    replies: JoinSet<(u64, Reply)>,
    reported_frame: Option<u64>,
    telemetry_count: u64,
    status_text_id: u16,
}

impl Port {
    pub fn new(commander: Commander, socket: UdpSocket, codec: Codec, is_ambiguous: bool) -> Self {
        Self {
            commander,
            socket,
            codec,
            is_ambiguous,
            clients: Vec::new(),
            transactions: Transactions::default(),
            backlog: Backlog::default(),
            replies: JoinSet::new(),
            reported_frame: None,
            telemetry_count: 0,
            status_text_id: 0,
        }
    }

    /// With no client, no timer runs and the task waits for a datagram only.
    pub async fn serve_clients(mut self) {
        let mut buffer = [0; MAX_DATAGRAM_BYTES];
        let mut telemetry_timer = tokio::time::interval(TELEMETRY_PERIOD);
        telemetry_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                result = receive_datagram(&self.socket, &mut buffer) => if let Ok((length, arrival)) = result {
                    self.handle_datagram(&buffer[..length], arrival).await;
                },
                Some(Ok((number, reply))) = self.replies.join_next() => {
                    for (caller, reply) in self.transactions.finish_transaction(number, reply, SystemTime::now()) {
                        self.send_reply(caller, reply);
                    }
                }
                _ = telemetry_timer.tick(), if !self.clients.is_empty() => self.send_telemetry(),
            }
        }
    }

    async fn handle_datagram(&mut self, datagram: &[u8], arrival: Arrival) {
        for result in self.codec.decode_datagram(datagram) {
            match result {
                Ok(received) => {
                    self.register_client(arrival.address);
                    self.handle_message(received, arrival).await;
                }
                // A client advances its timestamp to that of any signed message, so its retry is accepted.
                Err(Rejection::StaleTimestamp) => self.send_heartbeat(arrival.address),
                Err(Rejection::Malformed | Rejection::Unauthenticated) => {}
            }
        }
    }

    fn register_client(&mut self, address: SocketAddr) {
        let last_message_time = Instant::now();
        if let Some(client) = self.clients.iter_mut().find(|client| client.address == address) {
            client.last_message_time = last_message_time;
            return;
        }
        self.clients.sort_by_key(|client| std::cmp::Reverse(client.last_message_time));
        self.clients.truncate(MAX_CLIENT_COUNT - 1);
        self.clients.push(Client { address, last_message_time, sequence: 0 });
        self.send_heartbeat(address);
    }

    async fn handle_message(&mut self, received: Received, arrival: Arrival) {
        let Received { system_id, component_id, signature_timestamp, sequence, command: Some(message) } = received
        else {
            return;
        };
        let Some(request) = parse_request(&message, self.commander.aircraft) else { return };
        let call = Call {
            caller: Caller { address: arrival.address, system_id, component_id, command: message.command },
            request: request.ok(),
            sequence,
            confirmation: message.confirmation,
            arrival_time: arrival.time,
        };
        let progress = match (self.transactions.classify_call(&call), request) {
            (Disposition::Ignore, _) => return,
            (Disposition::Answer(reply), _) => Progress::Finished(reply),
            (Disposition::Execute, Err(Denial(result, reason))) => Progress::Finished(Reply::new(result, reason)),
            (Disposition::Execute, Ok(request)) => {
                let result = self.start_request(&call, request, signature_timestamp).await;
                result.unwrap_or_else(|error| Progress::Finished(error.into()))
            }
        };
        let number = self.transactions.start_transaction(call);
        let reply = progress.wait_for_reply(self.commander.gateway.clone());
        self.replies.spawn(async move { (number, reply.await) });
    }

    async fn start_request(
        &mut self,
        call: &Call,
        request: Request,
        timestamp: Option<u64>,
    ) -> Result<Progress, ApiError> {
        let is_setpoint = matches!(request, Request::Setpoint { .. });
        if is_setpoint && !self.backlog.try_admit_setpoint(call.arrival_time, SystemTime::now()) {
            return Err(ApiError::Overloaded("setpoints arrive faster than they are stored".into()));
        }
        if self.is_ambiguous {
            check_single_receiver(&self.commander.gateway, self.commander.aircraft, call, request).await?;
        }
        self.commander.start_request(call, request, timestamp).await
    }

    fn send_reply(&mut self, caller: Caller, Reply { result, text }: Reply) {
        if !text.is_empty() {
            let severity = match result {
                Some(MavResult::MAV_RESULT_ACCEPTED) => MavSeverity::MAV_SEVERITY_INFO,
                _ => MavSeverity::MAV_SEVERITY_WARNING,
            };
            self.status_text_id = self.status_text_id % u16::MAX + 1;
            self.send_messages(caller.address, &create_status_text(severity, self.status_text_id, &text));
        }
        if let Some(result) = result {
            self.send_frame(caller.address, |codec, sequence| codec.encode_acknowledgement(sequence, caller, result));
        }
    }

    fn get_aircraft(&self) -> Option<AircraftDetail> {
        self.commander.gateway.get_aircraft_detail(self.commander.aircraft).ok()
    }

    fn send_heartbeat(&mut self, address: SocketAddr) {
        self.send_messages(address, self.get_aircraft().as_ref().and_then(create_heartbeat).as_slice());
    }

    fn send_telemetry(&mut self) {
        self.clients.retain(|client| client.last_message_time.elapsed() < CLIENT_TIMEOUT);
        let Some(aircraft) = self.get_aircraft() else { return };
        let mut messages = Vec::new();
        self.telemetry_count += 1;
        if self.telemetry_count.is_multiple_of(TELEMETRY_PERIODS_PER_HEARTBEAT) {
            messages.extend(create_heartbeat(&aircraft));
        }
        if std::mem::replace(&mut self.reported_frame, aircraft.sample_frame) != aircraft.sample_frame {
            messages.extend(create_state_messages(&aircraft));
        }
        for index in 0..self.clients.len() {
            self.send_messages(self.clients[index].address, &messages);
        }
    }

    fn send_messages(&mut self, address: SocketAddr, messages: &[MavMessage]) {
        for message in messages {
            self.send_frame(address, |codec, sequence| codec.encode_message(sequence, message));
        }
    }

    fn send_frame(&mut self, address: SocketAddr, encode_frame: impl FnOnce(&mut Codec, u8) -> MAVLinkV2MessageRaw) {
        let sequence = self.clients.iter_mut().find(|client| client.address == address).map_or(0, |client| {
            client.sequence = client.sequence.wrapping_add(1);
            client.sequence
        });
        // A failed send is datagram loss, which clients recover from by retrying.
        let _ = self.socket.try_send_to(encode_frame(&mut self.codec, sequence).raw_bytes(), address);
    }
}
