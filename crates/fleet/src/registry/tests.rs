use gerrow_protocol::keys::{Purpose, hash_bytes};
use gerrow_record::Process;

use super::*;
use crate::ProcessId;
use crate::secret::create_private_file;

fn parse_fleet(aircraft_count: u32, host_count: usize, other_keys: &str) -> Fleet {
    let hosts = Vec::from_iter((0..host_count).map(|index| format!("h{index}")));
    let text = format!("version = 2\naircraft = {aircraft_count}\nhosts = {hosts:?}\n{other_keys}");
    Fleet::parse_toml(&text, Path::new("")).unwrap()
}

fn follow_file(registry: &mut KeyRegistry, file: &Fleet) -> Result<bool> {
    registry.add_hosts(&file.hosts, false)?;
    Ok(registry.set_topology(file)? | registry.set_gateways(file)?)
}

/// Commit b92710e wrote the fixtures, for the second of two hosts, from a secret of zeros.
#[test]
fn layout_of_an_earlier_release_keeps_its_keys() {
    let directory = tempfile::tempdir().unwrap();
    let [registry_path, key_path] = ["layouts", "keys"].map(|name| directory.path().join(name));
    fs::write(&registry_path, include_str!("../../fixtures/version-3.layouts")).unwrap();
    create_private_file(&key_path, include_bytes!("../../fixtures/version-6.keys")).unwrap();
    let file = Fleet::parse_toml("aircraft = 1\nhosts = ['a', 'b']", Path::new("")).unwrap();
    for _ in 0..2 {
        let mut registry = KeyRegistry::read_file(&registry_path, &file).unwrap().unwrap();
        assert!(registry.is_base_layout(&file) && !registry.add_secret(&file, &[0; 32]));
        let keys = registry.prepare_keys(&file, &[0; 32])("b");
        assert!(keys.encode_version_6() == HostKeys::read_file(&key_path).unwrap().encode_version_6());
        registry.write_file(&registry_path).unwrap();
    }
}

#[test]
fn p2_no_edit_of_the_fleet_file_moves_a_process_or_gives_its_keys_to_another_host() {
    let base = parse_fleet(7, 6, "surface_lanes = 1");
    let mut registry = KeyRegistry::new(&base);
    let expected = registry.prepare_keys(&base, b"secret")("h0");
    let mut reordered = parse_fleet(9, 8, "surface_lanes = 1\n[[gateway]]\nhosts = ['h0', 'h1', 'h7']");
    reordered.hosts.swap(0, 1);
    for file in [parse_fleet(7, 8, "surface_lanes = 1"), reordered, parse_fleet(3, 5, "")] {
        follow_file(&mut registry, &file).unwrap();
        let derive_keys = registry.prepare_keys(&file, b"secret");
        for name in &file.hosts {
            let keys = derive_keys(name);
            let (host_index, fleet) = (keys.get_host_index().unwrap(), keys.restore_base_layout(file.clone()).unwrap());
            assert_eq!((fleet.get_host_name(host_index), format!("h{host_index}")), (name.as_str(), name.clone()));
            keys.validate_owners(&fleet, host_index).unwrap();
            let is_in_base = |id: &ProcessId| id.process == Process::AIRFRAME || base.topology.has_peer(id.process);
            assert!(fleet.iter_processes(host_index).filter(is_in_base).eq(base.iter_processes(host_index)));
        }
        let (id, digest) = (ProcessId { aircraft: 6, process: Process::GATEWAY }, hash_bytes(b"stored command"));
        let signature = expected.get_ring(id).unwrap().sign_digest(Purpose::Command, digest);
        let keys = derive_keys("h0");
        assert!(keys.get_ring(id).unwrap().verify_signature(id.process, Purpose::Command, digest, &signature));
    }
}

#[test]
fn p2_gateway_keeps_the_machine_with_its_only_journal() {
    let single = parse_fleet(4, 6, "[[gateway]]\nhost = 'h0'");
    for (tables, expected) in [
        ("host = 'h1'", Err("only journal on h0")),
        ("hosts = ['h1', 'h2', 'h3']", Err("only journal on h0")),
        ("host = 'h0'\n[[gateway]]\nhost = 'h0'", Err("gateway 1 shares a host")),
        ("host = 'h0'", Ok(false)),
        ("hosts = ['h1', 'h0', 'h3']", Ok(true)),
        ("host = 'h0'\n[[gateway]]\nhosts = ['h1', 'h2', 'h3']", Ok(true)),
    ] {
        let (mut registry, file) = (KeyRegistry::new(&single), parse_fleet(4, 6, &format!("[[gateway]]\n{tables}")));
        match (follow_file(&mut registry, &file), expected) {
            (Err(error), Err(expected)) => assert!(error.to_string().contains(expected), "{error}"),
            (result, _) => {
                assert_eq!(result.ok(), expected.ok(), "{tables}");
                assert!(!follow_file(&mut registry, &file).unwrap());
            }
        }
    }
    let error = follow_file(&mut KeyRegistry::new(&parse_fleet(4, 6, "")), &single).unwrap_err();
    assert!(error.to_string().contains("can't return to one"));
}

#[test]
fn key_files_name_the_other_secrets() {
    let file = parse_fleet(1, 1, "");
    let mut registry = KeyRegistry::new(&file);
    assert_eq!([b"a", b"a", b"b"].map(|secret| registry.add_secret(&file, secret)), [false, false, true]);
    let [first, second] = [b"a", b"b"].map(|secret| registry.prepare_keys(&file, secret)("h0"));
    assert_eq!(second.earlier_root_keys, [first.credentials.unwrap().authority_key]);
}

#[test]
fn onboard_hosts_key_file_does_not_grow_with_the_fleet() {
    let [small_bytes, large_bytes] = [60, 600].map(|host_count| {
        let file = parse_fleet(host_count as u32, host_count, "");
        postcard::to_stdvec(&KeyRegistry::new(&file).prepare_keys(&file, b"secret")("h50")).unwrap().len()
    });
    assert!(large_bytes < small_bytes * 11 / 10, "{small_bytes} and {large_bytes} bytes");
}
