//! Every message of the protocol. The order of variants and fields is the wire format.

mod chain;
mod command;
mod device;
mod frame;
mod heartbeat;
mod lane;
mod observation;
mod origin;
mod table;

use arrayvec::ArrayVec;
pub use chain::*;
pub use command::*;
pub use device::*;
pub use frame::*;
use gerrow_law::MemoryId;
use gerrow_law::driver::Mark;
use gerrow_record::{Digest, Frame, Sequence};
pub use heartbeat::*;
pub use lane::*;
pub use observation::*;
pub use origin::*;
use serde::{Deserialize, Serialize};
pub use table::*;

use crate::config::BootId;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
    Uplink { command: SignedCommand, settled_below: SettledBelow },
    /// Channel to controller and gateway.
    Binding(Binding),
    /// Controller to discrete actuator.
    CommandDelivery(CommandDelivery),
    /// Controller or gateway to actuator, and gateway to controller: asks for the command's receipt. Only the gateway
    /// may set `invalidation`.
    Inquiry { command: SignedCommand, invalidation: Option<Invalidation> },
    /// Gateway to actuator: asks for the high-water mark of its device. With `raise`, the reply waits until that is durable.
    MarkRequest { nonce: u64, raise: Option<MarkRaise> },
    /// Actuator to gateway: the device's mark, read after the request arrived. `None` if it has none. `unproven_memory`
    /// names the device's memory if an earlier one may have had a higher mark.
    MarkReply { nonce: u64, mark: Option<Mark>, unproven_memory: Option<MemoryId> },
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
    /// Gateway to onboard process: asks for a [`ProbeEcho`] in the next heartbeat, which `is_urgent` makes due.
    GroundProbe { nonce: u64, is_urgent: bool },
    /// Lane to computer: `floor` is already used, so a time behind it must move past it.
    ClockFloor { floor: Frame },
    /// Between onboard processes: prompts the receiver to check its clock.
    ClockHint,
    /// Lane to lane.
    LaneState(Box<LaneState>),
    /// Sensor to gateway, which sends it back. `sent_ns` is on the monotonic clock of `boot`.
    LinkProbe { boot: BootId, sent_ns: i64 },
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
    /// Gateway to channel: the gateway has rejected these commands, so they are not bound any more.
    Withdrawal(Vec<Sequence>),
    /// Controller to gateway: its log holds these records of rejected commands, which the gateway has just sent.
    RecordsHeld(MarkPage),
    /// Channel to discrete actuator: asks for a [`Message::DeviceMemory`].
    DeviceMemoryRequest,
    /// Discrete actuator to channel: its device's memory, at each change and on request.
    DeviceMemory(MemoryId),
    /// Between the gateway and a channel, and between computers.
    Table(TableMessage),
}
