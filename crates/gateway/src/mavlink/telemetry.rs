//! The messages that describe an aircraft to its clients.

use gerrow_protocol::uplink::AircraftMode;
use gerrow_record::Frame;
use mavlink::dialects::common::{
    ATTITUDE_DATA, GLOBAL_POSITION_INT_DATA, HEARTBEAT_DATA, MavAutopilot, MavMessage, MavModeFlag, MavSeverity,
    MavState, MavType, STATUSTEXT_DATA,
};

use crate::api::{AircraftDetail, AlertLevel};

const STATUS_TEXT_BYTES: usize = 50;
const EARTH_RADIUS_M: f64 = 6_371_000.0;

/// Returns `None` for an aircraft that does not report, so that a ground station shows the loss of its link.
pub fn create_heartbeat(aircraft: &AircraftDetail) -> Option<MavMessage> {
    aircraft.summary.data_age_ms?;
    let system_status = match (aircraft.summary.mode, aircraft.summary.alert) {
        (AircraftMode::Unreachable, _) => return None,
        (AircraftMode::Starting | AircraftMode::Connecting, _) => MavState::MAV_STATE_BOOT,
        (AircraftMode::SafeState, _) => MavState::MAV_STATE_EMERGENCY,
        (AircraftMode::Flying, AlertLevel::Critical) => MavState::MAV_STATE_CRITICAL,
        (AircraftMode::Flying, _) => MavState::MAV_STATE_ACTIVE,
    };
    Some(MavMessage::HEARTBEAT(HEARTBEAT_DATA {
        mavtype: MavType::MAV_TYPE_FIXED_WING,
        autopilot: MavAutopilot::MAV_AUTOPILOT_GENERIC,
        base_mode: MavModeFlag::MAV_MODE_FLAG_SAFETY_ARMED | MavModeFlag::MAV_MODE_FLAG_GUIDED_ENABLED,
        system_status,
        ..Default::default()
    }))
}

/// Returns the latitude and longitude in degrees. The sensors measure on a plane, whose origin is put at 0° N, 0° E.
fn compute_coordinates(aircraft: &AircraftDetail) -> Option<[f64; 2]> {
    let get_degrees =
        |name| aircraft.samples.get(name).map(|&meters| (f64::from(meters) / EARTH_RADIUS_M).to_degrees());
    Some([get_degrees("north_m")?.clamp(-90.0, 90.0), get_degrees("east_m")?])
}

/// Returns the position and the attitude, each only if the law's sensors measure it.
pub fn create_state_messages(aircraft: &AircraftDetail) -> impl Iterator<Item = MavMessage> + use<> {
    // The aircraft's own clock, modulo 2^32, so a restart of the gateway does not look like one of the aircraft.
    let time_boot_ms = (Frame(aircraft.sample_frame.unwrap_or(0)).get_start_ns() / 1_000_000) as u32;
    let get_sample = |name: &str| aircraft.samples.get(name).copied();
    let scale_sample = |name, scale: f64| get_sample(name).map(|value| (f64::from(value) * scale).round());
    let get_radians = |name| get_sample(name).map_or(f32::NAN, f32::to_radians);
    let heading_deg = get_sample("heading_deg").map(|heading_deg| heading_deg.rem_euclid(360.0));
    let coordinates = compute_coordinates(aircraft).map(|pair| pair.map(|degrees| (degrees * 1e7) as i32));
    // No sensor measures ground speed, so this is the velocity in still air.
    let (east, north) = get_radians("heading_deg").sin_cos();
    let [airspeed_m_s, climb_rate_m_s] = ["airspeed_m_s", "climb_rate_m_s"].map(|name| get_sample(name).unwrap_or(0.0));
    let horizontal_m_s = (airspeed_m_s.powi(2) - climb_rate_m_s.powi(2)).max(0.0).sqrt();
    let [vx, vy] = [north, east].map(|share| (share * horizontal_m_s * 100.0) as i16);
    let position =
        scale_sample("altitude_m", 1e3).zip(coordinates).map(|(altitude_mm, [lat, lon])| GLOBAL_POSITION_INT_DATA {
            time_boot_ms,
            lat,
            lon,
            alt: altitude_mm as i32,
            relative_alt: altitude_mm as i32,
            vx,
            vy,
            vz: scale_sample("climb_rate_m_s", -100.0).unwrap_or(0.0) as i16,
            hdg: heading_deg.map_or(u16::MAX, |heading_deg| (heading_deg * 100.0) as u16 % 36_000),
        });
    let attitude = heading_deg.map(|heading_deg| ATTITUDE_DATA {
        time_boot_ms,
        roll: get_radians("roll_deg"),
        pitch: get_radians("pitch_deg"),
        yaw: ((heading_deg + 180.0) % 360.0 - 180.0).to_radians(),
        rollspeed: f32::NAN,
        pitchspeed: f32::NAN,
        yawspeed: f32::NAN,
    });
    position.map(MavMessage::GLOBAL_POSITION_INT).into_iter().chain(attitude.map(MavMessage::ATTITUDE))
}

/// Splits `text` into the chunks of one `STATUSTEXT`. `id` is not 0 and differs from that of the previous text.
pub fn create_status_text(severity: MavSeverity, id: u16, text: &str) -> Vec<MavMessage> {
    // A NUL marks the last chunk.
    let terminated = [text.as_bytes(), &[0]].concat();
    let id = if text.len() < STATUS_TEXT_BYTES { 0 } else { id };
    let chunks = terminated.chunks(STATUS_TEXT_BYTES).zip(0..=u8::MAX).map(|(chunk, chunk_seq)| {
        let mut padded = [0; STATUS_TEXT_BYTES];
        padded[..chunk.len()].copy_from_slice(chunk);
        MavMessage::STATUSTEXT(STATUSTEXT_DATA { severity, text: padded.into(), id, chunk_seq })
    });
    chunks.collect()
}
