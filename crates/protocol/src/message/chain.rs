//! P2: the hash chain of an actuator's commands and refusals, and the messages that copy it.
//!
//! A gateway that starts on a stale journal can fork the chain. It then signs a merge, so that the head descends from
//! every record that anybody has shown it.

use std::collections::BTreeSet;

use arrayvec::ArrayVec;
use gerrow_law::driver::Mark;
use gerrow_record::{CommandSpec, Digest, Process, RejectionCause, Sequence};
use serde::{Deserialize, Serialize};

use super::Message;
use super::command::{LogEntry, Outcome};
use super::origin::Origin;
use crate::keys::{KeyRing, Purpose, Tag, hash_value};
use crate::wire::MAX_DATAGRAM_BYTES;

pub const MAX_PARENTS: usize = 8;
/// The most entries, and the most marks, in one datagram.
pub const PAGE_ENTRIES: usize = 24;
pub const PAGE_MARKS: usize = 48;
/// Leaves room in a datagram for its header and its MAC.
const PAGE_BYTES: usize = MAX_DATAGRAM_BYTES - 64;
/// The most records that are looked up for one [`RecordRequest`].
const MAX_LOOKUPS: usize = 64;

pub type MarkPage = Box<ArrayVec<Mark, PAGE_MARKS>>;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ChainContent {
    Command(CommandSpec),
    /// A command that the gateway rejected before it signed it.
    Refusal(CommandSpec, RejectionCause),
    /// Joins the forks of this actuator's chain. Without parents, it begins the chain.
    Merge(Process),
    /// What the first two variants hold, with the origin that each command has since version 4.
    CommandWithOrigin {
        spec: CommandSpec,
        origin: Box<Origin>,
        refusal_cause: Option<RejectionCause>,
    },
    Verdict(Box<Verdict>),
}

/// A command's final outcome, where no receipt says all: it is `refused` or `lost`, or a cancellation came too late.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Verdict {
    pub spec: CommandSpec,
    pub origin: Option<Origin>,
    /// The record of the command, or of its refusal.
    pub command_mark: Mark,
    pub outcome: Outcome,
    pub cancelled_by: Option<String>,
}

impl ChainContent {
    /// `refusal_cause` is given for a command that is never signed.
    pub fn from_command(spec: CommandSpec, origin: Option<&Origin>, refusal_cause: Option<RejectionCause>) -> Self {
        match (origin, refusal_cause) {
            (Some(origin), _) => Self::CommandWithOrigin { spec, origin: Box::new(origin.clone()), refusal_cause },
            (None, Some(cause)) => Self::Refusal(spec, cause),
            (None, None) => Self::Command(spec),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChainRecord {
    /// Above that of each parent.
    pub sequence: Sequence,
    pub parents: ArrayVec<Mark, MAX_PARENTS>,
    pub content: ChainContent,
}

impl ChainRecord {
    /// A command without a parent is older than the chains. Its device stored only its sequence number.
    pub fn compute_mark(&self) -> Mark {
        let is_unchained = self.parents.is_empty() && matches!(self.content, ChainContent::Command(_));
        Mark { sequence: self.sequence, digest: if is_unchained { Digest::GENESIS } else { hash_value(self) } }
    }

    pub fn get_verdict(&self) -> Option<&Verdict> {
        if let ChainContent::Verdict(verdict) = &self.content { Some(verdict) } else { None }
    }

    /// Returns the record's mark, or for a verdict that of its command.
    pub fn compute_command_mark(&self) -> Mark {
        self.get_verdict().map_or_else(|| self.compute_mark(), |verdict| verdict.command_mark)
    }

    pub fn get_spec(&self) -> Option<&CommandSpec> {
        match &self.content {
            ChainContent::Command(spec)
            | ChainContent::Refusal(spec, _)
            | ChainContent::CommandWithOrigin { spec, .. } => Some(spec),
            ChainContent::Verdict(verdict) => Some(&verdict.spec),
            ChainContent::Merge(_) => None,
        }
    }

    pub fn get_origin(&self) -> Option<&Origin> {
        match &self.content {
            ChainContent::CommandWithOrigin { origin, .. } => Some(origin),
            _ => self.get_verdict()?.origin.as_ref(),
        }
    }

    /// Returns why the gateway rejected the command, if it did so before it signed it.
    pub fn get_refusal_cause(&self) -> Option<RejectionCause> {
        match self.content {
            ChainContent::Refusal(_, cause) => Some(cause),
            ChainContent::CommandWithOrigin { refusal_cause, .. } => refusal_cause,
            ChainContent::Command(_) | ChainContent::Merge(_) | ChainContent::Verdict(_) => None,
        }
    }

    pub fn get_actuator(&self) -> Process {
        match &self.content {
            ChainContent::Command(spec)
            | ChainContent::Refusal(spec, _)
            | ChainContent::CommandWithOrigin { spec, .. } => spec.action.get_actuator(),
            ChainContent::Verdict(verdict) => verdict.spec.action.get_actuator(),
            ChainContent::Merge(actuator) => *actuator,
        }
    }
}

/// A record with what its holder knows about its outcome. The gateway can authenticate it, whoever relays it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ChainEntry {
    /// A version of a command, with its actuator's receipt if there is one.
    Signed(LogEntry),
    /// `outcome` is the final one in the journal. `seal` is under the key that only the gateway has.
    Sealed { record: ChainRecord, outcome: Option<Outcome>, seal: Tag },
}

impl ChainEntry {
    /// `keys` are the gateway's.
    pub fn seal_record(keys: &KeyRing, record: ChainRecord, outcome: Option<Outcome>) -> Self {
        let seal = keys.compute_tag(Process::GATEWAY, Purpose::Seal, hash_value(&(&record, outcome)));
        Self::Sealed { record, outcome, seal }
    }

    /// `keys` are the gateway's.
    pub fn verify_origin(&self, keys: &KeyRing, sender: Process) -> bool {
        match self {
            Self::Signed(entry) => entry.verify_origin(keys, sender),
            Self::Sealed { record, outcome, seal } => {
                keys.verify_tag(Process::GATEWAY, Purpose::Seal, hash_value(&(record, outcome)), seal)
            }
        }
    }

    pub fn to_record(&self) -> ChainRecord {
        match self {
            Self::Signed(entry) => entry.command.body.to_record(),
            Self::Sealed { record, .. } => record.clone(),
        }
    }

    pub fn get_signed(&self) -> Option<&LogEntry> {
        if let Self::Signed(entry) = self { Some(entry) } else { None }
    }

    /// Returns the outcome of the command's ID, as opposed to that of one version.
    pub fn get_final_outcome(&self) -> Option<Outcome> {
        match self {
            Self::Signed(entry) => entry.get_final_outcome(),
            Self::Sealed { record, outcome, .. } => record.get_verdict().map(|verdict| verdict.outcome).or(*outcome),
        }
    }

    /// Returns whether no outcome is still to come.
    pub fn is_settled(&self) -> bool {
        self.get_final_outcome().is_some() || matches!(self, Self::Sealed { record, .. } if record.get_spec().is_none())
    }

    /// Returns whether the entry says more than `known`, which has the same record. Of two equal statements, a
    /// channel can verify only the signed one.
    pub fn supersedes(&self, known: &Self) -> bool {
        let get_rank = |entry: &Self| (entry.get_final_outcome().is_some(), entry.get_signed().is_some());
        match (self, known) {
            (Self::Signed(entry), Self::Signed(known)) => entry.supersedes(known),
            _ => get_rank(self) > get_rank(known),
        }
    }
}

impl Message {
    /// Returns the fewest [`Message::Records`] that hold `entries`, since a receiver mutes a burst of datagrams.
    pub fn iter_record_pages(entries: &[ChainEntry]) -> impl Iterator<Item = Self> {
        let mut entries = entries.iter().peekable();
        std::iter::from_fn(move || {
            let mut buffer = &mut [0; PAGE_BYTES][..];
            let mut fits = |entry: &&ChainEntry| postcard::to_io(entry, &mut buffer).is_ok();
            let page: ArrayVec<_, _> = (0..PAGE_ENTRIES).map_while(|_| entries.next_if(&mut fits).cloned()).collect();
            (!page.is_empty()).then(|| Self::Records(Box::new(page)))
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RecordRequest {
    pub marks: MarkPage,
    pub with_ancestors: bool,
}

impl RecordRequest {
    /// Asks for the highest of `marks` below `cursor`, which moves on and wraps around, so that records that nobody
    /// has can't keep the others from being requested. Returns `None` if there are no marks.
    pub fn from_marks(marks: &BTreeSet<Mark>, cursor: &mut Option<Mark>, with_ancestors: bool) -> Option<Self> {
        let end = cursor.filter(|cursor| marks.first().is_some_and(|first| first < cursor));
        let marks = list_marks_below(marks, end);
        *cursor = marks.get(PAGE_MARKS - 1).copied();
        (!marks.is_empty()).then_some(Self { marks, with_ancestors })
    }

    /// Returns the answer, in which each record precedes its parents.
    pub fn list_entries<E>(
        &self,
        mut find_entry: impl FnMut(Mark) -> Result<Option<ChainEntry>, E>,
    ) -> Result<Vec<ChainEntry>, E> {
        let (mut pending, mut entries) = (BTreeSet::from_iter(self.marks.iter().copied()), Vec::new());
        for _ in 0..MAX_LOOKUPS {
            let Some(mark) = pending.pop_last() else { break };
            let entry = find_entry(mark)?;
            pending.extend(entry.iter().filter(|_| self.with_ancestors).flat_map(|entry| entry.to_record().parents));
            entries.extend(entry);
        }
        Ok(entries)
    }
}

/// Returns the highest of `marks` that are below `end`, in descending order.
pub fn list_marks_below(marks: &BTreeSet<Mark>, end: Option<Mark>) -> MarkPage {
    let below = end.map_or(marks.range(..), |end| marks.range(..end));
    Box::new(below.rev().take(PAGE_MARKS).copied().collect())
}

/// Returns the index of `actuator` in [`Process::ACTUATORS`].
pub fn get_chain_index(actuator: Process) -> usize {
    Process::ACTUATORS.iter().position(|&other| other == actuator).unwrap_or(0)
}
