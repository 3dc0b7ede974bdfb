//! Damaged and outdated pages of the indexes, and the check that runs beside a gateway.

use std::fs;
use std::os::unix::fs::FileExt;

use gerrow_api::{EventQuery, Update};

use super::super::verification::{ROWS_PER_TRANSACTION, verify_in_steps, verify_journal};
use super::*;
use gerrow_page_checksums::PAGE_BYTES;

/// Returns the event IDs that each search finds, or its error. The searches use every index that a client's can.
fn run_searches(path: &Path) -> Vec<Result<Vec<u64>>> {
    let reader = JournalReader::open_file(path).unwrap();
    let view = reader.begin_read().unwrap();
    let search_history = |mut query: HistoryQuery| {
        let mut event_ids = Vec::new();
        loop {
            let page = view.search_history(&query, 5)?;
            event_ids.extend(page.commands.iter().map(|command| command.event_id));
            let Some(next) = page.next else { return Ok(event_ids) };
            query.before = Some(next);
        }
    };
    let search_events = |mut query: EventQuery| {
        let mut event_ids = Vec::new();
        loop {
            let page = view.search_events(&query, 5)?;
            event_ids.extend(page.events.iter().map(|event| event.event_id));
            let Some(next) = page.next else { return Ok(event_ids) };
            query.before = Some(next);
        }
    };
    let get_event_id = |update: &Update| match update {
        Update::Command(command) => command.event_id,
        Update::Event(event) => event.event_id,
        _ => unreachable!("the journal stores only commands and events"),
    };
    let updates = view.list_updates(0, u32::MAX);
    let event_queries: Vec<EventQuery> =
        serde_json::from_str(r#"[{}, {"aircraft": 3}, {"kind": "silent"}, {"aircraft": 3, "kind": "silent"}]"#)
            .unwrap();
    let mut results = vec![updates.map(|updates| updates.iter().map(get_event_id).collect())];
    results.extend(list_queries().into_iter().map(search_history));
    results.extend(event_queries.into_iter().map(search_events));
    results
}

#[test]
fn flipped_bit_in_an_index_fails_a_search_or_changes_no_result() {
    let (directory, mut writer, reader) = create_journal();
    fill_journal(&mut writer, 8);
    events::fill_events(&mut writer, 8, 1_000_000);
    let sql = "SELECT rootpage FROM sqlite_schema WHERE type = 'index' AND tbl_name IN ('commands', 'events')";
    let root_pages: Vec<u32> =
        writer.connection.prepare(sql).unwrap().query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect();
    drop((writer, reader));
    let path = directory.path().join(FILE_NAME);
    let expected: Vec<_> = run_searches(&path).into_iter().map(Result::unwrap).collect();
    let (intact, mut detected_count) = (fs::read(&path).unwrap(), 0);
    for page_offset in root_pages.into_iter().map(|page| (page as usize - 1) * PAGE_BYTES) {
        // Bytes 3 and 4 of a page hold its cell count, and bytes 5 and 6 the offset of its cells.
        let cell_offset = usize::from(u16::from_be_bytes([intact[page_offset + 5], intact[page_offset + 6]]));
        for offset in (cell_offset..PAGE_BYTES).step_by(3).chain([4]).map(|offset| page_offset + offset) {
            let mut bytes = intact.clone();
            bytes[offset] ^= 1 << (offset % 8);
            fs::write(&path, bytes).unwrap();
            for (search_index, result) in run_searches(&path).into_iter().enumerate() {
                match result {
                    Ok(actual) => assert_eq!(actual, expected[search_index], "offset {offset}, search {search_index}"),
                    Err(error) => {
                        assert!(is_damage(&error), "offset {offset}, search {search_index}: {error:?}");
                        detected_count += 1;
                    }
                }
            }
        }
    }
    assert!(detected_count > 100, "{detected_count}");
}

#[test]
fn flipped_bit_in_the_write_ahead_log_fails_a_search_or_changes_no_result() {
    const FRAME_BYTES: usize = 24 + PAGE_BYTES;
    let (directory, mut writer, _reader) = create_journal();
    fill_journal(&mut writer, 8);
    events::fill_events(&mut writer, 8, 1_000_000);
    let expected: Vec<_> = run_searches(&writer.get_path()).into_iter().map(Result::unwrap).collect();
    let log_path = directory.path().join("journal.sqlite-wal");
    let (intact, log) = (fs::read(&log_path).unwrap(), fs::File::options().write(true).open(log_path).unwrap());
    let mut detected_count = 0;
    // Byte 4 of a page is the low byte of its cell count. A frame starts with its page's number.
    let frame_offsets = (32..intact.len()).step_by(FRAME_BYTES).filter(|&offset| intact[offset..][..4] != [0, 0, 0, 1]);
    for offset in frame_offsets.map(|frame_offset| frame_offset + 24 + 4) {
        log.write_all_at(&[intact[offset] ^ 8], offset as u64).unwrap();
        for (result, expected) in run_searches(&writer.get_path()).into_iter().zip(&expected) {
            assert!(result.as_ref().map_or_else(is_damage, |actual| actual == expected), "offset {offset}: {result:?}");
            detected_count += usize::from(result.is_err());
        }
        log.write_all_at(&[intact[offset]], offset as u64).unwrap();
    }
    assert!(detected_count > 20, "{detected_count}");
}

#[test]
fn check_finds_each_index_page_that_has_lost_a_write() {
    let (directory, mut writer, reader) = create_journal();
    let path = writer.get_path();
    let outdated = fs::read(&path).unwrap();
    fill_journal(&mut writer, 8);
    events::fill_events(&mut writer, 8, 1_000_000);
    let sql = "SELECT name, rootpage FROM sqlite_schema WHERE type = 'index'";
    let indexes: Vec<(String, u32)> =
        writer.connection.prepare(sql).unwrap().query_map([], |row| row.try_into()).unwrap().flatten().collect();
    drop((writer, reader));
    let intact = fs::read(&path).unwrap();
    assert!(indexes.len() > 10);
    for (index, root_page) in indexes {
        let (mut bytes, range) =
            (intact.clone(), (root_page as usize - 1) * PAGE_BYTES..root_page as usize * PAGE_BYTES);
        bytes[range.clone()].copy_from_slice(&outdated[range]);
        let path = directory.path().join(&index);
        fs::write(&path, bytes).unwrap();
        let error = verify_journal(&path).unwrap_err();
        assert!(is_damage(&error) && error.to_string().starts_with(&format!("the index {index} lacks")), "{error}");
    }
}

#[test]
fn check_lets_the_writer_empty_the_write_ahead_log_after_each_step() {
    let (_directory, mut writer, _) = create_journal();
    fill_journal(&mut writer, 8 * u64::from(ROWS_PER_TRANSACTION));
    let (connection, mut step_count) = (open_connection(&writer.get_path()).unwrap(), 0);
    let mut commit_and_checkpoint = || {
        step_count += 1;
        let spec = create_spec(&step_count.to_string(), reference::SET_HEADING);
        writer.commit_writes(&[create_submission(0, &spec, "day")]).unwrap();
        assert_eq!(run_checkpoint(&writer.connection, "TRUNCATE").unwrap(), 0, "step {step_count}");
    };
    verify_in_steps(&connection, &mut commit_and_checkpoint).unwrap();
    assert!(step_count > 16, "{step_count}");
}
