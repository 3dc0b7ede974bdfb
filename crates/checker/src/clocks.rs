//! P4: frame times agree with the host's own clock, nothing is applied late, and no sample precedes its frame.

use gerrow_record::{ClockId, FRAME_NS, Frame, Process, RecordedEvent};

use crate::Promise;
use crate::context::{Context, get_max_delay_ns};
use crate::evidence::Sample;
use crate::frames::tally::Tally;
use crate::impairments::{Kind, SECOND_NS};

/// Between a process's frame clock and that clock as its `Clock` events show it.
const OWN_CLOCK_TOLERANCE_NS: i64 = 1_000_000;
/// Between the frame clocks of two processes, on top of the bus's injected delay.
pub const SYNC_TOLERANCE_NS: i64 = 5_000_000;
/// In each period, frame time may gain or lose at most one frame against the host's clock.
const RATE_PERIOD_NS: i64 = 10 * SECOND_NS;

/// Where a frame boundary was on a host's clock.
#[derive(Clone, Copy)]
struct Anchor {
    clock: ClockId,
    frame: Frame,
    boundary_ns: i64,
}

#[derive(Clone, Default)]
pub struct Clocks {
    /// Each process's frame time minus its host's time.
    offsets_ns: [Option<i64>; Process::COUNT],
    /// The aligned time of each process's last `Clock` event.
    set_times_ns: [i64; Process::COUNT],
    /// By lane.
    anchors: [Option<Anchor>; 3],
}

impl Clocks {
    pub fn set_clock(&mut self, event: &RecordedEvent, frame_time_ns: i64) {
        self.set_times_ns[event.timed.process.get_index()] = event.aligned_ns;
        self.offsets_ns[event.timed.process.get_index()] = Some(frame_time_ns.saturating_sub(event.timed.time_ns));
    }

    pub fn forget_clock(&mut self, process: Process) {
        self.offsets_ns[process.get_index()] = None;
        self.forget_anchor(process);
    }

    /// Allows the frame clock of `process` to step against its host's.
    pub fn forget_anchor(&mut self, process: Process) {
        if let Some(lane) = process.get_lane() {
            self.anchors[lane] = None;
        }
    }

    /// Returns whether `event` precedes `frame` by its process's own clock.
    pub fn is_early(&self, event: &RecordedEvent, frame: Frame) -> bool {
        self.read_own_clock_ns(event).is_some_and(|frame_time_ns| frame_time_ns < frame.get_start_ns())
    }

    pub fn read_own_clock_ns(&self, event: &RecordedEvent) -> Option<i64> {
        self.offsets_ns[event.timed.process.get_index()].map(|offset_ns| event.timed.time_ns.saturating_add(offset_ns))
    }

    /// Checks that `event` happened from the start of `first` to the end of `last`, by its process's own clock.
    pub fn judge_own_time(
        &self,
        context: &mut Context,
        event: &RecordedEvent,
        action: &str,
        first: Frame,
        last: Frame,
    ) {
        let (process, time_ns) = (event.timed.process, event.aligned_ns);
        let Some(frame_time_ns) = self.read_own_clock_ns(event) else { return };
        let early_ns = first.get_start_ns().saturating_sub(frame_time_ns);
        let late_ns = frame_time_ns.saturating_sub((last + 1).get_start_ns());
        // A clock fault moves the local clock without a `Clock` event, and the error stays until the next one.
        let is_excused = || {
            let (impairments, set_ns) = (&context.impairments, self.set_times_ns[process.get_index()]);
            impairments.find_affected(&[Kind::Clock], set_ns..=time_ns).has_any(process)
                || impairments.find_byzantine(time_ns).has_any(process)
        };
        if early_ns.max(late_ns) > OWN_CLOCK_TOLERANCE_NS && !is_excused() {
            let (frame, relation) =
                if early_ns > 0 { (first, "before the frame began") } else { (last, "after the deadline") };
            let detail = format!("{process} {action} {} us {relation}, by its own clock", early_ns.max(late_ns) / 1000);
            context.add_violation(Promise::P4, frame, detail);
        }
    }

    pub fn judge_applied(
        &mut self,
        context: &mut Context,
        event: &RecordedEvent,
        lane: usize,
        frame: Frame,
        offset_us: u32,
    ) {
        let offset_ns = i64::from(offset_us) * 1000;
        if offset_ns >= FRAME_NS {
            context.add_violation(Promise::P4, frame, format!("the output was applied at offset_us {offset_us}"));
        } else {
            self.judge_own_time(context, event, "applied an output", frame, frame);
        }
        let anchor = Anchor { clock: event.clock, frame, boundary_ns: event.timed.time_ns.saturating_sub(offset_ns) };
        self.judge_rate(context, lane, anchor, event.aligned_ns);
    }

    fn judge_rate(&mut self, context: &mut Context, lane: usize, current: Anchor, aligned_ns: i64) {
        let previous = self.anchors[lane].filter(|previous| previous.clock == current.clock).unwrap_or(current);
        let elapsed_ns = current.boundary_ns.saturating_sub(previous.boundary_ns);
        let error_ns = (current.frame.get_start_ns() - previous.frame.get_start_ns()).saturating_sub(elapsed_ns);
        let is_within_bound = error_ns.saturating_abs() <= FRAME_NS * (1 + elapsed_ns / RATE_PERIOD_NS);
        let span = aligned_ns.saturating_sub(elapsed_ns)..=aligned_ns;
        if !is_within_bound && context.impairments.are_clocks_bounded(Process::LANES[lane], span) {
            let (error_us, elapsed_ms) = (error_ns / 1000, elapsed_ns / 1_000_000);
            let detail = format!("frame time moved {error_us} us against the host's clock in {elapsed_ms} ms");
            context.add_violation(Promise::P4, current.frame, detail);
        }
        self.anchors[lane] = Some(if is_within_bound && elapsed_ns < RATE_PERIOD_NS { previous } else { current });
    }
}

/// Checks, on each lane's host, that its device accepted nothing late and that no input was sampled early.
pub fn judge_host_times(context: &mut Context, tally: &Tally, samples: &[Option<&Sample>; 3]) {
    let frame = tally.frame;
    let tolerance_ns = SYNC_TOLERANCE_NS + get_max_delay_ns(&context.conditions.bus);
    for (index, application) in tally.applications.iter().enumerate() {
        let (Some(application), lane) = (application, Process::LANES[index]) else { continue };
        // A lane whose clock steps back during a pause applies the frame long after its peers.
        let span = application.moment.aligned_ns..=application.moment.aligned_ns;
        let late_ns = tally.measure_arrival_ns(index).map_or(0, |offset_ns| offset_ns.saturating_sub(FRAME_NS));
        if late_ns > OWN_CLOCK_TOLERANCE_NS && context.impairments.are_clocks_bounded(lane, span.clone()) {
            let detail = format!("device:{index} accepted an output {} us after the deadline", late_ns / 1000);
            context.add_violation(Promise::P4, frame, detail);
        }
        for (sensor, sample) in Process::SENSORS.into_iter().zip(samples) {
            let early_ns =
                sample.and_then(|sample| application.measure_offset_ns(sample.moment)).map_or(0, i64::saturating_neg);
            if early_ns > tolerance_ns
                && context.impairments.are_clocks_bounded(lane, span.clone())
                && context.impairments.are_clocks_bounded(sensor, tally.aligned_ns..=tally.aligned_ns)
                && !context.impairments.find_byzantine(tally.aligned_ns).has_any(sensor)
                && !context.impairments.may_computers_be_split(tally.aligned_ns)
            {
                let detail = format!("{sensor} sampled {} us before the frame began at {lane}", early_ns / 1000);
                context.add_violation(Promise::P4, frame, detail);
            }
        }
    }
}
