//! P2: the journals and the controllers' logs of 41f8a46 and 7151f6f, which those builds wrote under the harness's keys.

use gerrow_protocol::message::ChainRecord;
use gerrow_protocol::migration::CommandRecordV4;
use gerrow_record::{CommandState, Frame, Process, RejectionCause};
use gerrow_uplink::{ChainWrite, CommandRecord};

use crate::harness::*;
use crate::id_memory::{assert_release_stays_refused, replace_machine};

const LOG_V1: &[u8] = include_bytes!("../../fixtures/controller-log-v1.postcard");
const LOG_V2: &[u8] = include_bytes!("../../fixtures/controller-log-v2.postcard");
/// A journal of version 2 and a refusal of version 1, as the gateway migrates them. Its tests check that.
const MIGRATED_ROWS: &[u8] = include_bytes!("../../fixtures/migrated-rows-v3.postcard");

type Journal = (Vec<CommandRecord>, Vec<ChainRecord>);

fn decode_journals() -> [Journal; 2] {
    let journals: [(Vec<CommandRecordV4>, _); 2] = postcard::from_bytes(MIGRATED_ROWS).unwrap();
    journals.map(|(rows, records)| (rows.into_iter().map(CommandRecord::from).collect(), records))
}

/// Returns an aircraft that has started on a migrated journal, and on `log` in its first controller.
fn start_upgraded((rows, records): Journal, log: Option<&[u8]>) -> Aircraft {
    // An hour after the fixtures were written.
    let mut aircraft = Aircraft::new_at(Frame(90_000_180_000));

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
    let [journal, _] = decode_journals();
    let mut commands = journal.0.iter().filter_map(|row| row.signed.as_ref());
    assert!(commands.all(|command| command.verify_signature(get_keys(CHANNEL_A))));
    let outcomes = [
        ("cargo", CommandState::Executed),
        ("climb", CommandState::Executed),
        ("refused", CommandState::Refused),
        // It names a boot of its actuator, for which no device can answer.
        ("open", CommandState::Unknown),
    ];
    let (kept, lost) = (&journal, &Journal::default());
    for (journal, log, outcome_count) in
        [(lost, Some(LOG_V1), 2), (lost, Some(LOG_V2), 4), (kept, None, 4), (kept, Some(LOG_V2), 4)]
    {
        let mut aircraft = start_upgraded(journal.clone(), log);
        for _ in 0..2 {
            for &(id, expected) in &outcomes[..outcome_count] {
                assert_eq!(aircraft.history.get_state(id), Some(expected), "{:?}", aircraft.history.find_record(id));
            }
            assert_eq!((aircraft.get_applied_setpoints().altitude_m, aircraft.get_status().gaps), (3500.0, vec![]));
            replace_machine(&mut aircraft);
            aircraft.run_frames(200);
        }
        assert_eq!(aircraft.history.discrete_actuation_count, 0);
    }
}

#[test]
fn p2_version_1_refusal_is_copied_to_the_controllers() {
    let [_, journal] = decode_journals();
    let mut aircraft = start_upgraded(journal, None);
    replace_machine(&mut aircraft);
    assert_release_stays_refused(&mut aircraft, RejectionCause::GatewayRestarted);
}

#[test]
fn p2_lost_command_of_version_1_stays_lost_after_the_loss_of_the_journal() {
    let [_, mut journal] = decode_journals();
    let row = &mut journal.0[0];
    assert_eq!(row.rejection_cause, None);
    (row.state, row.bound_frame) = (CommandState::Lost, Some(Frame(7)));
    let id = row.spec.id.to_string();
    let mut aircraft = start_upgraded(journal, None);
    replace_machine(&mut aircraft);
    aircraft.run_frames(200);
    assert_eq!(aircraft.history.get_state(&id), Some(CommandState::Lost));
}
