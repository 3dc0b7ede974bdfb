//! Opens the journal for a gateway's process, whose SQLite settings it chooses.

use std::ffi::CStr;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Receiver;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use gerrow_runtime::files::create_directory_durably;
use gerrow_runtime::print_warning;
use rusqlite::{Connection, ffi};

use super::JournalWriter;

/// Many times the size of a new `-shm` file, so that the next start does not fail again.
const PROBE_BYTES: usize = 1 << 20;
const PROBE_INTERVAL: Duration = Duration::from_millis(250);

/// Whether the write-ahead log's index is in memory instead of the `-shm` file. All connections must agree on that.
static IS_INDEX_IN_MEMORY: AtomicBool = AtomicBool::new(false);

pub fn get_vfs_name() -> &'static CStr {
    gerrow_page_checksums::register_vfs(IS_INDEX_IN_MEMORY.load(Ordering::Relaxed))
}

fn is_index_failure(error: &anyhow::Error) -> bool {
    let error = error.downcast_ref::<rusqlite::Error>().and_then(rusqlite::Error::sqlite_error);
    error
        .is_some_and(|error| matches!(error.extended_code.get(), ffi::SQLITE_IOERR_SHMOPEN | ffi::SQLITE_IOERR_SHMSIZE))
}

/// An index in memory locks other processes out of the journal, `gerrow backup` included. So the gateway stops, to be
/// restarted, once the disk has space.
fn stop_when_writable(data_directory: &Path, stop_requested: &AtomicBool) {
    while tempfile::tempfile_in(data_directory).and_then(|mut file| file.write_all(&[1; PROBE_BYTES])).is_err() {
        thread::sleep(PROBE_INTERVAL);
    }
    print_warning!("gateway: {} has space again; restarting", data_directory.display());
    stop_requested.store(true, Ordering::Relaxed);
}

/// Like [`JournalWriter::open_journal`]. A single gateway's journal also opens on a full disk, so that it serves reads.
pub fn open_for_gateway(
    data_directory: &Path,
    is_replicated: bool,
    stop_requested: &Arc<AtomicBool>,
) -> Result<(JournalWriter, Receiver<Result<()>>)> {
    // A migration or a download sorts each index in temporary files, and the system's directory for those may be small.
    create_directory_durably(data_directory)?;
    if let Some(name) = data_directory.to_str() {
        // It fails for a directory that can't be written, which the next step reports.
        let _ = Connection::open_in_memory()?.pragma_update(None, "temp_store_directory", name);
    }
    let (mut writer, verification_results) = match JournalWriter::open_journal(data_directory) {
        Err(error) if !is_replicated && is_index_failure(&error) => {
            IS_INDEX_IN_MEMORY.store(true, Ordering::Relaxed);
            let journal = JournalWriter::open_journal(data_directory)?;
            let (directory, stop_requested) = (data_directory.to_owned(), stop_requested.clone());
            thread::Builder::new()
                .name("probe".into())
                .spawn(move || stop_when_writable(&directory, &stop_requested))?;
            journal
        }
        result => result?,
    };
    writer.discard_restored_operators()?;
    if is_replicated {
        // A replica acknowledges the entries that it finds in its log without another write.
        writer.checkpointer.rewrite_if_due(&writer.connection)?;
    }
    Ok((writer, verification_results))
}
