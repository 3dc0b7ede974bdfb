//! The reference autopilot in closed loop with the built-in airframe.

use std::sync::Arc;

use gerrow_airframe::{Quantities, SimulatedAirframe};
use gerrow_law::{
    AutopilotSensors, Envelope, Fields, Law, Samples, Setpoints, Values, create_reference_law, subtract_wrapping,
};
use gerrow_record::{CommandAction, Frame};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;

const ORIGIN: Frame = Frame(90_000_000_000);
const FRAMES_PER_S: u64 = 50;
const MANEUVER: Setpoints = Setpoints { altitude_m: 3300.0, heading_deg: 350.0, airspeed_m_s: 165.0 };

struct Flight {
    law: Arc<dyn Law>,
    airframe: SimulatedAirframe,
    frame: Frame,
    state: Vec<u8>,
    setpoints: Setpoints,
}

impl Flight {
    fn new(seed: u64, origin: Frame) -> Self {
        let law = create_reference_law();
        let description = law.get_description();
        let setpoints = description.initial_setpoints;
        let airframe = SimulatedAirframe::new(description, seed, 0, origin).unwrap();
        let state = law.initialize_state(&description.safe_output, &setpoints).unwrap();
        Self { law, airframe, frame: origin, state, setpoints }
    }

    fn read_samples(&mut self) -> Samples {
        [0, 1, 2].map(|sensor_index| Some(self.airframe.read_sample(self.frame, sensor_index)))
    }

    fn apply_output(&mut self, output: Values) {
        self.airframe.apply_output(self.frame, &output);
        self.frame = self.frame + 1;
    }

    fn execute_action(&mut self, action: CommandAction) {
        self.airframe.apply_action(self.frame, action);
    }

    fn fly_frame(&mut self, alter_samples: impl FnOnce(&mut Samples)) -> Quantities {
        let mut samples = self.read_samples();
        alter_samples(&mut samples);
        let state = std::mem::take(&mut self.state);
        let step = self.law.compute_step(&state, &samples, &self.setpoints, &mut self.state).unwrap();
        self.apply_output(step.output);
        self.airframe.get_quantities()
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
    let mut flight = Flight::new(1, ORIGIN);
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
    let mut flight = Flight::new(2, ORIGIN);
    flight.execute_action(CommandAction::ReleaseCargo);
    flight.execute_action(CommandAction::CutFuelValve);
    let after_cut = flight.fly_for(60).pop().unwrap();
    assert_eq!((after_cut.mass_kg, after_cut.running_engine_count), (59_000.0, 1.0));
    flight.assert_settled();

    flight.execute_action(CommandAction::RestartEngine);
    assert_eq!(flight.fly_for(60).pop().unwrap().running_engine_count, 2.0);
    flight.assert_settled();
}

#[test]
fn quantities_stay_in_range_for_hours_of_random_commands() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(3);
    let mut flight = Flight::new(3, ORIGIN);
    while flight.frame < ORIGIN + 6 * 3600 * FRAMES_PER_S {
        let [altitude_m, heading_deg, airspeed_m_s] =
            CommandAction::SETPOINTS.map(|action| random.random_range(action.get_value_range().unwrap()));
        flight.setpoints = Setpoints { altitude_m, heading_deg, airspeed_m_s };
        flight.execute_action(CommandAction::NON_REPEATABLE[random.random_range(0..3)]);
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
    let mut flight = Flight::new(4, ORIGIN);
    for _ in 0..200 {
        let output: Values = (0..3).map(|_| [-1e30, -1.0, 0.0, 1.0, f32::NAN][random.random_range(0..5)]).collect();
        for _ in 0..random.random_range(1..5000) {
            flight.apply_output(output.clone());
            let quantities = flight.airframe.get_quantities();
            assert!(Quantities::accepts_values(&quantities.to_values()), "{quantities:?}");
        }
    }
}

/// P5: the safe state has defined outputs, under which the aircraft levels its wings and keeps flying.
#[test]
fn airframe_is_stable_under_the_safe_output() {
    let mut flight = Flight::new(5, ORIGIN);
    flight.setpoints = MANEUVER;
    assert!(flight.fly_for(15).pop().unwrap().roll_deg < -20.0);
    flight.apply_output(flight.law.get_description().safe_output.clone());
    for elapsed_s in 1..3600 {
        flight.frame = flight.frame + FRAMES_PER_S;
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
        let (mut reference, mut flight) = (Flight::new(6, ORIGIN), Flight::new(6, ORIGIN));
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
    let (mut reference, mut flight) = (Flight::new(7, ORIGIN), Flight::new(7, Frame(12)));
    for frame_index in 0..300 {
        flight.airframe.read_sample(flight.frame + 10_000, 1);
        flight.airframe.read_sample(flight.frame - 3, 2);
        assert_eq!(flight.read_samples(), reference.read_samples(), "frame_index {frame_index}");

        let action = CommandAction::NON_REPEATABLE[frame_index % 3];
        reference.execute_action(action);
        reference.fly_frame(|_| {});
        flight.fly_frame(|_| {});
        flight.airframe.apply_action(flight.frame - 1, action);
    }
    let samples = Flight::new(7, ORIGIN).read_samples();
    assert_ne!(samples[0], samples[1]);
    assert_ne!(samples, Flight::new(8, ORIGIN).read_samples());
}

#[test]
fn unknown_field_is_named() {
    let mut description = create_reference_law().get_description().clone();
    description.output_fields[1].name = "flaps".to_owned();
    let error = SimulatedAirframe::new(&description, 1, 0, ORIGIN).unwrap_err();
    assert_eq!(
        error.to_string(),
        "the airframe has no output field `flaps`; expected one of elevator, aileron, rudder, throttle"
    );
}

#[test]
fn loaded_airframe_flies_each_corner_of_the_envelope() {
    let envelope = create_reference_law().get_description().envelope;
    let Envelope { min, max, .. } = envelope;
    for (altitude_m, max_airspeed_m_s, is_fuel_cut) in
        [(min.altitude_m, max.airspeed_m_s, false), (max.altitude_m, max.airspeed_m_s, false), (5000.0, 210.0, true)]
    {
        for airspeed_m_s in [envelope.compute_min_airspeed_m_s(altitude_m), max_airspeed_m_s] {
            let mut flight = Flight::new(8, ORIGIN);
            if is_fuel_cut {
                flight.execute_action(CommandAction::CutFuelValve);
            }
            flight.setpoints = Setpoints { altitude_m, airspeed_m_s, ..MANEUVER };
            flight.fly_for(2500);
            flight.assert_settled();
        }
    }
}
