//! P2 and P3 for one device, by example and under random requests, power cuts and restores.

use std::collections::{BTreeMap, BTreeSet};

use gerrow_devices::{DeviceMemory, DiscreteDevice, EffectResult, MAX_OUTCOME_COUNT, MemoryFreshness};
use gerrow_law::discrete::{DiscreteActuation, DiscreteOperation, DiscreteRequest, ExecutionStatus, RequestId};
use gerrow_law::{ChainRecordId, Digest, Frame, MemoryId, Sequence, SlotVersion};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

const FIRST: MemoryId = MemoryId([1; 8]);
const SECOND: MemoryId = MemoryId([2; 8]);
const THIRD: MemoryId = MemoryId([3; 8]);
const DEADLINE_NS: i64 = 1000;
const APPLIED: ExecutionStatus = ExecutionStatus::Applied { bound_frame: Frame(7), executed_frame: Frame(9) };
const EXECUTED: ExecutionStatus = ExecutionStatus::Executed { bound_frame: Frame(7), executed_frame: Frame(9) };

fn create_request(memory_id: MemoryId, sequence: u64, operation: DiscreteOperation) -> DiscreteRequest {
    let id = RequestId { boot: [0; 8], number: 1 };
    DiscreteRequest { id, slot_version: SlotVersion(1), memory_id, sequence: Sequence(sequence), operation }
}

fn create_execute(memory_id: MemoryId, sequence: u64) -> DiscreteRequest {
    let actuation = DiscreteActuation {
        digest: Digest::GENESIS,
        command_id: "id".to_owned(),
        effect: "release-cargo".to_owned(),
        arguments: Default::default(),
        bound_frame: Frame(7),
        last_frame: Frame(12),
        deadline_ns: DEADLINE_NS,
    };
    create_request(memory_id, sequence, DiscreteOperation::Execute(actuation))
}

fn create_record(sequence: u64) -> ChainRecordId {
    ChainRecordId { sequence: Sequence(sequence), digest: Digest::GENESIS }
}

fn start_blank() -> DiscreteDevice {
    DiscreteDevice::start(None, MemoryFreshness::Current, FIRST)
}

/// Returns whether the effect started.
fn execute_command(device: &mut DiscreteDevice, memory_id: MemoryId, sequence: u64) -> bool {
    let has_started = device.handle_request(&create_execute(memory_id, sequence), 0).is_some();
    device.finish_effect(EffectResult::Applied(Frame(9)));
    has_started
}

fn invalidate_command(device: &mut DiscreteDevice, memory_id: MemoryId, sequence: u64) {
    assert!(device.handle_request(&create_request(memory_id, sequence, DiscreteOperation::Invalidate), 0).is_none());
}

fn raise_mark(device: &mut DiscreteDevice, memory_id: MemoryId, sequence: u64, now_ns: i64) -> (Option<u64>, bool) {
    let operation = DiscreteOperation::RaiseMark { record: create_record(sequence), deadline_ns: DEADLINE_NS };
    let request = create_request(memory_id, 0, operation);
    assert!(device.handle_request(&request, now_ns).is_none());
    let reply = device.create_reply(&request);
    (reply.high_water_mark.map(|mark| mark.sequence.0), reply.is_mark_proven)
}

fn sync_memory(device: &mut DiscreteDevice) -> DeviceMemory {
    let memory = DeviceMemory::from_bytes(&device.get_memory().to_bytes()).unwrap();
    assert_eq!(memory, *device.get_memory());
    device.handle_synced(&memory);
    memory
}

#[test]
fn p2_effects_need_no_sync_and_are_executed_only_after_one() {
    let mut device = start_blank();
    assert!(execute_command(&mut device, FIRST, 1));
    let earlier_copy = device.get_memory().clone();
    assert!(execute_command(&mut device, FIRST, 2));
    assert_eq!(device.get_status(FIRST, Sequence(1)), APPLIED);
    device.handle_synced(&earlier_copy);
    assert_eq!([1, 2].map(|sequence| device.get_status(FIRST, Sequence(sequence))), [EXECUTED, APPLIED]);
    let reply = device.create_reply(&create_execute(FIRST, 2));
    assert_eq!((reply.high_water_mark, reply.durable_mark), (Some(create_record(2)), Some(create_record(1))));
}

#[test]
fn p3_late_or_withdrawn_actuation_leaves_the_command_executable() {
    let (mut device, request) = (start_blank(), create_execute(FIRST, 5));
    assert!(device.handle_request(&request, DEADLINE_NS).is_none());
    assert!(device.handle_request(&request, DEADLINE_NS - 1).is_some());
    assert!(device.handle_request(&create_execute(FIRST, 6), 0).is_none());
    sync_memory(&mut device);
    device.finish_effect(EffectResult::NotStarted);
    assert!(execute_command(&mut device, FIRST, 5));
    assert_eq!(device.get_status(FIRST, Sequence(5)), APPLIED);
}

#[test]
fn p2_invalidation_spares_an_earlier_command_until_the_list_overflows() {
    let mut device = start_blank();
    (2..2 + MAX_OUTCOME_COUNT as u64).rev().for_each(|sequence| invalidate_command(&mut device, FIRST, sequence));
    assert_eq!(device.get_status(FIRST, Sequence(1)), ExecutionStatus::Executable);
    invalidate_command(&mut device, FIRST, 100);
    assert!((1..66).chain([100]).all(|sequence| !execute_command(&mut device, FIRST, sequence)));
    assert!(execute_command(&mut device, FIRST, 66));
}

#[test]
fn p2_sealed_memory_denies_a_command_that_the_next_memory_can_execute() {
    for freshness in [MemoryFreshness::Current, MemoryFreshness::Unproven] {
        let mut device = DiscreteDevice::start(Some(start_blank().seal_memory()), freshness, SECOND);
        invalidate_command(&mut device, FIRST, 5);
        assert_eq!(device.get_status(FIRST, Sequence(5)), ExecutionStatus::Invalidated);
        let copy = device.get_memory().clone();
        assert!(execute_command(&mut device, SECOND, 5));
        let restored = DiscreteDevice::start(Some(copy), MemoryFreshness::Unproven, THIRD);
        assert_eq!([FIRST, SECOND].map(|id| restored.get_status(id, Sequence(5))), [ExecutionStatus::Unknown; 2]);
    }
}

#[test]
fn p2_outcome_is_evicted_only_once_it_is_durable() {
    let mut device = start_blank();
    assert!((1..=MAX_OUTCOME_COUNT as u64 + 1).all(|sequence| execute_command(&mut device, FIRST, sequence)));
    assert_eq!(device.get_status(FIRST, Sequence(1)), ExecutionStatus::InProgress);
    sync_memory(&mut device);
    let statuses = [1, 2].map(|sequence| device.get_status(FIRST, Sequence(sequence)));
    assert_eq!(statuses, [ExecutionStatus::Evicted, EXECUTED]);
}

#[test]
fn p2_invalidation_fences_an_actuation_in_flight_across_a_restart() {
    for freshness in [None, Some(MemoryFreshness::Current), Some(MemoryFreshness::Unproven)] {
        let (mut device, delayed) = (start_blank(), create_execute(FIRST, 5));
        invalidate_command(&mut device, FIRST, 5);
        let stored = sync_memory(&mut device);
        assert_eq!(device.get_status(FIRST, Sequence(5)), ExecutionStatus::Invalidated);
        let mut device = freshness.map_or(device, |freshness| DiscreteDevice::start(Some(stored), freshness, SECOND));
        assert!(device.handle_request(&delayed, DEADLINE_NS - 1).is_none(), "{freshness:?}");
    }
}

#[test]
fn p2_evicted_execution_is_neither_denied_nor_repeated_after_any_number_of_restarts() {
    let mut device = start_blank();
    for index in 1..=MAX_OUTCOME_COUNT as u64 + 5 {
        assert!(execute_command(&mut device, FIRST, 2 * index));
        device = DiscreteDevice::start(Some(sync_memory(&mut device)), MemoryFreshness::Current, SECOND);
    }
    sync_memory(&mut device);
    invalidate_command(&mut device, FIRST, 2);
    let statuses = [2, 12, 13].map(|sequence| device.get_status(FIRST, Sequence(sequence)));
    assert_eq!(statuses, [ExecutionStatus::Evicted, EXECUTED, ExecutionStatus::Invalidated]);
    assert!([2, 12].into_iter().all(|sequence| !execute_command(&mut device, FIRST, sequence)));
}

#[test]
fn p2_only_a_timely_raise_that_names_the_memory_proves_the_mark() {
    let mut device = start_blank();
    assert_eq!(raise_mark(&mut device, FIRST, 5, DEADLINE_NS), (None, false));
    assert_eq!(raise_mark(&mut device, MemoryId::NONE, 5, 0), (Some(5), false));
    assert_eq!(raise_mark(&mut device, FIRST, 4, 0), (Some(5), false));
    assert_eq!(raise_mark(&mut device, FIRST, 5, 0), (Some(5), true));
    assert!(execute_command(&mut device, FIRST, 3), "the mark prevents no execution");
    let stored = Some(sync_memory(&mut device));
    let mut current = DiscreteDevice::start(stored.clone(), MemoryFreshness::Current, SECOND);
    assert_eq!(raise_mark(&mut current, MemoryId::NONE, 6, 0), (Some(6), true));
    let mut unproven = DiscreteDevice::start(stored, MemoryFreshness::Unproven, SECOND);
    assert_eq!(raise_mark(&mut unproven, FIRST, 5, 0), (Some(5), false));
}

#[test]
fn p2_replaced_slot_executes_nothing() {
    let mut device = start_blank();
    let query = DiscreteRequest { slot_version: SlotVersion(2), ..create_request(FIRST, 0, DiscreteOperation::Query) };
    assert!(device.handle_request(&query, 0).is_none());
    assert!(!execute_command(&mut device, FIRST, 1));
    let request = DiscreteRequest { slot_version: SlotVersion(2), ..create_execute(FIRST, 1) };
    assert!(device.handle_request(&request, 0).is_some());
}

#[test]
fn stored_form_is_stable_and_names_an_unknown_version() {
    let mut device = start_blank();
    execute_command(&mut device, FIRST, 5);
    invalidate_command(&mut device, FIRST, 8);
    let mut bytes = device.get_memory().to_bytes();
    let expected = [&[1, 5][..], &[1; 8], &[0, 1, 5, 1, 8, 1, 5, 7, 1, 2, 0, 1, 5], &[0; 16], &[0]].concat();
    assert_eq!(bytes, expected);
    assert!((0..bytes.len()).all(|length| DeviceMemory::from_bytes(&bytes[..length]).is_err()));
    bytes[0] = 9;
    assert!(DeviceMemory::from_bytes(&bytes).unwrap_err().to_string().contains("format version 9"));
}

/// What has really happened, against which each status is checked.
#[derive(Default)]
struct History {
    /// The result of each effect that was tried.
    effects: BTreeMap<u64, EffectResult>,
    last_tried: BTreeMap<MemoryId, u64>,
    denied: BTreeSet<u64>,
    statuses: BTreeSet<&'static str>,
}

impl History {
    fn check_status(&mut self, sequence: u64, status: ExecutionStatus, synced: &DeviceMemory) {
        let effect = self.effects.get(&sequence).copied();
        let name = match status {
            ExecutionStatus::Executable | ExecutionStatus::Invalidated => {
                assert_eq!(effect, None, "command {sequence} is {status:?}");
                self.denied.extend((status == ExecutionStatus::Invalidated).then_some(sequence));
                "denied"
            }
            ExecutionStatus::Applied { executed_frame, .. } => {
                assert_eq!(effect, Some(EffectResult::Applied(executed_frame)));
                "applied"
            }
            ExecutionStatus::Executed { executed_frame, .. } => {
                assert_eq!(effect, Some(EffectResult::Applied(executed_frame)));
                assert!(synced.settled_through.0 >= sequence, "command {sequence} is executed and not durable");
                "executed"
            }
            ExecutionStatus::Failed => {
                assert_eq!(effect, Some(EffectResult::Failed));
                "failed"
            }
            ExecutionStatus::InProgress => "in progress",
            ExecutionStatus::Evicted => "evicted",
            ExecutionStatus::Unknown => "unknown",
        };
        self.statuses.insert(name);
    }
}

#[test]
fn p2_p3_no_command_executes_twice_out_of_order_or_after_its_denial() {
    let mut statuses = BTreeSet::new();
    for seed in 0..40 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut device, mut history) = (start_blank(), History::default());
        let (mut synced, mut backups) = (sync_memory(&mut device), vec![None]);
        let (mut commands, mut started) = (vec![(FIRST, 1)], None);
        for _ in 0..20_000 {
            let recent = if random.random_bool(0.8) { commands.len().saturating_sub(4) } else { 0 };
            let &(memory_id, sequence) = commands[recent..].choose(&mut random).unwrap();
            let (before, new_id) = (device.get_memory().clone(), MemoryId(random.random()));
            match random.random_range(0..2000) {
                0..300 => commands.push((before.memory_id, commands.len() as u64 + 1)),
                300..1000 => {
                    if device.handle_request(&create_execute(memory_id, sequence), 0).is_some() {
                        assert!(!history.denied.contains(&sequence), "seed {seed}: {sequence} follows its denial");
                        let results = [EffectResult::Applied(Frame(9)), EffectResult::Failed, EffectResult::NotStarted];
                        let result = *started.insert(*results.choose(&mut random).unwrap());
                        if result != EffectResult::NotStarted {
                            assert_eq!(history.effects.insert(sequence, result), None, "seed {seed}");
                            assert!(history.last_tried.insert(memory_id, sequence) < Some(sequence), "seed {seed}");
                        }
                    }
                }
                1000..1600 => started.take().into_iter().for_each(|result| device.finish_effect(result)),
                1600..1700 => invalidate_command(&mut device, memory_id, sequence),
                1700..1800 => _ = raise_mark(&mut device, memory_id, sequence, 0),
                1800..1950 => synced = sync_memory(&mut device),
                1950..1980 => backups.push(Some(before.clone())),
                // Only a memory that lasts evicts its own outcomes.
                _ if seed % 2 == 0 && random.random_bool(0.97) => {}
                choice => {
                    let (stored, freshness) = match choice {
                        ..1990 => (Some(before), MemoryFreshness::Current),
                        1990..1994 => (Some(device.clone().seal_memory()), MemoryFreshness::Unproven),
                        1994..1998 => (Some(synced.clone()), MemoryFreshness::Unproven),
                        _ => (backups.choose(&mut random).unwrap().clone(), MemoryFreshness::Unproven),
                    };
                    backups.push(stored.clone());
                    (device, started) = (DiscreteDevice::start(stored, freshness, new_id), None);
                    continue;
                }
            }
            let memory = device.get_memory();
            assert!(*memory == before || memory.revision > before.revision, "seed {seed}: a change has no revision");
            if memory.is_mark_proven {
                let last_tried = history.effects.keys().next_back().copied().map(create_record);
                assert!(memory.high_water_mark >= last_tried, "seed {seed}: a proven mark is below an effect");
            }
            history.check_status(sequence, device.get_status(memory_id, Sequence(sequence)), &synced);
        }
        statuses.append(&mut history.statuses);
    }
    assert_eq!(statuses.len(), 7, "the seeds reach only {statuses:?}");
}
