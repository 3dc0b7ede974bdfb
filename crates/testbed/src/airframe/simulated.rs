//! The airframe under virtual time.
//!
//! P1 is tested by comparing a run's outputs, bit for bit, with those of a fault-free run, so a sample must not
//! depend on when a message arrived. Only actuations therefore advance the model, by frame number. A sensor that
//! asks for a later frame (outputs have stopped, or its clock is ahead) extrapolates a private copy.

use std::collections::VecDeque;

use gerrow_law::{LawDescription, Values};
use gerrow_protocol::node::Actuation;
use gerrow_record::Frame;

use super::model::Model;
use super::noise::NoiseStream;
use super::signals::{Controls, Discretes, FieldMapping, Quantities, UnknownField};

/// Bounds the cost of a clock that jumps by hours. The frames beyond it are skipped.
const MAX_STEP_COUNT: u64 = 3_000;

/// The model at the boundary of `frame`.
#[derive(Clone, Copy, Debug)]
struct Snapshot {
    frame: Frame,
    model: Model,
}

#[derive(Clone, Debug)]
struct Inputs {
    origin: Frame,
    controls: Controls,
    /// Each entry holds from its frame on. Never empty.
    discretes: VecDeque<(Frame, Discretes)>,
}

impl Inputs {
    fn advance_snapshot(&self, snapshot: &mut Snapshot, target: Frame) {
        for frame in (snapshot.frame.0..target.0).take(MAX_STEP_COUNT as usize) {
            let discretes = self.discretes.iter().rfind(|(start, _)| start.0 <= frame).unwrap_or(&self.discretes[0]);
            snapshot.model.advance_frame(frame - self.origin.0, &self.controls, discretes.1);
        }
        snapshot.frame = snapshot.frame.max(target);
    }
}

/// One aircraft's physics and sensor noise, as a pure function of the seed and the actuations by frame.
#[derive(Clone, Debug)]
pub struct SimulatedAirframe {
    mapping: FieldMapping,
    inputs: Inputs,
    committed: Snapshot,
    sensors: [(NoiseStream, Option<Snapshot>); 3],
}

impl SimulatedAirframe {
    /// The aircraft is held at the law's initial setpoints until `origin`, from which noise and turbulence count.
    pub fn new(law: &LawDescription, seed: u64, aircraft: u32, origin: Frame) -> Result<Self, UnknownField> {
        let mapping = FieldMapping::new(law)?;
        let controls = mapping.convert_output(&law.safe_output);
        let model = Model::new(NoiseStream::for_turbulence(seed, aircraft), &law.initial_setpoints);
        Ok(Self {
            mapping,
            inputs: Inputs { origin, controls, discretes: [(origin, Discretes::default())].into() },
            committed: Snapshot { frame: origin, model },
            sensors: [0, 1, 2].map(|sensor_index| (NoiseStream::for_sensor(seed, aircraft, sensor_index), None)),
        })
    }

    /// Performs an actuation. `current_frame` is used only for a discrete one, which acts from the next frame on,
    /// so that its order relative to the frame's output doesn't matter.
    pub fn perform_actuation(&mut self, current_frame: Frame, actuation: &Actuation) {
        let inputs = &mut self.inputs;
        match actuation {
            Actuation::Surfaces { frame, output, .. } => {
                inputs.advance_snapshot(&mut self.committed, *frame);
                inputs.controls = self.mapping.convert_output(output);
                inputs.advance_snapshot(&mut self.committed, *frame + 1);
                while inputs.discretes.get(1).is_some_and(|(start, _)| *start <= self.committed.frame) {
                    inputs.discretes.pop_front();
                }
            }
            Actuation::SafeOutput(output) => inputs.controls = self.mapping.convert_output(output),
            Actuation::Discrete(action) => {
                let (last_start, mut discretes) = inputs.discretes.back().copied().unwrap_or_default();
                discretes.apply_action(*action);
                inputs.discretes.push_back((last_start.max(current_frame + 1), discretes));
            }
        }
        self.sensors.iter_mut().for_each(|(_, extrapolation)| *extrapolation = None);
    }

    /// Returns the sample of `sensor:sensor_index` (0 to 2) for `frame`.
    pub fn read_sample(&mut self, frame: Frame, sensor_index: usize) -> Values {
        let (stream, extrapolation) = &mut self.sensors[sensor_index];
        let mut snapshot = extrapolation.filter(|snapshot| snapshot.frame <= frame).unwrap_or(self.committed);
        self.inputs.advance_snapshot(&mut snapshot, frame);
        *extrapolation = Some(snapshot);
        let noise = stream.get_noise(frame.0.wrapping_sub(self.inputs.origin.0));
        self.mapping.measure_quantities(&snapshot.model.get_quantities(), noise)
    }

    /// Returns the true values after the last output.
    pub fn get_quantities(&self) -> Quantities {
        self.committed.model.get_quantities()
    }
}
