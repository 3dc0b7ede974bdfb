//! Translates `COMMAND_LONG` and `COMMAND_INT` into actions.
//!
//! A parameter that asks for something that the aircraft would not do denies the command, because
//! `MAV_RESULT_ACCEPTED` means that it executed.

use gerrow_law::definition::ActionRole;
use gerrow_record::{Argument, CommandAction};
use mavlink::dialects::common::MavCmd;
use serde::{Deserialize, Serialize};

use crate::addressing::{COMPONENT_ID, get_system_id};
use crate::forwarding::{CommandResult, Reply};
use crate::ids::Ticket;

/// Each supported command, with its role and the number of parameters that it defines. The rest are reserved, except that
/// the last one holds the ticket of a non-repeatable action.
const COMMANDS: [(MavCmd, ActionRole, usize); 8] = [
    (MavCmd::MAV_CMD_DO_SET_MODE, ActionRole::Mode, 3),
    (MavCmd::MAV_CMD_DO_CHANGE_ALTITUDE, ActionRole::Altitude, 2),
    (MavCmd::MAV_CMD_DO_REPOSITION, ActionRole::Altitude, 7),
    (MavCmd::MAV_CMD_CONDITION_YAW, ActionRole::Heading, 4),
    (MavCmd::MAV_CMD_DO_CHANGE_SPEED, ActionRole::Airspeed, 3),
    (MavCmd::MAV_CMD_DO_GRIPPER, ActionRole::PayloadRelease, 2),
    (MavCmd::MAV_CMD_DO_ENGINE_CONTROL, ActionRole::EngineStart, 4),
    (MavCmd::MAV_CMD_USER_1, ActionRole::EngineStop, 1),
];

/// `MAV_FRAME_GLOBAL` and its older synonym `MAV_FRAME_GLOBAL_INT`.
const MEAN_SEA_LEVEL_FRAMES: [f32; 2] = [0.0, 5.0];

/// A `COMMAND_LONG` or a `COMMAND_INT`.
#[derive(Clone, Copy)]
pub struct CommandMessage {
    pub target_system: u8,
    pub target_component: u8,
    pub command: u16,
    /// 0 in a `COMMAND_INT`.
    pub confirmation: u8,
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

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    Setpoint { action: CommandAction, value: f32 },
    NonRepeatable { action: CommandAction, value: Argument, ticket: Option<Ticket> },
}

impl Request {
    pub fn get_action(self) -> CommandAction {
        let (Self::Setpoint { action, .. } | Self::NonRepeatable { action, .. }) = self;
        action
    }

    pub fn get_ticket(self) -> Option<Ticket> {
        let Self::NonRepeatable { ticket, .. } = self else { return None };
        ticket
    }
}

/// Returns `None` unless `message` is addressed to `aircraft`.
pub fn parse_request(message: &CommandMessage, aircraft: u32) -> Option<Result<Request, Reply>> {
    let is_target = [0, get_system_id(aircraft)].contains(&message.target_system)
        && [0, COMPONENT_ID].contains(&message.target_component);
    is_target.then(|| translate_message(message))
}

fn translate_message(message: &CommandMessage) -> Result<Request, Reply> {
    let is_rearm = message.command == MavCmd::MAV_CMD_USER_2 as u16;
    require_condition(!is_rearm, "there is no re-arming; send the action with its ticket in param7")?;
    let find_action = |(command, role, parameter_count): (MavCmd, ActionRole, usize)| {
        let action =
            CommandAction::find_by_role(role).filter(|&action| action.is_repeatable() || has_selector(action))?;
        (command as u16 == message.command).then_some((command, action, parameter_count))
    };
    let (command, action, parameter_count) =
        COMMANDS.into_iter().find_map(find_action).ok_or(Reply::new(CommandResult::Unsupported, ""))?;
    require_condition(message.target_system != 0, "a broadcast commands no aircraft")?;
    let mut parameters = message.parameters;
    require_condition(!parameters.into_iter().all(is_unset), "every parameter is 0 or NaN")?;
    let ticket = if action.is_repeatable() { None } else { parse_ticket(std::mem::take(&mut parameters[6]))? };
    let value =
        if action.is_repeatable() { Argument::default() } else { take_argument(command, action, &mut parameters)? };
    let mut reserved = parameters.into_iter().skip(parameter_count);
    require_condition(reserved.all(is_unset), "reserved parameters must be 0 or NaN")?;
    Ok(match parse_value(command, message.coordinate_frame.into(), parameters)? {
        Some(number) if action.get_role() == Some(ActionRole::Mode) => {
            Request::Setpoint { action, value: select_variant(action, number, 0)? }
        }
        Some(value) => Request::Setpoint { action, value },
        None => Request::NonRepeatable { action, value, ticket },
    })
}

/// Yields the non-repeatable actions that have a `MAV_CMD`.
pub fn iter_ticket_actions() -> impl Iterator<Item = CommandAction> {
    CommandAction::iter_discrete().filter(|&action| action.get_role().is_some() && has_selector(action))
}

/// Returns whether `action` has no argument, or one enum, which a command's parameter can select.
fn has_selector(action: CommandAction) -> bool {
    match &action.get_definition().fields[..] {
        [field] => !field.variants.is_empty(),
        fields => fields.is_empty(),
    }
}

/// Returns the argument of a non-repeatable action, and leaves `parameters` as they are for one without. Its variant's number,
/// from 1, is that of the gripper, or else the fifth parameter.
fn take_argument(command: MavCmd, action: CommandAction, parameters: &mut [f32; 7]) -> Result<Argument, Reply> {
    let number = match command {
        _ if action.get_definition().fields.is_empty() => return Ok(Argument::default()),
        MavCmd::MAV_CMD_DO_GRIPPER => std::mem::replace(&mut parameters[0], 1.0),
        _ => std::mem::take(&mut parameters[4]),
    };
    select_variant(action, number, 1).map(Argument::from)
}

/// Returns the word of the variant `number` of the action's only field, whose first variant is `first_number`.
fn select_variant(action: CommandAction, number: f32, first_number: u32) -> Result<f32, Reply> {
    let field = &action.get_definition().fields[0];
    let numbered = (first_number..).zip(&field.variants);
    let index = numbered.clone().position(|(known, _)| known as f32 == number).ok_or_else(|| {
        let choices = Vec::from_iter(numbered.map(|(known, name)| format!("{known} ({name})"))).join(", ");
        Reply::new(CommandResult::Denied, format!("{} is {number}; expected {choices}", field.name))
    })?;
    Ok(f32::from_bits(index as u32))
}

fn parse_ticket(value: f32) -> Result<Option<Ticket>, Reply> {
    let is_ticket = (1.0..=Ticket::MAX as f32).contains(&value) && value.fract() == 0.0;
    require_condition(is_ticket || is_unset(value), "param7 must be a ticket, 0 or NaN")?;
    Ok(is_ticket.then_some(Ticket(value as u32)))
}

pub fn is_unset(value: f32) -> bool {
    value == 0.0 || value.is_nan()
}

/// Checks the parameters that `command` defines, and returns the value of a setpoint.
fn parse_value(command: MavCmd, frame: f32, parameters: [f32; 7]) -> Result<Option<f32>, Reply> {
    let [param1, param2, param3, param4, latitude, longitude, altitude] = parameters;
    let has_only_param1 = [param2, param3, param4].into_iter().all(is_unset);
    let create_setpoint = |value: f32| {
        require_condition(value.is_finite(), "the value must be a finite number")?;
        // Adding 0 turns -0 into 0, since the journal compares values bitwise.
        Ok(Some(value + 0.0))
    };
    let create_altitude = |frame, value| match MEAN_SEA_LEVEL_FRAMES.contains(&frame) {
        true => create_setpoint(value),
        false => Err(Reply::new(CommandResult::UnsupportedFrame, "expected MAV_FRAME_GLOBAL")),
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
        MavCmd::MAV_CMD_DO_SET_MODE => {
            require_condition(param1 as u8 & 1 == 1 && is_unset(param3), "expected a custom mode without a submode")?;
            create_setpoint(param2)
        }
        MavCmd::MAV_CMD_CONDITION_YAW => {
            require_condition(has_only_param1, "rate, direction and relative must be 0")?;
            create_setpoint(param1)
        }
        MavCmd::MAV_CMD_DO_CHANGE_SPEED => {
            require_condition(param1 == 0.0, "speed type must be 0 (airspeed)")?;
            require_condition(is_unset(param3) || [-1.0, -2.0].contains(&param3), "throttle must be -1 (no change)")?;
            create_setpoint(param2)
        }
        MavCmd::MAV_CMD_DO_GRIPPER => {
            // GRIPPER_ACTION_RELEASE is 0 and gripper 0 means all, so a zeroed message would release the cargo.
            require_condition(param1 == 1.0 && param2 == 0.0, "expected gripper 1 and action 0 (release)")?;
            Ok(None)
        }
        MavCmd::MAV_CMD_DO_ENGINE_CONTROL => {
            // "Stop engine" is 0 too, so the fuel valve has a command of its own.
            require_condition(param1 == 1.0, "param1 must be 1 to start the engine")?;
            require_condition(has_only_param1, "cold start, height delay and options must be 0")?;
            Ok(None)
        }
        MavCmd::MAV_CMD_USER_1 => {
            require_condition(param1 == 1.0, "param1 must be 1 to cut the fuel valve")?;
            Ok(None)
        }
        _ => Err(Reply::new(CommandResult::Unsupported, "")),
    }
}

fn require_condition(condition: bool, reason: &'static str) -> Result<(), Reply> {
    if condition { Ok(()) } else { Err(Reply::new(CommandResult::Denied, reason)) }
}
