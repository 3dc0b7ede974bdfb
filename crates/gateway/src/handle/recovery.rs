//! The reads that wait until a journal that may be stale has caught up from the aircraft.

use std::time::Duration;

use gerrow_api::ApiError;
use gerrow_gateway_core::leader::RECOVERY_TIMEOUT_NS;
use gerrow_gateway_core::operation::{Operation, RecoveryStatus, Reply};
use gerrow_uplink::JournalId;
use tokio::time::{Instant, sleep};

use super::{Gateway, acquire_lock};

pub const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Gateway {
    /// Returns the leader's journal ID, which this replica's journal may not have yet.
    pub(crate) async fn get_journal_id(&self) -> Result<JournalId, ApiError> {
        let term = self.0.group.wait_for_leader().await?.term;
        if let Some((_, journal_id)) = acquire_lock(&self.0.journal_id).filter(|known| known.0 == term) {
            return Ok(journal_id);
        }
        let journal_id = self.get_recovery(Some(self.0.base_aircraft.start)).await?.journal_id;
        *acquire_lock(&self.0.journal_id) = Some((term, journal_id));
        Ok(journal_id)
    }

    /// Performs an `operation` that only reads the leader's memory, so that no commit confirms its reply.
    pub(crate) async fn query_leader(&self, operation: Operation) -> Result<Reply, ApiError> {
        // A leader that resumes after a pause must first learn of a later epoch.
        if self.0.group.is_leader() && !self.0.group.has_lease() {
            self.0.group.wait_until_current().await?;
        }
        self.0.group.call_leader(operation).await
    }

    /// Returns the leader's answer for `aircraft`, or for all. It holds for the reads that start afterwards.
    pub(crate) async fn get_recovery(&self, aircraft: Option<u32>) -> Result<RecoveryStatus, ApiError> {
        let Reply::Recovery(mut recovery) = self.query_leader(Operation::GetRecovery { aircraft }).await? else {
            unreachable!("GetRecovery is answered with Reply::Recovery")
        };
        let mut incomplete_aircraft = self.list_unrecovered_aircraft();
        incomplete_aircraft.retain(|&number| aircraft.is_none_or(|selected| selected == number));
        incomplete_aircraft.extend(recovery.incomplete_aircraft);
        recovery.incomplete_aircraft = incomplete_aircraft.into_iter().collect();
        Ok(recovery)
    }

    /// Fails if `aircraft` is assigned to this gateway, and the journal may lack one of its commands. Returns the term
    /// for which that holds.
    pub(crate) async fn check_complete_history(&self, aircraft: u32) -> Result<u64, ApiError> {
        let term = self.0.group.wait_for_leader().await?.term;
        if self.find_assigned_gateway(&self.get_roster(), aircraft) == Some(self.0.group.membership.gateway_index)
            && (self.list_refusals().contains_key(&aircraft)
                || !self.get_recovery(Some(aircraft)).await?.incomplete_aircraft.is_empty())
        {
            return Err(ApiError::Unavailable(format!(
                "the source's journal may lack commands of aircraft {aircraft}; see the gaps in its status"
            )));
        }
        Ok(term)
    }

    /// Returns the first answer without a `pending_aircraft`, or fails after [`RECOVERY_TIMEOUT_NS`].
    pub(super) async fn wait_for_recovery(&self, aircraft: Option<u32>) -> Result<RecoveryStatus, ApiError> {
        let deadline = Instant::now() + Duration::from_nanos(RECOVERY_TIMEOUT_NS as u64);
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
