//! The client of another gateway: HTTP/2 over two authenticated connections to one of its replicas.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::{Extensions, Method};
use axum::response::Response;
use futures_util::future::select_ok;
use futures_util::{StreamExt, stream};
use gerrow_api::{ApiError, OtherGateway};
use gerrow_journal::inbox::Withdrawal;
use gerrow_journal::replication::{AuthenticationFailure, Connection, CurrentLink, GatewayService, MemberId};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::BufferedRequest;
use super::service::{CONTEXT_HEADER, GatewayState, RequestContext, STATE_PATH};
use crate::Gateway;
use crate::handle::acquire_lock;
use crate::http::MAX_CONNECTIONS;
use crate::http::access::Credential;

const PROBE_INTERVAL: Duration = Duration::from_millis(250);
/// Exceeds the time for which a replica waits for a leader.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
/// HTTP/2 permits no larger window.
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;
/// Even if no client reads its reply, the connection's window is never used up.
const STREAM_WINDOW_BYTES: u32 = CONNECTION_WINDOW_BYTES / (MAX_CONNECTIONS as u32 + 64);
/// An event stream can have a whole history to send. This much fills the queue of a link of 1 Mbit/s for 0.5 s.
const EVENT_WINDOW_BYTES: u32 = 64 << 10;
/// The others belong to the client's connection, or carry its token.
const FORWARDED_HEADERS: [&str; 4] = ["content-type", "last-event-id", "prefer", gerrow_api::ID_PREFIX_HEADER];

#[derive(Clone)]
struct Senders {
    requests: SendRequest<Body>,
    /// HTTP/2's initial window is the same for all streams of a connection.
    event_streams: SendRequest<Body>,
}

enum Link {
    /// No attempt has ended since the start or the last failure.
    Connecting,
    Connected(Senders),
    Failed(String),
    /// A replica answered, but had other keys. It gets those of a new machine at any time, without notice.
    Refused(String),
}

pub struct Peer {
    pub index: usize,
    gateway: Gateway,
    link: watch::Sender<Link>,
    /// As it last reported.
    state: Mutex<GatewayState>,
    replicas: Vec<CurrentLink>,
}

fn create_builder(stream_window_bytes: u32) -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.initial_connection_window_size(CONNECTION_WINDOW_BYTES).initial_stream_window_size(stream_window_bytes);
    builder
}

pub fn get_withdrawal(extensions: &Extensions) -> Withdrawal {
    extensions.get().cloned().unwrap_or_default()
}

pub fn list_hosts(gateway: &Gateway, index: usize) -> Vec<String> {
    gateway.get_group().get_membership().gateways[index].iter().map(|replica| replica.get_host()).collect()
}

impl Peer {
    pub fn start_task(gateway: Gateway, index: usize) -> Arc<Self> {
        let peer = Arc::new(Self {
            index,
            link: watch::Sender::new(Link::Connecting),
            state: Mutex::default(),
            replicas: gateway.get_group().get_membership().gateways[index].clone(),
            gateway,
        });
        tokio::spawn(peer.clone().maintain_link());
        peer
    }

    async fn maintain_link(self: Arc<Self>) {
        loop {
            match self.connect_to_any_replica().await {
                Ok(senders) => {
                    self.link.send_replace(Link::Connected(senders.clone()));
                    while !senders.event_streams.is_closed() && self.probe_replica(&senders).await.is_ok() {
                        sleep(PROBE_INTERVAL).await;
                    }
                    self.link.send_replace(Link::Connecting);
                }
                Err(error) => {
                    let create_link = if error.is::<AuthenticationFailure>() { Link::Refused } else { Link::Failed };
                    self.link.send_replace(create_link(format!("{error:#}")));
                    sleep(PROBE_INTERVAL).await;
                }
            }
        }
    }

    async fn connect_to_any_replica(&self) -> Result<Senders> {
        let membership = self.gateway.get_group().get_membership();
        let replicas = &membership.gateways[self.index];
        ensure!(
            !replicas.is_empty(),
            "key files of version 1 have no keys between gateways; run `gerrow keygen` again"
        );
        let attempts = replicas.iter().enumerate().map(|(replica_index, replica)| {
            let open_connection = async move |window_bytes| {
                let member = MemberId { gateway_index: self.index, replica_index };
                let connection = Connection::connect_to_gateway(membership, member, GatewayService::Api).await?;
                let stream = TokioIo::new(connection.into_byte_stream());
                let (sender, task) = create_builder(window_bytes).handshake(stream).await?;
                tokio::spawn(task);
                anyhow::Ok(sender)
            };
            let connect = async move {
                let (requests, event_streams) =
                    tokio::try_join!(open_connection(STREAM_WINDOW_BYTES), open_connection(EVENT_WINDOW_BYTES))?;
                let senders = Senders { requests, event_streams };
                self.probe_replica(&senders).await.map(|()| senders)
            };
            Box::pin(async move { connect.await.with_context(|| replica.get_host()) })
        });
        Ok(select_ok(Vec::from_iter(attempts)).await?.0)
    }

    /// Learns the gateway's state. It fails if the replica has no leader.
    async fn probe_replica(&self, senders: &Senders) -> Result<()> {
        let mut sender = senders.requests.clone();
        let request = Request::get(format!("http://gateway{STATE_PATH}")).body(Body::empty())?;
        let response = timeout(PROBE_TIMEOUT, sender.send_request(request)).await.context("no reply")??.map(Body::new);
        if !response.status().is_success() {
            anyhow::bail!(super::read_error(response).await.error);
        }
        let bytes = to_bytes(response.into_body(), usize::MAX).await?;
        *acquire_lock(&self.state) = postcard::from_bytes(&bytes)?;
        Ok(())
    }

    pub fn describe_gateway(&self) -> OtherGateway {
        let GatewayState { id_prefix, active_aircraft, .. } = acquire_lock(&self.state).clone();
        let error = match &*self.link.borrow() {
            Link::Failed(cause) | Link::Refused(cause) => Some(cause.clone()),
            _ => None,
        };
        OtherGateway {
            index: self.index,
            hosts: self.replicas.iter().map(CurrentLink::get_host).collect(),
            active_aircraft,
            id_prefix,
            error,
        }
    }

    pub fn serves_aircraft(&self, aircraft: u32) -> bool {
        acquire_lock(&self.state).aircraft.contains(&aircraft)
    }

    pub fn find_last_aircraft(&self) -> Option<u32> {
        acquire_lock(&self.state).aircraft.last().copied()
    }

    pub async fn refresh_aircraft(&self) -> Result<(), ApiError> {
        let result = self.probe_replica(&self.wait_for_senders().await?).await;
        result.map_err(|error| self.describe_outage(&format!("{error:#}")))
    }

    fn describe_outage(&self, cause: &str) -> ApiError {
        ApiError::Unavailable(format!("gateway {}, which is unreachable ({cause})", self.index))
    }

    async fn wait_for_senders(&self) -> Result<Senders, ApiError> {
        let mut link = self.link.subscribe();
        match link.wait_for(|link| !matches!(link, Link::Connecting)).await.as_deref() {
            Ok(Link::Connected(senders)) => return Ok(senders.clone()),
            Ok(Link::Failed(cause)) => return Err(self.describe_outage(cause)),
            Ok(Link::Refused(_)) => {}
            _ => unreachable!("this peer holds the sender, and the state is not `Connecting`"),
        }
        self.connect_to_any_replica().await.map_err(|error| self.describe_outage(&format!("{error:#}")))
    }

    /// The request's stream stays open after its body, and ends when the client withdraws the request.
    pub async fn send_request(&self, BufferedRequest { parts, body }: BufferedRequest) -> Result<Response, ApiError> {
        let describe_refusal = |error| ApiError::Unavailable(format!("the request is for {error}"));
        let (withdrawal, is_held) =
            (get_withdrawal(&parts.extensions), !matches!(*self.link.borrow(), Link::Connected(_)));
        let senders = self.wait_for_senders().await.map_err(describe_refusal)?;
        let mut sender = if parts.uri.path() == "/v1/events" { senders.event_streams } else { senders.requests };
        // The requests that have waited for the link go on in any order.
        if is_held && withdrawal.is_set() && parts.method == Method::POST {
            return Err(Withdrawal::describe_refusal());
        }
        let context = RequestContext { credential: Credential::from_parts(&parts), body_bytes: body.len() };
        let mut builder = Request::builder()
            .method(&parts.method)
            .uri(format!("http://gateway{}", parts.uri.path_and_query().map_or("/", |path| path.as_str())))
            .header(CONTEXT_HEADER, hex::encode(postcard::to_stdvec(&context).expect("its lengths are known")));
        for name in FORWARDED_HEADERS {
            builder = parts.headers.get(name).into_iter().fold(builder, |builder, value| builder.header(name, value));
        }
        let (_reply_guard, mut reply_watcher) = watch::channel(());
        let wait_for_withdrawal = async move {
            tokio::select! { () = withdrawal.wait_for_flag() => {}, _ = reply_watcher.changed() => {} }
        };
        let chunks = stream::iter([Ok::<_, Infallible>(body)]).chain(stream::pending().take_until(wait_for_withdrawal));
        let request = builder.body(Body::from_stream(chunks)).expect("its parts are those of a valid request");
        let response = sender.send_request(request).await;
        let describe_failure =
            |error| ApiError::report_unknown_result(format!("gateway {} has not replied ({error})", self.index));
        Ok(response.map_err(describe_failure)?.map(Body::new))
    }
}

#[cfg(test)]
mod tests {
    use axum::body::Bytes;
    use hyper::server::conn::http2;
    use hyper::service::service_fn;

    use super::*;

    /// Bug 991. The clock is virtual, so each sleep ends when no task can make progress.
    #[tokio::test(start_paused = true)]
    async fn unread_replies_delay_no_other() {
        const CHUNK_BYTES: usize = 64 << 10;
        let (client_stream, server_stream) = tokio::io::duplex(CHUNK_BYTES);
        let service = service_fn(async |_| {
            let chunks = stream::repeat(Ok::<_, Infallible>(Bytes::from_static(&[0; CHUNK_BYTES]))).take(48);
            Ok::<_, Infallible>(Response::new(Body::from_stream(chunks)))
        });
        tokio::spawn(http2::Builder::new(TokioExecutor::new()).serve_connection(TokioIo::new(server_stream), service));
        let (mut sender, task) =
            create_builder(STREAM_WINDOW_BYTES).handshake(TokioIo::new(client_stream)).await.unwrap();
        tokio::spawn(task);
        let mut responses = Vec::new();
        for _ in 0..16 {
            let request = Request::get("http://gateway/").body(Body::empty()).unwrap();
            responses.push(sender.send_request(request).await.unwrap());
            sleep(PROBE_INTERVAL).await;
        }
        let body = Body::new(responses.pop().unwrap().into_body());
        assert_eq!(timeout(PROBE_TIMEOUT, to_bytes(body, usize::MAX)).await.unwrap().unwrap().len(), 48 * CHUNK_BYTES);
    }
}
