//! The discrete actuators. Only the receiver can refuse a duplicate or a controller's forgery, and only its device a
//! late actuation.

mod device;
mod discrete;
mod pending;

pub use discrete::DiscreteActuator;

#[cfg(test)]
mod tests;
