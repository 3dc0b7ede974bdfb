//! A scripted sensor. The real one owns a transducer and so can't be copied.

use gerrow_law::Values;

use gerrow_protocol::message::{Message, Sample, Status};
use gerrow_protocol::node::{Node, Outbox, TrafficClass, Wakeup};
use gerrow_record::{Frame, Process};

use crate::get_codec;

/// Returns level flight, with values that differ between sensors and between frames.
pub fn compute_sample_values(sensor_index: usize, frame: Frame) -> Values {
    let noise = (frame.0 % 1000 * 3 + sensor_index as u64) as f32 * 1e-4;
    [3000.0, 90.0, 150.0, 0.0, 2.0, 0.0, 0.0, 0.0].into_iter().map(|value| value + noise).collect()
}

/// Sends its sample at each frame boundary, and to every channel in each repair round.
#[derive(Clone, Hash)]
pub struct ScriptedSensor {
    index: usize,
    sampled_frame: Frame,
    is_repair_requested: bool,
    redundant_through: Frame,
    reserve_channel: u8,
}

impl ScriptedSensor {
    pub fn new(index: usize) -> Self {
        Self {
            index,
            sampled_frame: Frame(0),
            is_repair_requested: false,
            redundant_through: Frame(0),
            reserve_channel: Status::INITIAL_RESERVE_CHANNEL,
        }
    }
}

impl Node for ScriptedSensor {
    fn handle_datagram(&mut self, now_ns: i64, datagram: &[u8], _outbox: &mut Outbox) {
        let opened = get_codec(Process::SENSORS[self.index]).open_datagram(datagram);
        if let Ok(Message::Status(status)) = opened.map(|authenticated| authenticated.message) {
            self.is_repair_requested |= status.frame == Frame::from_time_ns(now_ns);
            (self.redundant_through, self.reserve_channel) = (status.redundant_through, status.reserve_channel);
        }
    }

    fn handle_synced(&mut self, _now_ns: i64, _write_count: u64, _outbox: &mut Outbox) {}

    fn poll(&mut self, now_ns: i64, outbox: &mut Outbox) -> Wakeup {
        let (frame, codec) = (Frame::from_time_ns(now_ns), get_codec(Process::SENSORS[self.index]));
        let is_repair = std::mem::take(&mut self.is_repair_requested);
        if std::mem::replace(&mut self.sampled_frame, frame) != frame || is_repair {
            let uses_every_path = is_repair || frame <= self.redundant_through;
            let receivers = Process::CHANNELS
                .into_iter()
                .filter(|channel| uses_every_path || channel.get_index() != usize::from(self.reserve_channel));
            let sample = Sample::new(&codec.keys, frame, compute_sample_values(self.index, frame));
            codec.send_message(now_ns, receivers, TrafficClass::Prompt, &Message::Sample(sample), outbox);
        }
        Wakeup { deadline_ns: (frame + 1).get_start_ns(), on_background: false }
    }

    fn shut_down(&mut self, _now_ns: i64, _outbox: &mut Outbox) {}
}
