//! A client of system 1, which encodes and verifies frames as the port does.

#![expect(deprecated, reason = "MAVSDK answers `PING`")]

use std::collections::HashMap;
use std::time::Duration;

use gerrow_record::{CommandAction, reference};
use mavlink::Message;
use mavlink::dialects::common::{COMMAND_ACK_DATA, COMMAND_LONG_DATA, MavCmd, MavMessage, PING_DATA};

use crate::Signing;
use crate::addressing::Sender;
use crate::ids::Ticket;
use crate::port::codec::Codec;
use crate::port::framing::Reassembler;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Command {
    Altitude(f32),
    NonRepeatable(CommandAction, Option<Ticket>),
}

impl Command {
    pub fn create_message(self, confirmation: u8) -> COMMAND_LONG_DATA {
        let (command, param1, ticket) = match self {
            Self::Altitude(value) => (MavCmd::MAV_CMD_DO_CHANGE_ALTITUDE, value, None),
            Self::NonRepeatable(reference::RELEASE_CARGO, ticket) => (MavCmd::MAV_CMD_DO_GRIPPER, 1.0, ticket),
            Self::NonRepeatable(reference::CUT_FUEL_VALVE, ticket) => (MavCmd::MAV_CMD_USER_1, 1.0, ticket),
            Self::NonRepeatable(_, ticket) => (MavCmd::MAV_CMD_DO_ENGINE_CONTROL, 1.0, ticket),
        };
        let param7 = ticket.map_or(0.0, |ticket| ticket.0 as f32);
        COMMAND_LONG_DATA { command, param1, param7, confirmation, target_system: 1, ..Default::default() }
    }
}

pub struct Client {
    pub udp_port: u16,
    pub sequence: u8,
    pub acknowledgements: Vec<COMMAND_ACK_DATA>,
    pub pings: Vec<PING_DATA>,
    codec: Codec,
    /// By name.
    tickets: HashMap<String, Ticket>,
}

impl Client {
    pub fn new(system_id: u8, key: Option<[u8; 32]>) -> Self {
        let signing = key.map(|key| Signing::new(&key, 0, 0, Duration::ZERO, 0));
        Self {
            udp_port: system_id.into(),
            sequence: 0,
            acknowledgements: Vec::new(),
            pings: Vec::new(),
            codec: Codec::new(Sender { system_id, component_id: 190 }, signing),
            tickets: HashMap::new(),
        }
    }

    pub fn find_ticket(&self, action: CommandAction) -> Option<Ticket> {
        self.tickets.get(&action.get_actuator().get_name().replace("actuator:", "tkt_").to_uppercase()).copied()
    }

    pub fn encode_message(&mut self, now: Duration, message: &MavMessage) -> Vec<u8> {
        self.codec.set_time(now);
        self.sequence = self.sequence.wrapping_add(1);
        self.codec.encode_message(self.sequence, message).raw_bytes().to_vec()
    }

    pub fn encode_heartbeat(&mut self, now: Duration) -> Vec<u8> {
        self.encode_message(now, &MavMessage::HEARTBEAT(Default::default()))
    }

    pub fn encode_command(&mut self, now: Duration, command: Command, confirmation: u8) -> Vec<u8> {
        self.encode_message(now, &MavMessage::COMMAND_LONG(command.create_message(confirmation)))
    }

    pub fn answer_pings(&mut self, now: Duration) -> Vec<Vec<u8>> {
        let answers = std::mem::take(&mut self.pings).into_iter().map(|ping| PING_DATA { target_system: 1, ..ping });
        answers.map(|answer| self.encode_message(now, &MavMessage::PING(answer))).collect()
    }

    pub fn handle_datagram(&mut self, now: Duration, datagram: &[u8]) {
        self.codec.set_time(now);
        let frames = Reassembler::default().add_datagram(([0; 4], 0).into(), datagram);
        for frame in frames.iter().filter(|frame| self.codec.decode_frame(frame).is_ok()) {
            match MavMessage::parse(frame.version(), frame.message_id(), frame.payload()).unwrap() {
                MavMessage::COMMAND_ACK(acknowledgement) => self.acknowledgements.push(acknowledgement),
                MavMessage::PING(ping) => self.pings.push(ping),
                MavMessage::NAMED_VALUE_INT(named) => {
                    self.tickets.insert(named.name.to_str().unwrap().to_owned(), Ticket(named.value as u32));
                }
                _ => {}
            }
        }
    }
}
