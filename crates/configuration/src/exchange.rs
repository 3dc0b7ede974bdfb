//! One request to a host's TCP status port, and its reply. Each is a frame: a length of 4 bytes, and postcard.
//!
//! A request needs no authentication, since it can only deliver signed configurations. The reply has the host's
//! certificate, and a MAC that covers the request's nonce.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use ed25519_dalek::Signature;
use gerrow_record::ProcessSet;
use serde::{Deserialize, Serialize};

use crate::identity::{Statement, derive_subkey, encode_value};
use crate::{AuthorityKey, HostCredentials, HostIdentity, PublicKey, SecretKey, SignedConfiguration};

const MAX_FRAME_BYTES: u32 = 64 << 20;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostRequest {
    /// The host installs each that is newer than its own.
    pub configurations: Vec<SignedConfiguration>,
    /// Further aircraft on which to report, each with the highest version that the caller has.
    pub known_versions: BTreeMap<u32, u64>,
    /// The host also reports on each aircraft of this gateway for which it has a version above 0.
    pub gateway_index: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostReport {
    pub identity: HostIdentity,
    /// Whether it can run a gateway's replica.
    pub has_gateway_keys: bool,
    pub aircraft: Vec<AircraftReport>,
    /// The host's configurations that are newer than the caller's.
    pub newer: Vec<SignedConfiguration>,
    /// The aircraft whose frame path the host has suspended for an overload.
    pub suspended_aircraft: Vec<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AircraftReport {
    pub aircraft: u32,
    /// The highest version that the host has passed to its processes and synced to its disk.
    pub version: u64,
    /// The aircraft's onboard processes that run on the host.
    pub running: ProcessSet,
    /// From the airframe's host: whether a quorum of the `replicas` of `version` has synced the devices' state.
    pub are_replicas_current: bool,
    /// Why the host cannot converge to its newest version.
    pub failure: Option<String>,
    /// Why it can't start a release of that version yet.
    pub missing_release: Option<String>,
    /// From a gateway's host: the last generation of the authority in its key file.
    pub authority_generation: Option<u8>,
}

#[derive(Serialize, Deserialize)]
struct Reply {
    report: Vec<u8>,
    certificate: Signature,
    tag: [u8; 32],
}

fn compute_tag(own_key: &SecretKey, peer_key: PublicKey, nonce: u128, report: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(&derive_subkey(&own_key.compute_shared_key(peer_key), ("report", nonce)), report)
}

pub fn write_frame(stream: &mut impl Write, bytes: &[u8]) -> io::Result<()> {
    stream.write_all(&[&(bytes.len() as u32).to_le_bytes(), bytes].concat())
}

pub fn read_frame(stream: &mut impl Read) -> io::Result<Vec<u8>> {
    let (mut length, mut bytes) = ([0; 4], Vec::new());
    stream.read_exact(&mut length)?;
    let byte_count = u32::from_le_bytes(length);
    if byte_count > MAX_FRAME_BYTES {
        return Err(io::Error::other(format!("a message has {byte_count} bytes; the limit is {MAX_FRAME_BYTES}")));
    }
    stream.take(byte_count.into()).read_to_end(&mut bytes)?;
    if bytes.len() == byte_count as usize { Ok(bytes) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
}

/// Sends `request` to the status port at `address`. `timeout` bounds the connection's set-up and each read and write.
/// The report is from the host that its identity names, which the caller compares with the one that it expects.
pub fn exchange_with_host(
    address: SocketAddr,
    (own_key, authority_key): (&SecretKey, &AuthorityKey),
    request: &HostRequest,
    timeout: Duration,
) -> io::Result<HostReport> {
    let (mut stream, nonce) = (TcpStream::connect_timeout(&address, timeout)?, rand::random::<u128>());
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(timeout))?;
    stream.set_write_timeout(Some(timeout))?;
    write_frame(&mut stream, &encode_value(&(own_key.get_public_key(), nonce, request)))?;
    let reply: Reply = postcard::from_bytes(&read_frame(&mut stream)?).map_err(io::Error::other)?;
    let report: HostReport = postcard::from_bytes(&reply.report).map_err(io::Error::other)?;
    let is_authentic = authority_key.verify_statement(Statement::Identity(&report.identity), &reply.certificate)
        && compute_tag(own_key, report.identity.public_key, nonce, &reply.report) == reply.tag;
    is_authentic.then_some(report).ok_or_else(|| io::Error::other("its key file is from another secret or layout"))
}

/// Returns the frame that answers `frame`, or `None` if that is malformed.
pub fn answer_request(
    frame: &[u8],
    credentials: &HostCredentials,
    handle_request: impl FnOnce(HostRequest) -> HostReport,
) -> Option<Vec<u8>> {
    let (peer_key, nonce, request) = postcard::from_bytes(frame).ok()?;
    let report = encode_value(&handle_request(request));
    let tag = compute_tag(&credentials.secret_key, peer_key, nonce, &report).into();
    Some(encode_value(&Reply { report, certificate: credentials.certificate, tag }))
}
