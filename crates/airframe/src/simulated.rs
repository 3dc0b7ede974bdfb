//! The devices and the airframe under virtual time.
//!
//! P1 is tested by comparing a run's outputs, bit for bit, with those of a fault-free run, so a sample must not
//! depend on when a message arrived. Only actuations therefore advance the model, by frame number. A sensor that
//! asks for a later frame (outputs have stopped, or its clock is ahead) extrapolates a private copy.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};

use gerrow_law::driver::{DiscreteReply, DiscreteRequest, SAFE_STATE_MISSED_FRAMES, SurfacesActuation};
use gerrow_law::surface::{Surface, SurfaceChange};
use gerrow_law::{LawDescription, Values};
use gerrow_record::{CommandAction, EpochCause, Event, Frame, Process};

use crate::discrete::{DiscreteDevices, DiscreteMemory};
use crate::link::check_arrival;
use crate::model::Model;
use crate::noise::NoiseStream;
use crate::signals::{Controls, Discretes, FieldMapping, Quantities, UnknownField};

/// Bounds the cost of a clock that jumps by hours. The frames beyond it are skipped.
const MAX_STEP_COUNT: u64 = 3_000;

/// The model at the boundary of `frame`.
#[derive(Clone, Copy, Debug)]
struct Snapshot {
    frame: Frame,
    model: Model,
}

#[derive(Clone, Debug)]
struct Inputs {
    origin: Frame,
    safe_controls: Controls,
    /// The surface's last output, with its frame.
    output: Option<(Frame, Controls)>,
    /// Each entry holds from its frame on. Never empty.
    discretes: VecDeque<(Frame, Discretes)>,
}

impl Inputs {
    fn advance_snapshot(&self, snapshot: &mut Snapshot, target: Frame) {
        for frame in (snapshot.frame.0..target.0).take(MAX_STEP_COUNT as usize) {
            let discretes = self.discretes.iter().rfind(|(start, _)| start.0 <= frame).unwrap_or(&self.discretes[0]);
            let output = self.output.as_ref().filter(|(last, _)| frame <= last.0 + SAFE_STATE_MISSED_FRAMES);
            let controls = output.map_or(&self.safe_controls, |(_, controls)| controls);
            snapshot.model.advance_frame(frame - self.origin.0, controls, discretes.1);
        }
        snapshot.frame = snapshot.frame.max(target);
    }
}

/// One aircraft's devices, physics and sensor noise, as a pure function of the seed and the actuations by frame.
#[derive(Clone, Debug)]
pub struct SimulatedAirframe {
    mapping: FieldMapping,
    devices: DiscreteDevices,
    /// `None` while it is down.
    surface: Option<Surface>,
    inputs: Inputs,
    committed: Snapshot,
    sensors: [(NoiseStream, Option<Snapshot>); 3],
    events: Vec<(Process, Event)>,
}

impl SimulatedAirframe {
    /// The aircraft is held at the law's initial setpoints until `origin`, from which noise and turbulence count.
    /// Its surface is down.
    pub fn new(law: &LawDescription, seed: u64, aircraft: u32, origin: Frame) -> Result<Self, UnknownField> {
        let mapping = FieldMapping::new(law)?;
        let safe_controls = mapping.convert_output(&law.safe_output);
        let model = Model::new(NoiseStream::for_turbulence(seed, aircraft), &law.initial_setpoints);
        Ok(Self {
            mapping,
            devices: DiscreteDevices::new(DiscreteMemory::default(), 0),
            surface: None,
            inputs: Inputs { origin, safe_controls, output: None, discretes: [(origin, Discretes::default())].into() },
            committed: Snapshot { frame: origin, model },
            sensors: [0, 1, 2].map(|sensor_index| (NoiseStream::for_sensor(seed, aircraft, sensor_index), None)),
            events: Vec::new(),
        })
    }

    /// Removes the events of the calls so far, each with its author.
    pub fn take_events(&mut self) -> impl Iterator<Item = (Process, Event)> {
        self.events.drain(..)
    }

    pub fn get_surface(&self) -> Option<&Surface> {
        self.surface.as_ref()
    }

    /// Stops the surface, and starts `surface` in its place.
    pub fn replace_surface(&mut self, surface: Option<Surface>) {
        (self.surface, self.inputs.output) = (surface, None);
        self.discard_extrapolations();
        self.call_surface(|_| ());
    }

    /// Returns the result of `call`, unless the surface is down, and records the changes.
    pub fn call_surface<T>(&mut self, call: impl FnOnce(&mut Surface) -> T) -> Option<T> {
        let surface = self.surface.as_mut()?;
        let result = call(surface);
        for change in surface.take_changes() {
            // The physics follow a timeout by the frame numbers alone, whenever the surface notices it.
            if matches!(change, SurfaceChange::EpochBegan { cause, .. } if cause != EpochCause::Timeout) {
                self.inputs.output = None;
            }
            self.events.extend(Event::describe_change(change).map(|event| (Process::AIRFRAME, event)));
        }
        Some(result)
    }

    /// Returns whether the device of `lane` accepts the actuation. `arrival_ns` is on the clock of its deadline.
    pub fn check_arrival(&mut self, lane: usize, actuation: &SurfacesActuation, arrival_ns: i64) -> bool {
        let (is_accepted, event) = check_arrival(&actuation.summary, actuation.deadline_ns, arrival_ns);
        self.events.push((Process::DEVICES[lane], event));
        is_accepted
    }

    /// Passes the surface an actuation that the device of `lane` has accepted. Returns whether it moves.
    pub fn handle_actuation(&mut self, lane: usize, actuation: &SurfacesActuation) -> bool {
        let SurfacesActuation { fencing_token, ref summary, ref output, .. } = *actuation;
        let has_moved =
            self.call_surface(|surface| surface.handle_actuation(lane, fencing_token, summary)) == Some(true);
        if has_moved {
            self.apply_output(summary.frame, output);
        }
        has_moved
    }

    /// Passes a request to the device of `actuator`. `arrival_ns` is on the clock of its deadline. An effect that
    /// starts stays in progress until [`Self::confirm_effect`].
    pub fn handle_request(&mut self, actuator: Process, request: &DiscreteRequest, arrival_ns: i64) -> DiscreteReply {
        let (reply, event) = self.devices.handle_request(actuator, request, arrival_ns, true);
        if let Some(Event::Effect { frame, .. }) = event {
            self.change_discretes(frame, self.devices.memory.effects);
        }
        self.record_event(event);
        reply
    }

    /// Ends the effect that is in progress, if any. Returns the reply and its actuator, if that still waits for it.
    pub fn confirm_effect(&mut self, has_failed: bool) -> Option<(Process, DiscreteReply)> {
        let (reply, failure) = self.devices.confirm_effect(has_failed);
        if failure.is_some() {
            self.change_discretes(Frame(0), self.devices.memory.effects);
        }
        self.record_event(failure);
        reply
    }

    /// Moves the surface with no device in between, for a flight of a law alone.
    pub fn apply_output(&mut self, frame: Frame, output: &Values) {
        self.inputs.advance_snapshot(&mut self.committed, frame);
        self.inputs.output = Some((frame, self.mapping.convert_output(output)));
        self.inputs.advance_snapshot(&mut self.committed, frame + 1);
        self.discard_extrapolations();
    }

    /// Like [`Self::apply_output`], for a non-repeatable action.
    pub fn apply_action(&mut self, frame: Frame, action: CommandAction) {
        let (_, mut discretes) = self.inputs.discretes.back().copied().unwrap_or_default();
        discretes.apply_action(action);
        self.change_discretes(frame, discretes);
    }

    /// Returns the sample of `sensor:sensor_index` (0 to 2) for `frame`.
    pub fn read_sample(&mut self, frame: Frame, sensor_index: usize) -> Values {
        let (stream, extrapolation) = &mut self.sensors[sensor_index];
        let mut snapshot = extrapolation.filter(|snapshot| snapshot.frame <= frame).unwrap_or(self.committed);
        self.inputs.advance_snapshot(&mut snapshot, frame);
        *extrapolation = Some(snapshot);
        let noise = stream.get_noise(frame.0.wrapping_sub(self.inputs.origin.0));
        self.mapping.measure_quantities(&snapshot.model.get_quantities(), noise)
    }

    /// Returns the true values after the last output.
    pub fn get_quantities(&self) -> Quantities {
        self.committed.model.get_quantities()
    }

    /// The change acts from the frame after `frame`, so that its order relative to that frame's output doesn't matter.
    fn change_discretes(&mut self, frame: Frame, discretes: Discretes) {
        let (last_start, _) = self.inputs.discretes.back().copied().unwrap_or_default();
        self.inputs.discretes.push_back((last_start.max(frame + 1), discretes));
        self.discard_extrapolations();
    }

    fn discard_extrapolations(&mut self) {
        self.sensors.iter_mut().for_each(|(_, extrapolation)| *extrapolation = None);
    }

    fn record_event(&mut self, event: Option<Event>) {
        self.events.extend(event.map(|event| (Process::AIRFRAME, event)));
    }
}

/// Covers the devices and the surface, by which a model checker recognizes a state. The physics follows from them.
impl Hash for SimulatedAirframe {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.devices, &self.surface).hash(hasher);
    }
}
