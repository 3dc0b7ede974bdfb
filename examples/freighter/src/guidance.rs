//! Selects the mode, follows the route, and says where to fly.

use gerrow::{libm, subtract_wrapping};

use crate::declaration::{Mode, Position, Progress, Sensors, Status, Targets, Waypoint};

pub const EARTH_RADIUS_M: f64 = 6_371_000.0;
const CAPTURE_RADIUS_M: f32 = 150.0;
/// A waypoint that is nearer than this, and behind the wings, may be inside the turning circle.
const TURN_DIAMETER_M: f32 = 1200.0;

pub struct Demand {
    pub heading_deg: f32,
    pub altitude_m: f32,
}

#[derive(Clone, Copy)]
struct Course {
    bearing_deg: f32,
    distance_m: f32,
}

/// Returns the great circle's initial bearing and its length.
fn compute_course(start: Position, end: Position) -> Course {
    let [(start_sin, start_cos), (end_sin, end_cos), (delta_sin, delta_cos)] =
        [start.latitude, end.latitude, end.longitude - start.longitude].map(|angle| libm::sincos(angle.to_radians()));
    let (east, north) = (end_cos * delta_sin, start_cos * end_sin - start_sin * end_cos * delta_cos);
    let angle = libm::atan2(libm::hypot(east, north), start_sin * end_sin + start_cos * end_cos * delta_cos);
    let bearing_deg = libm::atan2(east, north).to_degrees().rem_euclid(360.0) as f32;
    Course { bearing_deg, distance_m: (angle * EARTH_RADIUS_M) as f32 }
}

/// Returns the course to the active waypoint, and its altitude. The aircraft circles the last one.
fn follow_route(progress: &mut Progress, sensors: &Sensors, targets: &Targets) -> Option<(Course, f32)> {
    let index = usize::from(progress.active_waypoint);
    let Waypoint { latitude, longitude, altitude } = targets.route.get_row(index)?;
    let course = compute_course(sensors.gps?, Position { latitude, longitude });
    let is_behind = subtract_wrapping(course.bearing_deg, sensors.heading, 360.0).abs() > 90.0;
    let is_passed = course.distance_m < if is_behind { TURN_DIAMETER_M } else { CAPTURE_RADIUS_M };
    progress.active_waypoint += u8::from(is_passed && index + 1 < targets.route.len());
    Some((course, altitude))
}

/// Without a position, the aircraft flies its heading setpoint.
pub fn compute_demand(progress: &mut Progress, sensors: &Sensors, targets: &Targets) -> (Demand, Status) {
    let route_revision = targets.route.get_revision();
    if route_revision != progress.route_revision {
        *progress = Progress { route_revision, active_waypoint: 0 };
    }
    let is_link_lost = sensors.link_age.is_none_or(|age_s| age_s > targets.parameters.link_timeout);
    let mode = if is_link_lost { Mode::Return } else { targets.mode };
    let destination = match mode {
        Mode::Heading => None,
        Mode::Route => follow_route(progress, sensors, targets),
        Mode::Return => sensors.gps.map(|gps| (compute_course(gps, targets.parameters.home), targets.altitude)),
    };
    match destination {
        Some((course, altitude_m)) => (
            Demand { heading_deg: course.bearing_deg, altitude_m },
            Status { flown_mode: mode, distance: Some(course.distance_m) },
        ),
        None => (
            Demand { heading_deg: targets.heading, altitude_m: targets.altitude },
            Status { flown_mode: Mode::Heading, distance: None },
        ),
    }
}
