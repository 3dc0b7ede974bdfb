use gerrow_law::create_reference_law;
use gerrow_record::{Event, Process, Sequence, TimedEvent};

use super::Simulation;
use super::aircraft::SimulatedAircraft;
use super::flight::Flight;
use crate::scenario::{Overrides, Scenario};

#[test]
fn p2_gap_beside_spared_controllers_is_waived_only_if_the_record_can_have_been_dropped() {
    let journal_loss =
        "[[fault]]\nkind = \"kill\"\ntarget = \"gateway\"\ndisk = \"empty\"\nat_s = 1.5\nduration_ms = 10\n";
    for (ground_loss, fault, expected) in [(0.1, journal_loss, true), (0.0, journal_loss, false), (0.1, "", false)] {
        let text = format!(
            "aircraft = 1\nduration_s = 2\nuplinks.per_hour = 36000\nground_link.loss = {ground_loss}\n{fault}"
        );
        let scenario = Scenario::parse_text(&text, &Overrides::default()).unwrap();
        let (simulation, mut sequences) = (Simulation::new(scenario, create_reference_law()).unwrap(), Vec::new());
        simulation.check_aircraft(0, |timed| {
            if let Event::Signed { sequence, .. } = timed.event {
                sequences.push(sequence);
            }
        });
        let mut sink = |_: TimedEvent| {};
        let mut aircraft = SimulatedAircraft::new(&simulation, 0, &mut sink);
        assert!(Flight::new(&simulation, 0, &mut aircraft, &mut [[0; 2]], None).run_phases().is_ok());
        assert!(!aircraft.may_lose_record(sequences[0]), "the controllers have the first record: {text}");
        assert!(!aircraft.may_lose_record(Sequence(0)), "both controllers can be read: {text}");
        assert_eq!(aircraft.may_lose_record(Sequence(1)), expected, "{text}");
        aircraft.relies_on_devices = true;
        assert!(!aircraft.may_lose_record(sequences[0]), "a record that survived must be fetched: {text}");
        aircraft.relies_on_devices = false;
        for controller in Process::CONTROLLERS {
            aircraft.world.get_instance_mut(controller).disk.keep_prefix(0);
        }
        assert!(!aircraft.may_lose_record(sequences[0]), "the first record's outcome was shown: {text}");
    }
}
