//! A record of format version 2 has no moves and epochs of the surface, so the checker infers them.

use gerrow_checker::Promise::{P1, P5};
use gerrow_law::create_reference_law;
use gerrow_record::*;

use crate::flight::*;

const LANES: [Process; 3] = Process::LANES;
const SURFACES: Process = Process::SURFACES;

fn create_plan() -> Plan {
    Plan { topology: Topology::THREE_LANES, is_version_2: true, ..<_>::default() }
}

fn create_flight(missed: std::ops::Range<u64>, reset: bool) -> Flight {
    Flight::from_plan(Plan { missed, reset, is_version_2: true, ..<_>::default() })
}

#[test]
fn p5_reset_follows_exactly_the_outages_with_a_whole_frame_at_the_safe_output() {
    assert_eq!(create_flight(1200..1210, true).assert_clean().frames.not_recomputed, 0);
    create_flight(1200..1204, true).assert_violation(P1, "reset with no safe output");
    create_flight(1200..1205, false).assert_clean();
    create_flight(1200..1206, false).assert_violation(P5, "ended without a reset");
}

#[test]
fn p5_safe_state_follows_exactly_five_missed_frames() {
    for (frame, detail) in [(1204, "after 4 missed"), (1206, "after 6 missed")] {
        let mut flight = create_flight(1200..1212, true);
        flight.get_event(Process::AIRFRAME, 1205, 1).event = Event::SafeOutput { frame: Frame(frame), entered: true };
        flight.assert_violation(P5, detail);
        flight.remove_events(&[Process::AIRFRAME], 1205..1213);
        flight.assert_violation(P5, "without entering the safe state");
    }
}

#[test]
fn p5_remote_surface_that_lost_outputs_may_time_out_early_but_needs_a_reset() {
    let create_lossy = |missed, reset| {
        let mut flight = create_flight(missed, reset);
        flight.manifest.host_count = 2;
        flight.remove_events(&[Process::AIRFRAME], 1200..1220);
        flight.add_event(Process::AIRFRAME, 1203, 0, Event::SafeOutput { frame: Frame(1203), entered: true });
        flight.add_event(Process::AIRFRAME, 1212, 401, Event::SafeOutput { frame: Frame(1212), entered: false });
        flight
    };
    assert_eq!(create_lossy(1200..1212, true).assert_clean().frames.safe_state, 9);
    create_lossy(0..0, false).assert_violation(P5, "ended without a reset");
}

#[test]
fn p5_outage_needs_no_entry_before_the_first_output_reaches_a_remote_surface() {
    let mut flight = create_flight(1002..1015, true);
    flight.manifest.host_count = 2;
    flight.remove_events(&[Process::AIRFRAME], 1001..1015);
    flight.assert_violation(P5, "13 consecutive frames were missed");
    flight.remove_events(&[Process::AIRFRAME], 1000..1001);
    flight.assert_clean();
}

#[test]
fn p5_stalled_remote_surface_may_record_its_entry_seconds_later() {
    let create_stalled = |entry_frame| {
        let mut flight = create_flight(1002..1007, false);
        flight.manifest.host_count = 2;
        flight.remove_events(&[Process::AIRFRAME], 1001..1015);
        flight.add_event(Process::AIRFRAME, 1200, 0, Event::SafeOutput { frame: Frame(entry_frame), entered: true });
        flight.add_event(Process::AIRFRAME, 1200, 1, Event::SafeOutput { frame: Frame(1007), entered: false });
        flight
    };
    create_stalled(1007).assert_clean();
    create_stalled(1008).assert_violation(P5, "after 6 missed frames");
}

#[test]
fn p1_restarted_surfaces_recovers_only_what_it_applied() {
    let mut flight = create_flight(1050..1053, false);
    let Event::Applied { output, .. } = flight.get_event(SURFACES, 1049, 400).event.clone() else { panic!() };
    let setpoints = create_reference_law().get_description().initial_settings;
    let create_recovery = |digest| Event::Recovered { frame: Frame(1049), digest, output: output.clone(), setpoints };
    flight.add_event(SURFACES, 1051, 5, Event::Started { pid: 2 });
    flight.add_event(SURFACES, 1052, 5, create_recovery(create_digest(1049)));
    assert_eq!(flight.assert_clean().frames.not_recomputed, 0);
    flight.get_event(SURFACES, 1052, 5).event = create_recovery(create_digest(7));
    flight.assert_violation(P1, "never applied");
}

#[test]
fn p1_only_a_new_history_may_drop_an_output() {
    let mut flight = Flight::from_plan(Plan { childless: Some(1050), ..create_plan() });
    let Event::Applied { frame, digest, output, .. } = flight.get_event(LANES[0], 1049, 400).event.clone() else {
        panic!()
    };
    let setpoints = flight.manifest.law.initial_settings;
    for lane in LANES {
        flight.add_event(lane, 999, 0, Event::HistoryJoined { history: Frame(999) });
        flight.add_event(lane, 1051, 10, Event::Recovered { frame, digest, output: output.clone(), setpoints });
    }
    flight.assert_violation(P1, "does not descend from");
    LANES.into_iter().for_each(|lane| flight.add_event(lane, 1051, 5, Event::HistoryJoined { history: Frame(1051) }));
    flight.assert_clean();
}

#[test]
fn lane_on_a_host_that_is_aligned_early_may_recover_the_current_record() {
    let mut flight = Flight::from_plan(create_plan());
    let Event::Applied { frame, digest, output, .. } = flight.get_event(LANES[0], 1050, 400).event.clone() else {
        panic!()
    };
    let setpoints = flight.manifest.law.initial_settings;
    flight.add_event(LANES[2], 1049, 10, Event::Recovered { frame, digest, output, setpoints });
    assert_eq!(flight.assert_clean().frames.not_recomputed, 0);
}
