//! The journal's rows, and their migration.

use gerrow_record::CommandAction::{CutFuelValve, ReleaseCargo, SetAltitude};
use gerrow_record::{CommandState, Frame};

use crate::command_record::{ChainState, CommandRecord};
use crate::fixtures::*;
use crate::migration::{CommandRecordV1, chain_migrated_records};

#[test]
fn record_supersedes_neither_a_final_one_nor_one_of_another_action() {
    let create = |action, state| CommandRecord { state, ..CommandRecord::new(create_spec("id", action), None) };
    let record = create(ReleaseCargo, CommandState::Bound);
    assert!(record.supersedes(&create(ReleaseCargo, CommandState::Sent)));
    assert!(!record.supersedes(&create(ReleaseCargo, CommandState::Executed)));
    assert!(!record.supersedes(&create(CutFuelValve, CommandState::Sent)));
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
        ..CommandRecord::new(create_spec("id", SetAltitude), Some(9))
    };
    assert_eq!(record.migrate_record(None), expected);
}

#[test]
fn migrated_rows_with_an_outcome_are_ancestors_of_one_head_for_each_actuator() {
    let create_row = |index: usize| CommandRecord {
        state: if index < 40 { CommandState::Refused } else { CommandState::Queued },
        ..CommandRecord::new(create_spec(&index.to_string(), [ReleaseCargo, SetAltitude][index % 2]), None)
    };
    let mut rows: Vec<_> = (0..41).map(create_row).collect();
    let records = chain_migrated_records(&mut Vec::from_iter(&mut rows));
    let is_parent = |mark| records.iter().any(|record| record.parents.contains(&mark));
    assert!(rows.iter().all(|row| row.mark.is_some_and(is_parent) == row.state.is_final()));
    assert_eq!(records.iter().filter(|record| !is_parent(record.compute_mark())).count(), 2);
    assert!(ChainState::from_records(records.iter()).missing.is_empty());
    assert_eq!(Vec::from_iter(ChainState::from_records(records[1..].iter()).missing), [rows[0].mark.unwrap()]);
}
