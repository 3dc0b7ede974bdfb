//! The client of physics protocol 2, in which the server is the device.
//!
//! Each model of the server has a random `memory_id`, and acts only on requests that name it. No request can change
//! what a running model has done: the airframe adopts that model, and seeds only a blank one. So a stale airframe
//! undoes no effect, and a deadline is never judged on the clock of a restarted server.

mod commands;
pub(crate) mod forwarding;
mod messages;

use std::sync::Arc;

use gerrow_law::discrete::{DiscreteOperation, DiscreteReply, DiscreteRequest, ExecutionStatus};
use gerrow_law::physics::format_effect_arguments;
use gerrow_law::{FRAME_NS, FieldList, MemoryId, Sequence};
use gerrow_record::Process;

use self::commands::CommandRelay;
use self::forwarding::ForwardingBarrier;
use self::messages::{ModelReport, PROTOCOL_VERSION};
pub use self::messages::{
    Operation, PhysicsReply, PhysicsRequest, ReplyError, ReportedEffect, RequestBody, create_version_probe,
};
use crate::signals::MAX_EFFECT_COUNT;
use crate::{
    Advance, ClockReading, DeviceMemories, Persistence, Physics, PhysicsCall, PhysicsOutput, PhysicsSetup,
    StoredFreshness, StoredPhysics, describe_effect,
};

/// After this many frames without a reply, no effect starts. A reply whose model is this many steps behind is late.
const MAX_UNANSWERED_FRAMES: u64 = 3;
/// After this long without a reply that is not late, the sensors fall silent and the aircraft enters the safe state.
const REPLY_TIMEOUT_NS: i64 = 1_000_000_000;
/// Counters start at or below this, and so stay among the integers that every JSON parser holds exactly.
const MAX_FIRST_COUNT: u64 = 1 << 52;

#[derive(Clone, Copy)]
enum Connection {
    /// No reply has named the server's memory.
    Probing,
    /// This memory's model is blank.
    Seeding(MemoryId),
    Running(RunningModel),
}

#[derive(Clone, Copy)]
struct RunningModel {
    memory_id: MemoryId,
    /// From the reply that waited least, so that a stall of this process doesn't shorten later deadlines.
    reading: ClockReading,
    /// The running time of the last reply, late or not.
    replied_ns: i64,
}

impl RunningModel {
    fn convert_deadline_s(&self, deadline_ns: i64) -> f64 {
        self.reading.convert_time_ns(deadline_ns) as f64 / 1e9
    }
}

#[derive(Clone)]
pub struct ExternalPhysics {
    setup: Arc<PhysicsSetup>,
    aircraft: u32,
    session: u32,
    connection: Connection,
    /// The last requested step, and the effects and outcomes of all models so far.
    stored: StoredPhysics,
    relay: CommandRelay,
    barrier: ForwardingBarrier,
    /// The numbers of this boot's requests.
    request_numbers: std::ops::Range<u64>,
    /// The highest that a reply has had.
    answered_number: u64,
    /// The running time of the last reply of a model that was not behind, or else of the start. `None` after the timeout.
    answered_ns: Option<i64>,
    /// The highest command about which an actuator has asked this boot.
    requested_through: Sequence,
}

impl ExternalPhysics {
    /// A server discards the model of `aircraft` if it has another `session`.
    pub fn new(setup: Arc<PhysicsSetup>, session: u32, aircraft: u32) -> Self {
        Self {
            setup,
            aircraft,
            session,
            connection: Connection::Probing,
            stored: StoredPhysics::default(),
            relay: CommandRelay::default(),
            barrier: ForwardingBarrier::default(),
            request_numbers: 0..0,
            answered_number: 0,
            answered_ns: None,
            requested_through: Sequence(0),
        }
    }

    /// The time of `call` must have been read after the reply was received.
    pub fn handle_reply(&mut self, reply: &PhysicsReply, call: &mut PhysicsCall) {
        if !self.request_numbers.contains(&reply.request_number) {
            return;
        }
        if reply.request_number >= self.answered_number {
            self.answered_number = reply.request_number;
            match &reply.model {
                Some(model) => self.adopt_model(reply, model, call),
                None if reply.memory_id != self.get_memory_id() => {
                    self.connection = Connection::Seeding(reply.memory_id);
                    self.stored.forwarding.add_blank_model(reply.memory_id);
                    call.store_state(Persistence::Barrier);
                    self.send_request(Some(self.create_seed()), call);
                }
                None => {}
            }
        }
        let Some(model) = reply.model.as_ref().filter(|_| reply.memory_id == self.get_memory_id()) else { return };
        let mut has_new_effect = false;
        for total in &model.effects {
            let totals = self.stored.effects.get_totals();
            let is_listed = totals.iter().any(|own| own.has_same_key(total));
            has_new_effect |= (is_listed || totals.len() < MAX_EFFECT_COUNT) && self.stored.effects.merge_total(total);
        }
        if let Some(result) = reply.command {
            self.relay.handle_result((reply.request_number, reply.memory_id), result, &mut self.stored, call);
        }
        if has_new_effect {
            call.store_state(Persistence::Outcomes);
        }
    }

    fn adopt_model(&mut self, reply: &PhysicsReply, model: &ModelReport, call: &mut PhysicsCall) {
        let (memory_id, host_ns) = (reply.memory_id, call.time.host_ns);
        let mut reading = ClockReading { remote_ns: (reply.clock_s * 1e9) as i64, local_ns: host_ns };
        match self.connection {
            Connection::Running(earlier) if earlier.memory_id == memory_id => {
                // An earlier boot's last request can arrive after this boot's first.
                self.stored.step =
                    self.stored.step.max(Some(model.step).filter(|&step| step <= MAX_FIRST_COUNT).unwrap_or(0));
                // A reading that is over a reply timeout better than this one is not of the same clock.
                let lead_ns = earlier.reading.convert_time_ns(host_ns).saturating_sub(reading.remote_ns);
                if (0..REPLY_TIMEOUT_NS).contains(&lead_ns) {
                    reading = earlier.reading;
                }
            }
            _ => self.stored.step = model.step.min(2 * MAX_FIRST_COUNT),
        }
        self.connection = Connection::Running(RunningModel { memory_id, reading, replied_ns: call.time.running_ns });
        // A model that stays behind takes no effect, and stands still once its requests miss their deadlines.
        if self.stored.step.saturating_sub(model.step) < MAX_UNANSWERED_FRAMES {
            self.answered_ns = Some(call.time.running_ns);
        }
        if self.answered_ns.is_some() {
            call.send_output(PhysicsOutput::Quantities(Some(model.quantities.clone())));
        }
    }

    fn get_memory_id(&self) -> MemoryId {
        match self.connection {
            Connection::Probing => MemoryId::NONE,
            Connection::Seeding(memory_id) | Connection::Running(RunningModel { memory_id, .. }) => memory_id,
        }
    }

    fn create_seed(&self) -> RequestBody {
        let effects = self.stored.effects.get_totals().iter().map(ReportedEffect::from).collect();
        RequestBody::Seed { initial: self.setup.law.initial_setpoints, effects }
    }

    /// Returns the request's number.
    fn send_request(&mut self, body: Option<RequestBody>, call: &mut PhysicsCall) -> u64 {
        let (Self { aircraft, session, .. }, request_number) = (&*self, self.request_numbers.end);
        let (aircraft, session, memory_id) = (*aircraft, *session, self.get_memory_id());
        let request = PhysicsRequest { version: PROTOCOL_VERSION, aircraft, session, request_number, memory_id, body };
        call.send_output(PhysicsOutput::ServerRequest(Box::new(request)));
        self.request_numbers.end += 1;
        request_number
    }

    /// Returns whether the server is not silent, and the sensors aren't either. An aircraft that flies on late replies must
    /// take effects too, and the server judges their deadlines.
    fn is_ready(&self, model: &RunningModel, running_ns: i64) -> bool {
        self.answered_ns.is_some() && running_ns - model.replied_ns < MAX_UNANSWERED_FRAMES as i64 * FRAME_NS
    }
}

impl Physics for ExternalPhysics {
    fn resume_from(
        &mut self,
        mut stored: StoredPhysics,
        freshness: StoredFreshness,
        boot: u64,
        call: &mut PhysicsCall,
    ) {
        stored.apply_inherited_effects();
        self.stored = StoredPhysics { pending: <_>::default(), ..stored };
        if freshness == StoredFreshness::Unproven {
            self.stored.forwarding = <_>::default();
        }
        self.relay.sent_commands.inherit_log(&self.stored.forwarding);
        // P2: built-in devices that continue these memories must not deny what a server has executed since.
        for memory in self.stored.devices.values_mut() {
            (memory.memory_id, memory.sealed_ids) = (MemoryId::NONE, <_>::default());
        }
        self.request_numbers = boot % MAX_FIRST_COUNT..boot % MAX_FIRST_COUNT;
        self.answered_ns = Some(call.time.running_ns);
    }

    fn advance_steps(&mut self, advance: &Advance, call: &mut PhysicsCall) {
        if self.answered_ns.take_if(|answered_ns| call.time.running_ns - *answered_ns > REPLY_TIMEOUT_NS).is_some() {
            call.send_output(PhysicsOutput::Quantities(None));
            call.send_output(PhysicsOutput::ServerTimeout);
        }
        let body = match self.connection {
            // A server can't repeat a step, so these controls go with the next.
            _ if advance.step_count == 0 && advance.next_frame.is_some() => return,
            Connection::Probing => None,
            Connection::Seeding(_) => Some(self.create_seed()),
            Connection::Running(model) => {
                self.stored.step += advance.step_count;
                let numbers = self.setup.law.output_fields.decode_words(&advance.controls);
                let controls = self.setup.iter_controls().zip(numbers).map(|((field, control), number)| {
                    (control.unwrap_or(field).name.clone(), field.convert_to_json(number))
                });
                Some(RequestBody::Advance {
                    step: self.stored.step,
                    controls: controls.collect(),
                    deadline_s: advance.deadline_ns.map(|deadline_ns| model.convert_deadline_s(deadline_ns)),
                })
            }
        };
        self.send_request(body, call);
    }

    fn handle_request(&mut self, actuator: Process, request: &DiscreteRequest, call: &mut PhysicsCall) {
        let Connection::Running(model) = self.connection else { return };
        let (sequence, names_model) = (request.sequence, request.memory_id == model.memory_id);
        let is_ready = self.is_ready(&model, call.time.running_ns);
        let has_occurred = self.stored.effects.get_totals().iter().any(|total| total.recent.contains(&sequence));
        let memory = self.stored.devices.entry(actuator.get_name().to_owned()).or_default();
        if request.slot_version > memory.slot_version {
            memory.slot_version = request.slot_version;
            call.store_state(Persistence::Barrier);
        }
        let is_new = !has_occurred && memory.find_outcome(sequence).is_none();
        let may_execute = names_model && is_ready && is_new && request.slot_version == memory.slot_version;
        let is_first_request = sequence > self.requested_through.max(self.stored.forwarding.forwarded_through);
        self.requested_through = self.requested_through.max(sequence);
        let operation = match &request.operation {
            // P3: the query's round trip and the actuation's delay may not both fit the window. This answer is not final,
            // and the server decides about the actuation.
            DiscreteOperation::Query if may_execute && is_first_request => {
                let reply = DiscreteReply {
                    id: request.id,
                    memory_id: model.memory_id,
                    status: ExecutionStatus::Executable,
                    high_water_mark: memory.high_water_mark,
                    durable_mark: None,
                    is_mark_proven: false,
                };
                call.send_output(PhysicsOutput::Reply(actuator, reply));
                Operation::Query
            }
            DiscreteOperation::Execute(actuation)
                if may_execute
                    && call.time.host_ns < actuation.deadline_ns
                    && describe_effect(actuator, sequence, actuation, actuation.bound_frame).is_some() =>
            {
                if sequence > self.barrier.passed_through {
                    if sequence > self.stored.forwarding.forwarded_through {
                        self.stored.forwarding.forwarded_through = sequence;
                        call.store_state(Persistence::Barrier);
                    }
                    self.barrier.held_request = Some((actuator, request.clone()));
                    return;
                }
                self.relay.sent_commands.add_command(model.memory_id, sequence);
                self.relay.add_actuation(actuator, sequence, actuation, call.time.host_ns);
                Operation::Execute {
                    command_id: actuation.command_id.clone(),
                    effect: actuation.effect.clone(),
                    arguments: format_effect_arguments(&actuation.effect, &actuation.arguments),
                    digest: actuation.digest,
                    bound_frame: actuation.bound_frame,
                    last_frame: actuation.last_frame,
                    deadline_s: model.convert_deadline_s(actuation.deadline_ns),
                }
            }
            DiscreteOperation::Invalidate if names_model => Operation::Invalidate,
            &DiscreteOperation::RaiseMark { record, deadline_ns } => Operation::RaiseMark {
                mark: record,
                is_proof: names_model,
                deadline_s: model.convert_deadline_s(deadline_ns),
            },
            _ => Operation::Query,
        };
        let body = RequestBody::Command { device: actuator.get_name().to_owned(), sequence, operation };
        let request_number = self.send_request(Some(body), call);
        self.relay.add_request(request_number, actuator, request);
    }

    fn handle_barrier_passed(&mut self, call: &mut PhysicsCall) {
        self.barrier.passed_through = self.stored.forwarding.forwarded_through;
        if let Some((actuator, request)) = self.barrier.held_request.take() {
            self.handle_request(actuator, &request, call);
        }
    }

    fn handle_synced(&mut self, synced: &DeviceMemories, call: &mut PhysicsCall) {
        self.relay.handle_synced(synced, &self.stored.devices, call);
    }

    fn create_stored(&self, _is_sealed: bool) -> StoredPhysics {
        self.stored.clone()
    }

    fn adopt_merged(&mut self, merged: StoredPhysics) {
        self.stored = StoredPhysics { step: self.stored.step, ..merged };
        self.relay.sent_commands.inherit_log(&self.stored.forwarding);
    }
}
