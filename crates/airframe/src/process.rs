//! The airframe process: one step of the physics for each frame.
//!
//! It has no frame clock, because it is not on the bus. It extrapolates the boundaries from the last output's, and
//! wakes on them, so that one timer interrupt serves it and the sensors. To avoid a race with their reads it works
//! one frame ahead: at the boundary of frame N it publishes the quantities of frame N+1.

use std::net::SocketAddr;
use std::ops::Deref;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use gerrow_law::LawDescription;
use gerrow_record::{FRAME_NS, Frame};
use gerrow_runtime::clock::{WAKEUP_LATENCY_NS, read_monotonic_ns};
use gerrow_runtime::process::lower_realtime_priority;
use rustix::thread::clock_nanosleep_absolute;
use rustix::time::{ClockId, Timespec};

use crate::external::ExternalPhysics;
use crate::link::AirframeLink;
use crate::model::Model;
use crate::noise::NoiseStream;
use crate::signals::{Controls, Discretes, Quantities};

const SECOND_NS: i64 = 1_000_000_000;

/// After a longer gap in frame numbers, which is a jump of the frame clock or a long stall, the rest is skipped.
const MAX_STEP_COUNT: u64 = 50;

#[derive(Clone, Copy, Debug)]
pub struct AirframeConfig {
    pub seed: u64,
    pub aircraft: u32,
    /// The UDP address of external physics, which then replace the built-in model.
    pub external: Option<SocketAddr>,
}

enum Physics {
    BuiltIn { model: Model, step_index: u64 },
    External(ExternalPhysics),
}

impl Physics {
    fn advance_frames(&mut self, step_count: u64, controls: &Controls, discretes: Discretes) -> Option<Quantities> {
        match self {
            Self::BuiltIn { model, step_index } => {
                for _ in 0..step_count {
                    model.advance_frame(*step_index, controls, discretes);
                    *step_index += 1;
                }
                Some(model.get_quantities())
            }
            Self::External(physics) => physics.advance_frames(step_count, controls, discretes),
        }
    }
}

/// Steps the physics until `is_stopping` is set. The aircraft is held at its initial state until the first output,
/// and from then on it flies, with the last controls if outputs stop.
pub fn run_airframe<R: Deref<Target = [AtomicU64]>>(
    link: &AirframeLink<R>,
    law: &LawDescription,
    config: &AirframeConfig,
    is_stopping: &AtomicBool,
) -> anyhow::Result<()> {
    let mut physics = match config.external {
        Some(address) => Physics::External(ExternalPhysics::connect_to(address, config.aircraft, law)?),
        None => {
            let turbulence = NoiseStream::for_turbulence(config.seed, config.aircraft);
            let model = match link.read_quantities(Frame(0)) {
                Some(quantities) => Model::resume_from(turbulence, &quantities),
                None => Model::new(turbulence, &law.initial_setpoints),
            };
            Physics::BuiltIn { model, step_index: 0 }
        }
    };
    let mut published_frame = None;

    while !is_stopping.load(Ordering::Relaxed) {
        let now_ns = read_monotonic_ns();
        let Some(output) = link.read_output() else {
            let quantities = physics.advance_frames(0, &Controls::default(), link.read_discretes());
            [Frame(0), Frame(1)].into_iter().for_each(|frame| link.write_quantities(frame, quantities.as_ref()));
            sleep_until(now_ns + FRAME_NS);
            continue;
        };
        // Rounded, because a correction of the frame clock can move the boundary to just after this wake-up.
        let next_index = (now_ns - output.boundary_ns + FRAME_NS / 2).max(0) / FRAME_NS + 1;
        let next_frame = output.frame + next_index as u64;
        let step_count = published_frame.map_or(1, |frame| next_frame.count_since(frame).min(MAX_STEP_COUNT));
        let quantities = physics.advance_frames(step_count, &output.controls, link.read_discretes());
        link.write_quantities(next_frame, quantities.as_ref());
        if published_frame.replace(next_frame).is_none() {
            // Nothing waits for a step from now on, so the frame's own processes run first.
            lower_realtime_priority();
        }
        sleep_until(output.boundary_ns.min(now_ns) + next_index * FRAME_NS - WAKEUP_LATENCY_NS);
    }
    Ok(())
}

fn sleep_until(deadline_ns: i64) {
    let deadline = Timespec { tv_sec: deadline_ns / SECOND_NS, tv_nsec: deadline_ns % SECOND_NS };
    // A signal ends the sleep early, and the caller then checks whether to stop.
    let _ = clock_nanosleep_absolute(ClockId::Monotonic, &deadline);
}
