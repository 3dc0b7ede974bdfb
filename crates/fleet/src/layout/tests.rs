use gerrow_gateway::FleetId;
use gerrow_gateway::operators::{Operator, Rights, TokenFile};
use gerrow_record::FlightKind;
use tempfile::TempDir;

use super::generation::{DroppedHosts, LayoutSummary};
use super::*;
use crate::HostKeys;
use crate::supervisor::SupervisorConfig;
use crate::supervisor::relocation::inspect_directory;

const ONE_GATEWAY: &str = "[[gateway]]\nhost = 'h0'";

pub(super) fn parse_fleet(aircraft_count: u32, hosts: impl IntoIterator<Item = usize>, other_keys: &str) -> Fleet {
    let hosts = Vec::from_iter(hosts.into_iter().map(|index| format!("h{index}")));
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, format!("version = 2\naircraft = {aircraft_count}\nhosts = {hosts:?}\n{other_keys}")).unwrap();
    Fleet::read_file(file.path()).unwrap()
}

/// Returns the history after `fleets`, and whether `keygen` reported a move for the last.
pub(super) fn create_history(fleets: &[&Fleet]) -> (LayoutHistory, bool) {
    let mut history = LayoutHistory::new(false);
    let results = Vec::from_iter(fleets.iter().map(|fleet| history.add_layout(fleet).unwrap()));
    (history, results[fleets.len() - 1])
}

#[test]
fn only_a_change_that_a_memory_does_not_survive_begins_a_generation() {
    let two_gateways = format!("{ONE_GATEWAY}\n{ONE_GATEWAY}");
    let base = parse_fleet(8, 0..6, ONE_GATEWAY);
    for (name, fleet, expected) in [
        ("no change", base.clone(), false),
        ("more aircraft", parse_fleet(20, 0..6, ONE_GATEWAY), false),
        ("fewer aircraft", parse_fleet(2, 0..6, ONE_GATEWAY), false),
        ("one host replaced", parse_fleet(8, [0, 1, 2, 9, 4, 5], ONE_GATEWAY), false),
        ("one lane", parse_fleet(8, 0..6, &format!("surface_lanes = 1\n{ONE_GATEWAY}")), false),
        ("replicas", parse_fleet(8, 0..6, ""), false),
        ("more hosts", parse_fleet(8, 0..12, ONE_GATEWAY), true),
        ("other order", parse_fleet(8, [2, 3, 4, 5, 0, 1], ONE_GATEWAY), true),
        ("other gateway host", parse_fleet(8, 0..6, "[[gateway]]\nhost = 'h1'"), true),
        ("second gateway", parse_fleet(8, 0..6, &two_gateways), true),
    ] {
        assert_eq!(create_history(&[&base, &fleet]).1, expected, "{name}");
    }
    assert!(create_history(&[&parse_fleet(8, 0..6, ""), &base]).1, "one of three replicas");
    assert!(create_history(&[&parse_fleet(4, 0..6, &two_gateways), &parse_fleet(5, 0..6, &two_gateways)]).1);
}

#[test]
fn aircraft_that_returns_is_compared_with_its_last_layout() {
    let [first, removed] = [8, 4].map(|count| parse_fleet(count, 0..6, ONE_GATEWAY));
    assert!(!create_history(&[&first, &removed, &first]).1);
    let [reordered, returned] = [4, 8].map(|count| parse_fleet(count, [2, 3, 4, 5, 0, 1], ONE_GATEWAY));
    assert!(create_history(&[&first, &removed, &returned]).1);
    // `move-data` has then taken the removed aircraft's data along.
    assert!(create_history(&[&first, &removed, &reordered]).1);
    assert!(!create_history(&[&first, &removed, &reordered, &returned]).1);
}

#[test]
fn only_hosts_that_stored_a_log_or_a_journal_can_say_that_a_layout_never_flew() {
    let [old_fleet, new_fleet] = [12, 24].map(|host_count| parse_fleet(1, 0..host_count, ONE_GATEWAY));
    assert_eq!(create_history(&[&old_fleet, &new_fleet]).0.compute_generation().layouts[0].witness_indexes, [0, 6, 8]);
}

#[test]
fn renamed_host_that_stores_nothing_is_ready() {
    let fleet = parse_fleet(1, 0..12, ONE_GATEWAY);
    let directory = create_flown_directory(&fleet, 1);
    assert!(Store::list_present(directory.path()).unwrap().is_empty());
    assert!(inspect_directory(&create_config(&fleet, 1, &directory)).unwrap().status.is_ready);
}

#[test]
fn layout_without_a_common_host_counts_once_a_key_file_was_read() {
    for is_read in [true, false] {
        let (directory, old_fleet) = (tempfile::tempdir().unwrap(), parse_fleet(1, [0], ""));
        let (mut history, key_path) = (create_history(&[&old_fleet]).0, directory.path().join("h0.keys"));
        fs::write(&key_path, "keys").unwrap();
        history.record_keys(directory.path()).unwrap();
        let mount_flags = rustix::fs::statvfs(directory.path()).unwrap().f_flag;
        let has_no_access_times = mount_flags.contains(rustix::fs::StatVfsMountFlags::NOATIME);
        if is_read {
            fs::read(&key_path).unwrap();
        }
        let path = directory.path().join("layouts");
        history.write_file(&path).unwrap();
        let mut history = LayoutHistory::read_file(&path).unwrap().unwrap();
        history.add_layout(&parse_fleet(1, [1], "")).unwrap();
        assert_eq!(history.compute_generation().has_predecessor(), is_read || has_no_access_times);
    }
}

#[test]
fn blank_host_waits_until_every_host_has_its_data_or_the_earlier_layout_never_flew() {
    let (blank, flown) = (create_status(None, false), create_status(Some("0"), true));
    let edit_marker = |edit: fn(&mut Marker)| {
        let mut status = create_status(Some("2"), true);
        edit(&mut status.as_mut().unwrap().marker);
        status
    };
    let (ready, complete) = (edit_marker(|_| ()), edit_marker(Marker::set_complete));
    let (moved, later) = (edit_marker(|marker| marker.is_moved_in = true), create_status(Some("1"), true));
    let create_generation = |survivals: [bool; 2], witness_indexes: &[usize]| {
        let create_layout = |(index, survives_change): (usize, bool)| LayoutSummary {
            generation: index.to_string(),
            survives_change,
            witness_indexes: witness_indexes.into(),
            ..LayoutSummary::default()
        };
        let layouts = survivals.into_iter().chain([true]).enumerate().map(create_layout).collect();
        Generation { layouts, has_unknown_predecessor: false, dropped_hosts: DroppedHosts::Zero }
    };
    let (grown, replaced) = (create_generation([false, true], &[0, 1, 2]), create_generation([false, true], &[]));
    let corrected = create_generation([true, false], &[0, 1, 2]);
    let unknown = Generation { has_unknown_predecessor: true, ..create_generation([true; 2], &[]) };
    let (unheard, fleet) = (None, parse_fleet(1, 0..4, &format!("surface_lanes = 1\n{ONE_GATEWAY}")));
    for (name, generation, statuses, expected) in [
        ("the old hosts refuse", &grown, [&unheard, &unheard, &unheard, &blank], false),
        ("one has lost its disk", &grown, [&blank, &unheard, &unheard, &blank], false),
        ("a first flight with a host away", &grown, [&blank, &blank, &unheard, &blank], true),
        ("one has flown", &grown, [&blank, &blank, &flown, &blank], false),
        ("the data has not arrived", &grown, [&ready, &ready, &ready, &blank], false),
        ("one is unheard", &grown, [&ready, &ready, &unheard, &ready], false),
        ("all have their data", &grown, [&ready; 4], true),
        ("all have other names", &replaced, [&flown; 4], true),
        ("a disk is lost after the move", &grown, [&moved, &moved, &blank, &moved], true),
        ("the move has reached half", &grown, [&moved, &blank, &blank, &moved], false),
        ("a layout without one host never flew", &corrected, [&flown; 4], true),
        ("it has flown", &corrected, [&later, &later, &later, &flown], false),
        ("a disk is replaced later", &grown, [&unheard, &complete, &unheard, &blank], true),
        ("no old host remains", &replaced, [&blank; 4], false),
        ("one may refuse", &unknown, [&unheard, &blank, &blank, &blank], false),
        ("none refuses", &unknown, [&ready, &blank, &blank, &blank], true),
    ] {
        assert_eq!(generation.is_change_complete(&fleet, &statuses.map(Clone::clone)), expected, "{name}");
    }
}

fn create_status(generation: Option<&str>, has_data: bool) -> Option<Status> {
    Some(Status { marker: Marker::new(generation.map(String::from)), has_data, is_ready: has_data })
}

/// Returns the directory that host `host_index` of `fleet` has after a flight without markers, as in earlier releases.
fn create_flown_directory(fleet: &Fleet, host_index: usize) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let stores = (0..fleet.aircraft_count).flat_map(Store::list_for_aircraft).chain([Store::Gateway(0)]);
    for store in stores.filter(|store| store.list_hosts(fleet).contains(&host_index)) {
        let path = store.get_path(directory.path());
        fs::create_dir_all(&path).and_then(|()| fs::write(path.join("file"), format!("{store:?}"))).unwrap();
    }
    write_manifest(fleet, host_index, directory.path());
    directory
}

pub(super) fn write_manifest(fleet: &Fleet, host_index: usize, directory: &Path) {
    let mut manifest = Manifest::new(FlightKind::Up, create_law(), fleet.aircraft_count);
    fleet.describe_placement(&mut manifest);
    manifest.host_index = host_index as u32;
    manifest.write_file(directory).unwrap();
}

pub(super) fn create_law() -> gerrow_law::LawDescription {
    gerrow_law::create_reference_law().get_description().clone()
}

pub(super) fn create_config(fleet: &Fleet, host_index: usize, directory: &TempDir) -> SupervisorConfig {
    let keys = HostKeys::derive_for_host(fleet, host_index, b"secret").unwrap();
    SupervisorConfig::new(fleet.clone(), host_index, keys, create_law(), directory.path().into())
}

#[test]
fn host_that_has_flown_refuses_a_layout_that_strands_data() {
    let (old_fleet, new_fleet) = (parse_fleet(8, 0..6, ONE_GATEWAY), parse_fleet(8, 0..12, ONE_GATEWAY));
    for host_index in 0..6 {
        let directory = create_flown_directory(&old_fleet, host_index);
        assert!(inspect_directory(&create_config(&old_fleet, host_index, &directory)).unwrap().status.is_ready);
        let error = inspect_directory(&create_config(&new_fleet, host_index, &directory)).err().unwrap().to_string();
        assert!(error.contains("/data/aircraft-") && error.contains("gerrow move-data"), "{error}");
        let fewer_aircraft = parse_fleet(1, 0..6, ONE_GATEWAY);
        assert!(inspect_directory(&create_config(&fewer_aircraft, host_index, &directory)).is_ok());
    }
}

#[test]
fn both_gateways_refuse_when_an_aircraft_changes_between_them() {
    let gateways = format!("{ONE_GATEWAY}\n[[gateway]]\nhost = 'h1'");
    let [old_fleet, new_fleet] = [4, 5].map(|count| parse_fleet(count, 0..6, &gateways));
    for host_index in 0..2 {
        let directory = create_flown_directory(&old_fleet, host_index);
        let error = inspect_directory(&create_config(&new_fleet, host_index, &directory)).err().unwrap().to_string();
        assert!(error.contains("the data of aircraft 2 was"), "{error}");
    }
}

#[test]
fn controller_that_changes_its_number_keeps_the_hosts_log() {
    let old_fleet = parse_fleet(1, 0..6, &format!("surface_lanes = 1\n{ONE_GATEWAY}"));
    let directory = create_flown_directory(&old_fleet, 3);
    let config = create_config(&parse_fleet(1, 0..6, ONE_GATEWAY), 3, &directory);
    let inspection = inspect_directory(&config).unwrap();
    assert!(inspection.status.is_ready && !inspection.must_wait);
    inspection.retire_surplus(&config).unwrap();
    let [new_log, old_log, _] = Store::list_for_aircraft(0);
    assert_eq!(Store::list_present(directory.path()).unwrap(), [new_log]);
    assert_eq!(fs::read_to_string(new_log.get_path(directory.path()).join("file")).unwrap(), format!("{old_log:?}"));
}

#[test]
fn airframe_whose_checkpoint_may_have_no_replica_does_not_move_by_itself() {
    let old_fleet = parse_fleet(1, 0..5, &format!("surface_lanes = 1\n{ONE_GATEWAY}"));
    let [old_directory, new_directory] = [4, 0].map(|host_index| create_flown_directory(&old_fleet, host_index));
    let new_fleet = parse_fleet(1, 0..5, ONE_GATEWAY);
    fs::remove_dir_all(new_directory.path().join("data/aircraft-0/airframe")).unwrap();
    assert!(!inspect_directory(&create_config(&new_fleet, 0, &new_directory)).unwrap().status.is_ready);
    let config = create_config(&new_fleet, 4, &old_directory);
    assert!(inspect_directory(&config).is_err());
    let mut marker = Marker::new(None);
    marker.has_host_keys = true;
    marker.write_file(old_directory.path()).unwrap();
    assert!(inspect_directory(&config).is_ok());
}

#[test]
fn host_that_returns_after_flights_elsewhere_is_not_ready() {
    let [first, elsewhere] = [0, 1].map(|host| parse_fleet(1, [host], ""));
    let directory = create_flown_directory(&first, 0);
    Marker::new(Some(create_history(&[&first]).0.compute_generation().get_current().generation.clone()))
        .write_file(directory.path())
        .unwrap();
    let mut config = create_config(&first, 0, &directory);
    for (fleets, expected) in [(&[&first][..], true), (&[&first, &elsewhere, &first], false)] {
        config.keys.generation = Some(create_history(fleets).0.compute_generation());
        let (inspection, generation) = (inspect_directory(&config).unwrap(), config.keys.generation.as_ref().unwrap());
        assert_eq!(!inspection.must_wait, expected);
        assert_eq!(generation.is_change_complete(&first, &[Some(inspection.status)]), expected);
    }
}

/// Returns the inspection of `directory` as host 0 under the last of `fleets`, and stores its marker as a start does.
fn start_first_host(fleets: &[&Fleet], directory: &TempDir) -> anyhow::Result<Marker> {
    let mut config = create_config(fleets[fleets.len() - 1], 0, directory);
    config.keys.generation = Some(create_history(fleets).0.compute_generation());
    let marker = inspect_directory(&config)?.marker;
    marker.write_file(directory.path()).map(|()| marker)
}

#[test]
fn second_replaced_machine_needs_a_flight_after_the_first() {
    let fleets = [[0, 1, 2, 3, 4], [0, 1, 2, 13, 4], [0, 1, 2, 13, 14]].map(|hosts| parse_fleet(1, hosts, ONE_GATEWAY));
    let fleets = fleets.each_ref();
    let (history, is_move) = create_history(&fleets);
    assert!(!is_move && history.compute_generation().has_predecessor());
    for flown_count in [1, 2] {
        let directory = create_flown_directory(fleets[0], 0);
        start_first_host(&fleets[..flown_count], &directory).unwrap();
        assert_eq!(start_first_host(&fleets, &directory).unwrap().is_complete, flown_count == 2);
    }
}

#[test]
fn directory_that_was_moved_in_for_an_earlier_change_is_refused() {
    let fleets = ["h0", "h1", "h2"].map(|host| parse_fleet(1, 0..6, &format!("[[gateway]]\nhost = '{host}'")));
    let (fleets, directory) = (fleets.each_ref(), create_flown_directory(&fleets[1], 0));
    let mut marker =
        Marker::new(Some(create_history(&fleets[..2]).0.compute_generation().get_current().generation.clone()));
    marker.is_moved_in = true;
    marker.write_file(directory.path()).unwrap();
    assert!(start_first_host(&fleets, &directory).unwrap_err().to_string().contains("for another fleet file"));
    assert!(start_first_host(&fleets[..2], &directory).unwrap().layout_id.is_some());
}

#[test]
fn airframe_host_starts_when_further_gateway_hosts_shift_its_index() {
    let [old_fleet, new_fleet] = ["['g0']", "['g0', 'g1', 'g2']"].map(|hosts| {
        parse_fleet(
            2,
            0..5,
            &format!("airframe_hosts = ['rig']\ngateway_hosts = {hosts}\n[[gateway]]\nhosts = {hosts}"),
        )
    });
    let directory = create_flown_directory(&old_fleet, 6);
    assert!(inspect_directory(&create_config(&new_fleet, 8, &directory)).unwrap().status.is_ready);
}

#[test]
fn reordered_host_starts_if_keygen_has_found_that_every_memory_survives() {
    let [old_fleet, new_fleet] = [[0, 1, 2, 3, 4], [0, 1, 3, 2, 4]].map(|hosts| parse_fleet(1, hosts, ONE_GATEWAY));
    let directory = create_flown_directory(&old_fleet, 3);
    for (fleets, host_index) in [(&[&old_fleet][..], 3), (&[&old_fleet, &new_fleet], 2)] {
        let (history, is_move) = create_history(fleets);
        let mut config = create_config(fleets[fleets.len() - 1], host_index, &directory);
        config.keys.generation = Some(history.compute_generation());
        let inspection = inspect_directory(&config).unwrap();
        assert!(!is_move && inspection.status.is_ready && !inspection.must_wait);
        inspection.marker.write_file(directory.path()).unwrap();
    }
}

#[test]
fn unknown_layout_needs_a_move_unless_its_key_files_or_the_remaining_data_show_otherwise() {
    let directory = tempfile::tempdir().unwrap();
    (0..6).for_each(|index| fs::write(directory.path().join(format!("h{index}.keys")), "").unwrap());
    let (old_keys, gateway) = (Some(directory.path()), "gateway_hosts = ['h5']\n[[gateway]]\nhost = 'h5'");
    for (name, key_directory, hosts, data_indexes, expected) in [
        ("the same hosts have never flown", old_keys, &[0, 1, 2, 3, 4][..], &[][..], true),
        ("two are replaced, and none has data", old_keys, &[0, 1, 2, 13, 14], &[], false),
        ("two are replaced", old_keys, &[0, 1, 2, 13, 14], &[0, 1, 2, 5], false),
        ("one is replaced", None, &[0, 1, 2, 3, 14], &[0, 1, 2, 3, 5], true),
        ("only the gateway remains", None, &[10, 11, 12, 13, 14], &[5], false),
        ("none has data", None, &[10, 11, 12, 13, 14], &[], false),
    ] {
        let fleet = parse_fleet(1, hosts.iter().copied(), gateway);
        let mut history = LayoutHistory::from_key_directory(key_directory, &fleet);
        history.add_layout(&fleet).unwrap();
        let statuses = Vec::from_iter((0..6).map(|index| create_status(None, data_indexes.contains(&index))));
        assert_eq!(history.compute_generation().is_change_complete(&fleet, &statuses), expected, "{name}");
    }
}

#[test]
fn host_with_a_removed_aircrafts_data_is_not_replaced_without_a_move() {
    let [first, removed] = [2, 1].map(|count| parse_fleet(count, 0..5, ONE_GATEWAY));
    assert!(create_history(&[&first, &removed, &parse_fleet(1, [0, 1, 2, 3, 14], ONE_GATEWAY)]).1);
}

#[test]
fn renamed_hosts_that_keep_their_directories_need_no_move() {
    let [old_fleet, new_fleet] = [0, 10].map(|first| parse_fleet(2, first..first + 5, ""));
    let generations =
        [&[&old_fleet][..], &[&old_fleet, &new_fleet]].map(|fleets| create_history(fleets).0.compute_generation());
    let inspect_host = |host_index| {
        let directory = create_flown_directory(&old_fleet, host_index);
        Marker::new(Some(generations[0].get_current().generation.clone())).write_file(directory.path()).unwrap();
        let mut config = create_config(&new_fleet, host_index, &directory);
        config.keys.generation = Some(generations[1].clone());
        Some(inspect_directory(&config).unwrap().status)
    };
    assert!(generations[1].is_change_complete(&new_fleet, &Vec::from_iter((0..5).map(inspect_host))));
}

#[test]
fn machine_returns_with_the_journal_of_a_gateway_that_has_other_aircraft_now() {
    let create_fleet = |aircraft_count, hosts: &[usize], gateway_host| {
        let gateways = format!("[[gateway]]\nhost = 'h1'\n[[gateway]]\nhost = '{gateway_host}'");
        parse_fleet(aircraft_count, hosts.iter().copied(), &gateways)
    };
    let fleets = [
        create_fleet(2, &[0, 1, 2, 3, 4], "h0"),
        create_fleet(4, &[5, 1, 2, 3, 4], "h2"),
        create_fleet(4, &[0, 1, 2, 3, 4], "h2"),
    ];
    let directory = create_flown_directory(&fleets[0], 0);
    let journal_path = Store::Gateway(1).get_path(directory.path());
    fs::create_dir_all(&journal_path).and_then(|()| fs::write(journal_path.join("file"), "")).unwrap();
    assert!(!create_history(&fleets.each_ref()).1);
    start_first_host(&[&fleets[0]], &directory).unwrap();
    start_first_host(&fleets.each_ref(), &directory).unwrap();
}

#[test]
fn aircraft_is_added_while_a_second_machine_is_replaced() {
    let layouts = [(1, [0, 1, 2, 3, 4]), (1, [0, 1, 2, 13, 4]), (2, [0, 1, 2, 13, 14])];
    let fleets = layouts.map(|(aircraft_count, hosts)| parse_fleet(aircraft_count, hosts, ONE_GATEWAY));
    let directory = create_flown_directory(&fleets[0], 0);
    for count in 1..=3 {
        assert!(start_first_host(&fleets.each_ref()[..count], &directory).unwrap().is_complete);
    }
}

/// Commit f09077b wrote the fixtures. Two aircraft flew on 127.0.0.1, one was removed, and the data moved to 127.0.0.2.
#[test]
fn files_of_the_previous_release_stay_valid() {
    let directory = tempfile::tempdir().unwrap();
    let [history_path, key_path] = ["layouts", "keys"].map(|name| directory.path().join(name));
    fs::write(&history_path, include_str!("../../fixtures/version-1.layouts")).unwrap();
    crate::keys::create_private_file(&key_path, include_bytes!("../../fixtures/version-4.keys")).unwrap();
    let mut history = LayoutHistory::read_file(&history_path).unwrap().unwrap();
    let fleet = history.get_fleet(1);
    let mut config = create_config(&fleet, 0, &directory);
    assert!(!history.add_layout(&fleet).unwrap());
    for generation in [HostKeys::read_file(&key_path).unwrap().generation, Some(history.compute_generation())] {
        config.keys.generation = generation;
        let _ = fs::remove_file(Marker::get_path(directory.path()));
        assert!(inspect_directory(&config).unwrap().must_wait);
        crate::keys::replace_file(
            &Marker::get_path(directory.path()),
            include_bytes!("../../fixtures/version-1.marker"),
        )
        .unwrap();
        assert!(!inspect_directory(&config).unwrap().must_wait);
    }
    // That release put a removed aircraft's data on the first host.
    assert!(history.add_layout(&Fleet { aircraft_count: 2, ..fleet }).unwrap());
}

#[test]
fn host_carries_no_operator_from_a_gateway_that_it_has_left() {
    // Host 0 is a replica of gateway 0, of none, or of gateway 1.
    let [first, idle, second] = [("h0", "h6"), ("h5", "h6"), ("h5", "h0")].map(|(first, second)| {
        let tables =
            format!("[[gateway]]\nhosts = ['h1', 'h2', '{first}']\n[[gateway]]\nhosts = ['h3', 'h4', '{second}']");
        parse_fleet(2, 0..7, &tables)
    });
    let keep_files: fn(&Path) = |_| ();
    let delete_data = |directory: &Path| fs::remove_dir_all(directory.join("data")).unwrap();
    let delete_record = |directory: &Path| fs::remove_file(directory.join("tokens.json.gateways")).unwrap();
    let keep_manifest = |directory: &Path| {
        fs::remove_dir_all(directory.join("data"))
            .and_then(|()| fs::remove_file(directory.join("tokens.json.gateways")))
            .unwrap();
        gerrow_gateway::operators::mark_as_replicated(&directory.join("tokens.json")).unwrap();
    };
    let keep_token_files = |directory: &Path| {
        ["data", "record"].iter().try_for_each(|name| fs::remove_dir_all(directory.join(name))).unwrap();
        fs::remove_file(directory.join("tokens.json.gateways")).unwrap();
        gerrow_gateway::operators::mark_as_replicated(&directory.join("tokens.json")).unwrap();
    };
    let install_move = |directory: &Path| {
        let mut marker = Marker::read_file(directory).unwrap();
        (marker.is_moved_in, marker.layout_id) = (true, None);
        marker.write_file(directory).unwrap();
        fs::rename(directory.join("data/gateway-0"), directory.join("data/gateway-1")).unwrap();
    };
    let install_earlier_move = |directory: &Path| {
        let mut marker = Marker::read_file(directory).unwrap();
        (marker.is_moved_in, marker.layout_id) = (true, None);
        marker.write_file(directory).unwrap();
        fs::remove_file(directory.join("tokens.json.gateways")).unwrap();
    };
    for (name, fleets, prepare_last_start, expected_count) in [
        ("it stays", &[&first, &first][..], keep_files, 1),
        ("it stays, and has lost its data", &[&first, &first], delete_data, 1),
        ("it joins its first gateway", &[&idle, &second], keep_files, 1),
        ("move-data wrote the file", &[&first, &second], install_move, 1),
        ("move-data wrote it for another gateway", &[&first, &second], install_earlier_move, 0),
        ("it changes gateways", &[&first, &second], keep_files, 0),
        ("it flies without one in between", &[&first, &idle, &second], keep_files, 0),
        ("its data is deleted", &[&first, &second], delete_data, 0),
        ("an earlier release ran the gateway", &[&first, &second], delete_record, 0),
        ("an earlier release left it", &[&first, &idle, &second], delete_record, 0),
        ("it changes, with only an earlier release's manifest", &[&first, &second], keep_manifest, 0),
        ("it changes, with only an earlier release's token files", &[&first, &second], keep_token_files, 0),
    ] {
        let directory = create_flown_directory(fleets[0], 0);
        let (path, operator) =
            (directory.path().join("tokens.json"), Operator { name: "day".into(), rights: Rights::View });
        TokenFile::update_file(&path, |tokens| tokens.add_operator(operator)).unwrap();
        for count in 1..=fleets.len() {
            if count == fleets.len() {
                prepare_last_start(directory.path());
            }
            let mut config = create_config(fleets[count - 1], 0, &directory);
            config.keys.generation = Some(create_history(&fleets[..count]).0.compute_generation());
            let inspection = inspect_directory(&config).unwrap();
            inspection.retire_tokens(&config).and_then(|()| inspection.retire_surplus(&config)).unwrap();
            inspection.marker.write_file(directory.path()).unwrap();
        }
        let count_operators =
            |path: &Path| TokenFile::read_file(path).unwrap().map(|file| file.iter_operators().count());
        assert_eq!(count_operators(&path), Some(expected_count), "{name}");
        assert_eq!(
            count_operators(&path.with_added_extension("retired-1")),
            (expected_count == 0).then_some(1),
            "{name}"
        );
    }
}

/// Commit e265c804 wrote the fixtures, for one host, from a secret without key files beside it.
#[test]
fn key_file_of_version_5_and_its_history_still_make_a_blank_host_wait() {
    let directory = tempfile::tempdir().unwrap();
    let [history_path, key_path] = ["layouts", "keys"].map(|name| directory.path().join(name));
    fs::write(&history_path, include_str!("../../fixtures/version-2.layouts")).unwrap();
    crate::keys::create_private_file(&key_path, include_bytes!("../../fixtures/version-5.keys")).unwrap();
    let history = LayoutHistory::read_file(&history_path).unwrap().unwrap();
    let generation = HostKeys::read_file(&key_path).unwrap().generation.unwrap();
    assert_eq!(generation, history.compute_generation());
    assert!(!generation.is_change_complete(&history.get_fleet(0), &[create_status(None, false)]));
}

#[test]
fn unknown_layout_with_one_host_replaced_waits_if_it_may_have_flown() {
    let (blank, flown) = (create_status(None, false), create_status(None, true));
    for (name, statuses) in [
        ("a remaining host has data", &[&flown, &blank, &blank][..]),
        ("a remaining host is unheard", &[&None, &blank, &blank]),
        ("the only remaining host may have lost its disk", &[&blank, &blank]),
    ] {
        let directory = tempfile::tempdir().unwrap();
        (0..statuses.len()).for_each(|index| fs::write(directory.path().join(format!("h{index}.keys")), "").unwrap());
        let fleet = parse_fleet(1, (0..statuses.len() - 1).chain([14]), ONE_GATEWAY);
        let mut history = LayoutHistory::from_key_directory(Some(directory.path()), &fleet);
        history.add_layout(&fleet).unwrap();
        let statuses = Vec::from_iter(statuses.iter().copied().cloned());
        assert!(!history.compute_generation().is_change_complete(&fleet, &statuses), "{name}");
    }
}

#[test]
fn unknown_layout_that_never_flew_starts_with_one_host_replaced() {
    let directory = tempfile::tempdir().unwrap();
    (0..5).for_each(|index| fs::write(directory.path().join(format!("h{index}.keys")), "").unwrap());
    let fleet = parse_fleet(1, [0, 1, 2, 3, 14], ONE_GATEWAY);
    let mut history = LayoutHistory::from_key_directory(Some(directory.path()), &fleet);
    history.add_layout(&fleet).unwrap();
    let statuses = vec![create_status(None, false); 5];
    assert!(history.compute_generation().is_change_complete(&fleet, &statuses), "the blank hosts wait");
}

#[test]
fn layout_counts_once_its_key_directory_was_used_again() {
    let old_fleet = parse_fleet(1, [0], "");
    for next_fleet in [old_fleet.clone(), parse_fleet(2, [0], ""), parse_fleet(1, [1], "")] {
        let (directory, mut history) = (tempfile::tempdir().unwrap(), LayoutHistory::new(false));
        for fleet in [&old_fleet, &next_fleet] {
            let _ = fs::remove_file(directory.path().join("h0.keys"));
            history.add_layout(fleet).unwrap();
            fs::write(directory.path().join(format!("{}.keys", fleet.hosts[0])), "keys").unwrap();
            history.record_keys(directory.path()).unwrap();
        }
        let expected_id = history.compute_generation().layouts[0].layout_id.clone();
        for host in [2, 3] {
            history.add_layout(&parse_fleet(1, [host], "")).unwrap();
            assert_eq!(history.compute_generation().layouts[0].layout_id, expected_id);
        }
    }
}

#[test]
fn move_is_reported_until_the_keys_of_its_layout_are_written() {
    let [old_fleet, new_fleet] = [6, 12].map(|host_count| parse_fleet(8, 0..host_count, ONE_GATEWAY));
    let (mut history, is_move) = create_history(&[&old_fleet, &new_fleet, &new_fleet]);
    assert!(is_move);
    history.record_keys(tempfile::tempdir().unwrap().path()).unwrap();
    assert!(!history.add_layout(&new_fleet).unwrap());
}

#[test]
fn damaged_replica_is_moved_only_if_it_may_have_a_commit_that_the_intact_ones_lack() {
    for (replicas, expected) in [
        (&[(1, "a"), (2, "b"), (3, "c")][..], "c"),
        (&[(1, "a"), (2, "b"), (3, "damaged")], "b"),
        (&[(3, "a"), (3, "damaged"), (3, "damaged")], "a"),
        (&[(2, "a"), (3, "damaged")], "damaged"),
        (&[(3, "damaged")], "damaged"),
    ] {
        let replicas = Vec::from_iter(replicas.iter().map(|&(position, name)| (position, Path::new(name))));
        assert_eq!(gateway_transfer::select_replica(&replicas, |path| !path.ends_with("damaged")), Path::new(expected));
    }
}

#[test]
fn empty_gateway_directory_gives_that_gateway_no_tokens() {
    let fleet = parse_fleet(2, 0..2, &format!("{ONE_GATEWAY}\n[[gateway]]\nhost = 'h1'"));
    let root = tempfile::tempdir().unwrap();
    let directories = [root.path().join("h1")];
    fs::create_dir_all(Store::Gateway(0).get_path(&directories[0])).unwrap();
    let copies = gateway_transfer::list_token_copies(&fleet, Some(&fleet), &directories, &BTreeSet::new()).unwrap();
    assert_eq!(copies, [(&directories[0], 1)].into());
}

#[test]
fn move_refuses_hosts_of_which_only_some_have_installed_an_earlier_one() {
    let fleets = [[0, 1], [1, 0]].map(|hosts| parse_fleet(1, hosts, ""));
    let (root, history) = (tempfile::tempdir().unwrap(), create_history(&fleets.each_ref()).0);
    let [fleet_file, input, output] = ["fleet.toml", "old", "new"].map(|name| root.path().join(name));
    fs::write(&fleet_file, "version = 2\naircraft = 1\nhosts = ['h1', 'h0']").unwrap();
    history.write_file(&LayoutHistory::get_path(&fleet_file)).unwrap();
    crate::read_or_create_fleet_id(&fleet_file.with_added_extension("id"), &[0; 32]).unwrap();
    transfer::copy_directory(create_flown_directory(&fleets[0], 1).path(), &input.join("h1")).unwrap();
    transfer::create_moved_marker(&history.compute_generation()).write_file(&input.join("h0")).unwrap();
    let error = transfer_data(&fleet_file, &input, &output, false).unwrap_err().to_string();
    assert!(error.contains("installed on some hosts") && error.contains("old/h1"), "{error}");
}

#[test]
fn host_that_missed_a_move_carries_no_operator_into_the_gateway_with_its_old_index() {
    let fleets = ["'h0', 'h1', 'h2'", "'h4', 'h5', 'h6'", "'h0', 'h5', 'h6'"]
        .map(|hosts| parse_fleet(1, 0..7, &format!("[[gateway]]\nhosts = [{hosts}]")));
    let directory = create_flown_directory(&fleets[0], 0);
    let (path, operator) =
        (directory.path().join("tokens.json"), Operator { name: "day".into(), rights: Rights::View });
    TokenFile::update_file(&path, |tokens| tokens.add_operator(operator)).unwrap();
    for (layout_count, expected_count) in [(1, 1), (3, 0)] {
        let mut config = create_config(&fleets[layout_count - 1], 0, &directory);
        config.keys.generation = Some(create_history(&fleets.each_ref()[..layout_count]).0.compute_generation());
        let inspection = inspect_directory(&config).unwrap();
        inspection.retire_tokens(&config).and_then(|()| inspection.marker.write_file(directory.path())).unwrap();
        assert_eq!(TokenFile::read_file(&path).unwrap().unwrap().iter_operators().count(), expected_count);
    }
}

/// Admits the host of `config`, and returns the number of operators in its token file.
fn count_admitted_operators(config: &SupervisorConfig) -> usize {
    inspect_directory(config).unwrap().retire_tokens(config).unwrap();
    TokenFile::read_file(&config.directory.join("tokens.json")).unwrap().unwrap().iter_operators().count()
}

fn add_operator(directory: &TempDir) {
    let operator = Operator { name: "day".into(), rights: Rights::View };
    TokenFile::update_file(&directory.path().join("tokens.json"), |tokens| tokens.add_operator(operator)).unwrap();
}

#[test]
fn host_carries_its_operators_into_another_fleet_only_with_adopted_data() {
    for is_adopted in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let mut config = create_config(&parse_fleet(1, 0..1, ONE_GATEWAY), 0, &directory);
        add_operator(&directory);
        config.keys.fleet_id = Some(FleetId(1));
        assert_eq!(count_admitted_operators(&config), 1);
        config.keys.fleet_id = Some(FleetId(2));
        if is_adopted {
            fs::create_dir(directory.path().join("data")).unwrap();
            crate::identity::write_fleet_id(&directory.path().join("data/fleet.id"), FleetId(1)).unwrap();
            crate::supervisor::adopt_directory(&config).unwrap();
        }
        assert_eq!(count_admitted_operators(&config), usize::from(is_adopted));
    }
}

/// Moves `tokens.json*` from `source_directory` to a new directory, and returns that directory.
fn move_token_files(source_directory: &TempDir) -> TempDir {
    let output_directory = tempfile::tempdir().unwrap();
    for entry in fs::read_dir(source_directory).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("tokens.json") {
            fs::rename(entry.path(), output_directory.path().join(entry.file_name())).unwrap();
        }
    }
    output_directory
}

fn create_replica_config(fleet_id: FleetId, directory: &TempDir) -> SupervisorConfig {
    let mut config = create_config(&parse_fleet(1, 0..3, "[[gateway]]\nhosts = ['h0', 'h1', 'h2']"), 0, directory);
    config.keys.fleet_id = Some(fleet_id);
    config
}

#[test]
fn restored_token_files_keep_their_operators_only_in_their_own_fleet() {
    for (fleet_id, expected_count) in [(FleetId(1), 1), (FleetId(2), 0)] {
        let directory = tempfile::tempdir().unwrap();
        add_operator(&directory);
        assert_eq!(count_admitted_operators(&create_replica_config(FleetId(1), &directory)), 1);
        gerrow_gateway::operators::mark_as_replicated(&directory.path().join("tokens.json")).unwrap();
        let restored_directory = move_token_files(&directory);
        assert_eq!(count_admitted_operators(&create_replica_config(fleet_id, &restored_directory)), expected_count);
    }
}

#[test]
fn new_token_file_on_a_host_from_another_fleet_keeps_its_operators() {
    let directory = tempfile::tempdir().unwrap();
    for fleet_id in [FleetId(1), FleetId(2)] {
        add_operator(&directory);
        assert_eq!(count_admitted_operators(&create_replica_config(fleet_id, &directory)), 1);
        drop(move_token_files(&directory));
    }
}

#[test]
fn restored_token_files_of_up_keep_their_operators_only_under_up() {
    for (was_up, is_up, expected_count) in [(true, true, 1), (true, false, 0), (false, true, 0)] {
        let start_host = |fleet_id, directory: &TempDir, has_id_file| {
            if has_id_file {
                crate::identity::write_fleet_id(&directory.path().join("fleet.id"), fleet_id).unwrap();
            }
            let mut config = create_config(&parse_fleet(1, 0..1, ONE_GATEWAY), 0, directory);
            config.keys.fleet_id = Some(fleet_id);
            count_admitted_operators(&config)
        };
        let directory = tempfile::tempdir().unwrap();
        add_operator(&directory);
        assert_eq!(start_host(FleetId(1), &directory, was_up), 1);
        assert_eq!(start_host(FleetId(2), &move_token_files(&directory), is_up), expected_count);
    }
}

/// An expected failure (journal/bug-419-unrecorded-machine-revives-revoked-token.md).
#[test]
#[should_panic(expected = "the operators of gateway 0 are retired")]
fn token_file_that_is_all_that_remains_of_an_earlier_releases_single_gateway_is_retired() {
    let [old_fleet, new_fleet] = [["h0", "h1"], ["h1", "h0"]].map(|[first, second]| {
        parse_fleet(2, 0..2, &format!("[[gateway]]\nhost = '{first}'\n[[gateway]]\nhost = '{second}'"))
    });
    let directory = create_flown_directory(&old_fleet, 0);
    add_operator(&directory);
    ["data", "record"].iter().try_for_each(|name| fs::remove_dir_all(directory.path().join(name))).unwrap();
    let operator_count = count_admitted_operators(&create_config(&new_fleet, 0, &directory));
    assert_eq!(operator_count, 0, "the operators of gateway 0 are retired");
}

#[test]
fn unreadable_directory_or_marker_is_not_taken_for_an_absent_one() {
    for name in ["data/aircraft-0/airframe", "data/layout.toml"] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(name);
        // Every access to a link to itself fails with ELOOP, also for root.
        fs::create_dir_all(path.parent().unwrap()).and_then(|()| std::os::unix::fs::symlink(&path, &path)).unwrap();
        let error = restore_completed_generation(directory.path(), None, None).unwrap_err().to_string();
        assert!(error.contains(name), "{error}");
    }
}

#[test]
fn move_takes_no_operator_from_a_host_that_has_not_started_since_it_left_a_gateway() {
    let [first_tables, second_tables] = [["h0", "h1"], ["h1", "h0"]]
        .map(|[first, second]| format!("[[gateway]]\nhost = '{first}'\n[[gateway]]\nhost = '{second}'"));
    let fleets = [&first_tables, &second_tables].map(|tables| parse_fleet(2, 0..2, tables));
    let history = create_history(&fleets.each_ref()).0;
    for (last_start_index, expected_count) in [(0, 0), (1, 1)] {
        let root = tempfile::tempdir().unwrap();
        let [fleet_file, input, output] = ["fleet.toml", "old", "new"].map(|name| root.path().join(name));
        fs::write(&fleet_file, format!("version = 2\naircraft = 2\nhosts = ['h0', 'h1']\n{second_tables}")).unwrap();
        history.write_file(&LayoutHistory::get_path(&fleet_file)).unwrap();
        crate::read_or_create_fleet_id(&fleet_file.with_added_extension("id"), &[0; 32]).unwrap();
        for (host, layout_index) in [("h0", last_start_index), ("h1", 1)] {
            let mut marker = Marker::new(None);
            marker.set_layout(history.compute_generation().layouts.get(layout_index));
            marker.set_complete();
            marker.write_file(&input.join(host)).unwrap();
        }
        add_operator(&root);
        fs::rename(root.path().join("tokens.json"), input.join("h0/tokens.json")).unwrap();
        transfer_data(&fleet_file, &input, &output, true).unwrap();
        let tokens = TokenFile::read_file(&output.join("h0/tokens.json")).unwrap().unwrap();
        assert_eq!(tokens.iter_operators().count(), expected_count);
    }
}
