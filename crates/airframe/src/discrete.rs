//! An aircraft's cargo release, engine starter and fuel valve, as a state machine without I/O.
//!
//! Their memory is stored with their effects, so the two can't disagree after the loss of a disk
//! (journal/discrete-device.md).

use std::collections::{BTreeMap, VecDeque};

use gerrow_law::driver::{
    Closure, DiscreteActuation, DiscreteOperation, DiscreteReply, DiscreteRequest, ExecutionStatus,
    MAX_CLOSURE_LIFETIME_NS, Mark, RequestId, UNKNOWN_EXECUTED_FRAME,
};
use gerrow_record::{CommandAction, CommandId, Digest, Event, Frame, Process, ProcessSet, Sequence};
use serde::{Deserialize, Serialize};

use crate::signals::Discretes;

/// A gateway has at most this many commands of one aircraft in flight.
const MAX_EXECUTION_COUNT: usize = 64;
/// The other devices' executions evict none of these latest ones, since an actuator can be down while they go on.
const MIN_DEVICE_EXECUTION_COUNT: usize = 16;
const MAX_BOOT_COUNT: usize = 8;
const MAX_RESTART_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Execution {
    sequence: Sequence,
    bound_frame: Frame,
    delay_frames: u8,
    result: ExecutionResult,
}

/// The variant index is the format version. The first two variants are the `bool` of the layout without an actuator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum ExecutionResult {
    SucceededV2,
    FailedV2,
    Succeeded(Process),
    Failed(Process),
    /// It is not in the levels. Another copy may have its outcome.
    Unknown(Process),
    /// `delay_frames` is only a lower bound.
    SucceededInUnknownFrame(Process),
}

impl Execution {
    fn get_actuator(&self) -> Option<Process> {
        match self.result {
            ExecutionResult::Succeeded(actuator)
            | ExecutionResult::Failed(actuator)
            | ExecutionResult::Unknown(actuator)
            | ExecutionResult::SucceededInUnknownFrame(actuator) => Some(actuator),
            ExecutionResult::SucceededV2 | ExecutionResult::FailedV2 => None,
        }
    }

    fn get_successful_actuator(&self) -> Option<Process> {
        self.get_actuator().filter(|_| !self.has_failed() && !self.is_unknown())
    }

    fn is_unknown(&self) -> bool {
        matches!(self.result, ExecutionResult::Unknown(_))
    }

    fn has_failed(&self) -> bool {
        matches!(self.result, ExecutionResult::Failed(_) | ExecutionResult::FailedV2)
    }
}

/// The persistent state of one device.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct DeviceMemory {
    executed_through: Sequence,
    evicted_through: Sequence,
    mark: Option<Mark>,
    is_mark_unproven: bool,
    /// The actuator's latest boots, each with the sequence number above which all its executions are known.
    boots: Boots,
    /// The sequence number above which the executions of every boot are known, listed or not.
    known_above: Option<Sequence>,
    /// The last boot that has passed on a request of the gateway.
    contacted_boot: Option<[u8; 8]>,
    restarts: VecDeque<ActuatorRestart>,
}

type Boots = VecDeque<([u8; 8], Sequence)>;

/// The executions on both sides of a restart of the actuator. The commands that it left without a receipt are `last_before`
/// and those between the two, so no eviction makes them unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct ActuatorRestart {
    last_before: Sequence,
    first_after: Option<Sequence>,
}

impl DeviceMemory {
    /// P2: returns whether the list of executions would have `sequence`, had `boot` executed it.
    fn is_complete(&self, sequence: Sequence, boot: [u8; 8]) -> bool {
        let is_between =
            |restart: &ActuatorRestart| restart.last_before < sequence && Some(sequence) < restart.first_after;
        let listed = self.boots.iter().filter(|(listed, _)| *listed == boot).map(|&(_, known_above)| known_above);
        (sequence > self.evicted_through || self.restarts.iter().any(is_between))
            && listed.chain(self.known_above).any(|known_above| sequence > known_above)
    }

    /// A gateway that is cut off names the last boot that it heard, so the contacted one and the next few stay.
    fn evict_boot(&mut self) {
        let is_oldest_contacted = self.boots.front().is_some_and(|&(boot, _)| Some(boot) == self.contacted_boot);
        self.boots.remove(if is_oldest_contacted { MAX_BOOT_COUNT / 2 } else { 0 });
    }
}

/// The persistent state of an aircraft's discrete devices.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct DiscreteMemory {
    /// Increases with every change.
    pub revision: u64,
    pub effects: Discretes,
    /// While the last execution is unconfirmed: the effects before it.
    effects_before: Option<Discretes>,
    executions: VecDeque<Execution>,
    devices: BTreeMap<Process, DeviceMemory>,
}

/// The part of a [`DiscreteMemory`]'s effects that came from external physics, and so has no executions.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AdoptedEffects {
    pub release_count: u64,
    /// The physics' `effect_count` when the valve's state was last adopted, or 0.
    pub valve_effect_count: u64,
    /// A release that started after the last adoption. Every adopted one has a lower sequence number.
    pub later_release: Option<Sequence>,
}

/// A [`DiscreteMemory`] as an earlier version of the checkpoint holds it.
#[derive(Deserialize)]
pub(crate) struct EarlierDiscreteMemory<Device>(
    u64,
    Discretes,
    Option<Discretes>,
    VecDeque<Execution>,
    BTreeMap<Process, Device>,
);

/// The fields `executed_through`, `evicted_through` and `boots`.
pub(crate) type DeviceMemoryV1 = (Sequence, Sequence, Boots);
/// The fields up to `boots`. Version 3 has the same.
pub(crate) type DeviceMemoryV2 = (Sequence, Sequence, Option<Mark>, bool, Boots);

impl<Device> EarlierDiscreteMemory<Device> {
    fn convert_devices(self, convert_device: impl Fn(Device) -> DeviceMemoryV2) -> DiscreteMemory {
        let Self(revision, effects, effects_before, executions, devices) = self;
        let devices = devices.into_iter().map(|(actuator, device)| {
            let (executed_through, evicted_through, mark, is_mark_unproven, boots) = convert_device(device);
            (
                actuator,
                DeviceMemory { executed_through, evicted_through, mark, is_mark_unproven, boots, ..<_>::default() },
            )
        });
        DiscreteMemory { revision, effects, effects_before, executions, devices: devices.collect() }
    }
}

impl From<EarlierDiscreteMemory<DeviceMemoryV1>> for DiscreteMemory {
    fn from(memory: EarlierDiscreteMemory<DeviceMemoryV1>) -> Self {
        memory.convert_devices(|(executed_through, evicted_through, boots)| {
            // The mark of a command that is older than the chains has no digest.
            let mark =
                Some(Mark { sequence: executed_through, digest: Digest::GENESIS }).filter(|mark| mark.sequence.0 > 0);
            (executed_through, evicted_through, mark, false, boots)
        })
    }
}

impl From<EarlierDiscreteMemory<DeviceMemoryV2>> for DiscreteMemory {
    fn from(memory: EarlierDiscreteMemory<DeviceMemoryV2>) -> Self {
        memory.convert_devices(|device| device)
    }
}

/// The volatile state of one device.
#[derive(Clone, Copy, Debug, Hash)]
struct Connection {
    fencing_token: u64,
    last_request: RequestId,
    sequence: Sequence,
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct DiscreteDevices {
    pub memory: DiscreteMemory,
    first_token: u64,
    first_request_ns: Option<i64>,
    connections: BTreeMap<Process, Connection>,
}

impl DiscreteDevices {
    /// `first_token` must be drawn at random if the devices have run before.
    pub fn new(memory: DiscreteMemory, first_token: u64) -> Self {
        Self { memory, first_token, first_request_ns: None, connections: BTreeMap::new() }
    }

    pub fn has_unconfirmed_effect(&self) -> bool {
        self.memory.effects_before.is_some()
    }

    /// Returns the reply, and an event if an effect starts. `now_ns` is on the clock of the request's deadline.
    /// Without `is_physics_ready`, nothing starts.
    pub fn handle_request(
        &mut self,
        actuator: Process,
        request: &DiscreteRequest,
        now_ns: i64,
        is_physics_ready: bool,
    ) -> (DiscreteReply, Option<Event>) {
        let DiscreteRequest { id, sequence, .. } = *request;
        let first_request_ns = *self.first_request_ns.get_or_insert(now_ns);
        let connection = self.connections.get(&actuator);
        let mut fencing_token = connection.map_or(self.first_token, |connection| connection.fencing_token);
        let (is_fencing, command_boot) = match request.operation {
            DiscreteOperation::Query { command_boot, actuated_through, fencing_token: seen_token } => {
                if seen_token == fencing_token {
                    self.memory.register_boot(actuator, id.boot, actuated_through);
                }
                let is_repeated = |last: RequestId| last.boot == id.boot && last.number >= id.number;
                (!connection.is_some_and(|connection| is_repeated(connection.last_request)), command_boot)
            }
            DiscreteOperation::Execute(ref actuation) => (actuation.fencing_token == fencing_token, id.boot),
            DiscreteOperation::Mark(closure) => {
                self.memory.note_contact(actuator, id.boot);
                let closure =
                    closure.filter(|closure| closure.fencing_token == fencing_token && now_ns < closure.deadline_ns);
                if let Some(Closure { mark, deadline_ns, .. }) = closure {
                    self.memory.raise_mark(actuator, mark);
                    if deadline_ns >= first_request_ns + MAX_CLOSURE_LIFETIME_NS {
                        self.memory.prove_mark(actuator, mark);
                    }
                }
                (false, id.boot)
            }
        };
        if is_fencing {
            fencing_token = fencing_token.wrapping_add(1);
            self.connections.insert(actuator, Connection { fencing_token, last_request: id, sequence });
        }
        // P3: external physics sees levels, so a cut and a restart that were both unconfirmed would cancel unseen.
        let may_start = is_fencing && is_physics_ready && !self.has_unconfirmed_effect();
        let event = match &request.operation {
            DiscreteOperation::Execute(actuation) if may_start => {
                self.memory.start_effect(actuator, sequence, actuation, now_ns)
            }
            _ => None,
        };
        let is_query = matches!(request.operation, DiscreteOperation::Query { .. });
        let status = match self.memory.get_status(actuator, sequence, command_boot) {
            _ if is_query && !self.memory.has_boot(actuator, id.boot) => ExecutionStatus::InProgress,
            status => status,
        };
        (self.memory.create_reply(actuator, id, status, fencing_token), event)
    }

    /// Ends the unconfirmed effect. Returns the reply for its actuator, if that is waiting, and an event if it failed.
    pub fn confirm_effect(&mut self, has_failed: bool) -> (Option<(Process, DiscreteReply)>, Option<Event>) {
        let memory = &mut self.memory;
        let Some((effects_before, execution)) = memory.effects_before.take().zip(memory.executions.back_mut()) else {
            return (None, None);
        };
        let sequence = execution.sequence;
        if has_failed {
            execution.result = execution.get_actuator().map_or(ExecutionResult::FailedV2, ExecutionResult::Failed);
            memory.effects = Discretes { effect_count: memory.effects.effect_count, ..effects_before };
        }
        memory.revision += 1;
        let waiting = self.connections.iter().find(|(_, connection)| connection.sequence == sequence);
        let reply = waiting.map(|(&actuator, &Connection { fencing_token, last_request: id, .. })| {
            let status = memory.get_status(actuator, sequence, id.boot);
            (actuator, memory.create_reply(actuator, id, status, fencing_token))
        });
        (reply, has_failed.then_some(Event::EffectFailed { sequence }))
    }
}

impl DiscreteMemory {
    /// Ends the unconfirmed effect without an outcome: its status is `Unknown` from now on. `effect_count` excludes it, since
    /// [`Self::adopt_effects`] takes each number that the physics has received for an effect.
    pub fn forget_effect(&mut self) {
        let Some(&last) = self.effects_before.and(self.executions.back()) else { return };
        self.withdraw_effect();
        let owner = self.devices.iter().find(|(_, device)| device.executed_through == last.sequence);
        self.executions
            .extend(owner.map(|(&actuator, _)| Execution { result: ExecutionResult::Unknown(actuator), ..last }));
    }

    /// Removes the unconfirmed execution, whose effect the physics may have counted.
    pub fn remove_effect(&mut self) {
        let effect_count = self.effects.effect_count;
        self.withdraw_effect();
        self.effects.effect_count = effect_count;
    }

    /// Moves the unconfirmed execution to `frame`, in which its effect starts.
    pub fn postpone_effect(&mut self, frame: Frame) {
        if let Some(execution) = self.effects_before.and(self.executions.back_mut()) {
            execution.delay_frames = frame.count_since(execution.bound_frame) as u8;
        }
    }

    /// Called when this copy may precede [`Self::postpone_effect`].
    pub fn forget_effect_frame(&mut self) {
        if let Some(execution) = self.effects_before.and(self.executions.back_mut())
            && let ExecutionResult::Succeeded(actuator) = execution.result
        {
            execution.result = ExecutionResult::SucceededInUnknownFrame(actuator);
        }
    }

    /// Returns whether `other`, a copy from which this one may not descend, has a confirmed effect that this one lacks.
    pub fn lacks_effects(&self, other: &Self, other_adopted: AdoptedEffects) -> bool {
        self.iter_missing(other).any(|execution| !execution.is_unknown())
            || other.count_releases(other_adopted, self).0 > self.get_confirmed_effects().release_count
    }

    /// Returns this copy's total with the releases that `other` lists, and what is left of `adopted`: its `release_count` and
    /// its `later_release`.
    fn count_releases(&self, adopted: AdoptedEffects, other: &Self) -> (u64, u64, Option<Sequence>) {
        let is_release = |execution: &&Execution| execution.get_successful_actuator() == Some(Process::CARGO);
        let (mut total_count, mut adopted_count) = (self.get_confirmed_effects().release_count, adopted.release_count);
        for release in self.iter_missing(other).filter(is_release) {
            // P2: a missing release may be an adopted one.
            if adopted_count > 0 && adopted.later_release.is_none_or(|later| release.sequence < later) {
                adopted_count -= 1;
            } else {
                total_count += 1;
            }
        }
        (total_count, adopted_count, adopted.later_release)
    }

    /// Adds the confirmed effects of `other`. This copy must have no unconfirmed one.
    pub fn merge_effects(&mut self, adopted: &mut AdoptedEffects, other: &Self, other_adopted: AdoptedEffects) {
        let find_last_valve_sequence = |memory: &Self| {
            let is_valve = |execution: &&Execution| {
                execution.get_successful_actuator().is_some_and(|actuator| actuator != Process::CARGO)
            };
            memory.iter_confirmed().filter(is_valve).map(|execution| execution.sequence).max()
        };
        let is_valve_older = find_last_valve_sequence(self) < find_last_valve_sequence(other)
            && adopted.valve_effect_count < other.get_confirmed_effects().effect_count;
        // Either copy may have evicted some of the releases that the other lacks.
        let (release_count, adopted_count, later_release) =
            self.count_releases(*adopted, other).max(other.count_releases(other_adopted, self));
        (adopted.release_count, adopted.later_release) = (adopted_count, later_release);
        self.effects = Discretes {
            effect_count: self.effects.effect_count.max(other.get_confirmed_effects().effect_count),
            release_count,
            is_fuel_cut: if is_valve_older { other.get_confirmed_effects() } else { self.effects }.is_fuel_cut,
        };
        let missing: Vec<_> = self.iter_missing(other).copied().collect();
        self.executions.retain(|own| missing.iter().all(|execution| execution.sequence != own.sequence));
        self.executions.extend(missing);
        self.executions.make_contiguous().sort_by_key(|execution| execution.sequence);
        for (&actuator, other_device) in &other.devices {
            let device = self.get_or_create_device(actuator);
            device.executed_through = device.executed_through.max(other_device.executed_through);
            device.evicted_through = device.evicted_through.max(other_device.evicted_through);
            device.restarts.clear();
        }
        while self.executions.len() > MAX_EXECUTION_COUNT {
            self.evict_execution();
        }
        self.revision += 1;
    }

    /// Adds the effects of `applied`, the physics' levels, that started after this copy was stored. Returns whether this
    /// copy has changed. Their commands stay `Unknown`. `has_last_failed` says that the physics has failed its latest effect.
    pub fn adopt_effects(&mut self, adopted: &mut AdoptedEffects, applied: Discretes, has_last_failed: bool) -> bool {
        let revision = self.revision;
        if applied != self.effects {
            self.forget_effect();
        }
        if self.effects_before.is_some() {
            return false;
        }
        let release_count = applied.release_count.saturating_sub(self.effects.release_count);
        let lost_count = applied.effect_count.saturating_sub(self.effects.effect_count + u64::from(has_last_failed));
        self.effects.effect_count = self.effects.effect_count.max(applied.effect_count);
        if release_count > 0 {
            self.effects.release_count = applied.release_count;
            (adopted.release_count, adopted.later_release) = (adopted.release_count + release_count, None);
        }
        if lost_count > release_count {
            (self.effects.is_fuel_cut, adopted.valve_effect_count) = (applied.is_fuel_cut, applied.effect_count);
        }
        self.revision += u64::from(lost_count > 0 || release_count > 0);
        self.revision != revision
    }

    fn iter_confirmed(&self) -> impl Iterator<Item = &Execution> {
        self.executions.iter().rev().skip(self.effects_before.is_some().into())
    }

    /// Yields the confirmed executions of `other` whose outcome this copy neither has nor can have evicted.
    fn iter_missing<'a>(&self, other: &'a Self) -> impl Iterator<Item = &'a Execution> {
        other.iter_confirmed().filter(|execution| {
            let get_evicted_through = |actuator| self.devices.get(&actuator).map(|device| device.evicted_through);
            execution.get_actuator().is_some_and(|actuator| Some(execution.sequence) > get_evicted_through(actuator))
                && self.iter_confirmed().all(|own| own.sequence != execution.sequence || own.is_unknown())
        })
    }

    /// Returns the event for the unconfirmed effect, if that is an earlier boot's.
    pub fn describe_inherited_effect(&self) -> Option<Event> {
        let &Execution { sequence, bound_frame, delay_frames, .. } = self.effects_before.and(self.executions.back())?;
        Some(Event::EffectInherited { sequence, frame: bound_frame + delay_frames.into(), bound_frame })
    }

    /// Called when this copy may lack an execution by any boot so far, so that its absence proves nothing.
    pub fn forget_boots(&mut self) {
        self.devices.values_mut().for_each(|device| (device.boots, device.known_above) = <_>::default());
        self.distrust_marks();
    }

    /// Lists the boots of `actuators` again that both `earlier` and `witness` list, as far as there is room.
    pub fn restore_boots(&mut self, earlier: &Self, witness: &Self, actuators: ProcessSet) {
        for (&actuator, device) in earlier.devices.iter().filter(|&(&actuator, _)| actuators.has_any(actuator)) {
            for &(boot, known_above) in device.boots.iter().rev() {
                let is_missing = witness.has_boot(actuator, boot) && !self.has_boot(actuator, boot);
                let boots = &mut self.get_or_create_device(actuator).boots;
                if is_missing && boots.len() < MAX_BOOT_COUNT {
                    boots.push_front((boot, known_above));
                    self.revision += 1;
                }
            }
        }
    }

    /// Returns the actuators that have a boot which `earlier` doesn't list.
    pub fn find_actuators_with_new_boots(&self, earlier: &Self) -> ProcessSet {
        let has_new_boot = |&(&actuator, device): &(&Process, &DeviceMemory)| {
            device.boots.iter().any(|&(boot, _)| !earlier.has_boot(actuator, boot))
        };
        self.devices.iter().filter(has_new_boot).map(|(&actuator, _)| actuator).collect()
    }

    /// Called when this copy may be from a backup, so that each mark is only a lower bound.
    pub fn distrust_marks(&mut self) {
        self.devices.values_mut().for_each(|device| device.is_mark_unproven = true);
        self.revision += 1;
    }

    /// Returns this memory in a world that has moved on to `effects`. An unconfirmed execution counts as confirmed.
    pub fn replace_effects(self, effects: Discretes) -> Self {
        Self { effects, effects_before: None, ..self }
    }

    pub fn get_unconfirmed_sequence(&self) -> Option<Sequence> {
        Some(self.effects_before.and(self.executions.back())?.sequence)
    }

    pub fn get_confirmed_effects(&self) -> Discretes {
        self.effects_before.unwrap_or(self.effects)
    }

    /// Removes the unconfirmed execution, which the physics never got and so must not count. Its sequence number stays
    /// used, so it never starts again.
    pub fn withdraw_effect(&mut self) {
        if let Some(effects_before) = self.effects_before.take() {
            self.effects = effects_before;
            self.executions.pop_back();
            self.revision += 1;
        }
    }

    pub fn get_mark(&self, actuator: Process) -> Option<Mark> {
        self.devices.get(&actuator)?.mark
    }

    fn create_reply(
        &self,
        actuator: Process,
        id: RequestId,
        status: ExecutionStatus,
        fencing_token: u64,
    ) -> DiscreteReply {
        let is_mark_unproven = self.devices.get(&actuator).is_some_and(|device| device.is_mark_unproven);
        DiscreteReply { id, status, fencing_token, mark: self.get_mark(actuator), is_mark_unproven }
    }

    /// A new device can't be told from one that has lost its memory.
    fn get_or_create_device(&mut self, actuator: Process) -> &mut DeviceMemory {
        self.devices.entry(actuator).or_insert_with(|| DeviceMemory { is_mark_unproven: true, ..<_>::default() })
    }

    /// The closure of `mark` was sent after the devices' start, so every higher record was signed after it too.
    fn prove_mark(&mut self, actuator: Process, mark: Mark) {
        if let Some(device) = self.devices.get_mut(&actuator).filter(|device| device.mark == Some(mark)) {
            self.revision += u64::from(std::mem::take(&mut device.is_mark_unproven) || device.known_above.is_none());
            device.known_above.get_or_insert(mark.sequence);
        }
    }

    /// It changes no answer until a boot is evicted, so it needs no write of its own.
    fn note_contact(&mut self, actuator: Process, boot: [u8; 8]) {
        self.devices.entry(actuator).and_modify(|device| device.contacted_boot = Some(boot));
    }

    fn raise_mark(&mut self, actuator: Process, mark: Mark) {
        if Some(mark) > self.get_mark(actuator) {
            self.get_or_create_device(actuator).mark = Some(mark);
            self.revision += 1;
        }
    }

    fn has_boot(&self, actuator: Process, boot: [u8; 8]) -> bool {
        self.devices.get(&actuator).is_some_and(|device| device.boots.iter().any(|&(known, _)| known == boot))
    }

    fn register_boot(&mut self, actuator: Process, boot: [u8; 8], actuated_through: Sequence) {
        if !self.has_boot(actuator, boot) {
            let device = self.get_or_create_device(actuator);
            if device.boots.len() == MAX_BOOT_COUNT {
                device.evict_boot();
            }
            device.boots.push_back((boot, actuated_through));
            if device.restarts.back().is_none_or(|restart| restart.first_after.is_some()) {
                if device.restarts.len() == MAX_RESTART_COUNT {
                    device.restarts.pop_front();
                }
                device.restarts.push_back(ActuatorRestart { last_before: device.executed_through, first_after: None });
            }
            self.revision += 1;
        }
    }

    fn start_effect(
        &mut self,
        actuator: Process,
        sequence: Sequence,
        actuation: &DiscreteActuation,
        now_ns: i64,
    ) -> Option<Event> {
        let action =
            actuation.action.parse().ok().filter(|action: &CommandAction| action.get_actuator() == actuator)?;
        let id: CommandId = actuation.command_id.parse().ok()?;
        let bound_frame = actuation.bound_frame;
        let frame = actuation.find_execution_frame(now_ns)?.max(bound_frame);
        let device = self.devices.get_mut(&actuator).filter(|device| sequence > device.executed_through)?;
        device.executed_through = sequence;
        device.restarts.iter_mut().for_each(|restart| _ = restart.first_after.get_or_insert(sequence));
        self.raise_mark(actuator, Mark { sequence, digest: actuation.digest });
        if self.executions.len() == MAX_EXECUTION_COUNT {
            self.evict_execution();
        }
        let delay_frames = frame.count_since(bound_frame) as u8;
        self.executions.push_back(Execution {
            sequence,
            bound_frame,
            delay_frames,
            result: ExecutionResult::Succeeded(actuator),
        });
        self.effects_before = Some(self.effects);
        self.effects.apply_action(action);
        self.revision += 1;
        Some(Event::Effect { id, action, sequence, frame, bound_frame })
    }

    /// P2: removes the oldest execution that its device can spare. Only that device then can't deny an earlier command.
    fn evict_execution(&mut self) {
        let is_spare = |actuator: Process| {
            let own = self.executions.iter().filter(|execution| execution.get_actuator() == Some(actuator));
            own.count() > MIN_DEVICE_EXECUTION_COUNT
        };
        let restarts = self.devices.values().flat_map(|device| &device.restarts);
        let kept: Vec<_> = restarts.map(|restart| restart.last_before).collect();
        let index = (self.executions.iter())
            .position(|execution| execution.get_actuator().is_none_or(is_spare) && !kept.contains(&execution.sequence));
        let Some(evicted) = self.executions.remove(index.unwrap_or(0)) else { return };
        for (&actuator, device) in &mut self.devices {
            if evicted.get_actuator().is_none_or(|owner| owner == actuator) {
                device.evicted_through = device.evicted_through.max(evicted.sequence.min(device.executed_through));
            }
        }
    }

    pub fn get_status(&self, actuator: Process, sequence: Sequence, command_boot: [u8; 8]) -> ExecutionStatus {
        let is_complete = |device: &DeviceMemory| device.is_complete(sequence, command_boot);
        match self.executions.iter().rev().enumerate().find(|(_, execution)| execution.sequence == sequence) {
            Some((index, _)) if index == 0 && self.effects_before.is_some() => ExecutionStatus::InProgress,
            Some((_, execution)) if execution.is_unknown() => ExecutionStatus::Unknown,
            Some((_, execution)) if execution.has_failed() => ExecutionStatus::Failed,
            Some((_, &Execution { bound_frame, result: ExecutionResult::SucceededInUnknownFrame(_), .. })) => {
                ExecutionStatus::Executed { bound_frame, executed_frame: UNKNOWN_EXECUTED_FRAME }
            }
            Some((_, &Execution { bound_frame, delay_frames, .. })) => {
                ExecutionStatus::Executed { bound_frame, executed_frame: bound_frame + delay_frames.into() }
            }
            None if self.devices.get(&actuator).is_some_and(is_complete) => ExecutionStatus::NotExecuted,
            None => ExecutionStatus::Unknown,
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// Every list is full, and every number has its longest encoding.
    pub fn create_largest_devices() -> DiscreteMemory {
        let (sequence, effects) =
            (Sequence(u64::MAX), Discretes { effect_count: u64::MAX, release_count: u64::MAX, is_fuel_cut: true });
        let result = ExecutionResult::Succeeded(Process::FUEL);
        let device = DeviceMemory {
            executed_through: sequence,
            evicted_through: sequence,
            mark: Some(Mark { sequence, digest: Digest::GENESIS }),
            is_mark_unproven: true,
            boots: [([0; 8], sequence); MAX_BOOT_COUNT].into(),
            known_above: Some(sequence),
            contacted_boot: Some([0; 8]),
            restarts: [ActuatorRestart { last_before: sequence, first_after: Some(sequence) }; MAX_RESTART_COUNT]
                .into(),
        };
        // Frame time is an `i64` of nanoseconds.
        let bound_frame = Frame::from_time_ns(i64::MAX);
        DiscreteMemory {
            revision: u64::MAX,
            effects,
            effects_before: Some(effects),
            executions: [Execution { sequence, bound_frame, delay_frames: u8::MAX, result }; MAX_EXECUTION_COUNT]
                .into(),
            devices: [Process::CARGO, Process::ENGINE, Process::FUEL].map(|actuator| (actuator, device.clone())).into(),
        }
    }
}
