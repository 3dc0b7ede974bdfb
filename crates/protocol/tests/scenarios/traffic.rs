//! The wake-ups and datagrams of three lanes on six machines, and the faults that their economy must not expose.

use gerrow_harness::Step;
use gerrow_protocol::config::Tuning;
use gerrow_protocol::keys::Tag;
use gerrow_protocol::message::{Message, Sample};
use gerrow_protocol::node::TrafficClass;
use gerrow_record::{Event, FRAME_NS, Frame, Note, Process, Topology};

use crate::harness::*;
use crate::lanes::list_machines;

const LANES: [Process; 3] = Process::LANES;

fn crosses_machines(packet: &Packet, machines: &[Vec<Process>]) -> bool {
    let find_machine = |process| machines.iter().position(|machine| machine.contains(&process));
    find_machine(packet.sender).zip(find_machine(packet.receiver)).is_some_and(|(sender, receiver)| sender != receiver)
}

/// Returns a flying aircraft whose hops between machines take 0.5 to 2 ms.
fn start_on_machines() -> Aircraft {
    let mut aircraft = Aircraft::new(Topology::THREE_LANES, Frame(90_000_000_000));
    aircraft.tuning = Tuning::SEVERAL_HOSTS;
    let (machines, mut packet_index) = (list_machines(), 0);
    aircraft.rewrite_packets(move |packet| {
        packet_index += 1;
        if crosses_machines(packet, &machines) {
            packet.delay_ns = MILLISECOND_NS / 2 + (hash_integer(packet_index) % 1_500_000) as i64;
        }
    });
    aircraft.start_all();
    aircraft.run_frames(500);
    aircraft.history.events.clear();
    aircraft
}

/// Runs `frame_count` frames without a miss, and returns the mean number of datagrams between the machines.
fn measure_datagram_rate(aircraft: &mut Aircraft, frame_count: u64) -> f64 {
    aircraft.traffic.clear();
    assert_eq!(aircraft.run_frames(frame_count), 0);
    let machines = list_machines();
    aircraft.traffic.iter().filter(|packet| crosses_machines(packet, &machines)).count() as f64 / frame_count as f64
}

/// Returns the wake-ups of 400 frames without the channels' reads before a frame, and those reads.
fn count_wakeups() -> (usize, usize) {
    let mut aircraft = start_on_machines();
    let offset_ns = aircraft.get_frame_time_ns() - aircraft.world.get_now_ns();
    let Aircraft { world, script } = &mut aircraft;
    let (end_ns, mut wakeup_count, mut early_read_count) = (world.get_now_ns() + 400 * FRAME_NS, 0, 0);
    while let Some((time_ns, step)) = world.find_next_step().filter(|&(time_ns, _)| time_ns <= end_ns) {
        // Besides those, each channel reads its background socket 2 ms before a frame, by its own clock (bug 1411).
        let is_early_read = matches!(step, Step::Wakeup(process) if Process::CHANNELS.contains(&process))
            && (17..19).contains(&((time_ns + offset_ns) % FRAME_NS / MILLISECOND_NS));
        early_read_count += usize::from(is_early_read);
        wakeup_count += usize::from(matches!(step, Step::Wakeup(process) if process.is_onboard()) && !is_early_read);
        world.advance_time(time_ns, script);
        world.take_step(step, script);
    }
    (wakeup_count, early_read_count)
}

#[test]
#[should_panic(expected = "bug 663: ")]
fn frame_takes_under_16_wakeups_with_the_reads_before_it() {
    let (wakeup_count, early_read_count) = count_wakeups();
    let total_count = wakeup_count + early_read_count;
    assert!((11 * 400..16 * 400).contains(&total_count), "bug 663: {total_count} wake-ups in 400 frames");
}

#[test]
fn frame_takes_under_16_wakeups_and_21_datagrams_between_machines() {
    let (wakeup_count, early_read_count) = count_wakeups();
    assert!(early_read_count <= 3 * 400, "{early_read_count} reads before 400 frames");
    assert!((11 * 400..16 * 400).contains(&wakeup_count), "{wakeup_count} wake-ups in 400 frames");
    let datagram_rate = measure_datagram_rate(&mut start_on_machines(), 400);
    assert!((19.0..21.0).contains(&datagram_rate), "{datagram_rate} datagrams in a frame");
}

#[test]
fn machine_behind_a_queue_of_30_ms_costs_no_frame_and_few_datagrams() {
    for machine in list_machines() {
        let (mut aircraft, slow_processes) = (start_on_machines(), machine.clone());
        aircraft.rewrite_packets(move |packet| {
            if slow_processes.contains(&packet.sender) != slow_processes.contains(&packet.receiver) {
                packet.delay_ns += 30 * MILLISECOND_NS;
            }
        });
        let datagram_rate = measure_datagram_rate(&mut aircraft, 400);
        assert!(datagram_rate < 23.0, "{machine:?}: {datagram_rate} datagrams in a frame");
    }
}

#[test]
fn lost_datagram_of_a_trigger_or_a_paired_lane_costs_no_repair() {
    let pairs = [(Process::SENSORS[1], CHANNEL_A), (CHANNEL_A, Process::CONTROLLERS[0]), (LANES[1], LANES[0])];
    for (sender, receiver) in pairs {
        let mut aircraft = start_on_machines();
        // Only this path is left in the frames that follow.
        let victim = if receiver == LANES[0] { Process::CONTROLLERS[1] } else { Process::CHANNELS[2] };
        let lost_frame = aircraft.get_frame() + 1;
        aircraft.drop_packets(move |packet| {
            (packet.sender, packet.receiver) == (sender, receiver)
                && Frame::from_time_ns(packet.sent_ns + MILLISECOND_NS) == lost_frame
        });
        assert_eq!(aircraft.run_frames(1), 0);
        aircraft.kill_process(victim);
        assert_eq!(aircraft.run_frames(5), 0, "{sender} to {receiver}");
        assert_eq!(aircraft.history.count_notes(Note::RepairRequested), 0, "{sender} to {receiver}");
        assert_eq!(aircraft.history.count_events(|event| matches!(event, Event::Fenced { .. })), 0);
    }
}

#[test]
fn p4_early_sample_is_refused_although_it_is_read_in_its_frame() {
    let (mut aircraft, sensor) = (start_on_machines(), Process::SENSORS[0]);
    aircraft.drop_packets(|packet| packet.message == Message::ClockHint);
    aircraft.run_for(FRAME_NS / 2);
    aircraft.step_clock(sensor, 8 * MILLISECOND_NS);
    aircraft.run_frames(1);
    aircraft.traffic.clear();
    assert_eq!(aircraft.run_frames(5), 0);
    let is_sample = |packet: &&Packet| packet.sender == sensor && matches!(packet.message, Message::Sample(_));
    assert!(aircraft.traffic.iter().filter(is_sample).any(|packet| packet.class == TrafficClass::Background));
    for packet in &aircraft.traffic {
        assert!(!matches!(&packet.message, Message::Vote(vote) if vote.record.inputs.samples.has_sensor(0)));
    }
}

/// Returns an aircraft in mid-frame whose wall clocks step back while each datagram is in a queue, and whose frame clocks
/// are not corrected.
fn start_with_wall_clock_steps() -> Aircraft {
    let mut aircraft = start_on_machines();
    aircraft.drop_packets(|packet| matches!(packet.message, Message::ClockHint | Message::ClockReply { .. }));
    for process in Topology::THREE_LANES.iter_onboard() {
        aircraft.get_host(process).queue_time_error_ns = -FRAME_NS;
    }
    aircraft.run_for(FRAME_NS + FRAME_NS / 2 - aircraft.get_frame_time_ns() % FRAME_NS);
    aircraft.traffic.clear();
    aircraft.history.events.clear();
    aircraft
}

/// Bug 1411.
#[test]
fn p4_step_of_the_wall_clock_hides_no_early_sample() {
    for (sensor_index, lead_ms) in [(0, 8), (1, 6), (2, 5)] {
        let mut aircraft = start_with_wall_clock_steps();
        aircraft.step_clock(Process::SENSORS[sensor_index], lead_ms * MILLISECOND_NS);
        assert_eq!(aircraft.run_frames(5), 0);
        let has_early_sample = |packet: &Packet| matches!(&packet.message, Message::Vote(vote) if vote.record.inputs.samples.has_sensor(sensor_index));
        assert!(!aircraft.traffic.iter().any(has_early_sample), "sensor_index {sensor_index}");
    }
}

/// Bug 1411.
#[test]
fn p4_step_of_the_wall_clock_hides_no_lag_from_a_receiver_whose_trigger_is_lost() {
    let has_output = |(trigger, receiver): (Process, Process)| {
        let mut aircraft = start_with_wall_clock_steps();
        aircraft.drop_packets(move |packet| (packet.sender, packet.receiver) == (trigger, receiver));
        // The receiver's clock stays past its last wake-up, so it can't detect the step.
        aircraft.run_for(9 * MILLISECOND_NS);
        aircraft.step_clock(receiver, -8 * MILLISECOND_NS);
        assert_eq!(aircraft.run_frames(3), 0);
        let is_output = |(process, event): &(Process, Event)| {
            *process == receiver && matches!(event, Event::Sent { .. } | Event::Applied { .. })
        };
        aircraft.history.events.iter().any(is_output)
    };
    assert_eq!([(CHANNEL_A, Process::CONTROLLERS[0]), (Process::CONTROLLERS[0], LANES[0])].map(has_output), [false; 2]);
}

/// Gives each channel another sample of `sensor:2` in every frame that is a multiple of `period_frames`, which takes a repair.
fn equivocate_samples(aircraft: &mut Aircraft, period_frames: u64) {
    aircraft.rewrite_packets(move |packet| {
        let (sensor, index) = (Process::SENSORS[2], packet.receiver.get_index());
        if let (true, Message::Sample(sample)) = (packet.sender == sensor, &mut packet.message)
            && sample.frame.0.is_multiple_of(period_frames)
        {
            let values = sample.values.iter().map(|value| value + 0.01 * index as f32).collect();
            let Sample { tags, values, frame } =
                Sample::new(get_topology_keys(Topology::THREE_LANES, sensor), sample.frame, values);
            let tags = std::array::from_fn(|other| if other == index { tags[index] } else { Tag::default() });
            *sample = Sample { frame, values, tags };
        }
    })
}

/// Bug 1480, with symptoms that are further apart than the window in which a second one opens the paths.
#[test]
fn sensor_that_needs_a_repair_in_every_fifth_or_sixth_frame_costs_no_frame() {
    for period_frames in [5, 6] {
        let mut aircraft = start_on_machines();
        equivocate_samples(&mut aircraft, period_frames);
        assert_eq!(aircraft.run_frames(1500), 0, "period_frames {period_frames}");
        assert!(aircraft.history.count_notes(Note::RepairRequested) > 100, "period_frames {period_frames}");
    }
}

#[test]
fn p5_channel_whose_clock_is_ahead_rejoins_although_its_input_seems_late() {
    let mut aircraft = start_on_machines();
    aircraft.step_clock(CHANNEL_A, 50 * MILLISECOND_NS);
    aircraft.run_frames(20);
    aircraft.kill_process(CHANNEL_B);
    assert_eq!(aircraft.run_frames(50), 0);
}

/// Bug 1481. A controller of an earlier build doesn't wake for that socket.
#[test]
fn only_controller_needs_no_background_datagram() {
    let mut aircraft = start_on_machines();
    aircraft.kill_process(Process::CONTROLLERS[1]);
    aircraft.run_frames(100);
    aircraft.history.events.clear();
    aircraft
        .drop_packets(|packet| matches!(packet.message, Message::Vote(_)) && packet.class == TrafficClass::Background);
    assert_eq!((aircraft.run_frames(500), aircraft.history.count_notes(Note::RepairRequested)), (0, 0));
}

/// An earlier release doesn't bind that socket.
#[test]
fn lanes_that_lose_every_background_datagram_miss_no_frame() {
    let mut aircraft = start_on_machines();
    aircraft.kill_process(LANES[2]);
    aircraft.drop_packets(|packet| LANES.contains(&packet.receiver) && packet.class == TrafficClass::Background);
    assert_eq!(aircraft.run_frames(500), 0);
}

#[test]
fn lasting_fault_is_masked_also_after_an_outage_has_filled_the_buckets() {
    let faults: [fn(&mut Aircraft); 3] = [
        |aircraft| {
            aircraft.kill_process(CHANNEL_A);
            aircraft.drop_packets(|packet| (packet.sender, packet.receiver) == (Process::SENSORS[2], CHANNEL_B));
        },
        |aircraft| {
            let senders = [Process::CONTROLLERS[0], LANES[1]];
            aircraft.drop_packets(move |packet| senders.contains(&packet.sender) && LANES.contains(&packet.receiver));
        },
        |aircraft| equivocate_samples(aircraft, 1),
    ];
    for (fault_index, start_fault) in faults.into_iter().enumerate() {
        for outage_frames in [0, 200] {
            let mut aircraft = Aircraft::start_with_lanes();
            start_fault(&mut aircraft);
            let end_ns = aircraft.get_frame_time_ns() + outage_frames * FRAME_NS;
            aircraft.drop_packets(move |packet| packet.sent_ns < end_ns && matches!(packet.message, Message::Vote(_)));
            aircraft.run_frames(outage_frames as u64 * 3 / 2);
            let missed_counts = [(); 100].map(|()| aircraft.run_frames(10));
            assert!(
                missed_counts.iter().all(|&missed_count| missed_count <= 1),
                "fault_index {fault_index}, outage_frames {outage_frames}: {missed_counts:?}"
            );
        }
    }
}
