//! P2: the journals and the controllers' logs of 41f8a46 and 7151f6f, which those builds wrote under the harness's keys.

use gerrow_protocol::migration::{CommandRecordV1, CommandRecordV2, chain_migrated_records};
use gerrow_protocol::uplink::{ChainWrite, CommandRecord};
use gerrow_record::{CommandState, Frame, Process, RejectionCause};

use crate::harness::*;
use crate::id_memory::{assert_release_stays_refused, replace_machine};

const LOG_V1: &[u8] = include_bytes!("../../fixtures/controller-log-v1.postcard");
const LOG_V2: &[u8] = include_bytes!("../../fixtures/controller-log-v2.postcard");
const ROWS_V2: &[u8] = include_bytes!("../../fixtures/journal-rows-v2.postcard");

/// Returns an aircraft that has started on migrated `rows`, and on `log` in its first controller.
fn start_upgraded(mut rows: Vec<CommandRecord>, log: Option<&[u8]>) -> Aircraft {
    // An hour after the fixtures were written.
    let mut aircraft = Aircraft::new_at(Frame(90_000_180_000));
    let records = chain_migrated_records(&mut Vec::from_iter(&mut rows));
    let create_write = |actuator, record, command| ChainWrite { actuator, record, command, state: None };
    let row_writes = rows.into_iter().map(|row| create_write(row.spec.action.get_actuator(), None, Some(row)));
    let record_writes = records.into_iter().map(|record| create_write(record.get_actuator(), Some(record), None));
    let entries = log.map(|log| postcard::from_bytes(log).unwrap()).unwrap_or_default();
    aircraft.get_host(Process::CONTROLLERS[0]).disk.replace_entries(entries);
    aircraft.restore_journal(row_writes.chain(record_writes).collect());
    aircraft.start_all();
    aircraft.run_frames(100);
    aircraft
}

#[test]
fn p2_old_outcomes_are_recovered_from_a_journal_or_a_log_and_then_outlive_both() {
    let stored: Vec<Vec<u8>> = postcard::from_bytes(ROWS_V2).unwrap();
    let rows: Vec<_> =
        stored.iter().map(|row| postcard::from_bytes::<CommandRecordV2>(row).unwrap().migrate_record()).collect();
    assert!(
        rows.iter().filter_map(|row| row.signed.as_ref()).all(|command| command.verify_signature(get_keys(CHANNEL_A)))
    );
    let outcomes = [
        ("cargo", CommandState::Executed),
        ("climb", CommandState::Executed),
        ("refused", CommandState::Refused),
        ("open", CommandState::Lost),
    ];
    for (rows, log, outcome_count) in
        [(vec![], Some(LOG_V1), 2), (vec![], Some(LOG_V2), 4), (rows.clone(), None, 4), (rows, Some(LOG_V2), 4)]
    {
        let mut aircraft = start_upgraded(rows, log);
        for _ in 0..2 {
            for &(id, expected) in &outcomes[..outcome_count] {
                // No log says that `open` was bound.
                let is_match = |state| state == expected || id == "open" && state == CommandState::Refused;
                assert!(aircraft.history.get_state(id).is_some_and(is_match), "{:?}", aircraft.history.find_record(id));
            }
            assert_eq!(
                (aircraft.get_applied_record().setpoints.altitude_m, aircraft.get_status().gaps),
                (3500.0, vec![])
            );
            replace_machine(&mut aircraft);
            aircraft.run_frames(200);
        }
        assert_eq!(aircraft.history.discrete_actuation_count, 0);
    }
}

#[test]
fn p2_version_1_refusal_is_copied_to_the_controllers() {
    // The ID, action 3, no value, no ttl_ms, state 4, and six empty fields.
    let stored: CommandRecordV1 = postcard::from_bytes(b"\x05cargo\x03\0\0\x04\0\0\0\0\0\0").unwrap();
    let mut aircraft = start_upgraded(vec![stored.migrate_record(Some(1))], None);
    replace_machine(&mut aircraft);
    assert_release_stays_refused(&mut aircraft, RejectionCause::GatewayRestarted);
}
