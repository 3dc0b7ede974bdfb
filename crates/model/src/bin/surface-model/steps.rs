//! The steps of the lanes and the surface, and the invariants that each must keep.

use crate::Model;
use crate::Rule::{self, *};
use crate::state::*;
use Step::*;

#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// The lane accepts a record and applies it.
    Accept(u8, Summary),
    /// It accepts a record while a fence is unanswered, and does not apply it. This multiplies the states, so it is
    /// explored only without restarts of the surface.
    AcceptOnly(u8, Summary),
    Learn(u8, Summary),
    /// It applies its lock.
    Apply(u8),
    Restart(u8),
    /// The lane's request and its answer. A late answer is the same as a pause after it.
    Fence(u8),
    /// The same, under a new boot ID, to resolve an acceptance.
    OwnFence(u8),
    /// A request with an earlier boot ID of the lane arrives.
    StaleFence(u8),
    Move(Summary),
    Timeout,
    /// A lane's record of this epoch has become too old to have a child.
    Expire,
    /// The gateway signs the setpoint again, for the surface's epoch.
    Renew,
    /// The surface restarts on its last write, which has the record of this frame.
    RestartSurface(usize),
    /// The same, on any write since its last sync.
    LosePower(usize),
    /// The same, on a stale or empty disk.
    LoseMemory(usize),
    Seed(usize),
    /// The surface's memory becomes durable.
    SyncMemory,
    /// The gateway raises the mark to the setpoint, before it shows it as refused.
    CloseChain,
    /// Checks that progress is possible, and leaves the state as it is.
    StopFaults,
}

pub fn require_condition(condition: bool, violation: &'static str) -> Result<(), &'static str> {
    condition.then_some(()).ok_or(violation)
}

impl Model {
    pub fn has_rule(&self, rule: Rule) -> bool {
        self.removed != Some(rule)
    }

    pub fn rank_lock(&self, lock: Summary) -> (u8, usize, u8) {
        (if self.has_rule(EpochOutranksFrame) { lock.epoch } else { 0 }, lock.get_frame(), lock.epoch)
    }

    pub fn is_majority(&self, state: &State, predicate: impl Fn(&Lane) -> bool) -> bool {
        2 * state.lanes[..self.lane_count].iter().filter(|lane| predicate(lane)).count() > self.lane_count
    }

    pub fn can_accept(&self, lane: &Lane) -> bool {
        lane.unresolved == NONE || !self.has_rule(UnresolvedBlocksAcceptance)
    }

    fn learn_lock(&self, lane: &mut Lane, lock: Summary) {
        lane.lock = std::cmp::max_by_key(lock, lane.lock, |&lock| self.rank_lock(lock));
        let is_reached = self.rank_lock(lock) >= self.rank_lock(lane.unresolved);
        if is_reached && self.has_rule(LockResolves) || !is_reached && !self.has_rule(OlderLockDoesNotResolve) {
            lane.unresolved = NONE;
        }
    }

    fn apply_record(&self, lane: &mut Lane, record: Summary) {
        if !lane.lacks_token || !self.has_rule(SurfaceChecksToken) {
            let frame = record.get_frame();
            (lane.actuations[frame - 1], lane.used_frame) = (record, lane.used_frame.max(frame));
        }
    }

    pub fn can_move(&self, state: &State, record: Summary) -> bool {
        let has_sent = |lane: &Lane| record.chain != 0 && lane.actuations[record.get_frame() - 1] == record;
        (record.get_frame() > state.surface.get_frame()
            || !self.has_rule(SurfaceChecksFrame) && record != state.surface)
            && (record.epoch == state.surface.epoch || !self.has_rule(SurfaceChecksEpoch))
            && (state.surface.is_safe
                || record.get_frame() <= state.surface.get_frame() + self.recent_frame_count
                || !self.has_rule(GapRaisesEpoch))
            && (self.is_majority(state, has_sent)
                || !self.has_rule(MajorityMovesSurface) && state.lanes.iter().any(has_sent))
    }

    /// Returns what the surface's report says of the setpoint. A late report is that of an earlier state.
    pub fn read_outcome(&self, state: &State) -> &'static str {
        match state.surface {
            _ if state.is_listed => "executed",
            _ if state.is_forgotten && self.has_rule(LossIsReported) => "unknown",
            report if report.get_frame() + 1 >= self.frame_count || report.epoch > state.setpoint_epoch => "closed",
            _ => "open",
        }
    }

    /// Returns the two competing records that the channels may certify on `parent`.
    fn list_certificates(&self, state: &State, parent: Summary, frame: usize) -> [Summary; 2] {
        let can_bind = (parent.count_setpoints_after(0) == 0 || !self.has_rule(ParentLacksSetpoint))
            && (frame < self.frame_count || !self.has_rule(SetpointExpires))
            && (parent.epoch <= state.setpoint_epoch || !self.has_rule(SetpointNamesEpoch));
        [INPUTS, if can_bind { SETPOINT } else { OTHER_INPUTS }].map(|content| parent.create_child(frame, content))
    }

    fn add_surface_steps(&self, state: &State, steps: &mut Vec<Step>) {
        let surface = state.surface;
        let is_current_record =
            |lane: &Lane| lane.lock.epoch == surface.epoch && lane.lock.chain != 0 && !lane.lock.is_safe;
        steps.extend((!surface.is_safe).then_some(Timeout));
        steps.extend((surface.is_safe && state.lanes.iter().any(is_current_record)).then_some(Expire));
        let can_renew = (!surface.is_safe || !self.has_rule(SetpointNamesFlownEpoch))
            && (!state.is_forgotten || !self.has_rule(RenewalNeedsMemory));
        steps.extend((can_renew && state.setpoint_epoch == 0 && surface.epoch > 0).then_some(Renew));
        let may_restart = state.surface_restart_count < self.max_surface_restart_count;
        steps.extend([SyncMemory].into_iter().chain(state.is_closed.then_some(CloseChain)).filter(|_| may_restart));
        for frame in (0..=surface.get_frame()).filter(|_| may_restart) {
            let has_last_sync = surface.count_setpoints_after(frame) == 0 || !state.storage.is_execution_synced;
            steps.extend(has_last_sync.then_some(LosePower(frame)));
            let is_last_write = surface.count_setpoints_after(frame) == 0 || !self.has_rule(SetpointIsWrittenAhead);
            steps.extend(is_last_write.then_some(RestartSurface(frame)).into_iter().chain([LoseMemory(frame)]));
        }
        let seed = Summary { chain: state.lost_chain, ..surface };
        steps.extend(
            (1..=seed.get_frame())
                .filter(|&frame| seed.truncate_chain(frame).get_frame() > surface.get_frame())
                .map(Seed),
        );
    }

    pub fn list_enabled_steps(&self, state: &State) -> Vec<Step> {
        let locks = || state.locks.into_iter().skip_while(|&lock| lock == NONE);
        let mut steps: Vec<_> = locks().filter(|&record| self.can_move(state, record)).map(Move).collect();
        steps.insert(0, StopFaults);
        self.add_surface_steps(state, &mut steps);
        for (index, lane) in (0..).zip(&state.lanes[..self.lane_count]) {
            steps.extend([Restart(index), if lane.lacks_token { Fence(index) } else { StaleFence(index) }]);
            let newer_locks = locks().filter(|&lock| self.rank_lock(lock) > self.rank_lock(lane.lock));
            let can_learn = !lane.is_recovering || !self.has_rule(BootWaitsForOwnFence);
            steps.extend(newer_locks.filter(|_| can_learn).map(|lock| Learn(index, lock)));
            if lane.is_recovering && lane.lock == NONE {
                continue;
            }
            let is_on_time = lane.lock.get_frame() >= lane.used_frame || !self.has_rule(NoLateApplication);
            steps.extend((lane.lock.chain != 0 && !lane.lock.is_safe && is_on_time).then_some(Apply(index)));
            steps.extend((lane.unresolved != NONE).then_some(OwnFence(index)));
            if !self.can_accept(lane) {
                continue;
            }
            let first_frame = lane.used_frame + usize::from(self.has_rule(OneAcceptancePerFrame));
            for parent in locks().filter(|_| !self.has_rule(ParentIsLock)).chain([lane.lock]) {
                for frame in first_frame.max(parent.get_frame() + 1)..=self.frame_count {
                    for record in self.list_certificates(state, parent, frame) {
                        steps.push(Accept(index, record));
                        steps.extend((self.max_surface_restart_count == 0).then_some(AcceptOnly(index, record)));
                    }
                }
            }
        }
        steps
    }

    pub fn take_step(&self, state: &mut State, step: Step) -> Result<(), &'static str> {
        let (surface, mut chosen) = (state.surface, None);
        let lane = match step {
            Accept(i, _)
            | AcceptOnly(i, _)
            | Learn(i, _)
            | Apply(i)
            | Restart(i)
            | Fence(i)
            | OwnFence(i)
            | StaleFence(i) => &mut state.lanes[i as usize],
            _ => &mut Lane::default(),
        };
        match step {
            StopFaults => return self.check_liveness(*state),
            Accept(_, record) | AcceptOnly(_, record) => {
                let frame = record.get_frame();
                (lane.acceptances[frame - 1], lane.used_frame) = (record, frame);
                if let Accept(..) = step {
                    lane.unresolved = record;
                    self.apply_record(lane, record);
                }
                chosen = self.is_majority(state, |lane| lane.acceptances[frame - 1] == record).then_some(record);
            }
            Learn(_, lock) => self.learn_lock(lane, lock),
            Apply(_) => self.apply_record(lane, lane.lock),
            Restart(_) => {
                let used_frame = if self.has_rule(BootSkipsUsedFrames) { lane.used_frame } else { 0 };
                *lane =
                    Lane { lock: NONE, unresolved: NONE, used_frame, is_recovering: true, lacks_token: true, ..*lane };
            }
            OwnFence(_) => {
                if self.has_rule(FenceUsesNewBootId) || lane.lacks_token {
                    (lane.actuations, lane.lacks_token) = ([NONE; _], false);
                }
                // Without the rule, any earlier report counts as the answer.
                if self.has_rule(OwnAnswerBecomesLock) {
                    self.learn_lock(lane, surface);
                }
                lane.unresolved = NONE;
            }
            Fence(_) | StaleFence(_) => {
                let latest = lane.actuations.into_iter().max().filter(|_| !self.has_rule(TokenNeverRepeats));
                let revived = std::mem::replace(&mut lane.revoked, latest.unwrap_or(NONE));
                lane.actuations =
                    lane.actuations.map(|sent| if self.has_rule(SurfaceChecksToken) { NONE } else { sent });
                lane.lacks_token = matches!(step, StaleFence(_));
                lane.is_recovering &= lane.lacks_token;
                if lane.lacks_token && revived != NONE {
                    lane.actuations[revived.get_frame() - 1] = revived;
                } else if !lane.lacks_token && self.has_rule(FenceAnswerBecomesLock) {
                    self.learn_lock(lane, surface);
                }
                state.surface.epoch += u8::from(!self.has_rule(FenceSparesOtherLanes));
            }
            Move(record) => {
                let frame = surface.get_frame();
                require_condition(
                    record.chain % (1 << (4 * frame)) == surface.chain,
                    "an output doesn't descend from the last",
                )?;
                let mut resets = record.list_digits_after(frame).map(|digit| digit & RESET != 0);
                let is_exact = resets.next() == Some(surface.is_safe) && !resets.any(|is_reset| is_reset);
                require_condition(is_exact, "the safe output ends without a reset, or a reset has no safe output")?;
                state.execution_count += record.count_setpoints_after(frame);
                state.is_listed |= record
                    .count_setpoints_after(frame.max(record.get_frame().saturating_sub(self.recent_frame_count)))
                    > 0;
                (state.surface, state.lost_chain) = (record, 0);
                state.storage.has_mark |= state.is_listed && self.has_rule(ExecutionRaisesMark);
            }
            Timeout => {
                let epoch = surface.epoch + u8::from(self.has_rule(TimeoutRaisesEpoch));
                state.surface = Summary { epoch, is_safe: true, ..surface };
            }
            Expire if self.has_rule(ExpiryRaisesEpoch) && (surface.is_safe || !self.has_rule(ExpiryNeedsSafeState)) => {
                state.surface = Summary { epoch: surface.epoch + 1, is_safe: true, ..surface };
            }
            Expire => {}
            Renew => (state.setpoint_epoch, state.is_forgotten, state.is_closed) = (surface.epoch, false, false),
            Seed(frame) => {
                let epoch = surface.epoch + u8::from(self.has_rule(SeedRaisesEpoch));
                state.surface = Summary { epoch, chain: state.lost_chain, is_safe: true }.truncate_chain(frame);
                let has_setpoint = state.surface.count_setpoints_after(0) > 0;
                require_condition(has_setpoint || !state.is_listed, "the setpoint drops out of the history")?;
            }
            SyncMemory => {
                state.storage.is_mark_synced = state.storage.has_mark;
                state.storage.is_execution_synced = state.is_listed;
            }
            CloseChain => state.storage.has_mark = true,
            RestartSurface(frame) | LosePower(frame) | LoseMemory(frame) => {
                let epoch = if self.has_rule(EpochNeverRepeats) { surface.epoch + 1 } else { 1 };
                state.surface = Summary { epoch, is_safe: true, ..surface.truncate_chain(frame) };
                state.is_listed &= state.surface.count_setpoints_after(0) > 0;
                if let LoseMemory(_) = step {
                    state.storage = Storage::default();
                }
                if let LosePower(_) | LoseMemory(_) = step {
                    (state.is_forgotten, state.lost_chain) = (true, surface.chain);
                    state.storage.has_mark =
                        state.storage.is_mark_synced || state.is_listed && self.has_rule(ExecutionRaisesMark);
                }
                state.surface_restart_count += 1;
                state.lanes = state.lanes.map(|lane| Lane { lacks_token: true, actuations: [NONE; _], ..lane });
            }
        }
        if let Some(lock) = chosen.or(Some(state.surface)).filter(|lock| !state.locks.contains(lock)) {
            assert_eq!(std::mem::replace(&mut state.locks[0], lock), NONE, "too many locks");
            state.locks.sort_unstable();
        }
        let is_applied = |&record: &Summary| record.count_setpoints_after(0) > 0 && self.can_move(state, record);
        let has_early_receipt = !self.has_rule(ReceiptNeedsReport) && state.locks.iter().any(is_applied);
        let (outcome, execution_count) = (self.read_outcome(state), state.execution_count);
        state.is_closed |= outcome == "closed";
        require_condition(
            outcome != "open" || !state.surface.is_safe || !self.has_rule(TimeoutRaisesEpoch),
            "the setpoint stays open in the safe state",
        )?;
        require_condition(
            execution_count > 0 || outcome != "executed" && !has_early_receipt,
            "a receipt has no execution",
        )?;
        require_condition(execution_count == 0 || !state.is_closed, "the setpoint is both closed and executed")?;
        require_condition(execution_count <= 1, "the setpoint executes twice")?;
        self.show_outcome(state)
    }

    /// The gateway shows an outcome as soon as it may. Only the loss of the surface's disk may then erase its traces.
    fn show_outcome(&self, State { storage, is_listed, is_closed, .. }: &mut State) -> Result<(), &'static str> {
        storage.is_acknowledged |= *is_listed && (storage.is_execution_synced || !self.has_rule(ReceiptNeedsSync));
        storage.is_refusal_shown |=
            *is_closed && storage.has_mark && (storage.is_mark_synced || !self.has_rule(RefusalNeedsSyncedMark));
        require_condition(*is_listed || !storage.is_acknowledged, "an acknowledged setpoint drops out of the history")?;
        require_condition(
            storage.has_mark || !storage.is_acknowledged && !storage.is_refusal_shown,
            "an outcome is above the mark",
        )
    }
}
