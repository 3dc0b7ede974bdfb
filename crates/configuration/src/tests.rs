use std::net::TcpListener;
use std::time::Duration;

use gerrow_protocol::keys::{KeyRing, Purpose, derive_key_rings, hash_bytes};
use gerrow_record::{Process, Topology};

use super::*;

const SECRET: &[u8] = b"secret";
const TOPOLOGY: Topology = Topology::THREE_LANES;

fn derive_host(index: usize) -> HostCredentials {
    HostCredentials::derive_from(SECRET, index, &format!("fc{index}"))
}

/// Each process has the host with its own index.
fn create_configuration() -> Configuration {
    let slots = std::array::from_fn(|host_index| Slot { host_index, ..Slot::default() });
    Configuration {
        aircraft: 0,
        version: 1,
        topology: TOPOLOGY,
        gateway_index: 0,
        state: AircraftState::Active,
        phase_ns: 0,
        slots,
        replicas: ReplicaHosts::from_slots(&slots, TOPOLOGY),
        leaving_replicas: None,
        secret_id: 0,
        gateway_replicas: None,
        hosts: (0..SLOT_COUNT).map(|index| (index, derive_host(index).identity)).collect(),
        channel_history: Default::default(),
        key_epoch: 0,
        key_rotation: KeyRotation::Idle,
        authority_generations: Default::default(),
        rollout: Rollout::default(),
        revocations: Default::default(),
        base_verifying_keys: Some(derive_key_rings(SECRET, 0, TOPOLOGY)[0].get_verifying_keys().into()),
    }
}

fn derive_ring(configuration: &Configuration, process: Process) -> KeyRing {
    let (authority, host_index) = (Authority::derive_from(SECRET, 1), configuration.get_slot(process).host_index);
    let verified = authority.sign_configuration(configuration).verify_signature(&authority.get_key()).unwrap();
    let base_ring = derive_key_rings(SECRET, 0, TOPOLOGY).swap_remove(process.get_index());
    let base_ring = (host_index == process.get_index() && verified.base_verifying_keys.is_some()).then_some(&base_ring);
    match process {
        Process::GATEWAY => verified.derive_gateway_ring(&authority, base_ring),
        _ => verified.derive_onboard_ring(process, &derive_host(host_index).secret_key, base_ring),
    }
}

fn have_shared_key(first: &KeyRing, second: &KeyRing) -> bool {
    first.compute_mac(second.get_process(), b"text") == second.compute_mac(first.get_process(), b"text")
}

#[test]
fn move_replaces_exactly_the_keys_of_its_slot() {
    for moved in [Process::CHANNELS[1], Process::CARGO] {
        let (old, mut new) = (create_configuration(), Configuration { version: 2, ..create_configuration() });
        new.move_slot(moved, &derive_host(20).identity, 0).unwrap();
        let [old_rings, new_rings] = [&old, &new]
            .map(|configuration| Vec::from_iter(TOPOLOGY.iter_peers().map(|peer| derive_ring(configuration, peer))));
        for ring in &new_rings {
            for (old_peer, new_peer) in old_rings.iter().zip(&new_rings) {
                let is_affected = [ring.get_process(), old_peer.get_process()].contains(&moved);
                assert!(have_shared_key(ring, new_peer));
                assert_eq!(have_shared_key(ring, old_peer), !is_affected, "{ring:?} and {old_peer:?}");
            }
        }
    }
}

#[test]
fn consecutive_steps_of_a_rotation_authenticate_each_other_and_the_last_refuses_the_old_keys() {
    let (mut configuration, digest, mut steps) = (create_configuration(), hash_bytes(b"text"), Vec::new());
    for step in 0..7 {
        steps.push([Process::FUEL, Process::GATEWAY].map(|process| derive_ring(&configuration, process)));
        configuration.advance_key_rotation(step / 3);
    }
    let is_accepted = |sender: &KeyRing, receiver: &KeyRing| {
        let tag = sender.compute_tag(receiver.get_process(), Purpose::Binding, digest);
        receiver.verify_tag(sender.get_process(), Purpose::Binding, digest, &tag)
    };
    for pair in steps.windows(2) {
        for ([fuel, _], [_, gateway]) in [(&pair[0], &pair[1]), (&pair[1], &pair[0])] {
            assert!(is_accepted(fuel, gateway) && is_accepted(gateway, fuel));
            let signature = fuel.sign_digest(Purpose::Receipt, digest);
            assert!(gateway.verify_signature(Process::FUEL, Purpose::Receipt, digest, &signature));
        }
    }
    for (old_index, new_index) in [(0, 3), (1, 3), (3, 6), (0, 5)] {
        assert!(!is_accepted(&steps[old_index][0], &steps[new_index][1]), "{old_index} to {new_index}");
    }
}

#[test]
#[should_panic(expected = "bug 704")]
fn rotation_ends_the_command_key_of_the_gateway() {
    let (mut configuration, digest) = (create_configuration(), hash_bytes(b"command"));
    let signature = derive_ring(&configuration, Process::GATEWAY).sign_digest(Purpose::Command, digest);
    let is_accepted = |configuration: &Configuration| {
        let ring = derive_ring(configuration, Process::CHANNELS[0]);
        ring.verify_signature(Process::GATEWAY, Purpose::Command, digest, &signature)
    };
    assert!(is_accepted(&configuration));
    (0..3).for_each(|_| configuration.advance_key_rotation(1));
    assert!(!is_accepted(&configuration), "bug 704: a channel accepts the command key from before the rotation");
}

#[test]
fn earlier_generation_of_the_authority_can_neither_sign_nor_speak_after_a_rotation() {
    let ([removed, current], mut rotated) =
        ([0, 1].map(|generation| Authority::derive_from(SECRET, generation)), create_configuration());
    (0..3).for_each(|_| rotated.advance_key_rotation(1));
    let sign = |authority: &Authority, configuration| {
        authority.sign_configuration(configuration).verify_signature(&current.get_key())
    };
    let (installed, later) = (sign(&current, &rotated).unwrap(), Configuration { version: 2, ..rotated.clone() });
    assert!(sign(&current, &later).unwrap().supersedes(&installed));
    assert_eq!(sign(&removed, &later), None);
    let reverted = Configuration { version: 2, ..create_configuration() };
    assert!(!sign(&removed, &reverted).unwrap().supersedes(&installed));

    let base_ring = derive_key_rings(SECRET, 0, TOPOLOGY).swap_remove(Process::GATEWAY.get_index());
    for (authority, expected) in [(&current, true), (&removed, false)] {
        let gateway = installed.derive_gateway_ring(authority, Some(&base_ring));
        assert_eq!(have_shared_key(&gateway, &derive_ring(&rotated, Process::FUEL)), expected);
    }
}

#[test]
fn receipts_of_every_key_epoch_stay_verifiable_and_name_their_actuator() {
    let (mut configuration, digest, mut signatures) = (create_configuration(), hash_bytes(b"receipt"), Vec::new());
    for key_epoch in 1..13 {
        signatures.push(derive_ring(&configuration, Process::FUEL).sign_digest(Purpose::Receipt, digest));
        (configuration.version, configuration.key_epoch) = (configuration.version + 1, key_epoch);
    }
    configuration.move_slot(Process::CONTROLLERS[0], &derive_host(20).identity, 0).unwrap();
    let ring = derive_ring(&configuration, Process::CONTROLLERS[0]);
    for (index, signature) in signatures.iter().enumerate() {
        assert!(!signatures[..index].contains(signature));
        assert!(ring.verify_signature(Process::FUEL, Purpose::Receipt, digest, signature));
        for other in [Process::CARGO, Process::GATEWAY] {
            assert!(!ring.verify_signature(other, Purpose::Receipt, digest, signature));
        }
    }
}

#[test]
fn added_aircraft_needs_no_key_file() {
    let mut configuration = Configuration { base_verifying_keys: None, ..create_configuration() };
    TOPOLOGY.iter_onboard().for_each(|process| configuration.slots[process.get_index()].slot_version = 1);
    let [gateway, lane] = [Process::GATEWAY, Process::LANES[2]].map(|process| derive_ring(&configuration, process));
    let digest = hash_bytes(b"text");
    assert!(
        have_shared_key(&gateway, &lane) && have_shared_key(&gateway, &derive_ring(&configuration, Process::GATEWAY))
    );
    for (signer, verifier) in [(&gateway, &lane), (&lane, &gateway)] {
        let signature = signer.sign_digest(Purpose::Command, digest);
        assert!(verifier.verify_signature(signer.get_process(), Purpose::Command, digest, &signature));
    }
}

#[test]
fn p1_no_host_gets_a_second_channel_index_or_two_redundant_processes() {
    let mut configuration = create_configuration();
    let mut move_slot = |process, host_index| configuration.move_slot(process, &derive_host(host_index).identity, 0);
    assert!(matches!(move_slot(Process::LANES[0], 13), Err(InvalidMove::SharedHost { .. })));
    assert_eq!(move_slot(Process::AIRFRAME, 20), Err(InvalidMove::Pinned(Process::AIRFRAME)));
    assert_eq!(move_slot(Process::CHANNELS[0], 20), Ok(()));
    assert!(matches!(move_slot(Process::CHANNELS[1], 0), Err(InvalidMove::SecondChannel { earlier_index: 0, .. })));
    assert_eq!(move_slot(Process::CHANNELS[0], 0), Ok(()));
}

#[test]
fn another_secret_s_configuration_and_report_are_refused() {
    let (authority, listener) = (Authority::derive_from(SECRET, 0), TcpListener::bind("127.0.0.1:0").unwrap());
    let foreign = Authority::derive_from(b"other", 0).sign_configuration(&create_configuration());
    assert_eq!(foreign.verify_signature(&authority.get_key()), None);

    let address = listener.local_addr().unwrap();
    let impostor = HostCredentials { secret_key: derive_host(4).secret_key, ..derive_host(3) };
    std::thread::spawn(move || {
        for host in [derive_host(3), HostCredentials::derive_from(b"other", 3, "fc3"), impostor] {
            let mut stream = listener.accept().unwrap().0;
            let report = HostReport {
                identity: host.identity.clone(),
                has_gateway_keys: false,
                aircraft: Vec::new(),
                newer: Vec::new(),
                suspended_aircraft: Vec::new(),
            };
            let reply = answer_request(&read_frame(&mut stream).unwrap(), &host, |_| report).unwrap();
            write_frame(&mut stream, &reply).unwrap();
        }
    });
    let keys = (&authority.secret_key, &authority.get_key());
    let identities = [(); 3].map(|()| {
        Some(exchange_with_host(address, keys, &HostRequest::default(), Duration::from_secs(30)).ok()?.identity)
    });
    assert_eq!(identities, [Some(derive_host(3).identity), None, None]);
}

#[test]
fn only_a_certified_host_downloads_a_release_and_only_with_the_expected_hash() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, hash) = (listener.local_addr().unwrap(), FileHash::compute_from(b"code"));
    std::thread::spawn(move || {
        for mut stream in listener.incoming().take(4).map(Result::unwrap) {
            read_frame(&mut stream).unwrap();
            serve_release(stream, &derive_host(0), || Some(&b"code"[..]));
        }
    });
    let impostor = HostCredentials { secret_key: derive_host(4).secret_key, ..derive_host(3) };
    assert_eq!(download_release(address, &derive_host(3), hash).as_deref(), Some(&b"code"[..]));
    assert_eq!(download_release(address, &derive_host(3), FileHash::compute_from(b"other")), None);
    assert_eq!(download_release(address, &impostor, hash), None);
    assert_eq!(download_release(address, &HostCredentials::derive_from(b"other", 3, "fc3"), hash), None);
}

/// Bug 934. The supervisor derives the ring once for a controller, and again for its relay.
#[test]
fn moved_process_has_one_own_key_that_no_other_host_derives() {
    let process = Process::CONTROLLERS[1];
    let [first, second, other] = [20, 20, 21].map(|host_index| {
        let mut configuration = Configuration { version: 2, ..create_configuration() };
        configuration.move_slot(process, &derive_host(host_index).identity, 0).unwrap();
        derive_ring(&configuration, process)
    });
    assert!(have_shared_key(&first, &second) && !have_shared_key(&first, &other));
}

#[test]
fn signature_covers_the_revocations_and_the_earlier_layout_stays() {
    let (plain, mut revoking) = (create_configuration(), create_configuration());
    revoking.revocations.removed_host_indexes.insert(20);
    assert_eq!(postcard::to_stdvec(&revoking).unwrap(), postcard::to_stdvec(&plain).unwrap());
    let authority = Authority::derive_from(SECRET, 1);
    for expected in [plain, revoking] {
        assert_eq!(*authority.sign_configuration(&expected).verify_signature(&authority.get_key()).unwrap(), expected);
    }
}
