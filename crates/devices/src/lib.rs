//! The rules and the memory of a discrete device, without I/O. Firmware, the built-in airframe and a physics server can
//! all embed [`DiscreteDevice`].

#![forbid(unsafe_code)]

mod device;
mod memory;

pub use device::{DiscreteDevice, EffectResult, MemoryFreshness};
pub use memory::{DeviceMemory, MAX_OUTCOME_COUNT, OutcomeKind, StoredOutcome};
