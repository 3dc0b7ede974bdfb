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

/// P4, P5.
#[test]
fn outage_of_the_only_onboard_host_is_counted_and_stored() {
    const OUTAGE: std::time::Duration = std::time::Duration::from_secs(3);
    const MIN_FRAME_COUNT: u64 = 150;
    let (directory, hosts) = (tempdir().unwrap(), list_hosts(4, 8).split_off(6));
    let [onboard, ground] = &hosts[..] else { unreachable!() };
    let gateway = format!("gateway_hosts = ['{ground}']\n[[gateway]]\nhost = '{ground}'\nport = 0");
    write_fleet(directory.path(), &format!("version = 2\naircraft = 1\nhosts = ['{onboard}']\n{gateway}"));
    let start_host = |host: &String| Service::start_process(directory.path(), &format_host_command("fleet.toml", host));
    let (ground, service) = (start_host(ground), start_host(onboard));
    let read_counters = || {
        let aircraft = ground.wait_until_healthy(None);
        ["frame", "missed_frame_count"].map(|name| aircraft[name].as_u64().unwrap())
    };
    let [first_frame, first_count] = read_counters();
    // The surface's checkpoint must hold an output.
    assert_eq!(ground.set_heading("before"), "executed");
    let pids = service.list_children();
    drop(service);
    pids.into_iter().for_each(wait_for_exit);
    std::thread::sleep(OUTAGE);
    let _service = start_host(onboard);
    assert_eq!(ground.set_heading("after"), "executed");

    let [last_frame, _] = read_counters();
    let expected_counts = MIN_FRAME_COUNT..=last_frame - first_frame;
    let is_counted = |count: Option<u64>| count.is_some_and(|count| expected_counts.contains(&(count - first_count)));
    ground.wait_for_aircraft(|aircraft| is_counted(aircraft["missed_frame_count"].as_u64()));
    ground.wait_for_json("/v1/history/events?limit=500", |page| {
        let events = page["events"].as_array().unwrap();
        let iter_causes = |kind| events.iter().filter(move |event| event["kind"] == kind).map(|event| &event["cause"]);
        let parse_count = |cause: &str| cause.split_once("missed ")?.1.split(' ').next()?.parse::<u64>().ok();
        let event_sum = iter_causes("frames_missed").filter_map(|cause| parse_count(cause.as_str()?)).sum();
        expected_counts.contains(&event_sum)
            && ["safe_state_entered", "safe_state_left"].into_iter().all(|kind| iter_causes(kind).count() == 1)
    });
}
