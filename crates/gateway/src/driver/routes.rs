//! Chooses, for each onboard machine, the replica through which the leader sends to it (journal/gateway-relays.md).
//!
//! Heartbeats prove only one direction of a link, so the leader probes each machine's processes in turn. A process
//! reports to the replica that last sent to it. A new nonce in a heartbeat therefore proves a round trip through the
//! replica that received it.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::ops::Range;

use gerrow_record::Process;

use crate::replication::Membership;
use crate::{AircraftLink, MILLISECOND_NS};

/// After this many unanswered probes, the next replica is tried. They are this far apart.
const MAX_UNANSWERED_PROBES: u32 = 5;
/// Exceeds the probes that try each of three replicas once.
const UNRESPONSIVE_PROBE_COUNT: u32 = 4 * MAX_UNANSWERED_PROBES;
/// Exceeds the longest heartbeat interval.
const SILENCE_PROBE_COUNT: u32 = 2 * MAX_UNANSWERED_PROBES;
const RETRY_INTERVAL_NS: i64 = 100 * MILLISECOND_NS;
const PROBE_INTERVAL_NS: i64 = 200 * MILLISECOND_NS;
/// While a follower relays, one probe in this time tries the leader's own link.
const DIRECT_PROBE_INTERVAL_NS: i64 = 1000 * MILLISECOND_NS;

pub struct Probe {
    /// The aircraft's index.
    pub index: usize,
    pub process: Process,
    pub nonce: u64,
    /// The index of the replica that sends it.
    pub replica: usize,
}

#[derive(Default)]
struct Route {
    /// The machine's processes, each with its aircraft's index.
    targets: Vec<(usize, Process)>,
    last_heard_target: Option<(usize, Process)>,
    probe_count: usize,
    replica: usize,
    /// The probes since the last answer.
    unanswered_count: u32,
    /// The values of `unanswered_count` while the machine was last heard without a silence.
    heard_counts: Range<u32>,
    last_probe_ns: i64,
    next_direct_probe_ns: i64,
}

#[derive(Default)]
pub struct RouteTable {
    own_index: usize,
    replica_count: usize,
    routes: BTreeMap<IpAddr, Route>,
    /// By aircraft and process index, the nonce of the latest heartbeat.
    echoed_nonces: Vec<[Option<u64>; Process::PEER_COUNT]>,
    last_nonce: u64,
}

impl RouteTable {
    /// `first_nonce` must be random.
    pub fn new(links: &[AircraftLink], membership: &Membership, first_nonce: u64) -> Self {
        let (own_index, replica_count) = (membership.own_index, membership.count_replicas());
        let mut routes = BTreeMap::new();
        for (index, link) in links.iter().enumerate() {
            for process in link.node.keys.get_topology().iter_onboard() {
                let route = routes.entry(link.get_host(process));
                route
                    .or_insert_with(|| Route { replica: own_index, ..Route::default() })
                    .targets
                    .push((index, process));
            }
        }
        let echoed_nonces = vec![[None; Process::PEER_COUNT]; links.len()];
        Self { own_index, replica_count, routes, echoed_nonces, last_nonce: first_nonce }
    }

    /// Returns the index of the replica that sends to `host`.
    pub fn get_replica(&self, host: IpAddr) -> usize {
        self.routes.get(&host).map_or(self.own_index, |route| route.replica)
    }

    /// Counts the machines that answer through a follower.
    pub fn count_relayed_hosts(&self) -> usize {
        let relayed = self.routes.values().filter(|route| route.replica != self.own_index);
        relayed.filter(|route| route.unanswered_count <= MAX_UNANSWERED_PROBES).count()
    }

    /// Returns whether `host` has answered through no replica while it was heard.
    pub fn is_unresponsive(&self, host: IpAddr) -> bool {
        self.routes.get(&host).is_some_and(|route| route.heard_counts.len() > UNRESPONSIVE_PROBE_COUNT as usize)
    }

    /// Takes the nonce of a process's latest authenticated heartbeat, after a datagram that `replica` received from it.
    pub fn observe_nonce(&mut self, host: IpAddr, (index, process): (usize, Process), nonce: u64, replica: usize) {
        let is_answer = self.echoed_nonces[index][process.get_index()].replace(nonce) != Some(nonce);
        let Some(route) = self.routes.get_mut(&host) else { return };
        route.last_heard_target = Some((index, process));
        // The leader's own link is the shortest route.
        if is_answer && (replica == route.replica || replica == self.own_index) {
            (route.replica, route.unanswered_count) = (replica, 0);
        }
        let (Range { start, end }, count) = (route.heard_counts.clone(), route.unanswered_count);
        let is_continuous = (end..=end.saturating_add(SILENCE_PROBE_COUNT)).contains(&count);
        route.heard_counts = if is_continuous { start } else { count }..count;
    }

    pub fn poll_probes(&mut self, now_ns: i64) -> Vec<Probe> {
        let mut probes = Vec::new();
        for route in self.routes.values_mut() {
            let interval_ns = if route.unanswered_count == 0 { PROBE_INTERVAL_NS } else { RETRY_INTERVAL_NS };
            // Whole intervals make the probes of all machines share the driver's passes.
            if now_ns / interval_ns <= route.last_probe_ns / interval_ns {
                continue;
            }
            if route.unanswered_count > 0 && route.unanswered_count.is_multiple_of(MAX_UNANSWERED_PROBES) {
                route.replica = (route.replica + 1) % self.replica_count;
            }
            (route.unanswered_count, route.last_probe_ns) = (route.unanswered_count.wrapping_add(1), now_ns);
            let is_direct_due = route.replica != self.own_index && now_ns >= route.next_direct_probe_ns;
            if is_direct_due {
                route.next_direct_probe_ns = now_ns + DIRECT_PROBE_INTERVAL_NS;
            }
            // The direct probe is first, so that a machine's only process goes on reporting through the relay.
            for replica in is_direct_due.then_some(self.own_index).into_iter().chain([route.replica]) {
                // Many processes in a row may be down, so every second retry goes to one that is not.
                let running = route.last_heard_target.filter(|_| route.unanswered_count.is_multiple_of(2));
                route.probe_count += usize::from(running.is_none());
                let (index, process) = running.unwrap_or(route.targets[route.probe_count % route.targets.len()]);
                self.last_nonce = self.last_nonce.wrapping_add(1);
                probes.push(Probe { index, process, nonce: self.last_nonce, replica });
            }
        }
        probes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTS: [IpAddr; 2] =
        [IpAddr::V4(std::net::Ipv4Addr::new(127, 0, 0, 1)), IpAddr::V4(std::net::Ipv4Addr::new(127, 0, 0, 2))];

    fn create_table() -> RouteTable {
        let create_route =
            |index| Route { targets: Process::CHANNELS.map(|process| (index, process)).into(), ..Route::default() };
        let routes = HOSTS.into_iter().zip([0, 1].map(create_route)).collect();
        let echoed_nonces = vec![[None; Process::PEER_COUNT]; 2];
        RouteTable { own_index: 0, replica_count: 3, routes, echoed_nonces, last_nonce: 0 }
    }

    #[test]
    fn host_that_returns_from_an_outage_is_unresponsive_only_after_further_probes() {
        let mut table = create_table();
        for tick in 1..100 {
            table.poll_probes(tick * PROBE_INTERVAL_NS);
            if !(5..50).contains(&tick) {
                table.observe_nonce(HOSTS[0], (0, Process::CHANNELS[0]), 7, 0);
            }
            assert_eq!(table.is_unresponsive(HOSTS[0]), tick > 70, "tick {tick}");
        }
    }

    /// Each host runs one aircraft, whose last channel is down.
    #[test]
    fn each_host_gets_a_replica_that_reaches_it_and_returns_to_the_leader() {
        let mut table = create_table();
        let mut times_ns = (1..).map(|tick| tick * RETRY_INTERVAL_NS);
        for working_replicas in [[0, 0], [1, 2], [0, 1], [0, 0]] {
            for now_ns in times_ns.by_ref().take(40) {
                for Probe { index, process, nonce, replica } in table.poll_probes(now_ns) {
                    let is_working = replica == working_replicas[index] || working_replicas[index] == 0;
                    if is_working && process != Process::CHANNELS[2] {
                        table.observe_nonce(HOSTS[index], (index, process), nonce, replica);
                    }
                }
                // The heartbeats that still reach the leader repeat an old nonce.
                let nonce = table.echoed_nonces[0][0].unwrap_or(0);
                table.observe_nonce(HOSTS[0], (0, Process::CHANNELS[0]), nonce, 0);
            }
            assert_eq!(HOSTS.map(|host| table.get_replica(host)), working_replicas);
            assert_eq!(table.count_relayed_hosts(), working_replicas.iter().filter(|&&replica| replica != 0).count());
        }
    }
}
