//! A scripted sensor. The real one owns a transducer and so can't be copied.

use gerrow_law::Values;

use gerrow_protocol::message::{Message, Sample};
use gerrow_protocol::node::{Node, Outbox, TrafficClass, Wakeup};
use gerrow_record::{Frame, Process};

use crate::get_codec;

/// Returns level flight, with values that differ between sensors and between frames.
pub fn compute_sample_values(sensor_index: usize, frame: Frame) -> Values {
    let noise = (frame.0 % 1000 * 3 + sensor_index as u64) as f32 * 1e-4;
    [3000.0, 90.0, 150.0, 0.0, 2.0, 0.0, 0.0, 0.0].into_iter().map(|value| value + noise).collect()
}

/// Sends its sample at each frame boundary.
#[derive(Clone, Hash)]
pub struct ScriptedSensor {
    index: usize,
    sampled_frame: Frame,
}

impl ScriptedSensor {
    pub fn new(index: usize) -> Self {
        Self { index, sampled_frame: Frame(0) }
    }
}

impl Node for ScriptedSensor {
    fn handle_datagram(&mut self, _now_ns: i64, _datagram: &[u8], _outbox: &mut Outbox) {}

    fn handle_synced(&mut self, _now_ns: i64, _write_count: u64, _outbox: &mut Outbox) {}

    fn poll(&mut self, now_ns: i64, outbox: &mut Outbox) -> Wakeup {
        let (frame, codec) = (Frame::from_time_ns(now_ns), get_codec(Process::SENSORS[self.index]));
        if std::mem::replace(&mut self.sampled_frame, frame) != frame {
            let sample = Sample::new(&codec.keys, frame, compute_sample_values(self.index, frame));
            codec.send_message(now_ns, Process::CHANNELS, TrafficClass::Prompt, &Message::Sample(sample), outbox);
        }
        Wakeup { deadline_ns: (frame + 1).get_start_ns(), on_background: false }
    }

    fn shut_down(&mut self, _now_ns: i64, _outbox: &mut Outbox) {}
}
