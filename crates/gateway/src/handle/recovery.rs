//! The reads that wait until a journal that may be stale has caught up from the aircraft.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Gateway;
use crate::api::ApiError;
use crate::inbox::{Operation, RECOVERY_TIMEOUT, Recovery, Reply};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Gateway {
    /// Returns the leader's answer for `aircraft`, or for all. It holds for the reads that start afterwards.
    pub(crate) async fn get_recovery(&self, aircraft: Option<u32>) -> Result<Recovery, ApiError> {
        // A leader that resumes after a pause must first learn of a later epoch.
        if self.0.group.is_leader() && !self.0.group.has_lease() {
            self.0.group.wait_until_current().await?;
        }
        match self.0.group.call_leader(Operation::GetRecovery { aircraft }).await? {
            Reply::Recovery(recovery) => Ok(recovery),
            _ => unreachable!("GetRecovery is answered with Reply::Recovery"),
        }
    }

    /// Returns the first answer without a `pending_aircraft`, or fails after [`RECOVERY_TIMEOUT`].
    pub(super) async fn wait_for_recovery(&self, aircraft: Option<u32>) -> Result<Recovery, ApiError> {
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        loop {
            let recovery = self.get_recovery(aircraft).await?;
            match recovery.pending_aircraft {
                None => return Ok(recovery),
                Some(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                Some(aircraft) => {
                    return Err(ApiError::Unavailable(format!(
                        "the gateway is still fetching the commands of aircraft {aircraft}; retry later"
                    )));
                }
            }
        }
    }
}
