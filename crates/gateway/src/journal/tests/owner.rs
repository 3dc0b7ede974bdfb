//! The refusal of another fleet's journal.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use gerrow_protocol::keys::{KeyRing, derive_key_rings};
use gerrow_record::{Process, Topology};

use super::chains::{VERSION_1, VERSION_2, install_journal};
use super::*;

fn derive_gateway_keys(secret: &str) -> KeyRing {
    derive_key_rings(secret.as_bytes(), 0, Topology::ONE_LANE).swap_remove(Process::GATEWAY.get_index())
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = fs::read_dir(directory).unwrap().map(|file| file.unwrap().path());
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

/// Also asserts that the check changes no file.
#[track_caller]
fn is_accepted(directory: &Path, own_id: Option<u128>, secret: &str) -> bool {
    let (files, keys) = (read_files(directory), derive_gateway_keys(secret));
    let result = verify_journal_owner(directory, own_id.map(FleetId), |aircraft| (aircraft == 0).then_some(&keys));
    assert!(read_files(directory) == files);
    result.inspect_err(|error| assert!(error.to_string().contains("belongs to another fleet"), "{error}")).is_ok()
}

/// Returns a journal with commands signed under the secret `own`: as a crash leaves it, and closed.
fn create_signed_journals(id: Option<u128>) -> [TempDir; 2] {
    let (closed, mut writer, _reader) = create_journal();
    for sequence in 1..=2 {
        let spec = create_spec(&format!("drop-{sequence}"), CommandAction::ReleaseCargo);
        let mut write = create_transition(0, &spec, CommandState::Executed, sequence);
        let Change::Record(record) = &mut write.change else { unreachable!() };
        record.signed = record.signed.take().map(|signed| SignedCommand::new(&derive_gateway_keys("own"), signed.body));
        writer.commit_writes(&[write]).unwrap();
    }
    id.inspect(|&id| writer.set_fleet_id(FleetId(id)).unwrap());
    let crashed = tempfile::Builder::new().prefix("a?b#%").tempdir().unwrap();
    for (path, bytes) in read_files(closed.path()) {
        fs::write(crashed.path().join(path.file_name().unwrap()), bytes).unwrap();
    }
    [crashed, closed]
}

/// P2.
#[test]
fn fleet_id_decides_where_both_sides_have_one_and_otherwise_the_signatures_do() {
    for (stored_id, own_id) in [(Some(1), Some(1)), (Some(1), Some(2)), (Some(1), None), (None, Some(1)), (None, None)]
    {
        for directory in create_signed_journals(stored_id) {
            for secret in ["own", "other"] {
                let expected = if stored_id.and(own_id).is_some() { stored_id == own_id } else { secret == "own" };
                assert_eq!(
                    is_accepted(directory.path(), own_id, secret),
                    expected,
                    "{stored_id:?} {own_id:?} {secret}"
                );
            }
        }
    }
}

#[test]
fn damaged_foreign_journal_is_refused_before_a_rebuild() {
    let [_, directory] = create_signed_journals(None);
    let path = directory.path().join(FILE_NAME);
    open_connection(&path).unwrap().execute("UPDATE commands SET entry = x'00' WHERE number = 2", []).unwrap();
    assert_eq!(["own", "other"].map(|secret| is_accepted(directory.path(), Some(1), secret)), [true, false]);
}

#[test]
fn old_journal_needs_valid_signatures_or_an_adoption() {
    for bytes in [VERSION_1.0, VERSION_2.0] {
        let directory = install_journal(bytes);
        assert!(is_accepted(directory.path(), Some(1), &"\0".repeat(32)));
        assert!(!is_accepted(directory.path(), Some(1), "other"));
        adopt_journal(directory.path(), FleetId(1)).unwrap();
        assert!(is_accepted(directory.path(), Some(1), "other"));
    }
}

#[test]
fn fleet_id_survives_a_download() {
    let ((_directory, mut writer, _), (_source, _source_writer, source)) = (create_journal(), create_journal());
    writer.set_fleet_id(FleetId(1)).unwrap();
    let (sender, chunks) = std::sync::mpsc::channel();
    source.export_snapshot(|chunk| sender.send(chunk).is_ok()).unwrap();
    writer.import_snapshot(|| Ok(chunks.recv()?)).unwrap();
    assert_eq!(super::super::owner::find_fleet_id(&writer.connection).unwrap(), Some(FleetId(1)));
}

/// P2.
#[test]
fn merged_journal_has_each_aircrafts_rows_from_its_own_source() {
    let directories = [[0, 1], [2, 3]].map(|aircraft_numbers| {
        let (directory, mut writer, _reader) = create_journal();
        for aircraft in aircraft_numbers {
            let spec = create_spec(&format!("drop-{aircraft}"), CommandAction::ReleaseCargo);
            let execution = create_transition(aircraft, &spec, CommandState::Executed, 1);
            writer.commit_writes(&[create_submission(aircraft, &spec, "night"), execution]).unwrap();
            let values =
                [format!("mavlink/{aircraft}"), "shared".into()].map(|key| StoredValue::encode_json(key, &aircraft));
            let edits = vec![ValueEdit::Put(values.into())];
            writer.commit_transaction(&Transaction { edits, ..Transaction::default() }).unwrap();
        }
        directory
    });
    let (output, aircraft_sets) = (tempfile::tempdir().unwrap(), [[0, 1].into(), [2].into()]);
    let sources = [0, 1].map(|index| (directories[index].path(), &aircraft_sets[index]));
    merge_journals(&sources, FleetId(1), output.path()).unwrap();
    assert!(!is_accepted(output.path(), Some(2), "own"));
    assert_eq!(count_journal_commands(output.path()).unwrap().0, [(0, 1), (1, 1), (2, 1)].into());

    let (_writer, reader) =
        (JournalWriter::open_journal(output.path()), JournalReader::open_journal(output.path()).unwrap());
    let view = reader.begin_read().unwrap();
    let commands = view.list_changes(0, 9).unwrap();
    assert!(commands.is_sorted_by(|earlier, later| earlier.event_id < later.event_id), "{commands:?}");
    assert!(commands.iter().all(|command| (command.state, command.position) == (CommandState::Executed, Some(1))));
    assert_eq!([2, 3].map(|aircraft| view.read_chain(aircraft, Process::CARGO).unwrap().head.is_some()), [true, false]);
    let values = ["mavlink/2", "mavlink/3", "shared"].map(|key| view.decode_value::<u32>(key).unwrap());
    assert_eq!(values, [Some(2), None, Some(1)]);
}

/// P2: a power cut takes back the application of committed entries.
#[test]
fn entry_that_is_not_applied_counts_for_the_last_position_and_reaches_the_counts() {
    let (directory, mut writer, _) = create_journal();
    let writes = vec![create_submission(3, &create_spec("drop", CommandAction::ReleaseCargo), "night")];
    let data = postcard::to_stdvec(&Transaction { writes, ..Transaction::default() }).unwrap().into();
    let entries = vec![raft::eraftpb::Entry { term: 7, index: 1, data, ..Default::default() }];
    let write = LogWrite { number: 0, term: 7, base: LogPosition::default(), entries, committed: Vec::new() };
    writer.append_entries(&[write]).unwrap();
    drop(writer);
    let last_position = LogPosition { term: 7, index: 1 };
    assert_eq!(count_journal_commands(directory.path()).unwrap(), ([].into(), last_position));
    apply_stored_entries(directory.path()).unwrap();
    assert_eq!(count_journal_commands(directory.path()).unwrap(), ([(3, 1)].into(), last_position));
}
