//! What a channel may bind, and what it takes from a sensor or a peer.

mod commands;
mod inputs;

use gerrow_law::create_reference_law;
use gerrow_record::Epoch;

use super::*;
use crate::fixtures::*;

const PEER: Process = Process::CHANNELS[1];

fn start_channel() -> (Channel, TestProcess) {
    (Channel::default(), TestProcess::new(Process::CHANNELS[0]))
}

/// Runs the law on one sample.
fn compute_record(parent: Option<&Computed>, frame: Frame) -> Computed {
    let law = create_reference_law();
    let values = law.get_description().sensor_fields.iter().map(|field| field.min.midpoint(field.max) as f32).collect();
    let inputs = FrameInputs { samples: [Some(values), None, None], ..<_>::default() };
    let tables = &Default::default();
    let genesis = states::Base { epoch: EPOCH, summary: None, continued: None, tables };
    let base = parent.map_or(genesis, |parent| states::Base::continue_from(parent, tables));
    base.compute_record(&*law, frame, inputs, Vec::new()).unwrap()
}
