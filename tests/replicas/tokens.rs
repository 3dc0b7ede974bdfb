//! Changes of the token file, at replicas that lag, are down or start from a backup.

use std::os::unix::fs::PermissionsExt;

use gerrow_gateway::operators::{Operator, fetch_group_tokens};

use super::*;

impl Group {
    #[track_caller]
    fn run_token(&self, index: usize, arguments: &str, expected_code: i32) -> String {
        let arguments = format!("token {arguments} --token-file {}/tokens.json", self.hosts[index]);
        run_gerrow(self.directory.path(), &arguments, expected_code)
    }

    fn add_operator(&self, index: usize, name: &str) -> String {
        self.run_token(index, &format!("add {name} --rights hazardous"), 0).lines().next().unwrap().to_owned()
    }

    /// Returns the replica's first decision.
    fn is_token_accepted(&self, index: usize, token: &str) -> bool {
        let client = Client::new(&self.get_url(index), Some(token));
        wait_until("a decision", || match client.fetch_json::<Operator>("/v1/operator") {
            Ok(operator) => Some(operator.name != "loopback"),
            Err(error) => matches!(error, ClientError::Status { status: 401, .. }).then_some(false),
        })
    }
}

#[test]
fn token_change_applies_at_every_replica_when_the_command_returns() {
    let mut group = Group::prepare_files(29);
    group.start_hosts(0..4);
    let [leader, follower, other] = group.find_roles();
    let first_token = group.add_operator(leader, "day");
    wait_until("the first token", || (0..3).all(|index| group.is_token_accepted(index, &first_token)).then_some(()));
    for _ in 0..10 {
        group.add_operator(follower, "visitor");
        group.run_token(follower, "revoke visitor", 0);
    }
    let token = group.add_operator(leader, "night");
    assert!(group.is_token_accepted(follower, &token) && group.is_token_accepted(other, &token));

    group.signal_gateway(follower, Signal::STOP);
    group.run_token(leader, "revoke night", 0);
    assert!(!group.is_token_accepted(other, &token));
    let mut stream = TcpStream::connect((group.hosts[follower].as_str(), API_PORT)).unwrap();
    let body = r#"{"id": "drop", "action": "release-cargo"}"#;
    let headers = format!("Authorization: Bearer {token}\r\nContent-Length: {}", body.len());
    write!(stream, "POST /v1/aircraft/0/commands HTTP/1.0\r\n{headers}\r\n\r\n{body}").unwrap();
    group.signal_gateway(follower, Signal::CONT);
    let status_line = BufReader::new(stream).lines().next().unwrap().unwrap();
    assert!(status_line.contains(" 401 ") || status_line.contains(" 503 "), "{status_line}");

    wait_until("the follower's merge", || (!group.is_token_accepted(follower, &token)).then_some(()));
    group.kill_host(follower);
    assert!(group.run_token(follower, "revoke day", 3).contains("may still accept the token"));
    assert!(group.list_executed_ids().is_empty());
}

#[test]
fn restored_backup_revives_no_revoked_token() {
    let mut group = Group::prepare_files(30);
    group.start_hosts(0..4);
    let tokens = ["revoked", "kept"].map(|name| group.add_operator(0, name));
    wait_until("the tokens", || (0..3).all(|index| group.is_token_accepted(index, &tokens[1])).then_some(()));
    let data_directory = group.hosts[0].clone();
    run_gerrow(group.directory.path(), &format!("backup backup.sqlite --data-directory {data_directory}"), 0);
    group.run_token(0, "revoke revoked", 0);
    let token_file = group.directory.path().join(&data_directory).join("tokens.json");
    let saved_file = group.directory.path().join("saved.json");
    fs::copy(&token_file, &saved_file).unwrap();
    for index in 0..3 {
        group.services[index].take().unwrap().stop_process();
    }
    (0..3).for_each(|index| fs::remove_dir_all(group.directory.path().join(&group.hosts[index])).unwrap());
    run_gerrow(group.directory.path(), &format!("restore backup.sqlite --data-directory {data_directory}"), 0);
    group.spawn_hosts(0..3);
    wait_until("a token file", || token_file.exists().then_some(()));
    assert!(!group.is_token_accepted(0, &tokens[0]));

    fs::rename(saved_file, token_file).unwrap();
    wait_until("the saved token", || group.is_token_accepted(1, &tokens[1]).then_some(()));
    assert!(!group.is_token_accepted(1, &tokens[0]));
}

#[test]
fn stale_token_file_vouches_for_nobody_after_a_restore_until_a_second_file_is_merged() {
    let mut group = Group::prepare_files(31);
    group.start_hosts(0..4);
    let token = group.add_operator(0, "former");
    let paths = [0, 1, 2].map(|index| group.directory.path().join(&group.hosts[index]).join("tokens.json"));
    let has_operator = |path| fs::read_to_string(path).is_ok_and(|text| text.contains("former"));
    wait_until("three token files", || paths.iter().all(has_operator).then_some(()));
    let data_directory = group.hosts[2].clone();
    run_gerrow(group.directory.path(), &format!("backup backup.sqlite --data-directory {data_directory}"), 0);
    group.services[2].take().unwrap().stop_process();
    wait_until("a majority", || group.is_token_accepted(0, &token).then_some(()));
    group.run_token(0, "revoke former", 0);
    wait_until("the second revocation", || (!has_operator(&paths[1])).then_some(()));
    (0..2).for_each(|index| group.services[index].take().unwrap().stop_process());
    (0..3).for_each(|index| fs::remove_dir_all(group.get_journal_directory(index)).unwrap());
    run_gerrow(group.directory.path(), &format!("restore backup.sqlite --data-directory {data_directory}"), 0);

    // A replica can't merge a file that others may read.
    let set_mode = |index: usize, mode| fs::set_permissions(&paths[index], fs::Permissions::from_mode(mode)).unwrap();
    (0..2).for_each(|index| set_mode(index, 0o644));
    group.spawn_hosts(0..3);
    let client = Client::new(&group.get_url(2), Some(&token));
    wait_until("the wait for a second file", || {
        let error = client.fetch_json::<Operator>("/v1/operator").expect_err("the revoked token was accepted");
        error.to_string().contains("token file").then_some(())
    });
    set_mode(1, 0o600);
    assert!(!group.is_token_accepted(2, &token));
}

#[test]
fn leader_refuses_an_anonymous_submission_once_a_follower_has_added_the_first_token() {
    let mut group = Group::prepare_files(28);
    group.start_hosts(0..4);
    let [leader, follower, _] = group.find_roles();
    let command = group.release_cargo(leader, "before");
    group.add_operator(follower, "day");
    let result = group.submit_release(leader, "after");
    assert!(matches!(result, Err(ClientError::Status { status: 401 | 503, .. })), "{result:?}");
    group.assert_executions(&[command]);
}

#[test]
fn driver_refuses_an_anonymous_submission_before_the_leader_has_merged_the_first_token() {
    let mut group = Group::prepare_files(24);
    group.start_hosts(0..4);
    let [leader, follower, _] = group.find_roles();
    let command = group.release_cargo(leader, "before");
    // An invalid file fails the leader's merges. From its removal until the next merge, only the driver knows of the token.
    let path = group.directory.path().join(&group.hosts[leader]).join("tokens.json");
    fs::write(&path, "invalid").unwrap();
    // A merge that has started before the write must have ended.
    assert!(fetch_group_tokens(&path).is_err());
    let token = group.add_operator(follower, "day");
    assert!(group.is_token_accepted(follower, &token));
    fs::remove_file(path).unwrap();
    let result = group.submit_release(leader, "after");
    assert!(matches!(result, Err(ClientError::Status { status: 401 | 503, .. })), "{result:?}");
    group.assert_executions(&[command]);
}
