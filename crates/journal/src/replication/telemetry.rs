//! What a replica knows about the completeness of its telemetry, and its requests for another's.

use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::connection::Connection;
use super::transport::Purpose;
use super::{Group, ReplicaHealth};
use crate::telemetry::{Row, find_next_second, read_aircraft_rows, read_fleet_rows};

const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

/// It is kept in memory, since a disk may be stale or empty after a start.
pub struct TelemetryCoverage {
    /// This replica has every peer's rows of the earlier seconds.
    pub compared_end_second: AtomicU64,
    /// It has stored its own row of each second from this one on.
    pub stored_start_second: AtomicU64,
    /// Whether it has the rows of the peers that it hears. Until then it is `catching_up`, so that no operator replaces
    /// the replica with the only copy.
    pub is_copied: AtomicBool,
}

impl TelemetryCoverage {
    pub(super) fn new(replica_count: usize) -> Self {
        Self {
            compared_end_second: 0.into(),
            stored_start_second: u64::MAX.into(),
            is_copied: (replica_count == 1).into(),
        }
    }

    /// Call it before the rows are read.
    pub fn get_uncertain_seconds(&self) -> UncertainSeconds {
        UncertainSeconds(self.compared_end_second.load(Relaxed)..self.stored_start_second.load(Relaxed))
    }
}

/// The seconds for which the absence of a row does not show that the gateway had no data.
#[derive(Serialize, Deserialize)]
pub struct UncertainSeconds(pub Range<u64>);

impl UncertainSeconds {
    /// A second is certain if one replica has compared it with all others, or two, a majority, have stored it.
    pub fn combine_with_peer(self, peer: Self) -> Self {
        Self(self.0.start.max(peer.0.start)..self.0.end.max(peer.0.end))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub enum TelemetryRequest {
    Aircraft { aircraft: u32, times_ms: RangeInclusive<u64> },
    Fleet { seconds: Vec<u64> },
}

#[derive(Serialize, Deserialize)]
pub struct TelemetryReply {
    pub rows: Vec<Row>,
    pub uncertain_seconds: UncertainSeconds,
    /// The peer has no row after the requested seconds and before this one, so a copy skips that interval.
    pub next_second: u64,
}

pub(super) async fn serve_request(
    mut connection: Connection,
    directory: PathBuf,
    coverage: &TelemetryCoverage,
    request: TelemetryRequest,
) -> Result<()> {
    let uncertain_seconds = coverage.get_uncertain_seconds();
    let reply = tokio::task::spawn_blocking(move || {
        let (rows, next_second) = match request {
            TelemetryRequest::Aircraft { aircraft, times_ms } => {
                (read_aircraft_rows(&directory, aircraft, &times_ms)?, 0)
            }
            TelemetryRequest::Fleet { seconds } => {
                let end_second = seconds.last().map_or(0, |second| second + 1);
                (read_fleet_rows(&directory, &seconds)?, find_next_second(&directory, end_second)?)
            }
        };
        anyhow::Ok(TelemetryReply { rows, uncertain_seconds, next_second })
    });
    connection.write_frame(&reply.await??).await?;
    connection.flush_frames().await
}

impl Group {
    /// Returns the indexes of the other replicas, each with whether it is heard.
    pub fn list_peers(&self) -> Vec<(usize, bool)> {
        let view = self.view.borrow();
        self.membership.iter_peers().map(|index| (index, view.health[index] != ReplicaHealth::Unreachable)).collect()
    }

    pub fn get_telemetry_coverage(&self) -> &TelemetryCoverage {
        &self.transport.telemetry_coverage
    }

    pub async fn fetch_telemetry(&self, peer_index: usize, request: TelemetryRequest) -> Result<TelemetryReply> {
        let mut connection = Connection::connect_to_peer(&self.membership, peer_index).await?;
        connection.write_frame(&Purpose::Telemetry(request)).await?;
        connection.flush_frames().await?;
        connection.read_frame(REPLY_TIMEOUT).await
    }
}
