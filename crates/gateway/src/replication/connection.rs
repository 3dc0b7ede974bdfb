//! An authenticated TCP connection between two replicas.
//!
//! Each side sends a random nonce. Every frame then carries a MAC over its number, under a key that is derived from the
//! replicas' shared key, both nonces and the direction. A frame therefore counts on no other connection, and only once.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufStream};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::Membership;

/// TCP's handshake and the authentication each take one round trip, and each has this timeout.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
/// When a second attempt joins one that is unanswered. TCP would repeat a lost SYN only after 1 s.
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_FRAME_BYTES: usize = 256 << 20;

/// The key of one direction, and the number of frames so far.
struct FrameAuthenticator {
    key: [u8; 32],
    frame_count: u64,
}

impl FrameAuthenticator {
    fn compute_next_mac(&mut self, payload: &[u8]) -> blake3::Hash {
        self.frame_count += 1;
        blake3::Hasher::new_keyed(&self.key).update(&self.frame_count.to_le_bytes()).update(payload).finalize()
    }
}

#[derive(Debug, thiserror::Error)]
pub enum AuthenticationFailure {
    #[error("it has another key or list of replicas, or is an earlier release")]
    Key,
    /// The first lines of the two group names that differ.
    #[error("its {actual}; this replica's {expected}")]
    Mismatch { actual: String, expected: String },
}

pub struct Connection {
    pub peer_index: usize,
    stream: BufStream<TcpStream>,
    sending: FrameAuthenticator,
    receiving: FrameAuthenticator,
}

impl Connection {
    pub async fn connect_to_peer(membership: &Membership, peer_index: usize) -> Result<Self> {
        let address = membership.replicas[peer_index].address;
        let connect_again = async {
            sleep(CONNECT_RETRY_DELAY).await;
            TcpStream::connect(address).await
        };
        let connect = async {
            tokio::select! {
                result = TcpStream::connect(address) => result,
                result = connect_again => result,
            }
        };
        let mut stream = BufStream::new(timeout(HANDSHAKE_TIMEOUT, connect).await??);
        stream.write_u8(membership.own_index as u8).await?;
        timeout(HANDSHAKE_TIMEOUT, Self::authenticate_peer(membership, stream, peer_index)).await?
    }

    pub async fn accept_peer(membership: &Membership, stream: TcpStream) -> Result<Self> {
        let accept = async {
            let mut stream = BufStream::new(stream);
            let peer_index = usize::from(stream.read_u8().await?);
            ensure!(membership.iter_peers().any(|index| index == peer_index), "replica {peer_index} is not a peer");
            Self::authenticate_peer(membership, stream, peer_index).await
        };
        // Behind a tunnel, the connection can be accepted before the peer's first byte has begun its way.
        timeout(2 * HANDSHAKE_TIMEOUT, accept).await?
    }

    async fn authenticate_peer(
        membership: &Membership,
        mut stream: BufStream<TcpStream>,
        peer_index: usize,
    ) -> Result<Self> {
        stream.get_ref().set_nodelay(true)?;
        let (mut own_nonce, mut peer_nonce) = ([0; 16], [0; 16]);
        getrandom::fill(&mut own_nonce).map_err(anyhow::Error::msg)?;
        stream.write_all(&own_nonce).await?;
        stream.flush().await?;
        stream.read_exact(&mut peer_nonce).await?;
        let derive_authenticator = |sender: (usize, [u8; 16]), receiver: (usize, [u8; 16])| {
            let material = (membership.replicas[peer_index].key, sender, receiver);
            let key = blake3::derive_key("gerrow 2027-01-08 replica connection", &postcard::to_stdvec(&material)?);
            anyhow::Ok(FrameAuthenticator { key, frame_count: 0 })
        };
        let (own, peer) = ((membership.own_index, own_nonce), (peer_index, peer_nonce));
        let (sending, receiving) = (derive_authenticator(own, peer)?, derive_authenticator(peer, own)?);
        let mut connection = Self { peer_index, stream, sending, receiving };
        // Both sides prove the key before either allocates memory for a frame.
        connection.write_mac(&[]).await?;
        connection.write_frame(&membership.group_name).await?;
        connection.flush_frames().await?;
        connection.verify_mac(&[], HANDSHAKE_TIMEOUT).await?;
        let peer_group_name: String = connection.read_frame(HANDSHAKE_TIMEOUT).await?;
        if peer_group_name != membership.group_name {
            let mut line_pairs = peer_group_name.lines().zip(membership.group_name.lines());
            let (actual, expected) = line_pairs
                .find(|(actual, expected)| actual != expected)
                .unwrap_or((&peer_group_name, &membership.group_name));
            bail!(AuthenticationFailure::Mismatch { actual: actual.into(), expected: expected.into() });
        }
        Ok(connection)
    }

    pub fn get_socket(&self) -> &TcpStream {
        self.stream.get_ref()
    }

    pub async fn write_frame(&mut self, value: &impl Serialize) -> Result<()> {
        let payload = postcard::to_stdvec(value)?;
        self.stream.write_u32_le(payload.len().try_into()?).await?;
        self.stream.write_all(&payload).await?;
        self.write_mac(&payload).await
    }

    pub async fn flush_frames(&mut self) -> Result<()> {
        Ok(self.stream.flush().await?)
    }

    /// Fails if no byte arrives for `idle_timeout`. A large frame on a slow link may take any time.
    pub async fn read_frame<T: DeserializeOwned>(&mut self, idle_timeout: Duration) -> Result<T> {
        let mut length = [0; 4];
        self.read_bytes(&mut length, idle_timeout).await?;
        let byte_count = u32::from_le_bytes(length) as usize;
        ensure!(byte_count <= MAX_FRAME_BYTES, "a frame has {byte_count} bytes; the limit is {MAX_FRAME_BYTES}");
        let mut payload = vec![0; byte_count];
        self.read_bytes(&mut payload, idle_timeout).await?;
        self.verify_mac(&payload, idle_timeout).await?;
        Ok(postcard::from_bytes(&payload)?)
    }

    async fn read_bytes(&mut self, mut buffer: &mut [u8], idle_timeout: Duration) -> Result<()> {
        while !buffer.is_empty() {
            let result = timeout(idle_timeout, self.stream.read_buf(&mut buffer)).await;
            let byte_count = result.with_context(|| format!("nothing arrived for {idle_timeout:?}"))??;
            ensure!(byte_count > 0, "the peer has closed the connection");
        }
        Ok(())
    }

    async fn write_mac(&mut self, payload: &[u8]) -> Result<()> {
        Ok(self.stream.write_all(self.sending.compute_next_mac(payload).as_bytes()).await?)
    }

    async fn verify_mac(&mut self, payload: &[u8], idle_timeout: Duration) -> Result<()> {
        let mut mac = [0; blake3::OUT_LEN];
        self.read_bytes(&mut mac, idle_timeout).await?;
        // `Hash` compares in constant time.
        ensure!(self.receiving.compute_next_mac(payload) == mac, AuthenticationFailure::Key);
        Ok(())
    }
}
