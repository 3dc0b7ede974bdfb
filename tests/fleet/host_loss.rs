//! With three lanes, no onboard host is needed.

use rustix::process::Signal;
use tempfile::tempdir;

use crate::service::{Service, export_events, run_gerrow, send_signal, wait_for_exit};
use crate::wait::wait_until;
use crate::{format_host_command, list_hosts, write_fleet};

const ONBOARD_HOST_COUNT: usize = 6;
/// Three times the gap after which the surface goes to the safe output.
const OUTAGE_FRAME_COUNT: u64 = 15;

/// P1 to P5.
#[test]
fn aircraft_fly_on_while_each_onboard_host_is_paused_and_killed() {
    let (directory, hosts) = (tempdir().unwrap(), list_hosts(7, 8));
    let (onboard, [ground, rig]) = hosts.split_last_chunk().unwrap();
    let keys = format!("hosts = {onboard:?}\ngateway_hosts = ['{ground}']\nairframe_hosts = ['{rig}']");
    write_fleet(directory.path(), &format!("version = 2\naircraft = 1\n{keys}"));
    let start_host = |host: &String| Service::start_process(directory.path(), &format_host_command("fleet.toml", host));
    let (ground, rig) = (start_host(ground), start_host(rig));
    let mut services: Vec<_> = onboard.iter().map(start_host).collect();
    let wait_for_frame = |frame: u64| {
        ground.wait_for_aircraft(|aircraft| aircraft["frame"].as_u64() >= Some(frame))["frame"].as_u64().unwrap()
    };
    let first_frame = ground.wait_until_healthy(None)["frame"].as_u64().unwrap();
    for signal in [Signal::STOP, Signal::KILL] {
        for index in 0..ONBOARD_HOST_COUNT {
            let pids = [services[index].list_children(), vec![services[index].supervisor.id()]].concat();
            // A stopped supervisor can't restart the children that are killed before it.
            send_signal(services[index].supervisor.id(), Signal::STOP);
            pids.iter().for_each(|&pid| send_signal(pid, signal));
            wait_for_frame(wait_for_frame(0) + OUTAGE_FRAME_COUNT);
            assert_eq!(ground.set_heading(&format!("{}-{index}", signal.as_raw())), "executed");
            if signal == Signal::STOP {
                pids.iter().for_each(|&pid| send_signal(pid, Signal::CONT));
            } else {
                pids.into_iter().for_each(wait_for_exit);
                services[index] = start_host(&onboard[index]);
            }
            ground.wait_until_healthy(None);
            // P5's bound on a rejoin.
            wait_for_frame(wait_for_frame(0) + 50);
        }
    }
    let frames = first_frame..wait_for_frame(0);
    let list_entry_frames = || -> Vec<u64> {
        let events = export_events(directory.path(), &hosts.join(" "), "safe_output");
        let entries = events.iter().filter(|event| event["entered"] == true);
        entries.map(|event| event["frame"].as_u64().unwrap()).collect()
    };
    [ground].into_iter().chain(services).for_each(Service::stop_process);
    // The shutdown of the onboard hosts shows that the airframe records an entry.
    wait_until("an entry into the safe output", || list_entry_frames().pop().filter(|&frame| frame >= frames.end));
    rig.stop_process();
    run_gerrow(directory.path(), &format!("check {}", hosts.join(" ")), 0);
    let entry_frames = list_entry_frames();
    assert!(!entry_frames.iter().any(|frame| frames.contains(frame)), "{entry_frames:?} in {frames:?}");
}
