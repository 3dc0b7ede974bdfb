//! The physics that a program can supply for its law, with any names for its controls and quantities.

mod effects;

use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::effects::{EffectLog, EffectTotal, format_effect_arguments};
use crate::signals::check_output_type;
use crate::{Field, Numbers, Setpoints, Signals};

/// The largest serialized [`PhysicsModel`] that a checkpoint holds.
pub const MAX_MODEL_BYTES: usize = 4096;

/// The state of one simulated aircraft. A seed reproduces a flight only if every method is a pure function.
pub trait PhysicsModel: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Stored with the state. An airframe discards a stored state that has another name.
    const NAME: &'static str;
    /// The standard deviation of each sensor's noise. Only floating-point quantities have any.
    const NOISE_DEVIATIONS: Self::Quantities;

    /// The law's output fields select from these by name. The others stay at 0.
    type Controls: Signals;
    /// The law's sensor fields select from these by name.
    type Quantities: Signals;

    /// `seed` differs between the aircraft and between the scenarios' seeds.
    fn create_initial(seed: u64, setpoints: &Setpoints) -> Self;

    /// Advances by [`FRAME_S`](crate::FRAME_S). `step_index` counts from 0.
    fn advance_frame(&mut self, step_index: u64, controls: &Self::Controls, effects: &EffectLog);

    /// Returns the true values. `None` or NaN stands for one that can't be measured.
    fn get_quantities(&self, effects: &EffectLog) -> Self::Quantities;
}

/// A [`PhysicsModel`] without its types. Numbers are in the order of the model's fields.
pub trait ModelState: Send + Sync {
    fn compute_next(&self, step_index: u64, controls: &[f64], effects: &EffectLog) -> Arc<dyn ModelState>;

    fn read_quantities(&self, effects: &EffectLog) -> Numbers;

    /// Returns `None` if it can't be serialized in [`MAX_MODEL_BYTES`].
    fn encode_state(&self) -> Option<Vec<u8>>;
}

impl<M: PhysicsModel> ModelState for M {
    fn compute_next(&self, step_index: u64, controls: &[f64], effects: &EffectLog) -> Arc<dyn ModelState> {
        let mut next = self.clone();
        let controls = M::Controls::read_numbers(controls).expect("controls has a value for each field");
        next.advance_frame(step_index, &controls, effects);
        Arc::new(next)
    }

    fn read_quantities(&self, effects: &EffectLog) -> Numbers {
        self.get_quantities(effects).to_numbers()
    }

    fn encode_state(&self) -> Option<Vec<u8>> {
        postcard::to_stdvec(self).ok().filter(|bytes| bytes.len() <= MAX_MODEL_BYTES)
    }
}

/// What the airframe must know about a [`PhysicsModel`].
#[derive(Clone, Debug)]
pub struct ModelDefinition {
    pub name: &'static str,
    pub controls: Vec<Field>,
    pub quantities: Vec<Field>,
    pub noise_deviations: Numbers,
    pub create_state: fn(u64, &Setpoints) -> Arc<dyn ModelState>,
    pub decode_state: fn(&[u8]) -> Option<Arc<dyn ModelState>>,
}

impl ModelDefinition {
    pub fn new<M: PhysicsModel>() -> Self {
        const { check_output_type::<M::Controls>() };
        Self {
            name: M::NAME,
            controls: M::Controls::list_fields(),
            quantities: M::Quantities::list_fields(),
            noise_deviations: M::NOISE_DEVIATIONS.to_numbers().iter().map(|deviation| deviation.max(0.0)).collect(),
            create_state: |seed, setpoints| Arc::new(M::create_initial(seed, setpoints)),
            decode_state: |bytes| Some(Arc::new(postcard::from_bytes::<M>(bytes).ok()?)),
        }
    }
}
