//! What a single gateway shows and keeps of an aircraft while it can't write its journal.

use std::time::Duration;

use gerrow_api::{AlertLevel, EventPage};
use gerrow_record::Process;
use gerrow_uplink::Health;
use rustix::process::{Resource, Rlimit, Signal, kill_process, prlimit};

use crate::fleet::{Fleet, create_request};
use crate::wait::wait_until;

#[test]
fn gateway_with_a_full_disk_hears_a_restarted_process_and_keeps_its_alert() {
    let fleet = Fleet::start_processes(1);
    let limit_file_size =
        |current| prlimit(Some(fleet.get_gateway_pid()), Resource::Fsize, Rlimit { current, maximum: None }).unwrap();
    limit_file_size(Some(0));
    fleet.client.submit_command(0, &create_request("turn", "set-heading", Some(10.0)), Duration::ZERO).unwrap_err();

    let pause = fleet.pause_processes(0, &[Process::FUEL]);
    let names_actuator = |reasons: &[String]| reasons.iter().any(|reason| reason.ends_with("actuator:fuel is silent"));
    // A stall of the machine can cause a safe state at any time, whose alert is critical too.
    wait_until("the actuator's critical alert", || {
        Some(fleet.get_aircraft(0))
            .filter(|aircraft| aircraft.alert == AlertLevel::Critical && names_actuator(&aircraft.alert_reasons))
    });
    let pid = fleet.get_pid(0, Process::CHANNELS[0]);
    kill_process(pid, Signal::KILL).unwrap();
    wait_until("the channel's next boot", || {
        let channel = fleet.get_aircraft(0).processes.swap_remove(Process::CHANNELS[0].get_index());
        (channel.health == Health::Healthy && channel.pid != Some(pid.as_raw_pid() as u32)).then_some(())
    });
    drop(pause);
    wait_until("the end of the alert", || (fleet.get_aircraft(0).alert != AlertLevel::Critical).then_some(()));

    limit_file_size(None);
    wait_until("the stored alert", || {
        fleet.get_aircraft(0).unacknowledged_alert.filter(|alert| names_actuator(&alert.reasons))
    });
    wait_until("the stored event", || {
        let page: EventPage = fleet.client.fetch_json("/v1/history/events?kind=silent").ok()?;
        page.events.into_iter().find(|event| event.process == Process::FUEL)
    });
    let (_, metrics) = fleet.send_request("GET /metrics", "", "");
    assert!(metrics.contains(r#"gerrow_aircraft_unacknowledged_alert{aircraft="0"} 1"#), "{metrics}");
}
