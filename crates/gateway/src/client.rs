//! A blocking client of the HTTP API.

use std::io::ErrorKind;
use std::time::Duration;

use gerrow_record::CommandId;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::DeserializeOwned;
use ureq::http::{Method, Request};

use crate::api::{Command, CommandRequest, ErrorBody};

/// How long the gateway may take beyond the time for which a request asks it to wait.
const REPLY_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The request did not leave this machine, or nothing listened.
    #[error("cannot reach the gateway at {url} ({cause}); start it with `gerrow up`, or set --gateway")]
    Unreachable { url: String, cause: String },
    /// The gateway may have acted on the request.
    #[error("no reply from the gateway ({0})")]
    NoReply(String),
    #[error("{message} (HTTP {status})")]
    Status { status: u16, message: String },
}

#[derive(Clone)]
pub struct Client {
    agent: ureq::Agent,
    url: String,
    token: Option<String>,
}

impl Client {
    /// `url` may leave out `http://`.
    pub fn new(url: &str, token: Option<&str>) -> Self {
        let scheme = if url.contains("://") { "" } else { "http://" };
        // A proxy from the environment would see the token, and can't reach this machine's loopback.
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).max_redirects(0);
        Self {
            // The gateway closes an idle connection after 10 s.
            agent: config.max_idle_age(Duration::from_secs(5)).build().into(),
            url: format!("{scheme}{}", url.trim_end_matches('/')),
            token: token.map(|token| token.trim().to_owned()),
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
        let body = serde_json::to_string(request).expect("a request has string keys");
        self.send_request(Method::POST, &path, body, wait)
    }

    /// Returns a command, after waiting up to `wait` for its outcome.
    pub fn get_command(&self, id: &CommandId, wait: Duration) -> Result<Command, ClientError> {
        let path = format!("{}?wait_ms={}", format_command_path(id), wait.as_millis());
        self.send_request(Method::GET, &path, String::new(), wait)
    }

    pub fn cancel_command(&self, id: &CommandId) -> Result<Command, ClientError> {
        self.send_request(Method::DELETE, &format_command_path(id), String::new(), Duration::ZERO)
    }

    pub fn fetch_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.send_request(Method::GET, path, String::new(), Duration::ZERO)
    }

    fn send_request<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: String,
        wait: Duration,
    ) -> Result<T, ClientError> {
        let mut builder = Request::builder().method(method).uri(format!("{}{path}", self.url));
        if let Some(token) = &self.token {
            builder = builder.header("authorization", format!("Bearer {token}"));
        }
        let request = builder.header("content-type", "application/json").body(body);
        let request = self.agent.configure_request(request.map_err(|error| self.convert_error(error.into()))?);
        let request = request.timeout_global(Some(wait + REPLY_TIMEOUT)).build();
        let (parts, mut body) = self.agent.run(request).map_err(|error| self.convert_error(error))?.into_parts();
        if parts.status.is_success() {
            return body.read_json().map_err(|error| ClientError::NoReply(error.to_string()));
        }
        let message =
            body.read_json().map_or_else(|_| "the reply is not a gateway's".into(), |body: ErrorBody| body.error);
        Err(ClientError::Status { status: parts.status.as_u16(), message })
    }

    fn convert_error(&self, error: ureq::Error) -> ClientError {
        use ureq::Error::{BadUri, ConnectionFailed, HostNotFound, Http, Io, TlsRequired};
        let is_unsent = match &error {
            Io(error) => error.kind() == ErrorKind::ConnectionRefused,
            error => matches!(error, Http(_) | BadUri(_) | HostNotFound | ConnectionFailed | TlsRequired),
        };
        let cause = error.to_string();
        if is_unsent { ClientError::Unreachable { url: self.url.clone(), cause } } else { ClientError::NoReply(cause) }
    }
}

fn format_command_path(id: &CommandId) -> String {
    format!("/v1/commands/{}", utf8_percent_encode(id.as_str(), NON_ALPHANUMERIC))
}

/// Returns an ID that no other client chooses.
pub fn generate_command_id() -> anyhow::Result<String> {
    let mut bytes = [0; 10];
    getrandom::fill(&mut bytes).map_err(|error| anyhow::anyhow!("cannot draw a command ID: {error}"))?;
    Ok(hex::encode(bytes))
}
