//! The journal's rows.

use gerrow_record::CommandAction::{CutFuelValve, ReleaseCargo};
use gerrow_record::CommandState;

use crate::command_record::CommandRecord;
use crate::fixtures::*;

#[test]
fn record_supersedes_neither_a_final_one_nor_one_of_another_action() {
    let create = |action, state| CommandRecord { state, ..CommandRecord::new(create_spec("id", action), None) };
    let record = create(ReleaseCargo, CommandState::Bound);
    assert!(record.supersedes(&create(ReleaseCargo, CommandState::Sent)));
    assert!(!record.supersedes(&create(ReleaseCargo, CommandState::Executed)));
    assert!(!record.supersedes(&create(CutFuelValve, CommandState::Sent)));
}
