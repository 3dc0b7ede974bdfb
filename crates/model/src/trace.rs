//! The lines of a counterexample's trace.

use gerrow_protocol::node::Action;
use gerrow_protocol::wire::decode_unauthenticated;
use gerrow_record::Event;

use crate::host::Datagram;
use crate::world::{Step, World};

pub fn describe_step(world: &World) -> String {
    let step = world.get_next_step();
    if step != Step::Arrival {
        return format!("{step:?}");
    }
    let Datagram { sender, receiver, bytes, .. } = world.get_arriving_datagram();
    let (_, message) = decode_unauthenticated(bytes).expect("every datagram decodes");
    let variant: String = format!("{message:?}").chars().take_while(char::is_ascii_alphabetic).collect();
    format!("{variant} from {sender} to {receiver}")
}

/// Returns `None` for the actions that would only lengthen the trace.
pub fn describe_action(action: &Action) -> Option<String> {
    match action {
        Action::Record(Event::Clock { .. } | Event::Confirmed { .. }) => None,
        Action::Record(Event::Vote { digest, parent, .. }) => Some(format!("Vote {digest:.8} on {parent:.8}")),
        Action::Record(Event::Applied { digest, parent, .. }) => Some(format!("Applied {digest:.8} on {parent:.8}")),
        Action::Record(event) => Some(format!("{event:?}")),
        Action::Journal(record) => {
            let (id, sequence) = (&record.order.id, record.get_sequence());
            Some(format!("journals {id} as {:?}, {sequence:?}, {:?}", record.state, record.reason))
        }
        _ => None,
    }
}
