//! Runs the MAVLink interpreter, so that its decision and the acceptance of the command are one step.

use gerrow_api::ApiError;
use gerrow_mavlink::{CommandJournal, CommandSummary, Decision, HistoryState, LeaderRequest, format_tickets_key};
use gerrow_record::{Argument, CommandAction, CommandId};
use gerrow_uplink::{DEFAULT_TTL_MS, Uplink};

use super::admission::{Attempt, HoldCause};
use super::commit::Committer;
use super::requests::Progress;
use super::{Context, Leader, Requester, UplinkNode};
use crate::journal::{Journal, StoredValue};
use crate::operation::{Interface, Reply, SlotPolicy, SubmitRequest};

/// The journal as one request sees it.
struct RequestJournal<'a, R> {
    journal: &'a dyn Journal,
    committer: &'a mut Committer<R>,
    aircraft: u32,
    uplink: &'a Uplink,
    may_hold: bool,
}

impl<R> CommandJournal for RequestJournal<'_, R> {
    fn list_commands(&self, aircraft: u32, action: CommandAction, limit: u32) -> Result<Vec<CommandSummary>, ApiError> {
        Ok(self.journal.list_commands(aircraft, action, limit)?.iter().map(CommandSummary::from).collect())
    }

    fn find_command(&self, id: &CommandId) -> Result<Option<CommandSummary>, ApiError> {
        Ok(self.journal.find_command(id, Some(self.aircraft))?.as_ref().map(CommandSummary::from))
    }

    fn get_history_state(&self, action: CommandAction) -> HistoryState {
        let gap = self.uplink.iter_gaps().find(|gap| gap.actuator == action.get_actuator());
        if gap.is_none() && !self.committer.has_fetched_commands(self.aircraft) {
            HistoryState::Complete
        } else if self.may_hold && gap.is_none_or(|gap| gap.is_progressing) {
            HistoryState::Fetching
        } else {
            HistoryState::Incomplete
        }
    }

    fn find_setting(&self, action: CommandAction) -> Option<Argument> {
        Some(self.uplink.find_settings()?.words.get_value(action.get_setpoint_index()?))
    }

    fn find_value(&self, key: &str) -> Result<Option<String>, ApiError> {
        self.committer.find_value(key).map_or_else(|| self.journal.find_value(key), |json| Ok(Some(json.to_owned())))
    }

    fn put_value(&mut self, key: String, json: String) {
        self.committer.put_value(StoredValue { key, json });
    }
}

impl<R: Requester> Leader<R> {
    pub(super) fn interpret_request(
        &mut self,
        context: &mut Context<impl UplinkNode>,
        request: &LeaderRequest,
        attempt: Attempt,
    ) -> Result<Progress, ApiError> {
        let (aircraft, now) = (request.get_aircraft(), context.now);
        let uplink = context.get_uplink(self.find_index(aircraft)?);
        // The interpreter may store a value.
        self.check_journal()?;
        let may_hold = attempt.may_hold(now.monotonic_ns);
        let mut journal =
            RequestJournal { journal: context.journal, committer: &mut self.committer, aircraft, uplink, may_hold };
        let submission = match self.interpreter.handle_request(&mut journal, request, now.monotonic_ns)? {
            Decision::Respond(response) => {
                // A leader that has been replaced commits nothing, so it publishes no ticket that its successor lacks.
                let key = format_tickets_key(aircraft);
                return Ok(match response.has_tickets() && self.committer.find_value(&key).is_some() {
                    true => Progress::Publishing(key, response),
                    false => Progress::Done(Box::new(Reply::Mavlink(response))),
                });
            }
            Decision::Hold => return Ok(Progress::Held(HoldCause::Recovery)),
            Decision::Submit { spec, table, operator, received_at_ms, issued_at_ms } => SubmitRequest {
                aircraft,
                spec,
                table,
                ttl_ms: DEFAULT_TTL_MS - (issued_at_ms - received_at_ms) as u32,
                issued_at_ms: Some(issued_at_ms),
                received_at_ms,
                operator,
                slot_policy: SlotPolicy::Reject,
                interface: Interface::Mavlink,
                batch_order: Default::default(),
                successors: None,
                generated_under: None,
            },
        };
        if attempt.hold_cause.is_none() {
            self.admission.admit_request(submission.get_target(), now.monotonic_ns)?;
        }
        match self.submit_command(context, &submission, attempt)? {
            Progress::Done(_) => Err(ApiError::Unavailable(format!("the journal has just got {}", submission.spec.id))),
            progress => Ok(progress),
        }
    }
}
