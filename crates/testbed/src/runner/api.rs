//! The requests that the runner makes to one gateway's public HTTP API.

use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::time::Duration;

use gerrow_gateway::api::{CommandRequest, Fleet};
use gerrow_record::{CommandId, CommandSpec, CommandState, Frame};
use serde::Deserialize;
use ureq::Agent;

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

pub struct GatewayApi {
    agent: Agent,
    base_url: String,
}

impl GatewayApi {
    pub fn new(address: SocketAddr, connection_count: usize) -> Self {
        // A timeout that covers name resolution would cost a thread for each request.
        let config = Agent::config_builder()
            .proxy(None)
            .timeout_connect(Some(REQUEST_TIMEOUT))
            .timeout_recv_response(Some(REQUEST_TIMEOUT))
            .max_idle_connections(connection_count)
            .max_idle_connections_per_host(connection_count);
        Self { agent: config.build().into(), base_url: format!("http://{address}/v1") }
    }

    pub fn submit_order(
        &self,
        aircraft: u32,
        order: &CommandSpec,
        ttl_ms: u32,
        is_new_id: bool,
    ) -> Result<CommandReport, ureq::Error> {
        let CommandSpec { id, action, value } = order;
        let body = CommandRequest {
            id: id.to_string(),
            action: action.to_string(),
            value: *value,
            ttl_ms: Some(ttl_ms),
            is_new_id,
            ..Default::default()
        };
        self.agent
            .post(format!("{}/aircraft/{aircraft}/commands", self.base_url))
            .send_json(body)?
            .body_mut()
            .read_json()
    }

    pub fn fetch_command(&self, id: &CommandId) -> Result<CommandReport, ureq::Error> {
        let encoded_id: String = id.as_str().bytes().map(|byte| format!("%{byte:02X}")).collect();
        self.agent.get(format!("{}/commands/{encoded_id}", self.base_url)).call()?.body_mut().read_json()
    }

    pub fn fetch_fleet(&self) -> Result<Fleet, ureq::Error> {
        let mut response = self.agent.get(format!("{}/aircraft", self.base_url)).call()?;
        response.body_mut().with_config().limit(u64::MAX).read_json()
    }

    /// Returns each change of a command from now on, until the gateway closes the stream.
    pub fn follow_commands(&self) -> Result<impl Iterator<Item = CommandReport> + use<>, ureq::Error> {
        let request = self.agent.get(format!("{}/events", self.base_url));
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
