//! Damaged files and snapshots.

use std::fs;
use std::path::PathBuf;

use super::super::verification::verify_journal;
use super::*;

const COMMAND_COUNT: usize = 60;

fn read_contents(reader: &JournalReader) -> Result<(Vec<Command>, Option<String>)> {
    let view = reader.begin_read()?;
    Ok((view.list_changes(0, u32::MAX)?, view.find_value("test/key")?))
}

/// Returns the directory of a closed journal, and its contents.
fn create_closed_journal() -> (TempDir, (Vec<Command>, Option<String>)) {
    let (directory, mut writer, reader) = create_journal();
    fill_journal(&mut writer, COMMAND_COUNT as u64);
    let edits = vec![ValueEdit::Put(vec![StoredValue { key: "test/key".into(), json: "7".into() }])];
    writer.commit_transaction(&Transaction { edits, ..Transaction::default() }).unwrap();
    (directory, read_contents(&reader).unwrap())
}

pub fn list_kept_files(directory: &TempDir, name_part: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|file| file.unwrap().path());
    let is_match = |name: &str| name.contains(name_part) && !name.ends_with("-wal") && !name.ends_with("-shm");
    paths.filter(|path| is_match(path.to_str().unwrap())).collect()
}

pub fn reopen_journal(directory: &TempDir) -> JournalReader {
    JournalWriter::open_journal(directory.path()).unwrap();
    JournalReader::open_journal(directory.path()).unwrap()
}

#[test]
fn flipped_bit_is_detected_or_changes_no_answer() {
    let (directory, expected) = create_closed_journal();
    let path = directory.path().join(FILE_NAME);
    let (intact, mut detected_count) = (fs::read(&path).unwrap(), 0);
    for offset in (0..108).chain((108..intact.len()).step_by(61)) {
        let mut bytes = intact.clone();
        bytes[offset] ^= 1 << (offset % 8);
        let path = path.with_added_extension(offset.to_string());
        fs::write(&path, bytes).unwrap();
        match verify_journal(&path) {
            Ok(()) => {
                let reader = JournalReader::open_file(&path).unwrap();
                assert_eq!(read_contents(&reader).unwrap(), expected, "offset {offset}");
                assert!(
                    expected.0.iter().all(|command| reader
                        .begin_read()
                        .unwrap()
                        .find_command(&command.id)
                        .unwrap()
                        .as_ref()
                        == Some(command))
                );
            }
            Err(error) => {
                assert!(is_damage(&error), "offset {offset}: {error:?}");
                detected_count += 1;
            }
        }
        fs::remove_file(path).unwrap();
    }
    assert!(detected_count > COMMAND_COUNT, "{detected_count}");
}

#[test]
fn damaged_file_is_kept_and_only_intact_rows_carry_over() {
    type DamageFile = fn(&mut Vec<u8>);
    let flip_row_bit: DamageFile = |bytes| {
        let offset = bytes.windows(6).rposition(|window| window == b"\x05night").unwrap();
        bytes[offset + 1] ^= 1;
    };
    let cases: [(&str, DamageFile, usize); 7] = [
        ("a row's bit", flip_row_bit, COMMAND_COUNT - 1),
        ("the version's bit", |bytes| bytes[63] ^= 1, COMMAND_COUNT),
        ("an index page", |bytes| bytes[7 * 4096..8 * 4096].fill(0), COMMAND_COUNT),
        ("the last page", |bytes| bytes.truncate(bytes.len() - 4096), COMMAND_COUNT / 2),
        ("the header", |bytes| bytes[0] ^= 1, COMMAND_COUNT),
        ("the first page", |bytes| bytes[..4096].fill(0), COMMAND_COUNT),
        ("everything", Vec::clear, 0),
    ];
    for (name, damage_file, min_intact_count) in cases {
        let (directory, (expected, _)) = create_closed_journal();
        let path = directory.path().join(FILE_NAME);
        open_connection(&path).unwrap().execute_batch("VACUUM").unwrap();
        let mut bytes = fs::read(&path).unwrap();
        damage_file(&mut bytes);
        fs::write(&path, &bytes).unwrap();
        let (commands, _) = read_contents(&reopen_journal(&directory)).unwrap();
        assert!(commands.len() >= min_intact_count, "{name}: {} commands", commands.len());
        assert!(commands.iter().all(|command| expected.contains(command)), "{name}");
        let [kept_path] = &list_kept_files(&directory, "damaged")[..] else { panic!("{name}: no file was kept") };
        assert!(fs::read(kept_path).unwrap() == bytes, "{name}");
        verify_journal(&path).unwrap();
    }
}

/// A download moves the tables' roots, so only the file's own schema leads to the rows.
#[test]
fn flipped_bit_in_the_header_of_a_downloaded_journal_loses_no_row() {
    let ((source_directory, expected), (directory, mut writer, reader)) = (create_closed_journal(), create_journal());
    let (sender, chunks) = std::sync::mpsc::channel();
    reopen_journal(&source_directory).export_snapshot(|chunk| sender.send(chunk).is_ok()).unwrap();
    writer.import_snapshot(|| Ok(chunks.recv()?)).unwrap();
    drop((writer, reader));
    let intact = fs::read(directory.path().join(FILE_NAME)).unwrap();
    for offset in [0, 16, 17, 18, 19, 20, 21, 22, 23, 28, 31, 47, 59, 100] {
        let mut bytes = intact.clone();
        bytes[offset] ^= 1;
        let directory = super::chains::install_journal(&bytes);
        assert!(read_contents(&reopen_journal(&directory)).unwrap() == expected, "offset {offset}");
        assert!(list_kept_files(&directory, "salvage").is_empty());
    }
}

/// P2: each table matches its indexes, and a start would sign the queued row again.
#[test]
fn row_that_is_older_than_its_chain_record_is_damage_and_the_record_is_fetched_again() {
    let (directory, mut writer, reader) = create_journal();
    let spec = create_spec("drop", reference::RELEASE_CARGO);
    writer.commit_writes(&[create_submission(0, &spec, "day")]).unwrap();
    let find_row = |connection: &Connection| transaction::find_entry(connection, 0, &spec.id).unwrap().unwrap();
    let queued = find_row(&writer.connection);
    writer.commit_writes(&[create_transition(0, &spec, CommandState::Executed, 1)]).unwrap();
    let mark = find_row(&writer.connection).record.mark.unwrap();
    transaction::store_entry(&writer.connection, &queued, true).unwrap();
    assert!(is_damage(&verify_journal(&writer.get_path()).unwrap_err()));
    drop((writer, reader));

    let reader = reopen_journal(&directory);
    let view = reader.begin_read().unwrap();
    assert_eq!(view.find_command(&spec.id).unwrap(), Some(queued.into()));
    assert_eq!(view.find_record(0, mark).unwrap(), None);
    verify_journal(&directory.path().join(FILE_NAME)).unwrap();
}

/// A client sees an entry's effect before that is synced, so after a power cut it can be in the log alone.
#[test]
fn rebuild_applies_the_entries_that_only_the_log_holds() {
    let (directory, mut writer, reader) = create_journal();
    fill_journal(&mut writer, 3);
    let (base, spec) = (writer.state.applied, create_spec("last", reference::RELEASE_CARGO));
    let transaction = Transaction { writes: vec![create_submission(0, &spec, "day")], ..Transaction::default() };
    let data = postcard::to_stdvec(&transaction).unwrap().into();
    let entries = vec![raft::eraftpb::Entry { term: base.term, index: base.index + 1, data, ..Default::default() }];
    writer.append_entries(&[LogWrite { number: 0, term: base.term, base, entries, ..Default::default() }]).unwrap();
    drop((writer, reader));
    mark_as_damaged(directory.path(), &anyhow::anyhow!("found by a reader")).unwrap();
    let command = reopen_journal(&directory).begin_read().unwrap().find_command(&spec.id).unwrap().unwrap();
    assert_eq!((command.operator.as_deref(), command.ttl_ms), (Some("day"), Some(500)));
}

#[test]
fn damaged_write_ahead_log_is_kept_and_an_intact_or_reused_one_is_not() {
    const FRAME_BYTES: usize = 24 + 4096;
    let (source, mut writer, _reader) = create_journal();
    fill_journal(&mut writer, 20 * COMMAND_COUNT as u64);
    run_checkpoint(&writer.connection, "RESTART").unwrap();
    events::fill_events(&mut writer, 10, 1_000_000);
    let end = 32 + run_checkpoint(&writer.connection, "NOOP").unwrap() as usize * FRAME_BYTES;
    let intact = fs::read(source.path().join("journal.sqlite-wal")).unwrap();
    assert!(intact.len() > end + FRAME_BYTES);
    let change_bytes = |change: &dyn Fn(&mut Vec<u8>)| {
        let mut bytes = intact.clone();
        change(&mut bytes);
        bytes
    };
    let offsets = (0..60).step_by(4).chain([end - FRAME_BYTES + 8, end - 1, end + 100]);
    let flips = offsets.map(|offset| (change_bytes(&|bytes| bytes[offset] ^= 1), offset < end));
    let others = [
        (intact.clone(), false),
        (change_bytes(&|bytes| bytes.truncate(end - 100)), true),
        (change_bytes(&|bytes| bytes[32 + FRAME_BYTES..][..FRAME_BYTES].fill(0)), true),
    ];
    for (index, (bytes, is_damaged)) in flips.chain(others).enumerate() {
        let directory = tempfile::tempdir().unwrap();
        fs::copy(writer.get_path(), directory.path().join(FILE_NAME)).unwrap();
        fs::write(directory.path().join("journal.sqlite-wal"), &bytes).unwrap();
        assert_eq!(read_contents(&reopen_journal(&directory)).unwrap().0.len(), 20 * COMMAND_COUNT);
        let kept = fs::read(directory.path().join("journal.sqlite-wal.damaged-1")).ok();
        assert!(kept == is_damaged.then_some(bytes), "case {index}");
    }
}

/// A current journal stands for a large old one.
#[test]
fn migration_of_several_chunks_keeps_every_command_in_order() {
    let (directory, mut writer, reader) = create_journal();
    fill_journal(&mut writer, 2 * snapshot::CHUNK_ROW_COUNT as u64 + 1);
    let path = directory.path().join("migrated");
    rebuild::build_file(&path, |target| migration::migrate_file(&writer.connection, VERSION, target)).unwrap();
    let [expected, actual] = [reader, JournalReader::open_file(&path).unwrap()].map(|reader| {
        reader.begin_read().unwrap().search_history(&HistoryQuery::default(), u32::MAX).unwrap().commands
    });
    assert!(actual == expected && actual.len() == 2 * snapshot::CHUNK_ROW_COUNT + 1);
    verify_journal(&path).unwrap();
}

#[test]
fn events_survive_a_rebuild_and_a_snapshot() {
    let (directory, mut writer, reader) = create_journal();
    events::fill_events(&mut writer, 10, 1_000_000);
    let expected = reader.begin_read().unwrap().list_events(0, 99).unwrap();
    drop((writer, reader));
    mark_as_damaged(directory.path(), &anyhow::anyhow!("found by a reader")).unwrap();
    let ((_copy_directory, mut copy, reader), (sender, chunks)) = (create_journal(), std::sync::mpsc::channel());
    reopen_journal(&directory).export_snapshot(|chunk| sender.send(chunk).is_ok()).unwrap();
    copy.import_snapshot(|| Ok(chunks.recv()?)).unwrap();
    assert_eq!((reader.begin_read().unwrap().list_events(0, 99).unwrap(), copy.state.last_event_id), (expected, 10));
}

#[test]
fn unreadable_file_and_marked_file_are_set_aside() {
    let (directory, expected) = create_closed_journal();
    mark_as_damaged(directory.path(), &anyhow::anyhow!("found by a reader")).unwrap();
    for _ in 0..2 {
        assert_eq!(read_contents(&reopen_journal(&directory)).unwrap(), expected);
        assert_eq!(list_kept_files(&directory, "damaged").len(), 1);
    }
    // Unlike a file without permissions, a directory is unreadable for root too.
    let path = directory.path().join(FILE_NAME);
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    assert_eq!(read_contents(&reopen_journal(&directory)).unwrap(), (Vec::new(), None));
    assert_eq!(list_kept_files(&directory, "damaged").len(), 2);
}

#[test]
fn snapshot_replaces_a_journal_entirely_or_not_at_all() {
    let (source_directory, expected) = create_closed_journal();
    let export_chunks = || {
        let mut chunks = Vec::new();
        let collect_chunk = |chunk| {
            chunks.push(chunk);
            true
        };
        reopen_journal(&source_directory).export_snapshot(collect_chunk).unwrap();
        chunks.into_iter()
    };
    let (directory, mut writer, reader) = create_journal();
    writer.commit_writes(&[create_submission(9, &create_spec("own", reference::SET_HEADING), "day")]).unwrap();
    let own_contents = read_contents(&reader).unwrap();
    for (chunk_count, expected) in [(3, own_contents), (4, expected)] {
        let mut chunks = export_chunks().take(chunk_count);
        let result = writer.import_snapshot(|| chunks.next().ok_or_else(|| anyhow::anyhow!("disconnected")));
        assert_eq!((result.is_ok(), read_contents(&reader).unwrap()), (chunk_count == 4, expected));
    }
    assert_eq!(writer.read_log().unwrap().base, LogPosition { term: 1, index: 2 });
    verify_journal(&directory.path().join(FILE_NAME)).unwrap();
}

#[test]
#[ignore = "a measurement; it writes 1 GB"]
fn measure_check_and_copy_of_a_million_commands() {
    let ((directory, mut writer, reader), (_copy_directory, mut copy, _)) = (create_journal(), create_journal());
    fill_journal(&mut writer, 1_000_000);
    let start = Instant::now();
    verify_journal(&directory.path().join(FILE_NAME)).unwrap();
    println!("check: {:.1?}", start.elapsed());
    let measure_build = |name: &str, fill_database: &dyn Fn(&Connection) -> Result<()>| {
        let (start, path) = (Instant::now(), directory.path().join(name));
        // This resets the peak of the resident memory.
        fs::write("/proc/self/clear_refs", "5").unwrap();
        let read_kib = |field: &str| -> u64 {
            let status = fs::read_to_string("/proc/self/status").unwrap();
            status.split_once(field).unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
        };
        let initial_kib = read_kib("VmHWM:");
        super::super::rebuild::build_file(&path, fill_database).unwrap();
        println!("{name}: {:.1?}, {} MiB more memory", start.elapsed(), (read_kib("VmHWM:") - initial_kib) >> 10);
        fs::remove_file(path).unwrap();
    };
    measure_build("rebuild", &|target| super::super::salvage::salvage_journal(&writer.get_path(), target).map(drop));
    measure_build("migration", &|target| super::super::migration::migrate_file(&writer.connection, VERSION, target));
    let (start, (sender, chunks)) = (Instant::now(), std::sync::mpsc::sync_channel(4));
    std::thread::spawn(move || reader.export_snapshot(|chunk| sender.send(chunk).is_ok()));
    copy.import_snapshot(|| Ok(chunks.recv()?)).unwrap();
    println!("copy: {:.1?}, {} MB", start.elapsed(), fs::metadata(copy.get_path()).unwrap().len() / 1_000_000);
}

#[test]
fn p2_two_rebuilds_of_one_journal_have_different_log_positions() {
    let (directory, _) = create_closed_journal();
    let [first, second] = [(); 2].map(|()| {
        super::super::rebuild::mark_as_damaged(directory.path(), &anyhow::anyhow!("a row is damaged")).unwrap();
        reopen_journal(&directory);
        super::super::raft_log::read_log(&open_connection(&directory.path().join(FILE_NAME)).unwrap()).unwrap().applied
    });
    assert!(first.term == second.term && first.index != second.index, "{first:?}, {second:?}");
}
