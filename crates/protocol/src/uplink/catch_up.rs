//! What a starting gateway does before it signs, since it can't tell a stale journal from a good one.
//!
//! It numbers its commands from the aircraft's frame number, which puts them above any that it has forgotten. It has
//! each actuator close everything below that fence, and copies the actuators' and controllers' logs, by which it
//! recognizes a resubmitted ID.

use std::collections::BTreeMap;

use gerrow_record::{FRAME_NS, Frame, Process, Sequence};

use super::MAX_TTL_MS;
use crate::MILLISECOND_NS;
use crate::command_log::{LogCursor, PAGES_PER_GATEWAY_REQUEST};

use crate::message::{LogEntry, LogPage, LogRequest};

/// Far more than an aircraft can execute in a frame.
const SEQUENCES_PER_FRAME: u64 = 1024;
const RETRY_NS: i64 = 250 * MILLISECOND_NS;
/// How long signing waits for a source that makes no progress.
const SOURCE_TIMEOUT_NS: i64 = 2000 * MILLISECOND_NS;

#[derive(Clone, Debug, Hash)]
struct Source {
    process: Process,
    cursor: LogCursor,
    page_count: u32,
    /// Pages that overtook the next one, by the sequence number that they follow.
    early_pages: BTreeMap<Sequence, LogPage>,
    /// The entries above the journal's last are imported. The older ones follow, since an earlier boot of the gateway
    /// may have signed without ever reaching this source.
    has_newest: bool,
    /// Whether both controllers have answered too, or one has and the other has timed out
    /// since this source showed that the link is up.
    is_confirmed: bool,
    last_page_ns: i64,
}

#[derive(Clone, Debug, Hash)]
pub struct CatchUp {
    pub fence: Sequence,
    is_journal_empty: bool,
    /// Every forgotten command has expired after this frame.
    forgotten_expiry: Frame,
    sources: [Source; 6],
    last_progress_ns: i64,
    is_ready: bool,
    /// Held back until the catch-up is ready: a journal with only some of them would hide the rest from the next start.
    entries: BTreeMap<Sequence, LogEntry>,
}

impl CatchUp {
    /// `frame` must come from heartbeats that were sent after this gateway started.
    pub fn new(nonce: u64, last_sequence: Sequence, highest_fence: Sequence, frame: Frame, now_ns: i64) -> Self {
        let fence = Sequence(
            (frame + 1)
                .0
                .saturating_mul(SEQUENCES_PER_FRAME)
                .max(last_sequence.max(highest_fence).0 + SEQUENCES_PER_FRAME),
        );
        let cursor = LogCursor::new(LogRequest { nonce, after: last_sequence, fence: Some(fence) });
        let processes = [
            Process::SURFACES,
            Process::CARGO,
            Process::ENGINE,
            Process::FUEL,
            Process::CONTROLLERS[0],
            Process::CONTROLLERS[1],
        ];
        Self {
            fence,
            is_journal_empty: last_sequence == Sequence(0),
            forgotten_expiry: frame + (i64::from(MAX_TTL_MS) * MILLISECOND_NS / FRAME_NS) as u64,
            sources: processes.map(|process| Source {
                process,
                cursor: cursor.clone(),
                page_count: 0,
                early_pages: BTreeMap::new(),
                has_newest: false,
                is_confirmed: false,
                last_page_ns: now_ns,
            }),
            last_progress_ns: now_ns,
            is_ready: false,
            entries: BTreeMap::new(),
        }
    }

    pub fn get_nonce(&self) -> u64 {
        self.sources[0].cursor.request.nonce
    }

    pub fn is_ready(&self) -> bool {
        self.is_ready
    }

    /// Returns whether `actuator` has closed the forgotten commands, and their outcomes are imported.
    pub fn is_fenced(&self, actuator: Process) -> bool {
        self.is_ready && self.sources.iter().any(|source| source.process == actuator && source.is_confirmed)
    }

    fn count_controller_logs(&self) -> usize {
        self.sources.iter().filter(|source| source.has_newest && source.process.is_computer()).count()
    }

    /// Returns whether every ID that `actuator` knows has been imported.
    pub fn has_log_of(&self, actuator: Process) -> bool {
        self.is_fenced(actuator)
            && self.sources.iter().any(|source| source.process == actuator && source.cursor.is_complete)
    }

    /// Returns the last frame in which a forgotten command could execute, unless every actuator has closed them.
    pub fn get_forgotten_expiry(&self) -> Option<Frame> {
        (!Process::ACTUATORS.into_iter().all(|actuator| self.is_fenced(actuator))).then_some(self.forgotten_expiry)
    }

    /// `verify` tells whether an entry is authentic.
    pub fn handle_page(
        &mut self,
        sender: Process,
        page: LogPage,
        now_ns: i64,
        mut verify: impl FnMut(&LogEntry) -> bool,
    ) {
        let Some(source) = self.sources.iter_mut().find(|source| source.process == sender) else { return };
        if page.nonce == source.cursor.request.nonce && !source.cursor.is_complete {
            source.early_pages.insert(page.after, page);
            source.early_pages = source.early_pages.split_off(&source.cursor.request.after);
            if source.early_pages.len() > PAGES_PER_GATEWAY_REQUEST as usize {
                source.early_pages.pop_last();
            }
        }
        while let Some(page) = source.early_pages.remove(&source.cursor.request.after)
            && source.cursor.accept_page(&page)
        {
            source.page_count += 1;
            if !source.has_newest {
                source.last_page_ns = now_ns;
            }
            let is_burst_over = source.page_count.is_multiple_of(PAGES_PER_GATEWAY_REQUEST);
            source.cursor.next_request_ns = now_ns + if is_burst_over { 0 } else { RETRY_NS };
            for entry in *page.entries {
                let is_own = self.is_ready && entry.get_sequence() >= self.fence;
                let is_new = self.entries.get(&entry.get_sequence()).is_none_or(|known| entry.supersedes(known));
                if is_new && !is_own && verify(&entry) {
                    self.entries.insert(entry.get_sequence(), entry);
                    self.last_progress_ns = if source.has_newest { self.last_progress_ns } else { now_ns };
                }
            }
        }
        if source.cursor.is_complete
            && !std::mem::replace(&mut source.has_newest, true)
            && sender.is_actuator()
            && !self.is_journal_empty
        {
            source.early_pages.clear();
            (source.cursor, source.page_count) =
                (LogCursor::new(LogRequest { after: Sequence(0), ..source.cursor.request }), 0);
        }
    }

    /// Calls `send` for each request that is due, and returns when the next one is.
    pub fn poll_requests(&mut self, now_ns: i64, mut send: impl FnMut(Process, LogRequest)) -> i64 {
        let mut deadline_ns = i64::MAX;
        for Source { process, cursor, page_count, .. } in
            self.sources.iter_mut().filter(|source| !source.cursor.is_complete)
        {
            if now_ns >= cursor.next_request_ns {
                (cursor.next_request_ns, *page_count) = (now_ns + RETRY_NS, 0);
                send(*process, cursor.request);
            }
            deadline_ns = deadline_ns.min(cursor.next_request_ns);
        }
        // No command executes without a controller, so waiting for the first one's log costs nothing.
        let controller_count = self.count_controller_logs();
        for source in self.sources.iter_mut().filter(|source| source.has_newest) {
            let waited_ns = now_ns - source.last_page_ns.max(self.last_progress_ns);
            source.is_confirmed |= controller_count == 2 || controller_count == 1 && waited_ns > SOURCE_TIMEOUT_NS;
        }
        self.is_ready |=
            self.sources.iter().all(|source| source.has_newest) || now_ns - self.last_progress_ns > SOURCE_TIMEOUT_NS;
        deadline_ns
    }

    /// Returns the entries to import, once the catch-up is ready and has a controller's log. The next boot asks the
    /// controllers only for entries above the journal's last.
    pub fn take_entries(&mut self) -> BTreeMap<Sequence, LogEntry> {
        if self.is_ready && self.count_controller_logs() > 0 {
            std::mem::take(&mut self.entries)
        } else {
            BTreeMap::new()
        }
    }
}
