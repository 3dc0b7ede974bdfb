//! A flight of a law alone, with no device between it and its physics.

use std::sync::Arc;

use gerrow_law::physics::EffectTotal;
use gerrow_law::{Frame, Numbers, Sequence, Values};
use gerrow_record::CommandAction;

use crate::flight::Flight;
use crate::{Advance, PhysicsSetup, SignalError, SimulatedSensor};

/// It gives the samples of a simulated aircraft that has the same seed, outputs and effects, and misses no frame.
#[derive(Clone)]
pub struct StandaloneFlight {
    flight: Flight,
    sensors: [SimulatedSensor; 3],
    effect_count: u64,
}

impl StandaloneFlight {
    /// The aircraft is held at the law's initial setpoints until the first output.
    pub fn new(setup: Arc<PhysicsSetup>, seed: u64, aircraft: u32) -> Result<Self, SignalError> {
        setup.check_model()?;
        let sensors = [0, 1, 2].map(|sensor_index| SimulatedSensor::new(setup.clone(), seed, aircraft, sensor_index));
        Ok(Self { flight: Flight::new(setup, seed, aircraft), sensors, effect_count: 0 })
    }

    /// Flies to the end of `frame`. The frames before it hold the previous output.
    pub fn apply_output(&mut self, frame: Frame, controls: &Values) {
        let next_frame = Some(frame + 1);
        let step_count = (frame + 1).count_since(self.flight.get_next_frame().unwrap_or(frame));
        self.flight.advance_steps(&Advance {
            step_count,
            controls: controls.clone(),
            controlled_step_count: 1,
            next_frame,
            deadline_ns: None,
        });
    }

    pub fn apply_action(&mut self, frame: Frame, action: CommandAction, arguments: &[f32]) {
        self.effect_count += 1;
        self.flight.apply_effect(
            frame,
            &EffectTotal::from_arguments(action.get_name(), arguments, Sequence(self.effect_count)),
        );
    }

    /// Returns the sample of `sensor:sensor_index` (0 to 2), with the noise of `frame`.
    pub fn read_sample(&self, frame: Frame, sensor_index: usize) -> Values {
        let quantities = self.flight.setup.select_quantities(&self.read_quantities());
        self.sensors[sensor_index].measure_quantities(frame, &quantities)
    }

    /// Returns the true values, in the order of the model's fields.
    pub fn read_quantities(&self) -> Numbers {
        self.flight.read_quantities()
    }
}
