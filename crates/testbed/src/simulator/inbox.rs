//! The datagrams on their way to one process, and its bounded receive queues.

use std::collections::VecDeque;
use std::mem;

use gerrow_protocol::node::Lane;

/// What Linux charges a receive buffer for one datagram besides its payload.
const DATAGRAM_OVERHEAD_BYTES: usize = 768;

/// What the runtime's sockets get under Linux's default `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 2 * 212_992;

const MAX_QUEUED_DATAGRAMS: usize = RECEIVE_BUFFER_BYTES / DATAGRAM_OVERHEAD_BYTES;

/// One socket's datagrams by arrival time: first those that wait to be read, then those in flight.
type Socket = VecDeque<(i64, Vec<u8>)>;

#[derive(Default)]
pub(super) struct Inbox {
    background: Socket,
    prompt: Socket,
    overflow_count: u64,
    spare_buffers: Vec<Vec<u8>>,
}

impl Inbox {
    pub fn push_datagram(&mut self, now_ns: i64, lane: Lane, arrival_ns: i64, datagram: &[u8]) {
        let socket = match lane {
            Lane::Prompt => &mut self.prompt,
            Lane::Background => &mut self.background,
        };
        // These would overflow in any case. Dropping them now bounds the memory of a process that is down for hours.
        while socket.get(MAX_QUEUED_DATAGRAMS).is_some_and(|&(other_ns, _)| other_ns <= now_ns) {
            self.spare_buffers.extend(socket.remove(MAX_QUEUED_DATAGRAMS).map(|(_, buffer)| buffer));
            self.overflow_count += 1;
        }
        let mut buffer = self.spare_buffers.pop().unwrap_or_default();
        datagram.clone_into(&mut buffer);
        let later_count = socket.iter().rev().take_while(|&&(other_ns, _)| other_ns > arrival_ns).count();
        socket.insert(socket.len() - later_count, (arrival_ns, buffer));
    }

    /// Returns the arrival time of the first datagram that wakes the process.
    pub fn get_next_arrival_ns(&self, on_background: bool) -> i64 {
        let get_first_ns = |socket: &Socket| socket.front().map_or(i64::MAX, |&(arrival_ns, _)| arrival_ns);
        get_first_ns(&self.prompt).min(if on_background { get_first_ns(&self.background) } else { i64::MAX })
    }

    /// Passes what has arrived by `now_ns` to `handle_datagram`, background lane first, and returns how many
    /// datagrams overflowed. Nothing is read between two calls, so to drop the excess now equals dropping on arrival.
    pub fn drain_datagrams(&mut self, now_ns: i64, mut handle_datagram: impl FnMut(&[u8])) -> u64 {
        for socket in [&mut self.background, &mut self.prompt] {
            let mut queued_bytes = 0;
            while let Some((_, buffer)) = socket.pop_front_if(|(arrival_ns, _)| *arrival_ns <= now_ns) {
                queued_bytes += buffer.len() + DATAGRAM_OVERHEAD_BYTES;
                if queued_bytes <= RECEIVE_BUFFER_BYTES {
                    handle_datagram(&buffer);
                } else {
                    self.overflow_count += 1;
                }
                self.spare_buffers.push(buffer);
            }
        }
        mem::take(&mut self.overflow_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drain_first_bytes(inbox: &mut Inbox, now_ns: i64) -> (Vec<u8>, u64) {
        let mut first_bytes = Vec::new();
        let overflow_count = inbox.drain_datagrams(now_ns, |datagram| first_bytes.push(datagram[0]));
        (first_bytes, overflow_count)
    }

    #[test]
    fn the_background_lane_is_read_first_and_wakes_only_on_request() {
        let mut inbox = Inbox::default();
        for (lane, arrival_ns) in [(Lane::Prompt, 9), (Lane::Prompt, 5), (Lane::Background, 3), (Lane::Background, 7)] {
            inbox.push_datagram(0, lane, arrival_ns, &[arrival_ns as u8]);
        }
        assert_eq!([false, true].map(|on_background| inbox.get_next_arrival_ns(on_background)), [5, 3]);
        assert_eq!(drain_first_bytes(&mut inbox, 8), (vec![3, 7, 5], 0));
        assert_eq!(drain_first_bytes(&mut inbox, 9), (vec![9], 0));
    }

    #[test]
    fn a_full_socket_keeps_the_oldest_datagrams_in_bounded_memory() {
        let mut inbox = Inbox::default();
        for now_ns in 0..10_000 {
            inbox.push_datagram(now_ns, Lane::Prompt, now_ns + 1, &[u8::from(now_ns < 416); 256]);
        }
        assert!(inbox.prompt.len() <= MAX_QUEUED_DATAGRAMS + 1);
        assert_eq!(drain_first_bytes(&mut inbox, 10_000), (vec![1; 416], 10_000 - 416));
    }
}
