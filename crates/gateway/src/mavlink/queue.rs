//! Starts one aircraft's requests in the order of their arrival, except that none holds up a fuel cut for long.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::addressing::check_single_receiver;
use super::backlog::Backlog;
use super::call_store::PendingVerdict;
use super::calls::{CallReference, Frame, Role, Verdict};
use super::commands::{Call, Commander, Progress};
use super::request::{Denial, Request, SIGNATURE_REQUIRED};
use super::socket::read_common_time;
use super::transactions::{Caller, Reply};
use crate::api::ApiError;
use crate::operators::Authenticator;

/// After this time in the queue, a fuel cut ends the requests before it, without an acknowledgement.
const MAX_FUEL_CUT_WAIT: Duration = Duration::from_millis(500);

pub struct Job {
    pub caller: Caller,
    pub frame: Frame,
    pub request: Result<Request, Denial>,
    pub read_time: Instant,
    pub verdict: PendingVerdict,
    pub progress: oneshot::Sender<Progress>,
}

pub struct Queue {
    commander: Commander,
    /// `None` with signing.
    authenticator: Option<Arc<Authenticator>>,
    /// Whether a message for this aircraft is valid for another one too.
    is_ambiguous: bool,
    backlog: Backlog,
    /// The latest call that could not be started, and when. Its frames from before then would only wait as long again.
    last_failure: Option<(u64, SystemTime)>,
}

impl Queue {
    pub fn new(commander: Commander, authenticator: Option<Arc<Authenticator>>, is_ambiguous: bool) -> Self {
        Self { commander, authenticator, is_ambiguous, backlog: Backlog::default(), last_failure: None }
    }

    pub async fn start_jobs(mut self, mut receiver: UnboundedReceiver<Job>) -> Option<()> {
        let mut waiting = VecDeque::new();
        loop {
            let mut job = match waiting.pop_front() {
                Some(job) => job,
                None => receiver.recv().await?,
            };
            // A submission that is dropped here is either never stored, or stored before the fuel cut.
            let progress = tokio::select! {
                biased;
                Some(()) = wait_for_overdue_cut(&mut receiver, &mut waiting), if !job.request.is_ok_and(Request::concerns_fuel_cut) => {
                    Err(ApiError::Unavailable("it was holding up a fuel cut".into()))
                }
                result = self.start_job(&mut job) => result,
            };
            let _ = job.progress.send(progress.unwrap_or_else(|error| Progress::Finished(error.into())));
        }
    }

    async fn start_job(&mut self, job: &mut Job) -> Result<Progress, ApiError> {
        let (reference, request) = match ((&mut job.verdict).await.unwrap_or(Ok(Verdict::Ignore)), job.request) {
            (Ok(Verdict::Ignore), _) => return Ok(Progress::Ignored),
            (Ok(Verdict::Replay(timestamp)), _) => return Ok(Progress::Replayed(timestamp)),
            (Ok(Verdict::Handle(reference)), Ok(request)) => (reference, request),
            // Another replica may answer a copy of the frame.
            (Err(error), request) if request.is_ok() || self.commander.gateway.get_group().is_replicated() => {
                return Err(error);
            }
            (_, request) => {
                return Ok(Progress::Finished(request.expect_err("valid requests are handled above").into()));
            }
        };
        if self.last_failure.is_some_and(|(id, time)| id == reference.id && job.frame.arrival_time < time) {
            return Ok(Progress::Ignored);
        }
        let result = self.start_call(job, reference, request).await;
        if let Err(ApiError::Unavailable(_)) = result {
            self.last_failure = Some((reference.id, read_common_time()));
        }
        result
    }

    async fn start_call(
        &mut self,
        job: &Job,
        reference: CallReference,
        request: Request,
    ) -> Result<Progress, ApiError> {
        if let Some(authenticator) = &self.authenticator {
            authenticator.wait_until_current(&self.commander.gateway, job.read_time).await?;
            if authenticator.requires_token() {
                return Ok(Progress::Finished(SIGNATURE_REQUIRED.into()));
            }
        }
        let call = Call { caller: job.caller, frame: job.frame, reference };
        // An earlier frame of the call may have been submitted, and then a rejection would be wrong.
        let withhold_rejection = |error: ApiError| match reference.role {
            Role::Pending => ApiError::Unavailable(error.to_string()),
            _ => error,
        };
        self.admit_request(&call, request).await.map_err(withhold_rejection)?;
        self.commander.start_request(&call, request).await.map_err(|error| match error {
            ApiError::Overloaded(_) => withhold_rejection(error),
            error => error,
        })
    }

    async fn admit_request(&mut self, call: &Call, request: Request) -> Result<(), ApiError> {
        let is_setpoint = matches!(request, Request::Setpoint { .. });
        if is_setpoint && !self.backlog.try_admit_setpoint(call.frame.arrival_time, read_common_time()) {
            return Err(ApiError::Overloaded("setpoints arrive faster than they are stored".into()));
        }
        if self.is_ambiguous {
            check_single_receiver(&self.commander.gateway, self.commander.aircraft, call, request).await?;
        }
        Ok(())
    }
}

/// Moves jobs to `waiting` until one of them is a fuel cut, and returns when that has waited for too long.
async fn wait_for_overdue_cut(receiver: &mut UnboundedReceiver<Job>, waiting: &mut VecDeque<Job>) -> Option<()> {
    let get_deadline =
        |job: &Job| job.request.is_ok_and(Request::is_fuel_cut).then(|| job.read_time + MAX_FUEL_CUT_WAIT);
    let mut deadline = waiting.iter().find_map(get_deadline);
    while deadline.is_none() {
        let job = receiver.recv().await?;
        deadline = get_deadline(&job);
        waiting.push_back(job);
    }
    // A timer that is already due can still be pending at its first poll.
    if let Some(deadline) = deadline.filter(|&deadline| deadline > Instant::now()) {
        sleep_until(deadline).await;
    }
    Some(())
}

impl From<Denial> for Reply {
    fn from(Denial(result, reason): Denial) -> Self {
        Self::new(result, reason)
    }
}
