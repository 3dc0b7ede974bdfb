//! Judges the promises from a flight record, with the record format and the law and none of the protocol's logic.
//!
//! [`AircraftChecker`] takes one aircraft's events and yields a [`Report`]. Reports merge. [`check_record`] does both
//! for a record on disk.

#![forbid(unsafe_code)]

mod aircraft;
mod clocks;
mod commands;
mod context;
mod controllers;
mod coverage;
mod deployed_laws;
mod evidence;
mod explain;
mod export;
mod fleet;
mod frames;
mod histogram;
mod history;
mod html;
mod impairments;
mod moment;
mod omissions;
mod rejoin;
mod report;
mod summary;
mod tables;

pub use aircraft::AircraftChecker;
pub use context::has_low_loss;
pub use coverage::{Coverage, Gap};
pub use explain::{explain_command, explain_frame};
pub use export::{ReplayExport, export_jsonl, export_mcap, export_named_jsonl};
pub use fleet::{check_aircraft_subset, check_record, export_replay, write_report};
pub use histogram::Histogram;
pub use jiff::Timestamp;
pub use report::{Difference, Extent, MissCause, MissStage, Promise, Report, Violation};
pub use summary::format_summary;
