//! A law's trace over a seeded flight, and the first difference between two traces.

use std::io::{Read, Write};
use std::sync::Barrier;
use std::thread;
use std::time::{Duration, Instant};

use gerrow_law::{Law, LawError, Samples, Setpoints, Values};
use gerrow_record::{CommandAction, Frame};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::SimulatedAirframe;

const TRACE_VERSION: u32 = 1;

// The share of frames with a command and with a reset, and the share of samples that are absent.
const COMMAND_PROBABILITY: f64 = 0.002;
const RESET_PROBABILITY: f64 = 0.0002;
const ABSENCE_PROBABILITY: f64 = 0.02;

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

impl TraceFrame {
    /// Writes the format's version, the size of the encoded frame, and the frame.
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

    /// Names the first field that differs, with both values.
    pub fn describe_difference(&self, other: &Self, law: &dyn Law) -> Option<String> {
        if self.output != other.output {
            let (Ok(first), Ok(second)) = (&self.output, &other.output) else {
                return Some(format!("the result is {:?} and {:?}", self.output, other.output));
            };
            let mut fields = law.get_description().output_fields.iter().zip(first.iter().zip(second.iter()));
            return Some(match fields.find(|(_, (first, second))| first.to_bits() != second.to_bits()) {
                Some((field, (first, second))) => format!("output.{} is {first:?} and {second:?}", field.name),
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

/// Flies a law on the built-in airframe, with random commands, absent samples and resets.
pub struct TraceRecorder<'a> {
    law: &'a dyn Law,
    airframe: SimulatedAirframe,
    random: Xoshiro256PlusPlus,
    frame: Frame,
    setpoints: Setpoints,
    last_output: Values,
    /// `None` before the first frame and after a reset.
    state: Option<Vec<u8>>,
    repeats_frames: bool,
    /// The duration of each frame's computation.
    pub step_durations: Vec<Duration>,
}

impl<'a> TraceRecorder<'a> {
    /// With `repeats_frames`, each frame is computed twice, as for a repair vote. That exposes state which the law
    /// keeps outside its `State`, and which would be equal in two processes that make the same calls.
    pub fn new(law: &'a dyn Law, seed: u64, repeats_frames: bool) -> anyhow::Result<Self> {
        let description = law.get_description();
        Ok(Self {
            law,
            airframe: SimulatedAirframe::new(description, seed, 0, Frame(0))?,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            frame: Frame(0),
            setpoints: description.initial_setpoints,
            last_output: description.safe_output.clone(),
            state: None,
            repeats_frames,
            step_durations: Vec::new(),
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
        if self.repeats_frames {
            let _ = self.compute_frame(&samples);
        }
        let start = Instant::now();
        let result = self.compute_frame(&samples);
        self.step_durations.push(start.elapsed());

        let frame = self.frame;
        self.frame = frame + 1;
        match result {
            Ok((output, state)) => {
                self.airframe.apply_output(frame, &output);
                (self.last_output, self.state) = (output.clone(), Some(state.clone()));
                TraceFrame { output: Ok(output), state }
            }
            Err(error) => TraceFrame { output: Err(error.to_string()), state: Vec::new() },
        }
    }

    fn compute_frame(&self, samples: &Samples) -> Result<(Values, Vec<u8>), LawError> {
        let state = match &self.state {
            Some(state) => state,
            None => &self.law.initialize_state(&self.last_output, &self.setpoints)?,
        };
        let mut next_state = Vec::with_capacity(state.len());
        let step = self.law.compute_step(state, samples, &self.setpoints, &mut next_state)?;
        Ok((step.output, next_state))
    }

    fn execute_random_command(&mut self) {
        let action = CommandAction::ALL[self.random.random_range(0..CommandAction::ALL.len())];
        match action.get_setpoint_index().zip(action.get_value_range()) {
            Some((index, range)) => {
                let Setpoints { altitude_m, heading_deg, airspeed_m_s } = &mut self.setpoints;
                *[altitude_m, heading_deg, airspeed_m_s][index] = self.random.random_range(range);
            }
            None => self.airframe.apply_action(self.frame, action),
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
