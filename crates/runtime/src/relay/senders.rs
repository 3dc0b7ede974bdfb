//! The local processes that send through a relay, each with a limit on its rate.
//!
//! All aircraft share the relay's sockets and its packets, so one babbler could hurt all of them. As in
//! [`crate::muting`], a sender above its rate is dropped by a socket filter for a while.

use std::net::{Ipv4Addr, SocketAddrV4};

use gerrow_record::Process;
use socket2::SockFilter;

use crate::muting::{Bucket, MUTE_NS};

struct Sender {
    port: u16,
    aircraft: u32,
    process: Process,
    bucket: Bucket,
}

pub struct Senders {
    ip: Ipv4Addr,
    /// Sorted by port.
    senders: Vec<Sender>,
    drained_ns: i64,
    muted_ports: Vec<u16>,
    unmute_ns: i64,
    is_filter_stale: bool,
}

impl Senders {
    /// `processes` holds each sender's port on `ip`, its aircraft and its name.
    pub fn new(ip: Ipv4Addr, processes: impl Iterator<Item = (u16, u32, Process)>, now_ns: i64) -> Self {
        let create_sender = |(port, aircraft, process)| Sender { port, aircraft, process, bucket: Bucket::FULL };
        let mut senders: Vec<_> = processes.map(create_sender).collect();
        senders.sort_by_key(|sender| sender.port);
        Self { ip, senders, drained_ns: now_ns, muted_ports: Vec::new(), unmute_ns: i64::MAX, is_filter_stale: true }
    }

    /// Charges a datagram to its source. Returns the source's aircraft and name, unless it is unknown or muted.
    pub fn admit_datagram(&mut self, now_ns: i64, source: SocketAddrV4) -> Option<(u32, Process)> {
        if *source.ip() != self.ip || self.muted_ports.contains(&source.port()) {
            return None;
        }
        let index = self.senders.binary_search_by_key(&source.port(), |sender| sender.port).ok()?;
        let sender = &mut self.senders[index];
        if !sender.bucket.charge_datagram(self.drained_ns, now_ns) {
            self.muted_ports.push(sender.port);
            (self.unmute_ns, self.is_filter_stale) = (self.unmute_ns.min(now_ns + MUTE_NS), true);
            return None;
        }
        Some((sender.aircraft, sender.process))
    }

    /// Notes that the queues are empty, and unmutes all senders if that is due.
    pub fn finish_drain(&mut self, now_ns: i64) {
        self.drained_ns = now_ns;
        if now_ns >= self.unmute_ns {
            self.muted_ports.clear();
            (self.unmute_ns, self.is_filter_stale) = (i64::MAX, true);
        }
    }

    pub fn get_deadline_ns(&self) -> i64 {
        self.unmute_ns
    }

    /// Returns the classic BPF program that drops other machines and the muted senders, if it has changed.
    pub fn take_filter(&mut self) -> Option<Vec<SockFilter>> {
        use libc::{BPF_ABS, BPF_H, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W, SKF_NET_OFF};
        let load = |width: u32, offset: i32| SockFilter::new((BPF_LD | width | BPF_ABS) as u16, 0, 0, offset as u32);
        let skip_if = |value: u32, is_equal: bool| {
            SockFilter::new((BPF_JMP | BPF_JEQ) as u16, is_equal.into(), (!is_equal).into(), value)
        };
        let keep = |byte_count: u32| SockFilter::new(BPF_RET as u16, 0, 0, byte_count);
        std::mem::take(&mut self.is_filter_stale).then(|| {
            // Offset 12 of the IPv4 header is the source address, and offset 0 is the UDP header's source port.
            let start = [load(BPF_W, SKF_NET_OFF + 12), skip_if(self.ip.to_bits(), true), keep(0), load(BPF_H, 0)];
            let muted = self.muted_ports.iter().flat_map(|&port| [skip_if(port.into(), false), keep(0)]);
            start.into_iter().chain(muted).chain([keep(u32::MAX)]).collect()
        })
    }
}
