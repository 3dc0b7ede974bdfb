//! The events by which an environment tells the checker what it has done.

use gerrow_law::Law;
use gerrow_protocol::message::{Message, Vote};
use gerrow_record::{Event, FaultEvent, FaultPhase, FlightKind, Frame, Manifest, Process, Topology};

/// Returns the manifest of a flight whose links may lose anything, so that only the safety clauses apply.
pub fn create_untimed_manifest(law: &dyn Law, topology: Topology) -> Manifest {
    let mut manifest = Manifest::new(FlightKind::Sim, law.get_description().clone(), 1);
    (manifest.conditions.bus.loss, manifest.conditions.ground_link.loss) = (1.0, 1.0);
    Manifest { surface_lanes: topology, ..manifest }
}

/// `kind` and `mode` have the meanings of a scenario's keys.
pub fn create_fault_event(kind: &str, mode: Option<&str>, target: Process, phase: FaultPhase, frame: Frame) -> Event {
    Event::Fault(Box::new(FaultEvent {
        kind: kind.to_owned(),
        mode: mode.map(str::to_owned),
        target,
        phase,
        entry: 0,
        frame,
        trigger_point: None,
        peers: Vec::new(),
        one_way: false,
    }))
}

/// Returns the event that a healthy sender of `message` records. A forged message can become part of an applied record
/// or a binding, which the checker then traces to its author. A vote's event lacks the samples, as the message does.
pub fn describe_message(message: &Message) -> Option<Event> {
    Some(match message {
        Message::Sample(sample) => Event::Sample { frame: sample.frame, values: sample.values.clone() },
        Message::Binding(binding) => Event::Bound { id: binding.command.body.spec.id.clone(), frame: binding.frame },
        Message::Vote(Vote { record, repair_round, .. }) => {
            record.describe_vote(record.compute_digest(), *repair_round, <_>::default(), <_>::default())
        }
        _ => return None,
    })
}
