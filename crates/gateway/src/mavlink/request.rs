//! Translates `COMMAND_LONG` and `COMMAND_INT` into actions.
//!
//! A parameter that asks for something that the aircraft would not do denies the command, because
//! `MAV_RESULT_ACCEPTED` means that it executed.

use gerrow_record::CommandAction;
use mavlink::dialects::common::{MavCmd, MavMessage, MavResult};

use super::{COMPONENT_ID, SYSTEM_ID};

/// `MAV_FRAME_GLOBAL` and its older synonym `MAV_FRAME_GLOBAL_INT`.
const MEAN_SEA_LEVEL_FRAMES: [f32; 2] = [0.0, 5.0];

/// MAVSDK changes altitude by repositioning to the last reported position. This is about 2 km, or 15 s of flight.
const POSITION_TOLERANCE_DEG: f64 = 0.02;

/// `action_index` is an index of `CommandAction::NON_REPEATABLE`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Request {
    Setpoint { action: CommandAction, value: f32 },
    NonRepeatable { action_index: usize },
    Rearm { action_index: usize, attempt_number: u32 },
}

/// The result to acknowledge and its reason, which is empty if the result says it all.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Denial(pub MavResult, pub &'static str);

/// Returns `None` unless `message` is a command for this system and component.
/// `get_coordinates` returns the aircraft's latitude and longitude.
pub fn parse_request(
    message: &MavMessage,
    get_coordinates: impl FnOnce() -> Option<[f64; 2]>,
) -> Option<(MavCmd, Result<Request, Denial>)> {
    let (target, command, frame, parameters) = match message {
        MavMessage::COMMAND_LONG(long) => {
            let parameters =
                [long.param1, long.param2, long.param3, long.param4, long.param5, long.param6, long.param7];
            ((long.target_system, long.target_component), long.command, 0.0, parameters)
        }
        MavMessage::COMMAND_INT(int) => {
            // The specification's "no value" is `i32::MAX`; a client that casts a NaN produces `i32::MIN`.
            let [x, y] = [int.x, int.y]
                .map(|value| if matches!(value, i32::MIN | i32::MAX) { 0.0 } else { value as f32 * 1e-7 });
            let parameters = [int.param1, int.param2, int.param3, int.param4, x, y, int.z];
            ((int.target_system, int.target_component), int.command, f32::from(int.frame as u8), parameters)
        }
        _ => return None,
    };
    matches!(target, (0 | SYSTEM_ID, 0 | COMPONENT_ID)).then(|| {
        let request = translate_command(command, frame, parameters, get_coordinates());
        let is_broadcast = target.0 == 0 && !matches!(request, Ok(Request::Setpoint { .. }) | Err(_));
        (command, require_condition(!is_broadcast, "this command needs target_system 1").and(request))
    })
}

fn translate_command(
    command: MavCmd,
    frame: f32,
    parameters: [f32; 7],
    coordinates: Option<[f64; 2]>,
) -> Result<Request, Denial> {
    let [param1, param2, param3, param4, latitude, longitude, altitude] = parameters;
    let is_unset = |value: f32| value == 0.0 || value.is_nan();
    let create_setpoint = |action, value| Request::Setpoint { action, value };
    let create_altitude = |frame, value| match MEAN_SEA_LEVEL_FRAMES.contains(&frame) {
        true => Ok(create_setpoint(CommandAction::SetAltitude, value)),
        false => Err(Denial(MavResult::MAV_RESULT_COMMAND_UNSUPPORTED_MAV_FRAME, "expected MAV_FRAME_GLOBAL")),
    };
    match command {
        MavCmd::MAV_CMD_DO_CHANGE_ALTITUDE => create_altitude(if is_unset(param2) { frame } else { param2 }, param1),
        MavCmd::MAV_CMD_DO_REPOSITION => {
            let is_near = |target: f32, current: f64| (f64::from(target) - current).abs() < POSITION_TOLERANCE_DEG;
            let is_here = coordinates.is_some_and(|[north, east]| is_near(latitude, north) && is_near(longitude, east));
            require_condition(
                is_here || is_unset(latitude) && is_unset(longitude),
                "position must be the current one, 0 or NaN",
            )?;
            require_condition(
                [param1.max(0.0), param3, param4].into_iter().all(is_unset),
                "speed, radius and yaw must be 0 or NaN",
            )?;
            create_altitude(frame, altitude)
        }
        MavCmd::MAV_CMD_CONDITION_YAW => {
            require_condition(is_unset(param3) && is_unset(param4), "direction and relative must be 0")?;
            Ok(create_setpoint(CommandAction::SetHeading, param1))
        }
        MavCmd::MAV_CMD_DO_CHANGE_SPEED => {
            require_condition(param1 == 0.0, "speed type must be 0 (airspeed)")?;
            Ok(create_setpoint(CommandAction::SetAirspeed, param2))
        }
        MavCmd::MAV_CMD_DO_GRIPPER => {
            // GRIPPER_ACTION_RELEASE is 0 and gripper 0 means all, so a zeroed message would release the cargo.
            require_condition(param1 == 1.0 && param2 == 0.0, "expected gripper 1 and action 0 (release)")?;
            Ok(Request::NonRepeatable { action_index: 0 })
        }
        MavCmd::MAV_CMD_DO_ENGINE_CONTROL => {
            // "Stop engine" is 0 too, so the fuel valve has a command of its own.
            require_condition(param1 == 1.0 && is_unset(param3), "expected start 1 and no height delay")?;
            Ok(Request::NonRepeatable { action_index: 1 })
        }
        MavCmd::MAV_CMD_USER_1 => {
            require_condition(param1 == 1.0, "param1 must be 1 to cut the fuel valve")?;
            Ok(Request::NonRepeatable { action_index: 2 })
        }
        MavCmd::MAV_CMD_USER_2 => {
            let action_index = [1.0, 2.0, 3.0].iter().position(|&number| number == param1);
            let action_index = action_index.ok_or(deny_request("param1 must be 1 (cargo), 2 (engine) or 3 (fuel)"))?;
            require_condition(param2 >= 2.0 && param2.fract() == 0.0, "param2 must be the next attempt number")?;
            Ok(Request::Rearm { action_index, attempt_number: param2 as u32 })
        }
        _ => Err(Denial(MavResult::MAV_RESULT_UNSUPPORTED, "")),
    }
}

fn deny_request(reason: &'static str) -> Denial {
    Denial(MavResult::MAV_RESULT_DENIED, reason)
}

fn require_condition(condition: bool, reason: &'static str) -> Result<(), Denial> {
    if condition { Ok(()) } else { Err(deny_request(reason)) }
}
