//! A sensor: one sample at each frame boundary, sent again in each repair round.

use std::hash::{Hash, Hasher};
use std::rc::Rc;

use gerrow_record::{Event, Frame, Process};

use crate::MILLISECOND_NS;
use crate::context::Context;
use crate::message::{LatestStatus, Message, RoleReport, Sample};
use crate::node::SensorDriver;
use crate::onboard::Machine;

const MAX_STATUS_AGE_NS: i64 = 4 * MILLISECOND_NS;

#[derive(Clone)]
pub struct Sensor {
    driver: Rc<dyn SensorDriver>,
    sample: Option<Sample>,
    sampled_ns: i64,
    status: LatestStatus,
    answered_round: u8,
}

impl Sensor {
    pub fn new(driver: Rc<dyn SensorDriver>) -> Self {
        Self { driver, sample: None, sampled_ns: 0, status: LatestStatus::default(), answered_round: 0 }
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
            // An old status may mean that this clock is ahead, and then the sample must not be sent again.
            if context.sender_lead_ns < -MAX_STATUS_AGE_NS - context.get_clock().get_round_trip_ns() {
                context.endpoint.clock.handle_hint(sender);
            }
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
        // P4: a correction of the clock can show that the sample preceded its frame.
        let is_early = self.sampled_ns + MILLISECOND_NS < context.get_clock().convert_frame_time(frame.get_start_ns());
        if is_early || self.sample.as_ref().is_none_or(|sample| sample.frame != frame) {
            let Some(values) = self.driver.read_values(frame) else { return };
            self.sampled_ns = context.get_now_ns();
            context.record_event(Event::Sample { frame, values: values.clone() });
            self.sample = Some(Sample::new(context.get_keys(), frame, values));
        } else if repair_round <= self.answered_round {
            return;
        }
        self.answered_round = repair_round;
        let receivers = self.status.iter_sample_receivers(frame, context.get_tuning());
        if let Some(sample) = self.sample.clone() {
            context.send_message(receivers, &Message::Sample(sample));
        }
    }

    fn create_report(&self, _frame: Frame) -> RoleReport {
        RoleReport::Sensor { sample: self.sample.as_ref().map(|sample| (sample.frame, sample.values.clone())) }
    }
}
