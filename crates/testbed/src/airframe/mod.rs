//! The airframe.
