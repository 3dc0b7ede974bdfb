//! Every message of the protocol. The order of variants and fields is the wire format.

mod chain;
mod command;
mod frame;
mod heartbeat;
mod lane;
mod observation;
mod origin;

use arrayvec::ArrayVec;
pub use chain::*;
pub use command::*;
pub use frame::*;
use gerrow_law::driver::Mark;
use gerrow_record::{Digest, Frame, Sequence};
pub use heartbeat::*;
pub use lane::*;
pub use observation::*;
pub use origin::*;
use serde::{Deserialize, Serialize};

use crate::config::BootId;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a box would allocate in every frame")]
pub enum Message {
    /// Sensor to channel, and on request to lane.
    Sample(Sample),
    /// Channel to channel.
    Exchange(Exchange),
    /// Channel to controller.
    Vote(Vote),
    /// Controller to lane.
    Delivery(Delivery),
    /// Lane to computer: a confirmation, a request for repair, or the reply to a request.
    Status(Status),
    /// Channel to lane.
    StatusRequest,
    /// Channel to channel. Bit N of `chunk_mask` asks for chunk N.
    StateRequest { state_digest: Digest, chunk_mask: u64 },
    /// Channel to channel.
    StateChunk(StateChunk),
    /// Gateway to channel, and channel to channel for a command that no receipt releases.
    Uplink { command: SignedCommand, release: Release },
    /// Channel to controller and gateway.
    Binding(Binding),
    /// Controller to discrete actuator.
    CommandDelivery(CommandDelivery),
    /// Controller or gateway to actuator, and gateway to controller: asks for the command's receipt. Only the gateway
    /// may set `close`.
    Inquiry { command: SignedCommand, close: bool },
    /// Gateway to actuator: asks for the mark of its device. The device first raises it to `closure`, unless the end of
    /// the given frame has passed.
    MarkRequest { nonce: u64, closure: Option<(Mark, Frame)> },
    /// Actuator to gateway: the device's durable mark, read after the request arrived. `None` if it has none.
    /// With `is_unproven`, the device may have forgotten a higher one.
    MarkReply { nonce: u64, mark: Option<Mark>, is_unproven: bool },
    /// Actuator to controller: the command has no receipt, and is or is not being executed.
    InquiryReply { sequence: Sequence, in_progress: bool },
    /// A command with its receipt, if any. It authenticates itself, so any process may relay it.
    Entry(LogEntry),
    /// Gateway to controller: asks for the records that have no child in its log. A channel answers with its highest
    /// command, below which it binds none.
    HeadRequest { nonce: u64, below: Option<Mark> },
    /// Controller to gateway, in descending order. Only the last page is not full.
    Heads { nonce: u64, marks: MarkPage },
    /// Between the gateway and a controller, in either direction.
    RecordRequest(RecordRequest),
    /// The answer to a [`RecordRequest`] or to the gateway's inquiry, or records that the gateway has just journaled.
    /// A controller that has none of the requested records sends an empty one.
    Records(Box<ArrayVec<ChainEntry, PAGE_ENTRIES>>),
    /// Between onboard processes. By `boot`, a computer observes a restart.
    ClockProbe { nonce: u64, boot: BootId },
    /// The header's `sent_ns` is the clock reading.
    ClockReply { nonce: u64, synchronized: bool, boot: BootId },
    /// Onboard process to gateway.
    Heartbeat(Heartbeat),
    /// Gateway to onboard process: asks for a heartbeat that repeats `nonce`.
    Challenge { nonce: u64 },
    /// Lane to computer: `floor` is already used, so a time behind it must move past it.
    ClockFloor { floor: Frame },
    /// Between onboard processes: prompts the receiver to check its clock.
    ClockHint,
    /// Lane to lane.
    LaneState(Box<LaneState>),
    /// Channel to sensor, in a repair.
    SampleRequest,
    /// Channel to sensor: asks it to send its samples to the lanes too, for a while.
    AttestationRequest,
    /// Lane to channel: the sample that this sensor sent to the lane.
    Attestation { sensor: u8, sample: Sample },
    /// Channel to gateway: this command has been eligible for a whole execution window, and has no receipt.
    ReceiptOverdue(Sequence),
    /// Channel to gateway: the law fails with this setpoint and succeeds without it, or overruns the frame with it.
    SetpointFailed(Sequence),
    /// Gateway to onboard process: asks for the observations of `boot` from `first_index` on, in the next heartbeats.
    ObservationRequest { boot: BootId, first_index: u64 },
    /// Controller to gateway: its log has no outcome for the command of this probe.
    Denial(SignedCommand),
    /// Gateway to channel: the gateway has given these commands up, so they are not bound any more.
    Withdrawal(Vec<Sequence>),
    /// Controller to gateway: its log holds these records of rejected commands, which the gateway has just sent.
    RecordsHeld(MarkPage),
}
