//! The variants of the setting with the role `Mode`, as custom modes. A mode's number is its index.

use gerrow_api::AircraftDetail;
use gerrow_law::definition::ActionRole;
use gerrow_law::{Field, LawDescription, SignalRole};
use gerrow_record::CommandAction;
use mavlink::MessageData;
use mavlink::dialects::common::{AVAILABLE_MODES_DATA, MavCmd, MavMessage};

use crate::request::CommandMessage;

fn get_variants() -> &'static [String] {
    CommandAction::find_by_role(ActionRole::Mode).map_or(&[], |action| &action.get_definition().fields[0].variants)
}

/// Returns the field of the law's telemetry or retained state that has `role`.
pub fn find_reported_field(law: &LawDescription, role: SignalRole) -> Option<&Field> {
    law.telemetry_fields.iter().chain(&law.retained_fields).find(|field| field.role == Some(role))
}

/// Returns the mode that the law reports in `reported_field`, such as after the loss of its link, and otherwise the setting.
pub fn find_mode(status: &AircraftDetail, reported_field: Option<&Field>) -> Option<u32> {
    let find_reported = |field: &Field| {
        let name = field.variants.get(*status.telemetry.get(&field.name)? as usize)?;
        Some(get_variants().iter().position(|variant| variant == name)? as u32)
    };
    let index = CommandAction::find_by_role(ActionRole::Mode)?.get_setpoint_index()?;
    let find_setting = || Some(status.summary.setpoints?.get_value(index).get_scalar()?.to_bits());
    reported_field.and_then(find_reported).or_else(find_setting)
}

/// Returns the answer to `message` if that is a request for `AVAILABLE_MODES`: all of them, or the one in its second parameter.
pub fn list_requested_modes(message: &CommandMessage) -> Option<Vec<MavMessage>> {
    let ([message_id, requested_index, ..], variants) = (message.parameters, get_variants());
    let is_request = message.command == MavCmd::MAV_CMD_REQUEST_MESSAGE as u16
        && message_id == AVAILABLE_MODES_DATA::ID as f32
        && !variants.is_empty();
    let modes = (1..=u8::MAX).zip(variants).filter(|&(index, _)| [0, index].contains(&(requested_index as u8)));
    let describe_mode = |(mode_index, name): (u8, &String)| {
        let name: [u8; 35] = std::array::from_fn(|offset| name.as_bytes().get(offset).copied().unwrap_or(0));
        MavMessage::AVAILABLE_MODES(AVAILABLE_MODES_DATA {
            custom_mode: u32::from(mode_index) - 1,
            number_modes: variants.len().try_into().unwrap_or(u8::MAX),
            mode_index,
            mode_name: name.into(),
            properties: mavlink::dialects::common::MavModeProperty::empty(),
            ..<_>::default()
        })
    };
    is_request.then(|| modes.map(describe_mode).collect())
}
