//! The steps of the lanes, their hosts and the surface.

use gerrow_model::exhaustive::TransitionSystem;

use crate::state::{Lane, NEW_LANE, OLD_LANE, Proof, Record, State, Version};
use crate::{Model, Rule};

/// The first field is the lane's index.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    Accept(u8, Record),
    Learn(u8, Record),
    ReceiveConfiguration(u8),
    /// The surface raises the version of the lane's token, which keeps its actuations.
    RaiseToken(u8),
    ReceiveGrant(u8),
    /// The lane gets a new token and the surface's summary.
    Fence(u8),
    /// The lane starts with this configuration on its disk. The new lane's first start installs the new version.
    Start(u8, Version),
    Move(Record),
    Timeout,
    RestartSurface,
    /// The new lane gets a report of a later epoch that shows its token.
    ConfirmToken,
    /// The faults stop, except that the lane with this index stays down.
    CheckProgress(u8),
}

impl TransitionSystem for Model {
    type State = State;
    type Step = Step;

    fn list_steps(&self, state: &State) -> Vec<Step> {
        let actuations = state.lanes.iter().flat_map(|lane| lane.actuations);
        let mut steps = Vec::from_iter(actuations.filter(|&record| can_move(state, record)).map(Step::Move));
        steps
            .extend([Step::Timeout, Step::RestartSurface].into_iter().filter(|_| state.surface.epoch < self.max_epoch));
        let new_lane = &state.lanes[usize::from(NEW_LANE)];
        steps.extend(
            new_lane.token.filter(|_| new_lane.granted_epoch < Some(state.surface.epoch)).map(|_| Step::ConfirmToken),
        );
        steps.extend([0, 1, NEW_LANE].map(Step::CheckProgress));
        for (index, lane) in (0..).zip(&state.lanes) {
            let disks = [lane.configuration].into_iter().chain((index < OLD_LANE).then_some(Version::Old));
            steps.extend(
                disks.filter(|&disk| self.can_get_token(state, index, disk)).map(|disk| Step::Start(index, disk)),
            );
            if lane.granted.is_some() {
                self.add_version_steps(state, index, &mut steps);
                self.add_frame_steps(state, index, &mut steps);
            }
        }
        steps
    }

    fn apply_step(&self, state: &mut State, step: Step) -> Result<(), &'static str> {
        self.take_step(state, step)?;
        state.drop_obsolete_messages();
        // The lanes that stay are symmetric. A counterexample is easier to read if they keep their indexes.
        if self.removed_rule.is_none() {
            state.lanes[..2].sort_unstable();
        }
        Ok(())
    }
}

fn can_move(state: &State, record: Record) -> bool {
    record.epoch == state.surface.epoch
        && record.get_frame() > state.surface.get_frame()
        && state.lanes.iter().filter(|lane| lane.actuations[record.get_frame_index()] == record).count() >= 2
}

fn void_token(lane: &mut Lane) {
    (lane.token, lane.actuations) = (None, Default::default());
}

/// An actuation need never arrive, so sending it as early as possible omits no behavior.
fn actuate_record(lane: &mut Lane, record: Record) {
    if lane.token.is_some() && record.get_frame() >= lane.used_frame.max(1) {
        lane.actuations[record.get_frame_index()] = record;
    }
}

impl Model {
    fn can_get_token(&self, state: &State, index: u8, configuration: Version) -> bool {
        let is_acknowledged = state.lanes[..2].iter().all(|lane| lane.token == Some(Version::New));
        match (index, state.installed) {
            (NEW_LANE, Version::Old) => is_acknowledged || self.has_rule(Rule::InstallationNeedsNoAcknowledgement),
            _ => configuration >= state.installed || !self.has_rule(Rule::OlderVersionGetsNoToken),
        }
    }

    fn can_accept(&self, lane: &Lane) -> bool {
        let has_grant = lane.granted_epoch.is_none_or(|epoch| epoch == lane.lock.epoch);
        (!lane.is_unresolved || !self.has_rule(Rule::UnresolvedBlocksAcceptance))
            && (has_grant || !self.has_rule(Rule::MovedLaneNeedsGrantInEpoch))
    }

    fn needs_fence(&self, lane: &Lane) -> bool {
        lane.token.is_none() || lane.is_unresolved && self.has_rule(Rule::UnresolvedRequestsFence)
    }

    fn get_message_version(&self, lane: &Lane) -> Version {
        lane.granted.filter(|_| self.has_rule(Rule::MessagesCarryGrantedVersion)).unwrap_or(lane.configuration)
    }

    fn add_version_steps(&self, state: &State, index: u8, steps: &mut Vec<Step>) {
        let lane = &state.lanes[usize::from(index)];
        let can_fence = self.needs_fence(lane) && self.can_get_token(state, index, lane.configuration);
        steps.extend(can_fence.then_some(Step::Fence(index)));
        steps.extend(match (lane.configuration, lane.token, lane.granted) {
            _ if index >= OLD_LANE => None,
            (Version::Old, ..) => Some(Step::ReceiveConfiguration(index)),
            (.., Some(Version::New)) => None,
            (_, Some(Version::New), _) => Some(Step::ReceiveGrant(index)),
            (_, None, _) if self.has_rule(Rule::OnlyValidTokenIsRaised) => None,
            _ => Some(Step::RaiseToken(index)),
        });
    }

    fn add_frame_steps(&self, state: &State, index: u8, steps: &mut Vec<Step>) {
        let lane = &state.lanes[usize::from(index)];
        for &(lock, proof) in state.locks.iter().filter(|(lock, _)| lock.get_rank() > lane.lock.get_rank()) {
            let is_heard = proof >= lane.configuration.into()
                || proof == Proof::Acceptances && lane.accepted == lock
                || !self.has_rule(Rule::NewConfigurationIgnoresOlderMessages);
            steps.extend(is_heard.then_some(Step::Learn(index, lock)));
        }
        let frames = lane.used_frame.max(lane.lock.get_frame()) + 1..=self.frame_count;
        for frame in frames.filter(|_| self.can_accept(lane)) {
            let contents = 1..=state.content_counts[usize::from(frame - 1)] + 1;
            steps.extend(contents.map(|content| Step::Accept(index, lane.lock.create_child(frame, content))));
        }
    }

    /// The lane also tells its peers its lock, which need not be `lock`.
    fn learn_lock(&self, state: &mut State, index: u8, lock: Record) {
        let lane = &mut state.lanes[usize::from(index)];
        if lock.get_rank() > lane.lock.get_rank() {
            lane.lock = lock;
            actuate_record(lane, lock);
            if lock.get_rank() >= lane.accepted.get_rank() {
                (lane.accepted, lane.is_unresolved) = (Record::NONE, false);
            }
        }
        let (lock, version) = (lane.lock, self.get_message_version(lane));
        state.publish_lock(lock, version.into());
    }

    fn accept_record(&self, state: &mut State, index: u8, record: Record) {
        state.content_counts[record.get_frame_index()] = 1;
        let lane = &mut state.lanes[usize::from(index)];
        // A lane with the new version has no key for the old lane's acceptance.
        let proof = if index == OLD_LANE {
            Proof::OldMessage
        } else {
            Proof::Acceptances.max(self.get_message_version(lane).into())
        };
        lane.acceptances[record.get_frame_index()] = (record, proof);
        (lane.accepted, lane.is_unresolved, lane.used_frame) = (record, true, record.get_frame());
        actuate_record(lane, record);
        if state.installed == Version::New && index < OLD_LANE {
            state.publish_lock(record, Proof::OldMessage);
        }
        // The old and the new lane have one slot, and so one vote.
        for (_, peer) in (0..).zip(state.lanes).filter(|&(peer, _)| peer != index && peer.min(index) < OLD_LANE) {
            let (accepted, peer_proof) = peer.acceptances[record.get_frame_index()];
            if accepted == record {
                state.publish_lock(record, proof.min(peer_proof));
            }
        }
    }

    fn fence_lane(&self, state: &mut State, index: u8) -> Result<(), &'static str> {
        match (index, state.installed) {
            (OLD_LANE, Version::New) => return Err("the old lane regains its slot"),
            (NEW_LANE, Version::Old) => {
                state.installed = Version::New;
                // It skips its frame and the next, which covers every frame that its slot has used until then.
                let [old_lane, new_lane] = [OLD_LANE, NEW_LANE].map(usize::from);
                if self.has_rule(Rule::NewLaneSkipsUsedFrames) {
                    state.lanes[new_lane].used_frame =
                        state.lanes[new_lane].used_frame.max(state.lanes[old_lane].used_frame);
                }
                // From here on the old lane has no state: it confirms whatever another lane accepts.
                state.lanes[usize::from(OLD_LANE)] = Lane { used_frame: u8::MAX, ..Lane::default() };
                for (record, _) in [0, 1].map(|index| state.lanes[index].acceptances).concat() {
                    state.publish_lock(record, Proof::OldMessage);
                }
                let older = state.lanes.iter_mut().filter(|lane| lane.token == Some(Version::Old));
                older.filter(|_| self.has_rule(Rule::InstallationVoidsOlderTokens)).for_each(void_token);
            }
            _ => {}
        }
        let lane = &mut state.lanes[usize::from(index)];
        let granted_epoch = (index == NEW_LANE).then_some(state.surface.epoch);
        let is_new_epoch = std::mem::replace(&mut lane.granted_epoch, granted_epoch) != granted_epoch;
        if (lane.granted != Some(lane.configuration) || is_new_epoch)
            && self.has_rule(Rule::FenceAcrossVersionsDiscardsLock)
        {
            (lane.lock, lane.accepted) = (Record::NONE, Record::NONE);
        }
        if self.has_rule(Rule::FenceVoidsActuations) {
            void_token(lane);
        }
        (lane.token, lane.granted, lane.is_unresolved) = (Some(lane.configuration), Some(lane.configuration), false);
        self.learn_lock(state, index, state.surface);
        Ok(())
    }

    fn start_lane(&self, state: &mut State, index: u8, configuration: Version) -> Result<(), &'static str> {
        let lane = &mut state.lanes[usize::from(index)];
        let (used_frame, acceptances) = (lane.used_frame, lane.acceptances);
        *lane = Lane { configuration, used_frame, acceptances, ..Lane::default() };
        self.fence_lane(state, index)
    }

    fn take_step(&self, state: &mut State, step: Step) -> Result<(), &'static str> {
        match step {
            Step::Accept(index, record) => self.accept_record(state, index, record),
            Step::Learn(index, lock) => self.learn_lock(state, index, lock),
            Step::ReceiveConfiguration(index) => {
                state.lanes[usize::from(index)].configuration = Version::New;
                self.learn_lock(state, index, Record::NONE);
            }
            Step::RaiseToken(index) => state.lanes[usize::from(index)].token = Some(Version::New),
            Step::ReceiveGrant(index) => {
                state.lanes[usize::from(index)].granted = Some(Version::New);
                self.learn_lock(state, index, Record::NONE);
            }
            Step::Fence(index) => self.fence_lane(state, index)?,
            Step::Start(index, configuration) => self.start_lane(state, index, configuration)?,
            Step::Move(record) if !record.is_descendant_of(state.surface) => {
                return Err("an output does not descend from the last");
            }
            Step::Move(record) => state.surface = record,
            Step::Timeout => state.surface = state.surface.create_next_epoch(),
            Step::RestartSurface => {
                if std::mem::take(&mut state.installed) == Version::New {
                    state.lanes[usize::from(OLD_LANE)] = Lane { granted: Some(Version::Old), ..Lane::default() };
                }
                state.lanes.iter_mut().for_each(void_token);
                state.surface = state.surface.create_next_epoch();
            }
            Step::ConfirmToken => state.lanes[usize::from(NEW_LANE)].granted_epoch = Some(state.surface.epoch),
            Step::CheckProgress(dead_index) => self.check_progress(state.clone(), dead_index)?,
        }
        state.publish_lock(state.surface, Proof::NewMessage);
        Ok(())
    }

    /// The two live lanes learn only what they and the surface know.
    fn check_progress(&self, mut state: State, dead_index: u8) -> Result<(), &'static str> {
        let live_indexes = [0, 1, NEW_LANE].into_iter().filter(|&index| index != dead_index);
        for index in live_indexes.clone() {
            self.take_step(&mut state, Step::ReceiveConfiguration(index))?;
            let lane = state.lanes[usize::from(index)];
            if !self.can_get_token(&state, index, Version::New) {
                return Err("the new lane waits for a dead one");
            }
            let steps = match (lane.granted, self.needs_fence(&lane)) {
                (None, _) => &[Step::Start(index, Version::New)][..],
                (_, true) => &[Step::Fence(index)],
                (_, false) => &[Step::RaiseToken(index), Step::ReceiveGrant(index), Step::Learn(index, state.surface)],
            };
            steps.iter().try_for_each(|&step| self.take_step(&mut state, step))?;
        }
        self.take_step(&mut state, Step::ConfirmToken)?;
        let locks = live_indexes.clone().map(|index| state.lanes[usize::from(index)].lock);
        let lock = locks.max_by_key(|lock| lock.get_rank()).expect("two lanes are live");
        let record = lock.create_child(self.frame_count + 1, 1);
        for index in live_indexes.clone() {
            self.learn_lock(&mut state, index, lock);
            let lane = &state.lanes[usize::from(index)];
            if self.can_accept(lane) && lane.lock == lock {
                self.accept_record(&mut state, index, record);
            }
        }
        if state.locks.contains(&(record, Proof::NewMessage)) {
            live_indexes.for_each(|index| self.learn_lock(&mut state, index, record));
        }
        if can_move(&state, record) { self.take_step(&mut state, Step::Move(record)) } else { Err("no progress") }
    }
}
