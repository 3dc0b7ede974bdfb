//! The frames that a port has forwarded, until their replies are sent.
//!
//! A `COMMAND_ACK` names only the `MAV_CMD`, so a client matches it to a command by order, or by the echoed ticket.

use super::ClientAddress;
use crate::addressing::Sender;
use crate::forwarding::Reply;
use crate::ids::Ticket;

/// Of one `MAV_CMD`, so that no flood of others leaves a protective command without a slot.
const MAX_OPEN_FRAME_COUNT: usize = 512;
const MAX_CALLER_FRAME_COUNT: usize = MAX_OPEN_FRAME_COUNT / 4;

/// What an acknowledgement names to reach the call that waits for it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Caller {
    pub address: ClientAddress,
    pub sender: Sender,
    /// The number of the `MAV_CMD`, which may be of another dialect.
    pub command: u16,
    pub ticket: Option<Ticket>,
}

enum Progress {
    Forwarded,
    /// `None` if the frame gets no reply.
    Finished(Option<Reply>),
}

struct OpenFrame {
    number: u64,
    caller: Caller,
    digest: u64,
    progress: Progress,
    /// It waited behind a command that got no acknowledgement, for which the client would take its own.
    follows_unknown: bool,
}

/// Oldest first.
#[derive(Default)]
pub struct OpenFrames(Vec<OpenFrame>);

impl OpenFrames {
    /// Returns false if the table is full.
    pub fn add_frame(&mut self, number: u64, caller: Caller, digest: u64) -> bool {
        let others = self.0.iter().filter(|open| open.caller.command == caller.command);
        let is_same_client =
            |open: &&OpenFrame| (open.caller.address, open.caller.sender) == (caller.address, caller.sender);
        let has_slot = others.clone().count() < MAX_OPEN_FRAME_COUNT
            && others.filter(is_same_client).count() < MAX_CALLER_FRAME_COUNT;
        if has_slot {
            self.0.push(OpenFrame { number, caller, digest, progress: Progress::Forwarded, follows_unknown: false });
        }
        has_slot
    }

    /// Returns the replies that can now be sent, in order.
    pub fn finish_frame(&mut self, number: u64, reply: Option<Reply>) -> Vec<(Caller, Reply)> {
        let Some(finished) = self.0.iter_mut().find(|open| open.number == number) else { return Vec::new() };
        finished.progress = Progress::Finished(reply);
        let (caller, mut replies) = (finished.caller, Vec::new());
        while let Some(index) = self.0.iter().position(|open| open.caller == caller)
            && matches!(self.0[index].progress, Progress::Finished(_))
        {
            let OpenFrame { digest, progress, follows_unknown, .. } = self.0.remove(index);
            let Progress::Finished(Some(Reply { result, text })) = progress else { continue };
            if result.is_none() {
                let later = self.0.iter_mut().filter(|open| open.caller == caller);
                later.skip_while(|open| open.digest == digest).for_each(|open| open.follows_unknown = true);
            }
            replies.push((caller, Reply { result: result.filter(|_| !follows_unknown), text }));
        }
        replies
    }
}
