//! Links between replicas that are slow or long.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::timeout;

use super::super::transport::{PeerMessage, Purpose};
use super::*;

/// 5 Mbit/s.
const SLOW_NS_PER_BYTE: i64 = 1600;

impl Simulation {
    fn propose_bytes(&mut self, leader: usize, byte_count: usize) {
        let replica = self.hosts[leader].replica.as_mut().unwrap();
        replica.propose_entry(replica.get_term(), vec![1; byte_count]);
    }

    fn restart_hosts(&mut self) {
        (0..3).for_each(|index| self.start_host(index));
        self.end_faults();
    }
}

#[test]
fn follower_catches_up_at_the_rate_of_a_slow_link() {
    for seed in 0..10 {
        let mut simulation = Simulation { retained_bytes: RETAINED_LOG_BYTES, ..Simulation::new(seed, true) };
        simulation.restart_hosts();
        let [leader, follower, _] = simulation.find_roles();
        simulation.stop_host(follower, false);
        (0..2000).for_each(|_| simulation.propose_bytes(leader, 1000));
        simulation.run_for_seconds(1);
        simulation.append_ns_per_byte = SLOW_NS_PER_BYTE;
        simulation.start_host(follower);
        // The entries need 3.2 s, and each append that the simulation loses repeats those behind it.
        simulation.run_for_seconds(12);
        assert_eq!(simulation.get_replica(follower).get_leader(), Some(leader), "seed {seed}");
    }
}

#[test]
fn replicas_with_a_round_trip_of_400_ms_elect_a_leader_that_holds_its_lease() {
    for seed in 0..20 {
        let mut simulation = Simulation {
            latency_ns: 200 * MILLISECOND_NS,
            retained_bytes: RETAINED_LOG_BYTES,
            ..Simulation::new(seed, true)
        };
        (0..3).for_each(|index| simulation.start_host(index));
        simulation.run_for_seconds(15);
        let [leader, follower, _] = simulation.find_roles();
        // A lost append costs two round trips.
        let assert_progress = |simulation: &mut Simulation| {
            let value_count = simulation.hosts[follower].disk.values.len();
            simulation.run_for_seconds(3);
            assert!(simulation.hosts[follower].disk.values.len() > value_count, "seed {seed}");
        };
        for _ in 0..5 {
            assert_progress(&mut simulation);
            assert!(simulation.get_replica(leader).get_lease_end_ns() > Some(simulation.now_ns), "seed {seed}");
        }
        simulation.stop_host(leader, false);
        simulation.run_for_seconds(15);
        assert_progress(&mut simulation);
    }
}

/// Returns a group that has a leader, on connections that lose nothing.
pub(super) fn start_distant_group(seed: u64, round_trip_ms: i64) -> Simulation {
    let mut simulation = Simulation {
        latency_ns: round_trip_ms * MILLISECOND_NS / 2,
        loss_ratio: 0.0,
        retained_bytes: RETAINED_LOG_BYTES,
        ..Simulation::new(seed, true)
    };
    simulation.links = Default::default();
    (0..3).for_each(|index| simulation.start_host(index));
    while simulation.find_leader().is_none() {
        assert!(simulation.now_ns < 60_000 * MILLISECOND_NS, "seed {seed}: the replicas did not agree on a leader");
        simulation.run_step();
    }
    simulation.run_for_seconds(2);
    simulation.run_for_up_to(1000);
    simulation
}

impl Simulation {
    /// Returns the latency of a read at the replica `index`, which repeats its request on each tick, as the service does.
    fn measure_read_ns(&mut self, index: usize) -> i64 {
        let (start_ns, mut numbers) = (self.now_ns, Vec::new());
        let shown_count = self.shown[&0].len();
        while !numbers.iter().any(|number| self.confirmed_reads.contains(number)) {
            assert!(self.now_ns - start_ns < 60_000 * MILLISECOND_NS, "replica {index} confirms no read");
            if (self.now_ns - start_ns) % TICK_NS == 0 {
                let number = self.read_lengths.len() as u64;
                self.read_lengths.push(shown_count);
                self.hosts[index].replica.as_mut().unwrap().request_read(number);
                numbers.push(number);
            }
            self.run_step();
        }
        self.now_ns - start_ns
    }
}

/// Bug 1033.
#[test]
fn distant_survivors_elect_a_leader_in_one_term() {
    for (seed, round_trip_ms) in (0..60).zip([0, 200, 400, 600].into_iter().cycle()) {
        let mut simulation = start_distant_group(seed, round_trip_ms);
        let [leader, follower, _] = simulation.find_roles();
        let term = simulation.get_replica(leader).get_term();
        simulation.stop_host(leader, false);
        simulation.measure_read_ns(follower);
        assert_eq!(simulation.get_replica(follower).get_term(), term + 1, "seed {seed}");
    }
}

/// Bug 1034.
#[test]
fn read_takes_one_round_trip_at_every_replica() {
    for seed in 0..10 {
        let mut simulation = start_distant_group(seed, 600);
        for index in 0..3 {
            let latency_ms = simulation.measure_read_ns(index) / MILLISECOND_NS;
            assert!((600..900).contains(&latency_ms), "seed {seed}: replica {index} took {latency_ms} ms");
        }
    }
}

/// Bug 1034.
#[test]
fn timeout_of_a_read_covers_a_failover() {
    for (seed, round_trip_ms) in (0..60).zip([0, 200, 400, 600].into_iter().cycle()) {
        let mut simulation = start_distant_group(seed, round_trip_ms);
        let [leader, follower, _] = simulation.find_roles();
        simulation.stop_host(leader, false);
        let latency_ns = simulation.measure_read_ns(follower);
        let extension_ns = simulation.get_replica(follower).get_timeout_extension_ns(simulation.now_ns);
        assert!(latency_ns < LEADER_TIMEOUT.as_nanos() as i64 + extension_ns, "seed {seed}: {latency_ns} ns");
        assert_eq!(extension_ns == 0, round_trip_ms == 0, "seed {seed}");
    }
}

/// A follower's read needs no round of heartbeats, which must not let a deposed leader confirm it.
#[test]
fn deposed_leader_confirms_no_read() {
    for seed in 0..20 {
        let mut simulation = start_distant_group(seed, 0);
        let [leader, follower, other] = simulation.find_roles();
        // The leader hears nothing but its followers' reads, and so never learns of the next term.
        simulation.hosts[leader].paused_until_ns = i64::MAX;
        simulation.run_for_seconds(2);
        let mut deposed = simulation.hosts[leader].replica.take().unwrap();
        for index in [follower, other] {
            let (now_ns, number) = (simulation.now_ns, simulation.read_lengths.len() as u64);
            simulation.read_lengths.push(simulation.shown[&0].len());
            let boots = simulation.get_replica(index).list_boots(now_ns);
            let (sender_boot, receiver_boot) = (boots[index].unwrap(), deposed.list_boots(now_ns)[leader]);
            let data = [number.to_le_bytes(), sender_boot.to_le_bytes()].concat().into();
            let request = Message {
                msg_type: MessageType::MsgReadIndex,
                from: index as u64 + 1,
                to: leader as u64 + 1,
                entries: vec![raft::eraftpb::Entry { data, ..Default::default() }].into(),
                ..Message::default()
            };
            let body = Body::Raft(request.write_to_bytes().unwrap());
            deposed.handle_envelope(index, Envelope { sender_boot, receiver_boot, body }, now_ns);
            let outputs = deposed.take_outputs(now_ns);
            assert!(!outputs.is_empty(), "seed {seed}");
            for output in outputs {
                if let Output::Send { receiver, envelope } = output {
                    simulation.links[leader][receiver][0].push_back((now_ns, envelope));
                }
            }
            simulation.run_for_seconds(1);
            assert!(!simulation.confirmed_reads.contains(&number), "seed {seed}");
        }
    }
}

async fn bind_listener() -> TcpListener {
    TcpListener::bind("127.0.0.1:0").await.unwrap()
}

/// Replica 1 of the group is at `address`, and the other listens on an unused port.
fn create_membership(own_index: usize, address: std::net::SocketAddr) -> Membership {
    let create_link = |address| ReplicaLink { host: String::new(), address, api_address: address, key: [1; 32] }.into();
    let replicas = vec![create_link(([127, 0, 0, 1], 0).into()), create_link(address)];
    Membership { replicas, own_index, ..Membership::default() }
}

#[tokio::test]
async fn heartbeat_overtakes_the_entries_that_its_link_has_not_carried() {
    let listener = bind_listener().await;
    let [sender, receiver] = [0, 1].map(|index| Arc::new(create_membership(index, listener.local_addr().unwrap())));
    let (events, _event_queue) = tokio::sync::mpsc::unbounded_channel();
    let transport = Transport::start_tasks(&sender, Default::default(), &EventSender(events)).unwrap();
    let mut unread_connections = Vec::new();
    let receive_message = async {
        loop {
            // A failed attempt to connect empties the queues.
            for body in [Body::RaftAppend(vec![0; 1 << 20]), Body::Raft(vec![7])] {
                transport.send_message(1, PeerMessage::Replica(Envelope { sender_boot: 1, receiver_boot: None, body }));
            }
            let accept = async || Connection::accept_peer(&receiver, listener.accept().await?.0).await;
            let Ok((first, second)) = tokio::try_join!(accept(), accept()) else { continue };
            for mut connection in [first, second] {
                if let Ok(Purpose::Messages) = connection.read_frame(Duration::MAX).await
                    && let Ok(message) = connection.read_frame(Duration::MAX).await
                {
                    return message;
                }
                unread_connections.push(connection);
            }
        }
    };
    let message = timeout(Duration::from_secs(60), receive_message).await.unwrap();
    assert!(matches!(message, PeerMessage::Replica(Envelope { body: Body::Raft(_), .. })));
}

#[tokio::test]
async fn frame_may_take_longer_than_the_timeout_while_its_bytes_arrive() {
    const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
    let (listener, proxy) = (bind_listener().await, bind_listener().await);
    let [sender, receiver] = [0, 1].map(|index| create_membership(index, proxy.local_addr().unwrap()));
    let receiver_address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        let (mut from_sender, mut to_sender) = proxy.accept().await?.0.into_split();
        let (mut from_receiver, mut to_receiver) = TcpStream::connect(receiver_address).await?.into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_receiver, &mut to_sender).await });
        let mut buffer = [0; 100];
        while let byte_count @ 1.. = from_sender.read(&mut buffer).await? {
            to_receiver.write_all(&buffer[..byte_count]).await?;
            sleep(Duration::from_millis(10)).await;
        }
        anyhow::Ok(())
    });
    let accept = async { Connection::accept_peer(&receiver, listener.accept().await?.0).await };
    let (mut sending, mut receiving) = tokio::try_join!(Connection::connect_to_peer(&sender, 1), accept).unwrap();
    let (payload, start_time) = (vec![7_u8; 25_000], Instant::now());
    let send = async { sending.write_frame(&payload).await.and(sending.flush_frames().await) };
    let (_, received) = tokio::try_join!(send, receiving.read_frame::<Vec<u8>>(IDLE_TIMEOUT)).unwrap();
    assert!(received == payload && start_time.elapsed() > IDLE_TIMEOUT);
}
