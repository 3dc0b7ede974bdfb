//! The gateway's logic, without I/O or a clock.

#![forbid(unsafe_code)]

pub mod dictionary;
pub mod events;
pub mod journal;
pub mod leader;
pub mod operation;
mod reception;
pub mod refresh;
pub mod reporter;
pub mod setpoints;
pub mod status;
pub mod status_table;
#[cfg(any(test, feature = "test-support"))]
pub mod test_support;
mod time;

use std::collections::BTreeMap;

use gerrow_api::ApiError;

pub use self::time::Time;

pub const MILLISECOND_NS: i64 = 1_000_000;

/// Returns the value of `aircraft` in `served`, which has each aircraft that a gateway serves.
pub fn find_aircraft<T>(served: &BTreeMap<u32, T>, aircraft: u32) -> Result<&T, ApiError> {
    served.get(&aircraft).ok_or_else(|| {
        let served = match served.keys().next().zip(served.keys().next_back()) {
            Some((first, last)) if (last - first) as usize + 1 == served.len() => format!("{first} to {last}"),
            Some((first, last)) => format!("{} aircraft from {first} to {last}", served.len()),
            None => "no aircraft".into(),
        };
        ApiError::NotFound(format!("there is no aircraft {aircraft}; this gateway serves {served}"))
    })
}

/// Replaces the element at `index`, or appends one if that is the length.
pub fn put_element<T>(elements: &mut Vec<T>, index: usize, element: T) {
    if index == elements.len() { elements.push(element) } else { elements[index] = element }
}

/// Returns the elements with `indexes`, which must ascend.
pub fn select_elements<T>(
    elements: &mut [T],
    indexes: impl IntoIterator<Item = usize>,
) -> impl Iterator<Item = &mut T> {
    let (mut elements, mut next_index) = (elements.iter_mut(), 0);
    indexes.into_iter().map(move |index| {
        elements.nth(index - std::mem::replace(&mut next_index, index + 1)).expect("each index is below the length")
    })
}
