//! A single gateway whose journal can't be written.

use std::time::Duration;

use gerrow_api::client::ClientError;
use gerrow_api::{Aircraft, CommandRequest};
use gerrow_record::CommandState;
use gerrow_uplink::AircraftMode;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::fleet::{Fleet, TIMEOUT, create_request, get_http_status};
use crate::wait::wait_until;

/// Writes beyond `max_bytes` fail, also in the children that the process starts later.
fn limit_file_size(pid: Pid, max_bytes: Option<u64>) {
    prlimit(Some(pid), Resource::Fsize, Rlimit { current: max_bytes, maximum: None }).unwrap();
}

fn find_parent(pid: Pid) -> Pid {
    let status = std::fs::read_to_string(format!("/proc/{}/status", pid.as_raw_nonzero())).unwrap();
    Pid::from_raw(status.lines().find_map(|line| line.strip_prefix("PPid:")).unwrap().trim().parse().unwrap()).unwrap()
}

/// P2: a write that failed may be durable, and the next start then resumes its command.
#[test]
fn submission_whose_commit_failed_is_reported_as_unknown_in_every_attempt() {
    let fleet = Fleet::start_processes(1);
    let request = CommandRequest { ttl_ms: Some(60_000), ..create_request("drop", "release-cargo", None) };
    limit_file_size(fleet.get_gateway_pid(), Some(0));
    let messages = [(); 2].map(|()| match fleet.client.submit_command(0, &request, Duration::ZERO) {
        Err(ClientError::Status { status: 503, message }) => message,
        result => panic!("expected 503, got {result:?}"),
    });
    // If another write fails first, the submission is not accepted at all.
    let is_every_suffix = |suffix| messages.iter().all(|message| message.ends_with(suffix));
    assert!(
        is_every_suffix("the result is unknown, so retry with the same ID") || is_every_suffix("was not accepted"),
        "{messages:?}"
    );
}

#[test]
fn gateway_that_starts_on_a_full_disk_serves_reads_and_later_takes_commands() {
    let fleet = Fleet::start_processes(1);
    let executed = fleet.run_uplink(0, "before", "release-cargo", None);
    let supervisor_pid = find_parent(fleet.get_gateway_pid());
    // The supervisor can still pass a configuration, and SQLite's shared-memory file needs 32 KiB.
    limit_file_size(supervisor_pid, Some(24 << 10));
    fleet.replace_gateway(|_| {});
    assert_eq!(wait_until("the row", || fleet.client.get_command(&executed.id, Duration::ZERO).ok()), executed);
    let fetch_aircraft = || fleet.client.fetch_json::<Aircraft>("/v1/aircraft/0").ok();
    wait_until("the status", || fetch_aircraft().filter(|aircraft| aircraft.mode == AircraftMode::Flying));
    let request = CommandRequest { ttl_ms: Some(60_000), ..create_request("cut", "cut-fuel-valve", None) };
    assert_eq!(get_http_status(fleet.client.submit_command(0, &request, Duration::ZERO)), 503);

    let gateway_pid = fleet.get_gateway_pid();
    [supervisor_pid, gateway_pid].into_iter().for_each(|pid| limit_file_size(pid, None));
    wait_until("the restart", || rustix::process::test_kill_process(gateway_pid).err());
    let has_executed = |command: &gerrow_api::Command| command.state == CommandState::Executed;
    wait_until("the execution", || fleet.client.submit_command(0, &request, TIMEOUT).ok().filter(has_executed));
}
