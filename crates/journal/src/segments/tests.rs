//! Sealing changes no answer, and every copy of a journal has its old commands.

use std::fs;
use std::time::Instant;

use gerrow_api::{Command, HistoryQuery};
use gerrow_protocol::message::ChainRecord;
use gerrow_record::{CommandState, reference};
use tempfile::TempDir;

use super::sealing::SealLimits;
use super::*;
use crate::test_support::*;
use crate::verification::verify_journal;
use crate::*;

const LIMITS: SealLimits = SealLimits { min_segment_rows: 70, boundary_period: 4, retained_rows: 10 };
const COMMAND_COUNT: u64 = 900;
const AIRCRAFT_COUNT: u32 = 3;

/// Commits the same chained commands in each journal. Returns each one's aircraft and record.
fn commit_history(writer: &mut JournalWriter) -> Vec<(u32, ChainRecord)> {
    let (mut history, mut records) = (HistoryGenerator::new(0..AIRCRAFT_COUNT), Vec::new());
    for _ in 0..COMMAND_COUNT / 100 {
        let transaction = history.create_transaction(100);
        records
            .extend(transaction.chain_changes.iter().map(|change| (change.aircraft, change.record.clone().unwrap())));
        writer.commit_transaction(&transaction).unwrap();
    }
    records
}

fn seal_all(writer: &mut JournalWriter) {
    writer.sealer.limits = LIMITS;
    while writer.take_seal_step().unwrap() {
        std::thread::yield_now();
    }
}

/// Returns the answers of the journal, and its directory after sealing.
fn create_sealed_journal() -> (TempDir, Answers) {
    let (directory, mut writer, _) = create_journal();
    let records = commit_history(&mut writer);
    let expected = read_answers(directory.path(), records);
    seal_all(&mut writer);
    assert!(list_segments(&writer.connection).unwrap().len() > index::MERGE_FACTOR);
    (directory, expected)
}

#[derive(Debug, PartialEq)]
struct Answers {
    records: Vec<(u32, ChainRecord)>,
    commands: Vec<Option<Command>>,
    stored_records: Vec<Option<gerrow_uplink::StoredRecord>>,
    summaries: Vec<gerrow_uplink::JournalSummary>,
    searches: Vec<Vec<CommandId>>,
    changes: Vec<Command>,
}

fn search_all(view: &JournalView, mut query: HistoryQuery) -> Vec<CommandId> {
    let mut ids = Vec::new();
    loop {
        let page = view.search_history(&query, 37).unwrap();
        ids.extend(page.commands.into_iter().map(|command| command.id));
        let Some(next) = page.next else { return ids };
        query.before = Some(next);
    }
}

fn read_answers(directory: &Path, records: Vec<(u32, ChainRecord)>) -> Answers {
    let reader = JournalReader::open_journal(directory).unwrap();
    let view = reader.begin_read().unwrap();
    let oldest_id = format_generated_id(0).as_str().to_uppercase();
    let queries = serde_json::json!([
        {}, {"aircraft": 1}, {"state": "refused"}, {"action": "release-cargo", "aircraft": 2}, {"operator": " DAY"},
        {"operator": "night"}, {"search": oldest_id}, {"search": oldest_id[..19]}, {"search": "%"},
    ]);
    let queries: Vec<HistoryQuery> = serde_json::from_value(queries).unwrap();
    let mut changes: Vec<Command> = Vec::new();
    while let page = view.list_changes(changes.last().map_or(0, |last| last.event_id), 50).unwrap()
        && !page.is_empty()
    {
        changes.extend(page);
    }
    Answers {
        commands: (0..COMMAND_COUNT + 50)
            .map(|index| view.find_command(&format_generated_id(index)).unwrap())
            .collect(),
        stored_records: Vec::from_iter(
            records.iter().map(|(aircraft, record)| view.find_record(*aircraft, record.compute_mark()).unwrap()),
        ),
        summaries: (0..AIRCRAFT_COUNT).map(|aircraft| view.read_summary(aircraft).unwrap()).collect(),
        searches: queries.into_iter().map(|query| search_all(&view, query)).collect(),
        changes,
        records,
    }
}

#[track_caller]
fn assert_answers(directory: &Path, expected: &Answers) {
    let actual = read_answers(directory, expected.records.clone());
    assert_eq!(actual.summaries, expected.summaries);
    assert_eq!(actual.searches, expected.searches);
    assert!(actual == *expected);
    verify_journal(&directory.join(FILE_NAME)).unwrap();
}

fn list_paths(directory: &Path) -> Vec<PathBuf> {
    let connection = open_connection(&directory.join(FILE_NAME)).unwrap();
    let files = Vec::from_iter(list_segments(&connection).unwrap().iter().flat_map(SegmentInfo::iter_files));
    files.into_iter().map(|file| file.name.get_path(&find_directory(&connection).unwrap())).collect()
}

/// Returns the number of chunks of files.
fn download_journal(source: &Path, directory: &Path) -> usize {
    let (mut writer, mut chunks) = (JournalWriter::open_journal(directory).unwrap().0, Vec::new());
    let held_names = list_file_names(&get_segment_directory(&writer.get_path())).unwrap();
    let collect_chunk = |chunk| {
        chunks.push(chunk);
        true
    };
    JournalReader::open_journal(source).unwrap().export_journal(held_names, collect_chunk).unwrap();
    let file_chunk_count = chunks.iter().filter(|chunk| matches!(chunk, SnapshotChunk::File(_))).count();
    let mut chunks = chunks.into_iter();
    writer.import_snapshot(|| chunks.next().context("the download has no end")).unwrap();
    file_chunk_count
}

fn flip_bit(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 4;
    fs::write(path, bytes).unwrap();
}

#[test]
fn sealing_empties_the_tables_and_changes_no_answer() {
    let (directory, expected) = create_sealed_journal();
    assert!(expected.searches.iter().filter(|ids| !ids.is_empty()).count() == 7);
    assert_answers(directory.path(), &expected);
    let connection = open_connection(&directory.path().join(FILE_NAME)).unwrap();
    for table in ["commands", "chain_records"] {
        let row_count: u32 =
            connection.query_one(&format!("SELECT count(*) FROM {table}"), [], |row| row.get(0)).unwrap();
        assert!(row_count < 180, "{table} has {row_count} rows");
    }
    assert_eq!(count_commands(&connection).unwrap(), COMMAND_COUNT);
}

/// P2: a fetch can deliver an old command again.
#[test]
fn sealed_command_keeps_its_outcome_and_gains_only_its_cancellation() {
    let (directory, expected) = create_sealed_journal();
    let (mut writer, oldest) =
        (JournalWriter::open_journal(directory.path()).unwrap().0, expected.commands[0].as_ref().unwrap());
    let repeated = create_transition(oldest.aircraft, &oldest.get_spec(), CommandState::Sent, 1);
    assert!(writer.commit_writes(std::slice::from_ref(&repeated)).unwrap().is_empty());
    writer.commit_writes(&[Write { change: Change::Cancelled { operator: "night".into() }, ..repeated }]).unwrap();
    for sealing_round in 0..2 {
        let reader = JournalReader::open_journal(directory.path()).unwrap();
        let view = reader.begin_read().unwrap();
        let command = view.find_command(&oldest.id).unwrap().unwrap();
        assert_eq!((command.cancelled_by.as_deref(), &command.stages), (Some("night"), &oldest.stages));
        let query = HistoryQuery { search: Some(oldest.id.as_str().into()), ..HistoryQuery::default() };
        assert_eq!(view.search_history(&query, 5).unwrap().commands, [command], "round {sealing_round}");
        drop(view);
        fill_journal(&mut writer, 200);
        seal_all(&mut writer);
    }
}

#[test]
fn search_keeps_the_leading_spaces_of_a_sealed_id() {
    let (directory, mut writer, reader) = create_journal();
    for (sequence, id) in [(1, " b"), (2, "b")] {
        let spec = create_spec(id, reference::SET_HEADING);
        let refusal = create_transition(0, &spec, CommandState::Refused, sequence);
        writer.commit_writes(&[create_submission(0, &spec, "day"), refusal]).unwrap();
    }
    commit_history(&mut writer);
    seal_all(&mut writer);
    let connection = open_connection(&directory.path().join(FILE_NAME)).unwrap();
    assert!(!connection.prepare("SELECT 1 FROM commands WHERE id = ' b'").unwrap().exists([]).unwrap());
    for (search, expected) in [(" b", " b"), ("  b ", "b")] {
        let query = HistoryQuery { search: Some(search.into()), ..HistoryQuery::default() };
        assert_eq!(search_all(&reader.begin_read().unwrap(), query), [expected.parse().unwrap()]);
    }
}

#[test]
fn crash_before_the_rows_are_deleted_changes_no_answer() {
    let (directory, mut writer, _) = create_journal();
    let records = commit_history(&mut writer);
    let expected = read_answers(directory.path(), records);
    let entries = query_rows(&writer.connection, "SELECT entry FROM commands ORDER BY event_id LIMIT 100", []).unwrap();
    let contents = Contents { entries, chain_rows: Vec::new() };
    let segment = write_segment(&find_directory(&writer.connection).unwrap(), &[], &contents).unwrap();
    append_segment(&writer.connection, &segment).unwrap();
    assert_answers(directory.path(), &expected);
    seal_all(&mut writer);
    assert_answers(directory.path(), &expected);
}

/// P2: no damage makes a used ID look new.
#[test]
fn flipped_bit_fails_a_look_up_with_the_file_s_name_or_changes_no_answer() {
    let (directory, expected) = create_sealed_journal();
    let paths = list_paths(directory.path());
    let merged_index = paths.iter().find(|path| path.extension().unwrap() == "index").unwrap();
    let (reader, mut detected_count) = (JournalReader::open_journal(directory.path()).unwrap(), 0);
    for path in [&paths[0], merged_index] {
        for offset in (0..fs::metadata(path).unwrap().len() as usize).step_by(701) {
            flip_bit(path, offset);
            for command in expected.commands.iter().flatten().take(70).step_by(7) {
                match reader.begin_read().unwrap().find_command(&command.id) {
                    Ok(found) => assert_eq!(found.as_ref(), Some(command), "offset {offset}"),
                    Err(error) => {
                        assert!(is_damage(&error) && error.to_string().contains(path.to_str().unwrap()), "{error}");
                        detected_count += 1;
                    }
                }
            }
            let catalog = Catalog::load(&reader.begin_read().unwrap().connection).unwrap();
            assert!(is_damage(&catalog.verify_files(0).unwrap_err()), "offset {offset}");
            flip_bit(path, offset);
        }
    }
    assert!(detected_count > 20, "{detected_count}");
}

#[test]
fn damaged_or_missing_file_is_repaired_by_a_download_of_that_file() {
    let (source, expected) = create_sealed_journal();
    let (directory, _) = create_sealed_journal();
    type DamageFile = fn(&Path);
    let damages: [(DamageFile, usize); 3] = [
        (|path| flip_bit(path, 100), 1),
        (|path| fs::remove_file(path).unwrap(), 1),
        // The segment's index is rebuilt from its blocks.
        (|path| flip_bit(path, fs::metadata(path).unwrap().len() as usize - 1), 0),
    ];
    for (damage_file, expected_file_count) in damages {
        damage_file(&list_paths(directory.path())[1]);
        let error = verify_journal(&directory.path().join(FILE_NAME)).unwrap_err();
        mark_as_damaged(directory.path(), &error).unwrap();
        assert_eq!(download_journal(source.path(), directory.path()), expected_file_count, "{error}");
        assert_answers(directory.path(), &expected);
    }
    let empty = tempfile::tempdir().unwrap();
    assert_eq!(download_journal(source.path(), empty.path()), list_paths(source.path()).len());
    assert_answers(empty.path(), &expected);
}

/// P2: the gateway fetches a missing record and its ancestors, and takes no ID of its actuator for new until then.
#[test]
fn each_command_that_a_single_gateway_loses_is_missing_from_its_chain() {
    let (directory, expected) = create_sealed_journal();
    let paths = list_paths(directory.path());
    flip_bit(&paths[1], 100);
    fs::remove_file(&paths[4]).unwrap();
    mark_as_damaged(directory.path(), &anyhow::anyhow!("a segment is damaged")).unwrap();
    drop(JournalWriter::open_journal(directory.path()).unwrap());
    let mut actual = read_answers(directory.path(), expected.records.clone());
    let lost_count = actual.commands.iter().take(COMMAND_COUNT as usize).filter(|command| command.is_none()).count();
    assert!((100..=170).contains(&lost_count), "{lost_count}");
    for (index, (aircraft, record)) in expected.records.iter().enumerate().rev() {
        let chain_index = gerrow_protocol::message::get_chain_index(record.get_actuator());
        let missing = &mut actual.summaries[*aircraft as usize].chains[chain_index].state.missing;
        let is_missing = missing.remove(&record.compute_mark());
        assert!(actual.commands[index].is_some() || is_missing, "command {index}");
        assert!(actual.commands[index].is_some() || actual.stored_records[index].is_none(), "command {index}");
        let is_absent = |parent: &&Mark| {
            let position = expected.records.iter().position(|(_, record)| record.compute_mark() == **parent);
            actual.stored_records[position.unwrap()].is_none()
        };
        missing.extend(record.parents.iter().filter(|_| is_missing).filter(is_absent));
    }
}

#[test]
fn journal_that_loses_its_database_keeps_its_sealed_commands_and_their_setpoints() {
    let (directory, expected) = create_sealed_journal();
    let segments = list_segments(&open_connection(&directory.path().join(FILE_NAME)).unwrap()).unwrap();
    let sealed_count = segments.iter().map(|segment| segment.command_count as usize).sum();
    fs::write(directory.path().join(FILE_NAME), "").unwrap();
    drop(JournalWriter::open_journal(directory.path()).unwrap());
    let actual = read_answers(directory.path(), expected.records.clone());
    assert!(actual.commands[..sealed_count] == expected.commands[..sealed_count]);
    let last = expected.commands[..sealed_count].iter().flatten().rfind(|command| {
        (command.aircraft, command.action, command.state) == (0, reference::SET_HEADING, CommandState::Executed)
    });
    let mut setpoints = actual.summaries[0].ranked_setpoints.iter();
    assert!(setpoints.any(|record| record.spec.id == last.unwrap().id));
    assert!(actual.summaries[0].chains[0].head.is_some());
}

fn count_bytes_read_by_thread() -> u64 {
    let text = fs::read_to_string("/proc/thread-self/io").unwrap();
    text.lines().find_map(|line| line.strip_prefix("rchar: ")).unwrap().parse().unwrap()
}

/// The replica is away until `open_journal` returns.
#[test]
#[should_panic(expected = "bug 750")]
fn rebuild_does_not_read_the_whole_history_before_the_journal_opens() {
    let (directory, _) = create_sealed_journal();
    let paths = list_paths(directory.path());
    let segments = paths.iter().filter(|path| path.extension().is_some_and(|extension| extension == "segment"));
    let segment_bytes: u64 = segments.map(|path| path.metadata().unwrap().len()).sum();
    let (empty_directory, ..) = create_journal();
    let [total_bytes, fixed_bytes] = [directory, empty_directory].map(|directory| {
        fs::write(directory.path().join(FILE_NAME), "").unwrap();
        let previous_bytes = count_bytes_read_by_thread();
        drop(JournalWriter::open_journal(directory.path()).unwrap());
        count_bytes_read_by_thread() - previous_bytes
    });
    let read_bytes = total_bytes.saturating_sub(fixed_bytes);
    assert!(read_bytes < segment_bytes, "bug 750: read {read_bytes} bytes for segments of {segment_bytes}");
}

/// A symbolic link to itself fails `open` with an error that says nothing about the segment's contents.
#[test]
fn rebuild_fails_rather_than_omit_a_segment_that_it_cannot_open() {
    let (directory, _) = create_sealed_journal();
    let paths = list_paths(directory.path());
    fs::write(directory.path().join(FILE_NAME), "").unwrap();
    let path = paths.iter().find(|path| path.extension().is_some_and(|extension| extension == "segment")).unwrap();
    fs::remove_file(path).unwrap();
    std::os::unix::fs::symlink(path, path).unwrap();
    let error = JournalWriter::open_journal(directory.path()).err().expect("the rebuild fails");
    assert!(error.to_string().contains(path.to_str().unwrap()), "{error}");
}

#[test]
fn backup_holds_the_segments_or_adds_the_new_ones_to_their_directory() {
    let ((source, expected), output) = (create_sealed_journal(), tempfile::tempdir().unwrap());
    let shared_directory = output.path().join("segments");
    for (name, segment_directory) in [("whole", None), ("first", Some(&*shared_directory))] {
        let (location, target) =
            (BackupLocation { path: &output.path().join(name), segment_directory }, tempfile::tempdir().unwrap());
        assert_eq!(back_up_journal(source.path(), 0, location).unwrap().command_count, COMMAND_COUNT);
        assert_eq!(restore_journal(location, target.path()).unwrap().0.command_count, COMMAND_COUNT);
        assert_answers(target.path(), &expected);
    }
    // Bug 940: the next backup repairs a damaged copy.
    let path = &list_paths(source.path())[0];
    flip_bit(&shared_directory.join(path.file_name().unwrap()), 100);
    let location = BackupLocation { path: &output.path().join("repair"), segment_directory: Some(&shared_directory) };
    back_up_journal(source.path(), 0, location).unwrap();
    restore_journal(location, tempfile::tempdir().unwrap().path()).unwrap();

    // It reads no block of the journal that has an intact copy.
    flip_bit(path, 100);
    let location = BackupLocation { path: &output.path().join("second"), segment_directory: Some(&shared_directory) };
    back_up_journal(source.path(), 0, location).unwrap();

    let target = tempfile::tempdir().unwrap();
    let describe_restore =
        |location: BackupLocation| format!("{:#}", restore_journal(location, target.path()).err().unwrap());
    assert!(describe_restore(location.path.into()).contains("--segment-directory"));
    flip_bit(&shared_directory.join(path.file_name().unwrap()), 100);
    assert!(describe_restore(location).contains(path.file_name().unwrap().to_str().unwrap()));
}

#[test]
#[ignore = "a measurement: it needs 1 GB of disk for each million of SEALED_COMMAND_COUNT"]
fn measure_journal_with_a_long_history() {
    let command_count: u64 = std::env::var("SEALED_COMMAND_COUNT").map_or(1_000_000, |text| text.parse().unwrap());
    let (directory, mut writer, reader) = create_journal();
    let mut history = HistoryGenerator::new(0..4000);
    history.append_segments(&mut writer, command_count.div_ceil(32_768), 32_768);
    (0..8).for_each(|_| drop(writer.commit_transaction(&history.create_transaction(5000)).unwrap()));
    drop(writer);
    let byte_count: u64 = list_paths(directory.path()).iter().map(|path| fs::metadata(path).unwrap().len()).sum();
    println!("{command_count} commands, {} B each", byte_count / command_count);
    let measure_time = |name: &str, work: &mut dyn FnMut()| {
        let durations = [(); 3].map(|()| {
            let start_time = Instant::now();
            work();
            start_time.elapsed()
        });
        println!("{name}: {durations:.2?}");
    };
    measure_time("check", &mut || verify_journal(&directory.path().join(FILE_NAME)).unwrap());
    let find_command = |index| reader.begin_read().unwrap().find_command(&format_generated_id(index)).unwrap();
    measure_time("1,000 new IDs", &mut || assert!((1 << 40..).take(1000).all(|index| find_command(index).is_none())));
    measure_time("1,000 old IDs", &mut || {
        assert!((0..command_count).step_by(command_count as usize / 1000).all(|index| find_command(index).is_some()))
    });
    let query = HistoryQuery { search: Some(format_generated_id(0).as_str().into()), ..HistoryQuery::default() };
    measure_time("search for the oldest ID", &mut || {
        assert_eq!(search_all(&reader.begin_read().unwrap(), query.clone()).len(), 1)
    });
    let output = tempfile::tempdir().unwrap();
    measure_time("first and next backups", &mut || {
        let (path, segment_directory) = (output.path().join("backup"), output.path().join("segments"));
        let location = BackupLocation { path: &path, segment_directory: Some(&segment_directory) };
        back_up_journal(directory.path(), 0, location).unwrap();
        fs::remove_file(path).unwrap();
    });
    drop(output);
    measure_time("plain copy with fsync", &mut || {
        let output = tempfile::tempdir().unwrap();
        for path in list_paths(directory.path()) {
            let copy_path = output.path().join(path.file_name().unwrap());
            fs::write(&copy_path, fs::read(&path).unwrap())
                .and_then(|()| fs::File::open(copy_path)?.sync_all())
                .unwrap();
        }
    });
    measure_time("download without the network", &mut || {
        let (_output, mut copy, _) = create_journal();
        let (source, (sender, chunks)) =
            (JournalReader::open_journal(directory.path()).unwrap(), std::sync::mpsc::sync_channel(4));
        std::thread::spawn(move || source.export_journal(Vec::new(), |chunk| sender.send(chunk).is_ok()));
        copy.import_snapshot(|| Ok(chunks.recv()?)).unwrap();
    });
    measure_time("start", &mut || drop(JournalWriter::open_journal(directory.path()).unwrap()));
    measure_time("rebuild after damage", &mut || {
        mark_as_damaged(directory.path(), &anyhow::anyhow!("a measurement")).unwrap();
        drop(JournalWriter::open_journal(directory.path()).unwrap());
    });
}

#[test]
fn another_journal_imports_one_aircraft_with_its_sealed_rows_once() {
    let ((source_directory, expected), (directory, mut writer, _)) = (create_sealed_journal(), create_journal());
    let source = JournalReader::open_journal(source_directory.path()).unwrap();
    let mut last_event_ids = Vec::new();
    for _ in 0..2 {
        let mut export = AircraftExport::new(1);
        let mut read_chunks = |scope| export.read_chunks(&source.begin_read().unwrap(), scope).unwrap();
        let chunks = [ExportScope::FinalCommands, ExportScope::AllCommands].map(&mut read_chunks).concat();
        assert!(read_chunks(ExportScope::AllCommands).is_empty());
        let edits = chunks.into_iter().map(ValueEdit::ImportRows).collect();
        let applied = writer.commit_transaction(&Transaction { edits, ..Transaction::default() }).unwrap();
        assert!(!applied.edit_results.contains(&false));
        seal_all(&mut writer);
        last_event_ids.push(writer.state.last_event_id);
    }
    assert_eq!(last_event_ids[0], last_event_ids[1]);
    let actual = read_answers(directory.path(), expected.records.clone());
    let clear_event_id = |command: &Command| Command { event_id: 0, ..command.clone() };
    let expected_commands = expected.commands.iter().flatten().filter(|command| command.aircraft == 1);
    assert!(actual.commands.iter().flatten().map(clear_event_id).eq(expected_commands.map(clear_event_id)));
    assert_eq!((&actual.searches[0], &actual.summaries[1]), (&expected.searches[1], &expected.summaries[1]));
    for ((aircraft, _), records) in
        expected.records.iter().zip(actual.stored_records.iter().zip(&expected.stored_records))
    {
        assert_eq!(records.0.as_ref(), records.1.as_ref().filter(|_| *aircraft == 1));
    }
    verify_journal(&directory.path().join(FILE_NAME)).unwrap();
}
