//! Turns an uploaded route, or a change of one parameter, into a command for the whole setting.

use gerrow_api::ApiError;
use gerrow_law::definition::{ActionDefinition, ActionRole};
use gerrow_law::{Argument, FieldList, TableContent};
use gerrow_record::{CommandAction, CommandId, CommandSpec};
use serde_json::Value;

use super::history::History;
use super::rules::MAX_LINK_DELAY_MS;
use super::{AircraftState, CommandJournal, Decision, HistoryState, Interpreter};
use crate::forwarding::{CommandResult, FrameOrder, LeaderResponse, Reply, SettingChange, SettingFrame};
use crate::ids::{format_operator, format_setpoint_id, format_setpoint_suffix};
use crate::mission_items::RouteLayout;

fn respond_with(reply: Reply) -> LeaderResponse {
    LeaderResponse::Finished { reply: Some(reply), tickets: Vec::new() }
}

/// Returns `current` with the field `index` changed, as the API would validate it.
fn replace_field(action: &ActionDefinition, current: &Argument, index: usize, number: f64) -> Result<Argument, String> {
    let (mut members, field) = (action.format_argument(current), action.fields.get(index).ok_or("no such parameter")?);
    let is_variant = number.fract() == 0.0 && (0.0..field.variants.len() as f64).contains(&number);
    members[&field.name] = if is_variant { field.convert_to_json(number) } else { Value::from(number) };
    let value = action.parse_argument(&members).and_then(|value| action.validate_argument(&value).map(|()| value));
    value.map_err(|error| error.to_string())
}

/// Returns the value and the rows of the command for `change`, if the aircraft has the settings that `find_setting` returns.
fn convert_change(
    action: CommandAction,
    change: &SettingChange,
    find_setting: impl Fn(CommandAction) -> Option<Argument>,
) -> Result<(Argument, Option<TableContent>), Reply> {
    let current = find_setting(action);
    let result = match *change {
        SettingChange::Route(ref waypoints) => RouteLayout::new(action, &find_setting)
            .create_table(waypoints)
            .map(|table| (table.get_digest().into(), Some(table).filter(|table| !table.get_words().is_empty()))),
        SettingChange::Parameter { index, number } => current
            .ok_or_else(String::new)
            .and_then(|current| replace_field(action.get_definition(), &current, index, number))
            .map(|value| (value, None)),
    };
    result.map_err(|text| match current {
        Some(_) => Reply::new(CommandResult::Denied, text),
        None => Reply::new(CommandResult::TemporarilyRejected, "the aircraft has not reported its settings"),
    })
}

/// Returns an open command whose outcome decides which value `change` stands for.
fn find_dependency(
    journal: &dyn CommandJournal,
    history: &History,
    action: CommandAction,
    change: &SettingChange,
) -> Option<CommandId> {
    let convert_after = |open: Option<&CommandSpec>| {
        let find_setting = |other| {
            open.filter(|open| open.action == other).map(|open| open.value).or_else(|| journal.find_setting(other))
        };
        convert_change(action, change, find_setting).ok().map(|(value, _)| value)
    };
    let actions = [ActionRole::Parameters, ActionRole::Airspeed].into_iter().filter_map(CommandAction::find_by_role);
    let mut open = actions.flat_map(|other| history.iter_commands(other)).filter(|command| command.is_open());
    let dependency =
        open.find(|command| command.spec.action == action || convert_after(Some(&command.spec)) != convert_after(None));
    dependency.map(|command| command.spec.id.clone())
}

/// Returns the response to `frame`, if it may repeat a recent command of its sender. It asks for `value`.
fn answer_retransmission(
    history: &History,
    action: CommandAction,
    frame: &SettingFrame,
    value: Argument,
) -> Option<LeaderResponse> {
    let is_equal = |first: Argument, second: Argument| match frame.change {
        SettingChange::Route(_) => first == second,
        SettingChange::Parameter { index, .. } => {
            let get_bits = |value: Argument| action.get_definition().fields.decode_words(&value)[index].to_bits();
            get_bits(first) == get_bits(second)
        }
    };
    let original = history.iter_commands(action).find(|command| {
        command.sender == Some(frame.sender)
            && command.is_recent(frame.arrival_unix_ms, MAX_LINK_DELAY_MS)
            && is_equal(command.spec.value, value)
    })?;
    let later = Vec::from_iter(history.iter_commands(action).take_while(|other| other.spec.id != original.spec.id));
    let (mut last_value, mut successor) = (value, None);
    for command in later.into_iter().rev().filter(|command| command.may_have_effect()) {
        if is_equal(std::mem::replace(&mut last_value, command.spec.value), command.spec.value) {
            continue;
        }
        // A signature proves that the frame was sent after the sender's own change, and so repeats no earlier one.
        if command.sender == Some(frame.sender) && matches!(frame.order, FrameOrder::Signed { .. }) {
            return None;
        }
        successor = Some(&command.spec.id);
    }
    Some(match successor {
        Some(id) => respond_with(Reply::new(
            CommandResult::Denied,
            format!("{id} superseded an equal request; send it again after 5 s"),
        )),
        None => LeaderResponse::Pending(original.spec.id.clone()),
    })
}

impl Interpreter {
    pub(super) fn interpret_change(
        &mut self,
        journal: &mut dyn CommandJournal,
        frame: &SettingFrame,
    ) -> Result<Decision, ApiError> {
        let action = frame.change.find_action().ok_or_else(|| ApiError::Invalid("no setting has this role".into()))?;
        let suffix = format_setpoint_suffix(frame.id);
        let history = &self.load_aircraft(journal, frame.aircraft)?.history;
        if let Some(own) = history.iter_commands(action).find(|command| command.spec.id.as_str().ends_with(&suffix)) {
            return Ok(Decision::Respond(LeaderResponse::Pending(own.spec.id.clone())));
        }
        // The timestamp stays unused, so that no replica's copy of a later frame overtakes this one.
        if let Some(id) = find_dependency(journal, history, action, &frame.change) {
            let reply = Reply::new(CommandResult::TemporarilyRejected, format!("it depends on the outcome of {id}"));
            return Ok(Decision::Respond(respond_with(reply)));
        }
        if let Some(timestamp) = self.timestamps.admit_frame(journal, frame.into())? {
            return Ok(Decision::Respond(LeaderResponse::StaleTimestamp(timestamp)));
        }
        if journal.get_history_state(action) == HistoryState::Fetching {
            return Ok(Decision::Hold);
        }
        let (value, table) = match convert_change(action, &frame.change, |other| journal.find_setting(other)) {
            Ok(converted) => converted,
            Err(reply) => return Ok(Decision::Respond(respond_with(reply))),
        };
        let (id, received_at_ms) = (format_setpoint_id(self.journal_id, frame.id), frame.arrival_unix_ms);
        let AircraftState { history, parameter_order, .. } = self.load_aircraft(journal, frame.aircraft)?;
        if let Some(response) = answer_retransmission(history, action, frame, value) {
            return Ok(Decision::Respond(response));
        }
        let issued_at_ms = match frame.change {
            SettingChange::Route(_) => received_at_ms,
            SettingChange::Parameter { index, .. } => {
                let commands =
                    history.iter_commands(action).map(|command| (&command.spec.id, command.acceptance_unix_ms));
                parameter_order.assign_issue_time(commands, &id, index, received_at_ms)
            }
        };
        Ok(Decision::Submit {
            spec: CommandSpec { id, action, value },
            table,
            operator: format_operator(frame.sender, frame.address.ip()),
            received_at_ms,
            issued_at_ms,
        })
    }
}
