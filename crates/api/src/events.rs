//! Events and alerts as the API shows them and the journal stores them.

use std::fmt;
use std::str::FromStr;

use gerrow_record::Process;
use gerrow_uplink::AircraftMode;
use serde::de::value::{Error, StrDeserializer};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

// The journal stores a variant's index, so new ones go at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Started,
    Restarted,
    Silent,
    Faulty,
    DiskFailed,
    Recovered,
    Excluded,
    Readmitted,
    Switchover,
    SafeStateEntered,
    SafeStateLeft,
    FramesMissed,
    Unreachable,
    Reachable,
    EventsLost,
    AlertAcknowledged,
    ReplicaFailed,
    ReplicaRecovered,
    GapOpened,
    GapClosed,
    GapWaived,
    SurfaceUnreachable,
}

impl fmt::Display for EventKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for EventKind {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        Self::deserialize(StrDeserializer::new(&name.to_ascii_lowercase()))
    }
}

/// Something that happened to an aircraft.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AircraftEvent {
    /// When it happened, on the gateway's clock. No two events have the same.
    pub time_unix_us: u64,
    pub aircraft: u32,
    pub kind: EventKind,
    /// The process that it is about.
    #[schema(value_type = String)]
    pub process: Process,
    /// 0 to 2 for `actuator:surfaces`, otherwise null.
    pub lane: Option<usize>,
    pub cause: String,
    /// For `gerrow explain --frame`; null for an event of the gateway.
    pub frame: Option<u64>,
    /// It increases with each stored event and each change of a command.
    pub event_id: u64,
}

impl AircraftEvent {
    pub fn new(time_unix_us: u64, aircraft: u32, kind: EventKind, process: Process, cause: String) -> Self {
        let lane = process.get_lane();
        let process = lane.map_or(process, |_| Process::SURFACES);
        Self { time_unix_us, aircraft, kind, process, lane, cause, frame: None, event_id: 0 }
    }

    /// Returns whether the event is about the gateway that has stored it. It then stays there when `aircraft` leaves.
    pub fn is_about_gateway(&self) -> bool {
        self.process == Process::GATEWAY
            && matches!(self.kind, EventKind::Restarted | EventKind::ReplicaFailed | EventKind::ReplicaRecovered)
    }
}

/// Selects events. All given conditions must hold.
#[derive(Clone, Debug, Default, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct EventQuery {
    pub aircraft: Option<u32>,
    pub kind: Option<EventKind>,
    /// The earliest Unix time, included.
    pub since_ms: Option<u64>,
    /// The latest Unix time, included.
    pub until_ms: Option<u64>,
    /// The `next` of the previous page.
    pub before: Option<u64>,
    /// 1 to 500, by default 500.
    #[param(minimum = 1, maximum = 500)]
    pub limit: Option<u32>,
}

/// Events, newest first.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EventPage {
    pub events: Vec<AircraftEvent>,
    /// The `before` of the next page, or null at the end.
    pub next: Option<u64>,
}

/// An aircraft's latest critical condition.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Alert {
    pub aircraft: u32,
    /// When it began or last got worse. An acknowledgement names the alert by it.
    pub time_unix_us: u64,
    /// Null while the aircraft is still critical.
    pub end_time_unix_us: Option<u64>,
    #[schema(value_type = String)]
    pub mode: AircraftMode,
    pub reasons: Vec<String>,
    pub acknowledged_by: Option<String>,
}
