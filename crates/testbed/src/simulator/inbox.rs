//! The datagrams on their way to one process, and its bounded receive queues.

use std::collections::VecDeque;

use gerrow_protocol::node::Lane;

/// What Linux charges a receive buffer for one datagram besides its payload.
const DATAGRAM_OVERHEAD_BYTES: usize = 768;

/// What the runtime's sockets get under Linux's default `net.core.rmem_max`.
const RECEIVE_BUFFER_BYTES: usize = 2 * 212_992;

/// One socket. Datagrams in flight and datagrams that wait to be read share a queue, ordered by arrival time.
#[derive(Default)]
struct Socket {
    datagrams: VecDeque<(i64, Vec<u8>)>,
}

impl Socket {
    fn get_next_arrival_ns(&self) -> i64 {
        self.datagrams.front().map_or(i64::MAX, |&(arrival_ns, _)| arrival_ns)
    }
}

#[derive(Default)]
pub(super) struct Inbox {
    background: Socket,
    prompt: Socket,
    spare_buffers: Vec<Vec<u8>>,
}

impl Inbox {
    pub fn push_datagram(&mut self, lane: Lane, arrival_ns: i64, datagram: &[u8]) {
        let mut buffer = self.spare_buffers.pop().unwrap_or_default();
        buffer.clear();
        buffer.extend_from_slice(datagram);
        let datagrams = match lane {
            Lane::Prompt => &mut self.prompt.datagrams,
            Lane::Background => &mut self.background.datagrams,
        };
        let later_count = datagrams.iter().rev().take_while(|&&(other_ns, _)| other_ns > arrival_ns).count();
        datagrams.insert(datagrams.len() - later_count, (arrival_ns, buffer));
    }

    /// Returns the arrival time of the first datagram that wakes the process.
    pub fn get_next_arrival_ns(&self, on_background: bool) -> i64 {
        let background_ns = if on_background { self.background.get_next_arrival_ns() } else { i64::MAX };
        self.prompt.get_next_arrival_ns().min(background_ns)
    }

    /// Passes what has arrived by `now_ns` to `handle_datagram`, background lane first, and returns how many
    /// datagrams overflowed. Nothing is read between two calls, so to drop the excess now equals dropping on arrival.
    pub fn drain_datagrams(&mut self, now_ns: i64, mut handle_datagram: impl FnMut(&[u8])) -> u64 {
        let mut overflow_count = 0;
        for socket in [&mut self.background, &mut self.prompt] {
            let mut queued_bytes = 0;
            while let Some((_, buffer)) = socket.datagrams.pop_front_if(|(arrival_ns, _)| *arrival_ns <= now_ns) {
                queued_bytes += buffer.len() + DATAGRAM_OVERHEAD_BYTES;
                if queued_bytes <= RECEIVE_BUFFER_BYTES {
                    handle_datagram(&buffer);
                } else {
                    overflow_count += 1;
                }
                self.spare_buffers.push(buffer);
            }
        }
        overflow_count
    }
}
