//! Stored events, alerts and telemetry.

use gerrow_api::{AircraftEvent, EventKind, EventPage, Telemetry};
use gerrow_journal::read_unix_time_ms;
use gerrow_record::Process;
use rustix::process::{Signal, kill_process};

use crate::fleet::{Fleet, format_output};
use crate::wait::wait_until;

fn list_events(fleet: &Fleet, kind: EventKind, cause_part: &str) -> Vec<AircraftEvent> {
    let page: EventPage = fleet.client.fetch_json(&format!("/v1/history/events?aircraft=0&kind={kind}")).unwrap();
    page.events.into_iter().filter(|event| event.cause.contains(cause_part)).collect()
}

fn wait_for_event(fleet: &Fleet, kind: EventKind, cause_part: &str) -> AircraftEvent {
    wait_until(&format!("the event {kind}"), || list_events(fleet, kind, cause_part).pop())
}

#[test]
fn faults_during_a_gateway_outage_are_stored_once_with_their_time_and_cause() {
    let fleet = Fleet::start_processes(1);
    let ready = fleet.open_events("").find(|event| event.name == "ready").unwrap();
    let [first_pid, second_pid, cargo_pid] =
        [Process::CHANNELS[0], Process::CHANNELS[1], Process::CARGO].map(|process| fleet.get_pid(0, process));
    let mut outage_ms = read_unix_time_ms() - 500..0;
    fleet.replace_gateway(|directory| {
        kill_process(cargo_pid, Signal::KILL).unwrap();
        for signal in [Signal::STOP, Signal::CONT] {
            [first_pid, second_pid].into_iter().for_each(|pid| kill_process(pid, signal).unwrap());
            std::thread::sleep(std::time::Duration::from_secs(1));
        }
        std::fs::remove_dir_all(directory).unwrap();
        outage_ms.end = read_unix_time_ms();
    });
    let entered = wait_for_event(&fleet, EventKind::SafeStateEntered, "(channel:0, channel:1 silent)");
    let restarted = wait_for_event(&fleet, EventKind::Restarted, "actuator:cargo");
    wait_for_event(&fleet, EventKind::SafeStateLeft, "");
    wait_for_event(&fleet, EventKind::FramesMissed, "");
    assert!([&entered, &restarted].iter().all(|event| outage_ms.contains(&(event.time_unix_us / 1000))));

    // A search reads the journal, and the status gets the alert of the same transaction slightly later.
    let alert = wait_until("the safe state's alert", || fleet.get_aircraft(0).unacknowledged_alert);
    fleet.restart_gateway(true);
    assert!(fleet.get_aircraft(0).unacknowledged_alert.is_some_and(|stored| stored.time_unix_us >= alert.time_unix_us));
    kill_process(first_pid, Signal::KILL).unwrap();
    wait_for_event(&fleet, EventKind::Restarted, "channel:0");
    assert_eq!(list_events(&fleet, EventKind::Restarted, "actuator:cargo"), [restarted]);

    let stream = fleet.open_events(&format!("Last-Event-ID: {}\r\n", ready.id));
    let mut replayed = stream.take_while(|event| event.name != "ready");
    assert!(replayed.any(|event| event.name == "event" && event.data == serde_json::json!(entered)));
    let output = format_output(&fleet.run_client(&["events", "--aircraft", "0", "--kind", "Safe_State_Entered"]));
    assert!(output.contains(&entered.cause) && !output.contains("restarted"), "{output}");
    let page: EventPage = serde_json::from_slice(&fleet.run_client(&["events", "--json"]).stdout).unwrap();
    assert!(page.events.contains(&entered));
}

#[test]
fn acknowledgement_and_telemetry_survive_a_gateway_restart() {
    let fleet = Fleet::start_processes(1);
    let _pause = fleet.pause_processes(0, &[Process::CARGO]);
    // A stall of the machine can cause a safe state at any time, which has its own alert.
    let alert = wait_until("the actuator's alert", || {
        fleet.get_aircraft(0).unacknowledged_alert.filter(|alert| alert.reasons[0] == "actuator:cargo is silent")
    });
    for (time_unix_us, expected) in
        [(alert.time_unix_us - 1, 404), (alert.time_unix_us, 200), (alert.time_unix_us, 200)]
    {
        let request = format!("POST /v1/aircraft/0/alerts/{time_unix_us}/acknowledgement");
        assert_eq!(fleet.send_request(&request, "", "").0, expected);
    }
    let list_points = || fleet.client.fetch_json::<Telemetry>("/v1/aircraft/0/telemetry").unwrap().points;
    let point = wait_until("a stored point", || list_points().pop());
    assert_eq!(point.samples.len(), 3);

    fleet.replace_gateway(|_| {});
    wait_for_event(&fleet, EventKind::AlertAcknowledged, "loopback acknowledged: actuator:cargo is silent");
    wait_for_event(&fleet, EventKind::Silent, "actuator:cargo");
    assert_eq!(fleet.get_aircraft(0).unacknowledged_alert.filter(|other| other.mode == alert.mode), None);
    assert!(list_points().contains(&point));
}

#[test]
fn damaged_onboard_file_is_an_event() {
    let fleet = Fleet::start_processes(1);
    std::fs::write(fleet.directory.path().join("data/aircraft-0/channel-0/entries"), "damaged").unwrap();
    kill_process(fleet.get_pid(0, Process::CHANNELS[0]), Signal::KILL).unwrap();
    wait_for_event(&fleet, EventKind::DiskFailed, "channel:0 started with a damaged data file");
}
