//! Command IDs and operator names for a protocol that has neither.
//!
//! Both are stored with each command, also on the aircraft. So the history alone tells who has used which ticket.

use std::fmt;
use std::net::{IpAddr, Ipv6Addr};

use gerrow_protocol::journal_id::JournalId;
use gerrow_record::{CommandAction, CommandId};
use serde::{Deserialize, Serialize};

use crate::addressing::Sender;

/// Identifies one request for a non-repeatable action: a random integer from 1 to [`Self::MAX`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket(pub u32);

impl Ticket {
    /// A command's parameter is an `f32`, which holds every integer up to this one.
    pub const MAX: u32 = (1 << f32::MANTISSA_DIGITS) - 1;
}

impl fmt::Display for Ticket {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Identifies one reception of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FrameId {
    /// Drawn at the start of the port.
    pub port_id: u64,
    /// Counts the port's frames in their order of arrival.
    pub number: u64,
}

fn create_id(text: String) -> CommandId {
    text.try_into().expect("the adapter's IDs have at most 64 bytes")
}

/// Returns the one ID that all frames without a ticket share. It has no `id_prefix`, so a journal must prove it unused.
pub fn format_ticketless_id(aircraft: u32, action: CommandAction) -> CommandId {
    create_id(format!("mavlink-{aircraft}-{action}-1"))
}

/// `nonce` keeps the ID unique when a ticket is drawn a second time.
pub fn format_ticket_id(journal_id: JournalId, nonce: u32, ticket: Ticket) -> CommandId {
    create_id(format!("{}mavlink-{nonce:07x}-{ticket}", journal_id.format_id_prefix()))
}

pub fn format_setpoint_id(journal_id: JournalId, frame_id: FrameId) -> CommandId {
    create_id(format!("{}{}", journal_id.format_id_prefix(), format_setpoint_suffix(frame_id)))
}

/// Returns the part of a setpoint's ID that is the same under every journal ID.
pub fn format_setpoint_suffix(FrameId { port_id, number }: FrameId) -> String {
    format!("mavlink-{:016x}", port_id.wrapping_add(number))
}

pub fn parse_ticket(id: &str) -> Option<Ticket> {
    let (journal_id, rest) = id.split_once("-mavlink-")?;
    journal_id.parse::<JournalId>().ok()?;
    rest.split_once('-')?.1.parse().ok().map(Ticket)
}

/// Returns whether `id` has the form of the adapter's IDs of non-repeatable commands, which no other client may take.
/// Journals of earlier releases have ticketless IDs with numbers above 1.
pub fn is_reserved_id(id: &str) -> bool {
    let parse_ticketless_id = || {
        let (aircraft, rest) = id.strip_prefix("mavlink-")?.split_once('-')?;
        let (name, number) = rest.rsplit_once('-')?;
        aircraft.parse::<u32>().and(number.parse::<u32>()).ok()?;
        CommandAction::iter_discrete().find(|action| action.get_name() == name)
    };
    parse_ticket(id).is_some() || parse_ticketless_id().is_some()
}

/// The aircraft stores an operator only if it fits beside the ID, so a global IPv6 address is reduced to its network.
pub fn format_operator(sender: Sender, address: IpAddr) -> String {
    match address.to_canonical() {
        IpAddr::V6(address) if !address.is_loopback() => {
            format!("mavlink:{sender}@{}/64", Ipv6Addr::from_bits(address.to_bits() >> 64 << 64))
        }
        address => format!("mavlink:{sender}@{address}"),
    }
}

pub fn parse_operator(operator: &str) -> Option<Sender> {
    let (system_id, component_id) = operator.strip_prefix("mavlink:")?.split_once('@')?.0.split_once('/')?;
    Some(Sender { system_id: system_id.parse().ok()?, component_id: component_id.parse().ok()? })
}
