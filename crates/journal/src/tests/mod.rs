mod bounds;
mod chains;
mod damage;
mod events;
mod identity;
mod indexes;
mod old_rows;
mod owner;
mod positions;

use std::time::Instant;

use gerrow_api::HistoryQuery;
use gerrow_protocol::message::{self, SignedCommand};
use gerrow_record::{CommandAction, CommandState, Sequence, reference};
use tempfile::TempDir;

use super::checkpoint::{MIN_LOG_PAGES, run_checkpoint};
use super::history::MAX_EXAMINED_ROWS;
use super::*;
use crate::test_support::*;

/// P2: a commit between the queries of the two ID indexes is not damage.
#[test]
fn lookup_during_the_first_commit_of_an_id_reports_no_damage() {
    let (_directory, mut writer, reader) = create_journal();
    let specs: Vec<_> = (0..300).map(|index| create_spec(&format!("id-{index}"), reference::SET_HEADING)).collect();
    let ids: Vec<_> = specs.iter().map(|spec| spec.id.clone()).collect();
    let poller = std::thread::spawn(move || {
        for id in ids {
            while reader.begin_read()?.find_command(&id)?.is_none() {}
        }
        anyhow::Ok(())
    });
    for spec in &specs {
        writer.commit_writes(&[create_submission(0, spec, "day")]).unwrap();
    }
    poller.join().unwrap().unwrap();
}

#[test]
fn view_excludes_commits_after_its_first_query() {
    let (_directory, mut writer, reader) = create_journal();
    let (view, spec) = (reader.begin_read().unwrap(), create_spec("late", reference::SET_HEADING));
    assert_eq!(view.get_last_event_id().unwrap(), 0);
    writer.commit_writes(&[create_submission(0, &spec, "day")]).unwrap();
    assert_eq!(view.find_command(&spec.id).unwrap(), None);
    drop(view);
    assert!(reader.begin_read().unwrap().find_command(&spec.id).unwrap().is_some());
}

/// P2: a final state is never replaced.
#[test]
fn stages_accumulate_until_a_final_state() {
    let (_directory, mut writer, reader) = create_journal();
    let spec = create_spec("a/<b>\0", reference::RELEASE_CARGO);
    let states = [CommandState::Queued, CommandState::Sent, CommandState::Unknown, CommandState::Executed];
    writer.commit_writes(&[create_submission(3, &spec, "day"), create_transition(3, &spec, states[1], 1)]).unwrap();
    for state in [states[2], states[3], CommandState::Lost] {
        let committed = writer.commit_writes(&[create_transition(3, &spec, state, 1)]).unwrap();
        assert_eq!(committed.len(), usize::from(state != CommandState::Lost));
    }
    let command = reader.begin_read().unwrap().find_command(&spec.id).unwrap().unwrap();
    assert_eq!(command.stages.iter().map(|stage| stage.state).collect::<Vec<_>>(), states);
    assert_eq!((command.ttl_ms, command.operator.as_deref()), (Some(500), Some("day")));
}

/// P3: positions give the order of acceptance.
#[test]
fn positions_and_summary_survive_a_restart() {
    let (directory, mut writer, reader) = create_journal();
    let [old, new, open, imported, other, later] =
        ["old", "new", "open", "imported", "other", "later"].map(|id| create_spec(id, reference::SET_HEADING));
    let writes = [
        create_submission(1, &new, "day"),
        create_transition(1, &new, CommandState::Executed, 1 << 63),
        create_transition(1, &old, CommandState::Executed, 5),
        create_submission(2, &other, "day"),
        create_submission(1, &open, "day"),
        create_transition(1, &imported, CommandState::Lost, u64::MAX),
    ];
    writer.commit_writes(&writes).unwrap();
    drop(writer);

    let summary = reader.begin_read().unwrap().read_summary(1).unwrap();
    let open_commands = reader.begin_read().unwrap().read_open_commands(|| {}).unwrap();
    assert_eq!(open_commands[&1], [CommandRecord::new(open, Some(500))]);
    assert_eq!(Vec::from_iter(summary.executed_setpoints.into_iter().map(|record| record.spec)), [new]);
    assert_eq!(reader.begin_read().unwrap().list_unrecorded_changes().unwrap().len(), writes.len() - 1);

    let mut writer = JournalWriter::open_journal(directory.path()).unwrap().0;
    let last_event_id = reader.begin_read().unwrap().get_last_event_id().unwrap();
    let command = writer.commit_writes(&[create_submission(1, &later, "day")]).unwrap().remove(0).command;
    assert_eq!(command.position, Some(3));
    let view = reader.begin_read().unwrap();
    assert_eq!(view.list_unrecorded_changes().unwrap(), view.list_changes(last_event_id, 10).unwrap());
    assert_eq!(view.list_unrecorded_changes().unwrap(), [command]);
}

/// The supervisor restarts a gateway that reports no progress during 3 s of CPU time.
#[test]
fn start_reads_each_open_command_once_and_in_the_order_of_acceptance() {
    const AIRCRAFT_COUNT: u32 = 400;
    const COMMAND_COUNT: u32 = 60_000;
    let (_directory, mut writer, reader) = create_journal();
    let states = [CommandState::Unknown, CommandState::Queued, CommandState::Sent];
    let create_write = |index: u32| {
        let spec = create_spec(&index.to_string(), reference::SET_HEADING);
        let record = CommandRecord { state: states[index as usize % 3], ..CommandRecord::new(spec.clone(), None) };
        Write { aircraft: index % AIRCRAFT_COUNT, id: spec.id, time_unix_us: 1, change: Change::Record(record.into()) }
    };
    writer.commit_writes(&Vec::from_iter((0..COMMAND_COUNT).map(create_write))).unwrap();

    let read_cpu_time =
        || Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime)).unwrap();
    let (view, start_time, mut row_count) = (reader.begin_read().unwrap(), read_cpu_time(), 0);
    let open_commands = view.read_open_commands(|| row_count += 1).unwrap();
    (0..AIRCRAFT_COUNT).for_each(|aircraft| drop(view.read_summary(aircraft).unwrap()));
    assert!(read_cpu_time() - start_time < Duration::from_secs(1));
    assert_eq!(row_count, COMMAND_COUNT);
    let expected_ids = (7..COMMAND_COUNT).step_by(AIRCRAFT_COUNT as usize).map(|index| index.to_string());
    assert!(open_commands[&7].iter().map(|record| record.spec.id.to_string()).eq(expected_ids));
}

/// A fetch reads each chain from its newest record backwards.
#[test]
fn fetched_commands_keep_their_positions_and_their_order_in_the_history() {
    let (_directory, mut writer, reader) = create_journal();
    let create_id = |position: u64| create_spec(&position.to_string(), reference::SET_HEADING);
    let fetch_command = |position, received_at_ms| {
        let issuer = message::Issuer::Operator(None);
        let origin =
            message::Origin { received_at_ms, issued_at_ms: None, ttl_ms: 1, issuer, position: Some(position) };
        let record = CommandRecord::from_origin(create_id(position), origin);
        let change = Change::Record(CommandRecord { state: CommandState::Executed, ..record }.into());
        Write { aircraft: 0, id: create_id(position).id, time_unix_us: 9_000_000, change }
    };
    let mut writes = vec![create_submission(0, &create_id(1), "day")];
    writes.extend([(4, 3000), (3, 2000), (2, 2000)].map(|(position, time_ms)| fetch_command(position, time_ms)));
    // Its time is 1 µs, as after a step of the clock.
    writes.push(create_submission(0, &create_id(5), "day"));
    let committed = writer.commit_writes(&writes).unwrap();
    assert!(committed.iter().map(|committed| committed.command.is_fetched).eq([false, true, true, true, false]));

    let (view, mut query, mut commands) = (reader.begin_read().unwrap(), HistoryQuery::default(), Vec::new());
    while commands.is_empty() || query.before.is_some() {
        let page = view.search_history(&query, 2).unwrap();
        commands.extend(page.commands.into_iter().map(|command| (command.id, command.position)));
        query.before = page.next;
    }
    assert_eq!(commands, [5, 4, 3, 2, 1].map(|position| (create_id(position).id, Some(position))));
}

#[test]
fn fetched_commands_without_an_origin_keep_their_order_in_the_history() {
    let (_directory, mut writer, reader) = create_journal();
    let fetch_command = |number: u64| {
        let spec = create_spec(&number.to_string(), reference::SET_HEADING);
        let mark =
            gerrow_law::driver::Mark { sequence: Sequence(1024 + number), digest: gerrow_record::Digest([1; 16]) };
        let record = CommandRecord { mark: Some(mark), ..CommandRecord::new(spec.clone(), None) };
        Write { aircraft: 0, id: spec.id, time_unix_us: 9_000_000, change: Change::Record(record.into()) }
    };
    let newer = create_submission(0, &create_spec("4", reference::SET_HEADING), "day");
    writer.commit_writes(&[Write { time_unix_us: 5_000_000, ..newer }]).unwrap();
    writer.commit_writes(&[3, 2, 1].map(fetch_command)).unwrap();
    let page = reader.begin_read().unwrap().search_history(&HistoryQuery::default(), 9).unwrap();
    assert_eq!(Vec::from_iter(page.commands.iter().map(|command| command.id.as_str())), ["4", "3", "2", "1"]);
}

#[test]
fn full_disk_fails_the_whole_transaction_and_a_retry_succeeds() {
    let (_directory, mut writer, reader) = create_journal();
    let specs: Vec<_> = (0..500).map(|index| create_spec(&index.to_string(), reference::SET_HEADING)).collect();
    let writes: Vec<_> = specs.iter().map(|spec| create_submission(0, spec, "day")).collect();
    writer.commit_writes(&writes[..1]).unwrap();
    writer.connection.pragma_update(None, "max_page_count", 1).unwrap();
    assert!(writer.commit_writes(&writes[1..]).unwrap_err().to_string().contains("disk is full"));
    assert_eq!(reader.begin_read().unwrap().list_changes(0, 500).unwrap().len(), 1);
    writer.connection.pragma_update(None, "max_page_count", 1 << 20).unwrap();
    assert_eq!(writer.commit_writes(&writes[1..]).unwrap().last().unwrap().command.position, Some(500));
}

#[test]
fn log_is_reused_while_commits_continue() {
    let (_directory, mut writer, reader) = create_journal();
    writer.connection.pragma_update(None, "wal_autocheckpoint", 0).unwrap();
    let mut page_count = 0;
    let is_log_reused = |index: &u32| {
        let spec = create_spec(&index.to_string(), reference::SET_HEADING);
        writer.commit_writes(&[create_submission(0, &spec, "day")]).unwrap();
        writer.advance_checkpoint();
        let previous_count = std::mem::replace(&mut page_count, run_checkpoint(&writer.connection, "NOOP").unwrap());
        if previous_count >= MIN_LOG_PAGES {
            std::thread::sleep(Duration::from_millis(10));
        }
        (0..previous_count).contains(&page_count)
    };
    let last_index = (1..3000).find(is_log_reused).expect("the log was never reused");
    assert_eq!(reader.begin_read().unwrap().list_changes(0, u32::MAX).unwrap().len(), last_index as usize);
}

#[test]
fn second_writer_and_newer_version_are_refused() {
    let (directory, writer, _reader) = create_journal();
    let get_error = || JournalWriter::open_journal(directory.path()).err().unwrap().to_string();
    assert_eq!(get_error(), "another gateway is using it");
    schema::store_version(&writer.connection, VERSION + 1).unwrap();
    drop(writer);
    assert!(get_error().starts_with(&format!("its version is {}", VERSION + 1)));
}

#[test]
fn pages_of_a_search_equal_a_full_scan() {
    let (_directory, mut writer, reader) = create_journal();
    fill_journal(&mut writer, 7 * MAX_EXAMINED_ROWS as u64);
    let commands =
        reader.begin_read().unwrap().query_commands("SELECT entry FROM commands ORDER BY number DESC", []).unwrap();
    for mut query in list_queries() {
        let is_match = |command: &&Command| {
            query.search.as_ref().is_none_or(|prefix| command.id.as_str().starts_with(&prefix.trim().to_lowercase()))
                && query.aircraft.is_none_or(|aircraft| aircraft == command.aircraft)
                && query.state.is_none_or(|state| state == command.state)
                && query.action.is_none_or(|action| action == command.action)
                && (query.operator.is_none()
                    || query.operator.as_ref().map(|name| name.trim().to_lowercase()) == command.operator)
        };
        let expected: Vec<_> = commands.iter().filter(is_match).cloned().collect();
        let mut found = Vec::new();
        loop {
            let page = reader.begin_read().unwrap().search_history(&query, 3001).unwrap();
            found.extend(page.commands);
            query.before = page.next;
            if page.next.is_none() {
                break;
            }
        }
        assert!(found == expected, "{query:?} found {} of {}", found.len(), expected.len());
    }
}

#[test]
fn rare_condition_is_answered_in_one_request() {
    let (_directory, mut writer, reader) = create_journal();
    fill_journal(&mut writer, 2 * MAX_EXAMINED_ROWS as u64);
    let query = HistoryQuery { operator: Some("night".into()), search: Some("op-".into()), ..HistoryQuery::default() };
    let page = reader.begin_read().unwrap().search_history(&query, 50).unwrap();
    assert_eq!((page.commands.len(), page.next), (3, None));
}

#[test]
#[ignore = "a measurement; it commits for 5 s"]
fn measure_commit_latency_at_2000_commands_a_second() {
    const COMMAND_INTERVAL: Duration = Duration::from_micros(500);
    let (_directory, mut writer, _reader) = create_journal();
    fill_journal(&mut writer, 100_000);
    run_checkpoint(&writer.connection, "PASSIVE").unwrap();
    let (start, mut latencies) = (Instant::now(), Vec::new());
    while latencies.len() < 10_000 {
        let due_indexes = latencies.len() as u32..(start.elapsed().div_duration_f64(COMMAND_INTERVAL) as u32);
        // Each new command comes with the binding and the receipt of two earlier ones.
        let steps = [(0, CommandState::Sent), (20, CommandState::Bound), (24, CommandState::Executed)];
        let writes =
            due_indexes.clone().flat_map(|index| steps.map(|step| (index, step))).flat_map(|(index, (age, state))| {
                let number = u64::from(index) + 200_000 - age;
                let hash = number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
                let spec = create_spec(
                    &format!("op-{hash:012x}"),
                    Vec::from_iter(CommandAction::iter_all())[(hash % 6) as usize],
                );
                let aircraft = (hash / 6 % 400) as u32;
                let submission = (age == 0).then(|| create_submission(aircraft, &spec, "day"));
                submission.into_iter().chain([create_transition(aircraft, &spec, state, number)])
            });
        if due_indexes.is_empty() {
            std::thread::sleep(COMMAND_INTERVAL / 2);
        } else {
            writer.commit_writes(&writes.collect::<Vec<_>>()).unwrap();
            latencies.extend(due_indexes.map(|index| start.elapsed() - COMMAND_INTERVAL * (index + 1)));
            writer.advance_checkpoint();
        }
    }
    latencies.sort();
    println!("p50, p90, p99, p99.9 of a write: {:.1?}", [5000, 9000, 9900, 9990].map(|rank| latencies[rank]));
}

#[test]
fn stop_between_an_append_and_its_application_keeps_the_term_and_the_log() {
    let (directory, mut writer, _) = create_journal();
    writer.commit_writes(&[]).unwrap();
    let (base, term) = (writer.state.applied, writer.state.term + 1);
    let entries = vec![raft::eraftpb::Entry { term, index: base.index + 1, ..Default::default() }];
    writer.append_entries(&[LogWrite { number: 0, term, base, entries, ..Default::default() }]).unwrap();
    drop(writer);
    let stored = JournalWriter::open_journal(directory.path()).unwrap().0.read_log().unwrap();
    assert_eq!((stored.term, stored.base, stored.entries.len()), (term, base, 1));
}
