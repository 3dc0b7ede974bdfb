use gerrow_api::changes::{ChangeRequest, FleetChange};
use gerrow_record::Process;
use rustix::process::{Signal, kill_process};
use serde_json::Value;

use crate::fleet::{Fleet, ServerEvent};

fn is_execution(event: &ServerEvent) -> bool {
    event.name == "command" && event.data["state"] == "executed"
}

#[test]
fn stream_resumes_after_a_disconnect_and_gateway_restarts() {
    let fleet = Fleet::start_processes(2);
    fleet.run_uplink(0, "before", "set-heading", Some(1.0));
    // The gateway stores events, such as the processes' starts, at any time.
    let mut events = fleet.open_events("").filter(|event| event.name != "event");
    assert_eq!(events.by_ref().take(3).map(|event| event.name).collect::<Vec<_>>(), ["aircraft", "aircraft", "ready"]);
    fleet.run_uplink(0, "live", "set-heading", Some(2.0));
    let live = events.find(is_execution).unwrap();
    assert_eq!(live.data["id"], "live");
    drop(events);

    fleet.run_uplink(1, "missed", "set-heading", Some(3.0));
    fleet.restart_gateway(true);
    fleet.run_uplink(0, "restarted", "set-heading", Some(4.0));
    let list_executions = || -> Vec<Value> {
        let events = fleet.open_events(&format!("Last-Event-ID: {}\r\n", live.id));
        events
            .take_while(|event| event.name != "ready")
            .filter(is_execution)
            .map(|event| event.data["id"].clone())
            .collect()
    };
    assert_eq!(list_executions(), ["missed", "restarted"]);

    // An empty journal must not reuse the event IDs that the reader has seen.
    fleet.restart_gateway(false);
    fleet.run_uplink(0, "emptied", "set-heading", Some(5.0));
    assert!(list_executions().contains(&"emptied".into()));
    assert_eq!(fleet.send_request("GET /v1/events", "Last-Event-ID: latest\r\n", "").0, 400);
}

#[test]
fn id_beyond_the_journal_gets_a_full_replay_and_later_commands() {
    let fleet = Fleet::start_processes(1);
    fleet.run_uplink(0, "before", "set-heading", Some(1.0));
    let mut events = fleet.open_events(&format!("Last-Event-ID: {}\r\n", u64::MAX));
    let replayed: Vec<_> = events.by_ref().take_while(|event| event.name != "ready").filter(is_execution).collect();
    assert_eq!(replayed.iter().map(|event| &event.data["id"]).collect::<Vec<_>>(), ["before"]);
    fleet.run_uplink(0, "after", "set-heading", Some(2.0));
    assert_eq!(events.find(is_execution).unwrap().data["id"], "after");
}

#[test]
fn id_from_another_journal_gets_a_full_replay() {
    let fleet = Fleet::start_processes(1);
    fleet.run_uplink(0, "before", "set-heading", Some(1.0));
    let backup_path = fleet.directory.path().join("backup");
    fleet.replace_gateway(|directory| std::fs::rename(directory, &backup_path).unwrap());
    fleet.wait_until_flying();
    let event_id = fleet.run_uplink(0, "between", "set-heading", Some(2.0)).event_id;
    fleet.replace_gateway(|directory| {
        std::fs::remove_dir_all(directory).and_then(|()| std::fs::rename(&backup_path, directory)).unwrap();
    });
    fleet.wait_until_flying();
    fleet.run_uplink(0, "after", "set-heading", Some(3.0));
    let events = fleet.open_events(&format!("Last-Event-ID: {event_id}\r\n")).take_while(|event| event.name != "ready");
    let ids: Vec<_> = events.filter(is_execution).map(|event| event.data["id"].clone()).collect();
    assert_eq!(ids, ["before", "between", "after"]);
}

#[test]
fn stream_reports_a_restarted_channel() {
    let fleet = Fleet::start_processes(1);
    let mut events = fleet.open_events("");
    events.find(|event| event.name == "ready").unwrap();
    let pid = fleet.get_pid(0, Process::CHANNELS[0]);
    kill_process(pid, Signal::KILL).unwrap();
    assert!(events.any(|event| event.name == "aircraft" && event.data["processes"][0]["pid"] != pid.as_raw_pid()));
}

#[test]
fn stream_reports_a_restored_setpoint() {
    let mut fleet = Fleet::start_processes(1);
    let original = fleet.run_uplink(0, "original", "set-heading", Some(123.0));
    // The setpoint reverts only if the surface's machine restarts empty.
    fleet.restart_fleet(|data| std::fs::remove_dir_all(data.join("aircraft-0")).unwrap());
    let mut events = fleet.open_events(&format!("Last-Event-ID: {}\r\n", original.event_id));
    let restored = events.find(|event| event.name == "restored").unwrap().data;
    assert_eq!((&restored["restores"], &restored["value"]), (&"original".into(), &123.0.into()));
}

#[test]
fn every_described_path_is_served_and_every_alert_names_a_metric() {
    let fleet = Fleet::start_processes(1);
    fleet.run_uplink(0, "command-id-7", "set-heading", Some(1.0));
    let change = FleetChange::AddAircraft;
    fleet.client.submit_change(&ChangeRequest { id: "command-id-7".into(), change, revision: None }).unwrap();
    let description: Value = fleet.client.fetch_json("/openapi.json").unwrap();
    for (path, item) in description["paths"].as_object().unwrap() {
        if item["get"].is_object() && path != "/v1/events" {
            let path = path.replace("{aircraft}", "0").replace("{id}", "command-id-7");
            let path = if path == "/v1/command" { format!("{path}?id=command-id-7") } else { path };
            // The operator `loopback` is no admin.
            let expected = if path == "/v1/operators" { 403 } else { 200 };
            assert_eq!(fleet.send_request(&format!("GET {path}"), "", "").0, expected, "{path}");
        }
    }
    for reference in description.to_string().split("\"$ref\":\"#").skip(1) {
        assert!(description.pointer(reference.split_once('"').unwrap().0).is_some(), "{reference}");
    }

    let (_, metrics) = fleet.send_request("GET /metrics", "", "");
    assert!(metrics.contains("gerrow_commands_total{state=\"executed\"} 1\n") && !metrics.contains("command-id-7"));
    let words = include_str!("../../deploy/prometheus-alerts.yml").split(|c: char| c != '_' && !c.is_alphanumeric());
    let names: Vec<_> = words.filter(|word| word.starts_with("gerrow_")).collect();
    assert!(!names.is_empty() && names.iter().all(|name| metrics.contains(&format!("\n{name}"))), "{names:?}");
}
