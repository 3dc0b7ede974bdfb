//! The lines of a counterexample's trace.

use gerrow_protocol::wire::decode_unauthenticated;
use gerrow_record::{Event, FRAME_NS, TimedEvent};

use crate::environment::Packet;
use crate::event_log::LogItem;
use crate::state::{State, Step, WARM_UP_FRAMES};

pub fn describe_step(state: &State) -> String {
    match state.get_next_step() {
        Step::Arrival => {
            let Packet { sender, receiver, bytes, .. } = state.get_arriving_packet();
            let (_, message) = decode_unauthenticated(bytes).expect("every datagram decodes");
            let variant: String = format!("{message:?}").chars().take_while(char::is_ascii_alphabetic).collect();
            format!("{variant} from {sender} to {receiver}")
        }
        Step::DeviceMessage => format!("{:?}", state.world.devices.in_flight[0].1),
        step => format!("{step:?}"),
    }
}

/// Returns `None` for the events that would only lengthen the trace.
pub fn describe_item(item: &LogItem) -> Option<String> {
    let TimedEvent { process, time_ns, event } = match item {
        LogItem::Event(event) => event,
        LogItem::Record(record) => {
            let (id, sequence) = (&record.spec.id, record.get_sequence());
            return Some(format!("gateway: journals {id} as {:?}, {sequence:?}, {:?}", record.state, record.reason));
        }
        LogItem::Deviation(description) => return Some(format!("DEVIATION at {description}")),
    };
    let description = match event {
        Event::Clock { .. } | Event::Confirmed { .. } | Event::Sample { .. } | Event::Fault(_) => return None,
        Event::Vote { digest, parent, .. } => format!("Vote {digest:.8} on {parent:.8}"),
        Event::Applied { digest, parent, .. } => format!("Applied {digest:.8} on {parent:.8}"),
        _ => format!("{event:?}"),
    };
    let (frame_index, offset_ms) = (time_ns / FRAME_NS - WARM_UP_FRAMES as i64, (time_ns % FRAME_NS) as f64 / 1e6);
    Some(format!("frame {frame_index} +{offset_ms:4.1} ms  {process}: {description}"))
}
