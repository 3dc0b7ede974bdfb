//! The actuators. Each is the commit point for its own outputs: only the receiver can refuse a duplicate, a late
//! output or a controller's forgery.

mod discrete;
mod ledger;

pub use discrete::DiscreteActuator;
