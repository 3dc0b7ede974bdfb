//! What goes from a lane's device to the surface.

use gerrow_law::ChainRecordId;
use gerrow_law::surface::{SurfaceRequest, SurfacesActuation};
use gerrow_record::{Event, Sequence};
use serde::{Deserialize, Serialize};

/// P4: the check of a lane's device. Returns whether it accepts the output, and its event for the time `arrival_ns`.
pub fn check_arrival(actuation: &SurfacesActuation, arrival_ns: i64) -> (bool, Event) {
    let (frame, digest, deadline_ns) = (actuation.summary.frame, actuation.summary.digest, actuation.deadline_ns);
    match u64::try_from(arrival_ns.saturating_sub(deadline_ns)) {
        Ok(late_ns) => (false, Event::OutputDiscarded { frame, late_us: late_ns / 1000 }),
        Err(_) => (true, Event::OutputAccepted { frame, digest }),
    }
}

/// What a lane's device passes on to the surface.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LaneMessage {
    Output(SurfacesActuation),
    Request(SurfaceRequest),
}

impl LaneMessage {
    pub fn convert_deadline(mut self, convert_time_ns: impl FnOnce(i64) -> i64) -> Self {
        let deadline_ns = match &mut self {
            Self::Output(actuation) => Some(&mut actuation.deadline_ns),
            Self::Request(request) => request.closure.as_mut().map(|closure| &mut closure.deadline_ns),
        };
        if let Some(deadline_ns) = deadline_ns {
            *deadline_ns = convert_time_ns(*deadline_ns);
        }
        self
    }
}

/// Finds the messages of one lane that must not wait for a tick: those with a new setpoint, boot, version or closure.
/// The requests that a lane repeats in each missed frame are not among them, or an overload would add wake-ups.
#[derive(Clone, Default)]
pub(crate) struct LaneNews {
    sequence: Sequence,
    request: ([u8; 8], u64, Option<ChainRecordId>),
}

impl LaneNews {
    /// Returns whether `message` is one of them.
    pub fn observe_message(&mut self, message: &LaneMessage) -> bool {
        let before = (self.sequence, self.request);
        match message {
            LaneMessage::Output(output) => self.sequence = output.summary.history.get_last_sequence(),
            LaneMessage::Request(request) => {
                self.request = (request.boot, request.versions.latest, request.closure.map(|closure| closure.mark))
            }
        }
        before != (self.sequence, self.request)
    }
}
