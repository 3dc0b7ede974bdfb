//! Searches that verify their indexes, as they do until the check at a start has ended.

use std::fs;

use super::*;
use crate::api::{EventQuery, Update};

/// Returns the event IDs that each search finds, or its error. The searches use every index that a client's can.
fn run_searches(path: &Path) -> Vec<Result<Vec<u64>>> {
    let reader = JournalReader::open_file(path).unwrap();
    let view = reader.begin_read().unwrap();
    view.enable_index_verification();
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
    let updates = view.verify_updates(0).and_then(|()| view.list_updates(0, u32::MAX));
    let event_queries: Vec<EventQuery> =
        serde_json::from_str(r#"[{}, {"aircraft": 3}, {"kind": "silent"}, {"aircraft": 3, "kind": "silent"}]"#)
            .unwrap();
    let mut results = vec![updates.map(|updates| updates.iter().map(get_event_id).collect())];
    results.extend(list_queries().into_iter().map(search_history));
    results.extend(event_queries.into_iter().map(search_events));
    results
}

#[test]
fn flipped_bit_in_an_index_fails_a_verified_search_or_changes_no_result() {
    const PAGE_BYTES: usize = 4096;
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
