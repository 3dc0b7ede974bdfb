//! P1: a lane repeats a sensor's sample to the channels.
//!
//! While the third channel is down, a channel can't tell a sensor that sends two values from a peer that lies about a
//! healthy sensor. A lane doesn't lie, so its word settles that (journal/disputed-samples.md).

use gerrow_record::{Frame, Process};

use crate::context::Context;
use crate::message::{Message, Sample};

#[derive(Clone, Debug, Default, Hash)]
pub struct Attester {
    /// The frame of each sensor's last attestation. One in a frame keeps a babbling sensor from getting the lane muted.
    last_frames: [Frame; 3],
}

impl Attester {
    pub fn attest_sample(&mut self, sensor: usize, sample: Sample, context: &mut Context) {
        let frame = context.get_frame();
        if std::mem::replace(&mut self.last_frames[sensor], frame) != frame {
            context.send_message(Process::CHANNELS, &Message::Attestation { sensor: sensor as u8, sample });
        }
    }
}
