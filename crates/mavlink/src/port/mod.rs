//! One aircraft's UDP port on one replica: its clients, their telemetry and their acknowledgements.

#![expect(deprecated, reason = "MAVSDK answers `PING`")]

pub(crate) mod codec;
pub(crate) mod framing;
mod jobs;
mod link;
mod missions;
mod modes;
mod parameters;
pub(crate) mod replies;
mod telemetry;

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use gerrow_api::AircraftDetail;
use gerrow_law::{Field, LawDescription, SignalRole};
use mavlink::MAVLinkV2MessageRaw;
use mavlink::dialects::common::{MavMessage, MavSeverity, PING_DATA};

pub use self::codec::Signing;
use self::codec::{Codec, Content, Received, Rejection};
use self::framing::Reassembler;
pub use self::jobs::{Job, JobResult};
use self::jobs::{JobQueue, Peer, Reception};
use self::link::Link;
use self::missions::Missions;
use self::modes::{find_mode, find_reported_field, list_requested_modes};
use self::replies::{Caller, OpenFrames};
use self::telemetry::{create_heartbeat, create_state_messages, create_status_text, create_ticket_message};
use crate::addressing::{COMPONENT_ID, Sender, get_system_id};
use crate::forwarding::{CommandFrame, CommandResult, FrameOrder, LeaderResponse, Reply};
use crate::ids::FrameId;
use crate::request::{CommandMessage, Request, parse_request};

const MAX_CLIENT_COUNT: usize = 16;
/// Behind one address.
const MAX_SENDER_COUNT: usize = 64;
const MAX_PING_COUNT: usize = 32;
const CLIENT_TIMEOUT: Duration = Duration::from_secs(60);

/// Which commands a port forwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommandPolicy {
    /// Frames are unsigned, and the gateway requires operator tokens.
    TelemetryOnly,
    /// Frames are unsigned, so a delayed setpoint can't be told from a new one.
    NonRepeatableOnly,
    AllCommands,
}

impl CommandPolicy {
    fn check_request(self, request: Request) -> Result<Request, Reply> {
        match (self, request) {
            (Self::NonRepeatableOnly, Request::NonRepeatable { .. }) => Ok(request),
            _ => self.check_setting().map(|()| request),
        }
    }

    fn check_setting(self) -> Result<(), Reply> {
        let reason = match self {
            Self::TelemetryOnly => "this gateway requires operator tokens, so MAVLink commands need a signing key",
            Self::NonRepeatableOnly => {
                "setpoints need a signing key, or the gateway's option --mavlink-unsigned-setpoints"
            }
            Self::AllCommands => return Ok(()),
        };
        Err(Reply::new(CommandResult::Denied, reason))
    }
}

pub struct PortSettings {
    pub aircraft: u32,
    /// The other aircraft for which this one's frames are valid: without signing, those with the same system ID.
    pub other_receivers: Vec<u32>,
    /// Random.
    pub port_id: u64,
    pub signing: Option<Signing>,
    pub policy: CommandPolicy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClientAddress {
    pub remote: SocketAddr,
    /// The address to which the client sends. Its firewall passes replies from no other.
    pub local_ip: IpAddr,
}

/// Where and when the kernel received a datagram.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub address: ClientAddress,
    /// The machine's Unix time.
    pub time: Duration,
    /// The same moment on the replicas' common clock.
    pub common_unix_ms: u64,
}

struct Client {
    address: ClientAddress,
    last_message_time: Duration,
    /// The latest sender is last.
    links: Vec<(Sender, Link)>,
    /// Clients count gaps in this number as loss, so it is not shared between them.
    sequence: u8,
}

impl Client {
    fn select_link(&mut self, sender: Sender) -> &mut Link {
        let known = self.links.extract_if(.., |(other, _)| *other == sender).next();
        self.links.drain(..self.links.len().saturating_sub(MAX_SENDER_COUNT - 1));
        &mut self.links.push_mut(known.unwrap_or_else(|| (sender, Link::default()))).1
    }
}

/// Every `now` is the machine's Unix time, which signatures use.
pub struct Port {
    aircraft: u32,
    other_receivers: Vec<u32>,
    policy: CommandPolicy,
    codec: Codec,
    reassembler: Reassembler,
    clients: Vec<Client>,
    last_frame_id: FrameId,
    open_frames: OpenFrames,
    jobs: JobQueue,
    missions: Missions,
    /// The law's telemetry with the roles `Mode` and `ActiveWaypoint`.
    mode_field: Option<Field>,
    active_waypoint_name: Option<String>,
    /// The latest that this port has sent, newest first. A client answers on all of its links, also to other ports.
    pings: VecDeque<PING_DATA>,
    reported_frame: Option<u64>,
    status_text_id: u16,
    datagrams: Vec<(ClientAddress, MAVLinkV2MessageRaw)>,
}

impl Port {
    pub fn new(PortSettings { aircraft, other_receivers, port_id, signing, policy }: PortSettings) -> Self {
        Self {
            aircraft,
            other_receivers,
            policy,
            codec: Codec::new(Sender { system_id: get_system_id(aircraft), component_id: COMPONENT_ID }, signing),
            reassembler: Reassembler::default(),
            clients: Vec::new(),
            last_frame_id: FrameId { port_id, number: 0 },
            open_frames: OpenFrames::default(),
            jobs: JobQueue::default(),
            missions: Missions::default(),
            mode_field: None,
            active_waypoint_name: None,
            pings: VecDeque::new(),
            reported_frame: None,
            status_text_id: 0,
            datagrams: Vec::new(),
        }
    }

    /// Makes the port report the mode and the active waypoint that `law` has in its telemetry.
    pub fn with_telemetry(self, law: &LawDescription) -> Self {
        let mode_field = find_reported_field(law, SignalRole::Mode).cloned();
        let active_waypoint_name = find_reported_field(law, SignalRole::ActiveWaypoint).map(|field| field.name.clone());
        Self { mode_field, active_waypoint_name, ..self }
    }

    pub fn has_clients(&self) -> bool {
        !self.clients.is_empty()
    }

    /// Passes on the datagrams that the other methods have produced.
    pub fn drain_datagrams(&mut self, mut send_datagram: impl FnMut(ClientAddress, &[u8])) {
        self.datagrams.drain(..).for_each(|(address, frame)| send_datagram(address, frame.raw_bytes()));
    }

    /// Returns the frames for the leader. [`Self::handle_response`] must get the last response to each.
    #[must_use]
    pub fn handle_datagram(
        &mut self,
        now: Duration,
        arrival: Arrival,
        datagram: &[u8],
        get_status: impl Fn() -> Option<AircraftDetail>,
    ) -> Vec<CommandFrame> {
        self.codec.set_time(now);
        let mut frames = Vec::new();
        for raw_frame in self.reassembler.add_datagram(arrival.address.remote, datagram) {
            match self.codec.decode_frame(&raw_frame) {
                Ok(received) => {
                    let is_ping_answer = matches!(&received.content, Content::Ping(ping) if ping.target_system != 0);
                    let client_index = self.register_client(now, arrival.address, is_ping_answer, &get_status);
                    frames.extend(self.handle_message(now, arrival, client_index, received));
                }
                // A client advances its timestamp to that of any signed message, so its retry is accepted.
                Err(Rejection::StaleTimestamp) => self.send_heartbeat(arrival.address, get_status()),
                Err(Rejection::Malformed | Rejection::Unauthenticated) => {}
            }
        }
        frames
    }

    /// `frame` is `None` for the response to `LeaderRequest::ListTickets`.
    pub fn handle_response(&mut self, now: Duration, frame: Option<&CommandFrame>, response: LeaderResponse) {
        self.codec.set_time(now);
        let reply = match response {
            LeaderResponse::Finished { reply, tickets } => {
                let messages = tickets.into_iter().map(|(action, ticket)| create_ticket_message(action, ticket));
                self.broadcast_messages(&messages.collect::<Vec<_>>());
                reply
            }
            LeaderResponse::StaleTimestamp(timestamp) => {
                // Another replica or an earlier boot has accepted that timestamp, so no client has learned it from this one.
                if self.codec.advance_timestamp(timestamp) {
                    let ping = self.create_ping(now);
                    self.broadcast_messages(&[ping]);
                }
                None
            }
            LeaderResponse::Pending(id) => Some(Reply::report_unknown(format!("{id} has no outcome"))),
        };
        let Some(frame) = frame else { return };
        for (caller, reply) in self.open_frames.finish_frame(frame.id.number, reply) {
            self.send_reply(caller, reply);
        }
    }

    /// Sends the position and the attitude, if the aircraft has reported new ones.
    pub fn broadcast_state(&mut self, now: Duration, status: &AircraftDetail) {
        self.codec.set_time(now);
        if std::mem::replace(&mut self.reported_frame, status.sample_frame) != status.sample_frame {
            self.broadcast_messages(&create_state_messages(status).collect::<Vec<_>>());
        }
    }

    /// Also forgets the clients that have fallen silent.
    pub fn broadcast_heartbeat(&mut self, now: Duration, status: Option<&AircraftDetail>) {
        self.codec.set_time(now);
        self.clients.retain(|client| now.abs_diff(client.last_message_time) < CLIENT_TIMEOUT);
        let heartbeat = status.and_then(|status| self.create_heartbeat(status));
        let progress = status.filter(|_| heartbeat.is_some()).and_then(|status| self.create_mission_progress(status));
        let home = status.and_then(|status| parameters::create_home_position(status.summary.setpoints.as_ref()?));
        let messages: Vec<_> =
            heartbeat.into_iter().chain(progress).chain(home).chain([self.create_ping(now)]).collect();
        self.broadcast_messages(&messages);
    }

    /// Returns the client's index.
    fn register_client(
        &mut self,
        now: Duration,
        address: ClientAddress,
        is_ping_answer: bool,
        get_status: impl Fn() -> Option<AircraftDetail>,
    ) -> usize {
        if let Some(index) = self.clients.iter().position(|client| client.address == address) {
            self.clients[index].last_message_time = now;
            return index;
        }
        self.clients.sort_by_key(|client| std::cmp::Reverse(client.last_message_time));
        self.clients.truncate(MAX_CLIENT_COUNT - 1);
        self.clients.push(Client { address, last_message_time: now, links: Vec::new(), sequence: 0 });
        self.send_heartbeat(address, get_status());
        // Above the limit, a client is evicted before its answer arrives, and would get a `PING` for each answer.
        if !is_ping_answer {
            let ping = self.create_ping(now);
            self.send_messages(address, &[ping]);
        }
        self.clients.len() - 1
    }

    fn handle_message(
        &mut self,
        now: Duration,
        arrival: Arrival,
        client_index: usize,
        Received { sender, signature_timestamp, sequence, content }: Received,
    ) -> Option<CommandFrame> {
        let link = self.clients[client_index].select_link(sender);
        let (unsigned_order, round_trip) = (link.add_sequence(sequence), link.estimate_round_trip());
        let order = signature_timestamp.map_or(unsigned_order, |timestamp| FrameOrder::Signed { timestamp });
        let message = match content {
            Content::Command(message) => message,
            Content::Setting(message) if self.is_target(&message) => {
                let peer = Peer { address: arrival.address, sender };
                let reception = Reception { order, arrival_unix_ms: arrival.common_unix_ms };
                self.handle_parameter_message(peer, reception, &message);
                self.handle_mission_message(now, peer, reception, *message);
                return None;
            }
            Content::Ping(ping) => {
                self.handle_ping(arrival, client_index, sender, ping);
                return None;
            }
            Content::Setting(_) | Content::Other => return None,
        };
        let request = self.open_request(arrival.address, sender, &message)?;
        Some(CommandFrame {
            id: self.last_frame_id,
            aircraft: self.aircraft,
            other_receivers: self.other_receivers.clone(),
            address: arrival.address.remote,
            sender,
            command: message.command,
            digest: message.compute_digest(),
            request,
            sequence,
            confirmation: message.confirmation,
            order,
            arrival_unix_ms: arrival.common_unix_ms,
            socket_delay_ns: now.saturating_sub(arrival.time).as_nanos() as i64,
            round_trip,
        })
    }

    /// Gives `message` the next frame ID, unless the leader need not get it.
    fn open_request(
        &mut self,
        address: ClientAddress,
        sender: Sender,
        message: &CommandMessage,
    ) -> Option<Result<Request, Reply>> {
        let request = parse_request(message, self.aircraft)?;
        let ticket = request.as_ref().ok().and_then(|request| request.get_ticket());
        let caller = Caller { address, sender, command: message.command, ticket };
        if let Some(modes) = list_requested_modes(message) {
            self.send_reply(caller, Reply::new(CommandResult::Accepted, ""));
            self.send_messages(address, &modes);
            return None;
        }
        let request = request.and_then(|request| self.policy.check_request(request));
        // Every call of this `MAV_CMD` gets the same result, so a surplus acknowledgement is harmless.
        if let Err(reply) = &request
            && (reply.result == Some(CommandResult::Unsupported) || self.policy == CommandPolicy::TelemetryOnly)
        {
            self.send_reply(caller, reply.clone());
            return None;
        }
        self.last_frame_id.number += 1;
        self.open_frames.add_frame(self.last_frame_id.number, caller, message.compute_digest()).then_some(request)
    }

    /// A request has no target, and its answer names the requester.
    fn handle_ping(&mut self, arrival: Arrival, client_index: usize, sender: Sender, ping: PING_DATA) {
        if (ping.target_system, ping.target_component) == (0, 0) {
            let answer = PING_DATA { target_system: sender.system_id, target_component: sender.component_id, ..ping };
            self.send_messages(arrival.address, &[MavMessage::PING(answer)]);
        } else if self.pings.iter().any(|sent| (sent.seq, sent.time_usec) == (ping.seq, ping.time_usec)) {
            let round_trip = arrival.time.saturating_sub(Duration::from_micros(ping.time_usec));
            self.clients[client_index].select_link(sender).add_round_trip(round_trip);
        }
    }

    fn create_ping(&mut self, now: Duration) -> MavMessage {
        let seq = self.pings.front().map_or(0, |last| last.seq.wrapping_add(1));
        let ping = PING_DATA { time_usec: now.as_micros() as u64, seq, ..Default::default() };
        self.pings.push_front(ping.clone());
        self.pings.truncate(MAX_PING_COUNT);
        MavMessage::PING(ping)
    }

    fn send_reply(&mut self, caller: Caller, reply: Reply) {
        self.send_text(caller.address, &reply);
        if let Some(result) = reply.result {
            self.send_frame(caller.address, |codec, sequence| codec.encode_acknowledgement(sequence, caller, result));
        }
    }

    fn send_text(&mut self, address: ClientAddress, Reply { result, text }: &Reply) {
        if !text.is_empty() {
            let severity = match result {
                Some(CommandResult::Accepted) => MavSeverity::MAV_SEVERITY_INFO,
                _ => MavSeverity::MAV_SEVERITY_WARNING,
            };
            self.status_text_id = self.status_text_id % u16::MAX + 1;
            self.send_messages(address, &create_status_text(severity, self.status_text_id, text));
        }
    }

    fn send_heartbeat(&mut self, address: ClientAddress, status: Option<AircraftDetail>) {
        let heartbeat = status.and_then(|status| self.create_heartbeat(&status));
        self.send_messages(address, heartbeat.as_slice());
    }

    fn create_heartbeat(&self, status: &AircraftDetail) -> Option<MavMessage> {
        create_heartbeat(status, find_mode(status, self.mode_field.as_ref()))
    }

    /// Returns the longest of the recent ones, or 0.
    fn estimate_round_trip(&mut self, peer: Peer) -> Duration {
        let client = self.clients.iter_mut().find(|client| client.address == peer.address);
        Duration::from_nanos(
            client.map_or(0, |client| client.select_link(peer.sender).estimate_round_trip().max_ns as u64),
        )
    }

    fn broadcast_messages(&mut self, messages: &[MavMessage]) {
        for index in 0..self.clients.len() {
            self.send_messages(self.clients[index].address, messages);
        }
    }

    fn send_messages(&mut self, address: ClientAddress, messages: &[MavMessage]) {
        for message in messages {
            self.send_frame(address, |codec, sequence| codec.encode_message(sequence, message));
        }
    }

    fn send_frame(&mut self, address: ClientAddress, encode_frame: impl FnOnce(&mut Codec, u8) -> MAVLinkV2MessageRaw) {
        let sequence = self.clients.iter_mut().find(|client| client.address == address).map_or(0, |client| {
            client.sequence = client.sequence.wrapping_add(1);
            client.sequence
        });
        self.datagrams.push((address, encode_frame(&mut self.codec, sequence)));
    }
}
