//! The device of a discrete actuator that the aircraft has not declared, so that a user's drivers need none for it.

use std::collections::VecDeque;
use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};

use gerrow_devices::{DiscreteDevice, EffectResult, MemoryFreshness};
use gerrow_law::MemoryId;
use gerrow_law::discrete::{DiscreteReply, DiscreteRequest};
use gerrow_law::driver::DiscreteDriver;
use gerrow_runtime::clock::read_monotonic_ns;

/// It has no effect to remember, so its memory need not outlive its process.
pub struct SpareDevice {
    device: DiscreteDevice,
    replies: VecDeque<DiscreteReply>,
    /// Holds one byte while there are replies.
    pipe: (PipeReader, PipeWriter),
}

impl SpareDevice {
    pub fn new() -> io::Result<Self> {
        let device = DiscreteDevice::start(None, MemoryFreshness::Unproven, MemoryId(rand::random()));
        Ok(Self { device, replies: VecDeque::new(), pipe: io::pipe()? })
    }
}

impl AsFd for SpareDevice {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.pipe.0.as_fd()
    }
}

impl DiscreteDriver for SpareDevice {
    fn send_request(&mut self, request: &DiscreteRequest) {
        if self.device.handle_request(request, read_monotonic_ns()).is_some() {
            self.device.finish_effect(EffectResult::NotStarted);
        }
        self.device.handle_synced(&self.device.get_memory().clone());
        if self.replies.is_empty() {
            self.pipe.1.write_all(&[0]).expect("the pipe is empty and open");
        }
        self.replies.push_back(self.device.create_reply(request));
    }

    fn receive_reply(&mut self) -> Option<DiscreteReply> {
        let reply = self.replies.pop_front()?;
        if self.replies.is_empty() {
            self.pipe.0.read_exact(&mut [0]).expect("the pipe has a byte");
        }
        Some(reply)
    }
}
