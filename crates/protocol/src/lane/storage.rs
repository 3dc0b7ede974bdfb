//! A lane's file: its lock after each change of a setpoint, for when the whole aircraft restarts.

use gerrow_law::{Samples, Setpoints, Values};
use gerrow_record::{Digest, Frame, Sequence};

use crate::keys::{KeyRing, Purpose, Tag, hash_bytes};
use crate::message::{CertifiedRecord, FrameInputs, FrameRecord, SealedLock, SetpointOrigin};
use crate::node::{Action, Outbox};

/// An entry's first byte. Version 1 also logged the setpoint commands (0), which the controllers hold too.
const CONFIRMATION_V1: u8 = 1;
const LOCK_V2: u8 = 2;
const MAX_ENTRY_COUNT: usize = 16_384;

/// The start of a version 1 record: frame, parent, samples, command, reset, state digest, setpoints, their sequence
/// numbers and the output.
type RecordV1 = (Frame, Digest, Samples, Option<CommandV1>, bool, Digest, Setpoints, [Sequence; 3], Values);
type CommandV1 = ((String, u8, Option<f32>), Sequence, Frame, Option<Sequence>, Frame, [u8; 8], [[u8; 32]; 2]);

#[derive(Clone, Debug, Hash)]
pub struct LockFile {
    entry_count: usize,
    setpoint_origins: [SetpointOrigin; 3],
}

impl LockFile {
    /// Returns the file with its newest authentic lock.
    pub fn load_entries(entries: &[Vec<u8>], keys: &KeyRing) -> (Self, Option<SealedLock>) {
        let sealed = entries.iter().rev().find_map(|entry| match entry.split_first()? {
            (&LOCK_V2, bytes) => {
                postcard::from_bytes(bytes).ok().filter(|sealed: &SealedLock| sealed.verify_seal(keys))
            }
            (&CONFIRMATION_V1, bytes) => migrate_confirmation(bytes, keys),
            _ => None,
        });
        let setpoint_origins = sealed.as_ref().map(|sealed| sealed.lock.record.setpoint_origins).unwrap_or_default();
        (Self { entry_count: entries.len(), setpoint_origins }, sealed)
    }

    /// A setpoint that drops out of the history is a change too, or a restart would bring it back after its closure.
    pub fn has_setpoints_of(&self, record: &FrameRecord) -> bool {
        self.setpoint_origins == record.setpoint_origins
    }

    pub fn store_lock(&mut self, sealed: &SealedLock, outbox: &mut Outbox) {
        let entry = postcard::to_stdvec(&(LOCK_V2, sealed)).expect("encoding to a vector can't fail");
        self.setpoint_origins = sealed.lock.record.setpoint_origins;
        let is_full = self.entry_count >= MAX_ENTRY_COUNT;
        self.entry_count = if is_full { 1 } else { self.entry_count + 1 };
        outbox.actions.push(if is_full { Action::Rewrite(vec![entry]) } else { Action::Append(entry) });
    }
}

fn migrate_confirmation(bytes: &[u8], keys: &KeyRing) -> Option<SealedLock> {
    let is_sealed = |&(record, seal): &(&[u8], &_)| {
        keys.verify_tag(keys.get_process(), Purpose::Seal, hash_bytes(record), &Tag(*seal))
    };
    let (frame, parent, samples, _, reset, state_digest, setpoints, setpoint_sequences, output): RecordV1 =
        postcard::from_bytes(bytes.split_last_chunk().filter(is_sealed)?.0).ok()?;
    let record = FrameRecord {
        frame,
        history: Frame(0),
        parent,
        is_ordinary: false,
        inputs: FrameInputs { samples, command: None, reset },
        state_digest,
        setpoints,
        setpoint_sequences,
        setpoint_origins: Default::default(),
        output,
        sensor_flags: Default::default(),
    };
    Some(SealedLock::new(keys, CertifiedRecord { digest: record.compute_digest(), record, controller: 0 }, None))
}
