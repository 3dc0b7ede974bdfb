//! The datagrams on their way to one process, and its bounded receive queues.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};

use gerrow_protocol::node::TrafficClass;
use gerrow_record::Process;
use gerrow_runtime::{RateLimiter, get_source_index};

use crate::{Datagram, find_earliest_ns};

/// What Linux charges a receive buffer for one datagram besides its payload.
const DATAGRAM_OVERHEAD_BYTES: usize = 768;

/// What the runtime's sockets get under Linux's default `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 2 * 212_992;

const MAX_QUEUED_DATAGRAMS: usize = RECEIVE_BUFFER_BYTES / DATAGRAM_OVERHEAD_BYTES;

/// One socket's datagrams by arrival time: first those that wait to be read, then those in flight.
type Socket = VecDeque<(i64, Process, Vec<u8>)>;

#[derive(Clone, Default)]
pub struct Inbox {
    /// Whether each boot has the runtime's rate limiter.
    pub mutes_peers: bool,
    pub drops: Drops,
    background: Socket,
    prompt: Socket,
    limiter: Option<Box<RateLimiter>>,
    spare_buffers: Vec<Vec<u8>>,
}

#[derive(Clone, Copy, Default)]
pub struct Drops {
    pub overflow_count: u64,
    /// How often a peer became muted.
    pub mute_count: u64,
}

impl Inbox {
    /// Discards what arrived while the sockets were closed.
    pub(super) fn open_sockets(&mut self, now_ns: i64) {
        self.limiter = None;
        self.drain_datagrams(now_ns, |_, _, _| {});
        self.limiter = self.mutes_peers.then(|| Box::new(RateLimiter::new(now_ns)));
    }

    pub(super) fn push_datagram(&mut self, now_ns: i64, datagram: Datagram, arrival_ns: i64) {
        let Datagram { sender, class, bytes, .. } = datagram;
        if self.get_muted_sources() >> get_source_index(Some(sender)) & 1 != 0
            && Some(arrival_ns) < self.get_unmute_ns()
        {
            return;
        }
        let socket = match class {
            TrafficClass::Prompt => &mut self.prompt,
            TrafficClass::Background => &mut self.background,
        };
        // These would overflow in any case. Dropping them now bounds the memory of a process that is down for hours.
        while socket.get(MAX_QUEUED_DATAGRAMS).is_some_and(|&(other_ns, ..)| other_ns <= now_ns) {
            socket.remove(MAX_QUEUED_DATAGRAMS);
            self.drops.overflow_count += 1;
        }
        let mut buffer = self.spare_buffers.pop().unwrap_or_default();
        buffer.extend_from_slice(bytes);
        let later_count = socket.iter().rev().take_while(|&&(other_ns, ..)| other_ns > arrival_ns).count();
        socket.insert(socket.len() - later_count, (arrival_ns, sender, buffer));
    }

    /// Returns the arrival of the first datagram that wakes the process, or the end of a muting.
    pub(super) fn get_wake_ns(&self, on_background: bool) -> Option<i64> {
        let get_first_ns = |socket: &Socket| socket.front().map(|&(arrival_ns, ..)| arrival_ns);
        let background_ns = get_first_ns(&self.background).filter(|_| on_background);
        find_earliest_ns([get_first_ns(&self.prompt), background_ns, self.get_unmute_ns()])
    }

    fn get_unmute_ns(&self) -> Option<i64> {
        self.limiter.as_ref()?.get_deadline_ns()
    }

    fn get_muted_sources(&self) -> u32 {
        self.limiter.as_ref().map_or(0, |limiter| limiter.get_muted_sources())
    }

    /// Passes what has arrived by `now_ns` to `handle_datagram` with its class and its time in the queue, background socket
    /// first. Nothing is read between two calls, so to drop the excess now equals dropping on arrival.
    pub(super) fn drain_datagrams(&mut self, now_ns: i64, mut handle_datagram: impl FnMut(TrafficClass, i64, &[u8])) {
        let filtered_sources = self.get_muted_sources();
        for (class, socket) in
            [(TrafficClass::Background, &mut self.background), (TrafficClass::Prompt, &mut self.prompt)]
        {
            let mut queued_bytes = 0;
            while let Some((arrival_ns, sender, mut buffer)) =
                socket.pop_front_if(|(arrival_ns, ..)| *arrival_ns <= now_ns)
            {
                if filtered_sources >> get_source_index(Some(sender)) & 1 == 0 {
                    queued_bytes += buffer.len() + DATAGRAM_OVERHEAD_BYTES;
                    if queued_bytes > RECEIVE_BUFFER_BYTES {
                        self.drops.overflow_count += 1;
                    } else if self.limiter.as_mut().is_none_or(|limiter| limiter.admit_datagram(now_ns, Some(sender))) {
                        handle_datagram(class, now_ns - arrival_ns, &buffer);
                    }
                }
                buffer.clear();
                self.spare_buffers.push(buffer);
            }
        }
        self.drops.mute_count += u64::from((self.get_muted_sources() & !filtered_sources).count_ones());
        self.limiter.iter_mut().for_each(|limiter| limiter.finish_batch(now_ns, true));
    }
}

/// For an environment that delivers each datagram only when it arrives, and mutes nobody.
impl Hash for Inbox {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        for socket in [&self.background, &self.prompt] {
            socket.len().hash(hasher);
            socket.iter().for_each(|(.., bytes)| bytes.hash(hasher));
        }
        self.background.iter().for_each(|(arrival_ns, ..)| arrival_ns.hash(hasher));
    }
}

#[cfg(test)]
mod tests {
    use TrafficClass::{Background, Prompt};

    use super::*;

    fn create_datagram(channel: usize, class: TrafficClass, bytes: &[u8]) -> Datagram<'_> {
        Datagram { sender: Process::CHANNELS[channel], receiver: Process::CARGO, class, bytes }
    }

    fn drain_first_bytes(inbox: &mut Inbox, now_ns: i64) -> Vec<u8> {
        let mut first_bytes = Vec::new();
        inbox.drain_datagrams(now_ns, |_, _, datagram| first_bytes.push(datagram[0]));
        first_bytes
    }

    #[test]
    fn the_background_socket_is_read_first_and_wakes_only_on_request() {
        let mut inbox = Inbox::default();
        for (class, arrival_ns) in [(Prompt, 9), (Prompt, 5), (Background, 3), (Background, 7)] {
            inbox.push_datagram(0, create_datagram(0, class, &[arrival_ns as u8]), arrival_ns);
        }
        assert_eq!([false, true].map(|on_background| inbox.get_wake_ns(on_background)), [Some(5), Some(3)]);
        assert_eq!(drain_first_bytes(&mut inbox, 8), [3, 7, 5]);
        assert_eq!(drain_first_bytes(&mut inbox, 9), [9]);
        assert_eq!(inbox.drops.overflow_count, 0);
    }

    #[test]
    fn a_muted_babbler_leaves_the_socket_to_the_other_peers() {
        let mut inbox = Inbox { mutes_peers: true, ..Inbox::default() };
        inbox.open_sockets(0);
        let mut run_burst = |now_ns, babble_count| {
            (0..babble_count).for_each(|_| inbox.push_datagram(now_ns, create_datagram(0, Prompt, &[0]), now_ns));
            inbox.push_datagram(now_ns, create_datagram(1, Prompt, &[1]), now_ns);
            drain_first_bytes(&mut inbox, now_ns)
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
            inbox.push_datagram(now_ns, create_datagram(0, Prompt, &[u8::from(now_ns < 416); 256]), now_ns + 1);
        }
        assert!(inbox.prompt.len() <= MAX_QUEUED_DATAGRAMS + 1);
        assert_eq!(drain_first_bytes(&mut inbox, 10_000), [1; 416]);
        assert_eq!(inbox.drops.overflow_count, 10_000 - 416);
    }
}
