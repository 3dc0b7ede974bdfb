//! A valve, a starter or a release. [`DiscreteDevice`] has its rules, and this adds the clock, the memory and the solenoid.

use std::io;

use gerrow::MemoryId;
use gerrow::device::{DeviceMemory, DiscreteDevice, EffectResult, MemoryFreshness};

use super::{Hardware, read_clock_ns};

pub fn serve_actuator(hardware: &Hardware) -> io::Result<()> {
    // This memory is part of the device, and is written before each effect and reply. So it is always current.
    let stored = hardware.read_memory(DeviceMemory::from_bytes)?;
    let mut device = DiscreteDevice::start(stored, MemoryFreshness::Current, MemoryId(rand::random()));
    let mut stored_revision = 0;
    let mut store_memory = |device: &mut DiscreteDevice| {
        let memory = device.get_memory().clone();
        if memory.revision != stored_revision {
            hardware.write_memory(&memory.to_bytes())?;
            device.handle_synced(&memory);
            stored_revision = memory.revision;
        }
        io::Result::Ok(())
    };
    while hardware.wait_for_message() {
        let Some(request) = hardware.socket.receive_message() else { continue };
        if let Some(actuation) = device.handle_request(&request, read_clock_ns()) {
            // After a power cut from here on, the command is unknown.
            store_memory(&mut device)?;
            // The deadline is checked again, since the write takes time.
            let frame = actuation.find_execution_frame(read_clock_ns());
            if frame.is_some() {
                hardware.perform_effect(&actuation.command_id)?;
            }
            device.finish_effect(frame.map_or(EffectResult::NotStarted, EffectResult::Applied));
        }
        store_memory(&mut device)?;
        hardware.socket.send_message(hardware.name, &device.create_reply(&request));
    }
    Ok(())
}
