//! Turns a declared [`Aircraft`] into the byte-level [`Law`].
//!
//! A state's bytes are the words of `Retained`, then the state of sensor selection around that of the user's law.

use std::cell::Cell;
use std::io::{self, Write};
use std::panic::{self, AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex, Once, PoisonError};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::definition::AircraftDefinition;
use crate::physics::ModelDefinition;
use crate::retained::{RetainedLayout, check_retained_size};
use crate::selection::SELECTION_VERSION;
use crate::sensor_groups::{SelectionState, SensorGroups};
use crate::settings::{SettingReader, encode_initial_settings};
use crate::signals::{check_output_type, check_word_count};
use crate::{Aircraft, Field, FieldList, Inputs, Law, LawDescription, LawError, MAX_LAW_STATE_BYTES, RuleList};
use crate::{Numbers, RetainedState, Samples, SettingValues, Settings, ShortValues, Signals, Step, Values};

/// Adds sensor selection, state serialization and failure containment to the law of `aircraft`.
///
/// # Panics
///
/// If a field of `A::SAFE_OUTPUT` or of the default `A::Retained` is outside its range, or two signals have the same name.
pub fn create_aircraft_law<A: Aircraft>(aircraft: A) -> Arc<dyn Law> {
    const {
        check_output_type::<A::Output>();
        check_word_count::<A::Output>(crate::MAX_OUTPUT_WORD_COUNT, "24 words of output");
        check_retained_size::<A>();
        check_word_count::<A::Telemetry>(ShortValues::CAPACITY, "16 words of telemetry");
    }
    let (output_fields, retained_fields) = (A::Output::list_fields(), A::Retained::list_fields());
    let safe_output = validate_signals("output", &output_fields, &output_fields.iter().collect(), &A::SAFE_OUTPUT)
        .expect("SAFE_OUTPUT is invalid");
    validate_signals("retained", &retained_fields, &retained_fields.iter().collect(), &A::Retained::default())
        .expect("the default Retained is invalid");
    let definition = AircraftDefinition::from_aircraft::<A>();
    let initial_settings = encode_initial_settings(&definition, &A::INITIAL_SETTINGS);
    let description = LawDescription {
        name: A::NAME.to_owned(),
        version: A::VERSION,
        sensor_fields: A::Sensors::list_fields(),
        safe_output: output_fields.encode_numbers(safe_output),
        output_fields,
        retained_fields,
        telemetry_fields: A::Telemetry::list_fields(),
        initial_setpoints: initial_settings.find_setpoints(&definition),
        initial_settings,
        definition,
        envelope: A::ENVELOPE,
        selection_version: SELECTION_VERSION,
    };
    for Field { name, .. } in &description.telemetry_fields {
        let is_unique = description.retained_fields.iter().all(|retained| retained.name != *name);
        assert!(is_unique, "Telemetry and Retained both have a signal `{name}`");
    }
    Adapter::create_law(Arc::new(aircraft), description)
}

struct Adapter<A> {
    aircraft: Arc<A>,
    groups: SensorGroups,
    outputs: RuleList,
    retained: RuleList,
    settings: RuleList,
    retained_layout: RetainedLayout,
    description: LawDescription,
}

impl<A: Aircraft> Adapter<A> {
    const RETAINED_BYTES: usize = 4 * A::Retained::WORD_COUNT;

    fn create_law(aircraft: Arc<A>, description: LawDescription) -> Arc<dyn Law> {
        let groups = SensorGroups::new(&description.sensor_fields);
        let (outputs, settings) =
            (description.output_fields.iter().collect(), description.definition.list_setting_rules());
        let retained = description.retained_fields.iter().collect();
        Arc::new(Self {
            aircraft,
            groups,
            outputs,
            retained,
            settings,
            retained_layout: RetainedLayout::new(&description),
            description,
        })
    }

    fn read_settings(&self, settings: &SettingValues) -> Result<A::Settings, LawError> {
        A::Settings::read_settings(&mut SettingReader::new(&self.description.definition, &self.settings, settings))
    }

    fn encode_retained(&self, numbers: &[f64]) -> impl Iterator<Item = u8> {
        let words = self.retained.encode_numbers(numbers);
        (0..words.len()).flat_map(move |index| words[index].to_le_bytes())
    }

    fn decode_parts(&self, state: &[u8]) -> Result<(A::Retained, SelectionState, A::State), LawError> {
        let decode_retained = || {
            let (bytes, trailing) = state.split_at_checked(Self::RETAINED_BYTES)?;
            let words: ShortValues = bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect();
            Some((A::Retained::read_numbers(&self.retained.decode_words(&words))?, trailing))
        };
        let (retained, trailing) =
            decode_retained().ok_or_else(|| LawError::Failed("the retained state can't be decoded".to_owned()))?;
        decode_state(trailing, &self.groups).map(|(selection, law_state)| (retained, selection, law_state))
    }
}

impl<A: Aircraft> Law for Adapter<A> {
    fn get_description(&self) -> &LawDescription {
        &self.description
    }

    fn initialize_state(&self, last_output: &Values, settings: &SettingValues) -> Result<Vec<u8>, LawError> {
        let fields = &self.description.output_fields;
        let (count, expected_count) = (last_output.len(), fields.count_words());
        if count != expected_count {
            return Err(LawError::Failed(format!("last_output has {count} fields; expected {expected_count}")));
        }
        // Only two faulty channels can apply words that are no output. A reset must recover even from that.
        let last_output = A::Output::read_numbers(&fields.decode_words(last_output)).unwrap_or(A::SAFE_OUTPUT);
        contain_panic(|| {
            let settings = self.read_settings(settings)?;
            let law_state = call_law::<A, _>(|| self.aircraft.initialize_state(&last_output, &settings));
            let mut state = self.encode_retained(&A::Retained::default().to_numbers()).collect();
            append_state(&self.groups.create_state(), &law_state, &mut state)?;
            Ok(state)
        })
    }

    fn resume_state(&self, retained: &RetainedState, settings: &SettingValues) -> Result<Vec<u8>, LawError> {
        let mut state = self.initialize_state(&self.retained_layout.compute_safe_output(retained), settings)?;
        if let Some(numbers) = self.retained_layout.find_retained_numbers(retained) {
            state.splice(..Self::RETAINED_BYTES, self.encode_retained(&numbers));
        }
        Ok(state)
    }

    fn compute_step(
        &self,
        state: &[u8],
        samples: &Samples,
        settings: &SettingValues,
        next_state: &mut Vec<u8>,
    ) -> Result<Step, LawError> {
        let LawDescription { output_fields, retained_fields, telemetry_fields, .. } = &self.description;
        contain_panic(|| {
            let (mut retained, mut selector, mut law_state) = self.decode_parts(state)?;
            let (numbers, sensor_flags) = self
                .groups
                .select_numbers(&mut selector, samples, self.description.selection_version)
                .ok_or(LawError::NoValidSample)?;
            let sensors = A::Sensors::read_numbers(&numbers).ok_or(LawError::NoValidSample)?;
            let inputs = Inputs { sensors: &sensors, sensor_flags, settings: &self.read_settings(settings)? };
            let (output, telemetry) =
                call_law::<A, _>(|| self.aircraft.compute_frame(&mut law_state, &mut retained, &inputs));
            let output = validate_signals("output", output_fields, &self.outputs, &output)?;
            let retained = validate_signals("retained", retained_fields, &self.retained, &retained)?;
            next_state.clear();
            next_state.extend(self.encode_retained(&retained));
            append_state(&selector, &law_state, next_state)?;
            Ok(Step {
                retained: self.retained_layout.encode_state(&retained, &output),
                output: self.outputs.encode_numbers(&output),
                telemetry: telemetry_fields.encode_numbers(telemetry.to_numbers()).iter().copied().collect(),
                sensor_flags,
                selected_sample: self.groups.fields.encode_numbers(&numbers),
            })
        })
    }

    fn describe_state(&self, state: &[u8]) -> Option<serde_json::Value> {
        let (.., law_state) = contain_panic(|| self.decode_parts(state)).ok()?;
        serde_json::to_value(law_state).ok()
    }

    fn select_inputs(&self, state: &[u8], samples: &Samples) -> Option<Numbers> {
        let (_, mut selector, _) = contain_panic(|| self.decode_parts(state)).ok()?;
        Some(self.groups.select_numbers(&mut selector, samples, self.description.selection_version)?.0)
    }

    fn get_physics(&self) -> Option<ModelDefinition> {
        self.aircraft.get_physics()
    }

    fn create_with_selection(&self, selection_version: u32) -> Option<Arc<dyn Law>> {
        let description = LawDescription { selection_version, ..self.description.clone() };
        (selection_version <= SELECTION_VERSION).then(|| Self::create_law(self.aircraft.clone(), description))
    }
}

/// The simulator and the checker call one law from many threads.
fn call_law<A: Aircraft, T>(call: impl FnOnce() -> T) -> T {
    static GLOBAL_STATE: Mutex<()> = Mutex::new(());
    // Each call first overwrites what a panic may have left.
    let _guard = A::HAS_GLOBAL_STATE.then(|| GLOBAL_STATE.lock().unwrap_or_else(PoisonError::into_inner));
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
pub(crate) fn contain_panic<T>(compute: impl FnOnce() -> Result<T, LawError>) -> Result<T, LawError> {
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

/// `kind` names the list of `fields` in the error.
fn validate_signals(
    kind: &str,
    fields: &[Field],
    rules: &RuleList,
    signals: &impl Signals,
) -> Result<Numbers, LawError> {
    let numbers = signals.to_numbers();
    match rules.iter().zip(&numbers).position(|(rules, &number)| !rules.accepts_number(number)) {
        Some(index) => {
            Err(LawError::Failed(format!("{kind} field {}", fields[index].describe_invalid(numbers[index]))))
        }
        None => Ok(numbers),
    }
}

fn decode_state<S: DeserializeOwned>(bytes: &[u8], groups: &SensorGroups) -> Result<(SelectionState, S), LawError> {
    let decode_parts = || {
        let (mut selection, mut trailing, law_state);
        selection = groups.create_state();
        (selection.required, trailing) = postcard::take_from_bytes(bytes)?;
        for selector in &mut selection.optional {
            (*selector, trailing) = postcard::take_from_bytes(trailing)?;
            ((selector.monitor, selector.unconfirmed_round_counts), trailing) = postcard::take_from_bytes(trailing)?;
        }
        (law_state, trailing) = postcard::take_from_bytes(trailing)?;
        let selector = &mut selection.required;
        if !trailing.is_empty() {
            (selector.monitor, trailing) = postcard::take_from_bytes(trailing)?;
        }
        if !trailing.is_empty() {
            (selector.unconfirmed_round_counts, trailing) = postcard::take_from_bytes(trailing)?;
        }
        postcard::Result::Ok(((selection, law_state), trailing))
    };
    match decode_parts() {
        Ok((state, [])) => Ok(state),
        Ok((_, trailing)) => Err(LawError::Failed(format!("the state has {} trailing bytes", trailing.len()))),
        Err(error) => Err(LawError::Failed(format!("the state can't be deserialized: {error}"))),
    }
}

/// The required fields' monitor and unconfirmed rounds come last and only while they are needed, so every revision of selection has
/// the same layout.
fn append_state(selection: &SelectionState, law_state: &impl Serialize, bytes: &mut Vec<u8>) -> Result<(), LawError> {
    let convert_error = |error| LawError::Failed(format!("the state can't be serialized: {error}"));
    let selector = &selection.required;
    postcard::to_io(selector, &mut *bytes).map_err(convert_error)?;
    for optional in &selection.optional {
        postcard::to_io(&(optional, optional.monitor, optional.unconfirmed_round_counts), &mut *bytes)
            .map_err(convert_error)?;
    }
    let selector_size = bytes.len();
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
