//! The connections between replicas: two in each direction, and one for each download of the journal.
//!
//! Log entries have their own connection, since a heartbeat that waited behind them on a slow link would cause an election.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use gerrow_api::ApiError;
use gerrow_gateway_core::operation::{Operation, Reply};
use gerrow_gateway_core::status_table::TimedStatus;
use gerrow_runtime::print_warning;
use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tokio::net::TcpListener;
use tokio::sync::{Mutex, Semaphore, mpsc};

use super::Membership;
use super::connection::{AuthenticationFailure, Connection};
use super::connection::{GatewayService, HANDSHAKE_TIMEOUT};
use super::messages::{Body, Envelope};
use super::service::{Event, EventSender};
use super::telemetry::{TelemetryCoverage, serve_request};
use super::wall_clock::ClockReading;
use crate::inbox::Relay;
use crate::segments::FileName;
use crate::{JournalReader, SnapshotChunk};

const RECONNECT_INTERVAL: Duration = Duration::from_millis(50);
/// A replica sends on each tick. A new connection after this time avoids TCP's backoff at the end of a partition.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(1);
/// For the connections that may fill their link.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_QUEUED_MESSAGES: usize = 16_384;
const MAX_QUEUED_APPENDS: usize = 1024;
const MAX_QUEUED_CHUNKS: usize = 4;
const MAX_CONNECTIONS: usize = 64;

#[derive(Serialize, Deserialize)]
pub enum PeerMessage {
    Replica(Envelope),
    /// A request for the leader of `term`.
    Call {
        id: u64,
        term: u64,
        operation: Operation,
    },
    /// `result` is `None` if the receiver of the call does not lead its term, or stopped doing so.
    Reply {
        id: u64,
        result: Option<Result<Reply, ApiError>>,
    },
    /// The leader's view of some aircraft, with times on the receiver's clock.
    Statuses(Vec<TimedStatus>),
    Relay(Relay),
    Clock(ClockReading),
    /// The client of the call `id` may have gone.
    Withdrawal {
        id: u64,
    },
    /// The encoding of another variant, which is sent as it is.
    #[serde(skip)]
    Encoded(Vec<u8>),
}

/// The first frame of a connection.
#[derive(Serialize, Deserialize)]
pub(super) enum Purpose {
    Messages,
    /// With the sealed files that the receiver has.
    Download(Vec<FileName>),
    /// Its frames are `Option<Envelope>`, where `None` only keeps the connection alive.
    Appends,
    Telemetry(super::TelemetryRequest),
}

pub struct Transport {
    /// The queues of messages and of appends by replica index, with `None` for this replica.
    queues: Vec<Option<(mpsc::Sender<PeerMessage>, mpsc::Sender<Envelope>)>>,
    /// The connections that other gateways have opened, by [`GatewayService`].
    pub gateway_connections: Vec<Mutex<mpsc::Receiver<Connection>>>,
    pub telemetry_coverage: Arc<TelemetryCoverage>,
}

impl Transport {
    /// Listens and connects on the current Tokio runtime. A fleet's only replica opens no socket.
    pub fn start_tasks(membership: &Arc<Membership>, data_directory: PathBuf, events: &EventSender) -> Result<Self> {
        let mut queues = vec![None; membership.count_replicas()];
        for index in membership.iter_peers() {
            let (message_sender, messages) = mpsc::channel(MAX_QUEUED_MESSAGES);
            let (append_sender, appends) = mpsc::channel(MAX_QUEUED_APPENDS);
            queues[index] = Some((message_sender, append_sender));
            tokio::spawn(maintain_connections(membership.clone(), index, messages, appends, events.clone()));
        }
        let channels = (0..GatewayService::COUNT).map(|_| mpsc::channel(MAX_CONNECTIONS));
        let (gateway_senders, gateway_connections) =
            channels.map(|(sender, receiver)| (sender, Mutex::new(receiver))).unzip();
        let telemetry_coverage = Arc::new(TelemetryCoverage::new(membership.count_replicas()));
        if membership.count_replicas() > 1 || membership.gateways.len() > 1 {
            let address = membership.replicas[membership.own_index].get_link().address;
            let listener = std::net::TcpListener::bind(address)
                .with_context(|| format!("cannot listen for the other replicas on {address}"))?;
            listener.set_nonblocking(true)?;
            tokio::spawn(accept_connections(
                listener.try_into()?,
                membership.clone(),
                data_directory,
                events.clone(),
                gateway_senders,
                telemetry_coverage.clone(),
            ));
        }
        Ok(Self { queues, gateway_connections, telemetry_coverage })
    }

    /// Returns a transport of three replicas, and the queue of its messages to `peer_index`.
    #[cfg(test)]
    pub fn create_unconnected(peer_index: usize) -> (Self, mpsc::Receiver<PeerMessage>) {
        let (mut queues, (sender, messages)) = (vec![None; 3], mpsc::channel(MAX_QUEUED_MESSAGES));
        queues[peer_index] = Some((sender, mpsc::channel(1).0));
        let telemetry_coverage = Arc::new(TelemetryCoverage::new(3));
        (Self { queues, gateway_connections: Vec::new(), telemetry_coverage }, messages)
    }

    /// The message is lost if the connection is down or breaks. [`Event::Connected`] follows when it is back.
    pub fn send_message(&self, receiver: usize, message: PeerMessage) {
        let Some((messages, appends)) = &self.queues[receiver] else { return };
        match message {
            PeerMessage::Replica(envelope @ Envelope { body: Body::RaftAppend(_), .. }) => {
                _ = appends.try_send(envelope)
            }
            // Datagrams may be lost, so they leave half of the queue to the other messages.
            PeerMessage::Relay(_) if messages.capacity() <= MAX_QUEUED_MESSAGES / 2 => {}
            message => _ = messages.try_send(message),
        }
    }
}

/// Both connections end together, so that the appends don't wait for TCP's backoff after a partition either.
async fn maintain_connections(
    membership: Arc<Membership>,
    peer_index: usize,
    mut messages: mpsc::Receiver<PeerMessage>,
    mut appends: mpsc::Receiver<Envelope>,
    events: EventSender,
) {
    let mut has_warned = false;
    loop {
        let connect = || Connection::connect_to_peer(&membership, peer_index);
        match tokio::try_join!(connect(), connect()) {
            Ok((first, second)) if first.shared_key != second.shared_key => {}
            Ok((message_connection, append_connection)) => {
                has_warned = false;
                membership.set_reached_instance(peer_index, Some(message_connection.peer_instance_id));
                events.send_event(Event::Connected(peer_index));
                tokio::select! {
                    biased;
                    () = membership.replicas[peer_index].wait_for_replacement(message_connection.shared_key) => {}
                    _ = send_messages(message_connection, &mut messages) => {}
                    _ = send_appends(append_connection, &mut appends) => {}
                }
                membership.set_reached_instance(peer_index, None);
            }
            Err(error) if error.is::<AuthenticationFailure>() && !has_warned => {
                has_warned = true;
                print_warning!(
                    "gateway: the replica on {} is refused: {error}",
                    membership.replicas[peer_index].get_host()
                );
            }
            Err(_) => {}
        }
        tokio::time::sleep(RECONNECT_INTERVAL).await;
        while messages.try_recv().is_ok() || appends.try_recv().is_ok() {}
    }
}

async fn send_messages(mut connection: Connection, queue: &mut mpsc::Receiver<PeerMessage>) -> Result<()> {
    SockRef::from(connection.get_socket()).set_tcp_user_timeout(Some(MESSAGE_TIMEOUT))?;
    connection.write_frame(&Purpose::Messages).await?;
    while let Some(message) = queue.recv().await {
        match message {
            PeerMessage::Encoded(bytes) => connection.write_encoded_frame(&bytes).await?,
            message => connection.write_frame(&message).await?,
        }
        if queue.is_empty() {
            connection.flush_frames().await?;
        }
    }
    Ok(())
}

async fn send_appends(mut connection: Connection, queue: &mut mpsc::Receiver<Envelope>) -> Result<()> {
    SockRef::from(connection.get_socket()).set_tcp_user_timeout(Some(TRANSFER_TIMEOUT))?;
    connection.write_frame(&Purpose::Appends).await?;
    loop {
        if queue.is_empty() {
            connection.flush_frames().await?;
        }
        let envelope = tokio::time::timeout(KEEPALIVE_INTERVAL, queue.recv()).await.ok();
        connection.write_frame(&envelope.map(|envelope| envelope.context("the queue is closed")).transpose()?).await?;
    }
}

async fn accept_connections(
    listener: TcpListener,
    membership: Arc<Membership>,
    data_directory: PathBuf,
    events: EventSender,
    gateway_connections: Vec<mpsc::Sender<Connection>>,
    coverage: Arc<TelemetryCoverage>,
) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(RECONNECT_INTERVAL).await;
            continue;
        };
        let (membership, data_directory, events) = (membership.clone(), data_directory.clone(), events.clone());
        let (gateway_connections, coverage) = (gateway_connections.clone(), coverage.clone());
        tokio::spawn(async move {
            // The side that connects reports failures, and connects again.
            match Connection::accept_peer(&membership, stream).await {
                Ok(mut connection) if connection.peer.gateway_index != membership.gateway_index => {
                    if let Ok(service) = connection.read_frame::<GatewayService>(2 * HANDSHAKE_TIMEOUT).await {
                        let _ = gateway_connections[service as usize].try_send(connection);
                    }
                }
                Ok(connection) => tokio::select! {
                    biased;
                    () = membership.replicas[connection.peer.replica_index].wait_for_replacement(connection.shared_key) => {}
                    _ = serve_connection(connection, &membership, data_directory, &coverage, &events) => {}
                },
                Err(_) => {}
            }
            drop(permit);
        });
    }
}

async fn serve_connection(
    mut connection: Connection,
    membership: &Membership,
    data_directory: PathBuf,
    coverage: &TelemetryCoverage,
    events: &EventSender,
) -> Result<()> {
    let (sender, instance_id) = (connection.peer.replica_index, connection.peer_instance_id);
    let (source, shared_key) = (connection.get_socket().peer_addr()?, connection.shared_key);
    let deliver_event =
        |event| membership.verify_instance(sender, instance_id, source).map(|()| events.send_event(event));
    match connection.read_frame(MESSAGE_TIMEOUT).await? {
        Purpose::Telemetry(request) => serve_request(connection, data_directory, coverage, request).await,
        Purpose::Download(held_names) => upload_journal(connection, data_directory, held_names, events.clone()).await,
        Purpose::Appends => loop {
            if let Some(envelope) = connection.read_frame(TRANSFER_TIMEOUT).await? {
                deliver_event(Event::Message { sender, shared_key, message: PeerMessage::Replica(envelope) })?;
            }
        },
        Purpose::Messages => {
            deliver_event(Event::Connected(sender))?;
            let receive_messages = async {
                loop {
                    let message = connection.read_frame(MESSAGE_TIMEOUT).await?;
                    deliver_event(Event::Message { sender, shared_key, message })?;
                }
            };
            let result = receive_messages.await;
            events.send_event(Event::Disconnected(sender));
            result
        }
    }
}

async fn upload_journal(
    mut connection: Connection,
    data_directory: PathBuf,
    held_names: Vec<FileName>,
    events: EventSender,
) -> Result<()> {
    SockRef::from(connection.get_socket()).set_tcp_user_timeout(Some(TRANSFER_TIMEOUT))?;
    let (sender, mut chunks) = mpsc::channel(MAX_QUEUED_CHUNKS);
    tokio::task::spawn_blocking(move || {
        let reader = JournalReader::open_journal(&data_directory);
        if let Err(error) =
            reader.and_then(|reader| reader.export_journal(held_names, |chunk| sender.blocking_send(chunk).is_ok()))
        {
            events.send_event(Event::ReadFailure(error));
        }
    });
    while let Some(chunk) = chunks.recv().await {
        connection.write_frame(&chunk).await?;
    }
    connection.flush_frames().await
}

/// Returns the chunks of the journal of `source`, which a task of the current Tokio runtime downloads.
pub fn download_journal(
    membership: Arc<Membership>,
    source: usize,
    held_names: Vec<FileName>,
) -> mpsc::Receiver<Result<SnapshotChunk>> {
    let (sender, chunks) = mpsc::channel(MAX_QUEUED_CHUNKS);
    tokio::spawn(async move {
        let download = async {
            let mut connection = Connection::connect_to_peer(&membership, source).await?;
            connection.write_frame(&Purpose::Download(held_names)).await?;
            connection.flush_frames().await?;
            while sender.send(Ok(connection.read_frame(TRANSFER_TIMEOUT).await?)).await.is_ok() {}
            anyhow::Ok(())
        };
        if let Err(error) = download.await {
            let _ = sender.send(Err(error)).await;
        }
    });
    chunks
}
