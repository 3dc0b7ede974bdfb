//! Copies the sealed files: to a replica, into a backup or its directory, and back. Each copy checks the file's digest.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::{panic, thread};

use anyhow::{Result, ensure};
use gerrow_runtime::files::create_inherited_directory;
use rusqlite::Connection;
use serde::{Deserialize, Serialize};

use super::files::{FileName, FileWriter, SealedFile};
use super::{SegmentInfo, list_segments};
use crate::checksum::{Damage, decode_row, encode_row};
use crate::is_damage;

/// The hashing of some files then overlaps the `fsync` of others.
const RESTORE_THREAD_COUNT: usize = 8;

/// The next bytes of `file`.
#[derive(Serialize, Deserialize)]
pub struct FileChunk {
    file: SealedFile,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

/// Passes on each file of `segments` that is not in `held_names`, and adds it there. Returns whether there was any.
pub fn send_files(
    directory: &Path,
    segments: &[SegmentInfo],
    held_names: &mut HashSet<FileName>,
    mut send_chunk: impl FnMut(FileChunk) -> Result<()>,
) -> Result<bool> {
    let held_count = held_names.len();
    for file in segments.iter().flat_map(SegmentInfo::iter_files).filter(|file| held_names.insert(file.name)) {
        file.open_file(directory)?.read_chunks(|bytes| send_chunk(FileChunk { file, bytes }))?;
    }
    Ok(held_names.len() > held_count)
}

pub struct FileReceiver {
    directory: PathBuf,
    writer: Option<FileWriter>,
}

impl FileReceiver {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, writer: None }
    }

    pub fn handle_chunk(&mut self, FileChunk { file, bytes }: FileChunk) -> Result<()> {
        let mut writer = self.writer.take().map_or_else(|| FileWriter::new(&self.directory), Ok)?;
        writer.write_bytes(&bytes)?;
        if writer.get_offset() < file.byte_count {
            self.writer = Some(writer);
        } else {
            ensure!(writer.finish_file(file.name.kind)? == file, "the copy of {} has a wrong digest", file.name);
        }
        Ok(())
    }
}

/// Copies `file` unless `output_directory` has it intact.
fn copy_file(file: SealedFile, directory: &Path, output_directory: &Path) -> Result<()> {
    match file.open_file(output_directory).and_then(|open| open.verify_digest()) {
        Err(error) if is_damage(&error) => {
            let mut receiver = FileReceiver::new(output_directory.to_owned());
            file.open_file(directory)?.read_chunks(|bytes| receiver.handle_chunk(FileChunk { file, bytes }))
        }
        result => result,
    }
}

/// Copies the files of the journal of `connection` that `output_directory` lacks, or has damaged.
pub fn copy_files(
    connection: &Connection,
    directory: &Path,
    output_directory: &Path,
    thread_count: usize,
) -> Result<()> {
    let files = Vec::from_iter(list_segments(connection)?.iter().flat_map(SegmentInfo::iter_files));
    if !files.is_empty() {
        // Two threads that both create it would conflict.
        create_inherited_directory(output_directory)?;
    }
    let copy_share =
        |share: &[SealedFile]| share.iter().try_for_each(|&file| copy_file(file, directory, output_directory));
    let mut shares = files.chunks(files.len().div_ceil(thread_count).max(1));
    thread::scope(|scope| {
        let own_share = shares.next().unwrap_or_default();
        let threads = shares.map(|share| thread::Builder::new().spawn_scoped(scope, || copy_share(share)));
        let threads = threads.collect::<Result<Vec<_>, _>>()?;
        copy_share(own_share)?;
        threads.into_iter().try_for_each(|thread| thread.join().unwrap_or_else(|panic| panic::resume_unwind(panic)))
    })
}

/// Stores the files of `backup` in a table, which no live journal has.
pub fn embed_files(backup: &mut Connection, directory: &Path) -> Result<()> {
    let transaction = backup.transaction()?;
    transaction.execute("CREATE TABLE segment_files (entry BLOB NOT NULL) STRICT", [])?;
    send_files(directory, &list_segments(&transaction)?, &mut HashSet::new(), |chunk| {
        transaction.prepare_cached("INSERT INTO segment_files VALUES (?)")?.execute([encode_row(&chunk)?])?;
        Ok(())
    })?;
    Ok(transaction.commit()?)
}

pub fn lacks_embedded_files(backup: &Connection) -> Result<bool> {
    Ok(!backup.table_exists(None, "segment_files")?
        && backup.table_exists(None, "segments")?
        && !list_segments(backup)?.is_empty())
}

/// Writes the files of `backup` to `output_directory`. If it holds none, they must be in `directory`.
pub fn extract_files(backup: &Connection, directory: Option<&Path>, output_directory: &Path) -> Result<()> {
    if backup.table_exists(None, "segment_files")? {
        let mut receiver = FileReceiver::new(output_directory.to_owned());
        let mut statement = backup.prepare("SELECT entry FROM segment_files ORDER BY rowid")?;
        statement.query_and_then([], decode_row)?.try_for_each(|chunk| receiver.handle_chunk(chunk?))?;
        ensure!(receiver.writer.is_none(), Damage("its last segment is incomplete".into()));
    } else if let Some(directory) = directory
        && lacks_embedded_files(backup)?
    {
        copy_files(backup, directory, output_directory, RESTORE_THREAD_COUNT)?;
    }
    Ok(())
}
