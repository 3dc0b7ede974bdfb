//! A server of physics protocol 2 for one aircraft, with constant quantities and without I/O.

use std::collections::BTreeMap;

use gerrow_devices::{DiscreteDevice, EffectResult, MemoryFreshness};
use gerrow_law::discrete::{DiscreteActuation, DiscreteOperation, DiscreteRequest, ExecutionStatus, RequestId};
use gerrow_law::physics::{EffectLog, EffectTotal};
use gerrow_law::{Fields, MemoryId, Sequence};
use gerrow_physics::external::{Operation, PhysicsRequest, ReportedEffect, RequestBody};
use gerrow_physics::freighter::{CUT_FUEL_VALVE, Quantities, RELEASE_CARGO, RESTART_ENGINE};
use serde_json::{Value, json};

#[derive(Default)]
pub struct TestServer {
    session: u32,
    model_count: u64,
    /// `None` while the model is blank.
    pub log: Option<EffectLog>,
    devices: BTreeMap<String, DiscreteDevice>,
    pub step: u64,
    /// Those of the last timely request, and whether it had a deadline.
    pub controls: (BTreeMap<String, f32>, bool),
    /// Each effect that has occurred, on any model.
    pub effects: Vec<Sequence>,
    pub fails_effects: bool,
}

/// Returns the number of releases, and whether the fuel is cut.
pub fn get_levels(log: &EffectLog) -> (u64, bool) {
    (log.count_executions(RELEASE_CARGO), log.is_in_force(CUT_FUEL_VALVE, RESTART_ENGINE))
}

fn convert_to_ns(time_s: f64) -> i64 {
    (time_s * 1e9).round() as i64
}

impl TestServer {
    pub fn discard_model(&mut self) {
        (self.log, self.devices, self.step) = <_>::default();
        self.model_count += 1;
    }

    pub fn answer_request(&mut self, request: &PhysicsRequest, now_ns: i64) -> Value {
        if std::mem::replace(&mut self.session, request.session) != request.session {
            self.discard_model();
        }
        let mut reply = json!({
            "version": 2, "aircraft": request.aircraft, "request_number": request.request_number,
            "memory_id": self.get_memory_id(), "clock_s": now_ns as f64 / 1e9,
        });
        match (request.body.clone().filter(|_| request.memory_id == self.get_memory_id()), &self.log) {
            (Some(RequestBody::Seed { effects, .. }), None) => {
                let log = self.log.insert(EffectLog::default());
                effects.into_iter().for_each(|effect| _ = log.merge_total(&effect.into()));
            }
            (Some(RequestBody::Advance { step, controls, deadline_s }), Some(_))
                if step >= self.step && deadline_s.is_none_or(|deadline_s| now_ns < convert_to_ns(deadline_s)) =>
            {
                (self.step, self.controls) =
                    (step, (serde_json::from_value(controls.into()).unwrap(), deadline_s.is_some()));
            }
            (Some(RequestBody::Command { device, sequence, operation }), Some(_)) => {
                reply["command"] = self.handle_command(device, sequence, operation, now_ns);
            }
            _ => {}
        }
        if let Some(log) = &self.log {
            let quantities: Value = Quantities::RANGES.iter().map(|range| (range.name, 2.0)).collect();
            let effects: Vec<_> = log.get_totals().iter().map(ReportedEffect::from).collect();
            reply["model"] = json!({"step": self.step, "quantities": quantities, "effects": effects});
        }
        reply
    }

    fn get_memory_id(&self) -> MemoryId {
        MemoryId((self.model_count + 1).to_be_bytes())
    }

    fn handle_command(&mut self, device: String, sequence: Sequence, operation: Operation, now_ns: i64) -> Value {
        let mut memory_id = self.get_memory_id();
        let device =
            self.devices.entry(device).or_insert(DiscreteDevice::start(None, MemoryFreshness::Unproven, memory_id));
        let operation = match operation {
            Operation::Query => DiscreteOperation::Query,
            Operation::Invalidate => DiscreteOperation::Invalidate,
            Operation::Execute { command_id, effect, digest, bound_frame, last_frame, deadline_s, .. } => {
                let (arguments, deadline_ns) = (<_>::default(), convert_to_ns(deadline_s));
                DiscreteOperation::Execute(DiscreteActuation {
                    digest,
                    command_id,
                    effect,
                    arguments,
                    bound_frame,
                    last_frame,
                    deadline_ns,
                })
            }
            Operation::RaiseMark { mark, is_proof, deadline_s } => {
                memory_id = if is_proof { memory_id } else { MemoryId::NONE };
                DiscreteOperation::RaiseMark { record: mark, deadline_ns: convert_to_ns(deadline_s) }
            }
        };
        let id = RequestId { boot: [0; 8], number: 0 };
        let request = DiscreteRequest { id, slot_version: <_>::default(), memory_id, sequence, operation };
        match device.handle_request(&request, now_ns) {
            Some(_) if self.fails_effects => device.finish_effect(EffectResult::Failed),
            Some(actuation) => {
                device.finish_effect(EffectResult::Applied(actuation.find_execution_frame(now_ns).unwrap()));
                self.log.as_mut().unwrap().merge_total(&EffectTotal::from_execution(&actuation.effect, sequence));
                self.effects.push(sequence);
            }
            None => {}
        }
        let memory = device.get_memory().clone();
        device.handle_synced(&memory);
        let mut result = match device.get_status(memory.memory_id, sequence) {
            ExecutionStatus::Executed { bound_frame, executed_frame } => {
                json!({"status": "applied", "bound_frame": bound_frame, "executed_frame": executed_frame})
            }
            ExecutionStatus::Failed => {
                let frame = memory.find_outcome(sequence).unwrap().bound_frame;
                json!({"status": "failed", "bound_frame": frame, "executed_frame": frame})
            }
            status => json!({"status": status}),
        };
        (result["mark"], result["is_mark_proven"]) = (json!(memory.high_water_mark), json!(memory.is_mark_proven));
        result
    }
}
