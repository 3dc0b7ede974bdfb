//! The numbers that enter and leave a law. Channels vote on bits, so equality here is bitwise.

use std::hash::{Hash, Hasher};
use std::ops::{Deref, DerefMut};

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

/// The most fields that a sample or an output can have.
pub const MAX_FIELD_COUNT: usize = 16;

/// One sample or one output, in the order of the law's fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Values(ArrayVec<f32, MAX_FIELD_COUNT>);

/// One frame's sample of each sensor; `None` where the channels hold none.
pub type Samples = [Option<Values>; 3];

impl Deref for Values {
    type Target = [f32];

    fn deref(&self) -> &[f32] {
        &self.0
    }
}

impl DerefMut for Values {
    fn deref_mut(&mut self) -> &mut [f32] {
        &mut self.0
    }
}

/// Panics if the iterator yields more than [`MAX_FIELD_COUNT`] values.
impl FromIterator<f32> for Values {
    fn from_iter<I: IntoIterator<Item = f32>>(values: I) -> Self {
        Self(values.into_iter().collect())
    }
}

impl PartialEq for Values {
    fn eq(&self, other: &Self) -> bool {
        self.iter().map(|value| value.to_bits()).eq(other.iter().map(|value| value.to_bits()))
    }
}

impl Eq for Values {}

impl Hash for Values {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.iter().for_each(|value| value.to_bits().hash(hasher));
    }
}

/// What the operators have told the aircraft to hold.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Setpoints {
    pub altitude_m: f32,
    pub heading_deg: f32,
    pub airspeed_m_s: f32,
}

impl Setpoints {
    fn to_bits(self) -> [u32; 3] {
        [self.altitude_m, self.heading_deg, self.airspeed_m_s].map(f32::to_bits)
    }
}

impl PartialEq for Setpoints {
    fn eq(&self, other: &Self) -> bool {
        self.to_bits() == other.to_bits()
    }
}

impl Eq for Setpoints {}

impl Hash for Setpoints {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.to_bits().hash(hasher);
    }
}
