//! The devices' side, with a thread for each device. Files stand for their hardware: `NAME.memory` for non-volatile
//! memory, and a line of `NAME.effects` for a movement.

mod surface;
mod valve;

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::SystemTime;

use gerrow::stored::DecodeError;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

use super::drivers::Socket;

pub const LANE_COUNT: usize = 3;

/// Dropping it cuts the devices' power.
pub struct Firmware {
    is_powered: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Firmware {
    pub fn start_devices(directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        let mut firmware = Self { is_powered: Arc::new(AtomicBool::new(true)), threads: Vec::new() };
        for name in ["surface", "actuator:cargo", "actuator:engine", "actuator:fuel"] {
            let hardware = Hardware {
                name,
                socket: Socket::bind_name(directory, &format!("{name}.device"))?,
                directory: directory.to_owned(),
                effects: File::options().create(true).append(true).open(directory.join(format!("{name}.effects")))?,
                is_powered: firmware.is_powered.clone(),
            };
            let serve_device = if name == "surface" { surface::serve_lanes } else { valve::serve_actuator };
            // A device whose memory fails stops, since it could no longer keep its promises.
            let run_device = move || serve_device(&hardware).unwrap_or_else(|error| eprintln!("{name}: {error}"));
            firmware.threads.push(thread::spawn(run_device));
        }
        Ok(firmware)
    }
}

impl Drop for Firmware {
    fn drop(&mut self) {
        self.is_powered.store(false, Ordering::Relaxed);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

struct Hardware {
    name: &'static str,
    socket: Socket,
    directory: PathBuf,
    effects: File,
    is_powered: Arc<AtomicBool>,
}

impl Hardware {
    /// Waits for a message, or for at most 5 ms. Returns false once the power is cut.
    fn wait_for_message(&self) -> bool {
        let _ =
            poll(&mut [PollFd::new(&self.socket, PollFlags::IN)], Some(&Timespec { tv_sec: 0, tv_nsec: 5_000_000 }));
        self.is_powered.load(Ordering::Relaxed)
    }

    fn read_memory<T>(&self, decode: fn(&[u8]) -> Result<T, DecodeError>) -> io::Result<Option<T>> {
        match fs::read(self.directory.join(format!("{}.memory", self.name))) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            result => decode(&result?).map(Some).map_err(io::Error::other),
        }
    }

    /// Returns once `memory` is durable. A power cut leaves the old contents or the new.
    fn write_memory(&self, memory: &[u8]) -> io::Result<()> {
        let [new_path, path] = ["new", "memory"].map(|suffix| self.directory.join(format!("{}.{suffix}", self.name)));
        fs::write(&new_path, memory)?;
        File::open(&new_path)?.sync_data()?;
        fs::rename(new_path, path)?;
        File::open(&self.directory)?.sync_all()
    }

    fn perform_effect(&self, effect: &impl Serialize) -> io::Result<()> {
        (&self.effects).write_all((serde_json::to_string(effect)? + "\n").as_bytes())
    }
}

/// Returns the time on the clock of every `deadline_ns`.
pub fn read_clock_ns() -> i64 {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

/// Returns a number above the fencing tokens and epochs of all earlier starts.
fn read_unix_time_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}
