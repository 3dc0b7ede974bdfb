//! P2: a single lane's write-ahead log of setpoints, which the computers hold (journal/setpoint-intents.md).
//!
//! When the lane's machine is lost, so is the memory of its last outputs. The lane therefore accepts a record with a
//! setpoint only once three computers hold its *intent* to do so. Any four computers include a healthy one of those
//! three, so a setpoint for which four hold no intent did not execute.

use gerrow_record::{Frame, Process, ProcessSet, Sequence};

use crate::SAFE_STATE_MISSED_FRAMES;
use crate::context::Context;
use crate::message::{CertifiedRecord, Command, FrameRecord, Intent, IntentQuery, IntentSummary, Message};

const WRITE_QUORUM: u32 = 3;
const READ_QUORUM: usize = 4;
/// Acknowledgements that miss their frame still serve the next binding.
const INTENT_VALIDITY_FRAMES: u64 = SAFE_STATE_MISSED_FRAMES;

#[derive(Clone, Debug, Default, Hash)]
pub struct IntentWriter {
    intent: Option<Intent>,
    acknowledgers: ProcessSet,
    deferred: Option<Box<CertifiedRecord>>,
}

impl IntentWriter {
    /// Returns `candidate` if it may be accepted now, and otherwise defers it.
    pub fn admit_record(&mut self, candidate: CertifiedRecord, context: &mut Context) -> Option<CertifiedRecord> {
        let FrameRecord { frame, history, ref inputs, .. } = candidate.record;
        let (Some(command), [_]) = (&inputs.command, context.get_topology().get_lanes()) else {
            return Some(candidate);
        };
        let sequence = command.body.sequence;
        let is_valid = |intent: Intent| {
            (intent.history, intent.sequence) == (history, sequence)
                && (intent.frame..=intent.frame + INTENT_VALIDITY_FRAMES).contains(&frame)
        };
        if !self.intent.is_some_and(is_valid) {
            *self = Self { intent: Some(Intent { history, frame, sequence }), ..Self::default() };
        }
        if self.acknowledgers.count_members() >= WRITE_QUORUM {
            return Some(candidate);
        }
        if !self.is_deferring(frame) {
            self.deferred = Some(Box::new(candidate));
            self.send_intent(context);
        }
        None
    }

    pub fn is_deferring(&self, frame: Frame) -> bool {
        self.deferred.as_ref().is_some_and(|deferred| deferred.record.frame == frame)
    }

    pub fn send_intent(&self, context: &mut Context) {
        let Some(intent) = self.intent else { return };
        let receivers = Process::COMPUTERS.into_iter().filter(|&computer| !self.acknowledgers.has_any(computer));
        context.send_message(receivers, &Message::Intent(intent));
    }

    /// Returns the deferred record once it may be accepted.
    pub fn handle_ack(&mut self, sender: Process, intent: Intent) -> Option<CertifiedRecord> {
        if self.intent == Some(intent) {
            self.acknowledgers = self.acknowledgers | sender;
        }
        self.deferred.take_if(|_| self.acknowledgers.count_members() >= WRITE_QUORUM).map(|deferred| *deferred)
    }
}

/// Finds out which setpoints the previous history can have executed after the base of the current one.
#[derive(Clone, Debug, Hash)]
pub struct IntentReader {
    query: IntentQuery,
    base_frame: Frame,
    base_sequences: [Sequence; 3],
    summaries: [Option<IntentSummary>; Process::COMPUTERS.len()],
}

impl IntentReader {
    /// Returns `None` with three lanes, which write no intents.
    pub fn new(base: &FrameRecord, context: &Context) -> Option<Self> {
        (context.get_topology().get_lanes().len() == 1).then(|| Self {
            query: IntentQuery { boot: context.endpoint.boot, history: base.history },
            base_frame: base.frame,
            base_sequences: base.setpoint_sequences,
            summaries: Default::default(),
        })
    }

    pub fn send_query(&self, context: &mut Context) {
        let silent = Process::COMPUTERS.into_iter().filter(|computer| self.summaries[computer.get_index()].is_none());
        context.send_message(silent, &Message::IntentQuery(self.query));
    }

    pub fn handle_reply(&mut self, sender: Process, query: IntentQuery, summary: IntentSummary) {
        if query == self.query {
            self.summaries[sender.get_index()].get_or_insert(summary);
        }
    }

    /// Returns whether `command` names the previous history, and can have executed only in the base or its ancestors.
    pub fn is_decided_by_base(&self, command: &Command) -> bool {
        let rules_out = |summary: &&IntentSummary| {
            summary.first_frame < self.base_frame - INTENT_VALIDITY_FRAMES
                && summary.last_sequence < Some(command.sequence)
        };
        command.actuator_boot == self.query.history.into()
            && (self.base_sequences.iter().any(|&sequence| sequence >= command.sequence)
                || self.summaries.iter().flatten().filter(rules_out).count() >= READ_QUORUM)
    }
}
