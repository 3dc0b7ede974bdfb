use std::fs;
use std::time::Duration;

use gerrow_api::HistoryPage;
use gerrow_api::client::Client;

use crate::fleet::{Fleet, TIMEOUT, create_request, get_http_status};

#[test]
fn page_from_another_site_cannot_submit_on_loopback() {
    let fleet = Fleet::start_processes(1);
    let body = r#"{"id": "a", "action": "release-cargo"}"#;
    let submit_with = |headers: &str| fleet.send_request("POST /v1/aircraft/0/commands", headers, body).0;
    for headers in [
        "Origin: http://other.example\r\n",
        "Origin: null\r\n",
        "Origin: http://127.0.0.1:1\r\n",
        "Host: other.example\r\nOrigin: http://other.example\r\n",
        "Host: 127.0.0.1.other.example\r\n",
    ] {
        assert_eq!(submit_with(headers), 403, "{headers}");
    }
    assert_eq!(fleet.send_request("GET /v1/commands/a", "", "").0, 404);
    assert_eq!(submit_with(&format!("Origin: http://{}\r\n", fleet.address)), 200);
    assert_eq!(submit_with("Host: localhost:9000\r\nOrigin: http://localhost:9000\r\n"), 200);
}

#[test]
fn tokens_limit_actions_and_name_the_sender() {
    let fleet = Fleet::start_processes(1);
    fleet.require_tokens();
    let tokens = ["view", "command", "hazardous"].map(|rights| fleet.run_token(&["add", rights, "--rights", rights]));
    let (exported, path) = (fleet.run_token(&["export"]), fleet.directory.path().join("exported.json"));
    assert!(!exported.contains(tokens[0].trim_start_matches("gerrow_")));
    for (text, is_edited) in [(exported.replace("\"name\": \"view", "\"name\": \"wiew"), true), (exported, false)] {
        fs::write(&path, text).unwrap();
        assert_eq!(fleet.run_token(&["import", path.to_str().unwrap()]).contains("match its checksum"), is_edited);
    }

    let create_client = |token: Option<&str>| Client::new(&fleet.address, token);
    let get_statuses = |token: Option<&str>| {
        let client = create_client(token);
        let submit = |id, value| get_http_status(client.submit_command(0, &create_request(id, id, value), TIMEOUT));
        let view_status = get_http_status(client.fetch_json::<HistoryPage>("/v1/commands"));
        [view_status, submit("set-heading", Some(9.0)), submit("release-cargo", None)]
    };
    assert_eq!(get_statuses(None), [401; 3]);
    assert_eq!(get_statuses(Some("gerrow_0")), [401; 3]);
    assert_eq!(get_statuses(Some(&tokens[0])), [200, 403, 403]);
    assert_eq!(get_statuses(Some(&tokens[1])), [200, 200, 403]);
    assert_eq!(get_statuses(Some(&tokens[2])), [200; 3]);
    let (client, id) = (create_client(Some(&tokens[1])), "release-cargo".parse().unwrap());
    assert_eq!(client.get_command(&id, Duration::ZERO).unwrap().operator.as_deref(), Some("hazardous"));
    assert_eq!(get_http_status(client.cancel_command(&id)), 403);
    assert!(fleet.run_client(&["status", "--token", &tokens[0]]).status.success());

    let mut events = fleet.open_events(&format!("Authorization: Bearer {}\r\n", tokens[2]));
    events.find(|event| event.name == "ready").unwrap();
    fleet.run_token(&["revoke", "hazardous"]);
    assert_eq!(get_statuses(Some(&tokens[2])), [401; 3]);
    assert!(events.all(|event| matches!(&*event.name, "aircraft" | "event")), "the stream of a revoked token ends");
    fs::remove_file(fleet.directory.path().join("tokens.json")).unwrap();
    assert_eq!(get_statuses(None), [401; 3]);
}
