//! What each onboard role implements.

use gerrow_record::{Frame, Process};

use crate::context::Context;
use crate::message::{Message, RoleReport};
use crate::node::{DiscreteReply, SurfaceReport};

/// The part of a process that differs by role.
pub trait Machine {
    /// `sender` is authenticated, but may lie if it is a computer or a sensor.
    fn handle_message(&mut self, sender: Process, message: Message, context: &mut Context);

    fn handle_device_reply(&mut self, _reply: DiscreteReply, _context: &mut Context) {}

    fn handle_surface_report(&mut self, _report: &SurfaceReport, _context: &mut Context) {}

    /// Called only while the clock is synchronized.
    fn poll(&mut self, context: &mut Context);

    fn shut_down(&mut self, _context: &mut Context) {}

    /// Returns whether the gateway may count on the process, given a synchronized clock.
    fn is_ready(&self) -> bool {
        true
    }

    fn create_report(&self, frame: Frame) -> RoleReport;
}
