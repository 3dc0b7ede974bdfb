//! What a fleet needs to change while it flies (journal/decisions/live-changes.md).
//!
//! The layout for which `gerrow keygen` wrote the key files is the *base layout*, and version 0 of each aircraft. A gateway
//! changes one aircraft by signing a [`Configuration`] with a higher version. That is self-contained: a host needs nothing
//! else to start its slots, or to derive their keys.

mod configuration;
mod download;
mod exchange;
mod identity;
mod release;
mod signed;
#[cfg(test)]
mod tests;

pub use configuration::{
    AircraftState, Configuration, GatewayReplicas, InvalidMove, KeyRotation, ReplicaHosts, Revocations, SLOT_COUNT,
    Slot,
};
pub use download::{MAX_RELEASE_BYTES, download_release, serve_release};
pub use exchange::{
    AircraftReport, HostReport, HostRequest, answer_request, exchange_with_host, read_frame, write_frame,
};
pub use identity::{Authority, AuthorityKey, HostCredentials, HostIdentity, PublicKey, SecretKey};
pub use release::{FileHash, Release, Rollout};
pub use signed::{SignedConfiguration, VerifiedConfiguration};
