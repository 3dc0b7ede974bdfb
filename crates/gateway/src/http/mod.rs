//! The HTTP server: connections and their limits.

mod access;
mod aircraft_names;
mod batch;
mod changes;
mod compression;
mod connection;
mod description;
mod events;
mod fleet;
mod forwarding;
mod history;
mod operators;
mod read_queue;
mod refusal;
mod routes;
mod stream_runtime;
mod tables;
#[cfg(test)]
pub mod tests;

use std::collections::{HashMap, VecDeque};
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use axum::Router;
use axum::http::HeaderMap;
use futures_util::FutureExt;
use gerrow_journal::inbox::Withdrawal;
use gerrow_runtime::print_warning;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use rustix::process::{Resource, getrlimit};
use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::{Semaphore, watch};
use tokio::task::JoinHandle;

use crate::Gateway;
use crate::operators::Authenticator;

const MAX_CONNECTIONS: usize = 4096;
/// For one address beyond loopback, so that one machine can't take every connection.
const MAX_PEER_CONNECTIONS: usize = 512;
/// For the journal's readers, the peers' connections, the reserved ones and those that are being refused.
const RESERVED_DESCRIPTOR_COUNT: usize = 128;
const MAX_REFUSAL_COUNT: usize = 32;
/// Beyond the limits, for one submission or cancellation each.
const RESERVED_CONNECTION_COUNT: usize = 32;
const MAX_HEADER_BYTES: usize = 16 * 1024;
/// For a request's headers. It also ends an idle connection.
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);
/// The kernel closes a connection whose peer accepts no data for this long, such as a stalled event reader.
const WRITE_TIMEOUT: Duration = Duration::from_secs(5);

/// Binds `address` and serves the API and the console on the current Tokio runtime. Returns the bound address.
pub fn start_server(address: SocketAddr, gateway: Gateway, authenticator: Arc<Authenticator>) -> Result<SocketAddr> {
    let bind_listener = || {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(MAX_CONNECTIONS as u32)
    };
    let listener = bind_listener().map_err(|error| match error.kind() {
        ErrorKind::AddrInUse => anyhow!(
            "TCP address {address} is in use; stop the program that `ss -tlpn sport = {}` shows",
            address.port()
        ),
        _ => anyhow!("cannot listen on {address}: {error}"),
    })?;
    let bound_address = listener.local_addr()?;
    stream_runtime::start_runtime()?;
    tokio::spawn(accept_connections(
        listener,
        routes::create_router(gateway, authenticator),
        compute_connection_limit()?,
    ));
    Ok(bound_address)
}

/// Without a free descriptor, a connection can be neither served nor refused, and the journal can open no file.
fn compute_connection_limit() -> Result<usize> {
    let Some(descriptor_limit) = getrlimit(Resource::Nofile).current else { return Ok(MAX_CONNECTIONS) };
    let other_count = std::fs::read_dir("/proc/self/fd")?.count() + RESERVED_DESCRIPTOR_COUNT;
    let connection_limit = (descriptor_limit as usize).saturating_sub(other_count).clamp(1, MAX_CONNECTIONS);
    if connection_limit < MAX_CONNECTIONS {
        print_warning!(
            "gateway: the limit of {descriptor_limit} open files permits {connection_limit} HTTP connections, not \
             {MAX_CONNECTIONS}; raise `ulimit -Hn` (LimitNOFILE= under systemd) to {}",
            MAX_CONNECTIONS + other_count
        );
    }
    Ok(connection_limit)
}

async fn accept_connections(listener: TcpListener, router: Router, connection_limit: usize) {
    let permits = Arc::new(Semaphore::new(connection_limit));
    let reserved_permits = Arc::new(Semaphore::new(RESERVED_CONNECTION_COUNT));
    // Each connection holds a clone of its address's counter.
    let mut peers = HashMap::<IpAddr, Arc<()>>::new();
    let mut refusals = VecDeque::<(watch::Sender<()>, JoinHandle<()>)>::new();
    loop {
        let Ok((stream, address)) = listener.accept().await else {
            // Most likely out of file descriptors, so wait for connections to close.
            tokio::time::sleep(Duration::from_millis(10)).await;
            continue;
        };
        peers.retain(|_, counter| Arc::strong_count(counter) > 1);
        let ip = address.ip().to_canonical();
        let counter = peers.entry(ip).or_default();
        let is_within_share = ip.is_loopback() || Arc::strong_count(counter) <= MAX_PEER_CONNECTIONS;
        let Some(permit) = permits.clone().try_acquire_owned().ok().filter(|_| is_within_share) else {
            if refusals.len() == MAX_REFUSAL_COUNT
                && let Some((eviction_sender, oldest)) = refusals.pop_front()
            {
                drop(eviction_sender);
                // Its descriptor is free only once the task has ended.
                let _ = oldest.await;
            }
            let (router, reserved_permits) = (router.clone(), reserved_permits.clone());
            let (eviction_sender, eviction) = watch::channel(());
            let task = tokio::spawn(async move {
                if let Some((stream, permit)) = refusal::refuse_unless_command(stream, reserved_permits, eviction).await
                {
                    tokio::spawn(async move {
                        serve_connection(stream, router, false).await;
                        drop(permit);
                    });
                }
            });
            refusals.push_back((eviction_sender, task));
            continue;
        };
        let (router, guards) = (router.clone(), (permit, counter.clone()));
        stream_runtime::spawn_movable_task(async move {
            serve_connection(stream, router, true).await;
            drop(guards);
        });
    }
}

async fn serve_connection(stream: TcpStream, router: Router, is_reusable: bool) {
    let _ = stream.set_nodelay(true);
    let _ = SockRef::from(&stream).set_tcp_user_timeout(Some(WRITE_TIMEOUT));
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT).max_buf_size(MAX_HEADER_BYTES);
    builder.keep_alive(is_reusable);
    let (withdrawal, router) = (Withdrawal::default(), TowerToHyperService::new(router));
    let handler_counter = Arc::new(());
    let weak_counter = Arc::downgrade(&handler_counter);
    let connection = TokioIo::new(connection::Connection::new(stream, withdrawal.clone(), handler_counter));
    let service = service_fn(move |mut request: hyper::Request<hyper::body::Incoming>| {
        request.extensions_mut().insert(withdrawal.clone());
        let guard = weak_counter.upgrade();
        router.call(request).inspect(|_| drop(guard))
    });
    // An error is the peer's, and concerns only this connection.
    let _ = builder.serve_connection(connection, service).await;
}

/// Returns the value of the preference `name` in the header `Prefer`, which is empty if it has none.
fn find_preference<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    let mut preferences = headers.get("prefer")?.to_str().ok()?.split(',').map(str::trim);
    preferences.find_map(|preference| {
        let (found_name, value) = preference.split_once('=').unwrap_or((preference, ""));
        (found_name == name).then_some(value)
    })
}

/// Keeps work that grows with the fleet off the threads that take commands.
async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(result) => result,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and drops this task too.
        Err(Err(_)) => std::future::pending().await,
    }
}
