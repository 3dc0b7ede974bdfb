//! Hosts with a finite CPU (journal/decisions/simulated-machines.md).
//!
//! Each aircraft adds up the CPU time that it takes of each host. At every [rendezvous](super::rendezvous) the sum gives
//! the host's utilization, and that gives the time for which a process waits for a core until the next one.

use std::collections::BTreeMap;
use std::sync::Arc;

use rand::Rng;

use super::Generator;

/// These include the kernel's work, on virtual machines whose traffic passes through tunnels.
const WAKEUP_COST_NS: i64 = 40_000;
/// On each of its two hosts.
const DATAGRAM_COST_NS: i64 = 40_000;
/// The mean time for which a process occupies a core, its datagrams included.
const SERVICE_TIME_NS: f64 = 200_000.0;
/// The most by which a host's delay changes between two rendezvous.
const MAX_DELAY_RATIO: f64 = 1.5;

#[derive(Default)]
pub(super) struct Cores {
    /// By host index, since the last rendezvous.
    pub cpu_times_ns: BTreeMap<usize, i64>,
    /// By host index; empty before the first rendezvous.
    pub mean_delays_ns: Arc<[f64]>,
}

impl Cores {
    pub fn charge_wakeup(&mut self, host_index: usize) {
        *self.cpu_times_ns.entry(host_index).or_default() += WAKEUP_COST_NS;
    }

    pub fn charge_datagram(&mut self, hosts: [usize; 2]) {
        hosts.into_iter().for_each(|host_index| *self.cpu_times_ns.entry(host_index).or_default() += DATAGRAM_COST_NS);
    }

    pub fn draw_delay_ns(&self, host_index: usize, random: &mut Generator) -> i64 {
        let mean_ns = self.mean_delays_ns.get(host_index).copied().unwrap_or(SERVICE_TIME_NS);
        (-libm::log(1.0 - random.random::<f64>()) * mean_ns) as i64
    }
}

/// Returns the mean response time of an M/M/1 queue, since processes are pinned to their cores. Beyond its capacity a
/// host's delay grows until its processes, which then handle more datagrams in each wake-up, fit.
pub(super) fn compute_mean_delay_ns(previous_ns: Option<f64>, utilization: f64) -> f64 {
    let previous_ns = previous_ns.unwrap_or(SERVICE_TIME_NS);
    let delay_ns = SERVICE_TIME_NS / (1.0 - utilization).max(0.001);
    delay_ns.clamp(previous_ns / MAX_DELAY_RATIO, previous_ns * MAX_DELAY_RATIO)
}
