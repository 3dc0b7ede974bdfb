//! Turns one aircraft's requests into the gateway's commands, and their outcomes into replies.

use std::time::{Duration, SystemTime};

use gerrow_protocol::uplink::DEFAULT_TTL_MS;
use gerrow_record::{CommandAction, CommandId, CommandState};
use mavlink::dialects::common::MavResult;

use super::attempts::AttemptStore;
use super::request::Request;
use super::transactions::{Call, Reply};
use crate::api::{ApiError, Command, CommandRequest, HistoryQuery};
use crate::handle::SlotPolicy;
use crate::operators::{Operator, Rights};
use crate::{Gateway, get_state_name};

/// The time to live, and time for the proof of an expiry to arrive.
const OUTCOME_TIMEOUT: Duration = Duration::from_millis(DEFAULT_TTL_MS as u64 + 5_000);
/// For 60 s after its execution, the repeat of an action counts as a retransmission whose acknowledgement was lost.
const MAX_RETRY_AGE_FRAMES: u64 = 3_000;

/// How far a request has come.
pub enum Progress {
    Finished(Reply),
    /// `text_suffix` follows the outcome in the reply.
    Submitted {
        id: CommandId,
        text_suffix: String,
    },
}

impl Progress {
    pub async fn wait_for_reply(self, gateway: Gateway) -> Reply {
        let (id, text_suffix) = match self {
            Self::Finished(reply) => return reply,
            Self::Submitted { id, text_suffix } => (id, text_suffix),
        };
        let (state, reason) = match gateway.wait_for_outcome(&id, OUTCOME_TIMEOUT).await {
            Ok(command) if command.has_outcome() => (command.state, command.reason),
            result => (CommandState::Unknown, result.err().map(|error| error.to_string())),
        };
        let result = match state {
            CommandState::Executed => Some(MavResult::MAV_RESULT_ACCEPTED),
            state => state.is_final().then_some(MavResult::MAV_RESULT_FAILED),
        };
        let reason = reason.map(|reason| format!(": {reason}")).unwrap_or_default();
        Reply { result, text: format!("{id} {}{reason}{text_suffix}", get_state_name(state)) }
    }
}

impl From<ApiError> for Reply {
    fn from(error: ApiError) -> Self {
        match error {
            ApiError::Unavailable(reason) => Self { result: None, text: format!("unknown: {reason}") },
            ApiError::Invalid(reason) => Self::new(MavResult::MAV_RESULT_DENIED, reason),
            ApiError::Overloaded(reason) => Self::new(MavResult::MAV_RESULT_TEMPORARILY_REJECTED, reason),
            error => Self::new(MavResult::MAV_RESULT_FAILED, error.to_string()),
        }
    }
}

pub struct Commander {
    pub gateway: Gateway,
    pub aircraft: u32,
    pub attempts: AttemptStore,
}

impl Commander {
    pub async fn start_request(
        &self,
        call: &Call,
        request: Request,
        signature_timestamp: Option<u64>,
    ) -> Result<Progress, ApiError> {
        if let Some(timestamp) = signature_timestamp {
            self.attempts.store_signature_timestamp(&self.gateway, call.caller, timestamp).await?;
        }
        match request {
            Request::Setpoint { action, value } => {
                let nonce = getrandom::u64().map_err(|error| ApiError::Unavailable(error.to_string()))?;
                let id = format!("mavlink-{}-{action}-{nonce:016x}", self.aircraft).parse()?;
                self.submit_command(call, id, action, Some(value)).await
            }
            Request::NonRepeatable { action_index } => {
                let attempt = self.attempts.find_attempt(&self.gateway, action_index).await?;
                let (id, action) = (attempt.id, CommandAction::NON_REPEATABLE[action_index]);
                let Some(command) = attempt.command else { return self.submit_command(call, id, action, None).await };
                let advice = format!("to re-arm: MAV_CMD_USER_2 {} {}", action_index + 1, attempt.number + 1);
                match self.explain_stale_execution(call, &command).await? {
                    Some(cause) => Err(ApiError::Invalid(format!("not repeated: {id} {cause}; {advice}"))),
                    None => Ok(Progress::Submitted { id, text_suffix: format!("; retry; {advice}") }),
                }
            }
            Request::Rearm { action_index, attempt_number } => self.rearm_action(action_index, attempt_number).await,
        }
    }

    async fn submit_command(
        &self,
        call: &Call,
        id: CommandId,
        action: CommandAction,
        value: Option<f32>,
    ) -> Result<Progress, ApiError> {
        let issued_at = call.arrival_time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let request = CommandRequest {
            id: id.to_string(),
            action: action.to_string(),
            value,
            ttl_ms: None,
            issued_at_ms: Some(issued_at.as_millis() as u64),
            // P2: a gateway that has lost its disk derives the ID of an old attempt again, so only a random one is new.
            is_new_id: value.is_some(),
        };
        self.gateway.submit_command(self.aircraft, &request, &create_operator(call), SlotPolicy::Reject).await?;
        Ok(Progress::Submitted { id, text_suffix: String::new() })
    }

    /// Returns why the execution of `command` does not answer `call`, which then must not get `ACCEPTED`.
    async fn explain_stale_execution(&self, call: &Call, command: &Command) -> Result<Option<String>, ApiError> {
        let Some(executed_frame) = command.executed_frame.filter(|_| command.state == CommandState::Executed) else {
            return self.find_later_inverse(command).await;
        };
        if let Some(sender) = command.operator.as_ref().filter(|&name| *name != create_operator(call).name) {
            return Ok(Some(format!("executed for {sender}")));
        }
        let frame = self.gateway.get_aircraft_detail(self.aircraft)?.summary.frame;
        let frame = frame.ok_or_else(|| ApiError::Unavailable("no report from the aircraft".into()))?;
        if frame.abs_diff(executed_frame) > MAX_RETRY_AGE_FRAMES {
            return Ok(Some("executed over 60 s ago".into()));
        }
        self.find_later_inverse(command).await
    }

    /// Describes a command, from any client, that has undone `command` or may undo it.
    async fn find_later_inverse(&self, command: &Command) -> Result<Option<String>, ApiError> {
        let may_have_effect = |command: &Command| command.state == CommandState::Executed || !command.state.is_final();
        let inverse_action = match command.action {
            CommandAction::CutFuelValve if may_have_effect(command) => CommandAction::RestartEngine,
            CommandAction::RestartEngine if may_have_effect(command) => CommandAction::CutFuelValve,
            _ => return Ok(None),
        };
        let query = HistoryQuery { aircraft: Some(self.aircraft), action: Some(inverse_action), ..Default::default() };
        let is_later = |other: &Command| match other.executed_frame.zip(command.executed_frame) {
            Some((other_frame, frame)) if other_frame != frame => other_frame > frame,
            _ => other.position >= command.position,
        };
        let inverses = self.gateway.search_history(query).await?.commands;
        let inverse = inverses.into_iter().filter(may_have_effect).find(is_later);
        Ok(inverse.map(|inverse| format!("preceded {inverse_action} {}", inverse.id)))
    }

    /// The request names the attempt that it arms, so a duplicate of it never arms a further one.
    async fn rearm_action(&self, action_index: usize, number: u32) -> Result<Progress, ApiError> {
        let attempt = self.attempts.find_attempt(&self.gateway, action_index).await?;
        let next_number = attempt.number + u32::from(attempt.command.is_some());
        if number != next_number {
            return Err(ApiError::Invalid(format!("attempt number is {number}; expected {next_number}")));
        }
        if attempt.command.is_some_and(|command| !command.has_outcome()) {
            return Err(ApiError::Overloaded(format!("{} is still in flight", attempt.id)));
        }
        self.attempts.store_attempt_number(&self.gateway, action_index, number).await?;
        let text = format!("{} attempt {number} is armed", CommandAction::NON_REPEATABLE[action_index]);
        Ok(Progress::Finished(Reply::new(MavResult::MAV_RESULT_ACCEPTED, text)))
    }
}

fn create_operator(Call { caller, .. }: &Call) -> Operator {
    let name = format!("mavlink:{}/{}@{}", caller.system_id, caller.component_id, caller.address.ip());
    Operator { name, rights: Rights::Hazardous }
}
