//! The rules of the surface (P1, P2, P4, P5).

use anyhow::{Context, bail, ensure};
use gerrow_law::driver::{
    Mark, SAFE_STATE_MISSED_FRAMES, SignalLayout, Slot, SurfaceReport, SurfaceRequest, SurfacesActuation,
    SurfacesDriver,
};
use gerrow_law::surface::{Closure, Epoch, LaneGrant, LaneVersions, MAX_LANE_COUNT, SetpointHistory, Summary};
use gerrow_law::{Digest, FRAME_NS, FieldList, Frame, LawDescription, MemoryId, Sequence, Values};
use gerrow_runtime::clock::read_monotonic_ns;

use crate::{TestRig, observe_condition, wait_until};

const FIRST_SETPOINT_MARK: Mark = Mark { sequence: Sequence(9), digest: Digest([3; 16]) };
const SETPOINT_MARK: Mark = Mark { sequence: Sequence(10), digest: Digest([1; 16]) };
const CLOSURE_MARK: Mark = Mark { sequence: Sequence(11), digest: Digest([2; 16]) };
const TIMELY_NS: i64 = FRAME_NS;
const LATE_NS: i64 = 0;
/// From the last actuation to the safe output: its own frame, the missed ones, and four for the transport and the rig.
const MAX_HOLD_NS: i64 = (1 + SAFE_STATE_MISSED_FRAMES as i64 + 4) * FRAME_NS;
/// A busy machine can only prolong the measurement, so the shortest counts.
const HOLD_ATTEMPT_COUNT: usize = 20;

/// Returns the first rule that the drivers of `lane_count` lanes or their surface break. Its memory must be empty.
///
/// The surface leaves the safe output of `law` only by 1% of the range of the first output field.
pub fn check_surfaces_driver(rig: &mut dyn TestRig, law: &LawDescription, lane_count: usize) -> anyhow::Result<()> {
    ensure!([1, MAX_LANE_COUNT].contains(&lane_count), "lane_count is {lane_count}; expected 1 or {MAX_LANE_COUNT}");
    let majority = lane_count / 2 + 1;
    let mut lanes = Lanes::start_boots(rig, law, lane_count)?;
    lanes.expect_no_move(rig, majority, LATE_NS).context("deadline: a late actuation must be discarded")?;
    lanes.expect_no_move(rig, majority - 1, TIMELY_NS).context("majority: a minority must not move the surface")?;

    let old_token = lanes.boots.remove(0).fencing_token;
    lanes.boots.insert(0, Boot::fence_lane(rig, law, 0)?);
    let new_token = std::mem::replace(&mut lanes.boots[0].fencing_token, old_token);
    lanes.expect_no_move(rig, majority, TIMELY_NS).context("fence: a new boot must void the lane's earlier token")?;
    lanes.boots[0].fencing_token = new_token;

    // A later write, or time for a write-behind cache, would hide a setpoint that was reported before it was durable.
    let before = lanes.execute_setpoint(majority, || true).context("output")?;
    drop(lanes);
    rig.restart_devices()?;
    let mut lanes = Lanes::start_boots(rig, law, lane_count)?;
    check_restart(&before, &lanes.boots[0].request_report(None)?)?;

    lanes.setpoint_mark = SETPOINT_MARK;
    let flown_epoch = lanes.check_hold(rig, majority)?;
    lanes.epoch = flown_epoch;
    lanes.expect_no_move(rig, majority, TIMELY_NS).context("epoch: a record of an earlier epoch must be refused")?;

    let mark = lanes.boots[0].request_report(Some((LATE_NS, MemoryId::NONE)))?.high_water_mark;
    ensure!(
        mark == Some(SETPOINT_MARK),
        "deadline: the mark is {mark:?} after a late closure; expected {SETPOINT_MARK:?}"
    );
    let raised = wait_until("the closure's mark", || {
        Ok(Some(lanes.boots[0].request_report(Some((5 * FRAME_NS, MemoryId::NONE)))?)
            .filter(|report| report.durable_mark == Some(CLOSURE_MARK)))
    })?;
    ensure!(raised.is_mark_unproven, "mark: it is proven, although no request has named the surface's memory");
    let before = wait_until("the proof of the mark", || {
        let report = lanes.boots[0].request_report(Some((5 * FRAME_NS, raised.known_epochs.get_memory_id())))?;
        Ok(Some(report).filter(|report| !report.is_mark_unproven))
    })?;

    drop(lanes);
    rig.restart_devices()?;
    let mut lanes = Lanes::start_boots(rig, law, lane_count)?;
    check_restart(&before, &lanes.boots[0].request_report(None)?)?;
    check_lane_move(&mut lanes.boots).context("versions")
}

/// The first lane moves to another host, and the others learn of that later.
fn check_lane_move(boots: &mut [Boot]) -> anyhow::Result<()> {
    let (moved, others) = boots.split_first_mut().expect("a surface has a lane");
    (moved.id, moved.versions) = (rand::random(), LaneVersions { own: 1, latest: 1 });
    moved.request_report(None)?;
    others.iter_mut().for_each(|boot| boot.send_request(None));
    let grants = moved.request_report(None)?.grants;
    let versions = Vec::from_iter(grants.iter().flatten().map(|grant| grant.version));
    ensure!(versions == [1], "the tokens have the versions {versions:?} after a lane's move; expected only its own, 1");
    for boot in others {
        boot.versions.latest = 1;
        let grant = boot.request_report(None)?.grants[boot.lane];
        let is_new = grant.is_some_and(|grant| grant.version == 1 && grant.fencing_token != boot.fencing_token);
        ensure!(is_new, "lane {} has the grant {grant:?}; expected a new token of version 1", boot.lane);
    }
    Ok(())
}

fn check_restart(before: &SurfaceReport, after: &SurfaceReport) -> anyhow::Result<()> {
    let flown_epoch = before.summary.map_or(before.epoch, |summary| summary.epoch);
    let get_memory = |report: &SurfaceReport| {
        let sequences = report.summary.map(|summary| summary.history.sequences);
        (sequences, report.executions.clone(), report.durable_mark, report.known_epochs.contains_epoch(flown_epoch))
    };
    let (memory, expected) = (get_memory(after), get_memory(before));
    ensure!(memory == expected, "durable memory: after a restart the surface has {memory:?}; expected {expected:?}");
    let (epoch, old_epoch) = (after.epoch, before.epoch);
    ensure!(
        after.is_safe() && epoch > old_epoch,
        "epoch: it is {epoch} after a restart; expected a safe one above {old_epoch}"
    );
    let old_tokens: Vec<_> = before.grants.iter().flatten().map(|grant| grant.fencing_token).collect();
    let is_repeated = after.grants.iter().flatten().any(|grant| old_tokens.contains(&grant.fencing_token));
    ensure!(!is_repeated, "fence: one of the fencing tokens {old_tokens:?} was given again after a restart");
    Ok(())
}

/// One boot of a lane.
struct Boot {
    driver: Box<dyn SurfacesDriver>,
    lane: usize,
    id: [u8; 8],
    request_count: u64,
    fencing_token: u64,
    versions: LaneVersions,
}

impl Boot {
    fn fence_lane(rig: &dyn TestRig, law: &LawDescription, lane: usize) -> anyhow::Result<Self> {
        let signals = SignalLayout::from_fields(&law.output_fields)?;
        let driver =
            rig.get_drivers().open_surfaces(&Slot::new(0), lane, &signals).context("cannot open the driver")?;
        let mut boot = Self {
            driver,
            lane,
            id: rand::random(),
            request_count: 0,
            fencing_token: 0,
            versions: LaneVersions::default(),
        };
        boot.fencing_token = boot.request_report(None)?.grants[lane].map_or(0, |grant| grant.fencing_token);
        Ok(boot)
    }

    /// Sends the current request once.
    fn send_request(&mut self, closure: Option<Closure>) {
        self.driver.send_request(&SurfaceRequest {
            boot: self.id,
            number: self.request_count,
            epoch: Epoch(0),
            is_epoch_expired: false,
            marked_through: Default::default(),
            seed: None,
            closure,
            versions: self.versions,
        });
    }

    /// Returns a report that answers a new request. `closure` has how far ahead its deadline is, and the memory that it names.
    fn request_report(&mut self, closure: Option<(i64, MemoryId)>) -> anyhow::Result<SurfaceReport> {
        self.request_count += 1;
        let (boot, number) = (self.id, self.request_count);
        let closure = closure.map(|(remaining_ns, memory_id)| Closure {
            mark: CLOSURE_MARK,
            deadline_ns: read_monotonic_ns() + remaining_ns,
            memory_id,
        });
        let is_answer =
            |grant: LaneGrant| (grant.boot, grant.received_number, grant.answered_number) == (boot, number, number);
        wait_until("a report that answers the lane's request", || {
            self.send_request(closure);
            Ok(std::iter::from_fn(|| self.driver.receive_report())
                .find(|report| report.grants[self.lane].is_some_and(is_answer)))
        })
    }
}

struct Lanes<'a> {
    law: &'a LawDescription,
    boots: Vec<Boot>,
    /// The epoch, the setpoint command and the output of their records.
    epoch: Epoch,
    setpoint_mark: Mark,
    output: Values,
    /// When the last record was sent.
    sent_ns: i64,
}

impl<'a> Lanes<'a> {
    fn start_boots(rig: &dyn TestRig, law: &'a LawDescription, lane_count: usize) -> anyhow::Result<Self> {
        let mut boots =
            (0..lane_count).map(|lane| Boot::fence_lane(rig, law, lane)).collect::<anyhow::Result<Vec<_>>>()?;
        let (fields, mut numbers) = (&law.output_fields, law.output_fields.decode_words(&law.safe_output));
        let field = fields.first().context("the law has no output field")?;
        let offset = if field.is_float() { field.get_span() / 100.0 } else { 1.0 };
        numbers[0] += offset.copysign(field.min.midpoint(field.max) - numbers[0]);
        let output = fields.encode_numbers(numbers);
        Ok(Self {
            law,
            epoch: boots[0].request_report(None)?.epoch,
            setpoint_mark: FIRST_SETPOINT_MARK,
            boots,
            output,
            sent_ns: 0,
        })
    }

    /// The first `lane_count` lanes send the current frame's record, which has a setpoint command.
    fn send_record(&mut self, lane_count: usize, remaining_ns: i64) {
        let (now_ns, history) =
            (read_monotonic_ns(), SetpointHistory::default().create_child(1, Some((0, self.setpoint_mark))));
        self.sent_ns = now_ns;
        let frame = Frame::from_time_ns(now_ns);
        let digest = Digest(u128::from(frame.0).to_le_bytes());
        let summary = Summary {
            epoch: self.epoch,
            frame,
            digest,
            setpoints: self.law.initial_settings,
            history,
            retained: <_>::default(),
        };
        for &mut Boot { ref mut driver, fencing_token, .. } in &mut self.boots[..lane_count] {
            let (output, deadline_ns) = (self.output.clone(), now_ns + remaining_ns);
            driver.send_actuation(&SurfacesActuation { fencing_token, summary, output, deadline_ns });
        }
    }

    fn expect_no_move(&mut self, rig: &dyn TestRig, lane_count: usize, remaining_ns: i64) -> anyhow::Result<()> {
        let summary = self.boots[0].request_report(None)?.summary;
        let has_moved = observe_condition(|| {
            self.send_record(lane_count, remaining_ns);
            rig.read_output().as_ref() == Some(&self.output)
        });
        ensure!(!has_moved && self.boots[0].request_report(None)?.summary == summary, "the surface moved");
        Ok(())
    }

    /// Returns the first report with the durable setpoint command after which `is_shown` holds.
    fn execute_setpoint(
        &mut self,
        lane_count: usize,
        mut is_shown: impl FnMut() -> bool,
    ) -> anyhow::Result<SurfaceReport> {
        let (sequence, mut was_shown) = (self.setpoint_mark.sequence, false);
        wait_until("the output of a majority, and its durable setpoint command", || {
            self.send_record(lane_count, TIMELY_NS);
            let report = self.boots[0].request_report(None)?;
            (self.epoch, was_shown) = (report.epoch, was_shown || is_shown());
            let expected = (FIRST_SETPOINT_MARK.sequence.0..=sequence.0).map(Sequence);
            let is_executed = report.executions.iter().map(|execution| execution.sequence).eq(expected);
            Ok(Some(report).filter(|report| was_shown && is_executed && report.durable_sequence == sequence))
        })
    }

    /// Moves the surface and stops sending. Returns the epoch of its last move, if the safe output follows in time.
    fn check_hold(&mut self, rig: &dyn TestRig, lane_count: usize) -> anyhow::Result<Epoch> {
        let (output, mut min_hold_ns) = (Some(self.output.clone()), i64::MAX);
        for _ in 0..HOLD_ATTEMPT_COUNT {
            self.execute_setpoint(lane_count, || rig.read_output() == output).context("output")?;
            wait_until("the safe output", || {
                Ok((rig.read_output().as_ref() == Some(&self.law.safe_output)).then_some(()))
            })
            .context("timeout")?;
            min_hold_ns = min_hold_ns.min(read_monotonic_ns() - self.sent_ns);
            let flown_epoch = wait_until("a new epoch", || {
                let report = self.boots[0].request_report(None)?;
                Ok(report.summary.filter(|_| report.is_safe()).map(|summary| summary.epoch))
            })
            .context("timeout")?;
            if min_hold_ns <= MAX_HOLD_NS {
                return Ok(flown_epoch);
            }
        }
        let [hold_ms, max_ms] = [min_hold_ns, MAX_HOLD_NS].map(|duration_ns| duration_ns / 1_000_000);
        bail!("timeout: the safe output came {hold_ms} ms after the last actuation; expected at most {max_ms} ms")
    }
}
