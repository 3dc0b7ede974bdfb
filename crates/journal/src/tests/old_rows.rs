//! The migration of the rows of versions 1 and 2.

use gerrow_protocol::message::ChainRecord;
use gerrow_protocol::migration::CommandRecordV4;
use gerrow_record::CommandAction;
use gerrow_record::reference::{RELEASE_CARGO, SET_ALTITUDE};
use gerrow_record::{CommandSpec, CommandState, Frame};
use gerrow_uplink::CommandRecord;

use crate::old_rows::{CommandRecordV1, CommandRecordV2, chain_migrated_records};

/// 7151f6f wrote these under the keys of the protocol's scenario tests.
const ROWS_V2: &[u8] = include_bytes!("../../fixtures/journal-rows-v2.postcard");
/// The ID, action 3, no value, no ttl_ms, state 4, and six empty fields.
const REFUSAL_V1: &[u8] = b"\x05cargo\x03\0\0\x04\0\0\0\0\0\0";
/// The rows and chain records of each, on which those tests fly.
const MIGRATED_ROWS: &[u8] = include_bytes!("../../../protocol/fixtures/migrated-rows-v3.postcard");

fn create_spec(id: &str, action: CommandAction) -> CommandSpec {
    CommandSpec { id: id.parse().unwrap(), action, value: action.get_setpoint_index().map(|_| 100.0).into() }
}

#[test]
fn p2_migration_yields_the_rows_on_which_the_protocol_is_tested() {
    let stored: Vec<Vec<u8>> = postcard::from_bytes(ROWS_V2).unwrap();
    let rows = stored.iter().map(|row| postcard::from_bytes::<CommandRecordV2>(row).unwrap().migrate_record());
    let refusal = postcard::from_bytes::<CommandRecordV1>(REFUSAL_V1).unwrap().migrate_record(Some(1));
    let migrated = [rows.collect(), vec![refusal]].map(|mut rows: Vec<CommandRecord>| {
        let records = chain_migrated_records(&mut Vec::from_iter(&mut rows));
        (rows, records)
    });
    let expected: [(Vec<CommandRecordV4>, Vec<ChainRecord>); 2] = postcard::from_bytes(MIGRATED_ROWS).unwrap();
    assert_eq!(
        migrated,
        expected.map(|(rows, records)| (rows.into_iter().map(CommandRecord::from).collect(), records))
    );
}

#[test]
fn version_1_record_keeps_every_field() {
    let (spec, frames) = (("id", 0_usize, Some(100.0_f32)), (Some(Frame(5)), Some(Frame(6))));
    let fields = (spec, Some(9_u32), CommandState::Executed, frames, Some("reason"), None::<()>, true, Some("old"));
    let record: CommandRecordV1 = postcard::from_bytes(&postcard::to_stdvec(&fields).unwrap()).unwrap();
    let expected = CommandRecord {
        state: CommandState::Executed,
        bound_frame: Some(Frame(5)),
        first_bound_frame: Some(Frame(5)),
        executed_frame: Some(Frame(6)),
        reason: Some("reason".to_owned()),
        cancel_requested: true,
        restores: "old".parse().ok(),
        ..CommandRecord::new(create_spec("id", SET_ALTITUDE), Some(9))
    };
    assert_eq!(record.migrate_record(None), expected);
}

#[test]
fn migrated_rows_with_an_outcome_are_ancestors_of_one_head_for_each_actuator() {
    let create_row = |index: usize| CommandRecord {
        state: if index < 40 { CommandState::Refused } else { CommandState::Queued },
        ..CommandRecord::new(create_spec(&index.to_string(), [RELEASE_CARGO, SET_ALTITUDE][index % 2]), None)
    };
    let mut rows: Vec<_> = (0..41).map(create_row).collect();
    let records = chain_migrated_records(&mut Vec::from_iter(&mut rows));
    let is_parent = |mark| records.iter().any(|record| record.parents.contains(&mark));
    assert!(rows.iter().all(|row| row.mark.is_some_and(is_parent) == row.state.is_final()));
    assert_eq!(records.iter().filter(|record| !is_parent(record.compute_mark())).count(), 2);
    let list_missing_parents = |records: &[ChainRecord]| {
        let parents = records.iter().flat_map(|record| record.parents.iter().copied());
        let missing = parents.filter(|&parent| records.iter().all(|record| record.compute_mark() != parent));
        Vec::from_iter(std::collections::BTreeSet::from_iter(missing))
    };
    assert!(list_missing_parents(&records).is_empty());
    assert_eq!(list_missing_parents(&records[1..]), [rows[0].mark.unwrap()]);
}
