//! One lane of three, whose peers, computers and surface the test plays.

mod agreement;
mod receipts;
mod start;
mod status;

use gerrow_law::surface::{KnownEpochs, LaneGrant, SurfaceRequest};
use gerrow_record::{Digest, Epoch, FRAME_NS};

use super::*;
use crate::fixtures::*;
use crate::message::{Incarnation, Proof};

const PEERS: [Process; 2] = [Process::LANES[1], Process::LANES[2]];

/// Returns the first report of a surface without a record, in [`EPOCH`], that has fenced the first lane.
fn create_report() -> SurfaceReport {
    SurfaceReport {
        epoch: EPOCH,
        number: 1,
        known_epochs: KnownEpochs { first: EPOCH, earlier: Default::default() },
        summary: None,
        grants: [
            Some(LaneGrant { boot: BOOT.0, fencing_token: 7, version: 0, received_number: 0, answered_number: 0 }),
            None,
            None,
        ],
        executions: Default::default(),
        durable_sequence: Default::default(),
        high_water_mark: None,
        durable_mark: None,
        is_mark_unproven: false,
        clock_frame: Frame(0),
        recent_outputs: 0,
        missed_frames: Some(crate::message::MissedFrames { first_frame: Frame(0), count: 0 }),
    }
}

fn boot_lane() -> (Lane, TestProcess) {
    (Lane::new(0, &create_config(Process::SURFACES)), TestProcess::new(Process::SURFACES))
}

/// Returns the first lane in [`FRAME`], in which it has started on [`create_report`].
fn start_lane() -> (Lane, TestProcess) {
    let (mut lane, mut process) = boot_lane();
    for frame in [FRAME - 17, FRAME] {
        process.set_frame(frame);
        deliver_report(&mut lane, &mut process, &create_report());
    }
    assert!(lane.frames.is_started());
    process.outbox.clear();
    (lane, process)
}

fn deliver_report(lane: &mut Lane, process: &mut TestProcess, report: &SurfaceReport) {
    lane.handle_surface_report(report, &mut process.create_context());
    lane.poll(&mut process.create_context());
}

fn take_requests(process: &mut TestProcess) -> Vec<SurfaceRequest> {
    take_actions(&mut process.outbox.actions, |action| match action {
        Action::Actuate(Actuation::SurfaceRequest(request)) => Some(*request),
        _ => None,
    })
}

fn create_first_record(frame: Frame) -> CertifiedRecord {
    certify_record(create_record(frame, Digest::GENESIS))
}

/// Returns [`create_report`] after the first record, of `frame`, has moved the surface.
fn create_moved_report(frame: Frame) -> SurfaceReport {
    let CertifiedRecord { record, digest, .. } = create_first_record(frame);
    SurfaceReport {
        number: 2,
        summary: Some(record.create_summary(digest)),
        recent_outputs: u64::MAX,
        ..create_report()
    }
}

fn create_delivery(certified: CertifiedRecord) -> Message {
    let proofs = Process::CHANNELS.map(|channel| Some(Proof::new(get_keys(channel), certified.digest)));
    Message::Delivery(Delivery { record: certified.record, proofs })
}
