//! Stores this replica's telemetry, and copies from its peers the seconds that it lacks.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use gerrow_journal::read_unix_time_ms;
use gerrow_journal::replication::TelemetryRequest;
use gerrow_journal::telemetry::{Columns, RETENTION_S, ReadErrorPolicy, Row, Writer, read_fleet_rows};
use gerrow_runtime::print_warning;

use crate::Gateway;
use crate::blocking::run_blocking;

/// Every replica has written a second's row by this many seconds later.
const COPY_DELAY_S: u64 = 2;
/// A few MiB in one reply, in which each second has a list of its columns.
const MAX_COPIED_POINTS: usize = 1 << 15;
const MAX_COPIED_SECONDS: usize = 3600;
/// Between two checks for a peer that has returned, or a second that has become due.
const COPY_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the Unix time in milliseconds.
async fn wait_for_next_second() -> u64 {
    tokio::time::sleep(Duration::from_millis(1000 - read_unix_time_ms() % 1000)).await;
    read_unix_time_ms()
}

pub async fn store_telemetry(gateway: Gateway, directory: PathBuf) {
    // This names the damaged segments.
    run_blocking(|| gerrow_journal::telemetry::check_segments(&directory)).await;
    tokio::spawn(copy_from_peers(gateway.clone(), directory.clone()));
    let actions = gerrow_gateway_core::dictionary::create_dictionary(gateway.get_law()).actions;
    let setpoint_names = Vec::from_iter(actions.into_iter().filter_map(|action| Some(action.setpoint?.field)));
    let columns = Columns::from_law(gateway.get_law(), &setpoint_names);
    let (mut writer, mut is_failing) = (Writer::new(directory.clone(), ReadErrorPolicy::Warn), false);
    let (coverage, mut stored_seconds) = (gateway.get_group().get_telemetry_coverage(), 0..0);
    loop {
        let (now_ms, aircraft) = (wait_for_next_second().await, gateway.get_aircraft_range());
        let points = aircraft.clone().map(|aircraft| gateway.create_telemetry_point(aircraft, now_ms));
        let result =
            run_blocking(|| writer.write_row(&Row::new(now_ms / 1000, aircraft, columns.clone(), points))).await;
        run_blocking(|| gateway.update_positions()).await;
        let second = now_ms / 1000;
        stored_seconds = match result {
            Ok(()) if (stored_seconds.start..=stored_seconds.end).contains(&second) => stored_seconds.start..second + 1,
            Ok(()) => second..second + 1,
            Err(_) => u64::MAX..u64::MAX,
        };
        coverage.stored_start_second.store(stored_seconds.start, Relaxed);
        // A row with one point would not be copied from a peer any more.
        let is_own = |row: &Row| {
            !gateway.get_group().is_replicated()
                || stored_seconds.contains(&row.second)
                || row.second < coverage.compared_end_second.load(Relaxed)
        };
        let fill_point = |(aircraft, point): (u32, gerrow_api::TelemetryPoint)| {
            let row =
                Row::new(point.time_unix_ms / 1000 + 1, gateway.get_aircraft_range(), columns.clone(), [].into_iter());
            if row.second <= second && is_own(&row) { writer.fill_point(&row, aircraft, &point) } else { Ok(()) }
        };
        let result =
            result.and(run_blocking(|| gateway.take_missed_points().into_iter().try_for_each(fill_point)).await);
        if let (false, Err(error)) = (std::mem::replace(&mut is_failing, result.is_err()), result) {
            print_warning!(
                "gateway: cannot store telemetry in {}: {error:#}; free space or repair the disk",
                directory.display()
            );
        }
    }
}

/// Compares each second of the retention with each peer once.
async fn copy_from_peers(gateway: Gateway, directory: PathBuf) {
    let (group, first_second) = (gateway.get_group(), (read_unix_time_ms() / 1000).saturating_sub(RETENTION_S));
    let (mut writer, mut next_seconds) =
        (Writer::new(directory.clone(), ReadErrorPolicy::Warn), vec![first_second; group.list_peers().len()]);
    let step_s = (MAX_COPIED_POINTS / gateway.get_aircraft_range().len().max(1)).clamp(1, MAX_COPIED_SECONDS) as u64;
    let backlog_gauge = &gateway.get_metrics().telemetry_backlog_seconds;
    backlog_gauge.set(if group.is_replicated() { RETENTION_S as i64 } else { 0 });
    let coverage = group.get_telemetry_coverage();
    while group.is_replicated() {
        tokio::time::sleep(COPY_INTERVAL).await;
        let (end_second, peers) = ((read_unix_time_ms() / 1000).saturating_sub(COPY_DELAY_S), group.list_peers());
        // A starting replica hears one peer before the other, and has a leader only once it has waited for both.
        let has_probed = coverage.is_copied.load(Relaxed) || group.view.borrow().leader.is_some();
        for (&(peer_index, is_heard), next_second) in peers.iter().zip(&mut next_seconds) {
            *next_second = (*next_second).clamp(end_second.saturating_sub(RETENTION_S), end_second);
            while is_heard && *next_second < end_second {
                let seconds = *next_second..end_second.min(*next_second + step_s);
                let copy = copy_rows(&gateway, &directory, &mut writer, peer_index, seconds.clone().collect());
                let Ok((row_count, peer_next_second)) = copy.await else { break };
                if row_count > 0 && seconds.end < end_second {
                    coverage.is_copied.store(false, Relaxed);
                }
                *next_second = peer_next_second.clamp(seconds.end, end_second);
            }
        }
        let compared_end_second = next_seconds.iter().copied().fold(end_second, u64::min);
        coverage.compared_end_second.store(compared_end_second, Relaxed);
        backlog_gauge.set((end_second - compared_end_second) as i64);
        let mut heard = peers.iter().zip(&next_seconds).filter(|((_, is_heard), _)| *is_heard);
        if has_probed && heard.all(|(_, &next_second)| next_second == end_second) {
            coverage.is_copied.store(true, Relaxed);
        }
    }
}

/// Returns the number of rows that this replica lacked, and a lower bound of the peer's next second with a row.
async fn copy_rows(
    gateway: &Gateway,
    directory: &Path,
    writer: &mut Writer,
    peer_index: usize,
    mut seconds: Vec<u64>,
) -> Result<(usize, u64)> {
    let own_rows = run_blocking(|| read_fleet_rows(directory, &seconds)).await?;
    seconds.retain(|second| own_rows.binary_search_by_key(second, |row| row.second).is_err());
    if seconds.is_empty() {
        return Ok((0, 0));
    }
    let reply = gateway.get_group().fetch_telemetry(peer_index, TelemetryRequest::Fleet { seconds }).await?;
    run_blocking(|| reply.rows.iter().try_for_each(|row| writer.write_row(row))).await?;
    Ok((reply.rows.len(), reply.next_second))
}
