//! One lane of three, whose peers and computers the test plays.

mod agreement;
mod outputs;
mod recovery;
mod setpoints;

use gerrow_record::{Digest, Topology};

use super::*;
use crate::fixtures::*;
use crate::keys::derive_key_rings;
use crate::message::Proof;

const PEERS: [Process; 2] = [Process::LANES[1], Process::LANES[2]];

/// Returns the first lane in [`FRAME`]. It has recovered in [`HISTORY`], and has no lock.
fn start_lane() -> (Lane, TestProcess) {
    let mut lane =
        Lane::new(0, &NodeConfig { last_recorded_frame: Some(FRAME - 1), ..create_config(Process::SURFACES) });
    lane.recovery = None;
    lane.agreement.join_history(HISTORY);
    (lane, TestProcess::new(Process::SURFACES))
}

/// Returns the state of a peer that has recovered and holds no record.
fn create_state(frame: Frame) -> LaneState {
    LaneState {
        frame,
        history: HISTORY,
        is_recovering: false,
        is_request: false,
        lock: None,
        accepted: None,
        applied: Default::default(),
        confirmed: Frame(0),
        confirmed_output: Frame(0),
        outputs: None,
        deliveries: Default::default(),
    }
}

fn create_first_record(frame: Frame) -> CertifiedRecord {
    certify_record(create_record(frame, Digest::GENESIS))
}

fn create_delivery(certified: CertifiedRecord) -> Message {
    let proofs = Process::CHANNELS.map(|channel| Some(Proof::new(get_keys(channel), certified.digest)));
    Message::Delivery(Delivery { record: certified.record, proofs })
}

fn create_single_lane() -> TestProcess {
    let mut process = TestProcess::new(Process::SURFACES);
    process.endpoint.codec.keys =
        derive_key_rings(&[0; 32], 0, Topology::ONE_LANE).remove(Process::SURFACES.get_index());
    process
}
