//! The trait that users implement, and its adapter to the byte-level [`Law`].

use std::cell::Cell;
use std::io::{self, Write};
use std::panic::{self, AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, Once, PoisonError};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::selection::{SELECTION_VERSION, Selector};
use crate::{Envelope, Field, Fields, Law, LawDescription, LawError, MAX_LAW_STATE_BYTES};
use crate::{Samples, SensorFlags, Setpoints, Step, Values};

/// The length of a frame.
pub const FRAME_S: f32 = 0.02;

/// Control software for one aircraft.
///
/// Channels vote on the bits of the output and of the serialized state, so both must be pure functions of the
/// arguments: no clock, random source, global variable or hash map order, and [`libm`] for transcendental functions.
pub trait ControlLaw: Send + Sync + 'static {
    const NAME: &'static str;
    /// Increment it with each change of behavior or of `State`. Processes of different versions refuse each other.
    const VERSION: u32;
    /// What `actuator:surfaces` holds in the safe state.
    const SAFE_OUTPUT: Self::Output;
    const INITIAL_SETPOINTS: Setpoints;
    /// The setpoints that the law flies. The gateway refuses the others.
    const ENVELOPE: Envelope = Envelope::WIDEST;
    /// Set it if the methods copy `State` into global variables and back, as generated C needs. A process then makes one
    /// call at a time.
    const HAS_GLOBAL_STATE: bool = false;

    /// Everything that the law keeps between frames, at most [`MAX_LAW_STATE_BYTES`] when serialized.
    type State: Serialize + DeserializeOwned;
    type Sensors: Fields;
    type Output: Fields;

    /// Returns the state from which the law continues smoothly after `last_output`: at the first start, and in
    /// flight when no channel holds the state any more.
    fn initialize_state(&self, last_output: &Self::Output, setpoints: &Setpoints) -> Self::State;

    /// Computes one frame. Every field of `sensors` is within its range.
    fn compute_output(
        &self,
        state: &mut Self::State,
        sensors: &Self::Sensors,
        sensor_flags: SensorFlags,
        setpoints: &Setpoints,
    ) -> Self::Output;
}

/// Adds sensor selection, state serialization and failure containment to `law`.
///
/// # Panics
///
/// If a field of `L::SAFE_OUTPUT` is outside its range.
pub fn create_law<L: ControlLaw>(law: L) -> Arc<dyn Law> {
    let description = LawDescription {
        name: L::NAME.to_owned(),
        version: L::VERSION,
        sensor_fields: L::Sensors::RANGES.iter().map(Field::from).collect(),
        output_fields: L::Output::RANGES.iter().map(Field::from).collect(),
        safe_output: validate_output(&L::SAFE_OUTPUT).expect("SAFE_OUTPUT is invalid"),
        initial_setpoints: L::INITIAL_SETPOINTS,
        envelope: L::ENVELOPE,
        selection_version: SELECTION_VERSION,
    };
    Arc::new(Adapter { law: Arc::new(law), description })
}

struct Adapter<L> {
    law: Arc<L>,
    description: LawDescription,
}

impl<L: ControlLaw> Law for Adapter<L> {
    fn get_description(&self) -> &LawDescription {
        &self.description
    }

    fn initialize_state(&self, last_output: &Values, setpoints: &Setpoints) -> Result<Vec<u8>, LawError> {
        let last_output = L::Output::from_values(last_output).ok_or_else(|| {
            let expected_count = L::Output::RANGES.len();
            LawError::Failed(format!("last_output has {} fields; expected {expected_count}", last_output.len()))
        })?;
        contain_panic(|| {
            let law_state = call_law::<L, _>(|| self.law.initialize_state(&last_output, setpoints));
            let mut state = Vec::new();
            encode_state(&Selector::default(), &law_state, &mut state)?;
            Ok(state)
        })
    }

    fn compute_step(
        &self,
        state: &[u8],
        samples: &Samples,
        setpoints: &Setpoints,
        next_state: &mut Vec<u8>,
    ) -> Result<Step, LawError> {
        contain_panic(|| {
            let (mut selector, mut law_state) = decode_state::<L::State>(state)?;
            let (sensors, sensor_flags) =
                selector.select_values(samples, self.description.selection_version).ok_or(LawError::NoValidSample)?;
            let output =
                call_law::<L, _>(|| self.law.compute_output(&mut law_state, &sensors, sensor_flags, setpoints));
            let output = validate_output(&output)?;
            encode_state(&selector, &law_state, next_state)?;
            Ok(Step { output, sensor_flags })
        })
    }

    fn describe_state(&self, state: &[u8]) -> Option<serde_json::Value> {
        let (_, law_state) = contain_panic(|| decode_state::<L::State>(state)).ok()?;
        serde_json::to_value(law_state).ok()
    }

    fn create_with_selection(&self, selection_version: u32) -> Option<Arc<dyn Law>> {
        let description = LawDescription { selection_version, ..self.description.clone() };
        (selection_version <= SELECTION_VERSION).then(|| Arc::new(Self { law: self.law.clone(), description }) as _)
    }
}

/// The simulator and the checker call one law from many threads.
fn call_law<L: ControlLaw, T>(call: impl FnOnce() -> T) -> T {
    static GLOBAL_STATE: Mutex<()> = Mutex::new(());
    // Each call first overwrites what a panic may have left.
    let _guard = L::HAS_GLOBAL_STATE.then(|| GLOBAL_STATE.lock().unwrap_or_else(PoisonError::into_inner));
    call()
}

thread_local!(static IS_IN_LAW: Cell<bool> = const { Cell::new(false) });

/// Reports a law's panic without the backtrace that `RUST_BACKTRACE` asks for, which takes ten frames to resolve.
fn install_panic_hook() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let default_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| match IS_IN_LAW.get() {
            true => _ = io::stderr().write_all(format!("the control law {info}\n").as_bytes()),
            false => default_hook(info),
        }));
    });
}

/// Identical channels would all abort on the same input, so a panic must cost only its frame.
fn contain_panic<T>(compute: impl FnOnce() -> Result<T, LawError>) -> Result<T, LawError> {
    install_panic_hook();
    IS_IN_LAW.set(true);
    // The closure works on a decoded copy of the state, which unwinding discards.
    let result = catch_unwind(AssertUnwindSafe(compute));
    IS_IN_LAW.set(false);
    result.unwrap_or_else(|payload| {
        let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref::<&str>().copied());
        Err(LawError::Failed(format!("panic: {}", message.unwrap_or("no message"))))
    })
}

fn validate_output<O: Fields>(output: &O) -> Result<Values, LawError> {
    let values = output.to_values();
    match O::RANGES.iter().zip(values.iter()).find(|(range, value)| !range.contains_value(**value)) {
        Some((range, value)) => Err(LawError::Failed(format!(
            "output field {} is {value}; expected {} to {}",
            range.name, range.min, range.max
        ))),
        None => Ok(values),
    }
}

fn decode_state<S: DeserializeOwned>(bytes: &[u8]) -> Result<(Selector, S), LawError> {
    let decode_parts = || {
        let ((mut selector, law_state), mut trailing) = postcard::take_from_bytes::<(Selector, S)>(bytes)?;
        if !trailing.is_empty() {
            (selector.monitor, trailing) = postcard::take_from_bytes(trailing)?;
        }
        if !trailing.is_empty() {
            (selector.unconfirmed_round_counts, trailing) = postcard::take_from_bytes(trailing)?;
        }
        postcard::Result::Ok(((selector, law_state), trailing))
    };
    match decode_parts() {
        Ok((state, [])) => Ok(state),
        Ok((_, trailing)) => Err(LawError::Failed(format!("the state has {} trailing bytes", trailing.len()))),
        Err(error) => Err(LawError::Failed(format!("the state can't be deserialized: {error}"))),
    }
}

/// The monitor and the unconfirmed rounds come last and only while they are needed, so every revision of selection has
/// the same layout.
fn encode_state(selector: &Selector, law_state: &impl Serialize, bytes: &mut Vec<u8>) -> Result<(), LawError> {
    bytes.clear();
    let convert_error = |error| LawError::Failed(format!("the state can't be serialized: {error}"));
    let selector_size = postcard::to_io(selector, &mut *bytes).map_err(convert_error)?.len();
    match postcard::to_io(law_state, &mut *bytes).map_err(convert_error)?.len() - selector_size {
        0..=MAX_LAW_STATE_BYTES if selector.unconfirmed_round_counts != [[0; 3]; 3] => {
            postcard::to_io(&(selector.monitor, selector.unconfirmed_round_counts), bytes)
                .map(drop)
                .map_err(convert_error)
        }
        0..=MAX_LAW_STATE_BYTES if selector.monitor == Default::default() => Ok(()),
        0..=MAX_LAW_STATE_BYTES => postcard::to_io(&selector.monitor, bytes).map(drop).map_err(convert_error),
        size => Err(LawError::Failed(format!("the state has {size} bytes; expected at most {MAX_LAW_STATE_BYTES}"))),
    }
}
