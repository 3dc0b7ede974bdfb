//! Turns one aircraft's requests into the gateway's commands, and their outcomes into replies.

use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use gerrow_protocol::uplink::DEFAULT_TTL_MS;
use gerrow_record::{CommandAction, CommandId, CommandState};
use mavlink::dialects::common::MavResult;

use super::attempts::AttemptStore;
use super::calls::{CallReference, Frame, RETENTION, Role, is_within};
use super::request::Request;
use super::socket::read_common_time;
use super::transactions::{Caller, Reply};
use crate::api::{ApiError, Command, CommandRequest, HistoryQuery};
use crate::handle::{MAX_PAGE_ROWS, SlotPolicy};
use crate::inbox::Target;
use crate::operators::{Operator, Rights};
use crate::{Gateway, get_state_name};

/// The time to live, and time for the proof of an expiry to arrive.
const OUTCOME_TIMEOUT: Duration = Duration::from_millis(DEFAULT_TTL_MS as u64 + 5_000);
/// For 60 s after its execution, the repeat of an action counts as a retransmission whose acknowledgement was lost.
const MAX_RETRY_AGE_FRAMES: u64 = 3_000;

/// A frame that the journal has stored, and the call to which it belongs.
pub struct Call {
    pub caller: Caller,
    pub frame: Frame,
    pub reference: CallReference,
}

/// How far a request has come.
pub enum Progress {
    /// It gets no reply.
    Ignored,
    /// Its signature timestamp does not exceed this one.
    Replayed(u64),
    Finished(Reply),
    /// `text_suffix` follows the outcome in the reply.
    Submitted {
        id: CommandId,
        text_suffix: String,
    },
    /// The reason with which it is denied if `id`, which another client has submitted, executes.
    Foreign {
        id: CommandId,
        text_suffix: String,
        denial: String,
    },
}

impl Progress {
    pub async fn wait_for_reply(self, gateway: &Gateway) -> Option<Reply> {
        let (id, text_suffix, denial) = match self {
            Self::Ignored | Self::Replayed(_) => return None,
            Self::Finished(reply) => return Some(reply),
            Self::Submitted { id, text_suffix } => (id, text_suffix, None),
            Self::Foreign { id, text_suffix, denial } => (id, text_suffix, Some(denial)),
        };
        let (state, reason) = match gateway.wait_for_outcome(&id, OUTCOME_TIMEOUT).await {
            Ok(command) if command.has_outcome() => (command.state, command.reason),
            result => (CommandState::Unknown, result.err().map(|error| error.to_string())),
        };
        if let Some(denial) = denial.filter(|_| state == CommandState::Executed) {
            return Some(Reply::new(MavResult::MAV_RESULT_DENIED, denial));
        }
        let result = match state {
            CommandState::Executed => Some(MavResult::MAV_RESULT_ACCEPTED),
            state => state.is_final().then_some(MavResult::MAV_RESULT_FAILED),
        };
        let reason = reason.map(|reason| format!(": {reason}")).unwrap_or_default();
        Some(Reply { result, text: format!("{id} {}{reason}{text_suffix}", get_state_name(state)) })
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
    pub async fn start_request(&self, call: &Call, request: Request) -> Result<Progress, ApiError> {
        match request {
            Request::Setpoint { action, value } => self.start_setpoint(call, action, value).await,
            Request::NonRepeatable { action_index } => self.start_action(call, action_index).await,
            Request::Rearm { action_index, attempt_number } => {
                self.rearm_action(call, action_index, attempt_number).await
            }
        }
    }

    /// Every frame of the call names one command, with the issue time of the first.
    async fn start_setpoint(&self, call: &Call, action: CommandAction, value: f32) -> Result<Progress, ApiError> {
        let CallReference { id: call_id, role, starts_with_retransmission, .. } = call.reference;
        let id: CommandId = format!("mavlink-{}-{action}-{call_id:016x}", self.aircraft).parse()?;
        let mut stored = None;
        if role != Role::Original || call.frame.confirmation > 0 {
            let target = Target { aircraft: self.aircraft, actuator: action.get_actuator() };
            stored = match self.gateway.find_row(&id, Some(target)).await {
                Err(ApiError::NotFound(_)) => None,
                result => Some(result?),
            };
        }
        let is_superseded = match &stored {
            _ if role == Role::Untraceable => true,
            // It may repeat an equal call whose first frame was lost, and for that the old result would be wrong.
            Some(command) => role != Role::Original && self.find_later_command(command, action).await?.is_some(),
            None => {
                (call.frame.confirmation > 0 || starts_with_retransmission)
                    && self.has_recovered_setpoint(call, action, value).await?
            }
        };
        // The first frame is still waiting for its result.
        if is_superseded && role == Role::Pending && stored.as_ref().is_some_and(|command| !command.has_outcome()) {
            return Ok(Progress::Ignored);
        }
        if is_superseded {
            return Ok(reject_retransmission("it was rejected, or a later command superseded it"));
        }
        if stored.is_none() {
            self.submit_command(call, &id, action, Some(value)).await?;
        }
        Ok(Progress::Submitted { id, text_suffix: String::new() })
    }

    /// Returns whether the sender has recently set `value`, in a call that the log lacks: one that was lost with the
    /// journal, was evicted, or precedes an upgrade from a release without the log. All frames of a call get one result.
    async fn has_recovered_setpoint(&self, call: &Call, action: CommandAction, value: f32) -> Result<bool, ApiError> {
        let (aircraft, limit) = (Some(self.aircraft), Some(MAX_PAGE_ROWS));
        let query = HistoryQuery { aircraft, action: Some(action), limit, ..Default::default() };
        let name_prefix = format!("mavlink:{}@", call.caller.format_sender());
        let is_original = |command: &Command| {
            (command.is_fetched || call.reference.starts_with_retransmission)
                && command.value == Some(value)
                && command.operator.as_ref().is_some_and(|name| name.starts_with(&name_prefix))
                && is_within(get_acceptance_time(command), call.reference.issue_time, RETENTION)
        };
        Ok(self.gateway.search_history(query).await?.commands.iter().any(is_original))
    }

    async fn start_action(&self, call: &Call, action_index: usize) -> Result<Progress, ApiError> {
        let attempt = self.attempts.find_attempt(&self.gateway, action_index).await?;
        // A time in the future shows that the clock has stepped back, and must not block the action.
        match attempt.rearm_time.filter(|&time| time <= read_common_time()) {
            // The client has had its result from another frame, and would take a second for that of the new attempt.
            Some(time) if call.frame.arrival_time < time => return Ok(Progress::Ignored),
            Some(time) if call.reference.issue_time < time || call.reference.role == Role::Untraceable => {
                return Ok(reject_retransmission("it may repeat a request from before the re-arm"));
            }
            _ => {}
        }
        let (id, action, is_retry) =
            (attempt.id, CommandAction::NON_REPEATABLE[action_index], attempt.command.is_some());
        let issue_time = call.reference.issue_time;
        let precedes_repeated_cut =
            attempt.repeated_cut_time.is_some_and(|time| issue_time < time && time <= read_common_time());
        // Another client's submission may come first, so the result of this one is checked too.
        let command = match attempt.command {
            Some(command) => command,
            None if call.reference.role == Role::Untraceable => {
                return Ok(reject_retransmission("it may repeat a rejected request"));
            }
            None if action == CommandAction::RestartEngine
                && (precedes_repeated_cut || self.has_fuel_cut_overtaken(call).await?) =>
            {
                return Ok(reject_retransmission("a later fuel cut superseded it"));
            }
            None => self.submit_command(call, &id, action, None).await?,
        };
        if is_retry && action == CommandAction::CutFuelValve && may_have_effect(&command) {
            self.attempts.store_repeated_cut(&self.gateway, call.frame.arrival_time).await?;
        }
        let advice =
            format!("to re-arm: MAV_CMD_USER_2 {} {}", action_index + 1, attempt.next_number.max(attempt.number + 1));
        let format_denial = |cause: String| format!("not repeated: {id} {cause}; {advice}");
        if is_retry && let Some(cause) = self.explain_stale_execution(&command).await? {
            return Err(ApiError::Invalid(format_denial(cause)));
        }
        let text_suffix = if is_retry { format!("; retry; {advice}") } else { String::new() };
        if is_own_command(call, &command) {
            return Ok(Progress::Submitted { id, text_suffix });
        }
        let denial =
            format_denial(format!("executed for {}", command.operator.as_deref().unwrap_or("an unknown client")));
        Ok(Progress::Foreign { id, text_suffix, denial })
    }

    /// Returns whether `call` is a retransmission, and a fuel cut has been accepted since its first frame.
    async fn has_fuel_cut_overtaken(&self, call: &Call) -> Result<bool, ApiError> {
        if call.reference.issue_time == call.frame.arrival_time {
            return Ok(false);
        }
        let (aircraft, action) = (Some(self.aircraft), Some(CommandAction::CutFuelValve));
        let page = self.gateway.search_history(HistoryQuery { aircraft, action, ..Default::default() }).await?;
        let interval = call.reference.issue_time..=read_common_time();
        Ok(page.commands.iter().any(|cut| may_have_effect(cut) && interval.contains(&get_acceptance_time(cut))))
    }

    async fn submit_command(
        &self,
        call: &Call,
        id: &CommandId,
        action: CommandAction,
        value: Option<f32>,
    ) -> Result<Command, ApiError> {
        let issue_time = if value.is_some() { call.reference.issue_time } else { call.frame.arrival_time };
        let issued_at = issue_time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let request = CommandRequest {
            id: id.to_string(),
            action: action.to_string(),
            value,
            ttl_ms: None,
            issued_at_ms: Some(issued_at.as_millis() as u64),
            // P2: a gateway that has lost its disk derives the ID of an old attempt again, so only a random one is new.
            is_new_id: value.is_some() && call.reference.role == Role::Original,
        };
        self.gateway
            .submit_command(
                self.aircraft,
                &request,
                &create_operator(call.caller, get_call_address(call)),
                SlotPolicy::Reject,
            )
            .await
    }

    /// Returns why the execution of `command` does not answer a repeat, which then must not get `ACCEPTED`.
    async fn explain_stale_execution(&self, command: &Command) -> Result<Option<String>, ApiError> {
        let Some(executed_frame) =
            command.executed_frame.or(command.bound_frame).filter(|_| command.state == CommandState::Executed)
        else {
            return self.find_later_inverse(command).await;
        };
        let frame = self.gateway.get_aircraft_detail(self.aircraft)?.summary.frame;
        let frame = frame.ok_or_else(|| ApiError::Unavailable("no report from the aircraft".into()))?;
        if frame.abs_diff(executed_frame) > MAX_RETRY_AGE_FRAMES {
            return Ok(Some("executed over 60 s ago".into()));
        }
        self.find_later_inverse(command).await
    }

    /// Describes a command, from any client, that has undone `command` or may undo it.
    async fn find_later_inverse(&self, command: &Command) -> Result<Option<String>, ApiError> {
        let inverse_action = match command.action {
            CommandAction::CutFuelValve => CommandAction::RestartEngine,
            CommandAction::RestartEngine => CommandAction::CutFuelValve,
            _ => return Ok(None),
        };
        let inverse = self.find_later_command(command, inverse_action).await?;
        Ok(inverse.map(|inverse| format!("preceded {inverse_action} {}", inverse.id)))
    }

    /// Returns a command with `action` that takes effect after `command`, or may do so.
    async fn find_later_command(&self, command: &Command, action: CommandAction) -> Result<Option<Command>, ApiError> {
        if !may_have_effect(command) {
            return Ok(None);
        }
        let query = HistoryQuery { aircraft: Some(self.aircraft), action: Some(action), ..Default::default() };
        let is_other = |other: &Command| other.id != command.id && other.restores.as_ref() != Some(&command.id);
        let get_acceptance_time_us = |command: &Command| command.stages.first().map(|stage| stage.time_unix_us);
        let is_later = |other: &Command| match other.executed_frame.zip(command.executed_frame) {
            Some((other_frame, frame)) if other_frame != frame => other_frame > frame,
            // Either may have lost its position in a fetch.
            _ if other.restores.is_none() && other.position.is_some() != command.position.is_some() => {
                get_acceptance_time_us(other) >= get_acceptance_time_us(command)
            }
            _ => other.position >= command.position,
        };
        let latest = self.gateway.search_history(query).await?.commands;
        let last_execution = self.gateway.find_last_execution(self.aircraft, action).await?;
        Ok(latest.into_iter().chain(last_execution).filter(may_have_effect).filter(is_other).find(is_later))
    }

    /// The request names the attempt that it arms, so a duplicate of it never arms a further one.
    async fn rearm_action(&self, call: &Call, action_index: usize, number: u32) -> Result<Progress, ApiError> {
        let attempt = self.attempts.find_attempt(&self.gateway, action_index).await?;
        let next_number = attempt.next_number;
        if number != next_number {
            return Err(ApiError::Invalid(format!("attempt number is {number}; expected {next_number}")));
        }
        if attempt.command.is_some_and(|command| !command.has_outcome()) {
            return Err(ApiError::Overloaded(format!("{} is still in flight", attempt.id)));
        }
        self.attempts.store_rearm(&self.gateway, action_index, number, call.frame.arrival_time).await?;
        let text = format!("{} attempt {number} is armed", CommandAction::NON_REPEATABLE[action_index]);
        Ok(Progress::Finished(Reply::new(MavResult::MAV_RESULT_ACCEPTED, text)))
    }
}

fn may_have_effect(command: &Command) -> bool {
    command.state == CommandState::Executed || !command.state.is_final()
}

fn get_acceptance_time(command: &Command) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_micros(command.stages.first().map_or(0, |stage| stage.time_unix_us))
}

fn reject_retransmission(cause: &str) -> Progress {
    let text = format!("{cause}; send it again with confirmation 0, now or after 5 s");
    Progress::Finished(Reply::new(MavResult::MAV_RESULT_TEMPORARILY_REJECTED, text))
}

/// A client's links to two replicas can have different IP addresses, so the call's first frame names it.
fn get_call_address(call: &Call) -> IpAddr {
    call.reference.first_address.unwrap_or(call.frame.address.ip())
}

fn is_own_command(call: &Call, command: &Command) -> bool {
    let addresses = [get_call_address(call), call.frame.address.ip()];
    addresses.into_iter().any(|address| command.operator == Some(create_operator(call.caller, address).name))
}

fn create_operator(caller: Caller, address: IpAddr) -> Operator {
    let name = format!("mavlink:{}@{address}", caller.format_sender());
    Operator { name, rights: Rights::Hazardous }
}
