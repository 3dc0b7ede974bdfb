//! Structs of named, ranged `f32` fields: a law's sensor and output types.

use crate::Values;

/// The name and the valid values of one field.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct FieldRange {
    pub name: &'static str,
    pub min: f32,
    pub max: f32,
    /// Whether `min` and `max` are the same point of a circle, as 0 and 360 degrees are.
    pub is_wrapping: bool,
    /// Two sensors disagree if their values differ by more. It is infinite for a field that declares none.
    pub tolerance: f32,
}

impl FieldRange {
    /// Returns false for NaN too.
    pub fn contains_value(&self, value: f32) -> bool {
        (self.min..=self.max).contains(&value)
    }

    /// Returns `minuend - subtrahend`, along the shorter arc for a wrapping field.
    pub fn subtract_values(&self, minuend: f32, subtrahend: f32) -> f32 {
        if self.is_wrapping {
            subtract_wrapping(minuend, subtrahend, self.max - self.min)
        } else {
            minuend - subtrahend
        }
    }

    /// Brings a value that is less than one span outside the range into it, by wrapping or by clamping.
    pub fn limit_value(&self, value: f32) -> f32 {
        let span = self.max - self.min;
        match value {
            _ if self.is_wrapping && value < self.min => value + span,
            _ if self.is_wrapping && value > self.max => value - span,
            _ => value,
        }
        .clamp(self.min, self.max)
    }
}

/// Returns `minuend - subtrahend` along the shorter arc of a circle of length `period`. The operands must be at
/// most one period apart.
pub fn subtract_wrapping(minuend: f32, subtrahend: f32, period: f32) -> f32 {
    match minuend - subtrahend {
        difference if difference > period / 2.0 => difference - period,
        difference if difference < -period / 2.0 => difference + period,
        difference => difference,
    }
}

/// A struct that converts to and from [`Values`]. Implement it with [`define_fields!`](crate::define_fields).
pub trait Fields: Sized {
    const RANGES: &'static [FieldRange];

    /// Returns `None` unless there is exactly one value for each field. Ranges are not checked.
    fn from_values(values: &[f32]) -> Option<Self>;

    fn to_values(&self) -> Values;

    /// Returns whether `values` has one value for each field, within that field's range.
    fn accepts_values(values: &[f32]) -> bool {
        values.len() == Self::RANGES.len()
            && Self::RANGES.iter().zip(values).all(|(range, &value)| range.contains_value(value))
    }
}

/// Defines a struct of 1 to 48 public `f32` fields, and implements [`Fields`] for it.
///
/// ```
/// gerrow_law::define_fields! {
///     pub struct Sensors {
///         altitude_m: -500.0..=20_000.0; tolerance 10.0,
///         heading_deg: 0.0..=360.0 wrapping,
///     }
/// }
/// ```
#[macro_export]
macro_rules! define_fields {
    (@tolerance) => { f32::INFINITY };
    (@tolerance $tolerance:literal) => { $tolerance };
    (@is_wrapping) => { false };
    (@is_wrapping wrapping) => { true };
    (
        $(#[$attribute:meta])*
        $visibility:vis struct $name:ident {
            $(
                $(#[$field_attribute:meta])*
                $field:ident: $min:literal..=$max:literal $($wrapping:ident)? $(; tolerance $tolerance:literal)?
            ),+ $(,)?
        }
    ) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq)]
        $visibility struct $name {
            $($(#[$field_attribute])* pub $field: f32,)+
        }

        impl $crate::Fields for $name {
            const RANGES: &'static [$crate::FieldRange] = &[$($crate::FieldRange {
                name: stringify!($field),
                min: $min,
                max: $max,
                is_wrapping: $crate::define_fields!(@is_wrapping $($wrapping)?),
                tolerance: $crate::define_fields!(@tolerance $($tolerance)?),
            }),+];

            fn from_values(values: &[f32]) -> Option<Self> {
                let &[$($field),+] = values else { return None };
                Some(Self { $($field),+ })
            }

            fn to_values(&self) -> $crate::Values {
                [$(self.$field),+].into_iter().collect()
            }
        }

        const _: () = {
            let field_count = <$name as $crate::Fields>::RANGES.len();
            assert!(field_count <= $crate::MAX_FIELD_COUNT, concat!(stringify!($name), " has more than 48 fields"));
            $(assert!($min < $max, concat!("the minimum of ", stringify!($field), " is not below its maximum"));)+
        };
    };
}
