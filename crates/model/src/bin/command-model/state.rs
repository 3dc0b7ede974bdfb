//! The model's state.

use std::collections::{BTreeMap, BTreeSet};

pub type Frame = u8;
/// The order of acceptance. An ID that a later journal accepts again gets a new one.
pub type Sequence = u8;
pub type CommandId = u8;
pub type MemoryId = u8;

/// A signed version. Once sent, it can reach any channel at any time, repeatedly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Version {
    pub sequence: Sequence,
    pub id: CommandId,
    pub memory_id: MemoryId,
    pub predecessor: Option<Sequence>,
    pub release_frame: Frame,
    pub expiry: Frame,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Phase {
    /// The gateway signs it until its deadline.
    Open,
    /// It can no longer execute, and has no outcome yet.
    Expired,
    /// It had no outcome in a journal that was not proven current, which may lack versions of it.
    Inherited,
    Final,
}

#[derive(Clone, Copy, Debug, Hash)]
pub struct Row {
    pub id: CommandId,
    pub phase: Phase,
    pub deadline: Frame,
    /// What a new leader reads as `deadline`.
    pub stored_deadline: Frame,
    /// The memory that the latest version names.
    pub memory_id: Option<MemoryId>,
    pub max_signed_expiry: Frame,
}

#[derive(Clone, Default, Hash)]
pub struct Journal {
    pub rows: BTreeMap<Sequence, Row>,
    /// The IDs that clients have generated with this journal's prefix.
    pub prefixed_ids: BTreeSet<CommandId>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub enum Recovery {
    /// Versions that the journal lacks can execute until this frame.
    Waiting(Frame),
    #[default]
    Complete,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct Memory {
    pub id: MemoryId,
    pub settled_through: Sequence,
    /// The list of outcomes has one entry. The product's has 64.
    pub last_executed: Sequence,
    pub evicted_through: Sequence,
}

#[derive(Clone, Copy, Default, Hash)]
pub struct Device {
    pub current: Memory,
    pub sealed: Option<Memory>,
}

#[derive(Clone, Hash)]
pub enum Backup {
    Journal(BTreeMap<Sequence, Row>),
    /// A device's index and disk.
    Device(usize, Device),
}

#[derive(Clone, Default, Hash)]
pub struct State {
    /// Each healthy clock shows this frame or the next.
    pub frame: Frame,
    pub journal: Journal,
    pub recovery: Recovery,
    /// The rows in the memory of a replaced leader that still runs.
    pub deposed_rows: BTreeMap<Sequence, Row>,
    pub versions: BTreeSet<Version>,
    /// The sequence number, expiry and predecessor of each version whose expiry is its deadline. It outlasts that expiry.
    pub last_versions: BTreeSet<(Sequence, Frame, Option<Sequence>)>,
    /// The `Applied` receipts. A device may lose the memory of one after it has sent it.
    pub receipts: BTreeMap<Sequence, CommandId>,
    /// The refusals that a controller has synced.
    pub logged_refusals: BTreeMap<Sequence, CommandId>,
    pub devices: [Device; 2],
    pub backups: Vec<Backup>,
    pub last_sequence: Sequence,
    pub last_memory_id: MemoryId,
    pub generated_id_count: u8,
    pub fault_count: u8,
    /// The IDs that a client has seen as `refused` or `lost`.
    pub refused_ids: BTreeSet<CommandId>,
}
