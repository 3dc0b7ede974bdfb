//! An authenticated TCP connection between two replicas, of one gateway or of two.
//!
//! Each side sends a random nonce. Every frame then carries a MAC over its number, under a key that is derived from the
//! replicas' shared key, both nonces and the direction. A frame therefore counts on no other connection, and only once.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use gerrow_runtime::host_aliases::resolve_address;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufStream, DuplexStream};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::{MemberId, Membership};

/// TCP's handshake and the authentication each take one round trip, and each has this timeout.
pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
/// When a second attempt joins one that is unanswered. TCP would repeat a lost SYN only after 1 s.
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_FRAME_BYTES: usize = 256 << 20;

/// Holds a message of statuses, whose length, payload and MAC would otherwise take a system call and a packet each.
const BUFFER_BYTES: usize = 64 << 10;

fn buffer_stream(stream: TcpStream) -> BufStream<TcpStream> {
    BufStream::with_capacity(BUFFER_BYTES, BUFFER_BYTES, stream)
}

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

    async fn write_payload(&mut self, stream: &mut (impl AsyncWrite + Unpin), payload: &[u8]) -> Result<()> {
        stream.write_u32_le(payload.len().try_into()?).await?;
        stream.write_all(payload).await?;
        self.write_mac(stream, payload).await
    }

    async fn write_mac(&mut self, stream: &mut (impl AsyncWrite + Unpin), payload: &[u8]) -> Result<()> {
        Ok(stream.write_all(self.compute_next_mac(payload).as_bytes()).await?)
    }

    async fn read_payload(&mut self, stream: &mut (impl AsyncRead + Unpin), idle_timeout: Duration) -> Result<Vec<u8>> {
        let mut length = [0; 4];
        read_bytes(stream, &mut length, idle_timeout).await?;
        let byte_count = u32::from_le_bytes(length) as usize;
        ensure!(byte_count <= MAX_FRAME_BYTES, "a frame has {byte_count} bytes; the limit is {MAX_FRAME_BYTES}");
        let mut payload = vec![0; byte_count];
        read_bytes(stream, &mut payload, idle_timeout).await?;
        self.verify_mac(stream, &payload, idle_timeout).await.map(|()| payload)
    }

    async fn verify_mac(
        &mut self,
        stream: &mut (impl AsyncRead + Unpin),
        payload: &[u8],
        idle_timeout: Duration,
    ) -> Result<()> {
        let mut mac = [0; blake3::OUT_LEN];
        read_bytes(stream, &mut mac, idle_timeout).await?;
        // `Hash` compares in constant time.
        ensure!(self.compute_next_mac(payload) == mac, AuthenticationFailure::Key);
        Ok(())
    }
}

async fn read_bytes(
    stream: &mut (impl AsyncRead + Unpin),
    mut buffer: &mut [u8],
    idle_timeout: Duration,
) -> Result<()> {
    while !buffer.is_empty() {
        let result = timeout(idle_timeout, stream.read_buf(&mut buffer)).await;
        let byte_count = result.with_context(|| format!("nothing arrived for {idle_timeout:?}"))??;
        ensure!(byte_count > 0, "the peer has closed the connection");
    }
    Ok(())
}

#[derive(Debug, thiserror::Error)]
pub enum AuthenticationFailure {
    #[error("its key file is for another fleet file or secret, or it is an earlier release")]
    Key,
    /// The first lines of the two group names that differ.
    #[error("its {actual}; this replica's {expected}")]
    Mismatch { actual: String, expected: String },
}

/// The first frame of a connection between two gateways.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub enum GatewayService {
    FleetRecord,
    Api,
    Transfer,
}

impl GatewayService {
    pub(super) const COUNT: usize = 3;
}

pub struct Connection {
    pub peer: MemberId,
    pub(super) peer_instance_id: u64,
    /// That of the peer's [`super::ReplicaLink`].
    pub(super) shared_key: [u8; 32],
    stream: BufStream<TcpStream>,
    sending: FrameAuthenticator,
    receiving: FrameAuthenticator,
}

impl Connection {
    pub(super) async fn connect_to_peer(membership: &Membership, peer_index: usize) -> Result<Self> {
        Self::connect_to_member(membership, membership.get_member_id(peer_index)).await
    }

    pub async fn connect_to_gateway(membership: &Membership, peer: MemberId, service: GatewayService) -> Result<Self> {
        let mut connection = Self::connect_to_member(membership, peer).await?;
        connection.write_frame(&service).await?;
        connection.flush_frames().await.map(|()| connection)
    }

    async fn connect_to_member(membership: &Membership, peer: MemberId) -> Result<Self> {
        let address = resolve_address(membership.find_link(peer).context("the fleet has no such replica")?.address);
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
        let mut stream = buffer_stream(timeout(HANDSHAKE_TIMEOUT, connect).await??);
        stream.write_u8(membership.own_index as u8).await?;
        stream.write_u32_le(membership.gateway_index as u32).await?;
        timeout(HANDSHAKE_TIMEOUT, Self::authenticate_peer(membership, stream, peer)).await?
    }

    pub(super) async fn accept_peer(membership: &Membership, stream: TcpStream) -> Result<Self> {
        let accept = async {
            let (source, mut stream) = (stream.peer_addr()?, buffer_stream(stream));
            let replica_index = usize::from(stream.read_u8().await?);
            let peer = MemberId { gateway_index: stream.read_u32_le().await? as usize, replica_index };
            Self::authenticate_peer(membership, stream, peer).await.inspect_err(|error| {
                if error.is::<AuthenticationFailure>() && peer.gateway_index == membership.gateway_index {
                    membership.count_refusal(replica_index, source, &error.to_string());
                }
            })
        };
        // Behind a tunnel, the connection can be accepted before the peer's first byte has begun its way.
        timeout(2 * HANDSHAKE_TIMEOUT, accept).await?
    }

    async fn authenticate_peer(
        membership: &Membership,
        mut stream: BufStream<TcpStream>,
        peer: MemberId,
    ) -> Result<Self> {
        let shared_key = membership.find_link(peer).context("the fleet has no such replica")?.key;
        stream.get_ref().set_nodelay(true)?;
        let (mut own_nonce, mut peer_nonce) = ([0; 16], [0; 16]);
        getrandom::fill(&mut own_nonce).map_err(anyhow::Error::msg)?;
        stream.write_all(&own_nonce).await?;
        stream.flush().await?;
        stream.read_exact(&mut peer_nonce).await?;
        let derive_authenticator = |sender: (MemberId, [u8; 16]), receiver: (MemberId, [u8; 16])| {
            let material = (shared_key, sender, receiver);
            let key = blake3::derive_key("gerrow 2027-01-08 replica connection", &postcard::to_stdvec(&material)?);
            anyhow::Ok(FrameAuthenticator { key, frame_count: 0 })
        };
        let (local, remote) = ((membership.get_member_id(membership.own_index), own_nonce), (peer, peer_nonce));
        let (sending, receiving) = (derive_authenticator(local, remote)?, derive_authenticator(remote, local)?);
        let mut connection = Self { peer, peer_instance_id: 0, shared_key, stream, sending, receiving };
        // Both sides prove the key before either allocates memory for a frame.
        connection.sending.write_mac(&mut connection.stream, &[]).await?;
        connection.write_frame(&(&membership.group_name, membership.instances.own_id)).await?;
        connection.flush_frames().await?;
        connection.receiving.verify_mac(&mut connection.stream, &[], HANDSHAKE_TIMEOUT).await?;
        let peer_group_name: String;
        (peer_group_name, connection.peer_instance_id) = connection.read_frame(HANDSHAKE_TIMEOUT).await?;
        if peer.gateway_index == membership.gateway_index && peer_group_name != membership.group_name {
            let mut line_pairs = peer_group_name.lines().zip(membership.group_name.lines());
            let (actual, expected) = line_pairs
                .find(|(actual, expected)| actual != expected)
                .unwrap_or((&peer_group_name, &membership.group_name));
            bail!(AuthenticationFailure::Mismatch { actual: actual.into(), expected: expected.into() });
        }
        Ok(connection)
    }

    /// Carries bytes in both directions at once, in frames, until either side closes or is silent. Any byte is a sign
    /// of life, whereas the answer to a ping would queue behind a large reply. An idle side sends empty frames.
    pub fn into_byte_stream(self) -> DuplexStream {
        const CHUNK_BYTES: usize = 64 << 10;
        const KEEP_ALIVE_INTERVAL: Duration = Duration::from_millis(250);
        const IDLE_TIMEOUT: Duration = Duration::from_millis(1250);
        let (user_stream, own_stream) = tokio::io::duplex(CHUNK_BYTES);
        let ((mut user_output, mut user_input), (mut reader, mut writer)) =
            (tokio::io::split(own_stream), tokio::io::split(self.stream));
        let Self { mut sending, mut receiving, .. } = self;
        let send_chunks = async move {
            let mut chunk = vec![0; CHUNK_BYTES];
            loop {
                let byte_count = match timeout(KEEP_ALIVE_INTERVAL, user_output.read(&mut chunk)).await {
                    Ok(Ok(0)) => return anyhow::Ok(()),
                    Ok(result) => result?,
                    Err(_) => 0,
                };
                sending.write_payload(&mut writer, &chunk[..byte_count]).await?;
                writer.flush().await?;
            }
        };
        let receive_chunks = async move {
            while let Ok(chunk) = receiving.read_payload(&mut reader, IDLE_TIMEOUT).await {
                user_input.write_all(&chunk).await?;
            }
            anyhow::Ok(())
        };
        tokio::spawn(async {
            tokio::select! { _ = send_chunks => {}, _ = receive_chunks => {} }
        });
        user_stream
    }

    pub(super) fn get_socket(&self) -> &TcpStream {
        self.stream.get_ref()
    }

    pub async fn write_frame(&mut self, value: &impl Serialize) -> Result<()> {
        self.write_encoded_frame(&postcard::to_stdvec(value)?).await
    }

    pub(super) async fn write_encoded_frame(&mut self, payload: &[u8]) -> Result<()> {
        self.sending.write_payload(&mut self.stream, payload).await
    }

    pub async fn flush_frames(&mut self) -> Result<()> {
        Ok(self.stream.flush().await?)
    }

    /// Fails if no byte arrives for `idle_timeout`. A large frame on a slow link may take any time.
    pub async fn read_frame<T: DeserializeOwned>(&mut self, idle_timeout: Duration) -> Result<T> {
        Ok(postcard::from_bytes(&self.receiving.read_payload(&mut self.stream, idle_timeout).await?)?)
    }
}
