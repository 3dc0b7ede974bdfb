//! The aircraft's end of one path.
//!
//! Each process sends its datagrams for the gateway to both relays. Both forward a prompt one. They take turns with the
//! periodic heartbeats, by the Thue-Morse sequence of the channels' heartbeat periods. That sequence has no three equal
//! terms in a row, nor have its every second and every fourth terms. So either relay alone keeps each process within its
//! silence timeout of 3.5 intervals, and nothing onboard has to detect the other's failure.

use std::collections::VecDeque;
use std::net::SocketAddrV4;

use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::keys::{KeyRing, Tag, hash_bytes, hash_value};
use gerrow_protocol::message::{Message, compute_heartbeat_stagger_frames, get_heartbeat_interval_frames};
use gerrow_protocol::node::TrafficClass;
use gerrow_protocol::wire::{Header, MAX_DATAGRAM_BYTES, decode_unauthenticated, peek_header};
use gerrow_record::{Digest, Frame, Process};

use crate::body::{GatewayBody, MAX_SHARED_BODY_BYTES, RelayBody, RelaySettings, append_value, take_value};
use crate::heartbeats::{HeartbeatParts, encode_heartbeats};
use crate::history::History;
use crate::messages::{
    DICTIONARY_USE_NS, MAX_PACKET_DATAGRAMS, MISSED_SENDER, append_messages, decompress_messages, join_datagrams,
    split_datagrams,
};
use crate::packet::{Form, LinkKeys, Opener, PacketHeader, PathId, Sealer, peek_packet_header};

/// The heartbeats of one period are sent within half a frame, by clocks that differ.
const HEARTBEAT_BATCH_NS: i64 = 18 * MILLISECOND_NS;
/// The gateway raises the marks of all devices together, also on an idle aircraft. Each reply waits for a disk.
const MARK_BATCH_NS: i64 = 8 * MILLISECOND_NS;
/// The processes that answer one request, or report one change, do so within this time. A command's receipt normally
/// follows its bindings within it too, and then shares their packet.
const BURST_NS: i64 = 8 * MILLISECOND_NS;
/// Exceeds the longest time between two of a relay's turns.
pub(crate) const RELAY_KEEPALIVE_NS: i64 = 700 * MILLISECOND_NS;
/// Exceeds the time between two packets of an idle gateway.
const GATEWAY_SILENCE_NS: i64 = 5000 * MILLISECOND_NS;
const SEARCH_INTERVAL_NS: i64 = 1000 * MILLISECOND_NS;
/// Keeps the way from each follower open. Linux's address translation forgets an unanswered flow after 30 s.
const HELLO_INTERVAL_NS: i64 = 25_000 * MILLISECOND_NS;
/// Exceeds the longest round trip.
const CONFIRMATION_TIMEOUT_NS: i64 = 12_000 * MILLISECOND_NS;
/// The window adds a quarter of the round trip, up to 0.32 s.
const MIN_DUPLICATE_WINDOW_NS: i64 = 3 * MILLISECOND_NS;
const MAX_BASELINE_CANDIDATES: usize = 128;

/// A rate limit for each process, so that one that babbles can't fill the link.
struct Quota {
    cost_ns: i64,
    burst_count: i64,
}

const PROMPT_QUOTA: Quota = Quota { cost_ns: MILLISECOND_NS / 5, burst_count: 4096 };
const CONGESTED_QUOTA: Quota = Quota { cost_ns: 100 * MILLISECOND_NS, burst_count: 16 };
const PERIODIC_QUOTA: Quota = Quota { cost_ns: 150 * MILLISECOND_NS, burst_count: 16 };

/// Lets the first datagram of a burst go at once, and the others share one packet.
#[derive(Default)]
struct BurstWindow {
    end_ns: Option<i64>,
}

impl BurstWindow {
    /// Returns the delay of a datagram that arrives at `now_ns`.
    fn add_datagram(&mut self, now_ns: i64) -> i64 {
        self.end_ns.take_if(|end_ns| *end_ns <= now_ns);
        let delay_ns = self.end_ns.map_or(0, |end_ns| end_ns - now_ns);
        self.end_ns.get_or_insert(now_ns + BURST_NS);
        delay_ns
    }
}

enum Item {
    Heartbeat(HeartbeatParts),
    Message(Process, Vec<u8>),
}

/// The state that is shared with one leadership of the gateway.
struct Connection {
    sealer: Sealer,
    opener: Opener,
    /// Whether the gateway has used this end's ID. Until then, its packets can be replays.
    is_confirmed: bool,
    /// The source of the gateway's newest packet.
    address: SocketAddrV4,
    received_ns: i64,
    received_count: u8,
    keepalive_ns: i64,
    probe_sources: Vec<SocketAddrV4>,
    /// The heartbeats of recent packets, by ascending packet number.
    candidates: VecDeque<(u64, Vec<HeartbeatParts>)>,
    baseline: Option<(u64, Vec<HeartbeatParts>)>,
    /// With the number of its packet, and the end of its use.
    dictionary: Option<(u64, Vec<u8>, i64)>,
}

impl Connection {
    fn encode_body(&self, now_ns: i64, items: &[Item]) -> (Vec<u8>, Vec<HeartbeatParts>) {
        let (mut heartbeats, mut messages) = (Vec::new(), Vec::new());
        for item in items {
            match item {
                Item::Heartbeat(parts) => heartbeats.push(parts.clone()),
                Item::Message(sender, datagram) => messages.push((*sender, &datagram[..])),
            }
        }
        heartbeats.sort_by_key(|parts| (parts.sender.get_lane(), parts.sender));
        let (baseline_distance, baseline) = match &self.baseline {
            Some((number, baseline)) if !heartbeats.is_empty() => (self.sealer.last_number + 1 - number, &baseline[..]),
            _ => (0, &[][..]),
        };
        let body = RelayBody {
            acknowledged_number: self.opener.highest_number,
            acknowledgement_delay_ms: ((now_ns - self.received_ns) / MILLISECOND_NS).try_into().unwrap_or(u16::MAX),
            received_count: self.received_count,
            baseline_distance,
            heartbeats: &encode_heartbeats(baseline, &heartbeats),
        };
        let mut bytes = Vec::new();
        append_value(&mut bytes, &body);
        let dictionary = self.dictionary.as_ref().filter(|&&(.., end_ns)| now_ns < end_ns);
        let dictionary = dictionary.map_or((0, &[][..]), |(number, joined, _)| (*number, joined));
        append_messages(&mut bytes, &join_datagrams(messages), dictionary);
        (bytes, heartbeats)
    }

    fn send_items(&mut self, now_ns: i64, items: &[Item], send: &mut impl FnMut(SocketAddrV4, &[u8])) {
        let encoded = (items.len() <= MAX_PACKET_DATAGRAMS).then(|| self.encode_body(now_ns, items));
        let Some((body, heartbeats)) =
            encoded.filter(|(body, _)| body.len() <= MAX_SHARED_BODY_BYTES || items.len() == 1)
        else {
            return items.chunks(items.len().div_ceil(2)).for_each(|half| self.send_items(now_ns, half, send));
        };
        let form = if self.is_confirmed { Form::Short } else { Form::Long };
        send(self.address, &self.sealer.seal_packet(form, self.opener.sender_id, &body));
        self.keepalive_ns = now_ns + RELAY_KEEPALIVE_NS;
        if !heartbeats.is_empty() {
            if self.candidates.len() == MAX_BASELINE_CANDIDATES {
                self.candidates.pop_front();
            }
            self.candidates.push_back((self.sealer.last_number, heartbeats));
        }
    }
}

/// Covers neither the header nor the tag of `datagram`, which differ between two answers to one request.
fn hash_message(datagram: &[u8]) -> Digest {
    let mut message = &datagram[..datagram.len().saturating_sub(Tag::BYTES)];
    take_value::<Header>(&mut message);
    hash_bytes(message)
}

pub struct Relay {
    path: PathId,
    keys: LinkKeys,
    replicas: Vec<SocketAddrV4>,
    hello_sealer: Sealer,
    last_hello_ns: Option<i64>,
    last_sender_id: u64,
    /// At most one that is confirmed, and then at most one that is not.
    connections: Vec<Connection>,
    settings: RelaySettings,
    batch_delay_ns: i64,
    batch: Vec<Item>,
    history: History,
    batch_deadline_ns: i64,
    heartbeat_window: BurstWindow,
    receipt_window: BurstWindow,
    /// The arrival, the sender and the digest of each, oldest first.
    recent_messages: VecDeque<(i64, Process, Digest)>,
    /// By traffic class and process index: the time by which the datagrams so far are within their quota.
    paid_until_ns: [[i64; Process::PEER_COUNT]; 2],
}

impl Relay {
    /// `keys` are those of the relay's controller, and `seed` is random.
    pub fn new(keys: &KeyRing, link_index: u8, replicas: Vec<SocketAddrV4>, seed: u64) -> Self {
        let relay_index = u8::from(keys.get_process() == Process::CONTROLLERS[1]);
        let path = PathId { aircraft: keys.get_aircraft(), link_index, relay_index };
        let keys = LinkKeys::new(keys, Process::GATEWAY);
        Self {
            path,
            replicas,
            hello_sealer: Sealer::new(&keys, path, seed),
            keys,
            last_hello_ns: None,
            last_sender_id: seed,
            connections: Vec::new(),
            settings: RelaySettings::default(),
            batch_delay_ns: 0,
            batch: Vec::new(),
            history: History::default(),
            recent_messages: VecDeque::new(),
            batch_deadline_ns: i64::MAX,
            heartbeat_window: BurstWindow::default(),
            receipt_window: BurstWindow::default(),
            paid_until_ns: [[i64::MIN; Process::PEER_COUNT]; 2],
        }
    }

    /// Takes the keys and the replicas of a new configuration. The connections outlast a rotation of the keys.
    pub fn update_configuration(&mut self, keys: &KeyRing, replicas: &[SocketAddrV4]) {
        let previous = std::mem::replace(&mut self.keys, LinkKeys::new(keys, Process::GATEWAY));
        if !self.keys.shares_key_with(&previous) {
            (self.connections, self.last_hello_ns) = Default::default();
        }
        if self.replicas != replicas {
            (self.replicas, self.last_hello_ns) = (replicas.to_vec(), None);
        }
        self.hello_sealer.replace_keys(&self.keys);
        for connection in &mut self.connections {
            connection.sealer.replace_keys(&self.keys);
            connection.opener.replace_keys(&self.keys);
        }
    }

    /// Takes a datagram of the onboard process `sender` for the gateway. The background class has the periodic heartbeats.
    pub fn queue_datagram(&mut self, now_ns: i64, sender: Process, class: TrafficClass, datagram: &[u8]) {
        if datagram.len() > MAX_DATAGRAM_BYTES || !self.charge_quota(now_ns, sender, class) {
            return;
        }
        let is_periodic = class == TrafficClass::Background;
        if is_periodic && peek_header(datagram).is_some_and(|header| !self.has_turn(header.sent_ns)) {
            return;
        }
        let (item, delay_ns) = match HeartbeatParts::from_datagram(datagram) {
            Some(parts) if parts.sender != sender => return,
            Some(parts) if is_periodic => {
                self.update_history(now_ns, &parts, datagram);
                (Item::Heartbeat(parts), HEARTBEAT_BATCH_NS)
            }
            Some(parts) if self.is_duplicate_answer(now_ns, sender, parts.hash_contents()) => return,
            Some(parts) => (Item::Heartbeat(parts), self.choose_delay_ns(now_ns, datagram)),
            None if self.is_duplicate_answer(now_ns, sender, hash_message(datagram)) => return,
            None => (Item::Message(sender, datagram.to_vec()), self.choose_delay_ns(now_ns, datagram)),
        };
        self.batch.push(item);
        self.batch_deadline_ns = self.batch_deadline_ns.min(now_ns + delay_ns);
    }

    /// Returns how long a prompt `datagram` waits for others that can share its packet.
    fn choose_delay_ns(&mut self, now_ns: i64, datagram: &[u8]) -> i64 {
        let delay_ns = match decode_unauthenticated(datagram).map(|(_, message)| message) {
            Some(Message::Heartbeat(heartbeat)) if !heartbeat.is_stopping => self.heartbeat_window.add_datagram(now_ns),
            Some(Message::Entry(_)) => self.receipt_window.add_datagram(now_ns),
            Some(Message::Binding(_)) => BURST_NS,
            Some(Message::MarkReply { .. }) => MARK_BATCH_NS,
            _ => 0,
        };
        delay_ns.max(self.batch_delay_ns)
    }

    /// A process gets each request through both relays, and answers both. The gateway repeats none within the window.
    fn is_duplicate_answer(&mut self, now_ns: i64, sender: Process, digest: Digest) -> bool {
        let start_ns = now_ns - MIN_DUPLICATE_WINDOW_NS - 16 * self.batch_delay_ns;
        while self.recent_messages.pop_front_if(|(time_ns, ..)| *time_ns < start_ns).is_some() {}
        let is_duplicate = self.recent_messages.iter().any(|recent| (recent.1, recent.2) == (sender, digest));
        if !is_duplicate && self.recent_messages.len() < MAX_PACKET_DATAGRAMS {
            self.recent_messages.push_back((now_ns, sender, digest));
        }
        is_duplicate
    }

    fn charge_quota(&mut self, now_ns: i64, sender: Process, class: TrafficClass) -> bool {
        let Quota { cost_ns, burst_count } = match class {
            TrafficClass::Background => PERIODIC_QUOTA,
            // An actuator never babbles, and its receipts are what the link is for.
            TrafficClass::Prompt if self.settings.is_congested && !sender.is_actuator() => CONGESTED_QUOTA,
            TrafficClass::Prompt => PROMPT_QUOTA,
        };
        let paid_until_ns = &mut self.paid_until_ns[class as usize][sender.get_index()];
        let next_ns = (now_ns - burst_count * cost_ns).max(*paid_until_ns) + cost_ns;
        (next_ns <= now_ns).then(|| *paid_until_ns = next_ns).is_some()
    }

    fn compute_period(&self, sent_ns: i64) -> u64 {
        let frame = Frame::from_time_ns(sent_ns) + compute_heartbeat_stagger_frames(self.path.aircraft);
        frame.0 / get_heartbeat_interval_frames(Process::CHANNELS[0])
    }

    fn has_turn(&self, sent_ns: i64) -> bool {
        let turn = self.compute_period(sent_ns).count_ones() % 2;
        self.settings.sends_all_heartbeats || turn == u32::from(self.path.relay_index)
    }

    /// Keeps a periodic heartbeat of a lane, and lets a missed one share its packet.
    fn update_history(&mut self, now_ns: i64, heartbeat: &HeartbeatParts, datagram: &[u8]) {
        let connection = self.connections.last();
        if heartbeat.sender.get_lane().is_some() {
            let packet = connection.map(|Connection { sealer, .. }| (sealer.sender_id, sealer.last_number + 1));
            self.history.add_heartbeat(self.compute_period(heartbeat.get_sent_ns()), datagram, packet);
        }
        let is_heard = connection.is_some_and(|connection| now_ns - connection.received_ns < GATEWAY_SILENCE_NS);
        if is_heard && !self.settings.is_congested {
            self.batch.extend(self.history.take_due_datagram(now_ns).map(|bytes| Item::Message(MISSED_SENDER, bytes)));
        }
    }

    /// Returns the index of the packet's connection, which may be new, and the packet's body.
    fn open_packet(
        &mut self,
        now_ns: i64,
        source: SocketAddrV4,
        header: &PacketHeader,
        packet: &[u8],
    ) -> Option<(usize, Vec<u8>)> {
        let is_known = |&id: &u64| self.connections.iter().any(|connection| connection.opener.sender_id == id);
        let Some(gateway_id) = header.sender_id.filter(|id| !is_known(id)) else {
            return self.connections.iter_mut().enumerate().find_map(|(index, Connection { opener, sealer, .. })| {
                Some((index, opener.open_packet(header, sealer.sender_id, packet)?))
            });
        };
        let mut opener = Opener::new(&self.keys, gateway_id);
        let body = opener.open_packet(header, 0, packet)?;
        self.last_sender_id = u128::from_le_bytes(hash_value(&self.last_sender_id).0) as u64;
        self.connections.retain(|connection| connection.is_confirmed);
        self.connections.push(Connection {
            sealer: Sealer::new(&self.keys, self.path, self.last_sender_id),
            opener,
            is_confirmed: false,
            address: source,
            received_ns: now_ns,
            received_count: 0,
            keepalive_ns: now_ns,
            probe_sources: Vec::new(),
            candidates: VecDeque::new(),
            baseline: None,
            dictionary: None,
        });
        Some((self.connections.len() - 1, body))
    }

    /// Calls `deliver` with each datagram of the packet, and its onboard receiver.
    pub fn handle_packet(
        &mut self,
        now_ns: i64,
        source: SocketAddrV4,
        packet: &[u8],
        mut deliver: impl FnMut(Process, &[u8]),
    ) {
        let Some(header) = peek_packet_header(packet).filter(|header| header.path == self.path) else { return };
        let Some((index, bytes)) = self.open_packet(now_ns, source, &header, packet) else { return };
        let (connection, mut bytes) = (&mut self.connections[index], &bytes[..]);
        let Some(body) = take_value::<GatewayBody>(&mut bytes) else { return };
        let joined = decompress_messages(bytes, |_| None).unwrap_or_default();
        for (receiver, datagram) in split_datagrams(&joined).filter(|(receiver, _)| receiver.is_onboard()) {
            deliver(receiver, datagram);
        }
        connection.received_count = connection.received_count.wrapping_add(1);
        if header.form == Form::Probe {
            connection.probe_sources.push(source);
        }
        if header.number != connection.opener.highest_number {
            return;
        }
        connection.received_ns = now_ns;
        if header.form != Form::Probe {
            connection.address = source;
        }
        if body.is_dictionary {
            connection.dictionary = Some((header.number, joined, now_ns + DICTIONARY_USE_NS));
        }
        if header.form == Form::Short {
            while let Some(candidate) =
                connection.candidates.pop_front_if(|(number, _)| *number <= body.baseline_number)
            {
                connection.baseline = Some(candidate);
            }
            connection.baseline.take_if(|(number, _)| *number != body.baseline_number);
            connection.is_confirmed = true;
            self.history.handle_acknowledgement(connection.sealer.sender_id, body.heard);
            (self.settings, self.batch_delay_ns) = (body.settings, i64::from(body.batch_delay_ms) * MILLISECOND_NS);
            self.connections.drain(..index);
        }
    }

    fn get_hello_deadline_ns(&self) -> i64 {
        let Some(last_ns) = self.last_hello_ns else { return i64::MIN };
        let silent_ns = self.connections.iter().map(|connection| connection.received_ns + GATEWAY_SILENCE_NS).max();
        let refresh_ns = if self.replicas.len() > 1 { last_ns + HELLO_INTERVAL_NS } else { i64::MAX };
        silent_ns.unwrap_or(last_ns).clamp(last_ns + SEARCH_INTERVAL_NS, refresh_ns)
    }

    /// Returns when [`Self::poll_packets`] next has a packet, which may have passed.
    pub fn get_deadline_ns(&self) -> i64 {
        let get_deadline_ns = |connection: &Connection| {
            if connection.probe_sources.is_empty() { connection.keepalive_ns } else { i64::MIN }
        };
        self.connections
            .iter()
            .map(get_deadline_ns)
            .fold(self.batch_deadline_ns.min(self.get_hello_deadline_ns()), i64::min)
    }

    /// Calls `send` with each packet that is due, and its destination.
    pub fn poll_packets(&mut self, now_ns: i64, mut send: impl FnMut(SocketAddrV4, &[u8])) {
        self.connections
            .retain(|connection| connection.is_confirmed || now_ns - connection.received_ns < CONFIRMATION_TIMEOUT_NS);
        if now_ns >= self.get_hello_deadline_ns() {
            self.last_hello_ns = Some(now_ns);
            let mut body = Vec::new();
            append_value(&mut body, &self.connections.last().map(|connection| connection.opener.sender_id));
            let hello = self.hello_sealer.seal_packet(Form::Hello, 0, &body);
            self.replicas.iter().for_each(|&replica| send(replica, &hello));
        }
        let is_batch_due = now_ns >= self.batch_deadline_ns;
        for connection in &mut self.connections {
            for source in std::mem::take(&mut connection.probe_sources) {
                let (body, _) = connection.encode_body(now_ns, &[]);
                send(source, &connection.sealer.seal_packet(Form::Probe, 0, &body));
            }
            if is_batch_due || now_ns >= connection.keepalive_ns {
                connection.send_items(now_ns, if is_batch_due { &self.batch } else { &[] }, &mut send);
            }
        }
        if is_batch_due {
            self.batch.clear();
            self.batch_deadline_ns = i64::MAX;
        }
    }
}
