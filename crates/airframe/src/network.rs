//! The datagrams between the hosts' device processes, and between a discrete actuator and its device.
//!
//! A datagram is a header, any number of items and a keyed BLAKE3 hash. Machines are limited by packets and not by
//! bytes, so one datagram carries the items of many aircraft.

use std::collections::VecDeque;
use std::net::SocketAddrV4;

use arrayvec::ArrayVec;
use gerrow_device_store::{ReplicaReply, ReplicaRequest};
use gerrow_law::Values;
use gerrow_law::discrete::{DiscreteReply, DiscreteRequest};
use gerrow_law::driver::StorageHealth;
use gerrow_law::surface::{SurfaceReport, SurfacesActuation};
use gerrow_physics::ClockReading;
use gerrow_record::{FRAME_NS, Process};
use gerrow_runtime::{DatagramSocket, Endpoint};
use serde::{Deserialize, Serialize};

use crate::LaneMessage;

const WIRE_VERSION: u8 = 5;
pub(crate) const MAX_DATAGRAM_BYTES: usize = 4096;
/// With the header and the hash, this fits an Ethernet frame. A larger item is sent in fragments.
const MAX_PACKED_BYTES: usize = 1380;
/// Leaves room for the other fields of an [`Item::Fragment`].
const MAX_FRAGMENT_BYTES: usize = MAX_PACKED_BYTES - 32;

/// A datagram counts only if it echoes one that its receiver sent within this time, so a recording can't be replayed.
const MAX_ECHO_AGE_NS: i64 = 3_000_000_000;
const KEEPALIVE_INTERVAL_NS: i64 = 500_000_000;

/// An output is sent in each tick until it is acknowledged, at most this often. With a lane down the surface needs both
/// others, so at 1% loss one datagram would miss 20,000 frames in a million, two 200, and three 2.
const MAX_OUTPUT_SEND_COUNT: usize = 3;
/// One tick's datagrams with the outputs of about 500 lanes.
const MAX_ACKNOWLEDGED_COUNT: usize = 16;
/// A round trip this long is a queue, which a repetition would only lengthen. Two ticks and a lost datagram take less.
pub(crate) const MIN_CONGESTED_ROUND_TRIP_NS: i64 = 2 * FRAME_NS;
/// Bounds the send times that are kept for a peer that echoes none.
const MAX_UNECHOED_COUNT: usize = 1024;

/// The key of a pair of hosts, or of one discrete actuator and its device.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct DeviceKey([u8; 32]);

impl DeviceKey {
    /// `secret` is shared by two hosts, and may serve other purposes too.
    pub fn derive_from(secret: &[u8]) -> Self {
        Self(blake3::derive_key("gerrow 2027-01-08 device link", secret))
    }

    /// Returns a key that reaches only the device of this `actuator`.
    pub fn derive_actuator_key(&self, aircraft: u32, actuator: Process) -> Self {
        Self::derive_from(&[&self.0[..], &aircraft.to_le_bytes(), actuator.get_name().as_bytes()].concat())
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Header {
    /// Both times are on the clock of [`HostConnection`], of the sender and of the receiver.
    Host { host_index: usize, sent_ns: i64, echo_ns: Option<i64> },
    /// `sent_ns` is on the monotonic clock of the actuator's host, and the deadlines are on that of `device_boot`.
    Actuator { aircraft: u32, process: Process, sent_ns: i64, device_boot: Option<u64> },
    /// `sent_ns` is on the monotonic clock of the device's host. `echo_ns` is the `sent_ns` of the actuator's latest
    /// datagram, plus the time since its receipt.
    Device { boot: u64, sent_ns: i64, echo_ns: i64 },
}

/// On the wire, each follows the number of its aircraft.
#[derive(Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a boxed actuation would allocate in the frame path")]
pub(crate) enum Item {
    /// Its deadline is on the clock of the receiver's [`HostConnection`].
    Lane {
        lane: u8,
        message: LaneMessage,
    },
    Report {
        report: Box<SurfaceReport>,
        storage: StorageHealth,
    },
    /// `None` silences the sensors.
    Quantities(Option<Values>),
    /// With the version of the airframe's configuration.
    ReplicaRequest(ReplicaRequest, u64),
    ReplicaReply(ReplicaReply),
    Fragment(Fragment),
    Request(DiscreteRequest),
    Reply(DiscreteReply),
    /// The `sent_ns` of accepted datagrams that had outputs. It is the last item of its datagram, since an earlier release
    /// stops decoding at it.
    Acknowledgement(ArrayVec<i64, MAX_ACKNOWLEDGED_COUNT>),
}

/// A part of an encoded item. IP's own fragments would do, but many networks drop them.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Fragment {
    /// The same in all parts of one item.
    id: u64,
    offset: usize,
    is_last: bool,
    bytes: Vec<u8>,
}

/// Makes the device process with the prompt address `address` begin its next tick now. A lost wake-up costs only time.
pub(crate) fn send_wakeup(socket: &DatagramSocket, address: SocketAddrV4) {
    let _ = socket.send_to(&[], address);
}

pub(crate) fn encode_item(aircraft: u32, item: &Item, bytes: &mut Vec<u8>) {
    postcard::to_io(&(aircraft, item), bytes).expect("encoding to a vector can't fail");
}

pub(crate) fn seal_datagram(key: &DeviceKey, header: Header, items: &[u8]) -> Vec<u8> {
    let mut datagram = postcard::to_stdvec(&(WIRE_VERSION, header)).expect("encoding to a vector can't fail");
    datagram.extend_from_slice(items);
    datagram.extend(*blake3::keyed_hash(&key.0, &datagram).as_bytes());
    datagram
}

/// Returns the header and the items, if the datagram is authentic under the key that `find_key` gives for its header.
pub(crate) fn open_datagram<'a>(
    datagram: &'a [u8],
    find_key: &dyn Fn(Header) -> Option<DeviceKey>,
) -> Option<(Header, impl Iterator<Item = (u32, Item)> + use<'a>)> {
    let (body, hash) = datagram.split_last_chunk::<32>()?;
    let ((WIRE_VERSION, header), mut items) = postcard::take_from_bytes::<(u8, Header)>(body).ok()? else {
        return None;
    };
    let decode_item = move || {
        let item;
        (item, items) = postcard::take_from_bytes(items).ok()?;
        Some(item)
    };
    // The comparison of a `Hash` takes constant time.
    (blake3::keyed_hash(&find_key(header)?.0, body) == *hash).then(|| (header, std::iter::from_fn(decode_item)))
}

struct UnacknowledgedOutput {
    aircraft: u32,
    lane: usize,
    /// Its deadline is on this host's clock.
    output: SurfacesActuation,
    /// The `sent_ns` of each datagram that had it. The last is `None` while it is queued.
    send_times_ns: ArrayVec<Option<i64>, MAX_OUTPUT_SEND_COUNT>,
}

/// A device process's connection to that of another host.
pub(crate) struct HostConnection {
    own_index: usize,
    endpoint: Endpoint,
    key: DeviceKey,
    /// Added to the monotonic clock. It is random, so an echo of an earlier boot is never current.
    clock_offset_ns: i64,
    sent_ns: Option<i64>,
    /// The echo and the send time of the newest accepted datagram. A peer that restarts has a newer echo.
    received: Option<(i64, i64)>,
    /// The send times that are later than that echo, oldest first.
    unechoed_times_ns: VecDeque<i64>,
    /// The age of the oldest of them when that datagram came, if it shows congestion, and otherwise 0.
    congested_round_trip_ns: i64,
    /// The time of the last repetition of an item that the peer had not echoed.
    probe_ns: Option<i64>,
    /// Of the peer's clock, from that datagram.
    reading: Option<ClockReading>,
    items: Vec<u8>,
    /// The ID of the item whose fragments are arriving, and its bytes so far.
    partial_item: (u64, Vec<u8>),
    /// Oldest first.
    unacknowledged_outputs: Vec<UnacknowledgedOutput>,
    /// For the next [`Item::Acknowledgement`], oldest first.
    accepted_times_ns: ArrayVec<i64, MAX_ACKNOWLEDGED_COUNT>,
    /// Whether the queued items must not wait for the peer's tick.
    pub is_urgent: bool,
}

impl HostConnection {
    pub fn new(own_index: usize, endpoint: Endpoint, key: DeviceKey) -> Self {
        let clock_offset_ns = rand::random_range(0..1 << 62);
        Self {
            own_index,
            endpoint,
            key,
            clock_offset_ns,
            sent_ns: None,
            received: None,
            unechoed_times_ns: VecDeque::new(),
            congested_round_trip_ns: 0,
            probe_ns: None,
            reading: None,
            items: Vec::new(),
            partial_item: (0, Vec::new()),
            unacknowledged_outputs: Vec::new(),
            accepted_times_ns: ArrayVec::new(),
            is_urgent: false,
        }
    }

    /// Returns a time for the peer's [`Self::decode_time_ns`] that is not after `local_ns`. The item that carries it must
    /// be flushed before the next datagram is accepted, which may be from another boot of the peer.
    fn encode_time_ns(&self, local_ns: i64) -> i64 {
        self.reading.map_or(i64::MIN, |reading| reading.convert_time_ns(local_ns))
    }

    pub fn decode_time_ns(&self, encoded_ns: i64) -> i64 {
        encoded_ns.saturating_sub(self.clock_offset_ns)
    }

    /// Returns the round trip while the path is congested, and otherwise 0.
    pub fn get_congested_round_trip_ns(&self) -> i64 {
        self.congested_round_trip_ns
    }

    /// Returns whether to repeat an item that was sent at `sent_ns`. Until the peer has echoed that time, the item may be in
    /// a queue. One repetition then serves all items as a probe, whose answer brings the echo.
    pub fn admit_repetition(&mut self, sent_ns: i64, now_ns: i64) -> bool {
        let age_ns = now_ns - sent_ns;
        let is_echoed = self.received.is_some_and(|(echo_ns, _)| echo_ns >= sent_ns + self.clock_offset_ns);
        let is_probe_due = self.probe_ns.is_none_or(|probe_ns| probe_ns <= sent_ns || now_ns - probe_ns >= age_ns / 2);
        let is_admitted = age_ns >= 2 * self.congested_round_trip_ns && (is_echoed || is_probe_due);
        if is_admitted && !is_echoed {
            self.probe_ns = Some(now_ns);
        }
        is_admitted
    }

    pub fn queue_item(&mut self, socket: &DatagramSocket, now_ns: i64, aircraft: u32, item: &Item) {
        let earlier_byte_count = self.items.len();
        encode_item(aircraft, item, &mut self.items);
        if self.items.len() - earlier_byte_count > MAX_PACKED_BYTES {
            let (id, encoding) = (rand::random(), self.items.split_off(earlier_byte_count));
            for (offset, bytes) in (0..).step_by(MAX_FRAGMENT_BYTES).zip(encoding.chunks(MAX_FRAGMENT_BYTES)) {
                let fragment =
                    Fragment { id, offset, is_last: offset + bytes.len() == encoding.len(), bytes: bytes.into() };
                self.queue_item(socket, now_ns, aircraft, &Item::Fragment(fragment));
            }
        } else if self.items.len() > MAX_PACKED_BYTES {
            self.send_items(socket, now_ns, self.get_echo_ns(), earlier_byte_count);
        }
    }

    /// The deadline of `message` is on this host's clock. An output is kept for [`Self::repeat_outputs`].
    pub fn queue_lane_message(
        &mut self,
        socket: &DatagramSocket,
        now_ns: i64,
        (aircraft, lane): (u32, usize),
        message: LaneMessage,
    ) {
        self.queue_lane_item(socket, now_ns, (aircraft, lane), message.clone());
        if let LaneMessage::Output(output) = message {
            let send_times_ns = ArrayVec::from_iter([None]);
            self.unacknowledged_outputs.push(UnacknowledgedOutput { aircraft, lane, output, send_times_ns });
        }
    }

    /// Queues the outputs that the peer has not acknowledged, unless the path is congested. Call it once in each tick,
    /// before the tick's new outputs.
    pub fn repeat_outputs(&mut self, socket: &DatagramSocket, now_ns: i64) {
        if self.congested_round_trip_ns > 0 {
            self.unacknowledged_outputs.clear();
        }
        for index in 0..self.unacknowledged_outputs.len() {
            let UnacknowledgedOutput { aircraft, lane, ref output, .. } = self.unacknowledged_outputs[index];
            self.queue_lane_item(socket, now_ns, (aircraft, lane), LaneMessage::Output(output.clone()));
            self.unacknowledged_outputs[index].send_times_ns.push(None);
        }
        self.unacknowledged_outputs.retain(|output| !output.send_times_ns.is_full());
    }

    fn queue_lane_item(
        &mut self,
        socket: &DatagramSocket,
        now_ns: i64,
        (aircraft, lane): (u32, usize),
        message: LaneMessage,
    ) {
        let message = message.convert_deadline(|deadline_ns| self.encode_time_ns(deadline_ns));
        self.queue_item(socket, now_ns, aircraft, &Item::Lane { lane: lane as u8, message });
    }

    /// Takes an item of the last accepted datagram. Returns the item for its aircraft, if there is one.
    pub fn receive_item(&mut self, item: Item) -> Option<Item> {
        match item {
            Item::Fragment(fragment) => return self.reassemble_item(fragment),
            Item::Acknowledgement(times_ns) => {
                let is_acknowledged = |time_ns: &i64| times_ns.contains(time_ns);
                self.unacknowledged_outputs
                    .retain(|output| !output.send_times_ns.iter().flatten().any(is_acknowledged));
                return None;
            }
            Item::Lane { message: LaneMessage::Output(_), .. }
                if self.accepted_times_ns.last().copied() != self.get_echo_ns() =>
            {
                if self.accepted_times_ns.is_full() {
                    self.accepted_times_ns.remove(0);
                }
                self.accepted_times_ns.extend(self.get_echo_ns());
            }
            _ => {}
        }
        Some(item)
    }

    /// Returns the item that the fragment completes. Accepted datagrams are in order.
    fn reassemble_item(&mut self, Fragment { id, offset, is_last, bytes }: Fragment) -> Option<Item> {
        if offset == 0 {
            self.partial_item = (id, Vec::new());
        }
        let (partial_id, encoding) = &mut self.partial_item;
        if (id, offset) != (*partial_id, encoding.len()) {
            return None;
        }
        encoding.extend(bytes);
        let (_, item): (u32, _) = postcard::from_bytes(is_last.then_some(encoding)?).ok()?;
        Some(item)
    }

    /// Sends the queued items, or a keepalive if one is due.
    pub fn flush_items(&mut self, socket: &DatagramSocket, now_ns: i64) {
        let is_idle =
            self.sent_ns.is_none_or(|sent_ns| now_ns + self.clock_offset_ns - sent_ns > KEEPALIVE_INTERVAL_NS);
        // An acknowledgement causes no datagram of its own, which would cost as much as it saves.
        if !self.items.is_empty() && !self.accepted_times_ns.is_empty() {
            let acknowledgement = Item::Acknowledgement(self.accepted_times_ns.take());
            self.queue_item(socket, now_ns, 0, &acknowledgement);
        }
        if is_idle || !self.items.is_empty() {
            self.send_items(socket, now_ns, self.get_echo_ns(), self.items.len());
        }
        if std::mem::take(&mut self.is_urgent) {
            send_wakeup(socket, self.endpoint.prompt);
        }
    }

    /// Returns whether an authentic datagram is recent and newer than all before it. A peer whose echo is not current
    /// gets one to use. `now_ns` must have been read after the datagram was received.
    pub fn accept_datagram(
        &mut self,
        socket: &DatagramSocket,
        now_ns: i64,
        sent_ns: i64,
        echo_ns: Option<i64>,
    ) -> bool {
        let current_echoes = now_ns + self.clock_offset_ns - MAX_ECHO_AGE_NS..=self.sent_ns.unwrap_or(0);
        let Some(echo_ns) = echo_ns.filter(|echo_ns| current_echoes.contains(echo_ns)) else {
            self.send_items(socket, now_ns, Some(sent_ns), 0);
            return false;
        };
        let is_newest = Some((echo_ns, sent_ns)) > self.received;
        if is_newest {
            self.received = Some((echo_ns, sent_ns));
            self.reading = Some(ClockReading { remote_ns: sent_ns, local_ns: now_ns });
            self.unechoed_times_ns.retain(|&time_ns| time_ns > echo_ns);
            let age_ns = self.unechoed_times_ns.front().map_or(0, |time_ns| now_ns + self.clock_offset_ns - time_ns);
            self.congested_round_trip_ns = if age_ns >= MIN_CONGESTED_ROUND_TRIP_NS { age_ns } else { 0 };
        }
        is_newest
    }

    fn get_echo_ns(&self) -> Option<i64> {
        self.received.map(|(_, sent_ns)| sent_ns)
    }

    fn send_items(&mut self, socket: &DatagramSocket, now_ns: i64, echo_ns: Option<i64>, byte_count: usize) {
        let sent_ns = (now_ns + self.clock_offset_ns).max(self.sent_ns.map_or(0, |sent_ns| sent_ns + 1));
        self.sent_ns = Some(sent_ns);
        if self.unechoed_times_ns.len() < MAX_UNECHOED_COUNT {
            self.unechoed_times_ns.push_back(sent_ns);
        }
        if byte_count > 0 {
            let last_times_ns =
                self.unacknowledged_outputs.iter_mut().flat_map(|output| output.send_times_ns.last_mut());
            last_times_ns.for_each(|time_ns| _ = time_ns.get_or_insert(sent_ns));
        }
        let header = Header::Host { host_index: self.own_index, sent_ns, echo_ns };
        // A failed send is a lost datagram, which the next frame's items replace.
        let _ = socket.send_to(
            &seal_datagram(&self.key, header, self.items.drain(..byte_count).as_slice()),
            self.endpoint.background,
        );
    }
}

#[cfg(test)]
mod tests {
    use std::net::{SocketAddr, UdpSocket};

    use super::*;
    use crate::checkpoint::tests::create_snapshot;
    use crate::link::tests::create_output;

    struct Peer {
        socket: DatagramSocket,
        connection: HostConnection,
    }

    impl Peer {
        fn send_items(&mut self, now_ns: i64, item_count: u32) {
            for aircraft in 0..item_count {
                self.connection.queue_item(
                    &self.socket,
                    now_ns,
                    aircraft,
                    &Item::Quantities(Some([0.0; 12].into_iter().collect())),
                );
            }
            self.connection.flush_items(&self.socket, now_ns);
        }

        fn receive_datagram(&self) -> Vec<u8> {
            let mut buffer = [0; MAX_DATAGRAM_BYTES];
            let byte_count = self.socket.recv(&mut buffer).unwrap();
            buffer[..byte_count].to_vec()
        }

        /// Returns the number of items, if the datagram is accepted.
        fn accept_datagram(&mut self, now_ns: i64, datagram: &[u8]) -> Option<usize> {
            let (Header::Host { sent_ns, echo_ns, .. }, items) =
                open_datagram(datagram, &|_| Some(self.connection.key))?
            else {
                return None;
            };
            self.connection.accept_datagram(&self.socket, now_ns, sent_ns, echo_ns).then(|| items.count())
        }

        /// Repeats the unacknowledged outputs and sends those of `frames`, as one tick does.
        fn send_outputs(&mut self, frames: std::ops::Range<u64>) {
            self.connection.repeat_outputs(&self.socket, 0);
            for frame in frames {
                self.connection.queue_lane_message(&self.socket, 0, (0, 0), LaneMessage::Output(create_output(frame)));
            }
            self.send_items(0, 1);
        }

        /// Accepts the next datagram, and returns the frames of its outputs.
        fn receive_outputs(&mut self) -> Vec<u64> {
            let datagram = self.receive_datagram();
            assert!(datagram.len() <= 1452 && self.accept_datagram(0, &datagram).is_some());
            let (_, items) = open_datagram(&datagram, &|_| Some(self.connection.key)).unwrap();
            let get_frame = |(_, item)| match self.connection.receive_item(item)? {
                Item::Lane { message: LaneMessage::Output(output), .. } => Some(output.summary.frame.0),
                _ => None,
            };
            items.filter_map(get_frame).collect()
        }

        fn restart_connection(&mut self) {
            self.connection = HostConnection::new(0, self.connection.endpoint, self.connection.key);
        }
    }

    fn connect_peers() -> [Peer; 2] {
        let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let [mut sender, mut receiver] = [0, 1].map(|index| {
            let Ok(SocketAddr::V4(address)) = sockets[1 - index].local_addr() else { unreachable!() };
            let connection = HostConnection::new(
                index,
                Endpoint { prompt: address, background: address },
                DeviceKey::derive_from(b"secret"),
            );
            Peer { socket: sockets[index].try_clone().unwrap().into(), connection }
        });
        exchange_echoes(&mut sender, &mut receiver);
        [sender, receiver]
    }

    fn exchange_echoes(sender: &mut Peer, receiver: &mut Peer) {
        sender.send_items(0, 1);
        assert_eq!(receiver.accept_datagram(0, &receiver.receive_datagram()), None);
        assert_eq!(sender.accept_datagram(0, &sender.receive_datagram()), Some(0));
    }

    #[test]
    fn quantities_of_50_aircraft_fit_two_ethernet_frames() {
        let [mut sender, mut receiver] = connect_peers();
        sender.send_items(0, 50);
        let datagrams = [(); 2].map(|()| receiver.receive_datagram());
        assert!(datagrams.iter().all(|datagram| datagram.len() <= 1452));
        assert_eq!(datagrams.iter().map(|datagram| receiver.accept_datagram(0, datagram)).sum::<Option<_>>(), Some(50));
    }

    #[test]
    fn large_checkpoint_fits_ethernet_frames_and_arrives_whole_or_not_at_all() {
        let [mut sender, mut receiver] = connect_peers();
        // The second half of one checkpoint follows the first half of another.
        for (number, lost_index, expected) in [(1, Some(1), None), (2, Some(0), None), (3, None, Some(3))] {
            let snapshot = gerrow_device_store::Snapshot { bytes: vec![7; 2000], ..create_snapshot(number) }.into();
            let item = Item::ReplicaRequest(ReplicaRequest::Write { snapshot, sync_number: 0, is_awaited: false }, 0);
            sender.connection.queue_item(&sender.socket, 0, 0, &item);
            sender.connection.flush_items(&sender.socket, 0);
            let mut received_number = None;
            for index in 0..2 {
                let datagram = receiver.receive_datagram();
                assert!(datagram.len() <= 1472, "{}", datagram.len());
                let (_, items) = open_datagram(&datagram, &|_| Some(sender.connection.key)).unwrap();
                for (_, item) in items.filter(|_| lost_index != Some(index)) {
                    if let Some(Item::ReplicaRequest(ReplicaRequest::Write { snapshot, .. }, _)) =
                        receiver.connection.receive_item(item)
                    {
                        received_number = Some(snapshot.version.number);
                    }
                }
            }
            assert_eq!(received_number, expected);
        }
    }

    #[test]
    fn f3_output_is_sent_three_times_to_a_peer_that_acknowledges_nothing() {
        let [mut sender, mut receiver] = connect_peers();
        for (frames, expected) in [(1..2, &[1][..]), (2..3, &[1, 2]), (0..0, &[1, 2]), (0..0, &[2]), (0..0, &[])] {
            sender.send_outputs(frames);
            assert_eq!(receiver.receive_outputs(), expected);
        }
    }

    #[test]
    fn f3_only_the_outputs_of_a_lost_datagram_are_repeated() {
        for (lost_index, expected) in [(0, &[1, 2][..]), (1, &[3, 4]), (2, &[5]), (3, &[])] {
            let [mut sender, mut receiver] = connect_peers();
            // Two outputs of the largest size fill a datagram.
            sender.send_outputs(1..6);
            for index in 0..3 {
                if index == lost_index { _ = receiver.receive_datagram() } else { _ = receiver.receive_outputs() }
            }
            receiver.send_items(0, 1);
            sender.receive_outputs();
            sender.send_outputs(0..0);
            assert_eq!(receiver.receive_outputs(), expected);
        }
    }

    #[test]
    fn late_acknowledgement_of_the_first_datagram_ends_the_repetitions() {
        let [mut sender, mut receiver] = connect_peers();
        sender.send_outputs(1..2);
        assert_eq!(receiver.receive_outputs(), [1]);
        receiver.send_items(0, 1);
        sender.send_outputs(0..0);
        sender.receive_outputs();
        sender.send_outputs(0..0);
        assert_eq!([(); 2].map(|()| receiver.receive_outputs()), [vec![1], vec![]]);
    }

    /// Bug 1451.
    #[test]
    fn nothing_is_repeated_while_the_echo_shows_a_queue() {
        let [mut sender, mut receiver] = connect_peers();
        sender.send_outputs(0..0);
        let mut send_echo = |sender: &mut Peer, received_count, now_ns| {
            (0..received_count).for_each(|_| _ = receiver.receive_outputs());
            receiver.send_items(0, 1);
            assert!(sender.accept_datagram(now_ns, &sender.receive_datagram()).is_some());
        };
        sender.send_outputs(1..2);
        send_echo(&mut sender, 1, 5 * FRAME_NS);
        assert_eq!([9, 11].map(|count| sender.connection.admit_repetition(0, count * FRAME_NS)), [false, true]);
        sender.send_outputs(2..3);
        assert!(sender.connection.unacknowledged_outputs.iter().map(|entry| entry.output.summary.frame.0).eq([2]));
        send_echo(&mut sender, 2, 6 * FRAME_NS);
        assert_eq!([(); 2].map(|()| sender.connection.admit_repetition(0, 6 * FRAME_NS)), [true; 2]);
    }

    /// Bug 1451.
    #[test]
    fn one_repetition_probes_for_all_items_that_the_peer_has_not_echoed() {
        let [mut sender, _] = connect_peers();
        assert_eq!([(); 3].map(|()| sender.connection.admit_repetition(100, 105)), [true, false, false]);
        assert!(sender.connection.admit_repetition(105, 110));
    }

    #[test]
    fn p4_deadline_crosses_hosts_without_becoming_later() {
        let [mut sender, mut receiver] = connect_peers();
        // The sender's clock is 7 s ahead, and it reads the receiver's datagram after 10 ms.
        receiver.send_items(1_000_000_000, 1);
        sender.send_items(8_000_000_000, 0);
        receiver.accept_datagram(1_000_000_000, &receiver.receive_datagram());
        receiver.send_items(1_000_000_001, 1);
        assert_eq!(
            [(); 2].map(|()| sender.accept_datagram(8_010_000_000, &sender.receive_datagram())),
            [None, Some(1)]
        );
        let deadline_ns = receiver.connection.decode_time_ns(sender.connection.encode_time_ns(8_100_000_000));
        assert!((1_089_000_000..1_091_000_000).contains(&deadline_ns), "{deadline_ns}");
    }

    #[test]
    fn altered_replayed_and_old_datagrams_are_rejected_across_restarts() {
        let [mut sender, mut receiver] = connect_peers();
        sender.send_items(0, 1);
        let datagram = receiver.receive_datagram();
        for index in 0..datagram.len() {
            let mut altered = datagram.clone();
            altered[index] ^= 1;
            assert_eq!(receiver.accept_datagram(0, &altered), None);
            assert_eq!(receiver.accept_datagram(0, &datagram[..index]), None);
        }
        assert_eq!(receiver.accept_datagram(0, &datagram), Some(1));
        assert_eq!(receiver.accept_datagram(0, &datagram), None);

        sender.restart_connection();
        exchange_echoes(&mut sender, &mut receiver);
        sender.send_items(0, 2);
        let later_datagram = receiver.receive_datagram();
        assert_eq!(receiver.accept_datagram(2 * MAX_ECHO_AGE_NS, &later_datagram), None);
        assert_eq!(receiver.accept_datagram(0, &later_datagram), Some(2));
        assert_eq!(receiver.accept_datagram(0, &datagram), None);
        receiver.restart_connection();
        assert_eq!(receiver.accept_datagram(0, &later_datagram), None);
    }
}
