//! The stall probe: a process that tells a stalled machine from a slow protocol.
//!
//! One thread on each core sleeps to a deadline at the highest permitted real-time priority. If that is above the
//! fleet's and the thread wakes late, the core itself did not run. Only the lateness is reported, which understates a
//! stall by up to one period and so never excuses a frame that the stall did not overlap.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, BufRead, BufReader, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdout, Command, Stdio};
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
pub struct StallProbe(Child);

impl StallProbe {
    /// Starts the probe, and records its stalls for each first lane, and for each process on another host
    /// than that one.
    pub fn start_process(supervisor: &Supervisor, host_index: usize) -> anyhow::Result<Self> {
        let (allowed_cores, fleet) = (list_allowed_cores()?, supervisor.get_fleet());
        let is_watched = |&id: &ProcessId| {
            let has_first_lane = supervisor.is_local(ProcessId { process: Process::SURFACES, ..id });
            id.process == Process::SURFACES || !has_first_lane
        };
        let mut processes_by_core: BTreeMap<usize, Vec<ProcessId>> = BTreeMap::new();
        for id in fleet.iter_processes(host_index).filter(is_watched) {
            // Datagrams from other hosts arrive through interrupts on any core.
            let own_core = supervisor.get_core(id.aircraft).filter(|_| fleet.hosts.len() == 1);
            for core in own_core.map_or_else(|| allowed_cores.clone(), |core| vec![core]) {
                processes_by_core.entry(core).or_default().push(id);
            }
        }
        let mut command = Command::new("/proc/self/exe");
        command.arg0("gerrow").args(["run", "--stall-probe"]).args(processes_by_core.keys().map(usize::to_string));
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().context("cannot start the stall probe")?;
        let (output, events) =
            (child.stdout.take().context("the stall probe has no output pipe")?, supervisor.get_event_sender());
        thread::spawn(move || record_stalls(output, &processes_by_core, &events));
        Ok(Self(child))
    }

    pub fn get_pid(&self) -> u32 {
        self.0.id()
    }
}

impl Drop for StallProbe {
    fn drop(&mut self) {
        // `wait` closes the probe's standard input, on which it exits.
        let _ = self.0.wait();
    }
}

fn record_stalls(output: ChildStdout, processes_by_core: &BTreeMap<usize, Vec<ProcessId>>, events: &EventSender) {
    // A process that is not pinned is on every core, and a stall of the whole machine must count once.
    let mut last_ends_ns = HashMap::new();
    for line in BufReader::new(output).lines().map_while(Result::ok) {
        let Ok((core, start_ns, end_ns)) = serde_json::from_str::<(usize, i64, i64)>(&line) else { continue };
        for &id in processes_by_core.get(&core).into_iter().flatten() {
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
