//! One aircraft's port: its clients, their commands and the acknowledgements.
//!
//! A command is acknowledged once, with its outcome. `MAV_RESULT_IN_PROGRESS` is never sent, because it crashes MAVSDK's
//! blocking calls. A command whose outcome is unknown gets no acknowledgement, because every failure result would tell
//! the operator that it did not happen.

use std::net::SocketAddr;
use std::time::Duration;

use gerrow_protocol::uplink::{AircraftMode, DEFAULT_TTL_MS, MAX_OPEN_COMMANDS};
use gerrow_record::{CommandAction, CommandId, CommandState};
use mavlink::dialects::common::{COMMAND_ACK_DATA, MavCmd, MavMessage, MavResult, MavSeverity};
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior};

use super::attempts::AttemptFile;
use super::codec::{Codec, Received, Rejection};
use super::request::{Denial, Request, parse_request};
use super::telemetry::{compute_coordinates, create_heartbeat, create_state_messages, create_status_text};
use crate::Gateway;
use crate::api::{ApiError, Command, CommandRequest};
use crate::operators::{Operator, Rights};

const MAX_DATAGRAM_BYTES: usize = 2048;
const MAX_CLIENT_COUNT: usize = 16;
const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);
const TELEMETRY_PERIOD: Duration = Duration::from_millis(200);
const TELEMETRY_PERIODS_PER_HEARTBEAT: u64 = 5;
/// The time to live, and time for the proof of an expiry to arrive.
const OUTCOME_TIMEOUT: Duration = Duration::from_millis(DEFAULT_TTL_MS as u64 + 5_000);

struct Client {
    address: SocketAddr,
    last_message_time: Instant,
    /// Clients count gaps in this number as loss, so it is not shared between them.
    sequence: u8,
}

/// What an acknowledgement must name to reach the call that waits for it.
#[derive(Clone, Copy, PartialEq)]
struct Caller {
    address: SocketAddr,
    system_id: u8,
    component_id: u8,
    command: MavCmd,
}

/// A request that waits for its command's outcome.
#[derive(Clone, PartialEq)]
struct PendingRequest {
    caller: Caller,
    request: Request,
    id: CommandId,
}

pub struct Port {
    gateway: Gateway,
    aircraft: u32,
    socket: UdpSocket,
    codec: Codec,
    attempts: AttemptFile,
    start_time: Instant,
    clients: Vec<Client>,
    /// Oldest first.
    pending_requests: Vec<PendingRequest>,
    outcomes: JoinSet<(PendingRequest, Result<Command, ApiError>)>,
    reported_frame: Option<u64>,
    telemetry_count: u64,
    status_text_id: u16,
}

impl Port {
    pub fn new(gateway: Gateway, aircraft: u32, socket: UdpSocket, codec: Codec, attempts: AttemptFile) -> Self {
        Self {
            gateway,
            aircraft,
            socket,
            codec,
            attempts,
            start_time: Instant::now(),
            clients: Vec::new(),
            pending_requests: Vec::new(),
            outcomes: JoinSet::new(),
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
                result = self.socket.recv_from(&mut buffer) => if let Ok((length, address)) = result {
                    self.handle_datagram(&buffer[..length], address).await;
                },
                Some(Ok((pending, outcome))) = self.outcomes.join_next() => {
                    self.pending_requests.retain(|other| *other != pending);
                    self.report_outcome(pending.caller, outcome);
                }
                _ = telemetry_timer.tick(), if !self.clients.is_empty() => self.send_telemetry(),
            }
        }
    }

    async fn handle_datagram(&mut self, datagram: &[u8], address: SocketAddr) {
        for result in self.codec.decode_datagram(datagram) {
            match result {
                Ok(received) => {
                    self.register_client(address);
                    self.handle_message(received, address).await;
                }
                // A client advances its timestamp to that of any signed message, so its retry is accepted.
                Err(Rejection::StaleTimestamp) => self.send_heartbeat(address),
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

    async fn handle_message(&mut self, received: Received, address: SocketAddr) {
        let get_coordinates = || compute_coordinates(&self.gateway.get_aircraft_detail(self.aircraft).ok()?);
        let Some((command, request)) = parse_request(&received.message, get_coordinates) else { return };
        let caller = Caller { address, system_id: received.system_id, component_id: received.component_id, command };
        match request {
            Ok(request) => {
                if let Err(error) = self.handle_request(caller, request, received.signature_timestamp).await {
                    self.report_outcome(caller, Err(error));
                }
            }
            Err(Denial(result, reason)) => self.send_reply(caller, Some(result), reason),
        }
    }

    async fn handle_request(
        &mut self,
        caller: Caller,
        request: Request,
        timestamp: Option<u64>,
    ) -> Result<(), ApiError> {
        if let Some(timestamp) = timestamp {
            self.attempts.store_signature_timestamp(timestamp).await?;
        }
        // Only the caller's latest request can be retried: the third of the setpoints A, B, A is a new command.
        let latest = self.pending_requests.iter().rfind(|pending| pending.caller == caller);
        if latest.is_some_and(|pending| pending.request == request) {
            return Ok(());
        }
        // With no acknowledgement the client retries; a refusal could be false for a repeat of an executed command.
        if self.pending_requests.len() >= MAX_OPEN_COMMANDS {
            return Err(ApiError::Unavailable(format!("{MAX_OPEN_COMMANDS} requests are pending")));
        }
        let id = match request {
            Request::Setpoint { action, value } => {
                let nonce = getrandom::u64().map_err(|error| ApiError::Unavailable(error.to_string()))?;
                let id = format!("mavlink-{}-{action}-{nonce:016x}", self.aircraft).parse()?;
                self.submit_command(caller, &id, action, Some(value)).await?;
                id
            }
            Request::NonRepeatable { action_index } => {
                let attempt = self.attempts.find_attempt(&self.gateway, action_index).await?;
                if attempt.command.is_some() {
                    let (action_number, next_number) = (action_index + 1, attempt.number + 1);
                    let text = format!("retry; to re-arm: MAV_CMD_USER_2 {action_number} {next_number}");
                    self.send_reply(caller, None, &text);
                } else {
                    self.submit_command(caller, &attempt.id, CommandAction::NON_REPEATABLE[action_index], None).await?;
                }
                attempt.id
            }
            Request::Rearm { action_index, attempt_number } => {
                return self.rearm_action(caller, action_index, attempt_number).await;
            }
        };
        let pending = PendingRequest { caller, request, id };
        self.pending_requests.push(pending.clone());
        let gateway = self.gateway.clone();
        self.outcomes.spawn(async move {
            let outcome = gateway.wait_for_outcome(&pending.id, OUTCOME_TIMEOUT).await;
            (pending, outcome)
        });
        Ok(())
    }

    async fn submit_command(
        &self,
        caller: Caller,
        id: &CommandId,
        action: CommandAction,
        value: Option<f32>,
    ) -> Result<Command, ApiError> {
        let request = CommandRequest { id: id.to_string(), action: action.to_string(), value, ..Default::default() };
        let name = format!("mavlink:{}/{}@{}", caller.system_id, caller.component_id, caller.address.ip());
        self.gateway.submit_command(self.aircraft, &request, &Operator { name, rights: Rights::Hazardous }).await
    }

    /// The request names the attempt that it arms, so a duplicate of it never arms a further one.
    async fn rearm_action(&mut self, caller: Caller, action_index: usize, number: u32) -> Result<(), ApiError> {
        let attempt = self.attempts.find_attempt(&self.gateway, action_index).await?;
        let next_number = attempt.number + u32::from(attempt.command.is_some());
        if number != next_number {
            return Err(ApiError::Invalid(format!("attempt number is {number}; expected {next_number}")));
        }
        if attempt.command.is_some_and(|command| !command.has_outcome()) {
            return Err(ApiError::Overloaded(format!("{} is still in flight", attempt.id)));
        }
        self.attempts.store_attempt_number(action_index, number).await?;
        let text = format!("{} attempt {number} is armed", CommandAction::NON_REPEATABLE[action_index]);
        self.send_reply(caller, Some(MavResult::MAV_RESULT_ACCEPTED), &text);
        Ok(())
    }

    fn report_outcome(&mut self, caller: Caller, outcome: Result<Command, ApiError>) {
        let (result, text) = match outcome {
            Ok(Command { id, state, reason, .. }) => {
                let (result, state_name) = match state {
                    CommandState::Executed => (Some(MavResult::MAV_RESULT_ACCEPTED), "executed"),
                    CommandState::Refused => (Some(MavResult::MAV_RESULT_FAILED), "refused"),
                    CommandState::Lost => (Some(MavResult::MAV_RESULT_FAILED), "lost"),
                    CommandState::Failed => (Some(MavResult::MAV_RESULT_FAILED), "failed"),
                    _ => (None, "unknown"),
                };
                (result, format!("{id} {state_name}{}", reason.map(|reason| format!(": {reason}")).unwrap_or_default()))
            }
            Err(ApiError::Unavailable(reason)) => (None, format!("unknown: {reason}")),
            Err(ApiError::Invalid(reason)) => (Some(MavResult::MAV_RESULT_DENIED), reason),
            Err(ApiError::Overloaded(reason)) => (Some(MavResult::MAV_RESULT_TEMPORARILY_REJECTED), reason),
            Err(error) => (Some(MavResult::MAV_RESULT_FAILED), error.to_string()),
        };
        self.send_reply(caller, result, &text);
    }

    fn send_reply(&mut self, caller: Caller, result: Option<MavResult>, text: &str) {
        let severity = match result {
            Some(MavResult::MAV_RESULT_ACCEPTED) => MavSeverity::MAV_SEVERITY_INFO,
            _ => MavSeverity::MAV_SEVERITY_WARNING,
        };
        self.status_text_id = self.status_text_id % u16::MAX + 1;
        let mut messages =
            if text.is_empty() { Vec::new() } else { create_status_text(severity, self.status_text_id, text) };
        messages.extend(result.map(|result| {
            MavMessage::COMMAND_ACK(COMMAND_ACK_DATA {
                command: caller.command,
                result,
                target_system: caller.system_id,
                target_component: caller.component_id,
                ..Default::default()
            })
        }));
        self.send_messages(caller.address, &messages);
    }

    fn send_heartbeat(&mut self, address: SocketAddr) {
        let heartbeat = self.gateway.get_aircraft_detail(self.aircraft).ok().as_ref().and_then(create_heartbeat);
        self.send_messages(address, heartbeat.as_slice());
    }

    fn send_telemetry(&mut self) {
        self.clients.retain(|client| client.last_message_time.elapsed() < CLIENT_TIMEOUT);
        let Ok(aircraft) = self.gateway.get_aircraft_detail(self.aircraft) else { return };
        let mut messages = Vec::new();
        self.telemetry_count += 1;
        if self.telemetry_count.is_multiple_of(TELEMETRY_PERIODS_PER_HEARTBEAT) {
            messages.extend(create_heartbeat(&aircraft));
        }
        // An old sample is not sent again under a new time.
        if std::mem::replace(&mut self.reported_frame, aircraft.applied_frame) != aircraft.applied_frame
            && aircraft.summary.mode == AircraftMode::Flying
        {
            messages.extend(create_state_messages(&aircraft, self.start_time.elapsed().as_millis() as u32));
        }
        for index in 0..self.clients.len() {
            self.send_messages(self.clients[index].address, &messages);
        }
    }

    fn send_messages(&mut self, address: SocketAddr, messages: &[MavMessage]) {
        let mut client = self.clients.iter_mut().find(|client| client.address == address);
        for message in messages {
            let sequence = client.as_mut().map_or(0, |client| {
                client.sequence = client.sequence.wrapping_add(1);
                client.sequence
            });
            // A failed send is datagram loss, which clients recover from by retrying.
            let _ = self.socket.try_send_to(self.codec.encode_message(sequence, message).raw_bytes(), address);
        }
    }
}
