mod bounds;
mod chains;
mod damage;
mod events;
mod indexes;
mod old_rows;
mod owner;
mod positions;

use std::time::Instant;

use gerrow_protocol::keys::SignatureBytes;
use gerrow_protocol::message::{self, SignedCommand};
use gerrow_record::{CommandAction, CommandSpec, Frame, Sequence};
use tempfile::TempDir;

use super::checkpoint::{MIN_LOG_PAGES, run_checkpoint};
use super::history::MAX_EXAMINED_ROWS;
use super::*;
use crate::api::HistoryQuery;

pub fn create_journal() -> (TempDir, JournalWriter, JournalReader) {
    let directory = tempfile::tempdir().unwrap();
    let writer = JournalWriter::open_journal(directory.path()).unwrap().0;
    let reader = JournalReader::open_journal(directory.path()).unwrap();
    (directory, writer, reader)
}

impl JournalWriter {
    /// Appends and applies one entry, as a group of one does.
    fn commit_transaction(&mut self, transaction: &Transaction) -> Result<Applied> {
        let base = self.state.applied;
        let (term, data) = (base.term.max(1), postcard::to_stdvec(transaction)?.into());
        let entry = raft::eraftpb::Entry { term, index: base.index + 1, data, ..Default::default() };
        self.append_entries(&[LogWrite {
            number: 0,
            term,
            base,
            entries: vec![entry.clone()],
            committed: Vec::new(),
        }])?;
        Ok(self.apply_entries(&[&entry])?.remove(0))
    }

    fn commit_writes(&mut self, writes: &[Write]) -> Result<Vec<Committed>> {
        let create_change = |write: &Write| {
            let Change::Record(command) = &write.change else { return None };
            let record = command.signed.as_ref()?.body.to_record();
            Some(ChainChange {
                aircraft: write.aircraft,
                actuator: record.get_actuator(),
                record: Some(record),
                state: None,
            })
        };
        Ok(self
            .commit_transaction(&Transaction {
                chain_changes: writes.iter().filter_map(create_change).collect(),
                writes: writes.to_vec(),
                recorded_event_id: self.state.last_event_id,
                ..Transaction::default()
            })?
            .commands)
    }
}

fn create_spec(id: &str, action: CommandAction) -> CommandSpec {
    CommandSpec { id: id.parse().unwrap(), action, value: action.get_value_range().map(|range| *range.start()) }
}

fn create_submission(aircraft: u32, spec: &CommandSpec, operator: &str) -> Write {
    let change =
        Change::Submitted { record: Box::new(CommandRecord::new(spec.clone(), Some(500))), operator: operator.into() };
    Write { aircraft, id: spec.id.clone(), time_unix_us: 1, change }
}

fn create_transition(aircraft: u32, spec: &CommandSpec, state: CommandState, sequence: u64) -> Write {
    let body = message::Command {
        spec: spec.clone(),
        sequence: Sequence(sequence),
        expiry: Frame(9),
        predecessor: None,
        ancestry: message::Ancestry::Version2,
        is_last_version: false,
        incarnation: Default::default(),
    };
    let mark = Some(body.compute_mark());
    let signed = Some(SignedCommand { body, signature: SignatureBytes([[7; 32]; 2]) });
    let record = CommandRecord { state, signed, mark, ..CommandRecord::new(spec.clone(), None) };
    Write { aircraft, id: spec.id.clone(), time_unix_us: 2, change: Change::Record(Box::new(record)) }
}

/// Commits `command_count` commands with skewed aircraft, and rare states and operators.
pub fn fill_journal(writer: &mut JournalWriter, command_count: u64) {
    for start in (0..command_count).step_by(5000) {
        let writes = (start..command_count.min(start + 5000)).flat_map(|index| {
            let hash = index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
            let aircraft = if hash % 2 == 0 { 0 } else { (hash / 2 % 400) as u32 };
            let spec = create_spec(&format!("op-{hash:012x}"), CommandAction::ALL[(hash % 6) as usize]);
            let state = if index % 9973 == 5 { CommandState::Lost } else { CommandState::Executed };
            let operator = if index < 3 { "night" } else { "day" };
            [create_submission(aircraft, &spec, operator), create_transition(aircraft, &spec, state, index + 1)]
        });
        writer.commit_writes(&writes.collect::<Vec<_>>()).unwrap();
    }
}

pub fn list_queries() -> Vec<HistoryQuery> {
    let queries = serde_json::json!([
        {}, {"aircraft": 0}, {"aircraft": 7}, {"state": "lost"}, {"state": "executed", "action": "set-heading"},
        {"search": "op-"}, {"search": "op-0"}, {"search": "op-0a1"}, {"search": "op-000000000000"}, {"search": "%"},
        {"search": "' OR 1=1 --"}, {"operator": "night"}, {"operator": "day", "aircraft": 7, "search": "op-1"},
        {"search": " OP-0A1 "}, {"operator": "Night "},
        // Each condition matches many commands, and together they match few.
        {"aircraft": 0, "action": "set-heading", "state": "executed", "operator": "day", "search": "op-"},
    ]);
    serde_json::from_value(queries).unwrap()
}

/// P2: a commit between the queries of the two ID indexes is not damage.
#[test]
fn lookup_during_the_first_commit_of_an_id_reports_no_damage() {
    let (_directory, mut writer, reader) = create_journal();
    let specs: Vec<_> = (0..300).map(|index| create_spec(&format!("id-{index}"), CommandAction::SetHeading)).collect();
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
    let (view, spec) = (reader.begin_read().unwrap(), create_spec("late", CommandAction::SetHeading));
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
    let spec = create_spec("a/<b>\0", CommandAction::ReleaseCargo);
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
        ["old", "new", "open", "imported", "other", "later"].map(|id| create_spec(id, CommandAction::SetHeading));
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
    assert_eq!(summary.executed_setpoints.map(|record| record.map(|record| record.spec)), [None, Some(new), None]);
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
        let spec = create_spec(&index.to_string(), CommandAction::SetHeading);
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
    let create_id = |position: u64| create_spec(&position.to_string(), CommandAction::SetHeading);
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

/// Position 2 was received 2 s before position 1: it has waited for a slot, or an earlier boot has accepted it.
#[test]
fn fetched_command_that_was_received_earlier_keeps_its_position_if_its_record_is_later() {
    let fetch_command = |(position, received_at_ms, sequence): (u64, u64, u64)| {
        let (spec, issuer) =
            (create_spec(&position.to_string(), CommandAction::SetHeading), message::Issuer::Operator(None));
        let origin =
            message::Origin { received_at_ms, issued_at_ms: None, ttl_ms: 1, issuer, position: Some(position) };
        let mark =
            Some(gerrow_law::driver::Mark { sequence: Sequence(sequence), digest: gerrow_record::Digest::GENESIS });
        let record =
            CommandRecord { state: CommandState::Executed, mark, ..CommandRecord::from_origin(spec.clone(), origin) };
        Write { aircraft: 0, id: spec.id, time_unix_us: 9_000_000, change: Change::Record(record.into()) }
    };
    for (sequence, expected_count) in [(11, 2), (9, 1)] {
        let (first, second) = ((1, 3000, 10), (2, 1000, sequence));
        for commands in [[first, second], [second, first]] {
            let (_directory, mut writer, reader) = create_journal();
            writer.commit_writes(&commands.map(fetch_command)).unwrap();
            let stored = reader.begin_read().unwrap().list_changes(0, 9).unwrap();
            let position_count = stored.iter().filter_map(|command| command.position).count();
            assert_eq!(position_count, expected_count, "{commands:?}");
        }
    }
}

#[test]
fn fetched_commands_without_an_origin_keep_their_order_in_the_history() {
    let (_directory, mut writer, reader) = create_journal();
    let fetch_command = |number: u64| {
        let spec = create_spec(&number.to_string(), CommandAction::SetHeading);
        let mark =
            gerrow_law::driver::Mark { sequence: Sequence(1024 + number), digest: gerrow_record::Digest([1; 16]) };
        let record = CommandRecord { mark: Some(mark), ..CommandRecord::new(spec.clone(), None) };
        Write { aircraft: 0, id: spec.id, time_unix_us: 9_000_000, change: Change::Record(record.into()) }
    };
    let newer = create_submission(0, &create_spec("4", CommandAction::SetHeading), "day");
    writer.commit_writes(&[Write { time_unix_us: 5_000_000, ..newer }]).unwrap();
    writer.commit_writes(&[3, 2, 1].map(fetch_command)).unwrap();
    let page = reader.begin_read().unwrap().search_history(&HistoryQuery::default(), 9).unwrap();
    assert_eq!(Vec::from_iter(page.commands.iter().map(|command| command.id.as_str())), ["4", "3", "2", "1"]);
}

#[test]
fn full_disk_fails_the_whole_transaction_and_a_retry_succeeds() {
    let (_directory, mut writer, reader) = create_journal();
    let specs: Vec<_> = (0..500).map(|index| create_spec(&index.to_string(), CommandAction::SetHeading)).collect();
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
        let spec = create_spec(&index.to_string(), CommandAction::SetHeading);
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
                let spec = create_spec(&format!("op-{hash:012x}"), CommandAction::ALL[(hash % 6) as usize]);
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
    writer.append_entries(&[LogWrite { number: 0, term, base, entries, committed: Vec::new() }]).unwrap();
    drop(writer);
    let stored = JournalWriter::open_journal(directory.path()).unwrap().0.read_log().unwrap();
    assert_eq!((stored.term, stored.base, stored.entries.len()), (term, base, 1));
}
