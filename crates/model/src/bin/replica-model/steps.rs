//! The state and the steps of the primary, the replicas and the coordinator.
//!
//! The transport doesn't reorder, so a delayed message has the effect of a later or a lost one. A request and its reply are
//! therefore one step.

use std::collections::BTreeMap;
use std::sync::Arc;

use gerrow_device_store::{
    LocalCopies, Membership, Primary, Proof, Quorums, Replica, ReplicaReply, ReplicaRequest, Replication, Snapshot,
};
use gerrow_model::exhaustive::TransitionSystem;

use crate::{Model, Rule};

const FIRST_TARGET_HOST: usize = 5;
/// Beyond every timeout of a recovery.
const LONG_WAIT_NS: i64 = 60_000_000_000;

#[derive(Clone, Hash)]
struct Host {
    replica: Replica,
    /// The last snapshot that it has written to its disk.
    stored: Option<Arc<Snapshot>>,
}

#[derive(Clone, Copy, PartialEq, Hash)]
enum Phase {
    Recovering,
    /// `content` is the number of the last snapshot with a barrier from which this boot descends. It is `None` after a start
    /// without proof, which the devices store and report.
    Running {
        content: Option<u8>,
    },
}

#[derive(Clone, Hash)]
pub struct State {
    primary: Primary,
    phase: Phase,
    boot: u8,
    /// The versions of the configuration: the coordinator's, and that of the primary's host.
    signed_version: u8,
    primary_version: u8,
    hosts: BTreeMap<usize, Host>,
    barrier_count: u8,
    /// The number of this boot's last snapshot with a barrier, or 0.
    barrier_content: u8,
    /// The highest content whose barrier has passed.
    shown_content: u8,
    replica_restart_count: u8,
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    SignVersion,
    /// The primary's host installs the signed version.
    InstallOnPrimary,
    WriteBarrier,
    Exchange {
        host: usize,
        is_reply_lost: bool,
    },
    EndRecovery,
    RestartPrimary {
        version: u8,
    },
    /// A last restart of the primary, which hears any subset of its replicas. It leaves the state unchanged.
    CheckStart {
        version: u8,
    },
    RestartReplica {
        host: usize,
        has_snapshot: bool,
    },
}

impl State {
    fn write_snapshot(&mut self, replication: Replication) {
        if let Phase::Running { content } = self.phase {
            self.primary.write_snapshot(Vec::from_iter(content), false, replication);
        }
    }

    /// Polls a copy, so that no timer enters the state.
    fn list_requests(&self) -> Vec<(usize, ReplicaRequest)> {
        self.primary.clone().poll_requests(0).collect()
    }

    fn deliver_reply(&mut self, host: usize, reply: ReplicaReply) {
        if let Some(late) = self.primary.handle_reply(host, reply) {
            self.primary.supersede_copy(host, late.version);
            self.write_snapshot(Replication::Background);
        }
    }

    fn end_recovery(&mut self) -> Result<(), &'static str> {
        // Polling a copy keeps the timer out of the state.
        let mut primary = self.primary.clone();
        let Some(recovered) = primary.poll_recovery(0).or_else(|| primary.poll_recovery(LONG_WAIT_NS)) else {
            return Ok(());
        };
        let proven = recovered.chosen.filter(|_| recovered.proof == Some(Proof::Replicas));
        let content = proven.and_then(|snapshot| snapshot.bytes.first().copied());
        if content.is_some_and(|content| content < self.shown_content) {
            return Err("a start with proof has lost a snapshot whose barrier had passed");
        }
        (self.primary, self.phase) = (primary, Phase::Running { content });
        self.write_snapshot(Replication::Background);
        Ok(())
    }
}

impl Model {
    /// Returns the replicas after `move_count` moves.
    fn create_quorums(&self, move_count: u8) -> Quorums {
        let find_host = |base_host: u8| {
            let move_index = base_host.checked_sub(self.first_host).filter(|&index| index < move_count);
            Some(move_index.map_or(base_host.into(), |index| FIRST_TARGET_HOST + usize::from(index)))
        };
        let lane_hosts = (3..5).filter(|_| self.has_three_lanes).map(find_host);
        Quorums([(0..3).map(find_host).collect(), lane_hosts.chain([None]).collect()])
    }

    /// An odd version begins a move, and the next one ends it.
    fn create_membership(&self, version: u8) -> Membership {
        let is_joint = version % 2 == 1 && self.has_rule(Rule::FirstVersionIsJoint);
        let leaving = is_joint.then(|| self.create_quorums(version / 2));
        Membership { current: self.create_quorums(version.div_ceil(2)), leaving }
    }

    /// The first boot runs, and every replica has its first snapshot.
    pub fn create_initial_state(&self) -> State {
        let quorums = (0..=self.move_count).map(|move_count| self.create_quorums(move_count));
        let host_indexes = quorums.flat_map(|quorums| quorums.list_hosts());
        let mut state = State {
            primary: Primary::new(self.create_membership(0), LocalCopies::default(), 0),
            phase: Phase::Recovering,
            boot: 0,
            signed_version: 0,
            primary_version: 0,
            hosts: host_indexes.map(|index| (index, Host { replica: Replica::new(None), stored: None })).collect(),
            barrier_count: 0,
            barrier_content: 0,
            shown_content: 0,
            replica_restart_count: 0,
        };
        let exchange_with_all = |state: &mut State| {
            state.list_requests().into_iter().for_each(|(host, _)| self.exchange_messages(state, host, false));
        };
        exchange_with_all(&mut state);
        state.primary.poll_recovery(0).expect("every replica has replied");
        state.phase = Phase::Running { content: Some(0) };
        state.write_snapshot(Replication::Background);
        exchange_with_all(&mut state);
        state
    }

    fn exchange_messages(&self, state: &mut State, host_index: usize, is_reply_lost: bool) {
        let (_, request) =
            state.list_requests().into_iter().find(|(index, _)| *index == host_index).expect("it is due");
        let host = state.hosts.get_mut(&host_index).expect("every host exists");
        let is_admitted = host.replica.admit_request(&request, state.primary_version.into());
        if !is_admitted && self.has_rule(Rule::ReplicaRefusesOlderReaders) {
            return;
        }
        let (mut reply, write) = host.replica.handle_request(request);
        if let Some(write) = write {
            if write.is_synced {
                reply = host.replica.handle_synced(write.snapshot.version);
            }
            host.stored = Some(write.snapshot).filter(|_| self.max_replica_restart_count > 0);
        }
        if !is_reply_lost {
            state.deliver_reply(host_index, reply);
        }
    }

    fn restart_primary(&self, state: &mut State, version: u8) {
        (state.boot, state.primary_version) = (state.boot + 1, version);
        (state.phase, state.barrier_content) = (Phase::Recovering, 0);
        state.primary = Primary::new(self.create_membership(version), LocalCopies::default(), state.boot.into());
    }

    /// Ends the recovery after the replies of each subset of `hosts`.
    fn check_recoveries(&self, mut state: State, hosts: &[usize]) -> Result<(), &'static str> {
        let Some((&host, others)) = hosts.split_first() else { return state.end_recovery() };
        self.check_recoveries(state.clone(), others)?;
        self.exchange_messages(&mut state, host, false);
        self.check_recoveries(state, others)
    }

    fn can_sign(&self, state: &State) -> bool {
        let are_replicas_current =
            state.primary_version == state.signed_version && state.primary.are_replicas_current();
        let is_ending = state.signed_version % 2 == 1 && self.has_rule(Rule::SecondVersionAwaitsReplicas);
        state.signed_version < 2 * self.move_count && (are_replicas_current || !is_ending)
    }
}

impl TransitionSystem for Model {
    type State = State;
    type Step = Step;

    fn list_steps(&self, state: &State) -> Vec<Step> {
        let (can_restart, mut steps) = (state.boot < self.max_primary_restart_count, Vec::new());
        steps.extend(self.can_sign(state).then_some(Step::SignVersion));
        steps.extend((state.primary_version < state.signed_version).then_some(Step::InstallOnPrimary));
        steps.extend(match state.phase {
            Phase::Recovering => Some(Step::EndRecovery),
            Phase::Running { .. } => (state.barrier_count < self.max_barrier_count).then_some(Step::WriteBarrier),
        });
        for (host, _) in state.list_requests() {
            steps.extend([false, true].map(|is_reply_lost| Step::Exchange { host, is_reply_lost }));
        }
        steps
            .extend((0..=state.signed_version).filter(|_| can_restart).map(|version| Step::RestartPrimary { version }));
        steps.extend((0..=state.signed_version).map(|version| Step::CheckStart { version }));
        for &host in state.hosts.keys().filter(|_| state.replica_restart_count < self.max_replica_restart_count) {
            steps.extend([true, false].map(|has_snapshot| Step::RestartReplica { host, has_snapshot }));
        }
        steps
    }

    fn apply_step(&self, state: &mut State, step: Step) -> Result<(), &'static str> {
        match step {
            Step::SignVersion => state.signed_version += 1,
            Step::InstallOnPrimary => {
                state.primary_version = state.signed_version;
                state.primary.replace_membership(self.create_membership(state.primary_version));
                state.write_snapshot(Replication::Background);
            }
            Step::WriteBarrier => {
                state.barrier_count += 1;
                state.barrier_content = state.barrier_count;
                if let Phase::Running { content: Some(content) } = &mut state.phase {
                    *content = state.barrier_count;
                }
                state.write_snapshot(Replication::Barrier);
            }
            Step::Exchange { host, is_reply_lost } => self.exchange_messages(state, host, is_reply_lost),
            Step::EndRecovery => state.end_recovery()?,
            Step::RestartPrimary { version } => self.restart_primary(state, version),
            Step::CheckStart { .. } if state.shown_content == 0 => {}
            Step::CheckStart { version } => {
                let mut restarted = state.clone();
                self.restart_primary(&mut restarted, version);
                let hosts = Vec::from_iter(restarted.list_requests().into_iter().map(|(host, _)| host));
                self.check_recoveries(restarted, &hosts)?;
            }
            Step::RestartReplica { host, has_snapshot } => {
                let host = state.hosts.get_mut(&host).expect("every host exists");
                host.stored.take_if(|_| !has_snapshot);
                host.replica = Replica::new(host.stored.clone());
                state.replica_restart_count += 1;
            }
        }
        // A boot without proof may have shown anything, so each of its barriers outdates every earlier content.
        if state.phase != Phase::Recovering && state.primary.is_barrier_passed() {
            state.shown_content = state.shown_content.max(state.barrier_content);
        }
        Ok(())
    }
}
