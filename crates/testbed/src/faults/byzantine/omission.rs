//! The mode `omit`: every message is well-formed and could be the result of loss, and always favours one outcome.

use gerrow_protocol::message::{Message, RoleReport};
use gerrow_record::Process;

use super::{Adversary, Envelope, Episode, Treatment};

impl Adversary {
    /// A channel denies having one sensor's sample, a sensor leaves out one channel, and a controller serves only one
    /// lane of three and answers no clock probe. No computer admits to holding a command.
    pub(super) fn omit_input(&mut self, episode: Episode, envelope: &mut Envelope) -> Treatment {
        let index = episode.variant as usize % 3;
        match &mut envelope.message {
            Message::Sample(_) if envelope.receiver == Process::CHANNELS[index] => return Treatment::Withheld,
            Message::Exchange(exchange) => exchange.samples[index] = None,
            Message::Vote(vote) => {
                let Some(mut samples) = self.law.find_samples(&vote.record) else { return Treatment::Withheld };
                samples[index] = None;
                let Some(record) = self.law.recompute_record(&vote.record, samples) else { return Treatment::Withheld };
                *vote = self.transmitter.create_vote(record, vote.repair_round);
            }
            Message::Delivery(_) if self.get_lanes().len() == 1 => return Treatment::Withheld,
            Message::Delivery(_) => envelope.receiver = Process::LANES[index],
            Message::Heads { marks, .. } => marks.clear(),
            Message::Heartbeat(heartbeat) => {
                let RoleReport::Controller { head_sequences, .. } = &mut heartbeat.report else {
                    return Treatment::Unchanged;
                };
                *head_sequences = Default::default();
            }
            Message::Table(_) | Message::Entry(_) | Message::Records(_) | Message::CommandDelivery(_) => {
                return Treatment::Withheld;
            }
            Message::ClockReply { .. } if Process::CONTROLLERS.contains(&self.process) => return Treatment::Withheld,
            _ => return Treatment::Unchanged,
        }
        Treatment::Altered
    }
}
