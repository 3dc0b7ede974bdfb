//! Keeps a babbling peer from filling the receive queue that all peers share.
//!
//! Dropping its datagrams after receiving them is too late, since they have displaced others' by then. So a source
//! above its rate is dropped by a socket filter in the kernel for a while. The router says which peer a datagram
//! is charged to.

use gerrow_record::Process;

/// 5,000 datagrams a second, or 100 a frame. A state transfer has 64.
const DATAGRAM_COST_NS: i64 = 200_000;
const BURST_NS: i64 = 256 * DATAGRAM_COST_NS;
/// A gateway holds its datagrams during a sync, and sends them together when that ends.
const GATEWAY_BURST_NS: i64 = 16 * BURST_NS;
const MUTE_NS: i64 = 200_000_000;

/// The peers by process index, all unauthenticated senders as one source, and the relays.
const SOURCE_COUNT: usize = Process::PEER_COUNT + 1 + Process::RELAYS.len();

/// A token bucket for each source.
#[derive(Clone)]
pub struct RateLimiter {
    /// The time by which each source's datagrams so far are within its rate.
    paid_until_ns: [i64; SOURCE_COUNT],
    /// When the queues were last empty. Waiting datagrams are charged from then, so the backlog of a pause is no burst.
    drained_ns: i64,
    /// The time of the last [`Self::finish_batch`].
    last_batch_ns: i64,
    /// Bit N is set while source N is muted.
    muted_sources: u32,
    unmute_ns: Option<i64>,
}

/// Returns the index of the bit for `sender` in [`RateLimiter::get_muted_sources`].
pub fn get_source_index(sender: Option<Process>) -> usize {
    match Process::RELAYS.iter().position(|&relay| sender == Some(relay)) {
        Some(relay_index) => Process::PEER_COUNT + 1 + relay_index,
        None => sender.map_or(Process::PEER_COUNT, Process::get_index),
    }
}

impl RateLimiter {
    pub fn new(now_ns: i64) -> Self {
        let paid_until_ns = [now_ns - GATEWAY_BURST_NS; SOURCE_COUNT];
        Self { paid_until_ns, drained_ns: now_ns, last_batch_ns: now_ns, muted_sources: 0, unmute_ns: None }
    }

    /// Charges a datagram to `sender`, and returns whether to pass it on.
    pub fn admit_datagram(&mut self, now_ns: i64, sender: Option<Process>) -> bool {
        if self.is_muted(sender) {
            return false;
        }
        let paid_until_ns = &mut self.paid_until_ns[get_source_index(sender)];
        let burst_ns = if sender.is_some_and(|sender| !sender.is_onboard()) { GATEWAY_BURST_NS } else { BURST_NS };
        *paid_until_ns = (self.drained_ns - burst_ns).max(*paid_until_ns) + DATAGRAM_COST_NS;
        let is_admitted = *paid_until_ns <= now_ns;
        if !is_admitted {
            self.muted_sources |= 1 << get_source_index(sender);
            self.unmute_ns.get_or_insert(now_ns + MUTE_NS);
        }
        is_admitted
    }

    /// If `is_drained`, notes that the queues were empty, and unmutes all sources if that is due. The caller reads `now_ns`
    /// after it receives a batch. A pause between the two leaves a backlog at `now_ns`, so the queues are known to have
    /// been empty only after the previous reading.
    pub fn finish_batch(&mut self, now_ns: i64, is_drained: bool) {
        let previous_ns = std::mem::replace(&mut self.last_batch_ns, now_ns);
        if is_drained {
            self.drained_ns = previous_ns;
            if self.unmute_ns.take_if(|unmute_ns| now_ns >= *unmute_ns).is_some() {
                self.muted_sources = 0;
            }
        }
    }

    pub fn get_muted_sources(&self) -> u32 {
        self.muted_sources
    }

    pub fn get_deadline_ns(&self) -> Option<i64> {
        self.unmute_ns
    }

    pub fn is_muted(&self, sender: Option<Process>) -> bool {
        self.muted_sources & 1 << get_source_index(sender) != 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_admitted(limiter: &mut RateLimiter, now_ms: i64, source: usize, count: usize) -> usize {
        let now_ns = now_ms * 1_000_000;
        let admitted_count = (0..count).filter(|_| limiter.admit_datagram(now_ns, Process::from_index(source))).count();
        limiter.finish_batch(now_ns, true);
        admitted_count
    }

    #[test]
    fn state_transfers_and_a_backlog_after_a_pause_are_admitted() {
        let mut limiter = RateLimiter::new(0);
        for frame in 0..500 {
            assert_eq!(count_admitted(&mut limiter, frame * 20, 1, 64 + 16), 80);
        }
        assert_eq!(count_admitted(&mut limiter, 12_000, 1, 4000), 4000);
    }

    #[test]
    fn backlog_of_a_pause_between_a_receive_call_and_its_clock_reading_is_admitted() {
        let mut limiter = RateLimiter::new(0);
        assert_eq!(count_admitted(&mut limiter, 10_000, 1, 1), 1);
        assert_eq!(count_admitted(&mut limiter, 10_000, 1, 500), 500);
        // The allowance for the pause ends with its backlog.
        assert_eq!(count_admitted(&mut limiter, 10_000, 1, 1000), 256);
    }

    #[test]
    fn gateway_has_a_longer_burst_at_the_same_rate() {
        let (mut limiter, source) = (RateLimiter::new(0), Process::GATEWAY.get_index());
        assert_eq!(count_admitted(&mut limiter, 0, source, 4096), 4096);
        assert_eq!(count_admitted(&mut limiter, 20, source, 1000), 100);
    }

    #[test]
    fn only_the_babbler_is_muted_and_only_for_a_while() {
        let mut limiter = RateLimiter::new(0);
        assert_eq!(count_admitted(&mut limiter, 0, 2, 1000), 256);
        assert_eq!(count_admitted(&mut limiter, 100, 2, 1), 0);
        assert_eq!(count_admitted(&mut limiter, 200, 1, 10), 10);
        assert_eq!(count_admitted(&mut limiter, 201, 2, 10), 10);
    }
}
