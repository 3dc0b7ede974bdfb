//! Each test edits a clean, synthetic flight so that it breaks one clause, or so that a stated condition excuses it.

mod accounts;
mod commands;
mod coverage;
mod files;
mod flight;
mod frames;
mod gaps;
mod lane_starts;
mod lanes;
mod removal;
mod surface;
mod telemetry;
mod version_2;
