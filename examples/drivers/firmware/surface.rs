//! The surface. [`Surface`] has its rules, and this adds the clock, the memory and the servo.

use std::io;

use gerrow::surface::{Freshness, Surface, SurfaceChange, SurfaceMemory};
use gerrow::{FRAME_NS, Frame, RetainedLayout, create_reference_law};

use super::super::drivers::LaneMessage;
use super::{Hardware, LANE_COUNT, read_clock_ns, read_unix_time_us};

pub fn serve_lanes(hardware: &Hardware) -> io::Result<()> {
    let retained_layout = RetainedLayout::new(create_reference_law().get_description());
    // This memory is part of the device, so nobody can replace it by an older copy.
    let stored = hardware.read_memory(SurfaceMemory::from_bytes)?;
    let mut surface = Surface::start(LANE_COUNT, stored, Freshness::Current, read_unix_time_us());
    // The surface counts frames from the end of its last output's.
    let (mut frame, mut frame_end_ns, mut stored_revision) = (Frame(0), read_clock_ns(), 0);
    while hardware.wait_for_message() {
        let (message, now_ns) = (hardware.socket.receive_message(), read_clock_ns());
        let mut moving_actuation = None;
        match message {
            Some((lane @ ..LANE_COUNT, LaneMessage::Request(request))) => {
                surface.handle_request(lane, &request, now_ns)
            }
            Some((lane @ ..LANE_COUNT, LaneMessage::Actuation(actuation)))
                if now_ns < actuation.deadline_ns
                    && surface.handle_actuation(lane, actuation.fencing_token, &actuation.summary) =>
            {
                (frame, frame_end_ns) = (actuation.summary.frame, actuation.deadline_ns);
                moving_actuation = Some(actuation);
            }
            _ => {}
        }
        while now_ns >= frame_end_ns {
            (frame, frame_end_ns) = (frame + 1, frame_end_ns + FRAME_NS);
            surface.check_timeout(frame);
        }
        surface.observe_wall_clock(read_unix_time_us());
        // A setpoint, a raised mark or a start changes the revision, and about once a minute the frame number. The write precedes
        // the movement and the report, so a real device needs a memory that takes much less than a frame, such as FRAM.
        if surface.get_memory().revision != stored_revision {
            let memory = surface.get_memory().clone();
            hardware.write_memory(&memory.to_bytes())?;
            surface.handle_synced(&memory);
            stored_revision = memory.revision;
        }
        if surface.take_changes().any(|change| matches!(change, SurfaceChange::EpochBegan { .. })) {
            let retained = surface.get_memory().summary.map(|last| last.retained).unwrap_or_default();
            hardware.perform_effect(&retained_layout.compute_safe_output(&retained))?;
        } else if let Some(actuation) = moving_actuation {
            hardware.perform_effect(&actuation.output)?;
        }
        if let Some(report) = surface.take_report() {
            (0..LANE_COUNT).for_each(|lane| hardware.socket.send_message(&format!("lane:{lane}"), &report));
        }
    }
    Ok(())
}
