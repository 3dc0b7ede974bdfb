//! Measures when cores of the machine did not run. A stalled core stops several processes at once, which is more than the
//! one fault that costs no frame, and `gerrow up` and `gerrow host` record no such stall.

use std::ops::Range;
use std::process::{Child, Command, Stdio};

use gerrow_record::FRAME_NS;
use gerrow_runtime::process::list_allowed_cores;
use tempfile::NamedTempFile;

/// The probe of `gerrow run`, on every usable core.
pub struct StallProbe {
    child: Child,
    output: NamedTempFile,
}

impl StallProbe {
    pub fn start_process() -> Self {
        let (mut command, output) = (Command::new(env!("CARGO_BIN_EXE_gerrow")), NamedTempFile::new().unwrap());
        command.args(["run", "--stall-probe"]).args(list_allowed_cores().unwrap().iter().map(usize::to_string));
        Self { child: command.stdin(Stdio::piped()).stdout(output.reopen().unwrap()).spawn().unwrap(), output }
    }

    /// Returns for how much of `span_ns`, on `CLOCK_BOOTTIME`, at least one core was stalled, in whole frames.
    pub fn count_stalled_frames(&self, span_ns: Range<i64>) -> u64 {
        let text = std::fs::read_to_string(&self.output).unwrap();
        let stalls = text.lines().filter_map(|line| serde_json::from_str(line).ok());
        let mut stalls = Vec::from_iter(stalls.map(|[_core, start_ns, end_ns]: [i64; 3]| (start_ns, end_ns)));
        stalls.sort_unstable();
        let (mut stalled_ns, mut counted_through_ns) = (0, span_ns.start);
        for (start_ns, end_ns) in stalls {
            stalled_ns += (end_ns.min(span_ns.end) - start_ns.max(counted_through_ns)).max(0);
            counted_through_ns = counted_through_ns.max(end_ns);
        }
        (stalled_ns / FRAME_NS) as u64
    }

    /// A stall that costs five consecutive frames lasts through the three in the middle.
    pub fn explains_safe_state(&self, span_ns: Range<i64>) -> bool {
        self.count_stalled_frames(span_ns) >= 3
    }
}

impl Drop for StallProbe {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}
