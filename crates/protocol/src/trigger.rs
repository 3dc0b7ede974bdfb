//! Which datagram of a frame's first attempt wakes its receiver (journal/decisions/triggers.md).
//!
//! On separate machines a stage's inputs arrive one by one, and it can act only on the last that it needs. So only the
//! datagram of one sender, the receiver's *trigger*, goes to the prompt socket. The receiver then finds the others on its
//! background socket, or waits there for the rest. It also waits there once its input is overdue, and in the frame after
//! one without the trigger's datagram, so a faulty trigger costs only time.

use gerrow_record::{Process, Role, Topology};

use crate::node::TrafficClass;

/// Returns the trigger of `receiver`. No two receivers have the same. With one lane there is none, since a stage's inputs
/// then arrive together.
pub fn find_trigger(receiver: Process, topology: Topology) -> Option<Process> {
    match receiver.get_role() {
        _ if !topology.has_redundant_lanes() => None,
        // The sensor on a channel's own host is never the last, and the preceding channel's host also sends the exchange.
        Role::Channel(index) => Some(Process::SENSORS[(index + 1) % 3]),
        Role::Controller(index) => Some(Process::CHANNELS[index]),
        _ => None,
    }
}

pub fn select_class(sender: Process, receiver: Process, topology: Topology) -> TrafficClass {
    let is_prompt = find_trigger(receiver, topology).is_none_or(|trigger| trigger == sender);
    if is_prompt { TrafficClass::Prompt } else { TrafficClass::Background }
}
