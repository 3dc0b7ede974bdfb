//! Measures how late the hosts of an aircraft answer (journal/decisions/automatic-moves.md).
//!
//! With each heartbeat a lane probes one other actuator, and its next heartbeat has the result. Actuators can only crash,
//! so no Byzantine process has a part in it.

use gerrow_record::{FRAME_NS, Process};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::message::{Heartbeat, Message};

const MILLISECOND_NS: i64 = 1_000_000;
/// Two hops between shared virtual machines, of which nine in ten take less on a quiet day.
const TIMELY_ROUND_TRIP_NS: i64 = 4 * MILLISECOND_NS;

/// The result of one answered probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LatenessSample {
    /// That of its heartbeat, which tells it from the lane's other samples.
    pub counter: u64,
    pub subject: Process,
    /// The round trip beyond 4 ms, up to one frame.
    pub lateness_ms: u8,
}

impl LatenessSample {
    pub fn from_heartbeat(lane_index: usize, heartbeat: &Heartbeat) -> Option<Self> {
        let (counter, lateness_ms) = (heartbeat.counter, heartbeat.peer_lateness_ms?);
        Some(Self { counter, subject: select_subject(lane_index, counter), lateness_ms })
    }
}

/// Returns the actuator on which the lane's heartbeat `counter` reports.
fn select_subject(lane_index: usize, counter: u64) -> Process {
    let [next, previous] = [1, 2].map(|offset| Process::LANES[(lane_index + offset) % 3]);
    [next, previous, Process::CARGO, Process::ENGINE, Process::FUEL][((counter % 5) as usize + lane_index) % 5]
}

#[derive(Clone, Copy, Default)]
pub(crate) enum LatenessProbe {
    #[default]
    Unsent,
    Sent {
        subject: Process,
        nonce: u64,
        sent_ns: i64,
    },
    Answered {
        lateness_ms: u8,
    },
}

impl LatenessProbe {
    /// Returns the result for the heartbeat `counter`, and sends the next probe. Only redundant lanes send any.
    pub fn restart_probe(&mut self, counter: u64, context: &mut Context) -> Option<u8> {
        let lane_index = context.get_process().get_lane().filter(|_| context.get_topology().has_redundant_lanes())?;
        let (subject, boot) = (select_subject(lane_index, counter + 1), context.endpoint.boot);
        context.send_message([subject], &Message::ClockProbe { nonce: counter, boot });
        match std::mem::replace(self, Self::Sent { subject, nonce: counter, sent_ns: context.get_now_ns() }) {
            Self::Answered { lateness_ms } => Some(lateness_ms),
            _ => None,
        }
    }

    pub fn handle_reply(&mut self, sender: Process, reply_nonce: u64, now_ns: i64) {
        if let Self::Sent { subject, nonce, sent_ns } = *self
            && (subject, nonce) == (sender, reply_nonce)
        {
            let lateness_ns = (now_ns - sent_ns - TIMELY_ROUND_TRIP_NS).clamp(0, FRAME_NS);
            *self = Self::Answered { lateness_ms: (lateness_ns / MILLISECOND_NS) as u8 };
        }
    }
}
