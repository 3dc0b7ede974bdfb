//! How a host's processes use the machine. These settings differ between hosts without affecting a promise.

use std::env;
use std::fmt::Display;
use std::num::NonZeroUsize;
use std::str::FromStr;

use anyhow::anyhow;

use crate::Fleet;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RuntimeOptions {
    /// `GERROW_REALTIME`: take `SCHED_FIFO` where permitted. It keeps other load from costing frames, and is on for a
    /// fleet on one host. With several hosts it is off, because a process would preempt the threads that carry its
    /// datagrams, which cost 10 to 25 times the missed frames. Turn it on there only if hardware or threads above
    /// priority 11 carry them, with no tunnel or switch in user space (journal/decisions/normal-priority.md).
    pub uses_realtime: bool,
    /// `GERROW_PIN`: keep an aircraft's processes on one core, where a wake-up needs no inter-processor interrupt.
    pub pins_aircraft: bool,
    /// `GERROW_CORES`: pin to only this many cores of the affinity mask. Packing saved no CPU and cost frames, so it
    /// is off; set it to keep the other cores free for other work (journal/decisions/overload.md).
    pub core_count: Option<NonZeroUsize>,
    /// `GERROW_PLAIN_CALLS`: one system call for each datagram. It costs about 2% more CPU, so it is off; turn it on to
    /// measure what `recvmmsg` and `sendmmsg` save (journal/decisions/event-loop.md).
    pub uses_plain_calls: bool,
    /// `GERROW_SHEDDING`: suspend some aircraft's processes while the cores can't fly all (journal/decisions/shedding.md).
    pub sheds_overload: bool,
}

impl RuntimeOptions {
    pub fn read_environment(fleet: &Fleet) -> anyhow::Result<Self> {
        Ok(Self {
            uses_realtime: read_variable("GERROW_REALTIME")?.unwrap_or(fleet.hosts.len() == 1),
            pins_aircraft: read_variable("GERROW_PIN")?.unwrap_or(true),
            core_count: read_variable("GERROW_CORES")?,
            sheds_overload: read_variable("GERROW_SHEDDING")?.unwrap_or(true),
            uses_plain_calls: read_variable("GERROW_PLAIN_CALLS")?.unwrap_or(false),
        })
    }
}

fn read_variable<T: FromStr<Err: Display>>(name: &str) -> anyhow::Result<Option<T>> {
    let Some(text) = env::var_os(name) else { return Ok(None) };
    let value = text.to_string_lossy().to_ascii_lowercase().parse();
    value.map(Some).map_err(|error| anyhow!("{name} is {text:?}: {error}"))
}
