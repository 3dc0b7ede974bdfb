//! What an airframe offers and accepts, and how a law's fields select from that by name.

use arrayvec::ArrayVec;
use gerrow_law::{Field, FieldRange, Fields, LawDescription, MAX_FIELD_COUNT, Values, define_fields};
use gerrow_record::CommandAction;
use serde::{Deserialize, Serialize};

use crate::noise::Noise;

define_fields! {
    /// The true values that sensors measure.
    #[derive(Serialize, Deserialize)]
    pub struct Quantities {
        altitude_m: -500.0..=25_000.0,
        heading_deg: 0.0..=360.0 wrapping,
        airspeed_m_s: 0.0..=400.0,
        climb_rate_m_s: -400.0..=400.0,
        pitch_deg: -90.0..=90.0,
        roll_deg: -180.0..=180.0 wrapping,
        north_m: -2e7..=2e7 wrapping,
        east_m: -2e7..=2e7 wrapping,
        roll_rate_deg_s: -360.0..=360.0,
        load_factor: -10.0..=10.0,
        mass_kg: 0.0..=1e6,
        running_engine_count: 0.0..=16.0,
    }
}

/// The standard deviation of each sensor's noise.
const NOISE_DEVIATIONS: Quantities = Quantities {
    altitude_m: 0.3,
    heading_deg: 0.05,
    airspeed_m_s: 0.1,
    climb_rate_m_s: 0.05,
    pitch_deg: 0.02,
    roll_deg: 0.02,
    north_m: 1.0,
    east_m: 1.0,
    roll_rate_deg_s: 0.02,
    load_factor: 0.002,
    mass_kg: 10.0,
    running_engine_count: 0.0,
};

define_fields! {
    /// Positive is nose up, roll right and nose right. A control that the law doesn't output stays at 0.
    #[derive(Serialize, Deserialize)]
    pub struct Controls {
        elevator: -1.0..=1.0,
        aileron: -1.0..=1.0,
        rudder: -1.0..=1.0,
        throttle: 0.0..=1.0,
    }
}

/// The accumulated effect of the non-repeatable commands. It is a level, so reading it twice does no harm.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Discretes {
    /// Counts the effects of all devices, failed ones included.
    pub effect_count: u64,
    pub release_count: u64,
    pub is_fuel_cut: bool,
}

impl Discretes {
    pub fn apply_action(&mut self, action: CommandAction) {
        self.effect_count += 1;
        match action {
            CommandAction::ReleaseCargo => self.release_count += 1,
            CommandAction::CutFuelValve => self.is_fuel_cut = true,
            CommandAction::RestartEngine => self.is_fuel_cut = false,
            CommandAction::SetAltitude | CommandAction::SetHeading | CommandAction::SetAirspeed => {}
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the airframe has no {kind} `{name}`; expected one of {known_names}")]
pub struct UnknownField {
    kind: &'static str,
    name: String,
    known_names: String,
}

type Indexes = ArrayVec<u8, MAX_FIELD_COUNT>;

/// The index of the quantity behind each sensor field of a law, and of the control behind each output field.
#[derive(Clone, Debug)]
pub struct FieldMapping {
    quantity_indexes: Indexes,
    control_indexes: Indexes,
}

impl FieldMapping {
    pub fn new(law: &LawDescription) -> Result<Self, UnknownField> {
        Ok(Self {
            quantity_indexes: find_indexes(&law.sensor_fields, Quantities::RANGES, "sensor field")?,
            control_indexes: find_indexes(&law.output_fields, Controls::RANGES, "output field")?,
        })
    }

    /// Returns the law's sample of `quantities`, with the sensor's `noise`.
    pub(crate) fn measure_quantities(&self, quantities: &Quantities, mut noise: Noise) -> Values {
        let (values, deviations) = (quantities.to_values(), NOISE_DEVIATIONS.to_values());
        let measure_quantity = |index: usize| {
            Quantities::RANGES[index].limit_value(values[index] + deviations[index] * noise.draw_normal())
        };
        self.quantity_indexes.iter().map(|&index| usize::from(index)).map(measure_quantity).collect()
    }

    /// Returns the controls for a law's `output`, limited to their travel.
    pub(crate) fn convert_output(&self, output: &[f32]) -> Controls {
        let mut values = Controls::default().to_values();
        for (&index, &value) in self.control_indexes.iter().zip(output).filter(|(_, value)| value.is_finite()) {
            values[usize::from(index)] = Controls::RANGES[usize::from(index)].limit_value(value);
        }
        Controls::from_values(&values).unwrap_or_default()
    }
}

fn find_indexes(fields: &[Field], ranges: &[FieldRange], kind: &'static str) -> Result<Indexes, UnknownField> {
    let find_index = |field: &Field| {
        let index = ranges.iter().position(|range| range.name.eq_ignore_ascii_case(&field.name));
        index.map(|index| index as u8).ok_or_else(|| UnknownField {
            kind,
            name: field.name.clone(),
            known_names: ranges.iter().map(|range| range.name).collect::<Vec<_>>().join(", "),
        })
    };
    fields.iter().take(MAX_FIELD_COUNT).map(find_index).collect()
}
