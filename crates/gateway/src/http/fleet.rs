//! The statuses of the whole fleet, which are computed and serialized once for all the requests that wait.
//!
//! A request gets only a snapshot that began after its arrival, so sharing makes no reply older. A snapshot of 4,000
//! aircraft takes tens of milliseconds. It runs off the threads that take commands, and is followed by a longer pause.

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{Extension, State};
use axum::http::HeaderMap;
use axum::http::header::{CONTENT_ENCODING, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use gerrow_api::{Aircraft, ApiError, Fleet};
use serde::Serialize;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use super::compression::{accepts_gzip, compress_bytes};
use super::{find_preference, run_blocking};
use crate::Gateway;

/// The pause after a snapshot, as a multiple of its duration. It limits each kind to a quarter of a core.
const PAUSE_FACTOR: u32 = 3;
const MAX_PAUSE: std::time::Duration = std::time::Duration::from_millis(200);

struct Snapshot<T> {
    value: Arc<T>,
    start_time: Instant,
    pause_end_time: Instant,
}

struct SnapshotCache<T>(Arc<Mutex<Option<Snapshot<T>>>>);

impl<T> Default for SnapshotCache<T> {
    fn default() -> Self {
        Self(Arc::default())
    }
}

impl<T: Send + Sync + 'static> SnapshotCache<T> {
    /// `create_value` takes the previous snapshot's.
    async fn get_snapshot(
        &self,
        create_value: impl FnOnce(Option<&T>) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<Arc<T>, ApiError> {
        let arrival_time = Instant::now();
        let mut latest = self.0.clone().lock_owned().await;
        match &*latest {
            Some(snapshot) if snapshot.start_time > arrival_time => return Ok(snapshot.value.clone()),
            Some(snapshot) if snapshot.pause_end_time > Instant::now() => sleep_until(snapshot.pause_end_time).await,
            _ => {}
        }
        // The task keeps the lock if the client goes, so that no two snapshots run at once.
        run_blocking(move || {
            let start_time = Instant::now();
            let value = Arc::new(create_value(latest.as_ref().map(|snapshot| &*snapshot.value))?);
            let pause_end_time = Instant::now() + (start_time.elapsed() * PAUSE_FACTOR).min(MAX_PAUSE);
            *latest = Some(Snapshot { value: value.clone(), start_time, pause_end_time });
            Ok(value)
        })
        .await
    }
}

#[derive(Default)]
pub struct FleetCache {
    plain: SnapshotCache<Bytes>,
    compressed: SnapshotCache<Bytes>,
    changes: SnapshotCache<VersionedFleet>,
}

fn encode_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("the API's types have string keys")
}

/// An aircraft without the fields that change with the time alone.
struct VersionedRow {
    aircraft: Aircraft,
    json: String,
    /// The number of the snapshot in which it last changed.
    version: u64,
}

struct VersionedFleet {
    /// Random, so that another replica's or process's version is not taken for one of these.
    series_id: u64,
    version: u64,
    rows: Vec<Arc<VersionedRow>>,
    data_ages_json: String,
}

impl VersionedFleet {
    fn new(previous: Option<&Self>, fleet: Vec<Aircraft>) -> Self {
        let get_numbers = |previous: &Self| Vec::from_iter(previous.rows.iter().map(|row| row.aircraft.number));
        let previous =
            previous.filter(|previous| get_numbers(previous).into_iter().eq(fleet.iter().map(|row| row.number)));
        let (series_id, version) = match previous {
            Some(previous) => (previous.series_id, previous.version + 1),
            None => (getrandom::u64().expect("the kernel provides random numbers"), 1),
        };
        let data_ages_json = encode_json(&Vec::from_iter(fleet.iter().map(|aircraft| aircraft.data_age_ms)));
        let create_row = |(index, mut aircraft): (usize, Aircraft)| {
            (aircraft.frame, aircraft.data_age_ms) = (None, None);
            aircraft.processes.iter_mut().for_each(|process| process.age_ms = None);
            aircraft.links.clear();
            match previous.map(|previous| &previous.rows[index]) {
                Some(row) if row.aircraft == aircraft => row.clone(),
                _ => Arc::new(VersionedRow { json: encode_json(&aircraft), aircraft, version }),
            }
        };
        Self { series_id, version, rows: fleet.into_iter().enumerate().map(create_row).collect(), data_ages_json }
    }

    /// Returns the reply's fields for a client that has `known_version`.
    fn format_changes(&self, known_version: &str) -> String {
        let prefix = format!("{:016x}-", self.series_id);
        let known = known_version.strip_prefix(&prefix).and_then(|number| number.parse().ok());
        let known = known.filter(|&known| known <= self.version).unwrap_or(0);
        let rows = Vec::from_iter(self.rows.iter().filter(|row| row.version > known).map(|row| row.json.as_str()));
        format!(
            r#""aircraft":[{}],"version":"{prefix}{}","data_ages_ms":{}"#,
            rows.join(","),
            self.version,
            self.data_ages_json
        )
    }
}

/// List the aircraft and the gateway's replicas
///
/// With `Prefer: changes=VERSION`, `aircraft` holds only those that have changed since the reply with that `version`, or
/// all for an unknown one. Their `frame` and ages are null, `links` is empty, and `data_ages_ms` has the `data_age_ms` of the whole fleet.
#[utoipa::path(get, path = "/v1/aircraft",
    params(("Prefer" = Option<String>, Header, description = "`changes`, or `changes=VERSION`")),
    responses((status = 200, description = "By number", body = Fleet)))]
pub async fn list_aircraft(
    State(gateway): State<Gateway>,
    Extension(cache): Extension<Arc<FleetCache>>,
    headers: HeaderMap,
) -> Result<Response, ApiError> {
    let read_body = || async {
        let owner = gateway.clone();
        if let Some(known_version) = find_preference(&headers, "changes") {
            let create_fleet = move |previous: Option<&_>| Ok(VersionedFleet::new(previous, owner.list_aircraft()?));
            let fields = cache.changes.get_snapshot(create_fleet).await?.format_changes(known_version);
            let replica_states = encode_json(&gateway.get_group().list_replicas());
            return Ok(format!(r#"{{{fields},"replica_states":{replica_states}}}"#).into_response());
        }
        let is_compressed = accepts_gzip(&headers);
        let encode_fleet = move |_: Option<&_>| {
            let fleet = Fleet {
                aircraft: owner.list_aircraft()?,
                replica_states: owner.get_group().list_replicas(),
                unreachable_gateways: Vec::new(),
            };
            let json = encode_json(&fleet);
            Ok(if is_compressed { compress_bytes(json.as_bytes()) } else { json.into() })
        };
        let body = if is_compressed { &cache.compressed } else { &cache.plain }.get_snapshot(encode_fleet).await?;
        Ok((is_compressed.then_some([(CONTENT_ENCODING, "gzip")]), Bytes::clone(&body)).into_response())
    };
    let body = gateway.retry_status_read(read_body).await?;
    Ok(([(CONTENT_TYPE, "application/json")], body).into_response())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use gerrow_gateway_core::status::{advance_status, summarize_aircraft};
    use gerrow_gateway_core::test_support::create_healthy_status;
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn reply_has_the_aircraft_that_have_changed_since_its_version_or_all_for_an_unknown_one() {
        let envelope = gerrow_law::create_reference_law().get_description().envelope;
        let create_fleet = |elapsed_ms: i64, blocked_number| {
            Vec::from_iter((0..3).map(|number| {
                let mut status = advance_status(create_healthy_status(), elapsed_ms * 1_000_000);
                status.accepts_commands = Some(number) != blocked_number;
                summarize_aircraft(number, &status, &envelope)
            }))
        };
        let parse_reply = |fleet: &VersionedFleet, version: &Value| -> Value {
            serde_json::from_str(&format!("{{{}}}", fleet.format_changes(version.as_str().unwrap()))).unwrap()
        };
        let first = VersionedFleet::new(None, create_fleet(0, None));
        let second = VersionedFleet::new(Some(&first), create_fleet(100, Some(1)));
        let third = VersionedFleet::new(Some(&second), create_fleet(200, Some(1)));
        let other = VersionedFleet::new(None, create_fleet(0, None));
        for (known, expected) in [(&first, vec![1]), (&second, vec![]), (&other, vec![0, 1, 2])] {
            let reply = parse_reply(&third, &parse_reply(known, &json!(""))["version"]);
            let numbers = reply["aircraft"].as_array().unwrap().iter().map(|aircraft| aircraft["number"].clone());
            assert_eq!(Vec::from_iter(numbers), expected);
            assert_eq!(reply["data_ages_ms"], json!([200, 200, 200]));
        }
    }

    #[tokio::test]
    async fn requests_share_only_a_snapshot_that_began_after_them() {
        static SNAPSHOT_COUNT: AtomicU32 = AtomicU32::new(0);
        let cache = SnapshotCache::default();
        let get_number = || cache.get_snapshot(|_| Ok(SNAPSHOT_COUNT.fetch_add(1, Ordering::Relaxed)));
        let lock = cache.0.lock().await;
        let (first, second, ()) = tokio::join!(biased; get_number(), get_number(), async { drop(lock) });
        assert_eq!([first, second, get_number().await].map(|number| *number.unwrap()), [0, 0, 1]);
    }
}
