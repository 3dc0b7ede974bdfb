//! A sensor's measurement of the ground link, for a law with a field of the role `LinkAge`.
//!
//! Channels can't use timers of their own, since those differ. As a sensor field, the age is voted like any other. It counts
//! from the sending of the latest probe that the gateway has echoed, so no delayed or replayed echo lowers it wrongly.

use gerrow_law::driver::{Signal, SignalLayout};
use gerrow_law::{Field, Values};
use gerrow_record::{Frame, Process};

use crate::context::Context;
use crate::message::Message;

const PROBE_INTERVAL_FRAMES: u64 = 50;

#[derive(Clone)]
pub struct LinkAgeMeter {
    signal: Signal,
    max_age_s: f64,
    /// The number of the interval in which the last probe was sent.
    probe_interval: Option<u64>,
    /// When the latest echoed probe of this boot was sent.
    echoed_ns: Option<i64>,
}

impl LinkAgeMeter {
    pub fn from_fields(sensor_fields: &[Field]) -> Option<Self> {
        let field = sensor_fields.iter().find(|field| field.is_link_age())?;
        let signal = SignalLayout::from_fields(sensor_fields).ok()?.find_signal(&field.name).ok()?.clone();
        Some(Self { signal, max_age_s: field.max, probe_interval: None, echoed_ns: None })
    }

    pub fn handle_echo(&mut self, sent_ns: i64) {
        self.echoed_ns = self.echoed_ns.max(Some(sent_ns));
    }

    /// The age is absent until the first echo, and stops at the field's maximum.
    pub fn write_age(&self, values: &mut Values, now_ns: i64) {
        let age_s = self.echoed_ns.map(|echoed_ns| ((now_ns - echoed_ns) as f64 / 1e9).min(self.max_age_s));
        self.signal.write_value(values, age_s.unwrap_or(f64::NAN));
    }

    pub fn send_probe(&mut self, frame: Frame, context: &mut Context) {
        let interval = frame.0 / PROBE_INTERVAL_FRAMES;
        if self.probe_interval.replace(interval) != Some(interval) {
            let probe = Message::LinkProbe { boot: context.endpoint.boot, sent_ns: context.get_now_ns() };
            context.send_message([Process::GATEWAY], &probe);
        }
    }
}
