//! The safety checks of the modules that the roles share, each at its boundary.

mod authentication;
mod onboard;
mod storage;
