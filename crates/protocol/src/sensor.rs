//! A sensor: one sample at each frame boundary, sent to every channel.

use std::hash::{Hash, Hasher};
use std::rc::Rc;

use gerrow_law::{LawDescription, RuleList};
use gerrow_record::{Event, Frame, Process, Role};

use crate::MILLISECOND_NS;
use crate::context::{Context, Machine};
use crate::link_age::LinkAgeMeter;
use crate::message::{Message, RoleReport, Sample};
use crate::node::SensorDriver;
use crate::redundancy::REDUNDANT_FRAMES;

#[derive(Clone)]
pub struct Sensor {
    driver: Rc<dyn SensorDriver>,
    fields: RuleList,
    sample: Option<Sample>,
    is_sample_invalid: bool,
    sampled_ns: i64,
    /// Up to this frame, the lanes get the samples too.
    attested_through: Frame,
    last_invalid_frame: Option<Frame>,
    link_age: Option<LinkAgeMeter>,
}

impl Sensor {
    pub fn new(driver: Rc<dyn SensorDriver>, law: &LawDescription) -> Self {
        let link_age = LinkAgeMeter::from_fields(&law.sensor_fields);
        let fields = law.sensor_fields.iter().collect();
        Self {
            driver,
            fields,
            sample: None,
            is_sample_invalid: false,
            sampled_ns: 0,
            attested_through: Frame(0),
            last_invalid_frame: None,
            link_age,
        }
    }

    pub fn has_invalid_sample(&self) -> bool {
        self.is_sample_invalid
    }

    fn get_current_sample(&self, context: &Context) -> Option<&Sample> {
        let (clock, frame) = (context.get_clock(), context.get_frame());
        // P4: a correction of the clock can show that the sample preceded its frame.
        let is_early = self.sampled_ns + MILLISECOND_NS < clock.convert_frame_time(frame.get_start_ns());
        self.sample.as_ref().filter(|sample| sample.frame == frame && !is_early && clock.is_verified())
    }
}

impl Hash for Sensor {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.sample, self.attested_through).hash(hasher);
    }
}

impl Machine for Sensor {
    fn handle_message(&mut self, sender: Process, message: Message, context: &mut Context) {
        match (sender.get_role(), message) {
            (Role::Channel(_), Message::SampleRequest) => {
                if let Some(sample) = self.get_current_sample(context)
                    && context.admit_costly_operation(sender)
                {
                    context.send_message([sender], &Message::Sample(sample.clone()));
                }
            }
            (Role::Channel(_), Message::AttestationRequest) => {
                self.attested_through = context.get_frame() + REDUNDANT_FRAMES
            }
            (Role::Gateway, Message::LinkProbe { boot, sent_ns }) if boot == context.endpoint.boot => {
                self.link_age.iter_mut().for_each(|meter| meter.handle_echo(sent_ns))
            }
            _ => {}
        }
    }

    fn poll(&mut self, context: &mut Context) {
        let frame = context.get_frame();
        context.wake_in_frame(frame + 1, 0);
        let is_rewound = self.sample.as_ref().is_some_and(|sample| sample.frame == frame + 1);
        // A clock that has stepped forward would date a sample in the future.
        if !context.get_clock().is_verified() || is_rewound || self.get_current_sample(context).is_some() {
            return;
        }
        let Some(mut values) = self.driver.read_values(frame) else { return };
        self.sampled_ns = context.get_now_ns();
        if let Some(meter) = &self.link_age
            && values.len() == self.fields.count_words()
        {
            meter.write_age(&mut values, self.sampled_ns);
        }
        self.is_sample_invalid = !self.fields.is_valid_sample(&values);
        context.record_event(Event::Sample { frame, values: values.clone() });
        let sample = self.sample.insert(Sample::new(context.get_keys(), frame, values));
        let lanes = if frame <= self.attested_through { context.get_topology().get_lanes() } else { &[] };
        context.send_first_attempt(Process::CHANNELS.iter().chain(lanes).copied(), &Message::Sample(sample.clone()));
        self.link_age.iter_mut().for_each(|meter| meter.send_probe(frame, context));
        if self.is_sample_invalid {
            // The ground learns of it before the channels report that their law fails.
            let interval_frames = crate::message::get_heartbeat_interval_frames(context.get_process());
            context.endpoint.is_heartbeat_due |= self.last_invalid_frame.replace(frame) < Some(frame - interval_frames);
        }
    }

    fn list_heap(&self, set: &mut crate::WorkingSet) {
        set.add_value(&*self.driver);
    }

    fn create_report(&self, _frame: Frame) -> RoleReport {
        RoleReport::Sensor {
            is_invalid: self.sample.as_ref().is_some_and(|sample| Some(sample.frame) == self.last_invalid_frame),
            sample: self.sample.as_ref().map(|sample| (sample.frame, sample.values.clone())),
        }
    }
}
