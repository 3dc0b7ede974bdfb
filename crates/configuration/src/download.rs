//! The download of a release from another host's status port.
//!
//! The client sends the release's hash, and the server a challenge. A client that answers it with a certified key gets the
//! file, up to the end of the stream. The hash authenticates the server.

use std::io::{self, Read};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use ed25519_dalek::Signature;

use crate::identity::{Statement, derive_subkey, encode_value};
use crate::{FileHash, HostCredentials, HostIdentity, PublicKey, read_frame, write_frame};

pub const MAX_RELEASE_BYTES: u64 = 512 << 20;
/// For each read and write. The server may have to hash its files first.
const TIMEOUT: Duration = Duration::from_secs(10);

fn compute_answer(credentials: &HostCredentials, peer_key: PublicKey, nonce: u128) -> [u8; 32] {
    derive_subkey(&credentials.secret_key.compute_shared_key(peer_key), ("download", nonce))
}

fn set_timeouts(stream: &TcpStream) -> io::Result<()> {
    stream.set_read_timeout(Some(TIMEOUT)).and_then(|()| stream.set_write_timeout(Some(TIMEOUT)))
}

/// Returns the file with `hash`, or `None` if the host at `address` sends no such file.
pub fn download_release(address: SocketAddr, credentials: &HostCredentials, hash: FileHash) -> Option<Vec<u8>> {
    let (mut stream, mut bytes) = (TcpStream::connect_timeout(&address, TIMEOUT / 10).ok()?, Vec::new());
    set_timeouts(&stream).and_then(|()| write_frame(&mut stream, &hash.0)).ok()?;
    let (server_key, nonce) = postcard::from_bytes(&read_frame(&mut stream).ok()?).ok()?;
    let answer = (&credentials.identity, credentials.certificate, compute_answer(credentials, server_key, nonce));
    write_frame(&mut stream, &encode_value(&answer)).ok()?;
    stream.take(MAX_RELEASE_BYTES).read_to_end(&mut bytes).ok()?;
    (FileHash::compute_from(&bytes) == hash).then_some(bytes)
}

/// Continues after the client's first frame. Returns `None` unless it has sent the file of `open_file`.
pub fn serve_release<R: Read>(
    mut stream: TcpStream,
    credentials: &HostCredentials,
    open_file: impl FnOnce() -> Option<R>,
) -> Option<()> {
    let nonce = rand::random::<u128>();
    write_frame(&mut stream, &encode_value(&(credentials.identity.public_key, nonce))).ok()?;
    let (identity, certificate, answer): (HostIdentity, Signature, [u8; 32]) =
        postcard::from_bytes(&read_frame(&mut stream).ok()?).ok()?;
    let is_authentic = credentials.authority_key.verify_statement(Statement::Identity(&identity), &certificate)
        && blake3::Hash::from(compute_answer(credentials, identity.public_key, nonce)) == answer;
    let mut file = is_authentic.then(open_file)??;
    set_timeouts(&stream).and_then(|()| io::copy(&mut file, &mut stream)).ok().map(drop)
}
