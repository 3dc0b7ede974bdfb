//! The built-in physics: a twin-engine freighter as a point mass, with lags in load factor, roll rate and thrust.
//!
//! It is statically stable, as the safe state requires. With centered surfaces the wings return to level, and the
//! flight path settles where thrust equals drag. There is no crash: the ground and the other limits only clamp, so
//! that a test of the protocol can run for hours whatever is commanded.

use gerrow_law::physics::{EffectLog, PhysicsModel};
use gerrow_law::{FRAME_S, Setpoints, define_fields};
use libm::{expf, sincosf};
use serde::{Deserialize, Serialize};

use crate::noise::NoiseStream;

define_fields! {
    /// The true values that sensors measure.
    pub struct Quantities {
        altitude_m: -500.0..=25_000.0,
        heading_deg: 0.0..=360.0 wrapping,
        airspeed_m_s: 0.0..=400.0,
        climb_rate_m_s: -400.0..=400.0,
        pitch_deg: -90.0..=90.0,
        roll_deg: -180.0..=180.0 wrapping,
        north_m: -2e7..=2e7 wrapping,
        east_m: -2e7..=2e7 wrapping,
        roll_rate_deg_s: -360.0..=360.0,
        load_factor: -10.0..=10.0,
        mass_kg: 0.0..=1e6,
        running_engine_count: 0.0..=16.0,
    }
}

define_fields! {
    /// Positive is nose up, roll right and nose right. A control that the law doesn't output stays at 0.
    pub struct Controls {
        elevator: -1.0..=1.0,
        aileron: -1.0..=1.0,
        rudder: -1.0..=1.0,
        throttle: 0.0..=1.0,
    }
}

// The effects to which the model responds.
pub const RELEASE_CARGO: &str = "release-cargo";
pub const CUT_FUEL_VALVE: &str = "cut-fuel-valve";
pub const RESTART_ENGINE: &str = "restart-engine";

const GRAVITY_M_S2: f32 = 9.81;
const DENSITY_SCALE_HEIGHT_M: f32 = 9_000.0;
/// Positions wrap at half the circumference of the Earth.
const MAX_POSITION_M: f64 = 2e7;

const FULL_MASS_KG: f32 = 60_000.0;
const PALLET_MASS_KG: f32 = 1_000.0;
const PALLET_COUNT: u64 = 8;

// The design point, at which centered surfaces give level flight. The forces below are those at this point.
const TRIM_ALTITUDE_M: f32 = 3_000.0;
const TRIM_AIRSPEED_M_S: f32 = 150.0;
const TRIM_ANGLE_OF_ATTACK_RAD: f32 = 0.05;
const ENGINE_THRUST_N: f32 = 72_000.0;
const PARASITIC_DRAG_N: f32 = 27_000.0;
const INDUCED_DRAG_N: f32 = 18_000.0;
const STALL_AIRSPEED_M_S: f32 = 60.0;

// Lift, as a share of the full weight, for full elevator, for twice the trim airspeed, and for 1 rad of descent.
const ELEVATOR_LIFT: f32 = 1.0;
const AIRSPEED_LIFT: f32 = 0.6;
const DESCENT_LIFT: f32 = 1.5;
const AILERON_ROLL_RATE_RAD_S: f32 = 0.3;
const RUDDER_TURN_RATE_RAD_S: f32 = 0.02;

const LIFT_LAG_S: f32 = 0.6;
const ROLL_RATE_LAG_S: f32 = 0.4;
const WING_LEVELING_LAG_S: f32 = 20.0;
const THRUST_LAG_S: f32 = 1.5;
const GUST_LAG_S: f32 = 2.0;

// Standard deviations of light turbulence.
const HEADWIND_GUST_M_S: f32 = 0.7;
const LIFT_GUST: f32 = 0.015;
const ROLL_GUST_RAD_S: f32 = 0.006;

/// Checkpoints of every version hold these fields in this order.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Freighter {
    turbulence: NoiseStream,
    /// Filtered white noise of unit variance: headwind, lift and roll.
    gusts: [f32; 3],
    // Double precision, because one frame's increment is near the resolution of an `f32`.
    north_m: f64,
    east_m: f64,
    altitude_m: f64,
    speed_m_s: f32,
    flight_path_rad: f32,
    heading_deg: f32,
    roll_rad: f32,
    roll_rate_rad_s: f32,
    /// As a share of the full weight.
    lift: f32,
    /// The sum of the engines' throttle settings, lagged.
    engine_power: f32,
}

impl PhysicsModel for Freighter {
    const NAME: &'static str = "freighter";
    const NOISE_DEVIATIONS: Quantities = Quantities {
        altitude_m: 0.3,
        heading_deg: 0.05,
        airspeed_m_s: 0.1,
        climb_rate_m_s: 0.05,
        pitch_deg: 0.02,
        roll_deg: 0.02,
        north_m: 1.0,
        east_m: 1.0,
        roll_rate_deg_s: 0.02,
        load_factor: 0.002,
        mass_kg: 10.0,
        running_engine_count: 0.0,
    };

    type Controls = Controls;
    type Quantities = Quantities;

    /// Starts in level flight at `setpoints`.
    fn create_initial(seed: u64, setpoints: &Setpoints) -> Self {
        Self {
            turbulence: NoiseStream(seed),
            gusts: [0.0; 3],
            north_m: 0.0,
            east_m: 0.0,
            altitude_m: setpoints.altitude_m.into(),
            speed_m_s: setpoints.airspeed_m_s.max(STALL_AIRSPEED_M_S),
            flight_path_rad: 0.0,
            heading_deg: setpoints.heading_deg,
            roll_rad: 0.0,
            roll_rate_rad_s: 0.0,
            lift: 1.0,
            engine_power: (PARASITIC_DRAG_N + INDUCED_DRAG_N) / ENGINE_THRUST_N,
        }
    }

    /// `step_index` selects the turbulence.
    fn advance_frame(&mut self, step_index: u64, controls: &Controls, effects: &EffectLog) {
        self.advance_gusts(step_index);
        let [_, lift_gust, roll_gust] = self.gusts;
        let mass_kg = compute_mass_kg(effects);
        let airspeed_ratio = self.get_airspeed_m_s() / TRIM_AIRSPEED_M_S;
        let density_ratio = expf((TRIM_ALTITUDE_M - self.altitude_m as f32) / DENSITY_SCALE_HEIGHT_M);
        let pressure_ratio = density_ratio * airspeed_ratio * airspeed_ratio;

        let stall_ratio = self.speed_m_s / STALL_AIRSPEED_M_S;
        let max_lift = (stall_ratio * stall_ratio).min(3.0);
        let lift = 1.0 + ELEVATOR_LIFT * controls.elevator + AIRSPEED_LIFT * (airspeed_ratio - 1.0)
            - DESCENT_LIFT * self.flight_path_rad
            + LIFT_GUST * lift_gust;
        apply_lag(&mut self.lift, lift.clamp(-max_lift, max_lift), LIFT_LAG_S);
        let roll_rate_rad_s = AILERON_ROLL_RATE_RAD_S * controls.aileron - self.roll_rad / WING_LEVELING_LAG_S
            + ROLL_GUST_RAD_S * roll_gust;
        apply_lag(&mut self.roll_rate_rad_s, roll_rate_rad_s, ROLL_RATE_LAG_S);
        let engine_power = controls.throttle * count_running_engines(effects);
        apply_lag(&mut self.engine_power, engine_power, THRUST_LAG_S);

        let thrust_n = ENGINE_THRUST_N * self.engine_power * density_ratio;
        let drag_n = PARASITIC_DRAG_N * pressure_ratio + INDUCED_DRAG_N * self.lift * self.lift / pressure_ratio;
        let (path_sine, path_cosine) = sincosf(self.flight_path_rad);
        let (roll_sine, roll_cosine) = sincosf(self.roll_rad);
        let acceleration_m_s2 = (thrust_n - drag_n) / mass_kg - GRAVITY_M_S2 * path_sine;
        let load_factor = self.get_load_factor(effects);
        let path_rate_rad_s = GRAVITY_M_S2 * (load_factor * roll_cosine - path_cosine) / self.speed_m_s;
        let turn_rate_rad_s =
            GRAVITY_M_S2 * load_factor * roll_sine / self.speed_m_s + RUDDER_TURN_RATE_RAD_S * controls.rudder;

        self.advance_position(path_sine, path_cosine);
        self.speed_m_s = (self.speed_m_s + acceleration_m_s2 * FRAME_S).clamp(STALL_AIRSPEED_M_S / 2.0, 350.0);
        let min_path_rad = if self.altitude_m > 0.0 { -1.0 } else { 0.0 };
        self.flight_path_rad = (self.flight_path_rad + path_rate_rad_s * FRAME_S).clamp(min_path_rad, 1.0);
        self.roll_rad = (self.roll_rad + self.roll_rate_rad_s * FRAME_S).clamp(-1.4, 1.4);
        self.heading_deg =
            wrap_value((self.heading_deg + (turn_rate_rad_s * FRAME_S).to_degrees()).into(), 0.0, 360.0) as f32;
    }

    fn get_quantities(&self, effects: &EffectLog) -> Quantities {
        let airspeed_m_s = self.get_airspeed_m_s();
        let slowness = TRIM_AIRSPEED_M_S / airspeed_m_s;
        let angle_of_attack_rad = (TRIM_ANGLE_OF_ATTACK_RAD * self.lift * slowness * slowness).clamp(-0.3, 0.3);
        Quantities {
            altitude_m: self.altitude_m as f32,
            heading_deg: self.heading_deg,
            airspeed_m_s,
            climb_rate_m_s: self.speed_m_s * sincosf(self.flight_path_rad).0,
            pitch_deg: (self.flight_path_rad + angle_of_attack_rad).to_degrees(),
            roll_deg: self.roll_rad.to_degrees(),
            north_m: self.north_m as f32,
            east_m: self.east_m as f32,
            roll_rate_deg_s: self.roll_rate_rad_s.to_degrees(),
            load_factor: self.get_load_factor(effects),
            mass_kg: compute_mass_kg(effects),
            running_engine_count: count_running_engines(effects),
        }
    }
}

impl Freighter {
    fn advance_gusts(&mut self, step_index: u64) {
        // The lag reduces the variance of white noise by this factor, squared.
        let amplitude = (2.0 * GUST_LAG_S / FRAME_S).sqrt();
        let mut noise = self.turbulence.get_noise(step_index);
        self.gusts.iter_mut().for_each(|gust| apply_lag(gust, amplitude * noise.draw_normal(), GUST_LAG_S));
    }

    fn advance_position(&mut self, path_sine: f32, path_cosine: f32) {
        let distance_m = self.speed_m_s * FRAME_S;
        let (heading_sine, heading_cosine) = sincosf(self.heading_deg.to_radians());
        for (position_m, share) in [(&mut self.north_m, heading_cosine), (&mut self.east_m, heading_sine)] {
            let moved_m = *position_m + f64::from(distance_m * path_cosine * share);
            *position_m = wrap_value(moved_m, -MAX_POSITION_M, MAX_POSITION_M);
        }
        self.altitude_m = (self.altitude_m + f64::from(distance_m * path_sine)).clamp(0.0, 20_000.0);
    }

    fn get_airspeed_m_s(&self) -> f32 {
        self.speed_m_s + HEADWIND_GUST_M_S * self.gusts[0]
    }

    fn get_load_factor(&self, effects: &EffectLog) -> f32 {
        self.lift * FULL_MASS_KG / compute_mass_kg(effects)
    }
}

fn compute_mass_kg(effects: &EffectLog) -> f32 {
    FULL_MASS_KG - PALLET_MASS_KG * effects.count_executions(RELEASE_CARGO).min(PALLET_COUNT) as f32
}

/// The fuel valve belongs to one of the two engines.
fn count_running_engines(effects: &EffectLog) -> f32 {
    if effects.is_in_force(CUT_FUEL_VALVE, RESTART_ENGINE) { 1.0 } else { 2.0 }
}

fn apply_lag(value: &mut f32, target: f32, time_constant_s: f32) {
    *value += (target - *value) * (FRAME_S / time_constant_s);
}

fn wrap_value(value: f64, min: f64, max: f64) -> f64 {
    if (min..max).contains(&value) { value } else { min + (value - min).rem_euclid(max - min) }
}
