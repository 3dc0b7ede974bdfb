//! Checking, exporting and explaining a record on disk.

use gerrow_checker::*;
use gerrow_law::create_reference_law;
use gerrow_record::*;
use serde_json::{Value, json};
use tempfile::{TempDir, tempdir};

use crate::flight::*;

/// Writes `flight` as the records of `host_count` hosts, whose clocks are an hour apart.
pub fn write_flight(flight: &Flight, host_count: u32) -> Vec<TempDir> {
    let hosts = flight.manifest.surface_lanes.iter_peers().map(|process| process.get_index() as u32 % host_count);
    let placement = vec![flight.manifest.placement.first().cloned().unwrap_or_else(|| hosts.collect())];
    let write_host = |host_index| {
        let (directory, skew_ns) = (tempdir().unwrap(), i64::from(host_index) * 3_600_000_000_000);
        let mut manifest = Manifest { host_index, host_count, placement: placement.clone(), ..flight.manifest.clone() };
        let mut writer = RecordWriter::open_directory(directory.path(), 1, DEFAULT_MAX_RECORD_BYTES).unwrap();
        let events = flight.sort_events().into_iter().filter(|event| manifest.get_host(0, event.process) == host_index);
        for (index, event) in events.enumerate() {
            let time_ns = event.time_ns + skew_ns;
            writer.append_event(0, &TimedEvent { time_ns, ..event });
            if index % 10 == 9 {
                writer.write_blocks(time_ns);
            }
        }
        manifest.dropped_block_count = Some(writer.finish_record(get_time_ns(FRAMES.end, 0) + skew_ns));
        manifest.write_file(directory.path()).unwrap();
        directory
    };
    (0..host_count).map(write_host).collect()
}

fn check_directories(directories: &[TempDir]) -> Report {
    check_record(&Record::open_directories(directories).unwrap(), &create_reference_law()).unwrap()
}

#[test]
fn hosts_with_unrelated_clocks_give_the_report_of_one() {
    let mut flight = Flight::with_missed(1200..1210, true);
    for violation_count in [0, 1] {
        let (expected, report) = (flight.check_events(), check_directories(&write_flight(&flight, 5)));
        assert_eq!(report.violations.len(), violation_count);
        assert_eq!((report.violations, report.frames), (expected.violations, expected.frames));
        assert_eq!(report.commands.counts, expected.commands.counts);
        flight.remove_events(&Process::CHANNELS[..2], 1300..1301);
    }
}

fn list_details(flight: &Flight, host_count: u32) -> Vec<String> {
    check_directories(&write_flight(flight, host_count)).violations.into_iter().map(|found| found.detail).collect()
}

#[test]
fn p1_votes_are_judged_when_two_channels_hold_an_earlier_frame_time_for_a_while() {
    let mut flight = Flight::with_missed(1600..1700, true);
    for (channel, frame) in
        Process::CHANNELS[..2].iter().flat_map(|&channel| (1610..1690).map(move |frame| (channel, frame)))
    {
        flight.add_event(channel, frame, 0, Event::Clock { frame_time_ns: get_time_ns(frame - 1000, 0) });
    }
    assert_eq!(list_details(&flight, 13), [""; 0]);
    flight.remove_events(&Process::CHANNELS[..2], 1300..1301);
    assert!(list_details(&flight, 13)[0].contains("has the votes of 1 healthy channels"));
}

/// A cold start skips the frames 1390 to 1489, and the gateway records the new frame time only after `drop` executed.
#[test]
fn p3_acknowledgement_is_judged_when_the_gateway_records_a_step_late() {
    let mut flight = Flight::with_missed(1300..1490, true);
    flight.remove_events(&[Process::SURFACES], 1391..1491);
    flight.events.extend(Flight::with_missed(1300..1490, true).events.into_iter().filter(|event| {
        event.process == Process::SURFACES && matches!(event.event, Event::Applied { frame: Frame(1490), .. })
    }));
    flight.add_event(Process::SURFACES, 1490, 0, Event::Missed { frame: Frame(1390), count: 100 });
    flight.add_event(Process::SURFACES, 1490, 1, Event::Note { frame: Frame(1490), note: Note::ClockJump });
    for process in flight.manifest.surface_lanes.iter_onboard() {
        flight.add_event(process, 1490, 2, Event::Clock { frame_time_ns: get_time_ns(1490, 2) });
    }
    for frame in (FRAMES.start..1390).chain(1490..FRAMES.end) {
        let own_frame = if (1490..1530).contains(&frame) { frame - 100 } else { frame };
        flight.add_event(Process::GATEWAY, frame, 0, Event::Clock { frame_time_ns: get_time_ns(own_frame, 0) });
    }
    for event in flight.events.iter_mut().filter(|event| event.time_ns >= get_time_ns(1490, 0)) {
        event.time_ns -= 100 * FRAME_NS;
    }
    assert_eq!(list_details(&flight, 13), [""; 0]);
    flight.get_event(Process::CLIENT, DROP_FRAME - 100, 900).time_ns -= 30 * FRAME_NS;
    assert!(list_details(&flight, 13)[0].contains("before it executed"));
}

/// After the output of each frame, `channel:0` votes for a record with the sample that the output left out.
#[test]
fn p1_sample_that_crossed_a_real_network_late_may_be_left_out() {
    let list_violations = |offset_us| {
        let (mut flight, complete) = (Flight::from_plan(Plan { omitted: 1200..1300, ..<_>::default() }), Flight::new());
        for timed in complete.events.into_iter().filter(|timed| timed.process == Process::CHANNELS[0]) {
            if let mut vote @ Event::Vote { frame: Frame(frame @ 1200..1300), .. } = timed.event {
                let Event::Vote { digest, .. } = &mut vote else { unreachable!() };
                *digest = create_digest(frame + 10_000);
                flight.add_event(timed.process, frame, offset_us, vote);
            }
        }
        list_details(&flight, 13)
    };
    assert!(list_violations(4000)[0].contains("left out the samples of the healthy sensor:2"));
    assert_eq!(list_violations(14_000), [""; 0]);
}

#[test]
fn lost_host_causes_no_violation_and_unchecks_only_its_actuator() {
    for (lost_host, unchecked_count) in [(0, 0), (1, 0), (3, 1000), (4, 0)] {
        let mut directories = write_flight(&Flight::new(), 5);
        directories.remove(lost_host);
        let report = check_directories(&directories);
        assert_eq!((report.violations, report.frames.unchecked), (vec![], unchecked_count), "host {lost_host}");
    }
}

#[test]
fn host_on_a_replaced_disk_has_a_gap_before_its_record_and_is_judged_after_it() {
    let mut flight = Flight::new();
    flight.manifest.kind = FlightKind::Up;
    flight.remove_events(&[Process::RUNNER], 0..FRAMES.end);
    flight.remove_events(&Process::SENSORS[1..2], 0..1300);
    let report = check_directories(&write_flight(&flight, 13));
    assert_eq!((report.violations, report.verdicts[&Promise::P1].checked), (vec![], Extent::Part));
    assert_eq!(Vec::from_iter(report.coverage.gap_counts), [(GapCause::HostDown, 1)]);
    flight.remove_events(&Process::SENSORS[1..2], 1400..1401);
    assert!(list_details(&flight, 13)[0].contains("which sensor:1 never sent"));
}

#[test]
fn explain_shows_an_exclusion_and_a_fault_of_any_age() {
    let (mut flight, subject) = (Flight::new(), Process::CHANNELS[1]);
    flight.add_fault("byzantine:wrong-output", subject, 1199..30_000);
    flight.add_event(Process::CONTROLLERS[0], 1200, 350, Event::Excluded { frame: Frame(1200), subject });
    for frame in 20_000..20_100 {
        flight.add_event(Process::SENSORS[0], frame, 50, Event::Sample { frame: Frame(frame), values: <_>::default() });
    }
    flight.add_command(&create_release("late"), 2, 20_050);
    let record_directories = write_flight(&flight, 1);
    let record = Record::open_directories(&record_directories).unwrap();
    let text = explain_frame(&record, &create_reference_law(), 0, Frame(20_050)).unwrap();
    assert!(text.contains("excluded channel:1 in frame 1200") && text.contains("kind=byzantine"), "{text}");
    assert!(explain_command(&record, &create_id("late")).unwrap().contains("kind=byzantine"));
}

#[test]
fn record_of_up_needs_no_window() {
    let mut flight = Flight::with_missed(1200..1300, true);
    flight.manifest.kind = FlightKind::Up;
    flight.remove_events(&[Process::RUNNER], 0..FRAMES.end);
    let report = check_directories(&write_flight(&flight, 1));
    assert_eq!((report.violations, report.frames.total, report.frames.missed), (vec![], 1000, 100));
}

#[test]
fn export_has_the_public_fields_and_one_line_for_each_missed_frame() {
    let mut flight = Flight::new();
    flight.add_event(Process::SURFACES, 2003, 0, Event::Missed { frame: Frame(2000), count: 3 });
    let reported = Event::Reported { id: create_id("\"x\n"), state: CommandState::Lost, reason: "closed".to_owned() };
    flight.add_event(Process::CLIENT, 2004, 0, reported);
    let (directories, mut jsonl) = (write_flight(&flight, 1), Vec::new());
    let record = Record::open_directories(&directories).unwrap();
    export_jsonl(&record, 0..1, &mut jsonl).unwrap();
    let lines: Vec<Value> = str::from_utf8(&jsonl).unwrap().lines().map(|line| line.parse().unwrap()).collect();
    let list_field = |name: &str, field: &str| {
        lines.iter().filter(|line| line["event"] == name).map(|line| line[field].clone()).collect::<Value>()
    };
    assert_eq!(lines.len(), flight.events.len() + 2);
    assert_eq!(list_field("missed", "frame"), json!([2000, 2001, 2002]));
    assert_eq!(list_field("lost", "id"), json!(["\"x\n"]));
    assert_eq!(list_field("applied", "digest")[0], create_digest(FRAMES.start).to_string());
    let submitted = json!({"event": "submitted", "aircraft": 0, "process": "client", "host": 0,
        "time_ns": get_time_ns(CLIMB_FRAME - 1, 0), "id": "climb", "action": "set-altitude", "value": 4000.0, "order": 0});
    assert!(lines.contains(&submitted));
    assert_eq!(lines.iter().filter(|line| line["event"] == "sent" && line.get("id").is_some()).count(), 1);
    assert_eq!(list_field("applied", "lane")[0], 0);
    assert_eq!(list_field("executed", "process"), json!(["actuator:surfaces", "actuator:cargo"]));
}

#[test]
fn export_puts_an_effect_before_the_later_events_that_were_recorded_before_it() {
    let (flight, directory) = (Flight::new(), tempdir().unwrap());
    let mut events = flight.sort_events();
    let index = events.iter().position(|timed| matches!(timed.event, Event::Effect { .. })).unwrap();
    let note = Event::Note { frame: Frame(DROP_FRAME), note: Note::PeerMuted };
    for (process, offset_us) in [(Process::AIRFRAME, 9000), (Process::CARGO, 5000)] {
        events.insert(index, TimedEvent { process, time_ns: get_time_ns(DROP_FRAME, offset_us), event: note.clone() });
    }
    let mut writer = RecordWriter::open_directory(directory.path(), 1, DEFAULT_MAX_RECORD_BYTES).unwrap();
    events.iter().for_each(|event| writer.append_event(0, event));
    let dropped_block_count = Some(writer.finish_record(get_time_ns(FRAMES.end, 0)));
    Manifest { dropped_block_count, ..flight.manifest }.write_file(directory.path()).unwrap();
    let mut jsonl = Vec::new();
    export_jsonl(&Record::open_directories(&[directory]).unwrap(), 0..1, &mut jsonl).unwrap();
    let read_time_ns = |line: &str| line.parse::<Value>().unwrap()["time_ns"].as_i64().unwrap();
    let times_ns = Vec::from_iter(str::from_utf8(&jsonl).unwrap().lines().map(read_time_ns));
    assert!(times_ns.len() == events.len() && times_ns.is_sorted());
}

/// Asserts that `schema` declares every field of `value`, with only the types that Foxglove accepts.
fn assert_described(schema: &Value, value: &Value) {
    match (schema["type"].as_str(), value) {
        (Some("object"), Value::Object(members)) => {
            assert!(schema["properties"].is_object());
            members.iter().for_each(|(name, member)| assert_described(&schema["properties"][name], member));
        }
        (Some("array"), Value::Array(items)) => items.iter().for_each(|item| assert_described(&schema["items"], item)),
        (Some("number"), Value::Number(_)) | (Some("string"), Value::String(_)) | (Some("boolean"), Value::Bool(_)) => {
        }
        _ => panic!("{schema} does not describe {value}"),
    }
}

#[test]
fn mcap_is_compressed_and_has_named_fields_on_topics_of_each_aircraft() {
    let mut flight = Flight::from_plan(Plan { topology: Topology::THREE_LANES, omitted: 1000..1010, ..<_>::default() });
    flight.add_fault("pause", Process::CARGO, 1010..1020);
    flight.add_fault("kill:empty", Process::CARGO, 1030..1040);
    let (directories, mut bytes) = (write_flight(&flight, 1), Vec::new());
    export_mcap(&Record::open_directories(&directories).unwrap(), 0..1, &mut bytes).unwrap();
    let messages: Vec<_> = mcap::MessageStream::new(&bytes).unwrap().map(Result::unwrap).collect();
    let parse_json = |bytes: &[u8]| serde_json::from_slice::<Value>(bytes).unwrap();
    for message in &messages {
        assert_described(&parse_json(&message.channel.schema.as_ref().unwrap().data), &parse_json(&message.data));
    }
    assert_eq!(messages.len(), flight.events.len());
    assert!(bytes.len() * 4 < messages.iter().map(|message| message.data.len()).sum());
    let applied = messages.iter().find(|message| message.channel.topic == "/aircraft_0/lane_2/applied").unwrap();
    assert!(parse_json(&applied.data)["output"][&flight.manifest.law.output_fields[0].name].is_number());
}

#[test]
fn mcap_time_never_steps_back_on_a_drifting_host() {
    let (directory, manifest) = (tempdir().unwrap(), Manifest { host_count: 2, ..Flight::new().manifest });
    let mut writer = RecordWriter::open_directory(directory.path(), 1, DEFAULT_MAX_RECORD_BYTES).unwrap();
    for index in 0..20_000 {
        let time_ns = get_time_ns(1000, index * 100);
        let event = Event::Clock { frame_time_ns: time_ns - index * 1000 };
        writer.append_event(0, &TimedEvent { process: Process::GATEWAY, time_ns, event });
        if index % 1000 == 999 {
            writer.write_blocks(time_ns + 1);
        }
    }
    manifest.write_file(directory.path()).unwrap();
    let mut bytes = Vec::new();
    export_mcap(&Record::open_directories(&[directory.path()]).unwrap(), 0..1, &mut bytes).unwrap();
    let times_ns: Vec<_> = mcap::MessageStream::new(&bytes).unwrap().map(|message| message.unwrap().log_time).collect();
    assert!(times_ns.len() >= 20_000 && times_ns.is_sorted());
}

#[test]
fn three_lanes_on_seven_hosts_are_checked_whole_without_any_one_host() {
    let mut directories =
        write_flight(&Flight::from_plan(Plan { topology: Topology::THREE_LANES, ..<_>::default() }), 7);
    assert_eq!(check_directories(&directories).verdicts[&Promise::P1].checked, Extent::All);
    for _ in 0..directories.len() {
        let Report { violations, frames, verdicts, .. } = check_directories(&directories[1..]);
        assert_eq!((violations, frames.applied, frames.not_recomputed, frames.lane_missed), (vec![], 1000, 0, 0));
        assert_eq!(verdicts[&Promise::P1].checked, Extent::Part);
        directories.rotate_left(1);
    }
}

#[test]
fn explain_on_one_host_names_the_missing_hosts_and_calls_none_of_their_processes_silent() {
    let mut flight = Flight::new();
    flight.remove_events(&Process::CHANNELS[1..2], 1200..1201);
    let directories = write_flight(&flight, 5);
    let explain_hosts = |directories| {
        explain_frame(&Record::open_directories(directories).unwrap(), &create_reference_law(), 0, Frame(1200)).unwrap()
    };
    assert!(explain_hosts(&directories).contains("applied after 400 us.\nNo sample, vote or output from channel:1."));
    let text = explain_hosts(&directories[..1]);
    assert!(text.contains("does not show.\nMissing hosts: 1, 2, 3, 4.") && !text.contains("host_down"), "{text}");
    let times_ms: Vec<f64> = text.lines().filter_map(|line| line.split_whitespace().next()?.parse().ok()).collect();
    assert!(!times_ms.is_empty() && times_ms.iter().all(|time_ms| time_ms.abs() < 20.0), "{text}");
    let text = explain_command(&Record::open_directories(&directories[..1]).unwrap(), &create_id("drop")).unwrap();
    assert!(text.contains("Missing hosts") && text.contains(" bound "), "{text}");
}

#[test]
fn explain_tells_a_commands_story_with_the_faults_that_it_met() {
    let mut flight = Flight::new();
    flight.add_fault("kill", Process::CONTROLLERS[1], 1400..1600);
    flight.add_fault("pause", Process::CHANNELS[0], 1300..1302);
    let directories = write_flight(&flight, 1);
    let record = Record::open_directories(&directories).unwrap();
    let text = explain_command(&record, &create_id("drop")).unwrap();
    assert!(text.contains("executed by actuator:cargo in frame 1500; acknowledged"), "{text}");
    assert!(text.contains("kind=kill") && !text.contains("kind=pause"), "{text}");
    assert!(explain_command(&record, &create_id("other")).is_err());
    assert!(
        explain_frame(&record, &create_reference_law(), 0, Frame(5)).unwrap_err().to_string().contains("1000 to 1999")
    );
}

#[test]
fn explain_reports_no_execution_for_an_effect_that_the_physics_has_failed() {
    // The failure can follow the command's last event.
    for (failed_sequence, failure_frame, expected) in [
        (1500, 1500, "started by actuator:cargo in frame 1500, but the physics reported a failure"),
        (1500, 1900, "started by actuator:cargo in frame 1500, but the physics reported a failure"),
        (1499, 1500, "executed by actuator:cargo in frame 1500"),
    ] {
        let (mut flight, sequence) = (Flight::new(), gerrow_record::Sequence(failed_sequence));
        flight.add_event(Process::AIRFRAME, failure_frame, 406, Event::EffectFailed { sequence });
        let directories = write_flight(&flight, 1);
        let text = explain_command(&Record::open_directories(&directories).unwrap(), &create_id("drop")).unwrap();
        assert!(text.contains(&format!(": bound to frame 1500 and {expected}; acknowledged")), "{text}");
    }
}

#[test]
fn explain_shows_the_stalls_that_overlap_a_frame_whenever_they_were_recorded() {
    // The only event of frame 1200 is `missed`, at the start of frame 1201.
    let cases =
        [(1204, 0, 70_000, true), (1200, 19_900, 19_000, true), (1204, 0, 3000, false), (1198, 0, 70_000, false)];
    for (end_frame, offset_us, duration_us, expected) in cases {
        let mut flight = Flight::with_missed(1200..1201, false);
        let subject = Process::CHANNELS[0];
        flight.add_event(Process::PROBE, end_frame, offset_us, Event::Stall { duration_us });
        flight.add_event(Process::PROBE, end_frame, offset_us, Event::PeerStall { subject, duration_us });
        flight.add_event(Process::CARGO, end_frame, offset_us, Event::SlowSync { duration_us });
        let directories = write_flight(&flight, 1);
        let text =
            explain_frame(&Record::open_directories(&directories).unwrap(), &create_reference_law(), 0, Frame(1200))
                .unwrap();
        assert_eq!([" stall ", " peer_stall ", " slow_sync "].map(|name| text.contains(name)), [expected; 3], "{text}");
    }
}

#[test]
fn explain_names_the_field_for_which_a_channel_was_excluded() {
    let (mut flight, subject) = (Flight::new(), Process::CHANNELS[1]);
    let Event::Vote { digest, output, .. } = &mut flight.get_event(subject, 1200, 200).event else { panic!() };
    (*digest, output[0]) = (create_digest(1), 0.75);
    flight.add_event(Process::CONTROLLERS[0], 1200, 350, Event::Excluded { frame: Frame(1200), subject });
    let directories = write_flight(&flight, 1);
    let text = explain_frame(&Record::open_directories(&directories).unwrap(), &create_reference_law(), 0, Frame(1230))
        .unwrap();
    let field = &flight.manifest.law.output_fields[0].name;
    assert!(
        text.contains("excluded channel:1 in frame 1200") && text.contains(&format!("`{field}` was 0.75")),
        "{text}"
    );
}

#[test]
fn reports_merge_in_any_order_and_show_ids_as_text() {
    let mut flight = Flight::with_missed(1200..1203, false);
    flight.add_event(Process::CLIENT, 1700, 0, Event::Submitted { spec: create_release("<b>\x1b"), position: 2 });
    let (first, second) = (flight.check_events(), Flight::with_missed(1300..1310, false).check_events());
    let (mut forward, mut backward) = (first.clone(), second.clone());
    forward.merge_report(Report::decode_report(&second.encode_report()).unwrap());
    backward.merge_report(first);
    assert_eq!(json!(forward), json!(backward));
    assert_eq!((forward.frames.missed, forward.frames.longest_missed_run), (13, 10));
    let directory = tempdir().unwrap();
    write_report(&forward, directory.path()).unwrap();
    let html = std::fs::read_to_string(directory.path().join("report.html")).unwrap();
    assert!(html.contains("&lt;b&gt;") && !html.contains("<b>"));
    assert!(!format_summary(&forward).contains('\x1b'));
}

#[test]
fn explain_shows_the_surfaces_moves_and_epochs() {
    let mut flight = Flight::with_missed(1200..1210, true);
    flight.remove_moves(CLIMB_FRAME..CLIMB_FRAME + 2);
    flight.get_event(Process::CLIENT, CLIMB_FRAME, 900).time_ns += 4 * FRAME_NS;
    let directories = write_flight(&flight, 1);
    let record = Record::open_directories(&directories).unwrap();
    let list_lines =
        |text: String, name: &str| Vec::from_iter(text.lines().filter(|line| line.contains(name)).map(str::to_owned));
    let moves = list_lines(explain_command(&record, &create_id("climb")).unwrap(), " surface_moved ");
    assert!(moves.len() == 1 && moves[0].contains("frame=1102"), "{moves:?}");
    let explain_at = |frame| explain_frame(&record, &create_reference_law(), 0, Frame(frame)).unwrap();
    assert!(explain_at(CLIMB_FRAME).contains("was missed: not taken by the surface"));
    assert!(list_lines(explain_at(1207), " epoch_began ")[0].contains("cause=timeout"));
    assert_eq!([" epoch_began ", " surface_moved "].map(|name| list_lines(explain_at(1220), name).len()), [0, 1]);
}

/// The ring of each of `writers` is full in the frames 1200 to 1799, which also drops the events of `others`.
fn create_overflow(mut flight: Flight, writers: &[Process], others: &[Process]) -> Flight {
    flight.remove_events(&[writers, others].concat(), 1200..1800);
    writers.iter().for_each(|&writer| flight.add_event(writer, 1800, 0, Event::Gap { event_count: 600 }));
    flight
}

fn list_broken_promises(flight: &Flight) -> Vec<Promise> {
    let verdicts = check_directories(&write_flight(flight, 1)).verdicts.into_iter();
    verdicts.filter(|(_, verdict)| verdict.violation_count > 0).map(|(promise, _)| promise).collect()
}

#[test]
fn long_overflow_of_any_ring_violates_only_the_record() {
    let cases: [(&[Process], &[Process]); 6] = [
        (&Process::SENSORS[..1], &[]),
        (&Process::CHANNELS[..2], &[]),
        (&Process::CONTROLLERS, &[]),
        (&Process::LANES[..2], &[]),
        (&[Process::AIRFRAME], &Process::DEVICES),
        (&[Process::GATEWAY], &[Process::CLIENT]),
    ];
    for (writers, others) in cases {
        let mut flight = Flight::from_plan(Plan { topology: Topology::THREE_LANES, ..<_>::default() });
        flight.manifest.kind = FlightKind::Up;
        flight.remove_events(&[Process::RUNNER], 0..FRAMES.end);
        assert_eq!(list_broken_promises(&create_overflow(flight, writers, others)), [Promise::Record], "{writers:?}");
    }
}

#[test]
fn p1_overflow_excuses_no_earlier_frame_and_no_other_process() {
    for (sensor, frame) in [(0, 1150), (1, 1400)] {
        let mut flight = create_overflow(Flight::new(), &Process::SENSORS[..1], &[]);
        flight.remove_events(&[Process::SENSORS[sensor]], frame..frame + 1);
        assert_eq!(list_broken_promises(&flight), [Promise::P1, Promise::Record]);
    }
}
