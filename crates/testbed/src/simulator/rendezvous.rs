//! Keeps the threads of aircraft that share hosts at the same virtual time.
//!
//! Aircraft affect each other only here, and the shared state sees their inputs in the order of their numbers. So the
//! result does not depend on how the threads are scheduled.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender, channel};

/// An aircraft's end. Dropping it leaves all later rendezvous.
pub(super) struct Member<Input, Output> {
    inputs: Sender<Input>,
    outputs: Receiver<Output>,
}

impl<Input, Output> Member<Input, Output> {
    /// Blocks until every remaining member has called it.
    pub fn exchange_values(&self, input: Input) -> Output {
        let output = self.inputs.send(input).ok().and_then(|()| self.outputs.recv().ok());
        output.expect("the fleet's shared state has not panicked")
    }
}

/// The shared state's end, by aircraft.
pub(super) struct Rendezvous<Input, Output>(BTreeMap<u32, (Receiver<Input>, Sender<Output>)>);

impl<Input, Output> Rendezvous<Input, Output> {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    pub fn add_member(&mut self, aircraft: u32) -> Member<Input, Output> {
        let ((inputs, input_receiver), (output_sender, outputs)) = (channel(), channel());
        self.0.insert(aircraft, (input_receiver, output_sender));
        Member { inputs, outputs }
    }

    /// Returns once every member has left. `compute_outputs` returns one output for each input.
    pub fn serve_members(self, mut compute_outputs: impl FnMut(BTreeMap<u32, Input>) -> BTreeMap<u32, Output>) {
        loop {
            let inputs = self.0.iter().filter_map(|(&aircraft, (inputs, _))| Some((aircraft, inputs.recv().ok()?)));
            let inputs = BTreeMap::from_iter(inputs);
            if inputs.is_empty() {
                return;
            }
            for (aircraft, output) in compute_outputs(inputs) {
                assert!(self.0[&aircraft].1.send(output).is_ok(), "aircraft {aircraft} has left without its output");
            }
        }
    }
}
