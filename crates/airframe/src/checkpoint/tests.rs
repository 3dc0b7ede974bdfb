use std::fs;
use std::io::ErrorKind;
use std::path::Path;
use std::sync::mpsc;

use gerrow_device_store::Version;
use gerrow_devices::{DeviceMemory, MAX_OUTCOME_COUNT, OutcomeKind, StoredOutcome};
use gerrow_law::physics::{EffectTotal, MAX_MODEL_BYTES, PhysicsModel};
use gerrow_law::{ChainRecordId, Digest, Frame, MemoryId, Sequence};
use gerrow_physics::freighter::{Freighter, RELEASE_CARGO};
use gerrow_record::Process;

use super::file::Slot;
use super::writer::{SyncState, iter_newest_writes};
use super::*;
use crate::link::tests::create_largest_memory;

const OWNER: CheckpointOwner = CheckpointOwner { fleet_id: Some(u128::MAX), aircraft: u32::MAX };

pub fn create_snapshot(number: u64) -> Snapshot {
    let version = Version { generation: 9, number, boot: 1 };
    Snapshot { version, is_tentative: false, bytes: Checkpoint::create_blank(1).encode() }
}

fn create_file() -> (tempfile::TempDir, CheckpointFile) {
    let directory = tempfile::tempdir().unwrap();
    let file = CheckpointFile::new(directory.path(), OWNER);
    (directory, file)
}

#[test]
fn largest_checkpoint_fits_its_slot() {
    // Every difference has its longest encoding.
    let sequences = (0..MAX_OUTCOME_COUNT as u64).map(|index| Sequence(!index));
    let kind = OutcomeKind::Applied { delay_frames: u8::MAX };
    let memory = DeviceMemory {
        revision: u64::MAX,
        sealed_ids: [MemoryId([1; 8]); _].into(),
        settled_through: Sequence(u64::MAX),
        invalidated: sequences.clone().collect(),
        outcomes: sequences
            .clone()
            .map(|sequence| StoredOutcome { sequence, bound_frame: Frame(sequence.0), kind })
            .collect(),
        evicted_through: Sequence(u64::MAX),
        high_water_mark: Some(ChainRecordId { sequence: Sequence(u64::MAX), digest: Digest::GENESIS }),
        ..<_>::default()
    };
    let mut checkpoint = Checkpoint { surface: Some(create_largest_memory()), ..Checkpoint::create_blank(u32::MAX) };
    let physics = &mut checkpoint.physics;
    physics.model = Some(("m".repeat(100), vec![0; MAX_MODEL_BYTES]));
    physics.devices =
        [Process::CARGO, Process::ENGINE, Process::FUEL].map(|name| (name.to_string(), memory.clone())).into();
    for index in 0..16 {
        let (name, recent) = (format!("{index:126}"), sequences.clone().take(16).collect());
        physics.effects.merge_total(&EffectTotal { name, arguments: "{}".to_owned(), count: u64::MAX, recent });
    }
    let ((_directory, file), snapshot) =
        (create_file(), Snapshot { bytes: checkpoint.encode(), ..create_snapshot(u64::MAX) });
    // Three effects in progress add under 1,000 bytes.
    assert!(snapshot.bytes.len() + 2000 < SLOT_BYTES, "{}", snapshot.bytes.len());
    file.write_slot(Slot::Unsynced, &snapshot).unwrap();
    assert_eq!(file.read_snapshot().unwrap(), Some(snapshot));
}

#[test]
fn file_that_is_truncated_at_a_page_boundary_is_damaged() {
    for (page_count, is_damaged) in [(16, false), (15, true), (4, true), (2, true)] {
        let (_directory, file) = create_file();
        file.write_slot(Slot::FirstSynced, &create_snapshot(1)).unwrap().set_len(page_count * 4096).unwrap();
        assert_eq!(file.read_snapshot().unwrap(), Some(create_snapshot(1)));
        assert_eq!(file.path.with_extension("damaged-1").exists(), is_damaged);
    }
}

/// Each fixture is a page that a release wrote at a clean stop, without its trailing zeros: 7151f6f after two releases and a
/// fuel cut, 829db40 after a release, a fuel cut and a setpoint, and b92710e after those and a restart of the engine.
#[test]
fn checkpoint_of_each_release_keeps_its_flight_and_is_replaced_by_the_first_write() {
    for (page, page_count, (mass_kg, running_engine_count), setpoint_count) in [
        (&include_bytes!("../../tests/fixtures/checkpoint-version-1")[..], 1, (58_000.0, 1.0), None),
        (include_bytes!("../../tests/fixtures/checkpoint-version-3"), 4, (59_000.0, 1.0), Some(1)),
        (include_bytes!("../../tests/fixtures/checkpoint-version-6"), 4, (59_000.0, 2.0), Some(1)),
    ] {
        let (directory, file) = create_file();
        fs::write(&file.path, [page, &vec![0; page_count * 4096 - page.len()]].concat()).unwrap();
        assert_eq!(read_checkpoint_owner(directory.path()).unwrap().is_some(), running_engine_count == 2.0);
        let Checkpoint { surface, physics, .. } = Checkpoint::decode(&file.read_snapshot().unwrap().unwrap()).unwrap();
        let quantities =
            postcard::from_bytes::<Freighter>(&physics.model.unwrap().1).unwrap().get_quantities(&physics.effects);
        assert_eq!((quantities.mass_kg, quantities.running_engine_count), (mass_kg, running_engine_count));
        assert!((2900.0..3100.0).contains(&quantities.altitude_m) && quantities.east_m > 0.0, "{quantities:?}");
        assert_eq!(surface.map(|surface| surface.executions.len()), setpoint_count);
        for memory in [Process::CARGO, Process::FUEL].map(|actuator| &physics.devices[actuator.get_name()]) {
            let last = memory.outcomes.last().unwrap();
            assert!(matches!(last.kind, OutcomeKind::Applied { .. }));
            assert_eq!([memory.settled_through, memory.high_water_mark.unwrap().sequence], [last.sequence; 2]);
        }
        file.write_slot(Slot::Unsynced, &create_snapshot(1)).unwrap();
        assert_eq!(file.read_snapshot().unwrap(), Some(create_snapshot(1)));
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1, "no file is damaged");
    }
}

#[test]
fn p2_merge_takes_the_effects_of_an_unread_replica_and_none_of_an_abandoned_flight() {
    for (session, expected) in
        [(Session::Provisional(2), (Session::Confirmed(1), 1)), (Session::Confirmed(2), (Session::Confirmed(2), 0))]
    {
        let mut other = Checkpoint { session: Session::Confirmed(1), ..Checkpoint::create_blank(0) };
        other.physics.effects.merge_total(&EffectTotal::from_execution(RELEASE_CARGO, Sequence(5)));
        let mut merged = Checkpoint { session, ..Checkpoint::create_blank(0) };
        merged.merge_copy(&other);
        assert_eq!((merged.session, merged.physics.effects.count_executions(RELEASE_CARGO)), expected);
    }
}

#[test]
fn adoption_changes_the_owner_and_keeps_the_newest_checkpoint() {
    let directory = tempfile::tempdir().unwrap();
    let (file, new_owner) = (CheckpointFile::new(directory.path(), OWNER), CheckpointOwner::default());
    for (slot, number) in [(Slot::FirstSynced, 1), (Slot::SecondSynced, 3), (Slot::Unsynced, 2)] {
        file.write_slot(slot, &create_snapshot(number)).unwrap();
    }
    assert_eq!(read_checkpoint_owner(directory.path()).unwrap(), Some(OWNER));
    adopt_checkpoint(directory.path(), new_owner).unwrap();
    assert_eq!(read_checkpoint_owner(directory.path()).unwrap(), Some(new_owner));
    assert_eq!(file.read_snapshot().unwrap().unwrap().version.number, 3);
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
}

#[test]
fn write_after_a_failed_sync_spares_the_last_synced_slot_and_syncs_the_directory() {
    let (directory, mut state) = (tempfile::tempdir().unwrap(), SyncState::default());
    let file = CheckpointFile::new(directory.path(), OWNER);
    // Returns whether the directory was synced.
    let mut write_number = |number: u64, has_failure: bool| {
        let (file, snapshot, mut is_linked) = (file.clone(), create_snapshot(number).into(), false);
        let result = state.write_synced(&CheckpointWrite { aircraft: 0, file, snapshot, is_synced: true }, |file| {
            is_linked |= file.metadata()?.is_dir();
            if has_failure { Err(ErrorKind::Other.into()) } else { Ok(()) }
        });
        assert_eq!(result.is_err(), has_failure);
        is_linked
    };
    assert_eq!([write_number(1, true), write_number(2, false), write_number(3, true)], [false, true, false]);
    write_number(4, true);
    // A power cut tears the slot of the last two writes.
    let mut bytes = fs::read(&file.path).unwrap();
    bytes[4096 + SLOT_BYTES] ^= 1;
    fs::write(&file.path, bytes).unwrap();
    assert_eq!(file.read_snapshot().unwrap(), Some(create_snapshot(2)));
}

#[test]
fn waiting_writes_of_one_aircraft_become_one_that_is_synced_if_any_was() {
    let (sender, receiver) = mpsc::channel();
    for (aircraft, number, is_synced) in [(0, 1, true), (1, 2, false), (0, 3, false)] {
        let (file, snapshot) = (CheckpointFile::new(Path::new(""), OWNER), create_snapshot(number).into());
        sender.send(CheckpointWrite { aircraft, file, snapshot, is_synced }).unwrap();
    }
    drop(sender);
    let writes = iter_newest_writes(&receiver).map(|write| (write.snapshot.version.number, write.is_synced));
    assert_eq!(writes.collect::<Vec<_>>(), [(3, true), (2, false)]);
}
