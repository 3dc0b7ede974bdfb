//! The messages that describe an aircraft to its clients.

use gerrow_api::{AircraftDetail, AlertLevel, Navigation};
use gerrow_law::SignalRole;
use gerrow_law::definition::ActionRole;
use gerrow_record::{CommandAction, Frame};
use gerrow_uplink::AircraftMode;
use mavlink::dialects::common::{
    ATTITUDE_DATA, GLOBAL_POSITION_INT_DATA, HEARTBEAT_DATA, MavAutopilot, MavMessage, MavModeFlag, MavSeverity,
    MavState, MavType, NAMED_VALUE_INT_DATA, STATUSTEXT_DATA,
};

use super::parameters::find_home_number;
use crate::ids::Ticket;

const STATUS_TEXT_BYTES: usize = 50;

/// Returns `None` for an aircraft that does not report, so that a ground station shows the loss of its link.
pub fn create_heartbeat(aircraft: &AircraftDetail, mode: Option<u32>) -> Option<MavMessage> {
    aircraft.summary.data_age_ms?;
    let system_status = match (aircraft.summary.mode, aircraft.summary.alert) {
        (AircraftMode::Unreachable, _) => return None,
        (AircraftMode::Starting | AircraftMode::Connecting, _) => MavState::MAV_STATE_BOOT,
        (AircraftMode::SafeState, _) => MavState::MAV_STATE_EMERGENCY,
        (AircraftMode::Flying, AlertLevel::Critical) => MavState::MAV_STATE_CRITICAL,
        (AircraftMode::Flying, _) => MavState::MAV_STATE_ACTIVE,
    };
    let mut base_mode = MavModeFlag::MAV_MODE_FLAG_SAFETY_ARMED | MavModeFlag::MAV_MODE_FLAG_GUIDED_ENABLED;
    base_mode.set(MavModeFlag::MAV_MODE_FLAG_CUSTOM_MODE_ENABLED, mode.is_some());
    Some(MavMessage::HEARTBEAT(HEARTBEAT_DATA {
        mavtype: MavType::MAV_TYPE_FIXED_WING,
        autopilot: MavAutopilot::MAV_AUTOPILOT_GENERIC,
        base_mode,
        custom_mode: mode.unwrap_or(0),
        system_status,
        ..Default::default()
    }))
}

/// Returns the position and the attitude, each only if the law's sensors measure it.
pub fn create_state_messages(aircraft: &AircraftDetail) -> impl Iterator<Item = MavMessage> + use<> {
    // The aircraft's own clock, modulo 2^32, so a restart of the gateway does not look like one of the aircraft.
    let time_boot_ms = (Frame(aircraft.sample_frame.unwrap_or(0)).get_start_ns() / 1_000_000) as u32;
    let Navigation { position, altitude_m, heading_deg, airspeed_m_s, climb_rate_m_s, roll_deg, pitch_deg } =
        aircraft.navigation;
    let get_radians = |degrees: Option<f32>| degrees.map_or(f32::NAN, f32::to_radians);
    // No sensor measures ground speed, so this is the velocity in still air.
    let (east, north) = get_radians(heading_deg).sin_cos();
    let [airspeed_m_s, climb_rate_m_s] = [airspeed_m_s, climb_rate_m_s].map(Option::unwrap_or_default);
    let horizontal_m_s = (airspeed_m_s.powi(2) - climb_rate_m_s.powi(2)).max(0.0).sqrt();
    let [vx, vy] = [north, east].map(|share| (share * horizontal_m_s * 100.0) as i16);
    let altitude_mm = altitude_m.map(|altitude_m| (f64::from(altitude_m) * 1e3).round() as i32);
    let home_altitude_m =
        aircraft.summary.setpoints.and_then(|settings| find_home_number(&settings, SignalRole::Altitude));
    let position = position.zip(altitude_mm).map(|(position, altitude_mm)| GLOBAL_POSITION_INT_DATA {
        time_boot_ms,
        lat: (position.latitude_deg * 1e7).round() as i32,
        lon: (position.longitude_deg * 1e7).round() as i32,
        alt: altitude_mm,
        relative_alt: altitude_mm.saturating_sub((home_altitude_m.unwrap_or(0.0) * 1e3).round() as i32),
        vx,
        vy,
        vz: (climb_rate_m_s * -100.0).round() as i16,
        hdg: heading_deg.map_or(u16::MAX, |heading_deg| (heading_deg * 100.0) as u16 % 36_000),
    });
    let attitude = heading_deg.map(|heading_deg| ATTITUDE_DATA {
        time_boot_ms,
        roll: get_radians(roll_deg),
        pitch: get_radians(pitch_deg),
        yaw: ((heading_deg + 180.0) % 360.0 - 180.0).to_radians(),
        rollspeed: f32::NAN,
        pitchspeed: f32::NAN,
        yawspeed: f32::NAN,
    });
    position.map(MavMessage::GLOBAL_POSITION_INT).into_iter().chain(attitude.map(MavMessage::ATTITUDE))
}

/// Returns the `NAMED_VALUE_INT` for the action's role.
pub fn create_ticket_message(action: CommandAction, ticket: Ticket) -> MavMessage {
    let name = match action.get_role() {
        Some(ActionRole::PayloadRelease) => "TKT_CARGO",
        Some(ActionRole::EngineStart) => "TKT_ENGINE",
        _ => "TKT_FUEL",
    };
    let name: [u8; 10] = std::array::from_fn(|index| name.as_bytes().get(index).copied().unwrap_or(0));
    MavMessage::NAMED_VALUE_INT(NAMED_VALUE_INT_DATA { time_boot_ms: 0, value: ticket.0 as i32, name: name.into() })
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
