//! Limits the requests for one actuator, so that a flood for one delays no command for another
//! (journal/command-slots.md).

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::acquire_lock;
use crate::api::ApiError;

/// Ten times the rate at which an aircraft executes setpoints.
const REQUEST_LIMIT: RateLimit = RateLimit { interval: Duration::from_millis(2), burst: 1000 };
/// Half the rate at which slots become free, so a burst waits and a lasting overload is reported.
const WAIT_LIMIT: RateLimit = RateLimit { interval: Duration::from_millis(40), burst: 192 };
const SLOT_TIMEOUT: Duration = Duration::from_secs(5);
const SLOT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// What happens to a submission while its aircraft's queue is full.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SlotPolicy {
    Wait,
    /// For a caller that submits one command at a time, where a wait would delay a later fuel cut.
    Reject,
}

struct RateLimit {
    interval: Duration,
    burst: u32,
}

impl RateLimit {
    /// `admitted_until` is when the requests admitted so far would have ended at one each `interval`.
    fn try_admit(&self, admitted_until: &Mutex<Option<Instant>>) -> bool {
        let (now, mut admitted_until) = (Instant::now(), acquire_lock(admitted_until));
        let start = admitted_until.map_or(now, |until| until.max(now));
        let is_admitted = start < now + self.interval * self.burst;
        if is_admitted {
            *admitted_until = Some(start + self.interval);
        }
        is_admitted
    }
}

#[derive(Default)]
pub struct Admission {
    requests_admitted_until: Mutex<Option<Instant>>,
    waits_admitted_until: Mutex<Option<Instant>>,
    /// Tokio's mutex is fair, so the waiting requests ask for a slot one at a time, in their order of arrival.
    waiters: tokio::sync::Mutex<()>,
}

impl Admission {
    pub fn admit_request(&self) -> Result<(), ApiError> {
        if !REQUEST_LIMIT.try_admit(&self.requests_admitted_until) {
            let RateLimit { interval, burst } = REQUEST_LIMIT;
            return Err(ApiError::Overloaded(format!(
                "requests of this kind for one aircraft are limited to one each {interval:?}, in bursts of {burst}"
            )));
        }
        Ok(())
    }

    /// Calls `send_request`, and repeats it while the aircraft has no slot, which it reports as `Overloaded`.
    pub async fn run_request<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        slot_policy: SlotPolicy,
        send_request: impl Fn() -> F,
    ) -> Result<T, ApiError> {
        self.admit_request()?;
        let mut result = send_request().await;
        let has_no_slot = |result: &Result<T, ApiError>| matches!(result, Err(ApiError::Overloaded(_)));
        if has_no_slot(&result) && slot_policy == SlotPolicy::Wait && WAIT_LIMIT.try_admit(&self.waits_admitted_until) {
            // The timeout must not interrupt `send_request`, since 429 promises that nothing was stored.
            let deadline = Instant::now() + SLOT_TIMEOUT;
            let Ok(_guard) = timeout(SLOT_TIMEOUT, self.waiters.lock()).await else { return result };
            while has_no_slot(&result) && Instant::now() < deadline {
                sleep(SLOT_POLL_INTERVAL).await;
                result = send_request().await;
            }
        }
        result
    }
}
