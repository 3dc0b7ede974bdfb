//! What the aircraft of a simulation share: their hosts' CPU, and the [changes](super::ground) of the fleet.

use std::collections::BTreeMap;
use std::sync::Arc;

use gerrow_configuration::Configuration;
use gerrow_protocol::lateness::LatenessSample;
use gerrow_record::Process;

use super::Simulation;
use super::cores::compute_mean_delay_ns;
use super::ground::Ground;
use super::rendezvous::Member;

/// The virtual time between two rendezvous. The first is at the start of the measured interval.
const IDLE_INTERVAL_NS: i64 = 100_000_000;
/// The same during a change. An exchange with a host takes this long.
const BUSY_INTERVAL_NS: i64 = 20_000_000;

pub(super) type FleetMember = Member<AircraftUpdate, FleetUpdate>;

#[derive(Default)]
pub(super) struct AircraftUpdate {
    /// By host index.
    pub cpu_times_ns: BTreeMap<usize, i64>,
    pub is_gateway_running: bool,
    /// By process index, the age of its last heartbeat if the gateway shows it as healthy.
    pub heartbeat_ages_ns: [Option<i64>; Process::PEER_COUNT],
    pub lateness_samples: [Option<LatenessSample>; 3],
    pub are_replicas_current: bool,
    pub is_fetching_records: bool,
}

#[derive(Default)]
pub(super) struct FleetUpdate {
    /// Until the next rendezvous.
    pub interval_ns: i64,
    pub mean_delays_ns: Arc<[f64]>,
    /// What each of these hosts installs before the next rendezvous.
    pub installations: Vec<(usize, Configuration)>,
    /// The report's counters that this aircraft increments for the fleet.
    pub counter_names: Vec<&'static str>,
    pub is_changing: bool,
}

pub(super) struct SharedFleet<'a> {
    simulation: &'a Simulation,
    ground: Ground<'a>,
    /// Of this rendezvous, from the start of the measured interval.
    time_ns: i64,
    /// Since the last one.
    interval_ns: i64,
    mean_delays_ns: Arc<[f64]>,
    /// By host index, and the time since which they were summed.
    cpu_times_ns: (Vec<i64>, i64),
}

impl<'a> SharedFleet<'a> {
    pub fn new(simulation: &'a Simulation) -> Self {
        let (ground, cpu_times_ns) = (Ground::new(simulation), (vec![0; simulation.scenario.host_count], 0));
        Self { simulation, ground, time_ns: 0, interval_ns: 0, mean_delays_ns: Arc::default(), cpu_times_ns }
    }

    pub fn handle_updates(&mut self, updates: BTreeMap<u32, AircraftUpdate>) -> BTreeMap<u32, FleetUpdate> {
        self.time_ns += self.interval_ns;
        self.update_delays(&updates);
        let mut outputs = BTreeMap::from_iter(updates.keys().map(|&aircraft| (aircraft, FleetUpdate::default())));
        self.ground.advance_changes(self.time_ns, &updates, &mut outputs);
        self.interval_ns = if self.ground.is_busy() { BUSY_INTERVAL_NS } else { IDLE_INTERVAL_NS };
        for output in outputs.values_mut() {
            (output.interval_ns, output.is_changing) = (self.interval_ns, self.ground.is_changing());
            output.mean_delays_ns = Arc::clone(&self.mean_delays_ns);
        }
        outputs
    }

    fn update_delays(&mut self, updates: &BTreeMap<u32, AircraftUpdate>) {
        // The first updates cover the cold start.
        let Some(core_count) = self.simulation.scenario.machines.get_core_count().filter(|_| self.time_ns > 0) else {
            return;
        };
        let (times_ns, start_ns) = &mut self.cpu_times_ns;
        updates
            .values()
            .flat_map(|update| &update.cpu_times_ns)
            .for_each(|(&index, time_ns)| times_ns[index] += time_ns);
        if self.time_ns - *start_ns >= IDLE_INTERVAL_NS {
            let capacity_ns = (self.time_ns - std::mem::replace(start_ns, self.time_ns)) as f64 * core_count;
            let compute_delay = |(index, time_ns): (usize, &mut i64)| {
                compute_mean_delay_ns(
                    self.mean_delays_ns.get(index).copied(),
                    std::mem::take(time_ns) as f64 / capacity_ns,
                )
            };
            self.mean_delays_ns = times_ns.iter_mut().enumerate().map(compute_delay).collect();
        }
    }
}
