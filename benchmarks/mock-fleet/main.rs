//! `mock-fleet FLEET_FILE KEY_DIRECTORY` answers the gateway for every aircraft of a fleet on loopback addresses.
//!
//! When its input ends, it prints how many commands have executed, and how many distinct IDs they had.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use anyhow::{Context, Result, bail};
use gerrow_fleet::{AddressBook, Fleet, HostKeys, ProcessId};
use gerrow_gateway_core::test_support::MockAircraft;
use gerrow_protocol::node::Action;
use gerrow_protocol::wire::peek_header;
use gerrow_record::{Frame, Process};
use gerrow_relay::{MAX_PACKET_BYTES, Relay, peek_packet_header};
use gerrow_runtime::clock::read_monotonic_ns;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

const MILLISECOND_NS: i64 = 1_000_000;

struct Aircraft {
    mock: MockAircraft,
    relays: [Relay; 2],
    last_frame: Frame,
}

/// The aircraft's frames begin at 20 different phases.
fn read_frame_time_ns(aircraft: u32) -> Result<i64> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_nanos() as i64 - i64::from(aircraft % 20) * MILLISECOND_NS)
}

/// Runs this thread's share of the aircraft. Their relays have one socket, whose address the gateway learns from them.
fn run_aircraft(
    fleet: &Fleet,
    keys: &[HostKeys],
    (thread_index, thread_count): (usize, usize),
    is_stopped: &AtomicBool,
) -> Result<Vec<MockAircraft>> {
    let (addresses, mut all_aircraft) = (AddressBook::resolve_hosts(fleet.clone())?, BTreeMap::new());
    for aircraft in (0..fleet.aircraft_count).skip(thread_index).step_by(thread_count) {
        let ids = fleet.topology.iter_peers().map(|process| ProcessId { aircraft, process });
        let rings = ids.map(|id| keys[fleet.get_host(id)].get_ring(id).cloned()).collect::<Option<Vec<_>>>();
        let rings = rings.context("the key files are for another fleet file")?;
        let replicas = Vec::from_iter(addresses.list_replicas(aircraft).iter().map(|replica| replica.link));
        let relays = Process::CONTROLLERS
            .map(|controller| Relay::new(&rings[controller.get_index()], 0, replicas.clone(), rand::random()));
        all_aircraft.insert(aircraft, Aircraft { mock: MockAircraft::new(rings), relays, last_frame: Frame(0) });
    }
    let (socket, mut buffer) = (UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?, [0; MAX_PACKET_BYTES]);
    socket.set_nonblocking(true)?;
    rustix::net::sockopt::set_socket_recv_buffer_size(&socket, 4 << 20)?;
    // When each aircraft next has work. Scanning the aircraft themselves would take a core for each 1,000.
    let mut due_times_ns = vec![(0, 0); all_aircraft.len()];
    due_times_ns.iter_mut().zip(all_aircraft.keys()).for_each(|(due, &number)| due.0 = number);
    while !is_stopped.load(Ordering::Relaxed) {
        poll(&mut [PollFd::new(&socket, PollFlags::IN)], Some(&Timespec { tv_sec: 0, tv_nsec: MILLISECOND_NS }))?;
        let now_ns = read_monotonic_ns();
        while let Ok((byte_count, SocketAddr::V4(source))) = socket.recv_from(&mut buffer) {
            let Some(path) = peek_packet_header(&buffer[..byte_count]).map(|header| header.path) else { continue };
            let Some(Aircraft { mock, relays, .. }) = all_aircraft.get_mut(&path.aircraft) else { continue };
            let frame_time_ns = read_frame_time_ns(path.aircraft)?;
            due_times_ns[path.aircraft as usize / thread_count].1 = now_ns;
            relays[usize::from(path.relay_index)].handle_packet(
                now_ns,
                source,
                &buffer[..byte_count],
                |process, datagram| mock.handle_datagram(frame_time_ns, process, datagram),
            );
        }
        for (number, due_ns) in due_times_ns.iter_mut().filter(|(_, due_ns)| *due_ns <= now_ns) {
            let Aircraft { mock, relays, last_frame } =
                all_aircraft.get_mut(number).context("an aircraft is absent")?;
            let frame_time_ns = read_frame_time_ns(*number)?;
            let frame = Frame::from_time_ns(frame_time_ns);
            if std::mem::replace(last_frame, frame) != frame {
                mock.run_frame(frame);
            }
            for action in mock.outbox.actions.drain(..) {
                let Action::Send { class, datagram, .. } = action else { continue };
                let datagram = &mock.outbox.bytes[datagram];
                let sender = peek_header(datagram).context("a mock's datagram has no header")?.sender;
                relays.iter_mut().for_each(|relay| relay.queue_datagram(now_ns, sender, class, datagram));
            }
            mock.outbox.clear();
            for relay in relays.iter_mut().filter(|relay| relay.get_deadline_ns() <= now_ns) {
                relay.poll_packets(now_ns, |address, packet| _ = socket.send_to(packet, address));
            }
            let next_frame_ns = now_ns + (frame + 1).get_start_ns() - frame_time_ns;
            *due_ns = relays.iter().map(Relay::get_deadline_ns).fold(next_frame_ns, i64::min);
        }
    }
    Ok(all_aircraft.into_values().map(|aircraft| aircraft.mock).collect())
}

fn main() -> Result<()> {
    let [_, fleet_path, key_directory] = &Vec::from_iter(std::env::args())[..] else {
        bail!("usage: mock-fleet FLEET_FILE KEY_DIRECTORY")
    };
    let fleet = &Fleet::read_file(fleet_path.as_ref())?;
    let read_keys = |host| HostKeys::read_file(format!("{key_directory}/{host}.keys").as_ref());
    let keys = &fleet.hosts.iter().map(read_keys).collect::<Result<Vec<_>>>()?;
    let thread_count = std::thread::available_parallelism()?.get().div_ceil(2);
    let is_stopped = &AtomicBool::new(false);
    let mocks = std::thread::scope(|scope| {
        let threads = Vec::from_iter(
            (0..thread_count)
                .map(|index| scope.spawn(move || run_aircraft(fleet, keys, (index, thread_count), is_stopped))),
        );
        let _ = std::io::copy(&mut std::io::stdin(), &mut std::io::sink());
        is_stopped.store(true, Ordering::Relaxed);
        threads.into_iter().map(|thread| thread.join().expect("a thread panicked")).collect::<Result<Vec<_>>>()
    })?;
    let execution_count: usize = mocks.iter().flatten().map(|mock| mock.execution_count).sum();
    println!("{execution_count} {}", mocks.iter().flatten().map(|mock| mock.executed_ids.len()).sum::<usize>());
    Ok(())
}
