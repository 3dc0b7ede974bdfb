//! A blocking client of the HTTP API, which fails over between the replicas of one gateway.

mod changes;
mod discovery;
mod tls;

use std::io::ErrorKind;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use gerrow_record::{CommandId, CommandSpec, Process};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::de::{DeserializeOwned, IgnoredAny};
use ureq::http::{Method, Request, StatusCode};
use ureq::unversioned::resolver::DefaultResolver;
use ureq::unversioned::transport::{Connector, TcpConnector};

pub use self::discovery::{DiscoveredGateway, refresh_aircraft};
use crate::{
    BatchCommand, BatchReply, BatchRequest, BatchResult, Command, CommandRequest, ErrorBody, GatewayInfo,
    ID_PREFIX_HEADER,
};

/// How long the gateway may take beyond the time for which a request asks it to wait.
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);
/// The same for each replica but the last. A paused one accepts connections and never replies.
const FAILOVER_TIMEOUT: Duration = Duration::from_millis(500);
/// Less than the time between two setpoints, of which the second is issued after the first has executed.
const MAX_TIME_ERROR: Duration = Duration::from_millis(5);
/// Exceeds the 5 s for which the gateway may hold one command, and with it the results of all others.
const BATCH_TIMEOUT: Duration = Duration::from_secs(6);
/// For the request that shows whether a replica which has not answered a batch is running.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// What each command of a batch adds to its timeout.
const BATCH_COMMAND_TIME: Duration = Duration::from_millis(1);
const MAX_TIME_QUERY_COUNT: usize = 3;
/// `/v1/aircraft` has a few KiB for each of up to 100,000 aircraft.
const MAX_REPLY_BYTES: u64 = 1 << 30;
pub const FOREIGN_REPLY_MESSAGE: &str = "the reply is not a gateway's";

#[derive(Clone, Debug, thiserror::Error)]
pub enum ClientError {
    /// The request had no effect.
    #[error("cannot reach the gateway at {url} ({cause}); {advice}")]
    Unreachable { url: String, cause: String, advice: &'static str },
    /// The gateway may have acted on the request.
    #[error("no reply from the gateway ({0})")]
    NoReply(String),
    #[error("{message} (HTTP {status})")]
    Status { status: u16, message: String },
}

impl ClientError {
    /// Returns whether the gateway may have acted on the request.
    pub fn is_indeterminate(&self) -> bool {
        matches!(self, Self::NoReply(_) | Self::Status { status: 500.., .. })
    }
}

#[derive(Clone)]
pub struct Client {
    agent: ureq::Agent,
    /// In the order in which they are tried.
    urls: Arc<Mutex<Vec<String>>>,
    token: Option<String>,
    /// `/gateways/INDEX` for a client of one gateway alone, and otherwise empty.
    scope: String,
    /// The value of [`ID_PREFIX_HEADER`].
    id_prefix: Option<String>,
}

impl Client {
    /// `urls` are separated by commas, and may leave out `http://`. TLS trusts the system's certificate authorities.
    pub fn new(urls: &str, token: Option<&str>) -> Self {
        let uses_tls = urls.to_ascii_lowercase().contains("https://");
        let roots = if uses_tls { rustls_native_certs::load_native_certs().certs } else { Vec::new() };
        Self::with_roots(urls, token, roots)
    }

    /// Like [`Self::new`], but TLS trusts only the certificate authorities in the PEM file `ca_file`.
    pub fn with_ca_file(urls: &str, token: Option<&str>, ca_file: &Path) -> anyhow::Result<Self> {
        let read_roots = || {
            let text = std::fs::read_to_string(ca_file)?;
            let sections = CertificateDer::pem_slice_iter(text.trim_start_matches('\u{feff}').as_bytes());
            let roots = sections.collect::<Result<Vec<_>, _>>()?;
            ensure!(!roots.is_empty(), "it holds no PEM certificate");
            Ok(roots)
        };
        let roots = read_roots().with_context(|| format!("cannot use the CA file {}", ca_file.display()))?;
        Ok(Self::with_roots(urls, token, roots))
    }

    fn with_roots(urls: &str, token: Option<&str>, roots: Vec<CertificateDer<'static>>) -> Self {
        // A proxy from the environment would see the token, and can't reach this machine's loopback.
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).max_redirects(0);
        let normalize_url = |url: &str| {
            format!("{}{}", if url.contains("://") { "" } else { "http://" }, url.trim().trim_end_matches('/'))
        };
        // The gateway closes an idle connection after 10 s.
        let config = config.max_idle_age(Duration::from_secs(5)).build();
        let connector = TcpConnector::default().chain(tls::TlsConnector::new(roots));
        Self {
            agent: ureq::Agent::with_parts(config, connector, DefaultResolver::default()),
            urls: Arc::new(Mutex::new(urls.trim_matches([',', ' ']).split(',').map(normalize_url).collect())),
            token: token.map(|token| token.trim().to_owned()),
            scope: String::new(),
            id_prefix: None,
        }
    }

    /// Returns a client whose batches say that none of their IDs was sent before the gateway had `id_prefix`.
    pub fn with_id_prefix(self, id_prefix: Option<String>) -> Self {
        Self { id_prefix, ..self }
    }

    /// Returns the gateway's description, with its Unix time at `instant` or an earlier one, and learns the other replicas'
    /// URLs. A replica without the common clock or an `id_prefix` gives status 503, and the next call asks another.
    pub fn fetch_gateway_info(&self, instant: Instant) -> Result<GatewayInfo, ClientError> {
        let info: GatewayInfo = self.fetch_json("/v1/gateway")?;
        let mut urls = self.lock_urls();
        let (known, unknown): (Vec<_>, Vec<_>) = info.replicas.iter().cloned().partition(|url| urls.contains(url));
        // A client that uses a TLS proxy or a tunnel must not send its token around it.
        if !known.is_empty() {
            urls.extend(unknown);
        }
        let leader_error = info.id_prefix.is_none().then(|| "the gateway has no majority or no leader".into());
        if let Some(message) = info.clock_error.clone().or(leader_error) {
            urls.rotate_left(1);
            return Err(ClientError::Status { status: StatusCode::SERVICE_UNAVAILABLE.as_u16(), message });
        }
        Ok(GatewayInfo { time_unix_ms: info.time_unix_ms.saturating_sub(instant.elapsed().as_millis() as u64), ..info })
    }

    /// Like [`Self::fetch_gateway_info`], but repeats a slow query, within `max_duration` of `instant`.
    /// A delayed reply makes the time early, and a setpoint would then rank before the client's previous one.
    pub fn refine_gateway_info(&self, instant: Instant, max_duration: Duration) -> Result<GatewayInfo, ClientError> {
        let mut start_time = Instant::now();
        let mut info = self.fetch_gateway_info(instant)?;
        for _ in 1..MAX_TIME_QUERY_COUNT {
            if start_time.elapsed() <= MAX_TIME_ERROR || instant.elapsed() >= max_duration {
                break;
            }
            start_time = Instant::now();
            let Ok(next) = self.fetch_gateway_info(instant) else { break };
            info = GatewayInfo { time_unix_ms: info.time_unix_ms.max(next.time_unix_ms), ..next };
        }
        Ok(info)
    }

    /// Returns whether `error` shows that no attempt to submit `spec` is ever accepted. Another 400 can depend on the
    /// aircraft's setpoints or on a replica's clock, so a delayed attempt may still pass.
    pub fn is_final_rejection(&self, spec: &CommandSpec, error: &ClientError) -> bool {
        match error {
            ClientError::Status { status: 409, message } => message != FOREIGN_REPLY_MESSAGE,
            ClientError::Status { status: 400, .. } => self.fetch_json("/v1/gateway").is_ok_and(|info: GatewayInfo| {
                let range =
                    info.actions.into_iter().find(|action| action.name == spec.action).and_then(|action| action.range);
                range
                    .zip(spec.value.get_scalar())
                    .is_some_and(|(range, value)| !(range.min..=range.max).contains(&value))
            }),
            _ => false,
        }
    }

    /// Submits a command, and waits up to `wait` for its outcome.
    pub fn submit_command(
        &self,
        aircraft: u32,
        request: &CommandRequest,
        wait: Duration,
    ) -> Result<Command, ClientError> {
        let path = format!("/v1/aircraft/{aircraft}/commands?wait_ms={}", wait.as_millis());
        self.send_request(Method::POST, &path, Some(serde_json::json!(request)), wait)
    }

    /// Submits `commands`, and waits up to `wait` for their outcomes. It asks only the first replica, since an error among
    /// another's results would hide that this one may have stored the command. After a failure the next call asks another.
    pub fn submit_batch(&self, commands: Vec<BatchCommand>, wait: Duration) -> Result<Vec<BatchResult>, ClientError> {
        let (url, path) = (self.lock_urls()[0].clone(), format!("/v1/commands?wait_ms={}", wait.as_millis()));
        let timeout = wait + BATCH_TIMEOUT + BATCH_COMMAND_TIME * commands.len() as u32;
        let body = serde_json::json!(BatchRequest { commands });
        let ((sender, replies), client, target_url) = (mpsc::channel(), self.clone(), url.clone());
        thread::spawn(move || {
            sender.send(client.send_to_replica(&target_url, &Method::POST, &path, Some(&body), timeout))
        });
        let results = loop {
            match replies.recv_timeout(FAILOVER_TIMEOUT) {
                Ok(reply) => break reply.map(|reply: BatchReply| reply.results),
                Err(RecvTimeoutError::Timeout) if self.lock_urls().len() == 1 || self.is_responsive(&url) => {}
                Err(_) => break Err(ClientError::NoReply(format!("{url} has stopped answering"))),
            }
        };
        if !results.as_ref().is_ok_and(|results| results.iter().any(|result| result.status < 500)) {
            self.lock_urls().sort_by_key(|other| *other == url);
        }
        results
    }

    /// Tells a paused replica from one that holds a batch. Any reply counts.
    fn is_responsive(&self, url: &str) -> bool {
        let reply = self.send_to_replica::<IgnoredAny>(url, &Method::GET, "/v1/dictionary", None, PROBE_TIMEOUT);
        !matches!(reply, Err(ClientError::NoReply(_)))
    }

    /// Returns a command, after waiting up to `wait` for its outcome.
    pub fn get_command(&self, id: &CommandId, wait: Duration) -> Result<Command, ClientError> {
        let path = format!("{}&wait_ms={}", format_command_path(id), wait.as_millis());
        self.send_request(Method::GET, &path, None, wait)
    }

    pub fn cancel_command(&self, id: &CommandId) -> Result<Command, ClientError> {
        self.send_request(Method::DELETE, &format_command_path(id), None, Duration::ZERO)
    }

    pub fn waive_gap(&self, aircraft: u32, actuator: Process) -> Result<(), ClientError> {
        self.send_request(
            Method::POST,
            &format!("/v1/aircraft/{aircraft}/gaps/{actuator}/waiver"),
            None,
            Duration::ZERO,
        )
    }

    /// `operator` has the fields `name`, `rights` and `token_hash`.
    pub fn add_operator<T: DeserializeOwned>(&self, operator: &impl serde::Serialize) -> Result<T, ClientError> {
        self.send_request(Method::POST, "/v1/operators", Some(serde_json::json!(operator)), Duration::ZERO)
    }

    pub fn revoke_operator<T: DeserializeOwned>(&self, name: &str) -> Result<T, ClientError> {
        let path = format!("/v1/operators?name={}", utf8_percent_encode(name, NON_ALPHANUMERIC));
        self.send_request(Method::DELETE, &path, None, Duration::ZERO)
    }

    pub fn fetch_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.send_request(Method::GET, path, None, Duration::ZERO)
    }

    fn lock_urls(&self) -> MutexGuard<'_, Vec<String>> {
        self.urls.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Tries each replica once, and then the first late one with the long timeout, since its link may only be slow. An
    /// indeterminate error takes precedence over any later error, except the rejection of a GET, which has no effect.
    fn send_request<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Option<serde_json::Value>,
        wait: Duration,
    ) -> Result<T, ClientError> {
        let urls = self.lock_urls().clone();
        let (mut failure, mut late_url) = (None, None);
        for index in 0..=urls.len() {
            let Some(url) = urls.get(index).or(late_url) else { break };
            let timeout = wait + if index + 1 < urls.len() { FAILOVER_TIMEOUT } else { REPLY_TIMEOUT };
            let error = match self.send_to_replica(url, &method, path, body.as_ref(), timeout) {
                Ok(reply) => return Ok(reply),
                Err(error) => error,
            };
            if index + 1 < urls.len() && matches!(error, ClientError::NoReply(_)) {
                late_url.get_or_insert(url);
            }
            let is_rejection = matches!(error, ClientError::Status { status: ..500, .. });
            if is_rejection && method == Method::GET {
                return Err(error);
            }
            failure = failure.filter(ClientError::is_indeterminate).or(Some(error));
            if is_rejection {
                break;
            }
            self.lock_urls().sort_by_key(|other| other == url);
        }
        Err(failure.expect("a client has at least one URL"))
    }

    fn send_to_replica<T: DeserializeOwned>(
        &self,
        url: &str,
        method: &Method,
        path: &str,
        body: Option<&serde_json::Value>,
        timeout: Duration,
    ) -> Result<T, ClientError> {
        let mut builder = Request::builder().method(method).uri(format!("{url}{}{path}", self.scope));
        if let Some(token) = &self.token {
            builder = builder.header("authorization", format!("Bearer {token}"));
        }
        if let Some(id_prefix) = &self.id_prefix {
            builder = builder.header(ID_PREFIX_HEADER, id_prefix);
        }
        let body = body.map(|body| serde_json::to_string(body).expect("a request has string keys"));
        let request = builder.header("content-type", "application/json").body(body.unwrap_or_default());
        let response = request.map_err(ureq::Error::from).and_then(|request| {
            self.agent.run(self.agent.configure_request(request).timeout_global(Some(timeout)).build())
        });
        let (parts, mut body) = response.map_err(|error| convert_error(url, method, error))?.into_parts();
        if parts.status == StatusCode::NO_CONTENT {
            return serde_json::from_value(serde_json::Value::Null)
                .map_err(|error| ClientError::NoReply(error.to_string()));
        }
        if parts.status.is_success() {
            let reply = body.with_config().limit(MAX_REPLY_BYTES).read_json();
            return reply.map_err(|error| convert_error(url, method, error));
        }
        let message = body.read_json().map_or_else(|_| FOREIGN_REPLY_MESSAGE.into(), |body: ErrorBody| body.error);
        Err(ClientError::Status { status: parts.status.as_u16(), message })
    }
}

fn convert_error(url: &str, method: &Method, error: ureq::Error) -> ClientError {
    use ureq::Error::{BadUri, ConnectionFailed, HostNotFound, Http, Io, Timeout};
    let advice = match &error {
        Io(error) if error.get_ref().is_some_and(|cause| cause.is::<tls::HandshakeError>()) => {
            "it must serve TLS with a certificate for this name, and the system or --ca-file must trust that or its issuer"
        }
        Timeout(_) => return ClientError::NoReply(error.to_string()),
        _ if method == Method::GET
            || matches!(&error, Http(_) | BadUri(_) | HostNotFound | ConnectionFailed)
            || matches!(&error, Io(error) if error.kind() == ErrorKind::ConnectionRefused) =>
        {
            "start it with `gerrow up`, or set --gateway"
        }
        _ => return ClientError::NoReply(error.to_string()),
    };
    ClientError::Unreachable { url: url.to_owned(), cause: error.to_string(), advice }
}

/// The ID is in the query, since a proxy normalizes a path.
fn format_command_path(id: &CommandId) -> String {
    format!("/v1/command?id={}", utf8_percent_encode(id.as_str(), NON_ALPHANUMERIC))
}

/// Returns an ID that no other client chooses. `id_prefix` is that of [`GatewayInfo`].
pub fn generate_command_id(id_prefix: &str) -> String {
    let mut bytes = [0; 10];
    getrandom::fill(&mut bytes).expect("the kernel provides random numbers");
    format!("{id_prefix}{}", hex::encode(bytes))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::{SocketAddr, TcpListener};

    use super::*;

    /// Returns the address of a server that answers each request after `delay`.
    fn start_server(delay: Duration) -> SocketAddr {
        start_server_with_reply(delay, "HTTP/1.1 204 No Content\r\n\r\n".into())
    }

    pub(super) fn start_server_with_reply(delay: Duration, reply: String) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                std::thread::sleep(delay);
                let _ = stream.write_all(reply.as_bytes());
            }
        });
        address
    }

    /// On 127.0.0.1, another test's server could get the released port.
    fn find_closed_address() -> SocketAddr {
        TcpListener::bind("127.0.0.2:0").unwrap().local_addr().unwrap()
    }

    #[test]
    fn every_replica_but_the_last_gets_the_short_timeout() {
        let [paused, working] = [REPLY_TIMEOUT * 2, Duration::ZERO].map(start_server);
        let client = Client::new(&format!("{},{paused},{working}", find_closed_address()), None);
        let start_time = Instant::now();
        client.fetch_json::<()>("/").unwrap();
        assert!((FAILOVER_TIMEOUT..REPLY_TIMEOUT).contains(&start_time.elapsed()), "{:?}", start_time.elapsed());
    }

    #[test]
    fn batch_leaves_a_paused_replica_before_its_timeout() {
        let paused = TcpListener::bind("127.0.0.1:0").unwrap();
        let other_url = format!("http://{}", find_closed_address());
        let client = Client::new(&format!("{},{other_url}", paused.local_addr().unwrap()), None);
        let error = client.submit_batch(Vec::new(), Duration::from_secs(20)).unwrap_err();
        assert!(error.is_indeterminate() && error.to_string().contains("has stopped answering"), "{error}");
        assert_eq!(client.lock_urls()[0], other_url);
    }

    #[test]
    fn slow_replica_is_used_when_the_last_is_down() {
        let slow = start_server(FAILOVER_TIMEOUT + Duration::from_millis(200));
        Client::new(&format!("{slow},{}", find_closed_address()), None).fetch_json::<()>("/").unwrap();
    }

    #[test]
    fn timeout_hides_a_later_rejection_only_if_the_request_has_an_effect() {
        let paused = TcpListener::bind("127.0.0.1:0").unwrap();
        let reply = "HTTP/1.1 401 Unauthorized\r\nConnection: close\r\n\r\n";
        let urls =
            format!("{},{}", paused.local_addr().unwrap(), start_server_with_reply(Duration::ZERO, reply.into()));
        let error = Client::new(&urls, None).fetch_json::<()>("/").unwrap_err();
        assert!(matches!(error, ClientError::Status { status: 401, .. }), "{error}");
        assert!(Client::new(&urls, None).cancel_command(&"a".parse().unwrap()).unwrap_err().is_indeterminate());
    }

    #[test]
    fn reply_over_10_mib_is_read() {
        let reply = format!("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n\"{}\"", "a".repeat(11 << 20));
        let url = format!("http://{}", start_server_with_reply(Duration::ZERO, reply));
        let result = Client::new(&url, None).send_request::<String>(Method::GET, "/", None, Duration::from_secs(60));
        assert_eq!(result.unwrap().len(), 11 << 20);
    }

    #[test]
    fn delayed_reply_does_not_backdate_a_setpoint() {
        let (listener, instant) = (TcpListener::bind("127.0.0.1:0").unwrap(), Instant::now());
        let client = Client::new(&listener.local_addr().unwrap().to_string(), None);
        std::thread::spawn(move || {
            for (mut stream, delay_ms) in listener.incoming().flatten().zip([1000, 0, 1000]) {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                let time_ms = 100_000 + instant.elapsed().as_millis() as u64;
                let body =
                    serde_json::json!({"time_unix_ms": time_ms, "id_prefix": "a-", "replicas": [], "actions": []});
                std::thread::sleep(Duration::from_millis(delay_ms));
                write!(stream, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{body}").unwrap();
            }
        });
        let time_ms = client.refine_gateway_info(instant, Duration::MAX).unwrap().time_unix_ms;
        assert!((99_100..=100_001).contains(&time_ms), "{time_ms}");
    }

    #[test]
    fn only_a_conflict_or_a_value_outside_the_widest_range_is_a_final_rejection() {
        let range = serde_json::json!({"min": 1, "max": 9, "unit": "m"});
        let name = gerrow_record::reference::SET_ALTITUDE;
        let action = serde_json::json!({"name": name, "is_repeatable": true, "range": range});
        let body = serde_json::json!({"time_unix_ms": 0, "replicas": [], "actions": [action]});
        let reply = format!("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{body}");
        let client = Client::new(&start_server_with_reply(Duration::ZERO, reply).to_string(), None);
        for (status, value, expected) in [(400, 10.0, true), (400, 9.0, false), (409, 9.0, true), (503, 9.0, false)] {
            let (id, action) = ("a".to_owned().try_into().unwrap(), name);
            let error = ClientError::Status { status, message: String::new() };
            assert_eq!(client.is_final_rejection(&CommandSpec { id, action, value: value.into() }, &error), expected);
        }
    }

    #[test]
    fn time_comes_only_from_a_replica_with_the_common_clock() {
        let [isolated, connected] = [(100_000, Some("no majority")), (900_000, None)].map(|(time_ms, error)| {
            let body =
                serde_json::json!({"time_unix_ms": time_ms, "clock_error": error, "id_prefix": "a-", "replicas": [], "actions": []});
            start_server_with_reply(Duration::ZERO, format!("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{body}"))
        });
        let client = Client::new(&isolated.to_string(), None);
        assert!(client.fetch_gateway_info(Instant::now()).unwrap_err().is_indeterminate());
        let client = Client::new(&format!("{isolated},{connected}"), None);
        let time_ms = (0..2).find_map(|_| client.fetch_gateway_info(Instant::now()).ok()).map(|info| info.time_unix_ms);
        assert!(time_ms > Some(100_000), "{time_ms:?}");
    }
}
