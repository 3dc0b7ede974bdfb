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
        let spec = create_spec(&format!("drop-{sequence}"), reference::RELEASE_CARGO);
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
