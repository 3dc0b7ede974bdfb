//! `POST /v1/commands`.

use std::time::Duration;

use gerrow_api::{BatchCommand, BatchReply, MAX_BATCH_COMMANDS};
use gerrow_record::CommandState;

use crate::fleet::{Fleet, TIMEOUT, create_request, get_http_status};

/// P2, P3
#[test]
fn batch_has_a_result_for_each_command_and_keeps_each_aircraft_s_order() {
    let fleet = Fleet::start_processes(2);
    let create_turn = |index: u32| {
        BatchCommand::new(index % 2, create_request(&format!("turn-{index}"), "set-heading", Some(index as f32)))
    };
    let others = [
        (0, "drop", "release-cargo", 200),
        (0, "drop", "release-cargo", 200),
        (0, "drop", "restart-engine", 409),
        (2, "unserved", "release-cargo", 400),
        (1, "misspelled", "release", 400),
        (1, "", "release-cargo", 400),
    ];
    let commands =
        others.map(|(aircraft, id, action, _)| BatchCommand::new(aircraft, create_request(id, action, None)));
    let commands = Vec::from_iter(commands.into_iter().chain((0..100).map(create_turn)));
    for _ in 0..2 {
        let mut results = fleet.client.submit_batch(commands.clone(), TIMEOUT).unwrap();
        let turns = Vec::from_iter(results.drain(others.len()..).map(|result| result.command.unwrap()));
        assert_eq!(Vec::from_iter(results.iter().map(|result| result.status)), others.map(|other| other.3));
        assert!(turns.len() == 100 && turns.iter().all(|turn| turn.state == CommandState::Executed));
        assert!(turns.windows(3).all(|turns| turns[0].executed_frame < turns[2].executed_frame));
    }
    let oversized = vec![create_turn(200); MAX_BATCH_COMMANDS + 1];
    assert_eq!(get_http_status(fleet.client.submit_batch(oversized, Duration::ZERO)), 400);
    assert_eq!(fleet.check_record()["commands"]["executed"], 101);
}

#[test]
fn malformed_command_of_a_batch_fails_alone() {
    let fleet = Fleet::start_processes(1);
    let body = r#"{"commands": [{"aircraft": 0, "action": "release-cargo"}, 7, {"aircraft": 0, "id": "drop", "action": "release-cargo"},
        {"aircraft": -1, "id": "a", "action": "release-cargo"}, {"aircraft": 0, "id": "b", "action": "release-cargo", "ttl": 5}]}"#;
    let (status, reply) = fleet.send_request("POST /v1/commands", "", body);
    let BatchReply { results } = serde_json::from_str(&reply).unwrap_or_else(|_| panic!("{status} {reply}"));
    assert_eq!(Vec::from_iter(results.iter().map(|result| result.status)), [400, 400, 200, 400, 400]);
    assert!(results[0].error.as_ref().unwrap().contains("missing field `id`"), "{reply}");
    assert_eq!(fleet.send_request("POST /v1/commands", "", r#"{"commands": [], "id": "a"}"#).0, 400);
}
