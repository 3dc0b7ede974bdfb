//! The adversary's access to a channel's control law.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use gerrow_law::{Law, LawDescription, LawError, RetainedState, Samples, SettingValues, Step, Values};
use gerrow_protocol::keys::hash_bytes;
use gerrow_protocol::message::{FrameRecord, SampleDigest};

use super::observations::push_bounded;
use crate::faults::ByzantineMode;

/// Covers the votes that an adversary remembers.
const HISTORY_STEP_COUNT: usize = 128;

#[derive(Default)]
struct Shared {
    mode: Option<ByzantineMode>,
    /// The state before the latest step, kept in the modes that recompute it.
    input_state: Vec<u8>,
    samples: VecDeque<(SampleDigest, Samples)>,
}

impl Shared {
    fn store_samples(&mut self, samples: Samples) -> SampleDigest {
        let digest = SampleDigest::new(&samples);
        push_bounded(&mut self.samples, (digest, samples), HISTORY_STEP_COUNT);
        digest
    }
}

/// A law whose state can be corrupted and read.
pub struct FaultyLaw {
    inner: Arc<dyn Law>,
    shared: Mutex<Shared>,
}

impl FaultyLaw {
    pub fn new(inner: Arc<dyn Law>) -> Self {
        Self { inner, shared: Mutex::default() }
    }

    fn lock_shared(&self) -> MutexGuard<'_, Shared> {
        self.shared.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn set_mode(&self, mode: Option<ByzantineMode>) {
        self.lock_shared().mode = mode;
    }

    /// Returns the samples of `record`, if a recent step during a fault has had them.
    pub(super) fn find_samples(&self, record: &FrameRecord) -> Option<Samples> {
        let shared = self.lock_shared();
        Some(shared.samples.iter().rfind(|(digest, _)| *digest == record.inputs.samples)?.1.clone())
    }

    /// Returns the record that a healthy channel computes from `samples`, on the parent of the latest `record`.
    pub(super) fn recompute_record(&self, record: &FrameRecord, samples: Samples) -> Option<FrameRecord> {
        let mut next_state = Vec::new();
        let mut shared = self.lock_shared();
        let Step { output, retained, telemetry, sensor_flags, selected_sample } =
            self.inner.compute_step(&shared.input_state, &samples, &record.setpoints.into(), &mut next_state).ok()?;
        let mut result = FrameRecord {
            state_digest: hash_bytes(&next_state),
            output,
            retained,
            telemetry,
            sensor_flags,
            selected_sample,
            ..record.clone()
        };
        result.inputs.samples = shared.store_samples(samples);
        Some(result)
    }
}

impl Law for FaultyLaw {
    fn get_description(&self) -> &LawDescription {
        self.inner.get_description()
    }

    fn initialize_state(&self, last_output: &Values, setpoints: &SettingValues) -> Result<Vec<u8>, LawError> {
        self.inner.initialize_state(last_output, setpoints)
    }

    fn resume_state(&self, retained: &RetainedState, setpoints: &SettingValues) -> Result<Vec<u8>, LawError> {
        self.inner.resume_state(retained, setpoints)
    }

    fn compute_step(
        &self,
        state: &[u8],
        samples: &Samples,
        setpoints: &SettingValues,
        next_state: &mut Vec<u8>,
    ) -> Result<Step, LawError> {
        let step = self.inner.compute_step(state, samples, setpoints, next_state)?;
        let mut shared = self.lock_shared();
        if shared.mode.is_some() {
            shared.store_samples(samples.clone());
        }
        match shared.mode {
            Some(ByzantineMode::Equivocate | ByzantineMode::Omit) => state.clone_into(&mut shared.input_state),
            Some(ByzantineMode::CorruptState) if !next_state.is_empty() => {
                // The hash selects the bit, so that a repeated computation gives the same wrong record.
                let bit_index = u128::from_le_bytes(hash_bytes(next_state).0) as usize % (next_state.len() * 8);
                next_state[bit_index / 8] ^= 1 << (bit_index % 8);
            }
            _ => {}
        }
        Ok(step)
    }
}
