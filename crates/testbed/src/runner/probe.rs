//! The stall probe: a process that tells a stalled machine from a slow protocol.
//!
//! One thread on each core sleeps to a deadline at the highest permitted real-time priority. If that is above the
//! fleet's and the thread wakes late, the core itself did not run. Only the lateness is reported, which understates a
//! stall by up to one period and so never excuses a frame that the stall did not overlap.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use gerrow_fleet::ProcessId;
use gerrow_fleet::supervisor::{EventSender, Supervisor};
use gerrow_record::{Event, FRAME_NS, Process};
use gerrow_runtime::clock::read_monotonic_ns;
use gerrow_runtime::process::{enter_frame_scheduling, find_max_realtime_priority, list_allowed_cores};

/// A stall that costs a frame lasts most of a frame, and this finds each of 17 ms or more. A shorter period would add
/// to the CPU time, in which the probe counts too.
const PERIOD_NS: i64 = FRAME_NS * 3 / 4;
const MIN_STALL_NS: i64 = 2_000_000;
/// Stalls come in bursts, so for this long after one the period is `MIN_STALL_NS`.
const BURST_NS: i64 = 10 * FRAME_NS;

/// The probe's process. Dropping this stops it.
pub struct StallProbe {
    child: Child,
    /// By aircraft.
    watches: Watches,
}

type Watches = Arc<Mutex<BTreeMap<u32, Watch>>>;

/// The processes of one aircraft for which stalls are recorded: the first lane, or else each one on this host.
struct Watch {
    processes: Vec<Process>,
    /// `None` for every core.
    core: Option<usize>,
}

impl Watch {
    fn new(supervisor: &Supervisor, aircraft: u32) -> Self {
        let fleet = supervisor.get_fleet();
        let mut processes = Vec::from_iter(fleet.topology.iter_peers().chain([Process::AIRFRAME]));
        processes.retain(|&process| fleet.is_on_host(ProcessId { aircraft, process }, supervisor.get_host_index()));
        if processes.contains(&Process::SURFACES) {
            processes = vec![Process::SURFACES];
        }
        // Datagrams from other hosts arrive through interrupts on any core.
        Self { processes, core: supervisor.get_core(aircraft).filter(|_| fleet.hosts.len() == 1) }
    }
}

impl StallProbe {
    /// Starts the probe, and records its stalls for the host's aircraft.
    pub fn start_process(supervisor: &Supervisor) -> anyhow::Result<Self> {
        let aircraft_numbers = supervisor.get_fleet().list_aircraft(supervisor.get_host_index());
        let watches =
            BTreeMap::from_iter(aircraft_numbers.into_iter().map(|number| (number, Watch::new(supervisor, number))));
        let pinned_cores: Option<BTreeSet<_>> = watches.values().map(|watch| watch.core).collect();
        let cores = pinned_cores.filter(|cores| !cores.is_empty()).map(Vec::from_iter).unwrap_or(list_allowed_cores()?);
        let mut command = Command::new("/proc/self/exe");
        command.arg0("gerrow").args(["run", "--stall-probe"]).args(cores.iter().map(usize::to_string));
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().context("cannot start the stall probe")?;
        let (output, events) =
            (child.stdout.take().context("the stall probe has no output pipe")?, supervisor.get_event_sender());
        let watches = Watches::new(watches.into());
        let shared_watches = watches.clone();
        thread::spawn(move || record_stalls(output, &shared_watches, &events));
        Ok(Self { child, watches })
    }

    /// Follows a move of the aircraft's processes.
    pub fn watch_aircraft(&self, supervisor: &Supervisor, aircraft: u32) {
        self.watches.lock().expect("no holder panics").insert(aircraft, Watch::new(supervisor, aircraft));
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }
}

impl Drop for StallProbe {
    fn drop(&mut self) {
        // `wait` closes the probe's standard input, on which it exits.
        let _ = self.child.wait();
    }
}

fn record_stalls(output: ChildStdout, watches: &Watches, events: &EventSender) {
    // A process that is not pinned is on every core, and a stall of the whole machine must count once.
    let mut last_ends_ns = HashMap::new();
    for line in BufReader::new(output).lines().map_while(Result::ok) {
        let Ok((core, start_ns, end_ns)) = serde_json::from_str::<(usize, i64, i64)>(&line) else { continue };
        let watches = watches.lock().expect("no holder panics");
        let stalled = watches.iter().filter(|(_, watch)| watch.core.is_none_or(|own_core| own_core == core));
        for id in stalled
            .flat_map(|(&aircraft, watch)| watch.processes.iter().map(move |&process| ProcessId { aircraft, process }))
        {
            let last_end_ns = last_ends_ns.entry(id).or_insert(start_ns);
            let duration_ns = end_ns - start_ns.max(*last_end_ns);
            if duration_ns >= MIN_STALL_NS {
                *last_end_ns = end_ns;
                let duration_us = duration_ns as u64 / 1000;
                let event = match id.process {
                    Process::SURFACES => Event::Stall { duration_us },
                    subject => Event::PeerStall { subject, duration_us },
                };
                events.record_event(id.aircraft, Process::PROBE, end_ns, event);
            }
        }
    }
}

/// The probe's main function. It returns when standard input closes, which a crash of the runner causes too.
pub fn run_stall_probe(cores: &[usize]) -> io::Result<()> {
    let priority = find_max_realtime_priority();
    for &core in cores {
        thread::spawn(move || watch_core(core, priority));
    }
    io::copy(&mut io::stdin(), &mut io::sink()).map(drop)
}

fn watch_core(core: usize, priority: Option<i32>) -> io::Result<()> {
    enter_frame_scheduling(Some(core), priority);
    let mut burst_end_ns = i64::MIN;
    loop {
        let start_ns = read_monotonic_ns();
        let period_ns = if start_ns < burst_end_ns { MIN_STALL_NS } else { PERIOD_NS };
        let deadline_ns = start_ns + period_ns;
        thread::sleep(Duration::from_nanos(period_ns as u64));
        let now_ns = read_monotonic_ns();
        if now_ns - deadline_ns >= MIN_STALL_NS {
            burst_end_ns = now_ns + BURST_NS;
            writeln!(io::stdout(), "[{core},{deadline_ns},{now_ns}]")?;
        }
    }
}
