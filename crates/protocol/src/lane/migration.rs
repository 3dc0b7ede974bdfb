//! Reads the file in which a lane stored its lock before the surface had a memory. These layouts are frozen.

use gerrow_law::driver::Mark;
use gerrow_law::surface::{SetpointHistory, Summary};
use gerrow_law::{Samples, Setpoints, Values};
use gerrow_record::{Digest, Epoch, Frame, Sequence};

use crate::keys::{KeyRing, Purpose, Tag, hash_bytes};
use crate::migration::{SignedCommandV1, SignedCommandV2};

/// An entry's first byte. Version 1 also logged the setpoint commands (0), which the controllers hold too.
const CONFIRMATION_V1: u8 = 1;
const LOCK_V2: u8 = 2;

/// The samples, the command, the reset flag, the state's digest, the setpoints and their sequence numbers.
type Body<Command> = (Samples, Option<Command>, bool, Digest, Setpoints, [Sequence; 3]);
/// The start of a record: its frame, parent and body.
type RecordV1 = (Frame, Digest, Body<SignedCommandV1>);
/// The frame, history, parent, ordinary flag, body, setpoints' origins, output and sensor flags.
type RecordV2 = (Frame, Frame, Digest, bool, Body<SignedCommandV2>, [(Frame, Sequence); 3], Values, [u8; 4]);

/// Returns the summary of the newest lock that this lane sealed, which seeds a surface without memory.
pub fn read_old_lock(entries: &[Vec<u8>], keys: &KeyRing) -> Option<Summary> {
    entries.iter().rev().find_map(|entry| {
        let (&version, sealed) = entry.split_first()?;
        let (bytes, seal) = sealed.split_last_chunk().map(|(bytes, seal)| (bytes, Tag(*seal)))?;
        match version {
            CONFIRMATION_V1 => {
                let ((frame, _, body), digest): (RecordV1, _) = (postcard::from_bytes(bytes).ok()?, hash_bytes(bytes));
                keys.verify_tag(keys.get_process(), Purpose::Seal, digest, &seal)
                    .then(|| create_seed(frame, digest, body))
            }
            LOCK_V2 => {
                // The seal covers what follows the record, which starts with its digest.
                let ((frame, _, _, _, body, ..), rest): (RecordV2, _) = postcard::take_from_bytes(bytes).ok()?;
                let digest = hash_bytes(&bytes[..bytes.len() - rest.len()]);
                let expected = keys.compute_mac(keys.get_process(), &[&[Purpose::Seal as u8], rest].concat());
                (rest.starts_with(&digest.0) && expected.matches(&seal)).then(|| create_seed(frame, digest, body))
            }
            _ => None,
        }
    })
}

fn create_seed<Command>(frame: Frame, digest: Digest, (.., setpoints, sequences): Body<Command>) -> Summary {
    let mut history = SetpointHistory::from_sequences(&sequences);
    let sequence = history.get_last_sequence();
    history.mark = (sequence > Sequence(0)).then_some(Mark { sequence, digest: Digest::GENESIS });
    Summary { epoch: Epoch(0), frame, digest, setpoints: setpoints.into(), history, retained: <_>::default() }
}
