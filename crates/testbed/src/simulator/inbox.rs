//! The datagrams on their way to one process, and its bounded receive queues.

use std::collections::VecDeque;
use std::mem;

use gerrow_protocol::node::TrafficClass;
use gerrow_record::Process;
use gerrow_runtime::RateLimiter;

/// What Linux charges a receive buffer for one datagram besides its payload.
const DATAGRAM_OVERHEAD_BYTES: usize = 768;

/// What the runtime's sockets get under Linux's default `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 2 * 212_992;

const MAX_QUEUED_DATAGRAMS: usize = RECEIVE_BUFFER_BYTES / DATAGRAM_OVERHEAD_BYTES;

/// One socket's datagrams by arrival time: first those that wait to be read, then those in flight.
type Socket = VecDeque<(i64, Process, Vec<u8>)>;

#[derive(Default)]
pub(super) struct Inbox {
    background: Socket,
    prompt: Socket,
    /// The gateway has none.
    limiter: Option<RateLimiter>,
    overflow_count: u64,
    spare_buffers: Vec<Vec<u8>>,
}

/// What one read of the sockets dropped.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Drops {
    pub overflow_count: u64,
    pub newly_muted_count: u64,
}

impl Inbox {
    /// Discards what arrived while the sockets were closed.
    pub fn open_sockets(&mut self, now_ns: i64, has_limiter: bool) {
        self.limiter = None;
        self.drain_datagrams(now_ns, |_| {});
        self.limiter = has_limiter.then(|| RateLimiter::new(now_ns));
    }

    pub fn push_datagram(
        &mut self,
        now_ns: i64,
        sender: Process,
        class: TrafficClass,
        arrival_ns: i64,
        datagram: &[u8],
    ) {
        if self.get_muted_sources() >> sender.get_index() & 1 != 0 && arrival_ns < self.get_unmute_ns() {
            return;
        }
        let socket = match class {
            TrafficClass::Prompt => &mut self.prompt,
            TrafficClass::Background => &mut self.background,
        };
        // These would overflow in any case. Dropping them now bounds the memory of a process that is down for hours.
        while socket.get(MAX_QUEUED_DATAGRAMS).is_some_and(|&(other_ns, ..)| other_ns <= now_ns) {
            self.spare_buffers.extend(socket.remove(MAX_QUEUED_DATAGRAMS).map(|(.., buffer)| buffer));
            self.overflow_count += 1;
        }
        let mut buffer = self.spare_buffers.pop().unwrap_or_default();
        datagram.clone_into(&mut buffer);
        let later_count = socket.iter().rev().take_while(|&&(other_ns, ..)| other_ns > arrival_ns).count();
        socket.insert(socket.len() - later_count, (arrival_ns, sender, buffer));
    }

    /// Returns the arrival time of the first datagram that wakes the process.
    pub fn get_next_arrival_ns(&self, on_background: bool) -> i64 {
        let get_first_ns = |socket: &Socket| socket.front().map_or(i64::MAX, |&(arrival_ns, ..)| arrival_ns);
        get_first_ns(&self.prompt).min(if on_background { get_first_ns(&self.background) } else { i64::MAX })
    }

    pub fn get_unmute_ns(&self) -> i64 {
        self.limiter.as_ref().and_then(RateLimiter::get_deadline_ns).unwrap_or(i64::MAX)
    }

    fn get_muted_sources(&self) -> u16 {
        self.limiter.as_ref().map_or(0, RateLimiter::get_muted_sources)
    }

    /// Passes what has arrived by `now_ns` to `handle_datagram`, background socket first. Nothing is read between two
    /// calls, so to drop the excess now equals dropping on arrival.
    pub fn drain_datagrams(&mut self, now_ns: i64, mut handle_datagram: impl FnMut(&[u8])) -> Drops {
        let filtered_sources = self.get_muted_sources();
        for socket in [&mut self.background, &mut self.prompt] {
            let mut queued_bytes = 0;
            while let Some((_, sender, buffer)) = socket.pop_front_if(|(arrival_ns, ..)| *arrival_ns <= now_ns) {
                if filtered_sources >> sender.get_index() & 1 == 0 {
                    queued_bytes += buffer.len() + DATAGRAM_OVERHEAD_BYTES;
                    if queued_bytes > RECEIVE_BUFFER_BYTES {
                        self.overflow_count += 1;
                    } else if self.limiter.as_mut().is_none_or(|limiter| limiter.admit_datagram(now_ns, Some(sender))) {
                        handle_datagram(&buffer);
                    }
                }
                self.spare_buffers.push(buffer);
            }
        }
        let newly_muted_count = (self.get_muted_sources() & !filtered_sources).count_ones().into();
        self.limiter.iter_mut().for_each(|limiter| limiter.finish_batch(now_ns, true));
        Drops { overflow_count: mem::take(&mut self.overflow_count), newly_muted_count }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drain_first_bytes(inbox: &mut Inbox, now_ns: i64) -> (Vec<u8>, u64) {
        let mut first_bytes = Vec::new();
        let drops = inbox.drain_datagrams(now_ns, |datagram| first_bytes.push(datagram[0]));
        (first_bytes, drops.overflow_count)
    }

    #[test]
    fn the_background_socket_is_read_first_and_wakes_only_on_request() {
        let mut inbox = Inbox::default();
        for (class, arrival_ns) in [
            (TrafficClass::Prompt, 9),
            (TrafficClass::Prompt, 5),
            (TrafficClass::Background, 3),
            (TrafficClass::Background, 7),
        ] {
            inbox.push_datagram(0, Process::CARGO, class, arrival_ns, &[arrival_ns as u8]);
        }
        assert_eq!([false, true].map(|on_background| inbox.get_next_arrival_ns(on_background)), [5, 3]);
        assert_eq!(drain_first_bytes(&mut inbox, 8), (vec![3, 7, 5], 0));
        assert_eq!(drain_first_bytes(&mut inbox, 9), (vec![9], 0));
    }

    #[test]
    fn a_muted_babbler_leaves_the_socket_to_the_other_peers() {
        let mut inbox = Inbox::default();
        inbox.open_sockets(0, true);
        let mut run_burst = |now_ns, babble_count| {
            (0..babble_count)
                .for_each(|_| inbox.push_datagram(now_ns, Process::CHANNELS[0], TrafficClass::Prompt, now_ns, &[0]));
            inbox.push_datagram(now_ns, Process::CHANNELS[1], TrafficClass::Prompt, now_ns, &[1]);
            drain_first_bytes(&mut inbox, now_ns).0
        };
        assert_eq!(run_burst(0, 10_000), [0; 256]);
        assert_eq!(run_burst(100_000_000, 10_000), [1]);
        assert_eq!(run_burst(200_000_000, 10_000), [1]);
        assert_eq!(run_burst(300_000_000, 1), [0, 1]);
    }

    #[test]
    fn a_full_socket_keeps_the_oldest_datagrams_in_bounded_memory() {
        let mut inbox = Inbox::default();
        for now_ns in 0..10_000 {
            inbox.push_datagram(
                now_ns,
                Process::CARGO,
                TrafficClass::Prompt,
                now_ns + 1,
                &[u8::from(now_ns < 416); 256],
            );
        }
        assert!(inbox.prompt.len() <= MAX_QUEUED_DATAGRAMS + 1);
        assert_eq!(drain_first_bytes(&mut inbox, 10_000), (vec![1; 416], 10_000 - 416));
    }
}
