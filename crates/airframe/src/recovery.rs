//! How a starting airframe chooses its checkpoint, and what it can prove about it.
//!
//! Any disk may be a restored copy, so only volatile memory proves a checkpoint current: this host's, or that of a read
//! quorum of the replicas. Without proof, the devices deny no actuation by a boot that may have outlived the checkpoint,
//! and the surface says which epochs it may have forgotten (journal/bug-001-release-repeats-after-stale-replica.md).

use std::collections::BTreeMap;

use gerrow_law::surface::Freshness;

use crate::checkpoint::Checkpoint;
use crate::replication::{BootOrder, Quorums};

/// Without proof a command in flight stays `unknown`, so a slow host gets this long once the aircraft could fly.
const UNPROVEN_TIMEOUT_NS: i64 = 1_500_000_000;
/// The same, if neither this host's disk nor any replica has been read.
const BLANK_TIMEOUT_NS: i64 = 10_000_000_000;

/// What the airframe's own host has kept.
#[derive(Default)]
pub(crate) struct LocalCopies {
    pub stored: Option<Checkpoint>,
    /// From the supervisor's shared memory, where every checkpoint is written first.
    pub shared: Option<Checkpoint>,
    /// From the [`LocalReplica`](crate::local_replica::LocalReplica), if that continues `stored`.
    pub successor: Option<Checkpoint>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Proof {
    /// It is the last checkpoint of the last boot.
    Local,
    /// It has every execution of the last boot, and may lack a closure.
    Replicas,
}

pub(crate) struct Recovery {
    quorums: Quorums,
    local: LocalCopies,
    initial: Checkpoint,
    /// By host, each with whether it is live.
    replies: BTreeMap<usize, (Option<Checkpoint>, bool)>,
    /// Merged from all replies.
    pub boot_order: BootOrder,
    /// Since when the hosts that have replied have allowed a flight.
    majority_ns: Option<i64>,
}

impl Recovery {
    /// `initial` is used if no host has a checkpoint.
    pub fn new(quorums: Quorums, local: LocalCopies, initial: Checkpoint) -> Self {
        Self { quorums, local, initial, replies: BTreeMap::new(), boot_order: BootOrder::default(), majority_ns: None }
    }

    pub fn handle_state(&mut self, host_index: usize, checkpoint: Option<Checkpoint>, is_live: bool) {
        self.replies.insert(host_index, (checkpoint, is_live));
    }

    /// Returns the checkpoint to continue from and the freshness of its surface, once enough replicas have replied.
    pub fn poll_checkpoint(&mut self, running_ns: i64) -> Option<(Checkpoint, Freshness)> {
        let has_replied = |host_index| self.replies.contains_key(&host_index);
        if self.local.shared.is_none() && !self.quorums.allows_flight(has_replied) {
            return None;
        }
        let proven = self.find_proven();
        let timeout_ns = match proven {
            Some(_) => 0,
            None if self.local.stored.is_none() && self.replies.is_empty() => BLANK_TIMEOUT_NS,
            None => UNPROVEN_TIMEOUT_NS,
        };
        let majority_ns = self.majority_ns.unwrap_or(running_ns);
        let is_complete =
            self.quorums.list_hosts().into_iter().all(has_replied) || running_ns >= majority_ns + timeout_ns;
        let result = is_complete.then(|| self.prepare_checkpoint(proven));
        self.majority_ns = Some(majority_ns);
        result
    }

    pub fn find_newest(&self) -> Option<&Checkpoint> {
        self.iter_copies().max_by_key(|copy| copy.get_rank())
    }

    fn iter_copies(&self) -> impl Iterator<Item = &Checkpoint> {
        let LocalCopies { stored, shared, successor } = &self.local;
        [stored, shared, successor].into_iter().chain(self.replies.values().map(|(replica, _)| replica)).flatten()
    }

    fn find_proven(&self) -> Option<(&Checkpoint, Proof)> {
        // The file outlives the supervisor, and since then the airframe may have run on another host or in another session.
        let is_newest = |successor: &&Checkpoint| {
            self.iter_copies().all(|copy| copy.session == successor.session && copy.version <= successor.version)
        };
        if let Some(last) = self.local.shared.as_ref().or(self.local.successor.as_ref().filter(is_newest)) {
            return Some((last, Proof::Local));
        }
        // A boot with a read quorum of its own comes first, since a later one that never acted may have had no proof.
        let copy = self.find_replicated(&BootOrder::default()).or_else(|| self.find_replicated(&self.boot_order))?;
        Some((copy, Proof::Replicas))
    }

    /// Returns the newest copy for which a read quorum of live replicas has only its boot, or earlier ones in `boot_order`.
    fn find_replicated(&self, boot_order: &BootOrder) -> Option<&Checkpoint> {
        // A later boot that had acted would have replaced the checkpoint of one of these replicas.
        let has_read_quorum = |copy: &&Checkpoint| {
            let boots = boot_order.list_boots_through(copy.version.boot);
            self.quorums.is_read_quorum(|host_index| {
                matches!(self.replies.get(&host_index), Some((Some(held), true)) if boots.contains(&held.version.boot))
            })
        };
        let copies = self.iter_copies().filter(|_| self.quorums.has_barriers()).filter(has_read_quorum);
        copies.max_by_key(|copy| copy.version)
    }

    fn prepare_checkpoint(&self, proven: Option<(&Checkpoint, Proof)>) -> (Checkpoint, Freshness) {
        let newest = proven.map(|(copy, _)| copy).or(self.find_newest());
        let (mut checkpoint, proof) = (newest.unwrap_or(&self.initial).clone(), proven.map(|(_, proof)| proof));
        checkpoint.is_session_provisional |= newest.is_none();
        if proof.is_none() && checkpoint.unsent_step.take().is_some() {
            // P2: a checkpoint that is lost may have withdrawn the effect.
            checkpoint.devices.forget_effect();
        }
        if checkpoint.unsent_step.is_some() && self.quorums.has_barriers() {
            // P3: the effect may have waited at its barrier until a later frame.
            checkpoint.devices.forget_effect_frame();
        }
        if proof.is_none() {
            checkpoint.drop_tentative_setpoint();
        }
        for copy in self.iter_copies() {
            checkpoint.merge_copy(copy);
            checkpoint.version.generation = checkpoint.version.generation.max(copy.version.generation);
        }
        checkpoint.is_session_provisional &= self.replies.len() < self.quorums.list_hosts().len();
        checkpoint.wall_clock_offset_us.take_if(|_| proof != Some(Proof::Local));
        if proof.is_none() {
            checkpoint.stale_step.get_or_insert(checkpoint.step);
            checkpoint.devices.forget_boots();
            for (last, witness) in newest.into_iter().cycle().zip(self.iter_copies()) {
                last.restore_ended_boots(witness, &mut checkpoint.devices);
            }
        } else if proof == Some(Proof::Replicas) {
            // P2: a closure needs no replica.
            checkpoint.devices.distrust_marks();
            checkpoint.surface.iter_mut().for_each(|surface| surface.is_mark_unproven = true);
        }
        let freshness = match proof {
            Some(_) => Freshness::Current,
            None if checkpoint.is_final => Freshness::Final,
            None => Freshness::Unproven,
        };
        (checkpoint, freshness)
    }
}

#[cfg(test)]
mod tests {
    use gerrow_law::create_reference_law;
    use gerrow_law::driver::{
        Closure, DiscreteOperation, DiscreteReply, DiscreteRequest, ExecutionStatus, Mark, RequestId,
    };
    use gerrow_record::{Digest, Process, ProcessSet, Sequence};

    use super::*;
    use crate::checkpoint::{CheckpointFile, Slot, Version, merge_checkpoints};
    use crate::discrete::DiscreteDevices;

    fn send_request(devices: &mut DiscreteDevices, operation: DiscreteOperation) -> DiscreteReply {
        let request = DiscreteRequest { id: RequestId { boot: [1; 8], number: 1 }, sequence: Sequence(5), operation };
        devices.handle_request(Process::CARGO, &request, 0, true).0
    }

    /// Asks about sequence number 5 of a boot that has actuated up to `actuated_through`.
    fn query_device(devices: &mut DiscreteDevices, actuated_through: u64) -> DiscreteReply {
        let actuated_through = Sequence(actuated_through);
        send_request(devices, DiscreteOperation::Query { command_boot: [1; 8], actuated_through, fencing_token: 0 })
    }

    /// Its devices know the actuator's boot, and both kinds of mark are proven.
    fn create_checkpoint(boot: u64) -> Checkpoint {
        let mut devices = DiscreteDevices::new(<_>::default(), 0);
        let fencing_token = query_device(&mut devices, 0).fencing_token;
        let mark = Mark { sequence: Sequence(9), digest: Digest([1; 16]) };
        send_request(
            &mut devices,
            DiscreteOperation::Mark(Some(Closure { fencing_token, mark, deadline_ns: i64::MAX })),
        );
        let initial = Checkpoint::create_initial(create_reference_law().get_description(), 1, 0);
        let (version, surface) = (Version { generation: boot, number: 1, boot }, Some(<_>::default()));
        Checkpoint { session: 1, is_final: false, devices: devices.memory, surface, version, ..initial }
    }

    fn create_recovery(local: LocalCopies) -> Recovery {
        Recovery::new(Quorums([vec![Some(1), Some(2), Some(3)], vec![None]]), local, create_checkpoint(0))
    }

    #[test]
    fn p2_mark_is_proven_only_by_this_host_s_memory_and_a_denial_only_by_volatile_memory() {
        use ExecutionStatus::{NotExecuted, Unknown};
        let [first, second] = [1, 2].map(|boot| Some(create_checkpoint(boot)));
        let stopped =
            Some(Checkpoint { is_final: true, stopped_actuators: ProcessSet::ACTUATORS, ..create_checkpoint(1) });
        let (local, unproven) = ((NotExecuted, false, Freshness::Current), (Unknown, true, Freshness::Unproven));
        let (replicated, clean) = ((NotExecuted, true, Freshness::Current), (NotExecuted, true, Freshness::Final));
        for (index, (shared, successor, replicas, expected)) in [
            (&first, &None, [(&None, false); 2], local),
            (&None, &first, [(&first, false); 2], local),
            (&None, &first, [(&first, false), (&second, false)], unproven),
            (&None, &None, [(&first, true); 2], replicated),
            (&None, &None, [(&first, true), (&first, false)], unproven),
            (&None, &None, [(&first, true), (&second, true)], unproven),
            (&None, &None, [(&None, false); 2], unproven),
            (&None, &None, [(&stopped, false); 2], clean),
        ]
        .into_iter()
        .enumerate()
        {
            let local = LocalCopies { stored: first.clone(), shared: shared.clone(), successor: successor.clone() };
            let mut recovery = create_recovery(local);
            for (host_index, (replica, is_live)) in (1..).zip(replicas) {
                recovery.handle_state(host_index, replica.clone(), is_live);
            }
            recovery.poll_checkpoint(0);
            let (checkpoint, freshness) = recovery.poll_checkpoint(UNPROVEN_TIMEOUT_NS).unwrap();
            let reply = query_device(&mut DiscreteDevices::new(checkpoint.devices, 0), 5);
            assert_eq!((reply.status, reply.is_mark_unproven, freshness), expected, "case {index}");
            let is_surface_unproven = checkpoint.surface.unwrap().is_mark_unproven || freshness != Freshness::Current;
            assert_eq!(is_surface_unproven, reply.is_mark_unproven, "case {index}");
        }
    }

    #[test]
    fn p2_replicas_of_two_boots_prove_the_later_reader_whatever_its_generation() {
        for (edges, is_second_live, expected_boot) in [
            (&[][..], true, None),
            (&[(1, 2)], true, Some(2)),
            (&[(1, 2)], false, None),
            (&[(2, 1)], true, Some(1)),
            (&[(1, 3), (3, 2)], true, Some(2)),
            (&[(1, 3), (2, 3)], true, None),
        ] {
            let mut recovery = create_recovery(LocalCopies::default());
            recovery.handle_state(1, Some(create_checkpoint(1)), true);
            recovery.handle_state(2, Some(create_checkpoint(2)), is_second_live);
            edges.iter().for_each(|&(writer, reader)| recovery.boot_order.record_read(writer, reader));
            assert_eq!(recovery.find_proven().map(|(copy, _)| copy.version.boot), expected_boot, "{edges:?}");
        }
    }

    /// Returns the checkpoint of a start on the one file that `move-data` builds from the two copies.
    fn start_after_move(newest: Checkpoint, other: Checkpoint) -> Checkpoint {
        let [(directory, file), (other_directory, _)] = [newest, other].map(|checkpoint| {
            let directory = tempfile::tempdir().unwrap();
            let file = CheckpointFile::new(directory.path(), <_>::default());
            file.write_slot(Slot::FirstSynced, &checkpoint).unwrap();
            (directory, file)
        });
        merge_checkpoints(directory.path(), &[other_directory.path().to_owned()], <_>::default()).unwrap();
        let local = LocalCopies { stored: file.read_checkpoint().unwrap(), ..<_>::default() };
        create_recovery(local).prepare_checkpoint(None).0
    }

    #[test]
    fn p2_moved_checkpoint_denies_only_for_the_boots_that_another_copy_shows_to_have_ended_with_it() {
        use ExecutionStatus::{NotExecuted, Unknown};
        for (is_final, witness, expected) in [
            (true, create_checkpoint(1), NotExecuted),
            (false, create_checkpoint(1), Unknown),
            (true, create_checkpoint(0), Unknown),
            (true, Checkpoint { devices: <_>::default(), ..create_checkpoint(1) }, Unknown),
        ] {
            let witness = Checkpoint { stopped_actuators: ProcessSet::ACTUATORS, ..witness };
            let checkpoint = start_after_move(Checkpoint { is_final, ..create_checkpoint(1) }, witness);
            assert_eq!(query_device(&mut DiscreteDevices::new(checkpoint.devices, 0), 5).status, expected);
        }
    }

    #[test]
    fn p2_moved_checkpoint_has_the_effects_and_the_session_of_a_replica_that_was_never_read() {
        let effects = crate::signals::Discretes { effect_count: 1, release_count: 1, is_fuel_cut: false };
        let unread =
            Checkpoint { devices: create_checkpoint(1).devices.replace_effects(effects), ..create_checkpoint(1) };
        let newest = Checkpoint { session: 2, is_session_provisional: true, ..create_checkpoint(2) };
        let checkpoint = start_after_move(newest, unread);
        assert_eq!((checkpoint.session, checkpoint.devices.effects), (1, effects));
    }

    #[test]
    fn copy_of_an_abandoned_session_changes_nothing() {
        let abandoned = Checkpoint { session: 2, step: 9000, ..create_checkpoint(1) };
        let effects = crate::signals::Discretes { effect_count: 1, release_count: 1, is_fuel_cut: false };
        let abandoned = Checkpoint { devices: abandoned.devices.replace_effects(effects), ..abandoned };
        let mut recovery = create_recovery(LocalCopies { stored: Some(create_checkpoint(2)), ..<_>::default() });
        (1..=3).for_each(|host_index| recovery.handle_state(host_index, Some(abandoned.clone()), false));
        let (checkpoint, _) = recovery.poll_checkpoint(0).unwrap();
        assert_eq!((checkpoint.session, checkpoint.devices.effects.release_count), (1, 0));
    }

    #[test]
    fn p2_start_waits_for_a_majority_without_a_timeout_and_then_for_proof_with_one() {
        let mut recovery = create_recovery(LocalCopies { stored: Some(create_checkpoint(1)), ..<_>::default() });
        recovery.handle_state(1, Some(create_checkpoint(1)), true);
        assert!([0, 100 * BLANK_TIMEOUT_NS].iter().all(|&running_ns| recovery.poll_checkpoint(running_ns).is_none()));
        for (is_live, expected) in [(false, false), (true, true)] {
            recovery.handle_state(2, Some(create_checkpoint(1)), is_live);
            assert_eq!(recovery.poll_checkpoint(100 * BLANK_TIMEOUT_NS).is_some(), expected);
        }
    }
}
