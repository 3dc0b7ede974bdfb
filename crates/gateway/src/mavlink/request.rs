//! Translates `COMMAND_LONG` and `COMMAND_INT` into actions.
//!
//! A parameter that asks for something that the aircraft would not do denies the command, because
//! `MAV_RESULT_ACCEPTED` means that it executed.

use gerrow_record::CommandAction;
use mavlink::dialects::common::{MavCmd, MavResult};
use serde::{Deserialize, Serialize};

use super::addressing::{COMPONENT_ID, get_system_id};

/// Each supported command, with the number of parameters that it defines. The rest are reserved.
const PARAMETER_COUNTS: [(MavCmd, usize); 8] = [
    (MavCmd::MAV_CMD_DO_CHANGE_ALTITUDE, 2),
    (MavCmd::MAV_CMD_DO_REPOSITION, 7),
    (MavCmd::MAV_CMD_CONDITION_YAW, 4),
    (MavCmd::MAV_CMD_DO_CHANGE_SPEED, 3),
    (MavCmd::MAV_CMD_DO_GRIPPER, 2),
    (MavCmd::MAV_CMD_DO_ENGINE_CONTROL, 4),
    (MavCmd::MAV_CMD_USER_1, 1),
    (MavCmd::MAV_CMD_USER_2, 2),
];

/// How many of the first entries of [`PARAMETER_COUNTS`] are setpoints.
const SETPOINT_COMMAND_COUNT: usize = 4;
/// In the order of `CommandAction::NON_REPEATABLE`.
const ACTION_COMMANDS: [MavCmd; 3] =
    [MavCmd::MAV_CMD_DO_GRIPPER, MavCmd::MAV_CMD_DO_ENGINE_CONTROL, MavCmd::MAV_CMD_USER_1];
/// The index of `CommandAction::CutFuelValve` in `CommandAction::NON_REPEATABLE`.
const FUEL_CUT_INDEX: usize = 2;

pub const UNSUPPORTED: Denial = Denial(MavResult::MAV_RESULT_UNSUPPORTED, "");
pub const SIGNATURE_REQUIRED: Denial = Denial(
    MavResult::MAV_RESULT_DENIED,
    "this gateway requires operator tokens, so MAVLink commands need a signing key",
);

/// `MAV_FRAME_GLOBAL` and its older synonym `MAV_FRAME_GLOBAL_INT`.
const MEAN_SEA_LEVEL_FRAMES: [f32; 2] = [0.0, 5.0];

/// A `COMMAND_LONG` or a `COMMAND_INT`.
#[derive(Clone, Copy)]
pub struct CommandMessage {
    pub target_system: u8,
    pub target_component: u8,
    pub command: u16,
    /// `None` in a `COMMAND_INT`.
    pub confirmation: Option<u8>,
    pub coordinate_frame: u8,
    pub parameters: [f32; 7],
}

impl CommandMessage {
    /// Covers all that a retransmission leaves unchanged.
    pub fn compute_digest(&self) -> u64 {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&[self.target_system, self.target_component, self.coordinate_frame]);
        hasher.update(&self.command.to_le_bytes()).update(self.parameters.map(f32::to_le_bytes).as_flattened());
        u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0])
    }
}

pub fn is_setpoint_command(number: u16) -> bool {
    PARAMETER_COUNTS[..SETPOINT_COMMAND_COUNT].iter().any(|&(command, _)| command as u16 == number)
}

pub fn is_altitude_command(number: u16) -> bool {
    [MavCmd::MAV_CMD_DO_CHANGE_ALTITUDE as u16, MavCmd::MAV_CMD_DO_REPOSITION as u16].contains(&number)
}

/// `action_index` is an index of `CommandAction::NON_REPEATABLE`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    Setpoint { action: CommandAction, value: f32 },
    NonRepeatable { action_index: usize },
    Rearm { action_index: usize, attempt_number: u32 },
}

impl Request {
    pub fn is_fuel_cut(self) -> bool {
        self == Self::NonRepeatable { action_index: FUEL_CUT_INDEX }
    }

    /// Returns the number of the `MAV_CMD` that this request re-arms.
    pub fn get_rearmed_command(self) -> Option<u16> {
        let Self::Rearm { action_index, .. } = self else { return None };
        Some(ACTION_COMMANDS[action_index] as u16)
    }

    /// Returns whether this is a fuel cut or its re-arm.
    pub fn concerns_fuel_cut(self) -> bool {
        self.is_fuel_cut() || matches!(self, Self::Rearm { action_index: FUEL_CUT_INDEX, .. })
    }
}

/// The result to acknowledge and its reason, which is empty if the result says it all.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Denial(pub MavResult, pub &'static str);

/// Returns `None` unless `message` is addressed to `aircraft`.
pub fn parse_request(message: &CommandMessage, aircraft: u32) -> Option<Result<Request, Denial>> {
    let is_target = [0, get_system_id(aircraft)].contains(&message.target_system)
        && [0, COMPONENT_ID].contains(&message.target_component);
    is_target.then(|| {
        let entry = PARAMETER_COUNTS.into_iter().find(|&(command, _)| command as u16 == message.command);
        let (command, parameter_count) = entry.ok_or(UNSUPPORTED)?;
        let parameters = message.parameters;
        require_condition(message.target_system != 0, "a broadcast commands no aircraft")?;
        require_condition(!parameters.into_iter().all(is_unset), "every parameter is 0 or NaN")?;
        let mut reserved = parameters.into_iter().skip(parameter_count);
        require_condition(reserved.all(is_unset), "reserved parameters must be 0 or NaN")?;
        translate_command(command, message.coordinate_frame.into(), parameters)
    })
}

fn is_unset(value: f32) -> bool {
    value == 0.0 || value.is_nan()
}

fn translate_command(command: MavCmd, frame: f32, parameters: [f32; 7]) -> Result<Request, Denial> {
    let [param1, param2, param3, param4, latitude, longitude, altitude] = parameters;
    let has_only_param1 = [param2, param3, param4].into_iter().all(is_unset);
    let create_setpoint = |action, value: f32| {
        require_condition(value.is_finite(), "the value must be a finite number")?;
        Ok(Request::Setpoint { action, value })
    };
    let create_altitude = |frame, value| match MEAN_SEA_LEVEL_FRAMES.contains(&frame) {
        true => create_setpoint(CommandAction::SetAltitude, value),
        false => Err(Denial(MavResult::MAV_RESULT_COMMAND_UNSUPPORTED_MAV_FRAME, "expected MAV_FRAME_GLOBAL")),
    };
    match command {
        MavCmd::MAV_CMD_DO_CHANGE_ALTITUDE => create_altitude(if is_unset(param2) { frame } else { param2 }, param1),
        MavCmd::MAV_CMD_DO_REPOSITION => {
            // The law holds a heading and can't fly to a position. 0 is a valid coordinate.
            require_condition(latitude.is_nan() && longitude.is_nan(), "position must be NaN or INT32_MAX")?;
            require_condition(is_unset(param2) || param2 == 1.0, "flags must be 0 or 1 (change mode)")?;
            require_condition(
                [param1.max(0.0), param3, param4].into_iter().all(is_unset),
                "speed, radius and yaw must be 0 or NaN",
            )?;
            create_altitude(frame, altitude)
        }
        MavCmd::MAV_CMD_CONDITION_YAW => {
            require_condition(has_only_param1, "rate, direction and relative must be 0")?;
            create_setpoint(CommandAction::SetHeading, param1)
        }
        MavCmd::MAV_CMD_DO_CHANGE_SPEED => {
            require_condition(param1 == 0.0, "speed type must be 0 (airspeed)")?;
            require_condition(is_unset(param3) || [-1.0, -2.0].contains(&param3), "throttle must be -1 (no change)")?;
            create_setpoint(CommandAction::SetAirspeed, param2)
        }
        MavCmd::MAV_CMD_DO_GRIPPER => {
            // GRIPPER_ACTION_RELEASE is 0 and gripper 0 means all, so a zeroed message would release the cargo.
            require_condition(param1 == 1.0 && param2 == 0.0, "expected gripper 1 and action 0 (release)")?;
            Ok(Request::NonRepeatable { action_index: 0 })
        }
        MavCmd::MAV_CMD_DO_ENGINE_CONTROL => {
            // "Stop engine" is 0 too, so the fuel valve has a command of its own.
            require_condition(param1 == 1.0, "param1 must be 1 to start the engine")?;
            require_condition(has_only_param1, "cold start, height delay and options must be 0")?;
            Ok(Request::NonRepeatable { action_index: 1 })
        }
        MavCmd::MAV_CMD_USER_1 => {
            require_condition(param1 == 1.0, "param1 must be 1 to cut the fuel valve")?;
            Ok(Request::NonRepeatable { action_index: FUEL_CUT_INDEX })
        }
        MavCmd::MAV_CMD_USER_2 => {
            let action_index = [1.0, 2.0, 3.0].iter().position(|&number| number == param1);
            let action_index = action_index.ok_or(deny_request("param1 must be 1 (cargo), 2 (engine) or 3 (fuel)"))?;
            require_condition(param2 >= 2.0 && param2.fract() == 0.0, "param2 must be the next attempt number")?;
            Ok(Request::Rearm { action_index, attempt_number: param2 as u32 })
        }
        _ => Err(UNSUPPORTED),
    }
}

fn deny_request(reason: &'static str) -> Denial {
    Denial(MavResult::MAV_RESULT_DENIED, reason)
}

fn require_condition(condition: bool, reason: &'static str) -> Result<(), Denial> {
    if condition { Ok(()) } else { Err(deny_request(reason)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn setpoint_that_is_not_finite_is_denied() {
        for value in [f32::NAN, f32::INFINITY] {
            for (command, parameters) in [
                (MavCmd::MAV_CMD_DO_REPOSITION, [-1.0, 1.0, 0.0, 0.0, f32::NAN, f32::NAN, value]),
                (MavCmd::MAV_CMD_DO_CHANGE_SPEED, [0.0, value, -1.0, 0.0, 0.0, 0.0, 0.0]),
                (MavCmd::MAV_CMD_DO_CHANGE_ALTITUDE, [value, 5.0, 0.0, 0.0, 0.0, 0.0, 0.0]),
            ] {
                assert_eq!(
                    translate_command(command, 0.0, parameters),
                    Err(deny_request("the value must be a finite number"))
                );
            }
        }
    }
}
