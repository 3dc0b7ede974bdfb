//! What the gateway learns about faulty sensors.

use gerrow_protocol::message::{Message, Sample};
use gerrow_record::Process;
use gerrow_uplink::Health;

use crate::harness::{Aircraft, Disk, get_keys};

const SENSOR: Process = Process::SENSORS[1];

#[test]
fn sensor_that_disagrees_or_freezes_is_the_only_faulty_process() {
    let distortions: [fn(&mut [f32]); 2] = [|values| values[0] += 20.0, |values| values.fill(1.0)];
    for distort_values in distortions {
        let mut aircraft = Aircraft::start_flying();
        aircraft.rewrite_packets(move |packet| {
            if let (SENSOR, Message::Sample(sample)) = (packet.sender, &mut packet.message) {
                distort_values(&mut sample.values);
                *sample = Sample::new(get_keys(SENSOR), sample.frame, sample.values.clone());
            }
        });
        assert_eq!(aircraft.run_frames(50), 0);
        let unhealthy = aircraft.get_status().processes.into_iter().filter(|status| status.health != Health::Healthy);
        assert_eq!(
            unhealthy.map(|status| (status.process, status.health)).collect::<Vec<_>>(),
            [(SENSOR, Health::Faulty)]
        );
    }
}

fn get_sensor_health(aircraft: &mut Aircraft) -> Health {
    aircraft.get_status().processes.into_iter().find(|status| status.process == SENSOR).unwrap().health
}

#[test]
fn running_sensor_whose_samples_reach_no_output_is_faulty() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.drop_packets(|packet| packet.sender == SENSOR && matches!(packet.message, Message::Sample(_)));
    aircraft.wait_until(75, |aircraft| get_sensor_health(aircraft) == Health::Faulty);
    aircraft.clear_filters();
    aircraft.wait_until(40, |aircraft| get_sensor_health(aircraft) == Health::Healthy);
}

#[test]
fn sensor_with_one_invalid_sample_a_second_stays_faulty() {
    let mut aircraft = Aircraft::start_flying();
    aircraft.rewrite_packets(|packet| {
        if let (SENSOR, Message::Sample(sample)) = (packet.sender, &mut packet.message)
            && sample.frame.0 % 50 == 7
        {
            sample.values[0] = f32::MAX;
            *sample = Sample::new(get_keys(SENSOR), sample.frame, sample.values.clone());
        }
    });
    aircraft.run_frames(75);
    for _ in 0..100 {
        aircraft.run_frames(1);
        assert_eq!(get_sensor_health(&mut aircraft), Health::Faulty);
    }
}

#[test]
fn reset_does_not_fly_on_a_frozen_sample_alone() {
    for has_invalid_samples in [false, true] {
        let mut aircraft = Aircraft::start_flying();
        let fill_samples = |aircraft: &mut Aircraft, is_selected: fn(Process) -> bool, value| {
            aircraft.rewrite_packets(move |packet| {
                if let Message::Sample(sample) = &mut packet.message
                    && is_selected(packet.sender)
                {
                    sample.values.fill(value);
                    *sample = Sample::new(get_keys(packet.sender), sample.frame, sample.values.clone());
                }
            })
        };
        fill_samples(&mut aircraft, |sender| sender == SENSOR, 1.0);
        assert_eq!(aircraft.run_frames(50), 0);
        if has_invalid_samples {
            fill_samples(&mut aircraft, |sender| sender != SENSOR, f32::MAX);
        } else {
            aircraft.drop_packets(|packet| packet.sender != SENSOR && matches!(packet.message, Message::Sample(_)));
        }
        aircraft.run_frames(5);
        assert_eq!(aircraft.run_frames(100), 100);
        aircraft.clear_filters();
        aircraft.drop_packets(|packet| packet.sender != SENSOR && matches!(packet.message, Message::Sample(_)));
        aircraft.wait_until(20, |aircraft| aircraft.is_flying());
    }
}

/// Bug 1005.
#[test]
fn restarted_channels_do_not_fly_on_a_frozen_sample_alone() {
    let mut aircraft = Aircraft::start_flying();
    let drop_other_samples = |aircraft: &mut Aircraft| {
        aircraft.drop_packets(|packet| packet.sender != SENSOR && matches!(packet.message, Message::Sample(_)))
    };
    aircraft.rewrite_packets(|packet| {
        if let (SENSOR, Message::Sample(sample)) = (packet.sender, &mut packet.message) {
            sample.values.fill(1.0);
            *sample = Sample::new(get_keys(SENSOR), sample.frame, sample.values.clone());
        }
    });
    assert_eq!(aircraft.run_frames(50), 0);
    drop_other_samples(&mut aircraft);
    aircraft.run_frames(5);
    for channel in Process::CHANNELS {
        aircraft.restart_process(channel, Disk::Empty);
        assert_eq!(aircraft.run_frames(50), 50, "after the restart of {channel}");
    }
    aircraft.clear_filters();
    drop_other_samples(&mut aircraft);
    aircraft.wait_until(20, |aircraft| aircraft.is_flying());
}

/// Bug 1276.
#[test]
fn short_return_of_the_other_sensors_does_not_resume_flight_on_a_frozen_sample() {
    for (has_restart, return_frames) in [(false, 5), (true, 5), (false, 9), (true, 9)] {
        let mut aircraft = Aircraft::start_flying();
        let set_faults = |aircraft: &mut Aircraft, are_others_silent: bool| {
            aircraft.clear_filters();
            aircraft.rewrite_packets(|packet| {
                if let (SENSOR, Message::Sample(sample)) = (packet.sender, &mut packet.message) {
                    sample.values.fill(1.0);
                    *sample = Sample::new(get_keys(SENSOR), sample.frame, sample.values.clone());
                }
            });
            aircraft.drop_packets(move |packet| {
                are_others_silent && packet.sender != SENSOR && matches!(packet.message, Message::Sample(_))
            });
        };
        set_faults(&mut aircraft, false);
        assert_eq!(aircraft.run_frames(50), 0);
        set_faults(&mut aircraft, true);
        aircraft.run_frames(50);
        for channel in Process::CHANNELS.into_iter().filter(|_| has_restart) {
            aircraft.restart_process(channel, Disk::Empty);
            aircraft.run_frames(50);
        }
        set_faults(&mut aircraft, false);
        assert!(aircraft.run_frames(return_frames) < return_frames as usize, "no reset was chosen");
        set_faults(&mut aircraft, true);
        aircraft.run_frames(1);
        assert_eq!(aircraft.run_frames(100), 100, "has_restart {has_restart}, return_frames {return_frames}");
        set_faults(&mut aircraft, false);
        aircraft.run_frames(20);
        assert_eq!(aircraft.run_frames(100), 0, "has_restart {has_restart}, return_frames {return_frames}");
    }
}

#[test]
#[should_panic(expected = "bug 1276")]
fn sensors_that_return_with_constant_samples_do_not_hide_a_frozen_one_from_restarted_channels() {
    let mut aircraft = Aircraft::start_flying();
    let set_faults = |aircraft: &mut Aircraft, are_others_constant: bool, are_others_silent: bool| {
        aircraft.clear_filters();
        aircraft.rewrite_packets(move |packet| {
            if let Message::Sample(sample) = &mut packet.message
                && (packet.sender == SENSOR || are_others_constant && Process::SENSORS.contains(&packet.sender))
            {
                sample.values.fill(if packet.sender == SENSOR { 1.0 } else { 2.0 });
                *sample = Sample::new(get_keys(packet.sender), sample.frame, sample.values.clone());
            }
        });
        aircraft.drop_packets(move |packet| {
            are_others_silent && packet.sender != SENSOR && matches!(packet.message, Message::Sample(_))
        });
    };
    set_faults(&mut aircraft, false, false);
    assert_eq!(aircraft.run_frames(50), 0);
    set_faults(&mut aircraft, false, true);
    aircraft.run_frames(50);
    for channel in Process::CHANNELS {
        aircraft.restart_process(channel, Disk::Empty);
        aircraft.run_frames(50);
    }
    set_faults(&mut aircraft, true, false);
    aircraft.run_frames(9);
    set_faults(&mut aircraft, false, true);
    aircraft.run_frames(1);
    assert_eq!(aircraft.run_frames(100), 100, "bug 1276: the aircraft flies on the frozen sensor");
}
