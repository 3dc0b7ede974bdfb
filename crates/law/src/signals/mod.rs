//! Typed signals: what a law reads and writes.
//!
//! A [`Signals`] type flattens to a list of [`Field`]s. Between processes, their values are 32-bit words in a
//! [`Values`](crate::Values). All other code sees each as one `f64`, which holds every type exactly, and NaN as absent.

mod field;
mod layout;
mod limits;
mod role;
mod rules;

use arrayvec::ArrayVec;

pub use self::field::{Field, FieldList, widen_decimal};
pub use self::layout::{Signal, SignalLayout, SignalType};
pub use self::limits::{MemberSize, sum_member_sizes};
pub(crate) use self::limits::{check_members, check_output_type, check_word_count};
pub use self::role::SignalRole;
pub(crate) use self::rules::decode_words;
pub use self::rules::{FieldRules, RuleList};
use crate::{Fields, MAX_FIELD_COUNT};

/// One value for each field.
pub type Numbers = smallvec::SmallVec<[f64; crate::values::INLINE_COUNT]>;

/// Which attributes of `#[signal(...)]` a type takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignalKind {
    /// It needs a range.
    Float,
    /// It has its type's range by default.
    Integer,
    /// It takes no attribute.
    Composite,
}

/// A law's sensor or output type, or a part of one. Implement it with `#[derive(Signals)]`, or
/// [`define_fields!`](crate::define_fields).
///
/// ```
/// # extern crate gerrow_law as gerrow;
/// #[derive(gerrow::Signals)]
/// struct Sensors { #[signal(range = 0..=1)] strains: [f64; 24] }
/// # fn main() {}
/// ```
///
/// A float needs a range:
/// ```compile_fail,E0080
/// # extern crate gerrow_law as gerrow;
/// #[derive(gerrow::Signals)]
/// struct Sensors { strains: [f64; 8] }
/// # fn main() {}
/// ```
///
/// The limit is 48 words:
/// ```compile_fail,E0080
/// # extern crate gerrow_law as gerrow;
/// #[derive(gerrow::Signals)]
/// struct Sensors { #[signal(range = 0..=1)] strains: [f64; 25] }
/// # fn main() {}
/// ```
pub trait Signals: Sized {
    const KIND: SignalKind = SignalKind::Composite;
    const FIELD_COUNT: usize;
    const WORD_COUNT: usize;
    /// If it contains an `Option`: the compiler's error for its use as an output.
    const OUTPUT_ERROR: Option<&'static str> = None;
    /// For a struct: the words of each member, and those among them that have `#[signal(hold)]`.
    const MEMBERS: &'static [MemberSize] = &[];
    const HELD_MEMBERS: &'static [MemberSize] = &[];

    /// Appends its fields. `template` has the name so far, and the attributes.
    fn declare_fields(template: Field, fields: &mut Vec<Field>);

    /// `numbers` has [`Self::FIELD_COUNT`] values. Returns `None` if one is absent, or is no value of its type.
    fn read_numbers(numbers: &[f64]) -> Option<Self>;

    fn write_numbers(&self, numbers: &mut Numbers);

    fn to_numbers(&self) -> Numbers {
        let mut numbers = Numbers::new();
        self.write_numbers(&mut numbers);
        numbers
    }

    /// # Panics
    ///
    /// If two fields have the same name.
    fn list_fields() -> Vec<Field> {
        const { assert!(Self::WORD_COUNT <= MAX_FIELD_COUNT, "the signals exceed the limit of 48 words") };
        let mut fields = Vec::new();
        Self::declare_fields(Field::new(""), &mut fields);
        for (index, field) in fields.iter().enumerate() {
            assert!(
                fields[..index].iter().all(|other| other.name != field.name),
                "two signals are named `{}`",
                field.name
            );
        }
        fields
    }
}

impl<T: Fields> Signals for T {
    const FIELD_COUNT: usize = T::RANGES.len();
    const WORD_COUNT: usize = T::RANGES.len();

    fn declare_fields(template: Field, fields: &mut Vec<Field>) {
        for range in T::RANGES {
            let Field { name, group, is_held, .. } = template.create_member(range.name);
            fields.push(Field { name, group, is_held, ..range.into() });
        }
    }

    fn read_numbers(numbers: &[f64]) -> Option<Self> {
        let values: Option<crate::Values> = numbers.iter().map(|&number| f32::read_numbers(&[number])).collect();
        T::from_values(&values?)
    }

    fn write_numbers(&self, numbers: &mut Numbers) {
        numbers.extend(self.to_values().iter().copied().map(f64::from));
    }
}

macro_rules! implement_number {
    ($($number:ty: $kind:ident, $signal_type:ident, $min:expr, $max:expr;)+) => {$(
        impl Signals for $number {
            const KIND: SignalKind = SignalKind::$kind;
            const FIELD_COUNT: usize = 1;
            const WORD_COUNT: usize = SignalType::$signal_type.count_words();

            fn declare_fields(template: Field, fields: &mut Vec<Field>) {
                let [min, max] = [template.min, template.max].map(|limit| limit.clamp($min.into(), $max.into()));
                fields.push(Field { signal_type: SignalType::$signal_type, min, max, ..template });
            }

            fn read_numbers(numbers: &[f64]) -> Option<Self> {
                (!numbers[0].is_nan()).then_some(numbers[0] as Self)
            }

            fn write_numbers(&self, numbers: &mut Numbers) {
                numbers.push((*self).into());
            }
        }
    )+};
}

implement_number! {
    f32: Float, F32, f32::MIN, f32::MAX;
    f64: Float, F64, f64::MIN, f64::MAX;
    u8: Integer, U32, u8::MIN, u8::MAX;
    u16: Integer, U32, u16::MIN, u16::MAX;
    u32: Integer, U32, u32::MIN, u32::MAX - 1;
    i8: Integer, I32, i8::MIN, i8::MAX;
    i16: Integer, I32, i16::MIN, i16::MAX;
    i32: Integer, I32, i32::MIN + 1, i32::MAX;
}

impl Signals for bool {
    const FIELD_COUNT: usize = 1;
    const WORD_COUNT: usize = 1;

    fn declare_fields(template: Field, fields: &mut Vec<Field>) {
        fields.push(template.with_variants(&["false", "true"]));
    }

    fn read_numbers(numbers: &[f64]) -> Option<Self> {
        [false, true].into_iter().find(|&value| f64::from(value) == numbers[0])
    }

    fn write_numbers(&self, numbers: &mut Numbers) {
        numbers.push((*self).into());
    }
}

impl<T: Signals, const N: usize> Signals for [T; N] {
    const KIND: SignalKind = T::KIND;
    const FIELD_COUNT: usize = N * T::FIELD_COUNT;
    const WORD_COUNT: usize = N * T::WORD_COUNT;
    const OUTPUT_ERROR: Option<&'static str> = T::OUTPUT_ERROR;
    const HELD_MEMBERS: &'static [MemberSize] = &[("(array)", N * sum_member_sizes(T::HELD_MEMBERS))];

    fn declare_fields(template: Field, fields: &mut Vec<Field>) {
        for index in 0..N {
            T::declare_fields(
                Field { name: template.create_member(&index.to_string()).name, ..template.clone() },
                fields,
            );
        }
    }

    fn read_numbers(numbers: &[f64]) -> Option<Self> {
        let read_element = |index| T::read_numbers(&numbers[index * T::FIELD_COUNT..][..T::FIELD_COUNT]);
        (0..N).map(read_element).collect::<Option<ArrayVec<T, N>>>()?.into_inner().ok()
    }

    fn write_numbers(&self, numbers: &mut Numbers) {
        self.iter().for_each(|element| element.write_numbers(numbers));
    }
}

/// Its fields form a [group](Field::group).
impl<T: Signals> Signals for Option<T> {
    const KIND: SignalKind = T::KIND;
    const FIELD_COUNT: usize = T::FIELD_COUNT;
    const WORD_COUNT: usize = T::WORD_COUNT;
    const OUTPUT_ERROR: Option<&'static str> = Some("an output can't be an Option");

    fn declare_fields(template: Field, fields: &mut Vec<Field>) {
        T::declare_fields(Field { group: Some(template.name.clone()), ..template }, fields);
    }

    fn read_numbers(numbers: &[f64]) -> Option<Self> {
        Some(T::read_numbers(numbers))
    }

    fn write_numbers(&self, numbers: &mut Numbers) {
        match self {
            Some(value) => value.write_numbers(numbers),
            None => numbers.extend(std::iter::repeat_n(f64::NAN, T::FIELD_COUNT)),
        }
    }
}

impl Signals for () {
    const FIELD_COUNT: usize = 0;
    const WORD_COUNT: usize = 0;

    fn declare_fields(_: Field, _: &mut Vec<Field>) {}

    fn read_numbers(_: &[f64]) -> Option<Self> {
        Some(())
    }

    fn write_numbers(&self, _: &mut Numbers) {}
}
