//! The ground gateway.
