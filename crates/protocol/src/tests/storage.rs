//! The journal's rows.

use gerrow_record::CommandState;
use gerrow_record::reference::{CUT_FUEL_VALVE, RELEASE_CARGO};

use crate::command_record::CommandRecord;
use crate::fixtures::*;

#[test]
fn record_supersedes_neither_a_final_one_nor_one_of_another_action() {
    let create = |action, state| CommandRecord { state, ..CommandRecord::new(create_spec("id", action), None) };
    let record = create(RELEASE_CARGO, CommandState::Bound);
    assert!(record.supersedes(&create(RELEASE_CARGO, CommandState::Sent)));
    assert!(!record.supersedes(&create(RELEASE_CARGO, CommandState::Executed)));
    assert!(!record.supersedes(&create(CUT_FUEL_VALVE, CommandState::Sent)));
}
