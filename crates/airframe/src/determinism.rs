//! A law's trace over a seeded flight, and the first difference between two traces.

use std::io::{Read, Write};
use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use gerrow_law::definition::ValueShape;
use gerrow_law::{FieldList, Law, LawError, Samples, SettingValues, TableContent, Values};
use gerrow_record::{CommandAction, Frame};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::{PhysicsSetup, StandaloneFlight};

const TRACE_VERSION: u32 = 2;

// The share of frames with a command and with a reset, and the share of samples that are absent.
const COMMAND_PROBABILITY: f64 = 0.002;
const RESET_PROBABILITY: f64 = 0.0002;
const ABSENCE_PROBABILITY: f64 = 0.02;

/// At most this many frames, evenly spread over the flight, are computed again, each this many times.
const MAX_KEPT_FRAMES: usize = 1024;
const REPLAY_PASS_COUNT: usize = 4;

const THREAD_COUNT: u64 = 4;
const CONCURRENT_FRAME_COUNT: usize = 500;
/// On one core, calls overlap only when a thread is preempted in one, which takes many time slices.
const CONCURRENT_DURATION: Duration = Duration::from_secs(2);

/// What a law computed in one frame.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TraceFrame {
    /// The error's text if the law failed.
    pub output: Result<Values, String>,
    pub state: Vec<u8>,
}

/// What a run tells the process that has started it, which outlives a crash of the law.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum TraceMessage {
    /// The flight's next frame, and the duration of its computation.
    Frame(TraceFrame, Duration),
    /// The run is about to compute this frame again.
    Replay(Frame),
    /// The run is about to fly on several threads.
    Threads,
    /// The run has ended, with the description of a failure if it found one.
    End(Option<String>),
    /// The frames for a new process to compute again.
    KeptFrames(Vec<(Frame, StepArguments, TraceFrame)>),
}

impl TraceMessage {
    /// Writes the format's version, the size of the encoded message, and the message.
    pub fn write_to(&self, writer: &mut impl Write) -> anyhow::Result<()> {
        let bytes = postcard::to_stdvec(self)?;
        writer.write_all([TRACE_VERSION, bytes.len() as u32].map(u32::to_le_bytes).as_flattened())?;
        Ok(writer.write_all(&bytes)?)
    }

    pub fn read_from(reader: &mut impl Read) -> anyhow::Result<Self> {
        let mut header = [[0; 4]; 2];
        reader.read_exact(header.as_flattened_mut())?;
        let [version, size] = header.map(u32::from_le_bytes);
        anyhow::ensure!(version == TRACE_VERSION, "the trace has version {version}; expected {TRACE_VERSION}");
        let mut bytes = Vec::new();
        reader.take(size.into()).read_to_end(&mut bytes)?;
        Ok(postcard::from_bytes(&bytes)?)
    }
}

impl TraceFrame {
    /// Names the first field that differs, with both values.
    pub fn describe_difference(&self, other: &Self, law: &dyn Law) -> Option<String> {
        if self.output != other.output {
            let (Ok(first), Ok(second)) = (&self.output, &other.output) else {
                return Some(format!("the result is {:?} and {:?}", self.output, other.output));
            };
            return Some(match law.get_description().output_fields.find_difference(first, second) {
                Some((field, first, second)) => format!("output.{} is {first} and {second}", field.name),
                None => format!("the output has {} and {} fields", first.len(), second.len()),
            });
        }
        (self.state != other.state).then(|| {
            let states = law.describe_state(&self.state).zip(law.describe_state(&other.state));
            states.and_then(|(first, second)| find_difference("state", &first, &second)).unwrap_or_else(|| {
                let offset = self.state.iter().zip(&other.state).take_while(|(first, second)| first == second).count();
                format!("the serialized state differs at byte {offset}; the order of a HashMap or HashSet can do this")
            })
        })
    }
}

fn find_difference(path: &str, first: &Value, second: &Value) -> Option<String> {
    match (first, second) {
        _ if first == second => None,
        (Value::Object(first), Value::Object(second)) => first.keys().chain(second.keys()).find_map(|key| {
            let [first, second] = [first, second].map(|fields| fields.get(key).unwrap_or(&Value::Null));
            find_difference(&format!("{path}.{key}"), first, second)
        }),
        (Value::Array(first), Value::Array(second)) if first.len() != second.len() => {
            Some(format!("{path} has {} and {} elements", first.len(), second.len()))
        }
        (Value::Array(first), Value::Array(second)) => (0..first.len())
            .find(|&index| first[index] != second[index])
            .and_then(|index| find_difference(&format!("{path}[{index}]"), &first[index], &second[index])),
        _ => Some(format!("{path} is {first} and {second}")),
    }
}

/// All that a pure law's result in one frame depends on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StepArguments {
    samples: Samples,
    setpoints: SettingValues,
    last_output: Values,
    /// `None` in the first frame and after a reset.
    state: Option<Vec<u8>>,
}

impl StepArguments {
    fn compute_frame(&self, law: &dyn Law) -> TraceFrame {
        let compute_step = || {
            let state = match &self.state {
                Some(state) => state,
                None => &law.initialize_state(&self.last_output, &self.setpoints)?,
            };
            let mut next_state = Vec::with_capacity(state.len());
            let step = law.compute_step(state, &self.samples, &self.setpoints, &mut next_state)?;
            Ok::<_, LawError>(TraceFrame { output: Ok(step.output), state: next_state })
        };
        compute_step().unwrap_or_else(|error| TraceFrame { output: Err(error.to_string()), state: Vec::new() })
    }
}

/// Flies a law on its physics, with random commands, absent samples and resets.
pub struct TraceRecorder<'a> {
    law: &'a dyn Law,
    airframe: StandaloneFlight,
    random: Xoshiro256PlusPlus,
    frame: Frame,
    setpoints: SettingValues,
    last_output: Values,
    /// `None` before the first frame and after a reset.
    state: Option<Vec<u8>>,
    repeats_frames: bool,
    /// The frames whose numbers are multiples of `kept_interval`.
    pub kept_frames: Vec<(Frame, StepArguments, TraceFrame)>,
    kept_interval: u64,
    /// The duration of the last frame's computation.
    pub step_duration: Duration,
}

impl<'a> TraceRecorder<'a> {
    /// With `repeats_frames`, each frame is computed twice, as for a repair vote. That exposes state which the law
    /// keeps outside its `State`, and which would be equal in two processes that make the same calls.
    pub fn new(law: &'a dyn Law, seed: u64, repeats_frames: bool) -> anyhow::Result<Self> {
        let description = law.get_description();
        Ok(Self {
            law,
            airframe: StandaloneFlight::new(PhysicsSetup::from_law(law), seed, 0)?,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            frame: Frame(0),
            setpoints: description.initial_settings.into(),
            last_output: description.safe_output.clone(),
            state: None,
            repeats_frames,
            kept_frames: Vec::new(),
            kept_interval: 1,
            step_duration: Duration::ZERO,
        })
    }

    pub fn record_frame(&mut self) -> TraceFrame {
        if self.random.random_bool(COMMAND_PROBABILITY) {
            self.execute_random_command();
        }
        if self.random.random_bool(RESET_PROBABILITY) {
            self.state = None;
        }
        let present_index = self.random.random_range(0..3);
        let samples = [0, 1, 2].map(|sensor_index| {
            let is_present = sensor_index == present_index || !self.random.random_bool(ABSENCE_PROBABILITY);
            is_present.then(|| self.airframe.read_sample(self.frame, sensor_index))
        });
        let (setpoints, last_output) = (self.setpoints.clone(), self.last_output.clone());
        let arguments = StepArguments { samples, setpoints, last_output, state: self.state.clone() };
        if self.repeats_frames {
            arguments.compute_frame(self.law);
        }
        let start = Instant::now();
        let result = arguments.compute_frame(self.law);
        self.step_duration = start.elapsed();

        if let Ok(output) = &result.output {
            self.airframe.apply_output(self.frame, output);
            (self.last_output, self.state) = (output.clone(), Some(result.state.clone()));
        }
        if self.frame.0.is_multiple_of(self.kept_interval) {
            self.kept_frames.push((self.frame, arguments, result.clone()));
        }
        if self.kept_frames.len() > MAX_KEPT_FRAMES {
            self.kept_interval *= 2;
            self.kept_frames.retain(|(frame, ..)| frame.0.is_multiple_of(self.kept_interval));
        }
        self.frame = self.frame + 1;
        result
    }

    /// Computes frames of the flight so far again, in random order, and describes one whose result differs. That exposes
    /// a latch or an extreme value outside the `State`, which a repetition of the latest frame leaves unchanged.
    /// `announce_frame` is called before each computation.
    pub fn find_replay_difference(
        &mut self,
        mut announce_frame: impl FnMut(Frame) -> anyhow::Result<()>,
    ) -> anyhow::Result<Option<String>> {
        for _ in 0..REPLAY_PASS_COUNT {
            self.kept_frames.shuffle(&mut self.random);
            for (frame, arguments, expected) in &self.kept_frames {
                announce_frame(*frame)?;
                if let Some(difference) = expected.describe_difference(&arguments.compute_frame(self.law), self.law) {
                    return Ok(Some(format!("frame {frame} differs when it follows another frame: {difference}")));
                }
            }
        }
        Ok(None)
    }

    /// Sets only what the gateway accepts: the law's envelope, and no conflict with the other settings.
    fn execute_random_command(&mut self) {
        let actions = Vec::from_iter(CommandAction::iter_all());
        let action = actions[self.random.random_range(0..actions.len())];
        let (law, definition) = (self.law.get_description(), action.get_definition());
        let (mut words, mut tables) = (self.setpoints.words, self.setpoints.tables.to_vec());
        let range = law.envelope.compute_range(definition, Some(words.find_setpoints(&law.definition)));
        let value = match (range, definition.shape) {
            (Some(range), _) if range.is_empty() => return,
            (Some(range), _) => self.random.random_range(range).into(),
            (None, ValueShape::Table { max_row_count }) => {
                let row_indexes = 0..self.random.random_range(0..=max_row_count);
                let table = TableContent::new(
                    row_indexes.flat_map(|_| definition.draw_row(|| self.random.random()).to_vec()).collect(),
                );
                tables.push(table.clone());
                table.get_digest().into()
            }
            (None, _) => definition.draw_row(|| self.random.random()),
        };
        let Some(index) = action.get_setpoint_index() else {
            return self.airframe.apply_action(self.frame, action, &value);
        };
        words.set_value(index, &value);
        let settings = SettingValues::new(words, |digest| tables.iter().find(|table| table.get_digest() == digest));
        if law.definition.find_conflict(&settings).is_none() {
            self.setpoints = settings;
        }
    }
}

/// Flies several aircraft in turn, and then repeatedly on one thread each. Describes a frame that differs.
pub fn find_concurrent_difference(law: &dyn Law, seed: u64) -> anyhow::Result<Option<String>> {
    let record_trace = |index: u64| {
        let mut recorder = TraceRecorder::new(law, seed.wrapping_add(index), false)?;
        anyhow::Ok((0..CONCURRENT_FRAME_COUNT).map(move |_| recorder.record_frame()))
    };
    let traces = (0..THREAD_COUNT).map(|index| Ok((index, record_trace(index)?.collect())));
    let traces: Vec<(u64, Vec<_>)> = traces.collect::<anyhow::Result<_>>()?;
    let barrier = Barrier::new(traces.len());
    let compare_flights = |(index, expected): &(u64, Vec<TraceFrame>)| {
        barrier.wait();
        let (start, mut difference) = (Instant::now(), None);
        while difference.is_none() && start.elapsed() < CONCURRENT_DURATION {
            let mut frames = expected.iter().zip(record_trace(*index)?);
            difference = frames.find_map(|(expected, actual)| expected.describe_difference(&actual, law));
        }
        Ok(difference)
    };
    thread::scope(|scope| {
        let threads: Vec<_> = traces.iter().map(|trace| scope.spawn(|| compare_flights(trace))).collect();
        let mut results = threads.into_iter().map(|thread| thread.join().expect("the law's panics are caught"));
        results.find_map(Result::transpose).transpose()
    })
}
