//! A single gateway whose journal can't be written.

use std::time::Duration;

use gerrow_gateway::api::CommandRequest;
use gerrow_gateway::client::ClientError;
use rustix::process::{Resource, Rlimit, prlimit};

use crate::fleet::{Fleet, create_request};

/// Makes every write of the running gateway fail.
fn forbid_writes(fleet: &Fleet) {
    prlimit(Some(fleet.get_gateway_pid()), Resource::Fsize, Rlimit { current: Some(0), maximum: None }).unwrap();
}

/// P2: a write that failed may be durable, and the next start then resumes its command.
#[test]
fn submission_whose_commit_failed_is_reported_as_unknown_in_every_attempt() {
    let fleet = Fleet::start_processes(1);
    let request = CommandRequest { ttl_ms: Some(60_000), ..create_request("drop", "release-cargo", None) };
    forbid_writes(&fleet);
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
