//! The positions of fetched commands, and their order in the history.

use super::*;

/// Returns the write of an executed command that a fetch has found.
fn create_fetched_write(id: &str, position: u64, received_at_ms: u64, sequence: u64) -> Write {
    let (issuer, spec) = (message::Issuer::Operator(None), create_spec(id, reference::SET_HEADING));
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
fn second_loss_gives_the_same_positions_in_any_order_of_the_fetch() {
    for index in 0..4 {
        let ((_directory, mut writer, reader), mut writes) = (create_journal(), create_lost_writes().to_vec());
        writes.insert(index, create_fetched_write("new", 1024, 9000, 9));
        writes.insert(0, create_fetched_write("d", 1025, 10_000, 10));
        writer.commit_writes(&writes).unwrap();
        assert_eq!(format_history(&reader, 0), "a:1 b:2 c:3 new:1024 d:1025", "index {index}");
    }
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

/// The wall clock has gone back, so the new command arrives before the lost ones did.
#[test]
fn command_of_the_gap_and_the_fetched_ones_keep_their_positions() {
    for is_final in [false, true] {
        let ((_directory, mut writer, reader), write) = (create_journal(), create_fetched_write("new", 1024, 500, 9));
        writer.commit_writes(&[convert_to_submission(write.clone()), write][..1 + usize::from(is_final)]).unwrap();
        writer.commit_writes(&create_lost_writes()).unwrap();
        assert_eq!(format_history(&reader, 0), "a:1 b:2 c:3 new:1024");
    }
}
