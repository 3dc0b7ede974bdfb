//! A sensor: one sample at each frame boundary, sent again in each repair round.

use std::hash::{Hash, Hasher};

use gerrow_record::{Event, Frame, Process};

use crate::context::Context;
use crate::message::{LatestStatus, Message, RoleReport, Sample};
use crate::node::Transducer;
use crate::onboard::Machine;

pub struct Sensor {
    transducer: Box<dyn Transducer>,
    sample: Option<Sample>,
    status: LatestStatus,
    answered_round: u8,
}

impl Sensor {
    pub fn new(transducer: Box<dyn Transducer>) -> Self {
        Self { transducer, sample: None, status: LatestStatus::default(), answered_round: 0 }
    }
}

impl Hash for Sensor {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.sample, &self.status, self.answered_round).hash(hasher);
    }
}

impl Machine for Sensor {
    fn handle_message(&mut self, sender: Process, message: Message, context: &mut Context) {
        if let (Process::SURFACES, Message::Status(status)) = (sender, message) {
            self.status.update_status(status, context.get_frame());
        }
    }

    fn poll(&mut self, context: &mut Context) {
        let frame = context.get_frame();
        context.wake_in_frame(frame + 1, 0);
        // A clock that has stepped forward would date a sample in the future.
        if !context.get_clock().is_verified() {
            return;
        }
        let repair_round = self.status.get_repair_round(frame);
        if self.sample.as_ref().is_none_or(|sample| sample.frame != frame) {
            let Some(values) = self.transducer.read_values(frame) else { return };
            context.record_event(Event::Sample { frame, values: values.clone() });
            self.sample = Some(Sample::new(context.get_keys(), frame, values));
        } else if repair_round <= self.answered_round {
            return;
        }
        self.answered_round = repair_round;
        let receiver_count =
            if self.status.needs_every_path(frame) { 3 } else { context.get_tuning().sample_receivers };
        let receivers = Process::CHANNELS.into_iter().take(receiver_count.into());
        if let Some(sample) = self.sample.clone() {
            context.send_message(receivers, &Message::Sample(sample));
        }
    }

    fn create_report(&self, _frame: Frame) -> RoleReport {
        RoleReport::Sensor
    }
}
