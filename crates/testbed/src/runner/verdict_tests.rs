//! The check between hosts, with every host in this process and records that hold one event for each aircraft.

use std::sync::mpsc;
use std::thread;
use std::time::Instant;

use gerrow_checker::check_record;
use gerrow_fleet::{AddressBook, Fleet};
use gerrow_law::create_reference_law;
use gerrow_record::{DEFAULT_MAX_RECORD_BYTES, Event, FlightKind, Manifest, Process, Record, RecordWriter, TimedEvent};

use super::verdict::FleetChecker;
use super::{get_excerpt_directory, list_runner_addresses};

/// Requires that each host gets the report of a check of all directories, and the coordinator its excerpts.
fn assert_joint_verdict(host_count: usize, aircraft_count: u32) {
    let (root, law, subnet) = (tempfile::tempdir().unwrap(), create_reference_law(), rand::random_range(1..255));
    let first_octet = rand::random_range(0..250);
    let format_address = |index: usize| format!("127.{subnet}.{}.{}", first_octet + index / 250, index % 250 + 1);
    let hosts = Vec::from_iter((0..host_count).map(format_address));
    let fleet = Fleet::create_for_hosts(hosts, aircraft_count, 1, Default::default());
    let addresses = list_runner_addresses(&AddressBook::resolve_hosts(fleet.clone()).unwrap()).unwrap();
    let directories = Vec::from_iter((0..host_count).map(|index| root.path().join(index.to_string())));
    let mut manifest = Manifest::new(FlightKind::Run, law.get_description().clone(), aircraft_count);
    fleet.describe_placement(&mut manifest);
    let start_server = |index: usize| {
        let (fleet, directory) = (fleet.clone(), directories[index].clone());
        let mut writer = RecordWriter::open_directory(&directory, aircraft_count, DEFAULT_MAX_RECORD_BYTES).unwrap();
        let event = TimedEvent { process: Process::RUNNER, time_ns: 0, event: Event::Clock { frame_time_ns: 0 } };
        fleet.list_aircraft(index).into_iter().for_each(|aircraft| writer.append_event(aircraft, &event));
        let dropped_block_count = Some(writer.finish_record(0));
        Manifest { host_index: index as u32, dropped_block_count, ..manifest.clone() }.write_file(&directory).unwrap();
        FleetChecker::start_server(fleet, addresses.clone(), index, directory, law.clone(), b"secret").unwrap()
    };
    let checkers = Vec::from_iter((0..host_count).map(start_server));
    let ((sender, verdicts), start_time) = (mpsc::channel(), Instant::now());
    for checker in checkers {
        let sender = sender.clone();
        thread::spawn(move || _ = sender.send(checker.obtain_verdict()));
    }
    // The coordinator is last, since it waits for the other hosts to exit.
    let verdicts = Vec::from_iter(verdicts.iter().take(host_count - 1).map(Result::unwrap));
    println!("{aircraft_count} aircraft on {host_count} hosts: {:.2?}", start_time.elapsed());

    let expected = check_record(&Record::open_directories(&directories).unwrap(), &law).unwrap();
    assert_eq!(expected.totals.aircraft, u64::from(aircraft_count));
    for verdict in &verdicts {
        assert_eq!((verdict.coordinator_index, verdict.lost_hosts.len()), (0, 0));
        assert!(verdict.decode_report().unwrap().encode_report() == expected.encode_report());
        assert_eq!(verdict.excerpt_aircraft.len(), 5);
    }
    for (index, directory) in directories.iter().enumerate() {
        let copy = get_excerpt_directory(&directories[0]).join(format!("host-{index}"));
        for &aircraft in &verdicts[0].excerpt_aircraft {
            let [copied, original] = [&copy, directory].map(|root| Record::list_files(root, Some(aircraft)).unwrap());
            assert_eq!(copied, original);
        }
    }
}

#[test]
fn joint_verdict_equals_the_check_of_all_directories() {
    assert_joint_verdict(14, 50);
}

#[test]
#[ignore = "a measurement: HOST_COUNT hosts with 40 aircraft for every three"]
fn measure_joint_verdict() {
    let host_count: usize = std::env::var("HOST_COUNT").map_or(300, |text| text.parse().unwrap());
    assert_joint_verdict(host_count, host_count as u32 * 40 / 3);
}
