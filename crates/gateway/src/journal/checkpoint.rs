//! Copies the write-ahead log into the database without stopping the commits.
//!
//! SQLite's automatic checkpoint runs inside a commit, and at 2,000 commands a second it would do so ten times a second
//! with hundreds of scattered pages. Here a thread copies a long log while commits go on. The log can be reused only
//! after a checkpoint that no commit overlapped, so the writer copies the few pages that are left.

use std::path::PathBuf;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use rusqlite::Connection;

use super::open_connection;

/// A checkpoint needs both. The interval spreads its cost under load, and otherwise the log stays short, since an
/// fsync that extends the file costs more.
pub const MIN_LOG_PAGES: i64 = 1000;
const MIN_INTERVAL: Duration = Duration::from_secs(2);
/// 256 MiB. Past it SQLite's automatic checkpoint runs.
const MAX_LOG_PAGES: i64 = 65_536;
/// Each pass copies what was committed during the one before, and so is shorter.
const BACKGROUND_PASS_COUNT: usize = 3;

pub struct Checkpointer {
    path: PathBuf,
    thread: Option<JoinHandle<Result<()>>>,
    last_start_time: Instant,
}

impl Checkpointer {
    pub fn new(path: PathBuf, writer: &Connection) -> Result<Self> {
        writer.pragma_update(None, "wal_autocheckpoint", MAX_LOG_PAGES)?;
        Ok(Self { path, thread: None, last_start_time: Instant::now() })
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
