//! How a host's processes use the machine. These settings differ between hosts without affecting a promise.

use std::env;
use std::fmt::Display;
use std::num::NonZeroUsize;
use std::str::FromStr;

use anyhow::anyhow;
use gerrow_record::{Process, Role};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RuntimeOptions {
    /// `GERROW_REALTIME`: take `SCHED_FIFO` where permitted.
    pub uses_realtime: bool,
    /// `GERROW_EQUAL_PRIORITIES`: one priority for all processes. It saves about five context switches a frame, and is
    /// off because that saved no measurable CPU time. Turn it on to compare latency (journal/event-loop.md).
    pub uses_equal_priorities: bool,
    /// `GERROW_PIN`: keep an aircraft's processes on one core, where a wake-up needs no inter-processor interrupt.
    pub pins_aircraft: bool,
    /// `GERROW_CORES`: pin to only this many cores of the affinity mask.
    pub core_count: Option<NonZeroUsize>,
    /// `GERROW_PLAIN_CALLS`: one system call for each datagram. It gains nothing, so it is off; turn it on to measure
    /// what `recvmmsg` and `sendmmsg` save (journal/event-loop.md).
    pub uses_plain_calls: bool,
}

impl RuntimeOptions {
    pub fn read_environment() -> anyhow::Result<Self> {
        Ok(Self {
            uses_realtime: read_variable("GERROW_REALTIME")?.unwrap_or(true),
            uses_equal_priorities: read_variable("GERROW_EQUAL_PRIORITIES")?.unwrap_or(false),
            pins_aircraft: read_variable("GERROW_PIN")?.unwrap_or(true),
            core_count: read_variable("GERROW_CORES")?,
            uses_plain_calls: read_variable("GERROW_PLAIN_CALLS")?.unwrap_or(false),
        })
    }

    /// Earlier stages of a frame outrank later ones. On a shared core each stage then runs once, with all of its
    /// input queued, instead of once for each datagram.
    pub(super) fn get_priority(&self, process: Process) -> Option<i32> {
        let priority = match process.get_role() {
            Role::Gateway => return None,
            _ if self.uses_equal_priorities => 11,
            // The airframe, too: without it there are no samples, and the repairs that follow could starve it for good.
            Role::Sensor(_) | Role::OffBus => 14,
            Role::Channel(_) => 13,
            Role::Controller(_) => 12,
            Role::Surfaces | Role::DiscreteActuator => 11,
        };
        self.uses_realtime.then_some(priority)
    }
}

fn read_variable<T: FromStr<Err: Display>>(name: &str) -> anyhow::Result<Option<T>> {
    let Some(text) = env::var_os(name) else { return Ok(None) };
    let value = text.to_string_lossy().to_ascii_lowercase().parse();
    value.map(Some).map_err(|error| anyhow!("{name} is {text:?}: {error}"))
}
