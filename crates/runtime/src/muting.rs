//! Keeps a babbling peer from filling the receive queue that all peers share.
//!
//! Dropping its datagrams after receiving them is too late, since they have displaced others' by then. So a source
//! above its rate is dropped by a socket filter in the kernel for a while. Sources are told apart by address: the
//! sender field of a datagram is unauthenticated here, and a liar could get a healthy peer muted with it.

use std::net::SocketAddrV4;

use gerrow_record::Process;
use socket2::SockFilter;

/// 5,000 datagrams a second, or 100 a frame. A state transfer has 64.
const DATAGRAM_COST_NS: i64 = 200_000;
const BURST_NS: i64 = 256 * DATAGRAM_COST_NS;
pub(crate) const MUTE_NS: i64 = 200_000_000;

/// The peers by process index, and then all unknown addresses as one source.
const SOURCE_COUNT: usize = Process::PEER_COUNT + 1;
const UNKNOWN_SOURCE: usize = Process::PEER_COUNT;

/// A token bucket: the time by which a source's datagrams so far are within its rate.
#[derive(Clone, Copy)]
pub(crate) struct Bucket(i64);

impl Bucket {
    pub const FULL: Self = Self(i64::MIN);

    /// Returns whether one more datagram is within the rate. Those that wait are charged from `drained_ns`, when the
    /// queues were last empty, so a backlog after a pause of the receiver is no burst.
    pub fn charge_datagram(&mut self, drained_ns: i64, now_ns: i64) -> bool {
        self.0 = self.0.max(drained_ns - BURST_NS) + DATAGRAM_COST_NS;
        self.0 <= now_ns
    }
}

/// A token bucket for each source.
pub struct RateLimiter {
    addresses: [SocketAddrV4; Process::PEER_COUNT],
    buckets: [Bucket; SOURCE_COUNT],
    drained_ns: i64,
    /// The time of the last [`Self::finish_batch`].
    last_batch_ns: i64,
    /// Bit N is set while source N is muted.
    muted_sources: u16,
    unmute_ns: i64,
}

impl RateLimiter {
    pub fn new(addresses: [SocketAddrV4; Process::PEER_COUNT], now_ns: i64) -> Self {
        let buckets = [Bucket::FULL; SOURCE_COUNT];
        Self { addresses, buckets, drained_ns: now_ns, last_batch_ns: now_ns, muted_sources: 0, unmute_ns: i64::MAX }
    }

    /// Charges a datagram to its source, and returns whether to pass it on.
    pub fn admit_datagram(&mut self, now_ns: i64, address: SocketAddrV4) -> bool {
        let source = self.addresses.iter().position(|&known| known == address).unwrap_or(UNKNOWN_SOURCE);
        if self.muted_sources & 1 << source != 0 {
            return false;
        }
        let is_admitted = self.buckets[source].charge_datagram(self.drained_ns, now_ns);
        if !is_admitted {
            self.muted_sources |= 1 << source;
            self.unmute_ns = self.unmute_ns.min(now_ns + MUTE_NS);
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
            if now_ns >= self.unmute_ns {
                (self.muted_sources, self.unmute_ns) = (0, i64::MAX);
            }
        }
    }

    pub fn get_muted_sources(&self) -> u16 {
        self.muted_sources
    }

    pub fn get_deadline_ns(&self) -> i64 {
        self.unmute_ns
    }

    /// Returns the classic BPF program that drops the muted sources.
    pub fn build_filter(&self) -> Vec<SockFilter> {
        use libc::{BPF_ABS, BPF_H, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, SKF_NET_OFF};
        let load = |width: u32, offset: i32| SockFilter::new((BPF_LD | width | BPF_ABS) as u16, 0, 0, offset as u32);
        let skip_unless = |value: u32, count: u8| SockFilter::new((BPF_JMP | BPF_JEQ) as u16, 0, count, value);
        let decide = |source: usize| {
            let kept_bytes = if self.muted_sources & 1 << source == 0 { u32::MAX } else { 0 };
            SockFilter::new(BPF_RET as u16, 0, 0, kept_bytes)
        };
        // Offset 0 is the UDP header's source port, and offset 12 of the IPv4 header is the source address.
        let peers = self.addresses.iter().enumerate().flat_map(|(source, address)| {
            let (port, ip) = (address.port().into(), address.ip().to_bits());
            [load(BPF_H, 0), skip_unless(port, 3), load(BPF_W, SKF_NET_OFF + 12), skip_unless(ip, 1), decide(source)]
        });
        peers.chain([decide(UNKNOWN_SOURCE)]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_address(index: usize) -> SocketAddrV4 {
        SocketAddrV4::new([127, 0, 0, 1].into(), 1000 + index as u16)
    }

    fn count_admitted(limiter: &mut RateLimiter, now_ms: i64, source: usize, count: usize) -> usize {
        let now_ns = now_ms * 1_000_000;
        let admitted_count = (0..count).filter(|_| limiter.admit_datagram(now_ns, get_address(source))).count();
        limiter.finish_batch(now_ns, true);
        admitted_count
    }

    #[test]
    fn state_transfers_and_a_backlog_after_a_pause_are_admitted() {
        let mut limiter = RateLimiter::new(std::array::from_fn(get_address), 0);
        for frame in 0..500 {
            assert_eq!(count_admitted(&mut limiter, frame * 20, 1, 64 + 16), 80);
        }
        assert_eq!(count_admitted(&mut limiter, 12_000, 1, 4000), 4000);
    }

    #[test]
    fn backlog_of_a_pause_between_a_receive_call_and_its_clock_reading_is_admitted() {
        let mut limiter = RateLimiter::new(std::array::from_fn(get_address), 0);
        assert_eq!(count_admitted(&mut limiter, 10_000, 1, 1), 1);
        assert_eq!(count_admitted(&mut limiter, 10_000, 1, 500), 500);
        // The allowance for the pause ends with its backlog.
        assert_eq!(count_admitted(&mut limiter, 10_000, 1, 1000), 256);
    }

    #[test]
    fn only_the_babbler_is_muted_and_only_for_a_while() {
        let mut limiter = RateLimiter::new(std::array::from_fn(get_address), 0);
        assert_eq!(count_admitted(&mut limiter, 0, 2, 1000), 256);
        assert_eq!(count_admitted(&mut limiter, 100, 2, 1), 0);
        assert_eq!(count_admitted(&mut limiter, 200, 1, 10), 10);
        assert_eq!(count_admitted(&mut limiter, 201, 2, 10), 10);
    }
}
