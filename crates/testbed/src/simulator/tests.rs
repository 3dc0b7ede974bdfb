use gerrow_law::create_reference_law;
use gerrow_record::{Event, Sequence, TimedEvent};

use super::Simulation;
use super::aircraft::SimulatedAircraft;
use super::flight::Flight;
use crate::scenario::{Overrides, Scenario};

const JOURNAL_LOSS: &str =
    "[[fault]]\nkind = \"kill\"\ntarget = \"gateway\"\ndisk = \"empty\"\nat_s = 1\nduration_ms = 10\n";
const GROUND_LOSS: &str = "[ground_link]\nloss = 0.1\n";

fn create_simulation(tables: &str) -> Simulation {
    let text = format!("aircraft = 1\nduration_s = 2\n{tables}");
    Simulation::new(Scenario::parse_text(&text, &Overrides::default()).unwrap(), create_reference_law()).unwrap()
}

#[test]
fn p2_gap_beside_spared_controllers_is_waived_only_if_the_ground_link_can_have_dropped_the_record() {
    let both = format!("{GROUND_LOSS}{JOURNAL_LOSS}");
    for (tables, is_logged, expected) in
        [(&both[..], false, true), (&both, true, false), (JOURNAL_LOSS, false, false), (GROUND_LOSS, false, false)]
    {
        assert_eq!(create_simulation(tables).may_lose_record(is_logged), expected, "{tables}is_logged = {is_logged}");
    }
}

#[test]
fn signed_record_is_found_in_the_files_of_the_controllers() {
    let (simulation, mut sequences) = (create_simulation("[uplinks]\nper_hour = 36000\n"), Vec::new());
    simulation.check_aircraft(0, |timed| {
        if let Event::Signed { sequence, .. } = timed.event {
            sequences.push(sequence);
        }
    });
    let mut sink = |_: TimedEvent| {};
    let mut aircraft = SimulatedAircraft::new(&simulation, 0, &mut sink);
    assert!(Flight::new(&simulation, 0, &mut aircraft, &mut []).run_phases().is_ok());
    assert!(aircraft.is_record_logged(sequences[0]));
    assert!(!aircraft.is_record_logged(Sequence(1)));
}
