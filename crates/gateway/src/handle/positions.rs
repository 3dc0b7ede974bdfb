//! The fleet's positions. Each outlasts its aircraft's reports, so that the map keeps an aircraft that is unreachable.

use std::sync::Arc;

use gerrow_api::{AircraftPosition, FleetPositions};
use gerrow_runtime::clock::read_monotonic_ns;

use super::{AircraftSlot, Gateway, acquire_lock};
use crate::{MILLISECOND_NS, status};

impl Gateway {
    /// Remembers each position that the statuses have now, and returns the latest of each aircraft.
    pub fn update_positions(&self) -> FleetPositions {
        let now_ns = read_monotonic_ns();
        let update_position = |(&number, slot): (&u32, &Arc<AircraftSlot>)| {
            let mut latest = acquire_lock(&slot.latest_position);
            let remembered = latest.take().map(|(position, time_ns)| {
                let age_ms = position.age_ms.saturating_add_signed((now_ns - time_ns) / MILLISECOND_NS);
                (AircraftPosition { age_ms, ..position }, now_ns - (now_ns - time_ns) % MILLISECOND_NS)
            });
            let reported = slot.find_recent_status().and_then(|(timed, age_ns)| {
                let position = status::find_position(number, &timed.status, &self.0.law)?;
                Some(AircraftPosition {
                    age_ms: position.age_ms.saturating_add_signed(age_ns / MILLISECOND_NS),
                    ..position
                })
            });
            // As an aircraft falls silent, its status goes back to the sensors' own reports, which can be older.
            *latest =
                reported.zip(Some(now_ns)).into_iter().chain(remembered).min_by_key(|(position, _)| position.age_ms);
            latest.clone().map(|(position, _)| position)
        };
        FleetPositions { aircraft: self.get_slots().iter().filter_map(update_position).collect() }
    }
}
