//! The outages of the airframe and its replicas, which are no processes of the bus and so no targets of a scenario's faults.

use gerrow_device_store::Quorums;
use gerrow_harness::{SurfaceRestart, create_fault_event};
use gerrow_record::{FaultPhase, Process};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Generator;
use super::aircraft::SimulatedAircraft;
use crate::scenario::convert_seconds_to_ns;

const MAX_AIRFRAME_OUTAGE_NS: f64 = 2e9;
/// Long enough for a whole outage of the airframe, and its wait for proof.
const MAX_REPLICA_OUTAGE_NS: f64 = 10e9;

/// A host, `None` for the airframe's, and what it finds at its start.
type Restart = (Option<usize>, SurfaceRestart);

pub(super) type AirframeFault = (i64, FaultPhase, Vec<Restart>);

/// Returns the start and the end of each outage within `duration_ns`, in order. Any replicas can share an outage of the
/// airframe. Independently, one replica at a time fails, which the airframe must mask.
pub(super) fn draw_airframe_faults(
    interval_s: f64,
    duration_ns: i64,
    quorums: &Quorums,
    random: &mut Generator,
) -> Vec<AirframeFault> {
    let (mut faults, replica_hosts) = (Vec::new(), quorums.list_hosts());
    let mut add_outages = |max_outage_ns: f64, draw_hosts: &dyn Fn(&mut Generator) -> Vec<Option<usize>>| {
        let mut end_ns = 0;
        loop {
            let start_ns = end_ns + convert_seconds_to_ns(2.0 * interval_s * random.random::<f64>());
            // Log-uniform.
            end_ns = start_ns + (1e6 * libm::pow(max_outage_ns / 1e6, random.random())) as i64;
            if end_ns >= duration_ns {
                break;
            }
            let restarts: Vec<_> = draw_hosts(random).into_iter().map(|host| (host, draw_restart(random))).collect();
            faults.extend([(start_ns, FaultPhase::Start, restarts.clone()), (end_ns, FaultPhase::End, restarts)]);
        }
    };
    if interval_s > 0.0 {
        add_outages(MAX_AIRFRAME_OUTAGE_NS, &|random| {
            let share = *[0.0, 0.0, 0.5, 1.0].choose(random).expect("the list is not empty");
            replica_hosts.iter().copied().filter(|_| random.random_bool(share)).map(Some).chain([None]).collect()
        });
        if quorums.has_barriers() {
            add_outages(MAX_REPLICA_OUTAGE_NS, &|random| vec![replica_hosts.choose(random).copied()]);
        }
    }
    faults.sort_by_key(|&(time_ns, ..)| time_ns);
    faults
}

fn draw_restart(random: &mut Generator) -> SurfaceRestart {
    use SurfaceRestart::*;
    let stale = PowerLost { lost_count: random.random_range(1..10) };
    let restarts = [Killed, SupervisorKilled, Stopped, PowerLost { lost_count: 0 }, stale, Empty];
    *restarts.choose(random).expect("the list is not empty")
}

impl SimulatedAircraft<'_> {
    pub(super) fn perform_airframe_fault(&mut self, (_, phase, restarts): AirframeFault) {
        for (host, restart) in restarts {
            let is_loss = matches!(restart, SurfaceRestart::Empty | SurfaceRestart::PowerLost { lost_count: 1.. });
            let violates_assumption = is_loss && self.relies_on_devices;
            let restart = if violates_assumption { SurfaceRestart::PowerLost { lost_count: 0 } } else { restart };
            match (host, phase) {
                (Some(host_index), FaultPhase::Start) => self.world.stop_replica(host_index),
                (Some(host_index), FaultPhase::End) => {
                    self.world.start_replica(host_index, restart);
                    self.add_count(&format!("simulator.replica_restarts.{}", restart.get_disk_mode()), 1);
                }
                (None, FaultPhase::Start) => self.stop_airframe(restart),
                (None, FaultPhase::End) => {
                    self.world.start_surface(self.airframe_outage.expect("the outage has started"));
                    self.add_count("simulator.surface_restarts", 1);
                }
            }
        }
    }

    fn stop_airframe(&mut self, restart: SurfaceRestart) {
        // The replicas' copy counts a prepared effect as applied, since the built-in model fails none. Only here can one fail.
        let may_have_unreplicated_failure = self.environment.simulation.scenario.devices.failure > 0.0
            && self.world.get_airframe().is_some_and(|airframe| airframe.is_at_barrier());
        let restart = if may_have_unreplicated_failure { SurfaceRestart::Killed } else { restart };
        if let Some(earlier) = self.airframe_outage.replace(restart) {
            self.record_airframe_fault(earlier, FaultPhase::End);
        }
        self.record_airframe_fault(restart, FaultPhase::Start);
        self.world.stop_surface();
    }

    /// An outage lasts until the airframe has read enough replicas.
    pub(super) fn check_airframe_recovery(&mut self) {
        let is_running = |_: &mut _| self.world.get_airframe().is_some_and(|airframe| airframe.is_running());
        if let Some(restart) = self.airframe_outage.take_if(is_running) {
            self.record_airframe_fault(restart, FaultPhase::End);
        }
    }

    fn record_airframe_fault(&mut self, restart: SurfaceRestart, phase: FaultPhase) {
        let (mode, frame) = (restart.get_disk_mode(), self.world.get_frame());
        self.record_event(create_fault_event("kill", Some(mode), Process::AIRFRAME, phase, frame));
    }
}
