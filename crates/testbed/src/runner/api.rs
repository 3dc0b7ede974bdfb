//! The requests that the runner makes to the gateways' public HTTP API.

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Context;
use gerrow_api::changes::{ChangeProgress, ChangeRequest};
use gerrow_api::{CommandRequest, Fleet, GatewayInfo};
use gerrow_fleet::ApiAddress;
use gerrow_fleet::supervisor::Supervisor;
use gerrow_law::TableContent;
use gerrow_record::{CommandId, CommandSpec, CommandState, Frame};
use serde::Deserialize;
use ureq::http::header::AUTHORIZATION;
use ureq::http::{HeaderValue, Request};
use ureq::middleware::MiddlewareNext;
use ureq::{Agent, SendBody};

/// Enough for 2,000 submissions a second at 30 ms each.
pub const MAX_CONNECTION_COUNT: usize = 64;
/// A paused gateway accepts connections and never answers.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// The fields of the API's command that the client records.
#[derive(Debug, Deserialize)]
pub struct CommandReport {
    pub id: CommandId,
    pub aircraft: u32,
    pub state: CommandState,
    pub bound_frame: Option<Frame>,
    pub reason: Option<String>,
}

/// Lets the client reach every replica of a gateway. Those listen on their hosts' addresses, which needs a token.
pub struct ApiAccess {
    token: String,
}

impl ApiAccess {
    /// Gives each replicated gateway of `fleet` the runner's token, and a TCP port after the runner's.
    pub fn configure_gateways(fleet: &mut gerrow_fleet::Fleet, secret: &[u8]) -> anyhow::Result<Self> {
        let token = blake3::Hash::from(blake3::derive_key("gerrow runner token, version 1", secret)).to_string();
        let ports = usize::from(fleet.base_port) + fleet.count_ports() + 1..;
        for (gateway, port) in fleet.gateways.iter_mut().filter(|gateway| gateway.host_indexes.len() > 1).zip(ports) {
            gateway.api_address =
                ApiAddress::HostPort(port.try_into().context("--base-port leaves no port for a gateway")?);
            gateway.runner_token = Some(token.clone());
        }
        Ok(Self { token })
    }

    /// Returns the API of the aircraft's gateway, if this host has one of its replicas.
    pub fn connect_gateway(&self, supervisor: &Supervisor, aircraft: u32) -> Option<GatewayApi> {
        let local_address = supervisor.get_gateway_address(aircraft)?;
        let gateway_index = supervisor.get_fleet().get_gateway_index(aircraft);
        Some(match &supervisor.get_addresses().list_replicas(aircraft)[..] {
            [_] => GatewayApi::new(gateway_index, vec![local_address], None),
            replicas => {
                GatewayApi::new(gateway_index, replicas.iter().map(|replica| replica.api).collect(), Some(&self.token))
            }
        })
    }
}

pub struct GatewayApi {
    agent: Agent,
    gateway_index: usize,
    replicas: Vec<SocketAddr>,
    /// The replica that gets requests, until one fails.
    current_index: AtomicUsize,
}

impl GatewayApi {
    fn new(gateway_index: usize, replicas: Vec<SocketAddr>, token: Option<&str>) -> Self {
        let authorization =
            token.map(|token| HeaderValue::try_from(format!("Bearer {token}")).expect("a token is ASCII"));
        let add_token = move |mut request: Request<SendBody>, next: MiddlewareNext| {
            request.headers_mut().extend(authorization.clone().map(|value| (AUTHORIZATION, value)));
            next.handle(request)
        };
        // A timeout that covers name resolution would cost a thread for each request.
        let config = Agent::config_builder()
            .proxy(None)
            .middleware(add_token)
            .timeout_connect(Some(REQUEST_TIMEOUT))
            .timeout_recv_response(Some(REQUEST_TIMEOUT))
            .max_idle_connections(MAX_CONNECTION_COUNT)
            .max_idle_connections_per_host(MAX_CONNECTION_COUNT);
        Self { agent: config.build().into(), gateway_index, replicas, current_index: AtomicUsize::new(0) }
    }

    pub fn count_replicas(&self) -> usize {
        self.replicas.len()
    }

    /// Calls `send` with the URL of `path`. After a failure of the replica, the caller's retry goes to the next one.
    fn send_request<T>(
        &self,
        path: &str,
        send: impl FnOnce(String) -> Result<T, ureq::Error>,
    ) -> Result<T, ureq::Error> {
        let index = self.current_index.load(Relaxed);
        send(format!("http://{}/gateways/{}/v1/{path}", self.replicas[index], self.gateway_index)).inspect_err(
            |error| {
                if !matches!(error, ureq::Error::StatusCode(400..500)) {
                    let _ =
                        self.current_index.compare_exchange(index, (index + 1) % self.replicas.len(), Relaxed, Relaxed);
                }
            },
        )
    }

    pub fn submit_command(
        &self,
        aircraft: u32,
        spec: &CommandSpec,
        table: Option<&TableContent>,
        ttl_ms: u32,
    ) -> Result<CommandReport, ureq::Error> {
        let CommandSpec { id, action, value } = spec;
        let body = CommandRequest {
            id: id.to_string(),
            action: action.to_string(),
            value: action.get_definition().format_request(value, table),
            ttl_ms: Some(ttl_ms),
            ..Default::default()
        };
        self.send_request(&format!("aircraft/{aircraft}/commands"), |url| {
            self.agent.post(url).send_json(body)?.body_mut().read_json()
        })
    }

    /// The inner error is the gateway's reason for a refusal.
    pub fn submit_change(&self, request: &ChangeRequest) -> Result<Result<ChangeProgress, String>, ureq::Error> {
        self.send_request("fleet/changes", |url| {
            let mut response = self.agent.post(url).config().http_status_as_error(false).build().send_json(request)?;
            match response.status().as_u16() {
                200 => response.body_mut().read_json().map(Ok),
                400..500 => response.body_mut().read_to_string().map(Err),
                code => Err(ureq::Error::StatusCode(code)),
            }
        })
    }

    pub fn fetch_id_prefix(&self) -> Result<String, ureq::Error> {
        self.send_request("gateway", |url| {
            let info: GatewayInfo = self.agent.get(url).call()?.body_mut().read_json()?;
            info.id_prefix.ok_or(ureq::Error::StatusCode(503))
        })
    }

    pub fn fetch_command(&self, id: &CommandId) -> Result<CommandReport, ureq::Error> {
        let encoded_id: String = id.as_str().bytes().map(|byte| format!("%{byte:02X}")).collect();
        self.send_request(&format!("commands/{encoded_id}"), |url| self.agent.get(url).call()?.body_mut().read_json())
    }

    pub fn fetch_fleet(&self) -> Result<Fleet, ureq::Error> {
        let mut response = self.send_request("aircraft", |url| self.agent.get(url).call())?;
        response.body_mut().with_config().limit(u64::MAX).read_json()
    }

    /// Returns each change of a command from now on, until the replica closes the stream.
    pub fn follow_commands(
        &self,
        replica_index: usize,
    ) -> Result<impl Iterator<Item = CommandReport> + use<>, ureq::Error> {
        let request = self
            .agent
            .get(format!("http://{}/gateways/{}/v1/events", self.replicas[replica_index], self.gateway_index));
        let stream = request.config().timeout_recv_response(None).build().call()?.into_body().into_reader();
        let mut is_command = false;
        Ok(BufReader::new(stream).lines().map_while(Result::ok).filter_map(move |line| {
            if let Some(name) = line.strip_prefix("event:") {
                is_command = name.trim() == "command";
            }
            serde_json::from_str(line.strip_prefix("data:").filter(|_| is_command)?).ok()
        }))
    }
}
