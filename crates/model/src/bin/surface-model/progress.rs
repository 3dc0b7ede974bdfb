//! What must be possible from every state, once the faults stop.

use crate::Model;
use crate::Rule::*;
use crate::state::*;
use crate::steps::Step::*;
use crate::steps::require_condition;

impl Model {
    pub fn check_liveness(&self, state: State) -> Result<(), &'static str> {
        // The frame after the faults stands for the very next one, whatever its number.
        let prompt = Self { recent_frame_count: MAX_FRAME_COUNT, ..*self };
        for isolated in if self.lane_count == 1 { 1..2 } else { 0..4 } {
            prompt.check_progress(state, isolated)?;
        }
        self.check_reset(state)
    }

    /// The faults stop, and the very next frame must move the surface and settle the setpoint. Only the channels hear
    /// the lane `isolated`, if there is one, and it restarts and fences while the others' actuations are on their way.
    fn check_progress(&self, mut state: State, isolated: u8) -> Result<(), &'static str> {
        let lanes = state.lanes;
        let live = (0..).zip(&lanes[..self.lane_count]).filter(|&(index, _)| index != isolated);
        let heard = live.clone().map(|(_, lane)| lane.lock).chain([state.surface]);
        let newest = heard.max_by_key(|&lock| self.rank_lock(lock)).unwrap();
        let fences = live.clone().filter(|(_, lane)| lane.lacks_token).map(|(index, _)| Fence(index));
        let needs_own_fence = |lane: &Lane| {
            self.rank_lock(lane.unresolved) > self.rank_lock(newest) && self.has_rule(UnresolvedRequestsFence)
        };
        let own_fences = live.clone().filter(|(_, lane)| needs_own_fence(lane)).map(|(index, _)| OwnFence(index));
        let mut steps = fences.chain(own_fences).chain(live.clone().map(|(index, _)| Learn(index, newest)));
        steps.try_for_each(|step| self.take_step(&mut state, step))?;
        let is_agreed = live.clone().all(|(index, _)| state.lanes[usize::from(index)].lock == newest);
        require_condition(is_agreed, "no output: the lanes keep different locks")?;
        let is_resolved = live.clone().all(|(index, _)| self.can_accept(&state.lanes[usize::from(index)]));
        require_condition(is_resolved, "no output: an acceptance stays unresolved")?;
        let parents = state.lanes.iter().map(|lane| lane.lock);
        let is_shared = |&lock: &Summary| self.is_majority(&state, |lane| lane.lock == lock);
        let parents = parents.filter(|lock| is_shared(lock) || !self.has_rule(ChannelsFollowMajority));
        require_condition(
            parents.max_by_key(|&lock| self.rank_lock(lock)) == Some(newest),
            "no output: the parent is refused",
        )?;
        let record = newest.create_child(self.frame_count + 1, INPUTS);
        let acceptances = live.map(|(index, _)| Accept(index, record));
        let restart =
            [Restart(isolated), Fence(isolated)].into_iter().filter(|_| (isolated as usize) < self.lane_count);
        let expiry = (!state.surface.is_safe).then_some(Expire);
        acceptances.chain(restart).chain(expiry).try_for_each(|step| self.take_step(&mut state, step))?;
        require_condition(self.can_move(&state, record), "no output: the surface refuses the record")?;
        self.take_step(&mut state, Move(record))?;
        require_condition(self.read_outcome(&state) != "open", "the setpoint's outcome stays open")
    }

    /// The channels have lost the law's state, so the surface must offer a base for a reset that outranks every lock.
    fn check_reset(&self, mut state: State) -> Result<(), &'static str> {
        let step = if state.surface.is_safe { Expire } else { Timeout };
        self.take_step(&mut state, step)?;
        let is_outranked = |lane: &Lane| self.rank_lock(lane.lock) > self.rank_lock(state.surface);
        require_condition(
            !state.lanes.iter().any(is_outranked),
            "no output: a lane keeps a record that can have no child",
        )
    }
}
