//! P2: the logs that the discrete actuators of earlier releases kept (journal/bugs/137-upgrade-forgets-evicted-release.md).
//!
//! The controllers of 41f8a46 evicted old commands, so an actuator's log can be the only onboard record of an ID. That
//! release ran the actuators on a controller's host, and that controller copies their logs into its own.

use std::collections::BTreeSet;
use std::path::Path;

use gerrow_protocol::decode_stored_entry;
use gerrow_protocol::keys::KeyRing;
use gerrow_record::Process;
use gerrow_runtime::Storage;

use super::config::get_process_name;

/// Returns the entries of the commands that `own_entries` lacks. `log_directory` is the controller's.
pub fn read_actuator_entries(log_directory: &Path, own_entries: &[Vec<u8>], keys: &KeyRing) -> Vec<Vec<u8>> {
    // The start before the first rotation has copied them, and `own_entries` no longer shows that.
    if Storage::has_segments(log_directory) {
        return Vec::new();
    }
    let actuators = Process::ACTUATORS.into_iter().filter(|&actuator| actuator != Process::SURFACES);
    let read_entries = |actuator| Storage::read_entries(&log_directory.with_file_name(get_process_name(actuator)));
    let mut entries = Vec::from_iter(actuators.flat_map(read_entries));
    if !entries.is_empty() {
        let own_records = own_entries.iter().filter_map(|bytes| Some(decode_stored_entry(bytes)?.to_record()));
        let own_marks = BTreeSet::from_iter(own_records.map(|record| record.compute_mark()));
        entries.retain(|bytes| {
            let entry = decode_stored_entry(bytes);
            // The gateway would wait for good for a head that only this controller has and that it can't verify.
            entry.as_ref().and_then(|entry| entry.get_signed()).is_some_and(|entry| {
                !own_marks.contains(&entry.command.body.compute_mark()) && entry.command.verify_signature(keys)
            })
        });
    }
    entries
}

#[cfg(test)]
mod tests {
    use gerrow_protocol::keys::derive_key_rings;
    use gerrow_record::Topology;

    use super::*;

    /// 41f8a46 wrote the fixture under a secret of zeros, in the format that its controllers and actuators shared.
    #[test]
    fn controller_gets_the_commands_that_only_an_actuators_old_log_has() {
        let entries: Vec<Vec<u8>> =
            postcard::from_bytes(include_bytes!("../../../protocol/fixtures/controller-log-v1.postcard")).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let (mut storage, _) = Storage::open_directory(&directory.path().join("actuator-cargo"), || {}).unwrap();
        storage.replace_entries(entries.clone()).unwrap();
        while storage.get_synced_count() == 0 {
            std::thread::yield_now();
        }
        let list_ids = |own_entries: &[Vec<u8>], secret: &[u8]| {
            let keys = &derive_key_rings(secret, 0, Topology::ONE_LANE)[Process::CONTROLLERS[0].get_index()];
            let entries = read_actuator_entries(&directory.path().join("controller-0"), own_entries, keys);
            let records = entries.iter().map(|bytes| decode_stored_entry(bytes).unwrap().to_record());
            BTreeSet::from_iter(records.map(|record| record.get_spec().unwrap().id.to_string()))
        };
        assert!(list_ids(&[], &[0; 32]).contains("cargo"));
        assert_eq!([list_ids(&entries, &[0; 32]), list_ids(&[], b"later")], [BTreeSet::new(), BTreeSet::new()]);
        std::fs::create_dir(directory.path().join("controller-0")).unwrap();
        std::fs::copy(directory.path().join("actuator-cargo/entries"), directory.path().join("controller-0/entries.1"))
            .unwrap();
        assert_eq!(list_ids(&[], &[0; 32]), BTreeSet::new());
    }
}
