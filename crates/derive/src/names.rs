//! The names of actions and actuators, which appear in URLs, file names and command IDs.

use quote::ToTokens;
use syn::{Error, Ident, Result};

/// A generated command ID of 64 bytes holds an action's name.
const MAX_NAME_BYTES: usize = 24;

pub fn validate_name(name: &str, source: impl ToTokens) -> Result<()> {
    let is_allowed = |byte: u8| byte.is_ascii_lowercase() || byte.is_ascii_digit() || byte == b'-';
    if (1..=MAX_NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed) {
        return Ok(());
    }
    let message = format!("the name `{name}` must have 1 to {MAX_NAME_BYTES} lowercase letters, digits and hyphens");
    Err(Error::new_spanned(source, message))
}

/// Turns `ReleaseCargo` into `release-cargo`.
pub fn convert_to_kebab_case(variant: &Ident) -> String {
    let mut name = String::new();
    for character in variant.to_string().chars() {
        if character.is_ascii_uppercase() && !name.is_empty() {
            name.push('-');
        }
        name.push(character.to_ascii_lowercase());
    }
    name
}
