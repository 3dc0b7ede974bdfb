//! One aircraft's port: its clients, their commands and the acknowledgements.
//!
//! A command is acknowledged once, with its outcome. `MAV_RESULT_IN_PROGRESS` is never sent, because it crashes MAVSDK's
//! blocking calls.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use mavlink::MAVLinkV2MessageRaw;
use mavlink::dialects::common::{MavMessage, MavResult, MavSeverity};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, MissedTickBehavior};

use super::call_store::CallStore;
use super::calls::{Claim, Frame, Reception};
use super::codec::{Codec, Received, Rejection};
use super::commands::{Commander, Progress};
use super::link::Link;
use super::queue::{Job, Queue};
use super::request::{Request, SIGNATURE_REQUIRED, UNSUPPORTED, is_setpoint_command, parse_request};
use super::round_trips::create_ping;
use super::socket::{Arrival, Socket, read_common_time, receive_datagram};
use super::telemetry::{create_heartbeat, create_state_messages, create_status_text};
use super::transactions::{Caller, Reply, Transactions};
use crate::Gateway;
use crate::api::AircraftDetail;
use crate::operators::Authenticator;

const MAX_DATAGRAM_BYTES: usize = 2048;
const MAX_CLIENT_COUNT: usize = 16;
const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);
const TELEMETRY_PERIOD: Duration = Duration::from_millis(200);
const TELEMETRY_PERIODS_PER_HEARTBEAT: u64 = 5;
const LOCK_EXPECTATION: &str = "no holder of a link panics";

struct Client {
    address: SocketAddr,
    last_message_time: Instant,
    /// The tasks of its open commands read it.
    link: Arc<Mutex<Link>>,
    /// Clients count gaps in this number as loss, so it is not shared between them.
    sequence: u8,
}

/// The end of a transaction.
struct Completion {
    number: u64,
    reply: Option<Reply>,
    /// For a frame whose signature timestamp is too low: its source, and the timestamp that it had to exceed.
    replay: Option<(SocketAddr, u64)>,
}

/// Its task never waits for the journal, so that telemetry goes on and the socket's buffer stays empty.
pub struct Port {
    gateway: Gateway,
    aircraft: u32,
    replica_index: u32,
    /// Random, since a client answers on all of its links.
    ping_id: u32,
    socket: Socket,
    codec: Codec,
    /// `None` with signing.
    authenticator: Option<Arc<Authenticator>>,
    clients: Vec<Client>,
    transactions: Transactions,
    setpoint_store: CallStore,
    action_store: CallStore,
    jobs: UnboundedSender<Job>,
    completions: JoinSet<Completion>,
    reported_frame: Option<u64>,
    telemetry_count: u64,
    status_text_id: u16,
}

fn generate_id() -> u64 {
    getrandom::u64().expect("the kernel provides random numbers")
}

impl Port {
    /// Spawns the tasks that store and start the port's requests.
    pub fn new(
        commander: Commander,
        replica_index: u32,
        socket: Socket,
        codec: Codec,
        authenticator: &Arc<Authenticator>,
        is_ambiguous: bool,
    ) -> Self {
        let (gateway, aircraft) = (commander.gateway.clone(), commander.aircraft);
        let authenticator = (!codec.is_signing()).then(|| authenticator.clone());
        let (jobs, receiver) = unbounded_channel();
        tokio::spawn(Queue::new(commander, authenticator.clone(), is_ambiguous).start_jobs(receiver));
        Self {
            setpoint_store: CallStore::start_task(gateway.clone(), aircraft, "setpoints"),
            action_store: CallStore::start_task(gateway.clone(), aircraft, "actions"),
            gateway,
            aircraft,
            replica_index,
            ping_id: generate_id() as u32,
            socket,
            codec,
            authenticator,
            clients: Vec::new(),
            transactions: Transactions::default(),
            jobs,
            completions: JoinSet::new(),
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
                    self.handle_datagram(&buffer[..length], arrival);
                },
                Some(Ok(completion)) = self.completions.join_next() => self.finish_transaction(completion),
                _ = telemetry_timer.tick(), if !self.clients.is_empty() => self.send_telemetry(),
            }
        }
    }

    fn handle_datagram(&mut self, datagram: &[u8], arrival: Arrival) {
        for result in self.codec.decode_datagram(datagram) {
            match result {
                Ok(received) => {
                    let client_index = self.register_client(arrival, received.sequence);
                    self.handle_message(received, arrival, client_index);
                }
                // A client advances its timestamp to that of any signed message, so its retry is accepted.
                Err(Rejection::StaleTimestamp) => self.send_heartbeat(arrival.address),
                Err(Rejection::Malformed | Rejection::Unauthenticated) => {}
            }
        }
    }

    /// Returns the client's index.
    fn register_client(&mut self, Arrival { address, time }: Arrival, sequence: u8) -> usize {
        let last_message_time = Instant::now();
        if let Some(index) = self.clients.iter().position(|client| client.address == address) {
            self.clients[index].last_message_time = last_message_time;
            return index;
        }
        self.clients.sort_by_key(|client| std::cmp::Reverse(client.last_message_time));
        self.clients.truncate(MAX_CLIENT_COUNT - 1);
        let link = Arc::new(Mutex::new(Link::new(sequence, time)));
        self.clients.push(Client { address, last_message_time, link, sequence: 0 });
        self.send_heartbeat(address);
        self.send_messages(address, &[create_ping(self.ping_id)]);
        self.clients.len() - 1
    }

    fn handle_message(&mut self, received: Received, Arrival { address, time }: Arrival, client_index: usize) {
        let Received { system_id, component_id, signature_timestamp, signature_link_id, sequence, command, echo } =
            received;
        let shared_link = self.clients[client_index].link.clone();
        let mut link = shared_link.lock().expect(LOCK_EXPECTATION);
        if let Some(echo) = echo.filter(|echo| echo.receiver_id == self.ping_id) {
            link.round_trips.add_sample(echo, time);
        }
        let content = command.map(|message| (message.command, message.compute_digest()));
        link.add_frame(sequence, content, time);
        let Some((message, (command, digest))) = command.zip(content) else { return };
        let Some(request) = parse_request(&message, self.aircraft) else { return };
        let caller = Caller { address, system_id, component_id, command };
        // Every call of this `MAV_CMD` gets the same result, so a surplus acknowledgement is harmless.
        if request == Err(UNSUPPORTED) {
            return self.send_reply(caller, UNSUPPORTED.into());
        }
        let (round_trip_time, link_start_time) = (link.round_trips.estimate_upper_bound(), link.start_time);
        let min_round_trip_time = link.round_trips.estimate_lower_bound();
        let may_follow_timeout = !round_trip_time.is_zero() && link.may_follow_timeout((command, digest), time);
        let previous_on_link = link.find_previous_command(command, time);
        let (sequence_reset_time, sequence_wrap_time) = (link.sequence_reset_time, link.sequence_wrap_time);
        let (forward_wrap_time, distant_frame_time) = (link.forward_wrap_time, link.find_distant_frame_time(sequence));
        let missing_sequences = link.find_missing_sequences(sequence, time);
        drop(link);
        let precedes_acknowledgement = self.transactions.was_unacknowledged(caller, digest, time - round_trip_time);
        // A second acknowledgement would put the client one behind for good. If the first is lost, it retransmits.
        let crossing_result = self.transactions.find_crossing_result(caller, digest, time - min_round_trip_time);
        let is_answered = match crossing_result.filter(|_| may_follow_timeout && !min_round_trip_time.is_zero()) {
            Some(MavResult::MAV_RESULT_ACCEPTED) => true,
            Some(_) => return,
            None => false,
        };
        let Some(number) = self.transactions.start_transaction(caller, digest) else { return };
        if self.authenticator.as_ref().is_some_and(|authenticator| authenticator.requires_token()) {
            return self.finish_transaction(Completion {
                number,
                reply: Some(SIGNATURE_REQUIRED.into()),
                replay: None,
            });
        }
        let frame = Frame {
            id: generate_id(),
            receiver_id: self.replica_index,
            address,
            command,
            digest,
            sequence,
            confirmation: message.confirmation.unwrap_or(0),
            arrival_time: time,
            rearmed_command: request.ok().and_then(Request::get_rearmed_command),
            signature_link_id,
            may_follow_timeout,
            missing_sequences,
        };
        let is_setpoint = matches!(request, Ok(Request::Setpoint { .. }));
        let reception = Reception {
            frame,
            is_setpoint,
            has_confirmation: message.confirmation.is_some(),
            signature_timestamp,
            issue_time: time,
            link_start_time,
            sequence_reset_time,
            sequence_wrap_time,
            forward_wrap_time,
            distant_frame_time,
            round_trip_time,
            precedes_acknowledgement,
            previous_on_link,
            previous_fuel_cut: self.transactions.replace_fuel_cut(caller, frame),
        };
        let store = if is_setpoint_command(command) { &self.setpoint_store } else { &self.action_store };
        let (verdict, (progress, started)) = (store.add_frame(caller, reception), oneshot::channel());
        let _ = self.jobs.send(Job { caller, frame, request, read_time: Instant::now(), verdict, progress });
        let (gateway, store) = (self.gateway.clone(), store.clone());
        self.completions.spawn(async move {
            let progress = started.await.unwrap_or(Progress::Ignored);
            let replay = if let Progress::Replayed(timestamp) = progress { Some((address, timestamp)) } else { None };
            let mut reply = progress.wait_for_reply(&gateway).await.filter(|_| !is_answered);
            let is_replicated = gateway.get_group().is_replicated();
            while let Some(Reply { result, .. }) = &mut reply
                && let Some(claimed_result) = *result
            {
                let missing_count =
                    shared_link.lock().expect(LOCK_EXPECTATION).count_missing_frames(read_common_time());
                match store.claim_acknowledgement(caller, Claim { frame, missing_count, result: claimed_result }).await
                {
                    Ok(None) => reply = None,
                    // Another replica may have acknowledged a retransmission.
                    Ok(Some(lease_end)) if is_replicated && lease_end < std::time::Instant::now() => {}
                    Err(_) if is_replicated => *result = None,
                    Ok(Some(_)) | Err(_) => break,
                }
            }
            Completion { number, reply, replay }
        });
    }

    fn finish_transaction(&mut self, Completion { number, reply, replay }: Completion) {
        // Another replica or an earlier boot has accepted that timestamp, so the client could not learn it from this one.
        if let Some((address, _)) = replay.filter(|&(_, timestamp)| self.codec.advance_timestamp(timestamp)) {
            self.send_heartbeat(address);
        }
        for (caller, reply) in self.transactions.finish_transaction(number, reply, read_common_time()) {
            self.send_reply(caller, reply);
        }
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
        self.gateway.get_aircraft_detail(self.aircraft).ok()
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
            messages.push(create_ping(self.ping_id));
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
        let _ = self.socket.get_ref().send_to(encode_frame(&mut self.codec, sequence).raw_bytes(), address);
    }
}
