//! P2: a computer's copy of a single lane's intents to apply setpoints.
//!
//! It is held in memory only. A disk may be stale, so what a file lacks would prove nothing.

use std::collections::VecDeque;

use gerrow_record::{Frame, Process};

use crate::context::Context;
use crate::message::{Intent, IntentQuery, IntentSummary, Message};

const MAX_HISTORY_COUNT: usize = 8;

#[derive(Clone, Debug, Default, Hash)]
pub struct IntentLog {
    /// By history, the latest to be heard of first.
    summaries: VecDeque<(Frame, IntentSummary)>,
}

impl IntentLog {
    /// Returns the summary of `history`, which starts in `frame` if there is none.
    pub fn open_summary(&mut self, history: Frame, frame: Frame) -> &mut IntentSummary {
        let index = self.summaries.iter().position(|&(held, _)| held == history).unwrap_or_else(|| {
            self.summaries.truncate(MAX_HISTORY_COUNT - 1);
            self.summaries.push_front((history, IntentSummary { first_frame: frame, last_sequence: None }));
            0
        });
        &mut self.summaries[index].1
    }

    pub fn handle_intent(&mut self, sender: Process, intent: Intent, context: &mut Context) {
        let summary = self.open_summary(intent.history, context.get_frame().max(intent.frame));
        summary.last_sequence = summary.last_sequence.max(Some(intent.sequence));
        context.send_message([sender], &Message::IntentAck(intent));
    }

    pub fn answer_query(&self, sender: Process, query: IntentQuery, context: &mut Context) {
        if let Some(&(_, summary)) = self.summaries.iter().find(|&&(history, _)| history == query.history) {
            context.send_message([sender], &Message::IntentReply(query, summary));
        }
    }
}
