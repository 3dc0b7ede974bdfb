//! How a law's fields select the controls and quantities of its physics by name, and what a sensor adds to them.

use std::sync::Arc;

use gerrow_law::physics::{MAX_MODEL_BYTES, ModelDefinition};
use gerrow_law::{Field, FieldList, FieldRules, Frame, Law, LawDescription, Numbers, RuleList, Values};

use crate::freighter::Freighter;
use crate::noise::NoiseStream;

/// Why a law can't fly on a physics.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum SignalError {
    #[error("the airframe has no {kind} `{name}`; expected one of {known_names}")]
    UnknownField { kind: &'static str, name: String, known_names: String },
    #[error(
        "the output field `{name}` has the range {} to {}; the airframe's control accepts only {} to {}, so scale the law's \
         output to that",
        law[0], law[1], airframe[0], airframe[1]
    )]
    OutputRange { name: String, law: [f64; 2], airframe: [f64; 2] },
    #[error("the field `{name}` is {law} in the law, and {airframe} in the airframe")]
    TypeMismatch { name: String, law: String, airframe: String },
    #[error("the state of the physics `{0}` can't be serialized in {MAX_MODEL_BYTES} bytes")]
    StateSize(&'static str),
    #[error(
        "action {0} exceeds the limits of a simulated airframe: {MAX_EFFECT_COUNT} combinations of an action with its enums and \
         booleans, and {MAX_EFFECT_TEXT_BYTES} bytes of name and arguments as JSON"
    )]
    EffectSize(String),
}

/// A checkpoint and a reply of external physics have room for this many totals of effects, of this size.
pub(crate) const MAX_EFFECT_COUNT: usize = 16;
pub(crate) const MAX_EFFECT_TEXT_BYTES: usize = 128;

/// A law and its model. With external physics, the model only gives noise and a range to the quantities that it has.
#[derive(Debug)]
pub struct PhysicsSetup {
    pub law: LawDescription,
    pub(crate) model: ModelDefinition,
    /// The index of the quantity behind each sensor field, and of the control behind each output field.
    quantity_indexes: Vec<Result<usize, SignalError>>,
    control_indexes: Vec<Result<usize, SignalError>>,
}

impl PhysicsSetup {
    pub fn from_law(law: &dyn Law) -> Arc<Self> {
        Self::new(law.get_description().clone(), law.get_physics())
    }

    /// Without a `model`, it has the built-in freighter.
    pub fn new(law: LawDescription, model: Option<ModelDefinition>) -> Arc<Self> {
        let model = model.unwrap_or_else(ModelDefinition::new::<Freighter>);
        let find_indexes = |kind, fields: &[Field], offered: &[Field]| {
            let find_matching = |field| {
                find_index(kind, field, offered).and_then(|index| check_type(field, &offered[index]).map(|()| index))
            };
            fields.iter().map(find_matching).collect()
        };
        let quantity_indexes = find_indexes("sensor field", &law.sensor_fields, &model.quantities);
        let control_indexes = find_indexes("output field", &law.output_fields, &model.controls);
        Arc::new(Self { law, model, quantity_indexes, control_indexes })
    }

    /// Checks that the law can fly on the model.
    pub fn check_model(&self) -> Result<(), SignalError> {
        let pairs = self.law.sensor_fields.iter().zip(&self.quantity_indexes);
        let quantity_indexes = pairs.filter_map(|(field, index)| (!field.is_link_age()).then_some(index));
        quantity_indexes.chain(&self.control_indexes).try_for_each(|index| index.clone().map(drop))?;
        self.check_controls(&self.model.controls)?;
        self.check_effects()?;
        let state = (self.model.create_state)(0, &self.law.initial_setpoints);
        state.encode_state().map(drop).ok_or(SignalError::StateSize(self.model.name))
    }

    /// Checks that there is room for the totals of all declared effects.
    pub fn check_effects(&self) -> Result<(), SignalError> {
        /// The longest `f64` in JSON.
        const MAX_NUMBER_BYTES: usize = 24;
        let count_choices = |field: &Field| {
            (field.variants.len() + usize::from(field.group.is_some() && !field.variants.is_empty())).max(1)
        };
        let count_bytes = |field: &Field| {
            field.name.len()
                + 4
                + field.variants.iter().map(|variant| variant.len() + 4).max().unwrap_or(MAX_NUMBER_BYTES)
        };
        let mut total_count = 0;
        for action in self.law.definition.actions.iter().filter(|action| action.setting.is_none()) {
            total_count =
                action.fields.iter().map(count_choices).fold(1, usize::saturating_mul).saturating_add(total_count);
            let byte_count = action.name.len() + 2 + action.fields.iter().map(count_bytes).sum::<usize>();
            if total_count > MAX_EFFECT_COUNT || byte_count > MAX_EFFECT_TEXT_BYTES {
                return Err(SignalError::EffectSize(action.name.clone()));
            }
        }
        Ok(())
    }

    /// Checks that each output field has one of `controls` that takes all its values.
    pub(crate) fn check_controls(&self, controls: &[Field]) -> Result<(), SignalError> {
        self.law.output_fields.iter().try_for_each(|field| {
            let Field { min, max, .. } = controls[find_index("output field", field, controls)?];
            let error = SignalError::OutputRange {
                name: field.name.clone(),
                law: [field.min, field.max],
                airframe: [min, max],
            };
            let (own_min, own_max) = field.get_range();
            (field.round_result(min) <= own_min && own_max <= field.round_result(max)).then_some(()).ok_or(error)
        })
    }

    /// Returns the model's controls for the law's `output`.
    pub(crate) fn convert_output(&self, output: &[f32]) -> Numbers {
        let mut controls: Numbers = self.model.controls.iter().map(|_| 0.0).collect();
        for (index, number) in self.control_indexes.iter().zip(self.law.output_fields.decode_words(output)) {
            // Only two faulty channels can send a value outside the law's range. The model must survive even that.
            if let (&Ok(index), true) = (index, number.is_finite()) {
                controls[index] = self.model.controls[index].limit_number(number);
            }
        }
        controls
    }

    /// Returns the law's sensor fields among the model's `quantities`.
    pub(crate) fn select_quantities(&self, quantities: &[f64]) -> Values {
        let numbers =
            self.quantity_indexes.iter().map(|index| index.as_ref().map_or(f64::NAN, |&index| quantities[index]));
        self.law.sensor_fields.encode_numbers(numbers)
    }

    /// Yields each sensor field, with the model's quantity if it has that one.
    pub(crate) fn iter_quantities(&self) -> impl Iterator<Item = (&Field, Option<&Field>)> {
        pair_fields(&self.law.sensor_fields, &self.quantity_indexes, &self.model.quantities)
    }

    /// The same for each output field.
    pub(crate) fn iter_controls(&self) -> impl Iterator<Item = (&Field, Option<&Field>)> {
        pair_fields(&self.law.output_fields, &self.control_indexes, &self.model.controls)
    }
}

fn pair_fields<'a>(
    fields: &'a [Field],
    indexes: &'a [Result<usize, SignalError>],
    offered: &'a [Field],
) -> impl Iterator<Item = (&'a Field, Option<&'a Field>)> {
    fields.iter().zip(indexes).map(|(field, index)| (field, index.as_ref().ok().map(|&index| &offered[index])))
}

fn find_index(kind: &'static str, field: &Field, offered: &[Field]) -> Result<usize, SignalError> {
    offered.iter().position(|other| other.name.eq_ignore_ascii_case(&field.name)).ok_or_else(|| {
        let known_names = Vec::from_iter(offered.iter().map(|other| other.name.as_str())).join(", ");
        SignalError::UnknownField { kind, name: field.name.clone(), known_names }
    })
}

/// `f32` and `f64` match each other, and a field without a unit matches any.
fn check_type(field: &Field, offered: &Field) -> Result<(), SignalError> {
    let describe_type = |own: &Field, other: &Field| {
        let unit =
            own.unit.as_ref().filter(|_| other.unit.is_some()).map(|unit| format!(" in {unit}")).unwrap_or_default();
        match own.variants.as_slice() {
            [] => format!("{}{unit}", if own.is_float() { "a number" } else { "an integer" }),
            variants => format!("one of [{}]", variants.join(", ")),
        }
    };
    let (law, airframe) = (describe_type(field, offered), describe_type(offered, field));
    if law == airframe { Ok(()) } else { Err(SignalError::TypeMismatch { name: field.name.clone(), law, airframe }) }
}

/// What a sensor adds to one quantity of the model.
#[derive(Clone, Copy, Debug)]
struct Transducer {
    quantity: FieldRules,
    noise_deviation: f64,
    /// The start of the law's range, if that cuts the quantity's circle at its own point, as with headings from -180 to 180.
    circle_start: Option<f64>,
}

/// The transducers of one sensor.
#[derive(Clone, Debug)]
pub struct SimulatedSensor {
    fields: RuleList,
    /// `None` for a field that gets no noise.
    transducers: Vec<Option<Transducer>>,
    noise: NoiseStream,
}

impl SimulatedSensor {
    pub fn new(setup: Arc<PhysicsSetup>, seed: u64, aircraft: u32, sensor_index: usize) -> Self {
        let PhysicsSetup { law, model, quantity_indexes, .. } = &*setup;
        let create_transducer = |(field, index): (&Field, &Result<usize, _>)| {
            let index = *index.as_ref().ok()?;
            let quantity = Some(&model.quantities[index]).filter(|quantity| quantity.is_float())?;
            Some(Transducer {
                quantity: quantity.into(),
                noise_deviation: model.noise_deviations[index],
                circle_start: (quantity.is_wrapping && field.get_span() == quantity.get_span()).then_some(field.min),
            })
        };
        Self {
            fields: law.sensor_fields.iter().collect(),
            transducers: law.sensor_fields.iter().zip(quantity_indexes).map(create_transducer).collect(),
            noise: NoiseStream::for_sensor(seed, aircraft, sensor_index),
        }
    }

    /// Returns the sample for `frame`, given the words of the sensor fields' true values.
    pub fn measure_quantities(&self, frame: Frame, quantities: &[f32]) -> Values {
        let (mut numbers, mut noise) = (self.fields.decode_words(quantities), self.noise.get_noise(frame.0));
        for ((number, field), transducer) in numbers.iter_mut().zip(&*self.fields).zip(&self.transducers) {
            let variate = f64::from(noise.draw_normal());
            // A value that the model can't measure must stay invalid.
            if let Some(Transducer { quantity, noise_deviation, circle_start }) = transducer
                && (quantity.is_wrapping || quantity.contains_number(*number))
            {
                *number = quantity.limit_number(*number + noise_deviation * variate);
                if let Some(start) = circle_start.filter(|_| !field.contains_number(*number)) {
                    *number = start + (*number - start).rem_euclid(field.get_span());
                }
            }
        }
        self.fields.encode_numbers(&numbers)
    }
}
