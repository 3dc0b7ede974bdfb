//! Limits that depend on a type's use, with compiler errors that name the member.

use super::Signals;

/// A member's name and its number of words.
pub type MemberSize = (&'static str, usize);

#[doc(hidden)]
pub const fn sum_member_sizes(members: &[MemberSize]) -> usize {
    match members {
        [] => 0,
        [(_, word_count), others @ ..] => *word_count + sum_member_sizes(others),
    }
}

/// Stops the build if `T` can't be an output.
pub(crate) const fn check_output_type<T: Signals>() {
    if let Some(error) = T::OUTPUT_ERROR {
        panic!("{}", error);
    }
}

/// Stops the build if `T` has more than `max_word_count` words, which the error calls `limit`.
pub(crate) const fn check_word_count<T: Signals>(max_word_count: usize, limit: &str) {
    check_members(T::MEMBERS, max_word_count, limit);
    check_members(&[("(unnamed)", T::WORD_COUNT)], max_word_count, limit);
}

pub(crate) const fn check_members(members: &[MemberSize], max_word_count: usize, limit: &str) {
    match members {
        [] => {}
        [(name, word_count), ..] if *word_count > max_word_count => {
            panic_with_parts(&["signal `", name, "` exceeds the limit of ", limit, "; an f64 has two"])
        }
        [(_, word_count), others @ ..] => check_members(others, max_word_count - *word_count, limit),
    }
}

/// A constant's `panic!` takes only one argument.
const fn panic_with_parts(mut parts: &[&str]) -> ! {
    let (mut buffer, mut length) = ([0; 1024], 0);
    while let [part, others @ ..] = parts {
        buffer.split_at_mut(length).1.split_at_mut(part.len()).0.copy_from_slice(part.as_bytes());
        (length, parts) = (length + part.len(), others);
    }
    match str::from_utf8(buffer.split_at(length).0) {
        Ok(message) => panic!("{}", message),
        Err(_) => unreachable!(),
    }
}
