//! A model's trajectory, as a pure function of the controls and the effects of each frame.
//!
//! P1 is tested by comparing a run's outputs, bit for bit, with those of a fault-free run, so the trajectory must not
//! depend on when a message arrived. An input that comes after its step therefore computes the last steps again.

use std::collections::VecDeque;
use std::sync::Arc;

use gerrow_law::driver::SAFE_STATE_MISSED_FRAMES;
use gerrow_law::physics::{EffectLog, EffectTotal, ModelState};
use gerrow_law::{Frame, Numbers};

use crate::noise::NoiseStream;
use crate::{Advance, PhysicsSetup, StoredPhysics};

/// No output or effect is later than this.
const HISTORY_STEP_COUNT: usize = SAFE_STATE_MISSED_FRAMES as usize + 1;

#[derive(Clone)]
pub(crate) struct Flight {
    pub setup: Arc<PhysicsSetup>,
    step: u64,
    state: Arc<dyn ModelState>,
    /// The frame of the next step. `None` while the aircraft is held.
    next_frame: Option<Frame>,
    /// The state before each of the last steps, and its controls.
    history: VecDeque<(Arc<dyn ModelState>, Numbers)>,
    /// Each log holds from its step on. Never empty.
    effects: VecDeque<(u64, Arc<EffectLog>)>,
}

impl Flight {
    /// Starts at the law's initial setpoints.
    pub fn new(setup: Arc<PhysicsSetup>, seed: u64, aircraft: u32) -> Self {
        let state =
            (setup.model.create_state)(NoiseStream::for_turbulence(seed, aircraft).0, &setup.law.initial_setpoints);
        Self {
            setup,
            step: 0,
            state,
            next_frame: None,
            history: VecDeque::new(),
            effects: [(0, Arc::default())].into(),
        }
    }

    /// Keeps its own position if `stored` has none of this model.
    pub fn restore_from(&mut self, stored: &StoredPhysics) {
        let model = &self.setup.model;
        let bytes = stored.model.as_ref().filter(|(name, _)| name == model.name).map(|(_, bytes)| bytes);
        if let Some(state) = bytes.and_then(|bytes| (model.decode_state)(bytes)) {
            (self.step, self.state) = (stored.step, state);
        }
        self.history.clear();
        self.effects = [(0, Arc::new(stored.effects.clone()))].into();
    }

    pub fn create_stored(&self) -> StoredPhysics {
        let model = self.state.encode_state().map(|bytes| (self.setup.model.name.to_owned(), bytes));
        StoredPhysics { step: self.step, model, effects: self.get_effects(u64::MAX).clone(), ..<_>::default() }
    }

    pub fn get_next_frame(&self) -> Option<Frame> {
        self.next_frame
    }

    pub fn advance_steps(&mut self, advance: &Advance) {
        let (controls, last_step) = (self.setup.convert_output(&advance.controls), self.step + advance.step_count);
        let first_controlled_step = last_step.saturating_sub(advance.controlled_step_count);
        self.rewind_to(first_controlled_step);
        while self.step < last_step {
            let held = self.history.back().filter(|_| self.step < first_controlled_step);
            self.compute_step(held.map_or(&controls, |(_, held_controls)| held_controls).clone());
        }
        self.next_frame = advance.next_frame;
    }

    /// The effect acts from the frame after `frame`, so that its order relative to that frame's output doesn't matter.
    pub fn apply_effect(&mut self, frame: Frame, execution: &EffectTotal) {
        let mut log = self.get_effects(u64::MAX).clone();
        log.merge_total(execution);
        // An actuator whose clock is far ahead must not postpone its effect.
        let first_step = self.next_frame.map_or(self.step, |next_frame| {
            (self.step + (frame + 1).count_since(next_frame).min(2)).saturating_sub(next_frame.count_since(frame + 1))
        });
        let replaced = self.effects.pop_back_if(|(step, _)| *step >= first_step);
        self.effects.push_back((replaced.map_or(first_step, |(step, _)| step), Arc::new(log)));
        self.rewind_to(first_step).into_iter().rev().for_each(|controls| self.compute_step(controls));
    }

    /// Returns them in the order of the model's fields.
    pub fn read_quantities(&self) -> Numbers {
        let step = if self.next_frame.is_some() { self.step.saturating_sub(1) } else { u64::MAX };
        self.state.read_quantities(self.get_effects(step))
    }

    fn get_effects(&self, step: u64) -> &EffectLog {
        &self.effects.iter().rfind(|(first_step, _)| *first_step <= step).unwrap_or(&self.effects[0]).1
    }

    fn compute_step(&mut self, controls: Numbers) {
        let next = self.state.compute_next(self.step, &controls, self.get_effects(self.step));
        if self.history.len() == HISTORY_STEP_COUNT {
            self.history.pop_front();
        }
        self.history.push_back((std::mem::replace(&mut self.state, next), controls));
        self.step += 1;
        if self.effects.get(1).is_some_and(|(first_step, _)| first_step + (HISTORY_STEP_COUNT as u64) < self.step) {
            self.effects.pop_front();
        }
    }

    /// Goes back toward `step`, as far as the history reaches. Returns the controls of the undone steps, newest first.
    fn rewind_to(&mut self, step: u64) -> Vec<Numbers> {
        let mut undone = Vec::new();
        while let Some((state, controls)) = self.history.pop_back_if(|_| self.step > step) {
            (self.step, self.state) = (self.step - 1, state);
            undone.push(controls);
        }
        undone
    }
}
