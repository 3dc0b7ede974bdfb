//! The safety checks of the modules that the roles share, each at its boundary.

mod authentication;
mod datagram_sizes;
mod onboard;
mod storage;
