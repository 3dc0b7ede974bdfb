//! A synthetic flight of one aircraft, on a host whose clock equals frame time.

use std::ops::Range;

use gerrow_checker::{AircraftChecker, Promise, Report};
use gerrow_law::{SettingWords, Values, create_reference_law};
use gerrow_record::*;

/// The frames of the flight. The window covers all of them.
pub const FRAMES: Range<u64> = 1000..2000;
/// The frame to which the setpoint command `climb` is bound.
pub const CLIMB_FRAME: u64 = 1100;
/// The frame to which the non-repeatable command `drop` is bound.
pub const DROP_FRAME: u64 = 1500;
pub const CHECKPOINT_FRAME: u64 = 1800;

/// How a flight differs from a perfect one.
#[derive(Default)]
pub struct Plan {
    pub topology: Topology,
    pub missed: Range<u64>,
    /// Whether the record after `missed` resets the law.
    pub reset: bool,
    /// The frames whose records leave out `sensor:2`.
    pub omitted: Range<u64>,
    /// The frame whose record is no other's parent.
    pub childless: Option<u64>,
    /// The frame of the parent of the record after `missed`, if that is not the last one; 0 for the genesis.
    pub base: Option<u64>,
    /// Whether the record has format version 2, without the surface's moves and epochs.
    pub is_version_2: bool,
}

pub struct Flight {
    pub manifest: Manifest,
    pub events: Vec<TimedEvent>,
}

pub fn get_time_ns(frame: u64, offset_us: i64) -> i64 {
    frame as i64 * FRAME_NS + offset_us * 1000
}

pub fn create_id(text: &str) -> CommandId {
    text.parse().unwrap()
}

pub fn create_digest(frame: u64) -> Digest {
    Digest(u128::from(frame).to_le_bytes())
}

pub fn create_release(id: &str) -> CommandSpec {
    CommandSpec { id: create_id(id), action: reference::RELEASE_CARGO, value: <_>::default() }
}

impl Flight {
    pub fn new() -> Self {
        Self::with_missed(0..0, false)
    }

    /// Misses `missed`. With `reset`, the next record resets the law.
    pub fn with_missed(missed: Range<u64>, reset: bool) -> Self {
        Self::from_plan(Plan { missed, reset, ..<_>::default() })
    }

    pub fn from_plan(Plan { topology, missed, reset, omitted, childless, base, is_version_2 }: Plan) -> Self {
        let law = create_reference_law();
        let description = law.get_description();
        let mut flight = Self { manifest: Manifest::new(FlightKind::Run, description.clone(), 1), events: Vec::new() };
        flight.manifest.surface_lanes = topology;
        for process in topology.iter_peers() {
            flight.add_event(process, 900, 0, Event::Started { pid: 1 });
            flight.add_event(process, 900, 1, Event::Clock { frame_time_ns: get_time_ns(900, 1) });
        }
        let window = Event::Window { first_frame: Frame(FRAMES.start), frame_count: FRAMES.end - FRAMES.start };
        flight.add_event(Process::RUNNER, 999, 0, window);
        let climb = CommandSpec { id: create_id("climb"), action: reference::SET_ALTITUDE, value: 4000.0.into() };
        let (mut output, mut setpoints) = (description.safe_output.clone(), description.initial_settings);
        let (mut state, mut parent) = (law.initialize_state(&output, &setpoints.into()).unwrap(), Digest::GENESIS);
        flight.add_epoch(900, 2, EpochCause::MemoryLost, 0, None);
        let (mut is_safe, mut base_setpoints) = (true, setpoints);
        for number in FRAMES {
            let (frame, digest) = (Frame(number), create_digest(number));
            if missed.contains(&number) {
                for &lane in topology.get_lanes() {
                    flight.add_event(lane, number + 1, 0, Event::Missed { frame, count: 1 });
                }
                if number == missed.start + 4 {
                    let entry = Event::SafeOutput { frame: frame + 1, entered: true };
                    flight.add_event(Process::AIRFRAME, number + 1, 1, entry);
                    flight.add_epoch(number + 1, 2, EpochCause::Timeout, missed.start - 1, Some(setpoints));
                    is_safe = true;
                }
                continue;
            }
            let samples = [0, 1, 2].map(|index| {
                let share = 0.3 + (number % 17 + index) as f32 * 1e-4;
                let fields = description.sensor_fields.iter();
                let values: Values = fields.map(|field| field.min as f32 + field.get_span() as f32 * share).collect();
                flight.add_event(
                    Process::SENSORS[index as usize],
                    number,
                    50,
                    Event::Sample { frame, values: values.clone() },
                );
                (index < 2 || !omitted.contains(&number)).then_some(values)
            });
            if let Some(base) = base.filter(|_| number == missed.end) {
                (parent, setpoints) = (create_digest(base), base_setpoints);
            }
            let parent_snapshot = (parent, state.clone(), setpoints);
            let command = (number == CLIMB_FRAME).then(|| climb.clone());
            let inputs = Inputs {
                lost_table_mask: 0,
                samples,
                command,
                reset: reset && number == missed.end || number == FRAMES.start,
                retained: None,
            };
            if inputs.reset {
                state = law.initialize_state(&description.safe_output, &setpoints.into()).unwrap();
            }
            inputs.command.iter().for_each(|spec| spec.apply_to(&mut setpoints));
            let step = law.compute_step(&state.clone(), &inputs.samples, &setpoints.into(), &mut state).unwrap();
            output = step.output;
            for channel in Process::CHANNELS {
                let vote = Event::Vote {
                    frame,
                    round: 0,
                    digest,
                    parent,
                    inputs: inputs.clone(),
                    output: output.clone(),
                    version: None,
                };
                flight.add_event(channel, number, 200, vote);
                if number == CHECKPOINT_FRAME {
                    let (output, state) = (output.clone(), state.clone());
                    flight.add_event(
                        channel,
                        number,
                        201,
                        Event::Checkpoint { frame, digest, output, setpoints, state },
                    );
                }
            }
            flight.add_event(Process::CONTROLLERS[0], number, 300, Event::Sent { frame, id: None });
            let (output, sensor_flags) = (output.clone(), step.sensor_flags);
            let applied = Event::Applied { frame, digest, parent, output, controller: 0, offset_us: 400, sensor_flags };
            for (&lane, device) in topology.get_lanes().iter().zip(Process::DEVICES) {
                flight.add_event(lane, number, 400, applied.clone());
                flight.add_event(device, number, 400, Event::OutputAccepted { frame, digest });
            }
            if std::mem::take(&mut is_safe) {
                flight.add_event(Process::AIRFRAME, number, 401, Event::SafeOutput { frame, entered: false });
            }
            flight.add_event(Process::AIRFRAME, number, 402, Event::SurfaceMoved { frame, digest, epoch: Epoch(1) });
            flight.add_event(Process::CONTROLLERS[0], number, 500, Event::Confirmed { frame, id: None });
            parent = digest;
            if base == Some(number) {
                base_setpoints = setpoints;
            }
            if childless == Some(number) {
                (parent, state, setpoints) = parent_snapshot;
            }
        }
        flight.add_command(&climb, 0, CLIMB_FRAME);
        flight.add_command(&create_release("drop"), 1, DROP_FRAME);
        if is_version_2 {
            flight.manifest.version = 2;
            flight.events.retain(|event| !matches!(event.event, Event::SurfaceMoved { .. } | Event::EpochBegan { .. }));
        }
        flight
    }

    /// Adds the start of an epoch on the record of frame `base`, or with 0 on the genesis.
    pub fn add_epoch(
        &mut self,
        frame: u64,
        offset_us: i64,
        cause: EpochCause,
        base: u64,
        setpoints: Option<SettingWords>,
    ) {
        let event =
            Event::EpochBegan { epoch: Epoch(1), cause, frame: Frame(base), digest: create_digest(base), setpoints };
        self.add_event(Process::AIRFRAME, frame, offset_us, event);
    }

    /// Turns the flight into one whose devices record nothing.
    pub fn use_own_drivers(&mut self) {
        self.manifest.has_user_drivers = true;
        for timed in &mut self.events {
            if let Event::Effect { id, action, frame, bound_frame, .. } = timed.event.clone() {
                (timed.process, timed.event) = (action.get_actuator(), Event::Executed { id, frame, bound_frame });
            }
        }
        self.events.retain(|event| event.process != Process::AIRFRAME && !Process::DEVICES.contains(&event.process));
    }

    /// Removes the surface's moves to the outputs of `frames`.
    pub fn remove_moves(&mut self, frames: Range<u64>) {
        self.events
            .retain(|event| !matches!(event.event, Event::SurfaceMoved { frame, .. } if frames.contains(&frame.0)));
    }

    pub fn add_event(&mut self, process: Process, frame: u64, offset_us: i64, event: Event) {
        self.events.push(TimedEvent { process, time_ns: get_time_ns(frame, offset_us), event });
    }

    /// Adds the whole life of a command that is bound to `number` and executes in it.
    pub fn add_command(&mut self, spec: &CommandSpec, position: u64, number: u64) {
        let (id, frame) = (spec.id.clone(), Frame(number));
        self.add_event(Process::CLIENT, number - 1, 0, Event::Submitted { spec: spec.clone(), position });
        let signed = Event::Signed { spec: spec.clone(), sequence: Sequence(number), expiry: frame + 100 };
        self.add_event(Process::GATEWAY, number - 1, 100, signed);
        for channel in Process::CHANNELS {
            self.add_event(channel, number, 210, Event::Bound { id: id.clone(), frame });
        }
        if spec.value.is_empty() {
            let effect = Event::Effect {
                id: id.clone(),
                action: spec.action,
                sequence: Sequence(number),
                frame,
                bound_frame: frame,
            };
            self.add_event(Process::AIRFRAME, number, 405, effect);
            self.add_event(Process::CONTROLLERS[0], number, 310, Event::Sent { frame, id: Some(id.clone()) });
            self.add_event(Process::CONTROLLERS[0], number, 600, Event::Confirmed { frame, id: Some(id.clone()) });
        } else {
            self.add_event(
                Process::SURFACES,
                number,
                410,
                Event::Executed { id: id.clone(), frame, bound_frame: frame },
            );
        }
        self.add_event(Process::CLIENT, number, 900, Event::Acknowledged { id, frame });
    }

    /// `kind` may name a mode, as in `kill:empty`.
    pub fn add_fault(&mut self, kind: &str, target: Process, frames: Range<u64>) {
        let (kind, mode) = kind.split_once(':').map_or((kind, None), |(kind, mode)| (kind, Some(mode.to_owned())));
        for (phase, frame) in [(FaultPhase::Start, frames.start), (FaultPhase::End, frames.end)] {
            let (kind, mode, peers) = (kind.to_owned(), mode.clone(), Vec::new());
            let fault = FaultEvent {
                kind,
                mode,
                target,
                phase,
                entry: 0,
                frame: Frame(frame),
                trigger_point: None,
                peers,
                one_way: false,
            };
            self.add_event(Process::RUNNER, frame, 10, Event::Fault(Box::new(fault)));
        }
    }

    /// Adds a stall of the host of `subject`, which is not that of the actuators.
    pub fn add_peer_stall(&mut self, subject: Process, frames: Range<u64>) {
        let duration_us = (frames.end - frames.start) * FRAME_NS as u64 / 1000;
        self.add_event(Process::PROBE, frames.end, 0, Event::PeerStall { subject, duration_us });
    }

    /// Removes the events that `processes` recorded in `frames`.
    pub fn remove_events(&mut self, processes: &[Process], frames: Range<u64>) {
        let times_ns = get_time_ns(frames.start, 0)..get_time_ns(frames.end, 0);
        self.events.retain(|event| !(processes.contains(&event.process) && times_ns.contains(&event.time_ns)));
    }

    /// As [`Self::remove_events`], and marks the gap as a reader does.
    pub fn add_gap(&mut self, processes: &[Process], frames: Range<u64>) {
        self.remove_events(processes, frames.clone());
        for &process in processes {
            for (frame, phase) in [(frames.start, FaultPhase::Start), (frames.end, FaultPhase::End)] {
                self.add_event(process, frame, 0, Event::Unrecorded { cause: GapCause::HostDown, phase });
            }
        }
    }

    /// Returns the event that `process` recorded at `offset_us` in `frame`.
    pub fn get_event(&mut self, process: Process, frame: u64, offset_us: i64) -> &mut TimedEvent {
        let key = (process, get_time_ns(frame, offset_us));
        self.events.iter_mut().find(|event| (event.process, event.time_ns) == key).unwrap()
    }

    pub fn sort_events(&self) -> Vec<TimedEvent> {
        let mut events = self.events.clone();
        events.sort_by_key(|event| event.time_ns);
        events
    }

    pub fn check_events(&self) -> Report {
        let mut checker = AircraftChecker::new(0, create_reference_law(), &self.manifest);
        self.sort_events().into_iter().for_each(|event| checker.observe_event(event));
        checker.finish_report()
    }

    #[track_caller]
    pub fn assert_clean(&self) -> Report {
        let report = self.check_events();
        assert_eq!(report.violations, []);
        report
    }

    #[track_caller]
    pub fn assert_violation(&self, promise: Promise, detail: &str) -> Report {
        let report = self.check_events();
        let has_match = report.violations.iter().any(|found| found.promise == promise && found.detail.contains(detail));
        assert!(
            has_match && !report.verdicts[&promise].held,
            "expected {promise} `{detail}` in {:#?}",
            report.violations
        );
        report
    }
}
