//! Two machines on loopback addresses. The first has the sensors of two aircraft, and the second has the rest.

use std::net::Ipv4Addr;

use super::*;

const SENSOR: Process = Process::SENSORS[0];
const CHANNEL: Process = Process::CHANNELS[1];

struct Machines {
    relays: [Relay; 2],
    /// Of `SENSOR` and `CHANNEL`, by aircraft.
    sensors: [UdpSocket; 2],
    channels: [UdpSocket; 2],
}

impl Machines {
    fn new(test_index: u32) -> Self {
        let ips = [0, 1].map(|host| {
            Ipv4Addr::from_bits(127 << 24 | (std::process::id() & 0x1f_ffff) << 3 | test_index << 1 | host)
        });
        let trunks = ips.map(|ip| SocketAddrV4::new(ip, 17_100));
        let get_host = |process| usize::from(!Process::SENSORS.contains(&process));
        let get_endpoint = |aircraft: u32, process| {
            get_proxy(SocketAddrV4::new(ips[get_host(process)], 17_200 + 100 * aircraft as u16), process)
        };
        let create_relay = |host: usize| {
            let list_routes = |aircraft| {
                std::array::from_fn(|index| match Process::from_index(index).unwrap() {
                    process if get_host(process) == host => Route::Local(get_endpoint(aircraft, process)),
                    _ => Route::Remote(trunks[1 - host]),
                })
            };
            let routes = (0..2).map(|aircraft| (aircraft, list_routes(aircraft))).collect();
            Relay::bind_sockets(RelayConfig { trunk: trunks[host], routes }).unwrap()
        };
        let bind_process = |aircraft, process| {
            let socket = bind_socket(get_endpoint(aircraft, process).prompt).unwrap();
            socket.set_nonblocking(false).unwrap();
            socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            socket
        };
        let [sensors, channels] =
            [SENSOR, CHANNEL].map(|process| [0, 1].map(|aircraft| bind_process(aircraft, process)));
        Self { relays: [0, 1].map(create_relay), sensors, channels }
    }

    fn send_sample(&self, aircraft: usize, datagram: &[u8]) {
        self.sensors[aircraft].send_to(datagram, get_proxy(self.relays[0].config.trunk, CHANNEL).prompt).unwrap();
    }

    /// A constant time keeps the tests independent of the machine's speed.
    fn forward_datagrams(&mut self, now_ns: i64) {
        self.relays.iter_mut().for_each(|relay| relay.forward_datagrams(|| now_ns));
    }

    fn receive_sample(&self, aircraft: usize) -> Vec<u8> {
        let mut buffer = [0; 2000];
        let (byte_count, source) = self.channels[aircraft].recv_from(&mut buffer).unwrap();
        assert_eq!(source, get_proxy(self.relays[1].config.trunk, SENSOR).prompt.into());
        buffer[..byte_count].to_vec()
    }
}

#[test]
fn datagrams_share_a_packet_and_arrive_from_their_senders_proxy() {
    let mut machines = Machines::new(0);
    let samples = [vec![1; 10], vec![2; 20]];
    (0..2).for_each(|aircraft| machines.send_sample(aircraft, &samples[aircraft]));
    machines.forward_datagrams(read_monotonic_ns());
    assert_eq!(machines.relays[1].batch.iter_datagrams().count(), 1);
    assert_eq!([0, 1].map(|aircraft| machines.receive_sample(aircraft)), samples);

    machines.send_sample(0, &[3; MAX_DATAGRAM_BYTES + 1]);
    machines.send_sample(0, &[4; MAX_DATAGRAM_BYTES]);
    machines.forward_datagrams(read_monotonic_ns());
    assert_eq!(machines.receive_sample(0), [4; MAX_DATAGRAM_BYTES]);
}

#[test]
fn packet_counts_only_from_the_relay_of_its_sender() {
    let mut machines = Machines::new(1);
    let create_packet = |aircraft, sender, datagram| {
        let mut queue = PacketQueue::default();
        queue.push_entry(&Entry { aircraft, sender, receiver: CHANNEL, is_background: false, datagram });
        queue.iter_packets().next().unwrap().to_vec()
    };
    let (source, trunk) = (&machines.relays[0].sockets[0], machines.relays[1].config.trunk);
    machines.sensors[0].send_to(&create_packet(0, SENSOR, &[1]), trunk).unwrap();
    for (aircraft, sender) in [(0, Process::SURFACES), (0, Process::GATEWAY), (2, SENSOR)] {
        source.send_to(&create_packet(aircraft, sender, &[2]), trunk).unwrap();
    }
    machines.send_sample(0, &[3]);
    machines.forward_datagrams(read_monotonic_ns());
    assert_eq!(machines.receive_sample(0), [3]);
}

#[test]
fn babbler_is_muted_in_the_kernel_and_only_for_a_while() {
    let (now_ns, mut machines) = (read_monotonic_ns(), Machines::new(2));
    while machines.relays[0].senders.get_deadline_ns() == i64::MAX {
        (0..50).for_each(|_| machines.send_sample(0, &[0]));
        machines.relays[0].forward_datagrams(|| now_ns);
    }
    (0..20_000).for_each(|_| machines.send_sample(0, &[0]));
    machines.send_sample(1, &[7]);
    machines.forward_datagrams(now_ns);
    assert_eq!(machines.relays[0].batch.iter_datagrams().count(), 1);
    assert_eq!(machines.receive_sample(1), [7]);

    machines.relays[0].forward_datagrams(|| now_ns + 1_000_000_000);
    machines.send_sample(0, &[8]);
    machines.forward_datagrams(now_ns + 1_000_000_000);
    let babbled_count = (0..).take_while(|_| machines.receive_sample(0) != [8]).count();
    assert!(babbled_count <= 256, "{babbled_count}");
}

#[test]
fn backlog_of_a_pause_after_receiving_mutes_nobody() {
    let (start_ns, mut machines) = (read_monotonic_ns(), Machines::new(3));
    let (now_ns, resumed_ns) = (std::cell::Cell::new(start_ns), start_ns + 10_000_000_000);
    machines.send_sample(0, &[0]);
    machines.relays[0].forward_datagrams(|| now_ns.replace(resumed_ns));
    (0..300).for_each(|_| machines.send_sample(0, &[0]));
    machines.relays[0].forward_datagrams(|| resumed_ns);
    assert_eq!(machines.relays[0].senders.get_deadline_ns(), i64::MAX);
}
