//! The reference autopilot in closed loop with the built-in model.

use std::sync::Arc;

use gerrow_law::{
    AutopilotSensors, Envelope, Fields, Law, Samples, Setpoints, Signals, Values, create_reference_law,
    subtract_wrapping,
};
use gerrow_physics::freighter::Quantities;
use gerrow_physics::{PhysicsSetup, StandaloneFlight};
use gerrow_record::{CommandAction, Frame, reference};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

const ORIGIN: Frame = Frame(90_000_000_000);
const FRAMES_PER_S: u64 = 50;
const MANEUVER: Setpoints = Setpoints { altitude_m: 3300.0, heading_deg: 350.0, airspeed_m_s: 165.0 };

struct Flight {
    law: Arc<dyn Law>,
    airframe: StandaloneFlight,
    frame: Frame,
    state: Vec<u8>,
    setpoints: Setpoints,
}

impl Flight {
    fn new(seed: u64) -> Self {
        let law = create_reference_law();
        let description = law.get_description();
        let setpoints = description.initial_setpoints;
        let airframe = StandaloneFlight::new(PhysicsSetup::from_law(&*law), seed, 0).unwrap();
        let state = law.initialize_state(&description.safe_output, &setpoints.into()).unwrap();
        Self { law, airframe, frame: ORIGIN, state, setpoints }
    }

    fn read_samples(&mut self) -> Samples {
        [0, 1, 2].map(|sensor_index| Some(self.airframe.read_sample(self.frame, sensor_index)))
    }

    fn apply_output(&mut self, output: Values) {
        self.airframe.apply_output(self.frame, &output);
        self.frame = self.frame + 1;
    }

    fn execute_action(&mut self, action: CommandAction) {
        self.airframe.apply_action(self.frame, action, &[]);
    }

    fn fly_frame(&mut self, alter_samples: impl FnOnce(&mut Samples)) -> Quantities {
        let mut samples = self.read_samples();
        alter_samples(&mut samples);
        let state = std::mem::take(&mut self.state);
        let step = self.law.compute_step(&state, &samples, &self.setpoints.into(), &mut self.state).unwrap();
        self.apply_output(step.output);
        self.get_quantities()
    }

    fn get_quantities(&self) -> Quantities {
        Quantities::read_numbers(&self.airframe.read_quantities()).unwrap()
    }

    fn fly_for(&mut self, duration_s: u64) -> Vec<Quantities> {
        (0..duration_s * FRAMES_PER_S).map(|_| self.fly_frame(|_| {})).collect()
    }

    #[track_caller]
    fn assert_settled(&mut self) {
        for quantities in self.fly_for(20) {
            assert!((quantities.altitude_m - self.setpoints.altitude_m).abs() < 5.0, "{quantities:?}");
            assert!(
                subtract_wrapping(quantities.heading_deg, self.setpoints.heading_deg, 360.0).abs() < 1.0,
                "{quantities:?}"
            );
            assert!((quantities.airspeed_m_s - self.setpoints.airspeed_m_s).abs() < 3.0, "{quantities:?}");
        }
    }
}

#[test]
fn autopilot_climbs_turns_across_north_and_settles() {
    let mut flight = Flight::new(1);
    flight.assert_settled();
    flight.setpoints = MANEUVER;
    for quantities in flight.fly_for(90) {
        assert!(quantities.altitude_m < MANEUVER.altitude_m + 10.0, "overshoot: {quantities:?}");
        assert!(!(95.0..345.0).contains(&quantities.heading_deg), "longer arc: {quantities:?}");
        assert!(quantities.roll_deg.abs() < 28.0, "{quantities:?}");
    }
    flight.assert_settled();
}

#[test]
fn discrete_commands_change_mass_and_engines() {
    let mut flight = Flight::new(2);
    flight.execute_action(reference::RELEASE_CARGO);
    flight.execute_action(reference::CUT_FUEL_VALVE);
    let after_cut = flight.fly_for(60).pop().unwrap();
    assert_eq!((after_cut.mass_kg, after_cut.running_engine_count), (59_000.0, 1.0));
    flight.assert_settled();

    flight.execute_action(reference::RESTART_ENGINE);
    assert_eq!(flight.fly_for(60).pop().unwrap().running_engine_count, 2.0);
    flight.assert_settled();
}

#[test]
fn quantities_stay_in_range_for_hours_of_random_commands() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(3);
    let mut flight = Flight::new(3);
    while flight.frame < ORIGIN + 6 * 3600 * FRAMES_PER_S {
        let [altitude_m, heading_deg, airspeed_m_s] =
            [reference::SET_ALTITUDE, reference::SET_HEADING, reference::SET_AIRSPEED].map(|action| {
                random.random_range(gerrow_law::Envelope::WIDEST.compute_range(action.get_definition(), None).unwrap())
            });
        flight.setpoints = Setpoints { altitude_m, heading_deg, airspeed_m_s };
        flight.execute_action(Vec::from_iter(CommandAction::iter_discrete())[random.random_range(0..3)]);
        let max_duration_s = if random.random_bool(0.1) { 1500 } else { 20 };
        for quantities in flight.fly_for(random.random_range(1..max_duration_s)) {
            assert!(Quantities::accepts_values(&quantities.to_values()), "{quantities:?}");
            assert!(quantities.altitude_m > 50.0 && quantities.airspeed_m_s > 75.0, "{quantities:?}");
        }
    }
}

#[test]
fn quantities_stay_in_range_under_arbitrary_outputs() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(4);
    let mut flight = Flight::new(4);
    for _ in 0..200 {
        let output: Values = (0..3).map(|_| [-1e30, -1.0, 0.0, 1.0, f32::NAN][random.random_range(0..5)]).collect();
        for _ in 0..random.random_range(1..5000) {
            flight.apply_output(output.clone());
            let quantities = flight.get_quantities();
            assert!(Quantities::accepts_values(&quantities.to_values()), "{quantities:?}");
        }
    }
}

/// P5: the safe state has defined outputs, under which the aircraft levels its wings and keeps flying.
#[test]
fn airframe_is_stable_under_the_safe_output() {
    let mut flight = Flight::new(5);
    flight.setpoints = MANEUVER;
    assert!(flight.fly_for(15).pop().unwrap().roll_deg < -20.0);
    flight.apply_output(flight.law.get_description().safe_output.clone());
    for elapsed_s in 1..3600 {
        flight.frame = flight.frame + (FRAMES_PER_S - 1);
        flight.apply_output(flight.law.get_description().safe_output.clone());
        let sensors = AutopilotSensors::from_values(&flight.airframe.read_sample(flight.frame, 0)).unwrap();
        assert!((2800.0..6000.0).contains(&sensors.altitude_m), "{sensors:?}");
        assert!((130.0..175.0).contains(&sensors.airspeed_m_s), "{sensors:?}");
        assert!(elapsed_s < 120 || (sensors.roll_deg.abs() < 8.0 && sensors.climb_rate_m_s.abs() < 4.0), "{sensors:?}");
    }
}

/// F3: the fault lasts for the whole maneuver, and each sample is also absent with probability 5%.
#[test]
fn faulty_sensor_does_not_upset_the_flight() {
    type Fault = fn(&Values, &Values) -> Values;
    let faults: [(&str, Fault); 4] = [
        ("stuck", |first_sample, _| first_sample.clone()),
        ("small bias", |_, sample| sample.iter().map(|value| value + 2.0).collect()),
        ("large bias", |_, sample| sample.iter().map(|value| value + 50.0).collect()),
        ("nan", |_, sample| sample.iter().map(|_| f32::NAN).collect()),
    ];
    for ((name, fault), sensor_index) in faults.into_iter().flat_map(|fault| [(fault, 0), (fault, 2)]) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(6);
        let (mut reference, mut flight) = (Flight::new(6), Flight::new(6));
        (reference.setpoints, flight.setpoints) = (MANEUVER, MANEUVER);
        let first_sample = flight.airframe.read_sample(ORIGIN, sensor_index);
        for expected in reference.fly_for(120) {
            let actual = flight.fly_frame(|samples| {
                samples[sensor_index] = samples[sensor_index].as_ref().map(|sample| fault(&first_sample, sample));
                if let Some(sample) = samples.get_mut(random.random_range(0..20)) {
                    *sample = None;
                }
            });
            let heading_error_deg = subtract_wrapping(actual.heading_deg, expected.heading_deg, 360.0);
            assert!((actual.altitude_m - expected.altitude_m).abs() < 3.0, "{name}: {actual:?} {expected:?}");
            assert!(heading_error_deg.abs() < 0.5, "{name}: {actual:?} {expected:?}");
            assert!((actual.airspeed_m_s - expected.airspeed_m_s).abs() < 1.0, "{name}: {actual:?} {expected:?}");
        }
    }
}

/// P1 is tested by comparing runs bit for bit, which needs this.
#[test]
fn samples_depend_only_on_the_seed_and_the_actuations() {
    let (mut reference, mut flight) = (Flight::new(7), Flight::new(7));
    // A held aircraft has no frames, so an effect acts on it at once.
    [&mut reference, &mut flight].into_iter().for_each(|flight| _ = flight.fly_frame(|_| {}));
    for frame_index in 0..300 {
        flight.airframe.read_sample(flight.frame + 10_000, 1);
        flight.airframe.read_sample(flight.frame - 3, 2);
        assert_eq!(flight.read_samples(), reference.read_samples(), "frame_index {frame_index}");

        let action = Vec::from_iter(CommandAction::iter_discrete())[frame_index % 3];
        reference.execute_action(action);
        reference.fly_frame(|_| {});
        flight.fly_frame(|_| {});
        flight.airframe.apply_action(flight.frame - 1, action, &[]);
    }
    let samples = Flight::new(7).read_samples();
    assert_ne!(samples[0], samples[1]);
    assert_ne!(samples, Flight::new(8).read_samples());
}

fn create_flight(change_law: impl FnOnce(&mut gerrow_law::LawDescription)) -> Result<StandaloneFlight, String> {
    let mut description = create_reference_law().get_description().clone();
    change_law(&mut description);
    StandaloneFlight::new(PhysicsSetup::new(description, None), 1, 0).map_err(|error| error.to_string())
}

#[test]
fn unknown_field_is_named() {
    let error = create_flight(|law| law.output_fields[1].name = "flaps".to_owned()).err().unwrap();
    assert_eq!(error, "the airframe has no output field `flaps`; expected one of elevator, aileron, rudder, throttle");
}

/// Bug 610.
#[test]
fn output_range_beyond_the_control_s_is_refused() {
    let error = create_flight(|law| law.output_fields[2].max = 100.0).err().unwrap();
    assert!(error.contains("`throttle` has the range 0 to 100; the airframe's control accepts only 0 to 1"), "{error}");
    assert!(create_flight(|law| law.output_fields[2].max = 0.9).is_ok());
}

#[test]
fn wrapping_quantity_is_converted_to_the_law_s_range() {
    let flight = create_flight(|law| {
        (law.sensor_fields[1].min, law.sensor_fields[1].max, law.initial_setpoints.heading_deg) =
            (-180.0, 180.0, 270.0);
    });
    let heading_deg = flight.unwrap().read_sample(ORIGIN, 0)[1];
    assert!((heading_deg + 90.0).abs() < 1.0, "{heading_deg}");
}

#[test]
fn loaded_airframe_flies_each_corner_of_the_envelope() {
    let envelope = create_reference_law().get_description().envelope;
    let Envelope { min, max, .. } = envelope;
    for (altitude_m, max_airspeed_m_s, is_fuel_cut) in
        [(min.altitude_m, max.airspeed_m_s, false), (max.altitude_m, max.airspeed_m_s, false), (5000.0, 210.0, true)]
    {
        for airspeed_m_s in [envelope.compute_min_airspeed_m_s(altitude_m), max_airspeed_m_s] {
            let mut flight = Flight::new(8);
            if is_fuel_cut {
                flight.execute_action(reference::CUT_FUEL_VALVE);
            }
            flight.setpoints = Setpoints { altitude_m, airspeed_m_s, ..MANEUVER };
            flight.fly_for(2500);
            flight.assert_settled();
        }
    }
}
