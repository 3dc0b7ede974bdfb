//! The positions of fetched commands, and their order in the history.

use super::*;

/// Returns the write of an executed command that a fetch has found.
fn create_fetched_write(id: &str, position: u64, received_at_ms: u64, sequence: u64) -> Write {
    let (issuer, spec) = (message::Issuer::Operator(None), create_spec(id, CommandAction::SetHeading));
    let origin = message::Origin { received_at_ms, issued_at_ms: None, ttl_ms: 1, issuer, position: Some(position) };
    let mark = Some(gerrow_law::driver::Mark { sequence: Sequence(sequence), digest: gerrow_record::Digest::GENESIS });
    let record =
        CommandRecord { state: CommandState::Executed, mark, ..CommandRecord::from_origin(spec.clone(), origin) };
    Write { aircraft: 0, id: spec.id, time_unix_us: 1000 * received_at_ms, change: Change::Record(record.into()) }
}

fn convert_to_submission(write: Write) -> Write {
    let Change::Record(record) = write.change else { unreachable!() };
    let record = CommandRecord { state: CommandState::Queued, mark: None, ..*record }.into();
    Write { change: Change::Submitted { record, operator: "day".into() }, ..write }
}

/// Returns the history of `aircraft` as `ID:POSITION`, oldest first, with 0 for no position.
fn format_history(reader: &JournalReader, aircraft: u32) -> String {
    let query = HistoryQuery { aircraft: Some(aircraft), ..Default::default() };
    let commands = reader.begin_read().unwrap().search_history(&query, 500).unwrap().commands.into_iter().rev();
    Vec::from_iter(commands.map(|command| format!("{}:{}", command.id, command.position.unwrap_or(0)))).join(" ")
}

fn create_lost_writes() -> [Write; 3] {
    [("c", 3), ("b", 2), ("a", 1)].map(|(id, position)| create_fetched_write(id, position, 1000 * position, position))
}

#[test]
fn open_command_of_the_gap_gives_up_its_position_and_the_fetched_ones_keep_theirs() {
    let (_directory, mut writer, reader) = create_journal();
    let accepted =
        [1, 2, 3, 4].map(|position| create_fetched_write(&format!("new{position}"), position, 9000, 9 + position));
    writer.commit_writes(&accepted.clone().map(convert_to_submission)).unwrap();
    let event_id = reader.begin_read().unwrap().get_last_event_id().unwrap();
    writer.commit_writes(&create_lost_writes()).unwrap();
    assert_eq!(reader.begin_read().unwrap().list_changes(event_id, 9).unwrap().len(), 6);
    writer.commit_writes(&accepted).unwrap();
    assert_eq!(format_history(&reader, 0), "a:1 b:2 c:3 new1:0 new2:0 new3:0 new4:4");
}

#[test]
fn second_loss_gives_the_same_positions_in_any_order_of_the_fetch() {
    for index in 0..4 {
        let ((_directory, mut writer, reader), mut writes) = (create_journal(), create_lost_writes().to_vec());
        writes.insert(index, create_fetched_write("new", 1, 9000, 9));
        writes.insert(0, create_fetched_write("d", 4, 10_000, 10));
        writer.commit_writes(&writes).unwrap();
        assert_eq!(format_history(&reader, 0), "a:1 b:2 c:3 new:0 d:4", "index {index}");
    }
}

/// P3: the positions of one journal are in the order of execution.
#[test]
fn fetched_command_has_no_position_above_one_that_became_final_during_the_gap() {
    let ((_directory, mut writer, reader), write) = (create_journal(), create_fetched_write("new", 2, 9000, 9));
    writer.commit_writes(&[convert_to_submission(write.clone()), write]).unwrap();
    writer.commit_writes(&create_lost_writes()).unwrap();
    assert_eq!(format_history(&reader, 0), "a:1 b:0 c:0 new:2");
}

/// Both aircraft have the same times and positions, so their keys collide.
#[test]
fn command_that_passed_waiting_ones_keeps_its_index_in_the_history() {
    for index in 0..5 {
        let (_directory, mut writer, reader) = create_journal();
        let mut commands = vec![("d", 5, 1000), ("c", 4, 1001), ("b", 3, 1000), ("a", 1, 1000)];
        commands.insert(index, ("cut", 2, 1400));
        for (id, position, time_ms) in commands {
            let write = create_fetched_write(id, position, time_ms, position);
            writer.commit_writes(&[Write { aircraft: 1, ..write.clone() }, write]).unwrap();
        }
        assert_eq!(
            [0, 1].map(|aircraft| format_history(&reader, aircraft)),
            ["a:1 cut:2 b:3 c:4 d:5"; 2],
            "index {index}"
        );
    }
}

#[test]
#[should_panic(expected = "the order of acceptance")]
fn fetched_command_that_waited_follows_another_aircraft_s_that_passed_it() {
    let (_directory, mut writer, reader) = create_journal();
    let other = Write { aircraft: 1, ..create_fetched_write("passed", 1, 1400, 1) };
    writer.commit_writes(&[create_fetched_write("waited", 1, 1000, 2), other]).unwrap();
    let page = reader.begin_read().unwrap().search_history(&HistoryQuery::default(), 1).unwrap();
    assert_eq!(page.commands[0].id.as_str(), "waited", "the history is not in the order of acceptance");
}

#[test]
#[should_panic(expected = "the position has changed")]
fn command_of_the_gap_keeps_its_position() {
    let (_directory, mut writer, reader) = create_journal();
    writer.commit_writes(&[convert_to_submission(create_fetched_write("new", 1, 9000, 9))]).unwrap();
    writer.commit_writes(&create_lost_writes()).unwrap();
    assert!(format_history(&reader, 0).ends_with("new:1"), "the position has changed");
}

#[test]
fn command_that_becomes_final_without_its_provisional_position_costs_no_other() {
    let ((_directory, mut writer, reader), mut write) = (create_journal(), create_fetched_write("new", 1, 9000, 9));
    writer.commit_writes(&[convert_to_submission(write.clone())]).unwrap();
    if let Change::Record(record) = &mut write.change
        && let gerrow_protocol::uplink::Acceptance::Origin(origin) = &mut record.acceptance
    {
        origin.position = None;
    }
    writer.commit_writes(&[write]).unwrap();
    writer.commit_writes(&create_lost_writes()).unwrap();
    assert_eq!(format_history(&reader, 0), "a:1 b:2 c:3 new:0");
}
