//! The gateway's end of one path.
//!
//! A path is *stalled* while the relay is silent or an acknowledgement is overdue. The gateway then probes every route, and
//! takes the first on which a probe is answered.

use std::collections::VecDeque;
use std::sync::Arc;

use gerrow_protocol::MILLISECOND_NS;
use gerrow_protocol::keys::KeyRing;
use gerrow_protocol::node::TrafficClass;
use gerrow_record::Process;

use super::congestion::{CongestionControl, RequestKey};
use super::connection::Connection;
use super::meter::{LinkStatus, Meter};
use super::routes::{Route, RouteTable};
use crate::Direction;
use crate::body::{GatewayBody, MAX_SHARED_BODY_BYTES, RelayBody, RelaySettings, append_value, take_value};
use crate::heartbeats::HeartbeatList;
use crate::messages::{DICTIONARY_USE_NS, MAX_PACKET_DATAGRAMS, append_messages, decompress_messages, join_datagrams};
use crate::packet::{Form, LinkKeys, Opener, PacketHeader, PathId, Sealer};
use crate::relay::RELAY_KEEPALIVE_NS;

/// Exceeds two intervals of the round trip's measurement, whose datagrams take the paths in turn.
const KEEPALIVE_NS: i64 = 4400 * MILLISECOND_NS;
const STALL_TIMEOUT_NS: i64 = RELAY_KEEPALIVE_NS + 50 * MILLISECOND_NS;
const MIN_PROBE_INTERVAL_NS: i64 = 100 * MILLISECOND_NS;
const MAX_PROBE_INTERVAL_NS: i64 = 1000 * MILLISECOND_NS;
const SILENCE_TIMEOUT_NS: i64 = 4 * RELAY_KEEPALIVE_NS;
/// How long a relay must have been heard while an acknowledgement is overdue, until it counts as unresponsive.
const UNRESPONSIVE_TIMEOUT_NS: i64 = 1500 * MILLISECOND_NS;
/// A shorter packet has no command.
const MIN_DICTIONARY_BYTES: usize = 400;
const DICTIONARY_INTERVAL_NS: i64 = 100 * MILLISECOND_NS;
/// The gateway keeps a dictionary for its use and the longest round trip.
const DICTIONARY_LIFETIME_NS: i64 = DICTIONARY_USE_NS + 12_000 * MILLISECOND_NS;
const MAX_BATCH_DELAY_MS: i64 = 20;

pub struct OutgoingDatagram {
    receiver: Process,
    pub class: TrafficClass,
    bytes: Vec<u8>,
    key: RequestKey,
}

impl OutgoingDatagram {
    pub fn new(receiver: Process, class: TrafficClass, bytes: Vec<u8>) -> Self {
        Self { receiver, class, key: RequestKey::new(receiver, &bytes), bytes }
    }
}

pub struct PacketContents {
    pub heartbeats: Arc<HeartbeatList>,
    /// The other datagrams, joined.
    pub messages: Vec<u8>,
}

pub struct Path {
    pub id: PathId,
    pub routes: RouteTable,
    /// By process index: the send time of the last authentic heartbeat.
    pub heartbeat_times_ns: [Option<i64>; Process::PEER_COUNT],
    pub sends_all_heartbeats: bool,
    pub last_sent_ns: Option<i64>,
    keys: LinkKeys,
    sealer: Sealer,
    connection: Option<Connection>,
    /// `None` if the relay must get a packet at once.
    sent_settings: Option<RelaySettings>,
    /// The arrival of the relay's newest packet, or the start.
    received_ns: i64,
    /// The arrival of its first packet after a silence.
    resumed_ns: i64,
    last_probe_ns: i64,
    /// The rounds of probes in the current stall.
    probe_count: u32,
    /// The source of a packet from a relay that lacks this connection.
    requested_probe: Option<Route>,
    /// The joined datagrams of recent packets, with their numbers and send times.
    dictionaries: VecDeque<(u64, i64, Vec<u8>)>,
    meter: Meter,
    congestion: CongestionControl,
}

fn derive_keys(keys: &KeyRing, id: PathId) -> LinkKeys {
    LinkKeys::new(keys, Process::CONTROLLERS[usize::from(id.relay_index)])
}

impl Path {
    pub fn new(keys: &KeyRing, id: PathId, sender_id: u64, routes: RouteTable, now_ns: i64) -> Self {
        let keys = derive_keys(keys, id);
        Self {
            id,
            routes,
            heartbeat_times_ns: [None; Process::PEER_COUNT],
            sends_all_heartbeats: false,
            last_sent_ns: None,
            sealer: Sealer::new(&keys, id, sender_id),
            keys,
            connection: None,
            sent_settings: None,
            received_ns: now_ns,
            resumed_ns: now_ns,
            last_probe_ns: now_ns - MAX_PROBE_INTERVAL_NS,
            probe_count: 0,
            requested_probe: None,
            dictionaries: VecDeque::new(),
            meter: Meter::new(now_ns),
            congestion: CongestionControl::default(),
        }
    }

    /// Returns whether the connection outlasts the change, as it does a rotation.
    pub fn replace_keys(&mut self, keys: &KeyRing) -> bool {
        let previous = std::mem::replace(&mut self.keys, derive_keys(keys, self.id));
        self.sealer.replace_keys(&self.keys);
        self.connection.iter_mut().for_each(|connection| connection.opener.replace_keys(&self.keys));
        self.keys.shares_key_with(&previous)
    }

    pub fn was_heard(&self) -> bool {
        self.connection.is_some()
    }

    pub fn is_heard(&self, now_ns: i64) -> bool {
        self.was_heard() && now_ns - self.received_ns < SILENCE_TIMEOUT_NS
    }

    pub fn was_heard_without(&self, other: &Self, now_ns: i64) -> bool {
        self.is_heard(now_ns)
            && self.received_ns - self.resumed_ns.max(other.received_ns) > SILENCE_TIMEOUT_NS - RELAY_KEEPALIVE_NS
    }

    fn find_overdue_ns(&self) -> Option<i64> {
        Some(self.meter.find_unacknowledged_ns()? + self.meter.get_round_trip_ns().unwrap_or(0) + STALL_TIMEOUT_NS)
    }

    fn get_stall_ns(&self) -> i64 {
        (self.received_ns + STALL_TIMEOUT_NS).min(self.find_overdue_ns().unwrap_or(i64::MAX))
    }

    /// Returns the body of a packet of the current connection, which the packet may have begun.
    fn open_packet(&mut self, route: Route, header: &PacketHeader, packet: &[u8]) -> Option<Vec<u8>> {
        let own_id = self.sealer.sender_id;
        let relay_id = match (&mut self.connection, header.sender_id) {
            (Some(Connection { opener, .. }), id) if id.is_none_or(|id| id == opener.sender_id) => {
                return opener.open_packet(header, own_id, packet);
            }
            (_, Some(relay_id)) => relay_id,
            (_, None) => {
                // It may be for an earlier start of this replica.
                self.requested_probe = Some(route);
                return None;
            }
        };
        let mut opener = Opener::new(&self.keys, relay_id);
        let body = opener.open_packet(header, own_id, packet)?;
        if header.form == Form::Hello {
            self.routes.note_source(route);
            if take_value(&mut &body[..]) != Some(Some(own_id)) {
                self.requested_probe =
                    self.requested_probe.filter(|&other| self.routes.is_direct(other)).or(Some(route));
            }
            return None;
        }
        // A packet of an earlier connection acknowledges nothing new.
        if take_value::<RelayBody>(&mut &body[..])?.acknowledged_number <= self.meter.acknowledged_number {
            return None;
        }
        (self.connection, self.routes.current, self.sent_settings) = (Some(Connection::new(opener)), Some(route), None);
        self.meter.begin_connection();
        Some(body)
    }

    pub fn handle_packet(
        &mut self,
        now_ns: i64,
        route: Route,
        header: &PacketHeader,
        packet: &[u8],
    ) -> Option<PacketContents> {
        let bytes = self.open_packet(route, header, packet)?;
        let (connection, mut bytes) = (self.connection.as_mut()?, &bytes[..]);
        let body =
            take_value::<RelayBody>(&mut bytes).filter(|body| body.acknowledged_number <= self.sealer.last_number)?;
        let heartbeats = connection.decode_heartbeats(now_ns, header.number, &body).unwrap_or_default();
        let find_dictionary = |number| Some(&self.dictionaries.iter().rfind(|entry| entry.0 == number)?.2[..]);
        let messages = decompress_messages(bytes, find_dictionary).unwrap_or_default();
        self.meter.count_received_packet(now_ns, packet.len());
        self.congestion.count_packet(now_ns, Direction::FromAircraft, packet.len());
        if header.number == connection.opener.highest_number {
            if now_ns - self.received_ns >= 2 * STALL_TIMEOUT_NS {
                (self.resumed_ns, connection.resumed_number) = (now_ns, header.number);
            }
            self.choose_route(now_ns, route, header.form);
            self.received_ns = now_ns;
            if let Some(sample_ns) = self.meter.handle_acknowledgement(now_ns, header.number, &body) {
                let delay_ns = i64::from(body.acknowledgement_delay_ms) * MILLISECOND_NS;
                self.congestion.handle_round_trip(now_ns, sample_ns, delay_ns);
            }
            if now_ns < self.get_stall_ns() {
                self.probe_count = 0;
            }
        }
        Some(PacketContents { heartbeats, messages })
    }

    /// Takes the route of the relay's newest packet.
    fn choose_route(&mut self, now_ns: i64, route: Route, form: Form) {
        self.routes.note_source(route);
        if self.routes.current.is_some_and(|current| current.replica == route.replica) {
            self.routes.current = Some(route);
        } else if form == Form::Probe && (self.routes.is_direct(route) || now_ns >= self.get_stall_ns()) {
            (self.routes.current, self.sent_settings) = (Some(route), None);
        }
    }

    fn get_settings(&self) -> RelaySettings {
        RelaySettings { sends_all_heartbeats: self.sends_all_heartbeats, is_congested: self.congestion.is_congested }
    }

    fn get_probe_deadline_ns(&self) -> i64 {
        let round_trip_ns = self.meter.get_round_trip_ns().unwrap_or(0);
        let interval_ns =
            (round_trip_ns + (MIN_PROBE_INTERVAL_NS << self.probe_count.min(5)) / 2).min(MAX_PROBE_INTERVAL_NS);
        let deadlines_ns = [
            self.requested_probe.map(|_| self.last_probe_ns + MIN_PROBE_INTERVAL_NS),
            self.routes.current.map(|_| self.get_stall_ns().max(self.last_probe_ns + interval_ns)),
            self.routes.is_forwarded().then_some(self.last_probe_ns + MAX_PROBE_INTERVAL_NS),
        ];
        deadlines_ns.into_iter().flatten().fold(i64::MAX, i64::min)
    }

    fn get_keepalive_deadline_ns(&self) -> i64 {
        let has_news = self.sent_settings != Some(self.get_settings())
            || self.connection.as_ref().is_some_and(Connection::is_offer_due);
        match self.last_sent_ns {
            _ if self.routes.current.is_none() => i64::MAX,
            Some(last_ns) if !has_news => last_ns + KEEPALIVE_NS,
            _ => i64::MIN,
        }
    }

    pub fn get_deadline_ns(&self) -> i64 {
        self.get_probe_deadline_ns().min(self.get_keepalive_deadline_ns())
    }

    pub fn poll_packets<'a>(
        &mut self,
        now_ns: i64,
        datagrams: impl Iterator<Item = &'a OutgoingDatagram>,
        send: &mut impl FnMut(Route, Vec<u8>),
    ) {
        while self.dictionaries.pop_front_if(|(_, sent_ns, _)| now_ns - *sent_ns > DICTIONARY_LIFETIME_NS).is_some() {}
        let is_stalled = now_ns >= self.get_stall_ns();
        if let Some(route) = self.routes.current {
            // Before the first answer, the repetitions back off exponentially.
            let unanswered_ns = 2 * (now_ns - self.received_ns).min(MAX_PROBE_INTERVAL_NS);
            let round_trip_ns = self.meter.get_round_trip_ns().unwrap_or(unanswered_ns);
            let admitted =
                datagrams.filter(|datagram| self.congestion.admit_datagram(now_ns, datagram.key, round_trip_ns));
            let admitted = Vec::from_iter(admitted);
            if !admitted.is_empty() || now_ns >= self.get_keepalive_deadline_ns() {
                // The relay of a stalled path may have restarted.
                let form = if self.connection.is_none() || is_stalled { Form::Long } else { Form::Short };
                self.send_datagrams(now_ns, (route, form), &admitted, send);
                (self.last_sent_ns, self.sent_settings) = (Some(now_ns), Some(self.get_settings()));
            }
        }
        if now_ns >= self.get_probe_deadline_ns() {
            let mut routes = match (is_stalled, self.probe_count) {
                (true, 0) if self.was_heard() => Vec::from_iter(self.routes.current),
                (true, _) => self.routes.list_routes(),
                (false, _) => Vec::from_iter(self.routes.find_direct_route().filter(|_| self.routes.is_forwarded())),
            };
            routes.extend(self.requested_probe.take().filter(|route| !routes.contains(route)));
            routes.into_iter().for_each(|route| self.send_datagrams(now_ns, (route, Form::Probe), &[], send));
            (self.last_probe_ns, self.probe_count) = (now_ns, self.probe_count.saturating_add(is_stalled.into()));
        }
    }

    fn send_datagrams(
        &mut self,
        now_ns: i64,
        (route, form): (Route, Form),
        datagrams: &[&OutgoingDatagram],
        send: &mut impl FnMut(Route, Vec<u8>),
    ) {
        match self.create_packet(now_ns, form, datagrams) {
            Some(packet) => send(route, packet),
            None => (datagrams.chunks(datagrams.len().div_ceil(2)))
                .for_each(|half| self.send_datagrams(now_ns, (route, form), half, send)),
        }
    }

    /// Returns `None` if `datagrams` need several packets.
    fn create_packet(&mut self, now_ns: i64, form: Form, datagrams: &[&OutgoingDatagram]) -> Option<Vec<u8>> {
        if datagrams.len() > MAX_PACKET_DATAGRAMS {
            return None;
        }
        let joined = join_datagrams(datagrams.iter().map(|datagram| (datagram.receiver, &datagram.bytes[..])));
        let is_dictionary = joined.len() >= MIN_DICTIONARY_BYTES
            && self.dictionaries.back().is_none_or(|&(_, sent_ns, _)| now_ns - sent_ns >= DICTIONARY_INTERVAL_NS);
        let round_trip_ms = self.meter.get_round_trip_ns().unwrap_or(0) / MILLISECOND_NS;
        let body = GatewayBody {
            settings: self.get_settings(),
            heard: self.connection.as_ref().map(Connection::get_heard_packets).unwrap_or_default(),
            batch_delay_ms: (round_trip_ms / 64).min(MAX_BATCH_DELAY_MS) as u8,
            baseline_number: self.connection.as_mut().map_or(0, |connection| connection.offer_baseline(now_ns)),
            is_dictionary,
        };
        let mut bytes = Vec::new();
        append_value(&mut bytes, &body);
        append_messages(&mut bytes, &joined, (0, &[]));
        if bytes.len() > MAX_SHARED_BODY_BYTES && datagrams.len() > 1 {
            return None;
        }
        let relay_id = self.connection.as_ref().map_or(0, |connection| connection.opener.sender_id);
        let packet = self.sealer.seal_packet(form, relay_id, &bytes);
        self.meter.count_sent_packet(now_ns, self.sealer.last_number, packet.len());
        self.congestion.count_packet(now_ns, Direction::ToAircraft, packet.len());
        if is_dictionary {
            self.dictionaries.push_back((self.sealer.last_number, now_ns, joined));
        }
        Some(packet)
    }

    pub fn get_status(&self, now_ns: i64) -> LinkStatus {
        let answer_ns = self.resumed_ns + MAX_PROBE_INTERVAL_NS + self.meter.get_round_trip_ns().unwrap_or(0);
        let is_overdue = |overdue_ns: i64| self.received_ns - overdue_ns.max(answer_ns) > UNRESPONSIVE_TIMEOUT_NS;
        LinkStatus {
            link_index: self.id.link_index,
            relay_index: self.id.relay_index,
            is_silent: now_ns - self.received_ns >= SILENCE_TIMEOUT_NS,
            is_unresponsive: self.is_heard(now_ns) && self.find_overdue_ns().is_some_and(is_overdue),
            is_congested: self.congestion.is_congested,
            ..self.meter.create_status(now_ns)
        }
    }
}
