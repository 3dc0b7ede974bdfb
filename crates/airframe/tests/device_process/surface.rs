//! What the surface remembers across restarts of its device process.

use std::fs;
use std::sync::atomic::Ordering;

use gerrow_law::discrete::ExecutionStatus;
use gerrow_law::driver::{Mark, SurfaceReport};
use gerrow_law::surface::Closure;
use gerrow_record::{Digest, Sequence, reference};
use gerrow_runtime::clock::read_monotonic_ns;

use crate::TIMEOUT_NS;
use crate::hosts::{Host, start_hosts};
use crate::wait::wait_until;

/// Returns the first report in which the setpoint command `sequence` is durable. `hosts` are those of the lanes.
fn execute_setpoint(hosts: &[Host], sequence: u64) -> SurfaceReport {
    let mut lanes: Vec<_> = hosts.iter().enumerate().map(|(lane, host)| host.start_lane(lane)).collect();
    wait_until("the durable setpoint", || {
        lanes.iter_mut().for_each(|lane| lane.send_output((100 * sequence, sequence), [0.0; 3], TIMEOUT_NS));
        let reports: Vec<_> = lanes.iter_mut().map(|lane| lane.request_report(None)).collect();
        reports.into_iter().find(|report| report.durable_sequence == Sequence(sequence))
    })
}

/// Returns the report of a new boot of lane 0, in an epoch and with a token that `before` can't have had.
fn request_later_report(host: &Host, before: &SurfaceReport) -> SurfaceReport {
    let report = host.start_lane(0).request_report(None);
    let token = report.grants[0].unwrap().fencing_token;
    assert!(report.is_safe() && report.epoch > before.epoch);
    assert!(before.grants.iter().flatten().all(|grant| grant.fencing_token < token));
    report
}

#[test]
fn f3_output_of_two_lanes_moves_the_surface_although_two_of_its_datagrams_are_lost() {
    let mut hosts = start_hosts::<4>(None);
    let drop_count = hosts[1].insert_lossy_relay();
    let mut lanes = [0, 1].map(|lane| hosts[1 + lane].start_lane(lane));
    drop_count.store(2, Ordering::SeqCst);
    lanes.iter_mut().for_each(|lane| lane.send_output((1000, 0), [0.0; 3], TIMEOUT_NS));
    wait_until("the surface's move", || lanes[1].request_report(None).summary);
    assert_eq!(drop_count.load(Ordering::SeqCst), 0);
}

#[test]
fn p2_surface_takes_the_newest_replica_on_a_stale_empty_or_damaged_disk() {
    let [mut host, lane_hosts @ ..] = start_hosts::<4>(None);
    execute_setpoint(&lane_hosts, 1);
    let (path, stale_bytes) = (host.get_checkpoint_path(), fs::read(host.get_checkpoint_path()).unwrap());
    for (sequence, bytes) in (2..).zip([stale_bytes, Vec::new(), vec![7; 9000]]) {
        let before = execute_setpoint(&lane_hosts, sequence);
        host.stop_process();
        fs::write(&path, bytes).unwrap();
        host.start_process();
        let after = request_later_report(&lane_hosts[0], &before);
        assert_eq!((&after.executions, after.durable_mark), (&before.executions, before.durable_mark));
        assert!(after.known_epochs.contains_epoch(before.epoch));
    }
}

#[test]
fn p2_only_copy_settles_the_epochs_that_it_can_prove_and_says_that_it_has_lost_the_others() {
    let [mut host] = start_hosts(None);
    let path = host.get_checkpoint_path();
    let restart_host = |host: &mut Host, bytes: Option<&[u8]>, start_process: fn(&mut Host)| {
        host.stop_process();
        let final_bytes = fs::read(&path).unwrap();
        fs::write(&path, bytes.unwrap_or(&final_bytes)).unwrap();
        start_process(host);
        final_bytes
    };
    let get_memory = |host: &Host, before: &SurfaceReport| {
        let report = request_later_report(host, before);
        (report.durable_sequence.0, report.known_epochs.contains_epoch(before.summary.unwrap().epoch))
    };
    let first = execute_setpoint(std::slice::from_ref(&host), 1);
    let stale_bytes = restart_host(&mut host, None, Host::start_process);
    assert_eq!(get_memory(&host, &first), (1, true), "after a clean restart");

    let second = execute_setpoint(std::slice::from_ref(&host), 2);
    restart_host(&mut host, Some(&[]), Host::resume_process);
    assert_eq!(get_memory(&host, &second), (2, true), "the shared memory has outlived the process");
    restart_host(&mut host, Some(&stale_bytes), Host::start_process);
    assert_eq!([&first, &second].map(|before| get_memory(&host, before)), [(1, true), (1, false)]);
    restart_host(&mut host, Some(&[]), Host::start_process);
    assert_eq!(get_memory(&host, &first), (0, false));
}

#[test]
fn p2_closure_from_another_host_raises_the_mark_durably_and_only_before_its_deadline() {
    let mut hosts = start_hosts::<4>(None);
    let (mut lane, mark) = (hosts[1].start_lane(0), Mark { sequence: Sequence(3), digest: Digest([3; 16]) });
    let mut close_record = |remaining_ns: i64| {
        lane.request_report(Some(Closure {
            mark,
            deadline_ns: read_monotonic_ns() + remaining_ns,
            memory_id: Default::default(),
        }))
    };
    assert_eq!(close_record(0).durable_mark, None);
    let before = close_record(TIMEOUT_NS);
    hosts[0].stop_process();
    hosts[0].start_process();
    assert_eq!([before.durable_mark, request_later_report(&hosts[1], &before).durable_mark], [Some(mark); 2]);
}

/// The fixture is a page that commit 7151f6f wrote after two releases and a fuel cut, without its trailing zeros.
#[test]
fn checkpoint_of_version_1_keeps_its_effects_and_gets_a_surface() {
    const FIRST_RELEASE_SEQUENCE: u64 = 92_129_075_527_680;
    let [mut host] = start_hosts(None);
    host.stop_process();
    let mut page = include_bytes!("../fixtures/checkpoint-version-1").to_vec();
    page.resize(4096, 0);
    fs::write(host.get_checkpoint_path(), page).unwrap();
    for sequence in [1, 2] {
        host.start_process();
        let quantities = host.wait_for_quantities(|_| true);
        assert_eq!((quantities.mass_kg, quantities.running_engine_count), (58_000.0, 1.0));
        let mut actuator = host.start_actuator(reference::RELEASE_CARGO);
        let status = wait_until("the outcome", || {
            Some(actuator.query_device(FIRST_RELEASE_SEQUENCE).status)
                .filter(|status| !matches!(status, ExecutionStatus::Applied { .. }))
        });
        assert!(matches!(status, ExecutionStatus::Executed { .. }), "{status:?}");
        assert_eq!(execute_setpoint(std::slice::from_ref(&host), sequence).executions.len() as u64, sequence);
        host.stop_process();
    }
}
