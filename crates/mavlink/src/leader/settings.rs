//! Turns an uploaded route, or a change of one parameter, into a command for the whole setting.

use gerrow_api::ApiError;
use gerrow_law::Argument;
use gerrow_law::definition::ActionDefinition;
use gerrow_record::{CommandSpec, CommandState};
use serde_json::Value;

use super::{CommandJournal, Decision, Interpreter};
use crate::forwarding::{CommandResult, LeaderResponse, Reply, SettingChange, SettingFrame};
use crate::ids::{format_operator, format_setpoint_id, format_setpoint_suffix};

fn respond_with(result: CommandResult, text: impl Into<String>) -> Decision {
    Decision::Respond(LeaderResponse::Finished { reply: Some(Reply::new(result, text)), tickets: Vec::new() })
}

/// Returns `current` with the field `index` changed, as the API would validate it.
fn replace_field(action: &ActionDefinition, current: &Argument, index: usize, number: f64) -> Result<Argument, String> {
    let (mut members, field) = (action.format_argument(current), action.fields.get(index).ok_or("no such parameter")?);
    let is_variant = number.fract() == 0.0 && (0.0..field.variants.len() as f64).contains(&number);
    members[&field.name] = if is_variant { field.convert_to_json(number) } else { Value::from(number) };
    let value = action.parse_argument(&members).and_then(|value| action.validate_argument(&value).map(|()| value));
    value.map_err(|error| error.to_string())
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
        let is_open = |state: CommandState| !state.is_final() && state != CommandState::Unknown;
        let open =
            history.iter_commands(action).find(|command| is_open(command.state)).map(|command| command.spec.clone());
        if let Some(own) = history.iter_commands(action).find(|command| command.spec.id.as_str().ends_with(&suffix)) {
            return Ok(Decision::Respond(LeaderResponse::Pending(own.spec.id.clone())));
        }
        if let Some(timestamp) = self.timestamps.admit_frame(journal, frame.into())? {
            return Ok(Decision::Respond(LeaderResponse::StaleTimestamp(timestamp)));
        }
        let (value, table) = match frame.change {
            SettingChange::Route(ref table) => {
                (table.get_digest().into(), Some(table).filter(|table| !table.get_words().is_empty()))
            }
            SettingChange::Parameter { index, number } => {
                let Some(current) = journal.find_setting(action) else {
                    return Ok(respond_with(
                        CommandResult::TemporarilyRejected,
                        "the aircraft has not reported its parameters",
                    ));
                };
                match replace_field(action.get_definition(), &current, index, number) {
                    Ok(value) => (value, None),
                    Err(text) => return Ok(respond_with(CommandResult::Denied, text)),
                }
            }
        };
        Ok(match open {
            // A client sends each frame to every replica.
            Some(open) if open.value == value => Decision::Respond(LeaderResponse::Pending(open.id)),
            // Its other fields would undo that command, or else execute a part of it even if it is refused.
            Some(open) if !action.get_definition().is_table() => {
                respond_with(CommandResult::TemporarilyRejected, format!("{} is changing the parameters", open.id))
            }
            _ => Decision::Submit {
                spec: CommandSpec { id: format_setpoint_id(self.journal_id, frame.id), action, value },
                table: table.cloned(),
                operator: format_operator(frame.sender, frame.address.ip()),
                issued_at_ms: frame.arrival_unix_ms,
            },
        })
    }
}
