//! Stored events.

use gerrow_api::{AircraftEvent, EventKind, EventQuery};
use gerrow_record::Process;

use super::*;

/// Commits events that share their times in pairs, and that end at `end_time_us`.
pub fn fill_events(writer: &mut JournalWriter, event_count: u64, end_time_us: u64) {
    let create_event = |index: u64| {
        let kind = [EventKind::Silent, EventKind::Restarted, EventKind::Recovered][index as usize % 3];
        let time_unix_us = end_time_us - (event_count - index) / 2 * 86_400;
        let cause = "channel:1 started again after 0.5 s of silence".into();
        AircraftEvent::new(time_unix_us, (index % 400) as u32, kind, Process::CHANNELS[1], cause)
    };
    for start in (0..event_count).step_by(5000) {
        let events = (start..event_count.min(start + 5000)).map(create_event).collect();
        writer.commit_transaction(&Transaction { events, ..Transaction::default() }).unwrap();
    }
}

#[test]
fn pages_of_an_event_search_equal_a_full_scan() {
    let (_directory, mut writer, reader) = create_journal();
    fill_events(&mut writer, 4000, 200_000_000);
    let mut events = reader.begin_read().unwrap().list_events(0, u32::MAX).unwrap();
    events.sort_by_key(|event| std::cmp::Reverse(event.time_unix_us));
    for mask in 0..8 {
        let times_ms = (mask & 4 != 0).then(|| events[3000].time_unix_us / 1000..=events[100].time_unix_us / 1000);
        let mut query = EventQuery {
            aircraft: (mask & 1 != 0).then_some(7),
            kind: (mask & 2 != 0).then_some(EventKind::Restarted),
            since_ms: times_ms.as_ref().map(|times_ms| *times_ms.start()),
            until_ms: times_ms.as_ref().map(|times_ms| *times_ms.end()),
            ..EventQuery::default()
        };
        let mut expected = events.clone();
        expected.retain(|event| {
            query.aircraft.is_none_or(|aircraft| aircraft == event.aircraft)
                && query.kind.is_none_or(|kind| kind == event.kind)
                && times_ms.as_ref().is_none_or(|times_ms| times_ms.contains(&(event.time_unix_us / 1000)))
        });
        let mut found = Vec::new();
        while found.is_empty() || query.before.is_some() {
            let page = reader.begin_read().unwrap().search_events(&query, 3).unwrap();
            assert!(!page.events.is_empty(), "{query:?}");
            found.extend(page.events);
            query.before = page.next;
        }
        assert!(found == expected, "{query:?}");
    }
}

#[test]
fn oldest_events_are_deleted_past_the_retention() {
    let (_directory, mut writer, reader) = create_journal();
    fill_events(&mut writer, 3, 1_000_000);
    writer.connection.execute("UPDATE events SET number = 2000000 WHERE number = 3", []).unwrap();
    fill_events(&mut writer, 1, 2_000_000);
    assert_eq!(
        reader.begin_read().unwrap().list_events(0, 9).unwrap().iter().map(|event| event.event_id).collect::<Vec<_>>(),
        [2, 3, 4]
    );
}

#[test]
#[ignore = "it writes a day's events into the journal in $JOURNAL_DIRECTORY, for browser.measure_views"]
fn create_journal_with_a_day_of_events() {
    let directory = std::env::var("JOURNAL_DIRECTORY").expect("JOURNAL_DIRECTORY is set");
    fill_events(&mut JournalWriter::open_journal(directory.as_ref()).unwrap().0, 2_000_000, read_unix_time_us());
}
