//! The restarts of the surface, which is no process of the bus and so no target of a scenario's faults.

use gerrow_harness::{SurfaceRestart, create_fault_event};
use gerrow_record::{FaultPhase, Process};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::Generator;
use super::aircraft::SimulatedAircraft;
use crate::scenario::convert_seconds_to_ns;

const MAX_OUTAGE_NS: f64 = 2e9;

pub(super) type SurfaceFault = (i64, FaultPhase, SurfaceRestart);

/// Returns the start and the end of each outage within `duration_ns`, in order. Their lengths are log-uniform.
pub(super) fn draw_surface_faults(interval_s: f64, duration_ns: i64, random: &mut Generator) -> Vec<SurfaceFault> {
    use SurfaceRestart::*;
    if interval_s == 0.0 {
        return Vec::new();
    }
    let restarts = [Killed, Killed, Stopped, PowerLost { lost_count: 0 }, PowerLost { lost_count: 3 }, Empty];
    let (mut faults, mut end_ns) = (Vec::new(), 0);
    loop {
        let start_ns = end_ns + convert_seconds_to_ns(2.0 * interval_s * random.random::<f64>());
        end_ns = start_ns + (1e6 * libm::pow(MAX_OUTAGE_NS / 1e6, random.random())) as i64;
        if end_ns >= duration_ns {
            break;
        }
        let restart = *restarts.choose(random).expect("the list is not empty");
        faults.extend([(start_ns, FaultPhase::Start, restart), (end_ns, FaultPhase::End, restart)]);
    }
    faults
}

impl SimulatedAircraft<'_> {
    pub(super) fn perform_surface_fault(&mut self, (_, phase, restart): SurfaceFault) {
        let is_loss = matches!(restart, SurfaceRestart::Empty | SurfaceRestart::PowerLost { lost_count: 1.. });
        let violates_assumption = is_loss && self.relies_on_devices;
        let restart = if violates_assumption { SurfaceRestart::PowerLost { lost_count: 0 } } else { restart };
        let mode = restart.get_disk_mode();
        self.record_event(create_fault_event("kill", Some(mode), Process::AIRFRAME, phase, self.world.get_frame()));
        match phase {
            FaultPhase::Start => self.world.stop_surface(),
            FaultPhase::End => self.world.start_surface(restart),
        }
        self.add_count("simulator.surface_restarts", (phase == FaultPhase::End).into());
    }
}
