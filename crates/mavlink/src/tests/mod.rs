//! Three ports and an interpreter under virtual time, joined to clients by encoded frames.

mod client;
mod gateway;
mod port;
mod setpoints;
mod simulation;
mod tickets;

use gerrow_record::CommandAction;
use mavlink::dialects::common::MavResult;

use self::client::{Client, Command};
use self::gateway::TestGateway;
use crate::CommandPolicy;

const ACCEPTED: MavResult = MavResult::MAV_RESULT_ACCEPTED;
const DENIED: MavResult = MavResult::MAV_RESULT_DENIED;
const FAILED: MavResult = MavResult::MAV_RESULT_FAILED;
const REJECTED: MavResult = MavResult::MAV_RESULT_TEMPORARILY_REJECTED;
const KEY: [u8; 32] = [7; 32];

/// One client with a lossless link to each replica.
struct Setup {
    gateway: TestGateway,
    client: Client,
}

impl Setup {
    fn new(key: Option<[u8; 32]>) -> Self {
        let gateway = TestGateway::new([0; 3], key, CommandPolicy::AllCommands);
        Self { client: Client::new(255, key), gateway }
    }

    fn encode_command(&mut self, command: Command, confirmation: u8) -> Vec<u8> {
        self.client.encode_command(self.gateway.get_time(), command, confirmation)
    }

    fn deliver_datagram(&mut self, replica_index: usize, datagram: &[u8]) {
        self.gateway.handle_datagram(replica_index, self.client.udp_port, datagram);
    }

    /// Runs the gateway for 100 ms, and returns the acknowledgements that the client has got.
    fn collect_results(&mut self) -> Vec<MavResult> {
        self.gateway.advance_time(100);
        let datagrams = self.gateway.take_datagrams().into_iter().filter(|sent| sent.udp_port == self.client.udp_port);
        for sent in datagrams.collect::<Vec<_>>() {
            self.client.handle_datagram(self.gateway.get_time(), &sent.bytes);
        }
        self.client.acknowledgements.drain(..).map(|acknowledgement| acknowledgement.result).collect()
    }

    fn call_datagram(&mut self, replica_index: usize, datagram: &[u8]) -> Vec<MavResult> {
        self.deliver_datagram(replica_index, datagram);
        self.collect_results()
    }

    fn call_command(&mut self, replica_index: usize, command: Command) -> Vec<MavResult> {
        let datagram = self.encode_command(command, 0);
        self.call_datagram(replica_index, &datagram)
    }

    /// Returns a request for `action` with the ticket that the gateway publishes now.
    fn create_request(&mut self, action: CommandAction) -> Command {
        let heartbeat = self.client.encode_heartbeat(self.gateway.get_time());
        self.deliver_datagram(0, &heartbeat);
        self.gateway.broadcast_heartbeats();
        self.collect_results();
        Command::NonRepeatable(action, Some(self.client.find_ticket(action).unwrap()))
    }

    fn list_values(&self) -> Vec<f32> {
        self.gateway.executions.iter().filter_map(|spec| spec.value.get_scalar()).collect()
    }

    fn list_actions(&self) -> Vec<CommandAction> {
        self.gateway.executions.iter().map(|spec| spec.action).collect()
    }
}

const fn create_ticketless(action: CommandAction) -> Command {
    Command::NonRepeatable(action, None)
}
