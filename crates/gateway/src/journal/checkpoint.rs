//! Copies the write-ahead log into the database without stopping the commits.
//!
//! SQLite's automatic checkpoint runs inside a commit, and at 2,000 commands a second it would do so ten times a second
//! with hundreds of scattered pages. Here a thread copies a long log while commits go on. The log can be reused only
//! after a checkpoint that no commit overlapped, so the writer copies the few pages that are left.
//!
//! An open read transaction, of any process, keeps the log from being reused, and SQLite can't end it. The writer first
//! warns, and at a limit it fails as on a full disk until the reader has ended (journal/journal-bounds.md).

use std::path::PathBuf;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use gerrow_runtime::print_warning;
use rusqlite::Connection;

use super::open_connection;

/// A checkpoint needs both. The interval spreads its cost under load, and otherwise the log stays short, since an
/// fsync that extends the file costs more.
pub const MIN_LOG_PAGES: i64 = 1000;
const MIN_INTERVAL: Duration = Duration::from_secs(2);
/// 256 MiB. Past it SQLite's automatic checkpoint runs.
const MAX_LOG_PAGES: i64 = 65_536;
/// 4 GiB. The log also takes no more than it leaves free on its disk.
const MAX_HELD_LOG_PAGES: i64 = 16 * MAX_LOG_PAGES;
const PAGE_BYTES: u64 = 4096;
/// Each pass copies what was committed during the one before, and so is shorter.
const BACKGROUND_PASS_COUNT: usize = 3;

pub struct Checkpointer {
    path: PathBuf,
    thread: Option<JoinHandle<Result<()>>>,
    last_start_time: Instant,
    is_log_held: bool,
    pub(super) max_held_pages: i64,
}

impl Checkpointer {
    pub fn new(path: PathBuf, writer: &Connection) -> Result<Self> {
        writer.pragma_update(None, "wal_autocheckpoint", MAX_LOG_PAGES)?;
        Ok(Self {
            path,
            thread: None,
            last_start_time: Instant::now(),
            is_log_held: false,
            max_held_pages: MAX_HELD_LOG_PAGES,
        })
    }

    /// Fails while the log is at its limit. Call it between two transactions of `writer`.
    pub fn enforce_log_limit(&mut self, writer: &Connection) -> Result<()> {
        let read_counts = |row: &rusqlite::Row| Ok((row.get::<_, i64>(1)?, row.get::<_, i64>(2)?));
        let (page_count, copied_count) =
            writer.prepare_cached("PRAGMA wal_checkpoint(NOOP)")?.query_one([], read_counts)?;
        // The automatic checkpoint has copied every page that no reader holds.
        let is_held = page_count - copied_count > MAX_LOG_PAGES;
        if is_held && !self.is_log_held {
            print_warning!("gateway: {}", self.describe_held_log(page_count));
        }
        self.is_log_held = is_held;
        let mut max_pages = self.max_held_pages;
        if is_held {
            let disk = rustix::fs::statvfs(&self.path)?;
            max_pages = max_pages.min((disk.f_bavail * disk.f_frsize / PAGE_BYTES) as i64);
        }
        if page_count > max_pages {
            // It waits for the readers for at most the connection's busy timeout.
            ensure!(run_checkpoint(writer, "TRUNCATE")? == 0, self.describe_held_log(page_count));
        }
        Ok(())
    }

    fn describe_held_log(&self, page_count: i64) -> String {
        format!(
            "an open read transaction has made {}-wal grow to {} MiB; end the program that reads it, since writes stop \
             at {} MiB or half of the free space",
            self.path.display(),
            (page_count as u64 * PAGE_BYTES) >> 20,
            (self.max_held_pages as u64 * PAGE_BYTES) >> 20
        )
    }

    /// Takes the next step, between two transactions of `writer`.
    pub fn advance_checkpoint(&mut self, writer: &Connection) -> Result<()> {
        if self.thread.take_if(|thread| thread.is_finished()).is_some() {
            run_checkpoint(writer, "PASSIVE")?;
        } else if self.thread.is_none()
            && self.last_start_time.elapsed() >= MIN_INTERVAL
            && run_checkpoint(writer, "NOOP")? >= MIN_LOG_PAGES
        {
            self.last_start_time = Instant::now();
            let connection = open_connection(&self.path)?;
            let copy_log =
                move || (0..BACKGROUND_PASS_COUNT).try_for_each(|_| run_checkpoint(&connection, "PASSIVE").map(drop));
            self.thread = Some(thread::Builder::new().name("checkpoint".into()).spawn(copy_log)?);
        }
        Ok(())
    }
}

impl Drop for Checkpointer {
    fn drop(&mut self) {
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Returns the number of pages in the log.
pub fn run_checkpoint(connection: &Connection, mode: &str) -> Result<i64> {
    Ok(connection.prepare_cached(&format!("PRAGMA wal_checkpoint({mode})"))?.query_one([], |row| row.get(1))?)
}
