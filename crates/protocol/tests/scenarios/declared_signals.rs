//! Retained state and the link's age, in flight.

use gerrow_law::{Autopilot, ControlLaw, Inputs, Setpoints, Signals, create_aircraft_law};
use gerrow_protocol::message::Message;
use gerrow_record::{Process, Topology};

use crate::harness::{Aircraft, Disk};

#[derive(Signals)]
struct Sensors {
    #[signal(range = -180..=180)]
    roll_deg: f32,
    #[signal(range = 0..=8, role = LinkAge)]
    link_age: Option<f32>,
}

#[derive(Signals)]
struct Output {
    #[signal(range = 0..=1, hold)]
    throttle: f32,
}

#[derive(Default, Signals)]
struct Retained {
    total_count: u32,
}

#[derive(Signals)]
struct Telemetry {
    #[signal(range = 0..=1e6)]
    values: [Option<f32>; 4],
}

struct Reporter;

impl gerrow_law::Aircraft for Reporter {
    const NAME: &'static str = "reporter";
    const VERSION: u32 = 1;
    const SAFE_OUTPUT: Output = Output { throttle: 0.25 };
    const INITIAL_SETTINGS: Setpoints = Autopilot::INITIAL_SETPOINTS;

    type Settings = Setpoints;
    type Actions = gerrow_law::ReferenceActions;

    type Sensors = Sensors;
    type Output = Output;
    /// The frames since the reset, and the throttle before it.
    type State = (f32, f32);
    type Retained = Retained;
    type Telemetry = Telemetry;

    fn initialize_state(&self, last_output: &Output, _: &Setpoints) -> (f32, f32) {
        (0.0, last_output.throttle)
    }

    fn compute_frame(
        &self,
        state: &mut (f32, f32),
        retained: &mut Retained,
        inputs: &Inputs<Self>,
    ) -> (Output, Telemetry) {
        (state.0, retained.total_count) = (state.0 + 1.0, retained.total_count + 1);
        let values = [inputs.sensors.link_age, Some(retained.total_count as f32), Some(state.0), Some(state.1)];
        (Output { throttle: 0.5 }, Telemetry { values })
    }
}

fn start_reporter() -> Aircraft {
    let mut aircraft = Aircraft::start_with_law(Topology::THREE_LANES, create_aircraft_law(Reporter));
    aircraft.run_frames(100);
    aircraft
}

fn get_link_age_s(aircraft: &Aircraft) -> f32 {
    aircraft.get_applied_record().telemetry[0]
}

#[test]
fn p5_retained_state_and_held_outputs_outlast_all_channels() {
    let mut aircraft = start_reporter();
    Process::CHANNELS.into_iter().for_each(|channel| aircraft.kill_process(channel));
    aircraft.run_frames(2);
    let count_before = aircraft.get_applied_record().telemetry[1];
    aircraft.run_frames(20);
    Process::CHANNELS.into_iter().for_each(|channel| aircraft.restart_process(channel, Disk::Empty));
    aircraft.run_frames(60);
    let [_, total_count, count_since_reset, safe_throttle] = *aircraft.get_applied_record().telemetry else { panic!() };
    assert!(count_before >= 100.0 && count_since_reset <= 60.0);
    assert_eq!((total_count - count_since_reset, safe_throttle), (count_before, 0.5));
}

#[test]
fn link_age_grows_while_either_direction_is_cut_and_a_replayed_echo_does_not_lower_it() {
    for is_uplink_cut in [false, true] {
        let mut aircraft = start_reporter();
        assert!(get_link_age_s(&aircraft) < 1.1);
        let echoes = Process::SENSORS.map(|sensor| {
            aircraft
                .find_packet(|packet| packet.receiver == sensor && matches!(packet.message, Message::LinkProbe { .. }))
        });
        let old_messages = echoes.clone().map(|echo| echo.message);
        aircraft.drop_packets(move |packet| {
            (if is_uplink_cut { packet.sender } else { packet.receiver }) == Process::GATEWAY
                && !old_messages.contains(&packet.message)
        });
        aircraft.run_frames(200);
        echoes.into_iter().for_each(|echo| aircraft.send_packet(echo));
        aircraft.run_frames(5);
        assert!((4.0..5.2).contains(&get_link_age_s(&aircraft)));
        aircraft.run_frames(250);
        assert_eq!(get_link_age_s(&aircraft), 8.0);
        aircraft.clear_filters();
        aircraft.run_frames(55);
        assert!(get_link_age_s(&aircraft) < 1.1);
    }
}

#[test]
fn p1_one_sensor_without_a_link_does_not_change_the_link_age() {
    let mut aircraft = start_reporter();
    aircraft.drop_packets(|packet| (packet.sender, packet.receiver) == (Process::GATEWAY, Process::SENSORS[0]));
    aircraft.run_frames(300);
    assert!(get_link_age_s(&aircraft) < 1.1);
}
