//! Copies the write-ahead log into the database without stopping the commits.
//!
//! SQLite's automatic checkpoint runs inside a commit, and at 2,000 commands a second it would do so ten times a second
//! with hundreds of scattered pages. Here a thread copies a long log while commits go on. The log can be reused only
//! after a checkpoint that no commit overlapped, so the writer copies the few pages that are left.
//!
//! An open read transaction, of any process, keeps the log from being reused, and SQLite can't end it. So do short ones that
//! overlap, and the writer of a long log therefore pauses until those have ended. Beside a long one it first
//! warns, and at a limit it fails as on a full disk until the reader has ended (journal/decisions/journal-bounds.md).
//!
//! When an fsync fails, Linux marks the pages that it could not write as clean, and the next fsync succeeds without them.
//! SQLite repeats only what failed: not the frames of earlier unsynced commits, nor the pages that earlier passes have
//! copied into the database. The log holds both, so after any I/O error they are written again before the next
//! transaction or checkpoint (journal/bugs/014-commits-after-failed-fsync.md).

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use gerrow_runtime::print_warning;
use rusqlite::{Connection, ErrorCode};

use super::open_connection;
use super::rebuild::add_suffix;
use super::write_ahead_log::rewrite_frames;

/// A checkpoint needs both. The interval spreads its cost under load, and otherwise the log stays short, since an
/// fsync that extends the file costs more.
pub const MIN_LOG_PAGES: i64 = 1000;
const MIN_INTERVAL: Duration = Duration::from_secs(2);
/// 256 MiB. Past it the writer copies the log itself.
const MAX_LOG_PAGES: i64 = 65_536;
/// 4 GiB. The log also takes no more than it leaves free on its disk.
const MAX_HELD_LOG_PAGES: i64 = 16 * MAX_LOG_PAGES;
/// 64 MiB, or a quarter of the free space. From there on the writer waits for the readers after a checkpoint.
const MIN_WAIT_PAGES: i64 = MAX_LOG_PAGES / 4;
/// Two searches in a row take less: one that delays the copy, and one that began meanwhile.
const READER_TIMEOUT: Duration = Duration::from_millis(150);
const READER_POLL_INTERVAL: Duration = Duration::from_millis(1);
const PAGE_BYTES: u64 = gerrow_page_checksums::PAGE_BYTES as u64;
/// Each pass copies what was committed during the one before, and so is shorter.
const BACKGROUND_PASS_COUNT: usize = 3;

pub struct Checkpointer {
    path: PathBuf,
    thread: Option<JoinHandle<Result<()>>>,
    is_rewrite_due: bool,
    /// It stays open, since closing any descriptor of the file releases all of SQLite's locks in this process.
    database: Option<File>,
    last_start_time: Instant,
    is_log_held: bool,
    /// The number of copied pages when the writer last gave up waiting for the readers, until the log is reused.
    blocked_copied_count: Option<i64>,
    min_wait_pages: i64,
    pub(super) max_held_pages: i64,
}

impl Checkpointer {
    pub fn new(path: PathBuf, writer: &Connection) -> Result<Self> {
        // The automatic checkpoint discards its errors.
        writer.pragma_update(None, "wal_autocheckpoint", 0)?;
        Ok(Self {
            path,
            thread: None,
            // An earlier process may have ended after a failed fsync, or before an fsync.
            is_rewrite_due: true,
            database: None,
            last_start_time: Instant::now(),
            is_log_held: false,
            blocked_copied_count: None,
            min_wait_pages: MIN_WAIT_PAGES,
            max_held_pages: MAX_HELD_LOG_PAGES,
        })
    }

    /// Every result of a write to the journal must pass through here.
    pub fn observe_result<T>(&mut self, result: Result<T>) -> Result<T> {
        let error = result.as_ref().err().and_then(|error| error.downcast_ref::<rusqlite::Error>());
        self.is_rewrite_due |= error.and_then(rusqlite::Error::sqlite_error_code) == Some(ErrorCode::SystemIoFailure);
        result
    }

    /// Waits for the thread. What it has not copied stays in the log.
    pub fn join_thread(&mut self) {
        let result = self.thread.take().map(|thread| thread.join().expect("a checkpoint does not panic"));
        if let Some(Err(error)) = result.map(|result| self.observe_result(result)) {
            print_warning!("gateway: a checkpoint of {} failed ({error}); check the disk", self.path.display());
        }
    }

    /// Makes everything that SQLite takes for written durable, if an fsync may have failed.
    pub fn rewrite_if_due(&mut self, writer: &Connection) -> Result<()> {
        if !self.is_rewrite_due {
            return Ok(());
        }
        self.join_thread();
        let (page_count, copied_count) = count_log_pages(writer)?;
        if copied_count > 0 && self.database.is_none() {
            self.database = Some(File::options().write(true).open(&self.path)?);
        }
        if page_count > 0 {
            let database = self.database.as_ref();
            let write_page = |page: &[u8], offset| {
                let mut page = page.try_into().map_err(std::io::Error::other)?;
                gerrow_page_checksums::store_checksum(&mut page, offset);
                database.map_or(Ok(()), |file| file.write_all_at(&page, offset))
            };
            rewrite_frames(&add_suffix(&self.path, "-wal"), page_count as u64, copied_count as u64, write_page)?;
            database.map(File::sync_data).transpose()?;
        }
        self.is_rewrite_due = false;
        Ok(())
    }

    /// A complete checkpoint lets SQLite reuse the log, so the thread's failure must be handled first.
    pub fn run_writer_checkpoint(&mut self, writer: &Connection, mode: &str) -> Result<i64> {
        self.join_thread();
        self.rewrite_if_due(writer)?;
        self.observe_result(run_checkpoint(writer, mode))
    }

    /// Repeats the checkpoint `mode` until no reader uses the log, and returns whether that was within `timeout`. SQLite's own
    /// wait is for one read lock at a time, which overlapping readers can take in turns.
    fn wait_for_readers(&mut self, writer: &Connection, mode: &str, timeout: Duration) -> Result<bool> {
        let (deadline, busy_timeout) = (Instant::now() + timeout, read_busy_timeout(writer)?);
        writer.busy_timeout(Duration::ZERO)?;
        let result = loop {
            let result = writer.query_one(&format!("PRAGMA wal_checkpoint({mode})"), [], |row| row.get(0));
            if result != Ok(true) || Instant::now() >= deadline {
                break result;
            }
            thread::sleep(READER_POLL_INTERVAL);
        };
        writer.busy_timeout(busy_timeout)?;
        let is_busy: bool = self.observe_result(result.map_err(Into::into))?;
        self.blocked_copied_count = if is_busy { Some(count_log_pages(writer)?.1) } else { None };
        Ok(!is_busy)
    }

    fn count_free_pages(&self) -> Result<i64> {
        let disk = rustix::fs::statvfs(&self.path)?;
        Ok((disk.f_bavail * disk.f_frsize / PAGE_BYTES) as i64)
    }

    /// Copies what the thread has left.
    fn finish_checkpoint(&mut self, writer: &Connection) -> Result<()> {
        self.run_writer_checkpoint(writer, "PASSIVE")?;
        let (page_count, copied_count) = count_log_pages(writer)?;
        if page_count < self.min_wait_pages.min(self.count_free_pages()? / 4) {
            self.blocked_copied_count = None;
        } else if self.blocked_copied_count != Some(copied_count) || copied_count == page_count {
            // Otherwise one reader has been open since the last wait.
            self.wait_for_readers(writer, "RESTART", READER_TIMEOUT)?;
        }
        Ok(())
    }

    /// Fails while earlier writes can't be made durable, or the log is at its limit. Call it before each transaction.
    pub fn prepare_transaction(&mut self, writer: &Connection) -> Result<()> {
        self.rewrite_if_due(writer)?;
        let (mut page_count, mut copied_count) = count_log_pages(writer)?;
        if page_count >= MAX_LOG_PAGES && self.thread.as_ref().is_none_or(JoinHandle::is_finished) {
            self.run_writer_checkpoint(writer, "PASSIVE")?;
            (page_count, copied_count) = count_log_pages(writer)?;
        }
        // That checkpoint has copied every page that no reader holds.
        let is_held = page_count - copied_count > MAX_LOG_PAGES;
        if is_held && !self.is_log_held {
            print_warning!("gateway: {}", self.describe_held_log(page_count));
        }
        self.is_log_held = is_held;
        let mut max_pages = self.max_held_pages;
        if is_held || self.blocked_copied_count.is_some() {
            max_pages = max_pages.min(self.count_free_pages()?);
        }
        if page_count > max_pages {
            self.run_writer_checkpoint(writer, "PASSIVE")?;
            let is_empty = self.wait_for_readers(writer, "TRUNCATE", read_busy_timeout(writer)?)?;
            ensure!(is_empty, self.describe_held_log(page_count));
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

    /// At thousands of commands a second, the log would reach [`MAX_LOG_PAGES`] within [`MIN_INTERVAL`].
    fn is_checkpoint_due(&self, writer: &Connection) -> Result<bool> {
        let (page_count, copied_count) = count_log_pages(writer)?;
        let is_growing_fast = !self.is_log_held && page_count - copied_count >= MAX_LOG_PAGES / 2;
        Ok(is_growing_fast || page_count >= MIN_LOG_PAGES && self.last_start_time.elapsed() >= MIN_INTERVAL)
    }

    /// Takes the next step, between two transactions of `writer`.
    pub fn advance_checkpoint(&mut self, writer: &Connection) -> Result<()> {
        if self.thread.as_ref().is_some_and(JoinHandle::is_finished) {
            self.finish_checkpoint(writer)?;
        } else if self.thread.is_none() && !self.is_rewrite_due && self.is_checkpoint_due(writer)? {
            self.last_start_time = Instant::now();
            let connection = open_connection(&self.path)?;
            let copy_log =
                move || (0..BACKGROUND_PASS_COUNT).try_for_each(|_| run_checkpoint(&connection, "PASSIVE").map(drop));
            self.thread = Some(thread::Builder::new().name("checkpoint".into()).spawn(copy_log)?);
        }
        Ok(())
    }
}

fn read_busy_timeout(connection: &Connection) -> Result<Duration> {
    Ok(Duration::from_millis(connection.pragma_query_value(None, "busy_timeout", |row| row.get::<_, u32>(0))?.into()))
}

/// Returns the number of pages in the log, and how many of them have been copied into the database.
fn count_log_pages(connection: &Connection) -> Result<(i64, i64)> {
    Ok(connection.prepare_cached("PRAGMA wal_checkpoint(NOOP)")?.query_one([], |row| Ok((row.get(1)?, row.get(2)?)))?)
}

/// Returns the number of pages in the log.
pub fn run_checkpoint(connection: &Connection, mode: &str) -> Result<i64> {
    Ok(connection.prepare_cached(&format!("PRAGMA wal_checkpoint({mode})"))?.query_one([], |row| row.get(1))?)
}

#[cfg(test)]
mod tests;
