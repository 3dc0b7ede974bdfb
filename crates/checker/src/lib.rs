//! Judges the promises from a flight record.
