//! The parameter protocol: each field of the setting with the role `Parameters` is one parameter.

use gerrow_law::definition::ActionRole;
use gerrow_law::{Field, FieldList, SettingValues, SettingWords, SignalRole};
use gerrow_record::CommandAction;
use mavlink::dialects::common::{HOME_POSITION_DATA, MavMessage, MavParamType, PARAM_SET_DATA, PARAM_VALUE_DATA};

use super::Port;
use super::jobs::{Peer, Purpose, Reception};
use crate::forwarding::{CommandResult, FrameOrder, Reply, SettingChange};
use crate::mission_items::find_parameter_number;

const NAME_BYTES: usize = 16;

type Name = [u8; NAME_BYTES];

fn get_fields() -> &'static [Field] {
    CommandAction::find_by_role(ActionRole::Parameters).map_or(&[], |action| &action.get_definition().fields)
}

/// The parameters with the roles of a position are the aircraft's home.
pub fn find_home_number(settings: &SettingWords, role: SignalRole) -> Option<f64> {
    find_parameter_number(|action| Some(settings.get_value(action.get_setpoint_index()?)), role)
}

/// Returns `None` unless the parameters have a whole position.
pub fn create_home_position(settings: &SettingWords) -> Option<MavMessage> {
    let find_integer = |role, scale: f64| Some((find_home_number(settings, role)? * scale).round() as i32);
    Some(MavMessage::HOME_POSITION(HOME_POSITION_DATA {
        latitude: find_integer(SignalRole::Latitude, 1e7)?,
        longitude: find_integer(SignalRole::Longitude, 1e7)?,
        altitude: find_integer(SignalRole::Altitude, 1e3)?,
        q: [f32::NAN; 4],
        ..<_>::default()
    }))
}

/// A longer name is cut, and ends with `~` and its index, which no field's name has.
fn format_name(index: usize) -> Name {
    let mut name = get_fields()[index].name.to_ascii_uppercase().into_bytes();
    if name.len() > NAME_BYTES {
        name.splice(NAME_BYTES - 3.., format!("~{index:02}").into_bytes());
    }
    std::array::from_fn(|offset| name.get(offset).copied().unwrap_or(0))
}

fn find_parameter(name: &Name) -> Option<usize> {
    let get_text = |name: &Name| name.split(|&byte| byte == 0).next().unwrap_or_default().to_ascii_uppercase();
    (0..get_fields().len()).find(|&index| get_text(&format_name(index)) == get_text(name))
}

/// An integer is sent bytewise. A client that knows only floats, such as pymavlink, may send it as a `REAL32`.
fn decode_number(&PARAM_SET_DATA { param_value, param_type, .. }: &PARAM_SET_DATA) -> Option<f64> {
    match param_type {
        MavParamType::MAV_PARAM_TYPE_REAL32 => Some(gerrow_law::widen_decimal(param_value)),
        MavParamType::MAV_PARAM_TYPE_INT32 => Some(param_value.to_bits().cast_signed().into()),
        _ => None,
    }
}

impl Port {
    pub(super) fn handle_parameter_message(&mut self, peer: Peer, reception: Reception, message: &MavMessage) {
        match message {
            MavMessage::PARAM_REQUEST_LIST(_) if !get_fields().is_empty() => {
                self.add_job(Purpose::ListParameters(peer), None)
            }
            MavMessage::PARAM_REQUEST_READ(request) => match usize::try_from(request.param_index) {
                Ok(index) if index < get_fields().len() => {
                    self.add_job(Purpose::ReportParameter(peer, index, format_name(index)), None)
                }
                Ok(_) => {}
                Err(_) => {
                    let name = *request.param_id;
                    find_parameter(&name)
                        .inspect(|&index| self.add_job(Purpose::ReportParameter(peer, index, name), None));
                }
            },
            MavMessage::PARAM_SET(request) if reception.order != FrameOrder::Overtaken => {
                let name = *request.param_id;
                let deny_request = |text: &str| Reply::new(CommandResult::Denied, text);
                let Some(index) = find_parameter(&name) else {
                    return self.send_text(peer.address, &deny_request("no parameter has this name"));
                };
                let number =
                    decode_number(request).ok_or_else(|| deny_request("a parameter's type must be REAL32 or INT32"));
                let change = match self.check_change_policy().and(number) {
                    Ok(number) => {
                        Some(self.create_setting_frame(peer, reception, SettingChange::Parameter { index, number }))
                    }
                    Err(reply) => {
                        self.send_text(peer.address, &reply);
                        None
                    }
                };
                self.add_job(Purpose::ReportParameter(peer, index, name), change);
            }
            _ => {}
        }
    }

    pub(super) fn send_parameters(&mut self, peer: Peer, settings: &SettingValues) {
        (0..get_fields().len()).for_each(|index| self.send_parameter(peer, index, format_name(index), settings));
    }

    pub(super) fn send_parameter(&mut self, peer: Peer, index: usize, name: Name, settings: &SettingValues) {
        let setting_index =
            CommandAction::find_by_role(ActionRole::Parameters).and_then(CommandAction::get_setpoint_index);
        let numbers =
            get_fields().decode_words(&setting_index.map(|index| settings.words.get_value(index)).unwrap_or_default());
        let (Some(&number), field) = (numbers.get(index), &get_fields()[index]) else { return };
        let (param_value, param_type) = match field.is_float() || field.group.is_some() || field.max > i32::MAX.into() {
            true => (number as f32, MavParamType::MAV_PARAM_TYPE_REAL32),
            false => (f32::from_bits((number as i32).cast_unsigned()), MavParamType::MAV_PARAM_TYPE_INT32),
        };
        let (param_count, param_index) = (get_fields().len() as u16, index as u16);
        let value = PARAM_VALUE_DATA { param_value, param_count, param_index, param_id: name.into(), param_type };
        self.send_messages(peer.address, &[MavMessage::PARAM_VALUE(value)]);
    }
}
