//! A process's UDP sockets.

use std::io::IoSlice;
use std::net::{SocketAddrV4, UdpSocket};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use anyhow::anyhow;
use arrayvec::ArrayVec;
use gerrow_protocol::node::{Action, Outbox, TrafficClass, Wakeup};
use gerrow_record::FRAME_NS;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::net::{MMsgHdr, SendAncillaryBuffer, SendFlags, SocketAddrAny, sendmmsg, sendto};
use rustix::time::{ClockId, clock_getres};
use socket2::SockRef;

use crate::clock::{WAKEUP_LATENCY_NS, read_monotonic_ns, read_wall_ns};
use crate::host_aliases::resolve_ipv4_address;
use crate::muting::RateLimiter;
use crate::router::Router;
use crate::socket::DatagramSocket;
use crate::system::{ReceiveBatch, enable_timestamps};

const MAX_SEND_BATCH_COUNT: usize = 16;

/// Holds the backlog of a pause or a babbler's first burst. The kernel caps it at `net.core.rmem_max`.
const SOCKET_BUFFER_BYTES: usize = 512 << 10;

/// Bounds the delay of a SIGTERM that arrives between the check of its flag and the start of the wait.
const MAX_WAIT_NS: i64 = 999_999_999;

/// The timeout of a blocking receive, which a datagram in each frame keeps from expiring.
const RECEIVE_TIMEOUT_NS: i64 = FRAME_NS + FRAME_NS / 20;

/// What the last wait found out about the prompt socket.
#[derive(Clone, Copy, PartialEq, Eq)]
enum PromptState {
    Empty,
    Unknown,
    /// The batch holds its datagrams.
    Received {
        has_more: bool,
    },
}

/// Returns a non-blocking socket on `address`, or an error that says what to change.
pub fn bind_socket(address: SocketAddrV4) -> anyhow::Result<DatagramSocket> {
    let socket = UdpSocket::bind(address).map_err(|error| match Errno::from_io_error(&error) {
        Some(Errno::ADDRINUSE) => anyhow!(
            "UDP address {address} is in use; stop the program that `ss -ulpn sport = {}` shows, or choose another \
             base port",
            address.port()
        ),
        Some(Errno::ADDRNOTAVAIL) => {
            anyhow!("{} is not an address of this machine; check the host's name or index", address.ip())
        }
        _ => anyhow!("cannot bind UDP address {address}: {error}"),
    })?;
    socket.set_nonblocking(true)?;
    SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    Ok(socket.into())
}

pub struct Bus {
    prompt: Arc<DatagramSocket>,
    background: Option<DatagramSocket>,
    /// The wall-clock time just after the background socket was last read, if its datagrams have timestamps.
    background_read_ns: Option<i64>,
    /// Also ends a wait. Only a process without a background socket has one.
    device: Option<OwnedFd>,
    router: Router,
    own_address: SocketAddrV4,
    uses_plain_calls: bool,
    limiter: RateLimiter,
    /// The muted sources that the attached filter drops; with none there is no filter.
    filtered_sources: u32,
    batch: ReceiveBatch,
    prompt_state: PromptState,
    /// Whether the last batch may have left datagrams in the queues.
    may_have_more: bool,
    /// When the last wait began, unless it found the prompt socket empty.
    answered_wait_ns: Option<i64>,
    /// The kernel rounds [`RECEIVE_TIMEOUT_NS`] up to ticks, and adds up to one.
    max_receive_ns: i64,
}

impl Bus {
    /// Binds the endpoint of the router's process. With `uses_plain_calls`, each datagram takes its own system call.
    /// `driver_socket` is bound to the background address, if the process's driver sends from there.
    pub fn bind_endpoint(
        router: Router,
        uses_plain_calls: bool,
        driver_socket: Option<UdpSocket>,
    ) -> anyhow::Result<Self> {
        let (endpoint, topology) = (router.get_own_endpoint(), router.get_topology());
        let prompt = bind_socket(endpoint.prompt)?;
        prompt.set_nonblocking(false)?;
        prompt.set_read_timeout(Some(Duration::from_nanos(RECEIVE_TIMEOUT_NS as u64)))?;
        let background = TrafficClass::Background
            .is_bound_by(router.get_process(), topology)
            .then(|| driver_socket.map_or_else(|| bind_socket(endpoint.background), |socket| Ok(socket.into())))
            .transpose()?;
        let timestamped = background.as_ref().filter(|_| TrafficClass::Background.is_timestamped(topology));
        let background_read_ns = timestamped.map(|socket| enable_timestamps(socket).map(|()| 0)).transpose()?;
        let tick_ns = clock_getres(ClockId::MonotonicCoarse).tv_nsec.max(1);
        Ok(Self {
            prompt: Arc::new(prompt),
            prompt_state: PromptState::Unknown,
            may_have_more: false,
            answered_wait_ns: None,
            max_receive_ns: ((RECEIVE_TIMEOUT_NS - 1) / tick_ns + 2) * tick_ns,
            background,
            background_read_ns,
            device: None,
            own_address: endpoint.prompt,
            router,
            uses_plain_calls,
            limiter: RateLimiter::new(read_monotonic_ns()),
            filtered_sources: 0,
            batch: ReceiveBatch::new(),
        })
    }

    /// Returns a function with which another thread ends [`Self::wait_for_input`]. It sends an empty datagram, so
    /// the wait needs no further descriptor; a full queue drops it, but then the wait ends anyway.
    pub(crate) fn create_waker(&self) -> impl Fn() + Send + 'static {
        let (socket, address) = (Arc::clone(&self.prompt), self.own_address);
        move || _ = socket.send_with(|socket| Ok(sendto(socket, &[], SendFlags::DONTWAIT, &address)?))
    }

    /// The process's own endpoint must be the same in `router`.
    pub(crate) fn replace_router(&mut self, router: Router) {
        self.router = router;
        // An attached filter has the earlier cookies.
        self.replace_filter();
    }

    pub(crate) fn list_heap(&self, set: &mut gerrow_protocol::WorkingSet) {
        set.add_value(&*self.prompt);
        self.batch.list_heap(set);
    }

    pub(crate) fn watch_descriptor(&mut self, device: OwnedFd) {
        self.device = Some(device);
    }

    /// Sleeps until a datagram, a handled signal or [`WAKEUP_LATENCY_NS`] before the deadline.
    ///
    /// A process that gets a datagram in each frame blocks in the receive call, which saves a call and a precise timer.
    pub(crate) fn wait_for_input(&mut self, wakeup: Wakeup) {
        let now_ns = read_monotonic_ns();
        let deadline_ns =
            self.limiter.get_deadline_ns().map_or(wakeup.deadline_ns, |unmute_ns| unmute_ns.min(wakeup.deadline_ns));
        let timeout_ns = deadline_ns.saturating_sub(now_ns + WAKEUP_LATENCY_NS);
        let background = self.background.as_ref().filter(|_| wakeup.on_background).map(AsFd::as_fd);
        let second_source = self.device.as_ref().map(AsFd::as_fd).or(background);
        let is_periodic = self.answered_wait_ns.is_some_and(|start_ns| now_ns - start_ns < RECEIVE_TIMEOUT_NS);
        self.prompt_state = if is_periodic
            && timeout_ns >= self.max_receive_ns
            && second_source.is_none()
            && !self.uses_plain_calls
        {
            match self.batch.wait_on(&self.prompt) {
                0 => PromptState::Unknown,
                count => PromptState::Received { has_more: count == ReceiveBatch::MAX_AWAITED_COUNT },
            }
        } else {
            let timeout = Timespec { tv_sec: 0, tv_nsec: timeout_ns.clamp(0, MAX_WAIT_NS) };
            let mut sockets = [self.prompt.as_fd(), second_source.unwrap_or(self.prompt.as_fd())]
                .map(|source| PollFd::from_borrowed_fd(source, PollFlags::IN));
            // The kernel checks the sockets once more after a timeout, so an empty result is current.
            let result = poll(&mut sockets[..1 + usize::from(second_source.is_some())], Some(&timeout));
            if result.is_ok() && sockets[0].revents().is_empty() { PromptState::Empty } else { PromptState::Unknown }
        };
        self.answered_wait_ns = (self.prompt_state != PromptState::Empty).then_some(now_ns);
    }

    /// Receives one batch, background socket first. Returns whether more datagrams may be waiting.
    pub(crate) fn receive_batch(&mut self) -> bool {
        let state = std::mem::replace(&mut self.prompt_state, PromptState::Unknown);
        if !matches!(state, PromptState::Received { .. }) {
            self.batch.clear_datagrams();
        }
        match (&self.background, &mut self.background_read_ns) {
            (Some(background), Some(read_ns)) => {
                self.batch.receive_with_timestamps(background, self.uses_plain_calls);
                *read_ns = read_wall_ns();
            }
            (Some(background), None) => self.batch.receive_from(background, self.uses_plain_calls),
            (None, _) => {}
        }
        if state == PromptState::Unknown {
            self.batch.receive_from(&self.prompt, self.uses_plain_calls);
        }
        self.may_have_more = self.batch.is_full() || state == PromptState::Received { has_more: true };
        self.may_have_more
    }

    /// Passes the batch's datagrams from unmuted sources to `handle`, those of a timestamped socket with an estimate of
    /// their time in the queue. Returns how many sources became muted.
    ///
    /// The kernel's timestamps are on the wall clock, so the estimate serves only to detect congestion.
    pub(crate) fn deliver_batch(&mut self, now_ns: i64, mut handle: impl FnMut(Option<i64>, &[u8])) -> u32 {
        for ((source, datagram), arrival_ns) in self.batch.iter_with_timestamps() {
            let (sender, payload) = self.router.identify_sender(datagram);
            if source != self.own_address && self.limiter.admit_datagram(now_ns, sender) {
                let times_ns = self.background_read_ns.zip(arrival_ns);
                handle(times_ns.map(|(read_ns, arrival_ns)| (read_ns - arrival_ns).max(0)), payload);
            }
        }
        self.limiter.finish_batch(now_ns, !self.may_have_more);
        if self.limiter.get_muted_sources() == self.filtered_sources { 0 } else { self.replace_filter() }
    }

    #[cold]
    fn replace_filter(&mut self) -> u32 {
        let muted_sources = self.limiter.get_muted_sources();
        for socket in self.background.iter().chain([&*self.prompt]).map(SockRef::from) {
            // If the kernel refuses the filter, the limiter still drops the datagrams after they are received.
            if muted_sources == 0 || socket.attach_filter(&self.router.build_filter(&self.limiter)).is_err() {
                let _ = socket.detach_filter();
            }
        }
        (muted_sources & !std::mem::replace(&mut self.filtered_sources, muted_sources)).count_ones()
    }

    /// Performs every [`Action::Send`] of `outbox`.
    pub(crate) fn send_datagrams(&mut self, outbox: &Outbox) {
        let mut batch = ArrayVec::<_, MAX_SEND_BATCH_COUNT>::new();
        for action in &outbox.actions {
            let Action::Send { receiver, class, datagram } = action else { continue };
            for (address, cookie) in self.router.list_destinations(*receiver, *class) {
                batch.push((
                    resolve_ipv4_address(address).into(),
                    [cookie, &outbox.bytes[datagram.clone()]].map(IoSlice::new),
                ));
                if batch.is_full() || self.uses_plain_calls {
                    send_batch(&self.prompt, &batch);
                    batch.clear();
                }
            }
        }
        send_batch(&self.prompt, &batch);
    }
}

/// Like the network, it drops a datagram that it can't send.
fn send_batch(socket: &DatagramSocket, batch: &[(SocketAddrAny, [IoSlice; 2])]) {
    let mut controls: ArrayVec<_, MAX_SEND_BATCH_COUNT> =
        batch.iter().map(|_| SendAncillaryBuffer::default()).collect();
    let headers = batch
        .iter()
        .zip(&mut controls)
        .map(|((address, parts), control)| MMsgHdr::new_with_addr(address, parts, control));
    let (mut headers, mut index) = (ArrayVec::<_, MAX_SEND_BATCH_COUNT>::from_iter(headers), 0);
    while index < headers.len() {
        // The call stops at the first datagram that fails. An unreachable peer must not silence us to the others.
        // It reports the error only if that datagram is the first.
        let result = socket.send_with(|socket| Ok(sendmmsg(socket, &mut headers[index..], SendFlags::DONTWAIT)?));
        index += result.unwrap_or(0).max(1);
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::net::Ipv4Addr;

    use gerrow_protocol::keys::{KeyRing, derive_key_rings};
    use gerrow_record::{Process, Topology};

    use super::*;
    use crate::{Endpoint, RelayAddresses, Routes};

    fn derive_keys(process: Process) -> KeyRing {
        derive_key_rings(b"secret", 0, Topology::ONE_LANE).swap_remove(process.get_index())
    }

    /// Returns routes on a loopback address of this process, and on ports of `test_index`.
    fn create_routes(test_index: u16) -> Routes {
        let ip = Ipv4Addr::from_bits(127 << 24 | std::process::id() << 2);
        let get_address = |offset: usize| SocketAddrV4::new(ip, 17_000 + 100 * test_index + offset as u16);
        let get_endpoint = |index| Endpoint { prompt: get_address(2 * index), background: get_address(2 * index + 1) };
        Routes {
            peers: std::array::from_fn(get_endpoint),
            relays: [40, 41].map(|index| RelayAddresses { bus: get_endpoint(index), ground: get_address(index) }),
            gateway_replicas: (90..93).map(get_address).collect(),
        }
    }

    pub(crate) fn bind_channels(test_index: u16, uses_plain_calls: bool) -> [Bus; 3] {
        let create_router = |process| Router::new(derive_keys(process), create_routes(test_index));
        Process::CHANNELS.map(|process| Bus::bind_endpoint(create_router(process), uses_plain_calls, None).unwrap())
    }

    fn send_to_first(bus: &mut Bus, class: TrafficClass, values: impl IntoIterator<Item = u8>) {
        let mut outbox = Outbox::default();
        values.into_iter().for_each(|value| outbox.send_datagram(Process::CHANNELS[0], class, &[value]));
        bus.send_datagrams(&outbox);
    }

    fn receive_all(bus: &mut Bus) -> Vec<u8> {
        let mut values = Vec::new();
        loop {
            let has_more = bus.receive_batch();
            bus.deliver_batch(read_monotonic_ns(), |_, datagram| values.extend_from_slice(datagram));
            if !has_more {
                return values;
            }
        }
    }

    #[test]
    fn background_datagram_of_three_lanes_comes_with_its_time_in_the_queue() {
        let bind_lane = |index: usize| {
            let keys =
                derive_key_rings(b"secret", 0, Topology::THREE_LANES).swap_remove(Process::LANES[index].get_index());
            Bus::bind_endpoint(Router::new(keys, create_routes(20)), false, None).unwrap()
        };
        let (mut receiver, mut sender, mut outbox) = (bind_lane(0), bind_lane(1), Outbox::default());
        outbox.send_datagram(Process::LANES[0], TrafficClass::Background, &[0]);
        outbox.send_datagram(Process::LANES[0], TrafficClass::Prompt, &[1]);
        // The kernel turns its timestamps on in a work queue, and until then a datagram has the time of its reading.
        let is_measured = (0..1000).any(|_| {
            let (start_ns, mut queued_times_ns) = (read_monotonic_ns(), Vec::new());
            sender.send_datagrams(&outbox);
            std::thread::sleep(Duration::from_millis(10));
            receiver.receive_batch();
            let now_ns = read_monotonic_ns();
            receiver.deliver_batch(now_ns, |queued_ns, _| queued_times_ns.push(queued_ns));
            assert!(
                queued_times_ns.iter().flatten().all(|&queued_ns| queued_ns <= now_ns - start_ns),
                "{queued_times_ns:?}"
            );
            matches!(queued_times_ns[..], [Some(10_000_000..), None])
        });
        assert!(is_measured);
    }

    #[test]
    fn background_socket_is_read_first_and_does_not_wake() {
        // Another test's child process holds copies of the closed sockets until its `exec`, so no port is bound twice.
        for (test_index, uses_plain_calls) in [(0, false), (7, true)] {
            let [mut receiver, mut sender, _] = bind_channels(test_index, uses_plain_calls);
            send_to_first(&mut sender, TrafficClass::Background, 0..5);
            let deadline_ns = read_monotonic_ns() + 5_000_000;
            receiver.wait_for_input(Wakeup { deadline_ns, on_background: false });
            assert!(read_monotonic_ns() >= deadline_ns - WAKEUP_LATENCY_NS);
            send_to_first(&mut sender, TrafficClass::Prompt, 20..60);
            send_to_first(&mut sender, TrafficClass::Background, 5..20);
            receiver.wait_for_input(Wakeup { deadline_ns: i64::MAX, on_background: false });
            assert_eq!(receive_all(&mut receiver), (0..60).collect::<Vec<_>>());
        }
    }

    #[test]
    fn blocking_receive_keeps_the_order_of_sockets_and_ends_without_a_datagram() {
        let [mut receiver, mut sender, _] = bind_channels(3, false);
        for (background_count, total_count) in [(0, 0), (2, 3), (5, 60)] {
            send_to_first(&mut sender, TrafficClass::Prompt, background_count..total_count);
            send_to_first(&mut sender, TrafficClass::Background, 0..background_count);
            receiver.answered_wait_ns = Some(i64::MAX);
            receiver.wait_for_input(Wakeup { deadline_ns: i64::MAX, on_background: false });
            assert_eq!(matches!(receiver.prompt_state, PromptState::Received { .. }), total_count > 0);
            assert_eq!(receive_all(&mut receiver), (0..total_count).collect::<Vec<_>>());
        }
    }

    #[test]
    fn failed_send_does_not_drop_later_datagrams() {
        let [mut receiver, mut sender, _] = bind_channels(1, false);
        let mut outbox = Outbox::default();
        for datagram in [&[0; 70_000][..], &[1], &[0; 70_000], &[2]] {
            outbox.send_datagram(Process::CHANNELS[0], TrafficClass::Prompt, datagram);
        }
        sender.send_datagrams(&outbox);
        assert_eq!(receive_all(&mut receiver), [1, 2]);
    }

    #[test]
    fn unauthenticated_flood_from_the_address_of_a_peer_is_muted_and_the_peer_is_not() {
        let [mut receiver, mut peer, _] = bind_channels(4, false);
        let (now_ns, address) = (read_monotonic_ns(), receiver.own_address);
        let send_noise = |count| (0..count).for_each(|_| _ = peer.prompt.send_to(&[0; 64], address).unwrap());
        while receiver.filtered_sources == 0 {
            send_noise(16);
            receiver.receive_batch();
            receiver.deliver_batch(now_ns, |_, _| {});
        }
        send_noise(20_000);
        send_to_first(&mut peer, TrafficClass::Prompt, [7]);
        assert_eq!(receive_all(&mut receiver), [7]);
    }

    #[test]
    fn datagram_for_the_gateway_goes_to_both_relays() {
        let [mut bus, ..] = bind_channels(5, false);
        let relays = create_routes(5).relays.map(|relay| bind_socket(relay.bus.background).unwrap());
        let mut outbox = Outbox::default();
        outbox.send_datagram(Process::GATEWAY, TrafficClass::Background, &[1]);
        bus.send_datagrams(&outbox);
        assert_eq!(relays.map(|socket| socket.recv(&mut [0; 8]).ok()), [Some(5); 2]);
    }

    #[test]
    fn muted_babbler_cannot_fill_the_queue() {
        let [mut receiver, mut babbler, mut healthy] = bind_channels(2, false);
        // A constant time keeps the test independent of the machine's speed.
        let now_ns = read_monotonic_ns();
        while receiver.filtered_sources == 0 {
            send_to_first(&mut babbler, TrafficClass::Prompt, [0; 16]);
            receiver.receive_batch();
            receiver.deliver_batch(now_ns, |_, _| {});
        }
        send_to_first(&mut babbler, TrafficClass::Prompt, [0; 20_000]);
        send_to_first(&mut healthy, TrafficClass::Prompt, [7]);
        receiver.receive_batch();
        assert_eq!(receiver.batch.iter_datagrams().map(|(_, bytes)| bytes[bytes.len() - 1]).collect::<Vec<_>>(), [7]);

        receiver.deliver_batch(now_ns + 1_000_000_000, |_, _| {});
        send_to_first(&mut babbler, TrafficClass::Prompt, [8]);
        receiver.receive_batch();
        assert_eq!(receiver.batch.iter_datagrams().count(), 1);
    }
}
