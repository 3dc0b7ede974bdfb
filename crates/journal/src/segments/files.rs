//! The immutable files of segments and indexes, which are named by their digests.

use std::fmt;
use std::fs::{self, File};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use gerrow_page_checksums::PAGE_BYTES;
use gerrow_runtime::files::{create_inherited_directory, find_quarantine_path, ignore_absence, inherit_owner};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::checksum::Damage;

const DIRECTORY_NAME: &str = "journal-segments";
const PARTIAL_PREFIX: &str = ".tmp";
pub const CHUNK_BYTES: usize = 1 << 20;

/// Every database in a directory shares the files: the journal, and each copy that was kept of it.
pub fn get_segment_directory(database_path: &Path) -> PathBuf {
    database_path.with_file_name(DIRECTORY_NAME)
}

pub fn truncate_hash<const N: usize>(hash: blake3::Hash) -> [u8; N] {
    std::array::from_fn(|index| hash.as_bytes()[index])
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FileKind {
    #[default]
    Segment,
    Index,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FileName {
    pub digest: [u8; 16],
    pub kind: FileKind,
}

impl fmt::Display for FileName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let extension = if self.kind == FileKind::Segment { "segment" } else { "index" };
        write!(formatter, "{:032x}.{extension}", u128::from_be_bytes(self.digest))
    }
}

impl FileName {
    pub fn get_path(self, directory: &Path) -> PathBuf {
        directory.join(self.to_string())
    }

    fn parse_name(text: &str) -> Option<Self> {
        let digest = u128::from_str_radix(text.get(..32)?, 16).ok()?.to_be_bytes();
        let names = [FileKind::Segment, FileKind::Index].map(|kind| Self { digest, kind });
        names.into_iter().find(|name| name.to_string() == text)
    }
}

pub fn list_file_names(directory: &Path) -> io::Result<Vec<FileName>> {
    let files = ignore_absence(fs::read_dir(directory))?.into_iter().flatten().collect::<io::Result<Vec<_>>>()?;
    Ok(files.iter().filter_map(|file| FileName::parse_name(file.file_name().to_str()?)).collect())
}

/// Deletes what a killed writer has left. No other process may be writing to `directory`.
pub fn remove_partial_files(directory: &Path) {
    for file in fs::read_dir(directory).into_iter().flatten().flatten() {
        if file.file_name().as_encoded_bytes().starts_with(PARTIAL_PREFIX.as_bytes()) {
            let _ = fs::remove_file(file.path());
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedFile {
    pub name: FileName,
    pub byte_count: u64,
}

/// A lack of descriptors or of permissions says nothing about the file. `EUCLEAN` and `EBADMSG` are for a corrupt inode.
fn convert_error(path: &Path, error: io::Error) -> anyhow::Error {
    let message = format!("cannot read {}: {error}", path.display());
    let is_lost = matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof)
        || matches!(Errno::from_io_error(&error), Some(Errno::IO | Errno::UCLEAN | Errno::BADMSG));
    if is_lost { Damage(message).into() } else { anyhow::Error::from(error).context(message) }
}

/// Returns the bytes of the file at `path`, with zeros for each page that is lost. An absent file has none.
pub fn read_intact_pages(path: &Path) -> Result<Vec<u8>> {
    let ignore_loss = |error| match convert_error(path, error) {
        error if error.is::<Damage>() => Ok(()),
        error => Err(error),
    };
    let file = match File::open(path) {
        Ok(file) => file,
        Err(error) => return ignore_loss(error).map(|()| Vec::new()),
    };
    let metadata = file.metadata()?;
    let mut bytes = vec![0; if metadata.is_file() { metadata.len() as usize } else { 0 }];
    for (index, page) in bytes.chunks_mut(PAGE_BYTES).enumerate() {
        file.read_exact_at(page, (index * PAGE_BYTES) as u64).or_else(ignore_loss)?;
    }
    Ok(bytes)
}

/// Returns whether the inode of `path` can't be read. Its name can then be neither renamed, replaced nor deleted.
pub fn has_corrupt_inode(path: &Path) -> bool {
    ignore_absence(fs::symlink_metadata(path)).is_err_and(|error| convert_error(path, error).is::<Damage>())
}

/// If `is_corrupt` holds for a file, replaces `directory` atomically with one that has hard links to the other files. Returns
/// where the old one is kept. No other process may be writing to it.
pub fn unlink_corrupt_files(directory: &Path, is_corrupt: impl Fn(&Path) -> bool) -> Result<Option<PathBuf>> {
    // A rebuild that needs the listing reports its error.
    let names = list_file_names(directory).unwrap_or_default();
    if !names.iter().any(|name| is_corrupt(&name.get_path(directory))) {
        return Ok(None);
    }
    let kept_path = find_quarantine_path(directory);
    fs::create_dir(&kept_path)?;
    let exchange_directories = || -> io::Result<()> {
        // The second test keeps a file after a transient error.
        for name in names.iter().filter(|name| !is_corrupt(&name.get_path(directory))) {
            fs::hard_link(name.get_path(directory), name.get_path(&kept_path))?;
        }
        File::open(&kept_path)?.sync_all()?;
        Ok(renameat_with(CWD, directory, CWD, &kept_path, RenameFlags::EXCHANGE)?)
    };
    exchange_directories()
        .inspect_err(|_| _ = fs::remove_dir_all(&kept_path))
        .with_context(|| format!("cannot replace {}, which has a corrupt inode; run fsck", directory.display()))?;
    File::open(directory.join(".."))?.sync_all()?;
    Ok(Some(kept_path))
}

impl SealedFile {
    pub fn open_file(self, directory: &Path) -> Result<OpenFile> {
        let path = self.name.get_path(directory);
        let file = File::open(&path).map_err(|error| convert_error(&path, error))?;
        let (byte_count, open_file) = (file.metadata()?.len(), OpenFile { sealed: self, path, file });
        ensure!(
            byte_count == self.byte_count,
            open_file.describe_damage(&format!("it has {byte_count} bytes; expected {}", self.byte_count))
        );
        Ok(open_file)
    }
}

pub struct OpenFile {
    pub sealed: SealedFile,
    path: PathBuf,
    file: File,
}

impl OpenFile {
    pub fn describe_damage(&self, cause: &str) -> Damage {
        Damage(format!("{} is damaged: {cause}", self.path.display()))
    }

    pub fn read_bytes(&self, offset: u64, byte_count: usize) -> Result<Vec<u8>> {
        ensure!(
            offset + byte_count as u64 <= self.sealed.byte_count,
            self.describe_damage("a length exceeds the file")
        );
        let mut bytes = vec![0; byte_count];
        self.file.read_exact_at(&mut bytes, offset).map_err(|error| convert_error(&self.path, error))?;
        Ok(bytes)
    }

    /// Passes the whole file to `handle_chunk`. It fails before the last chunk if the digest is wrong.
    pub fn read_chunks(&self, mut handle_chunk: impl FnMut(Vec<u8>) -> Result<()>) -> Result<()> {
        let (mut hasher, SealedFile { name, byte_count }) = (blake3::Hasher::new(), self.sealed);
        for offset in (0..byte_count).step_by(CHUNK_BYTES) {
            let chunk = self.read_bytes(offset, (byte_count - offset).min(CHUNK_BYTES as u64) as usize)?;
            let is_last = hasher.update(&chunk).count() == byte_count;
            ensure!(
                !is_last || truncate_hash(hasher.finalize()) == name.digest,
                self.describe_damage("its digest differs from its name")
            );
            handle_chunk(chunk)?;
        }
        Ok(())
    }

    pub fn verify_digest(&self) -> Result<()> {
        self.read_chunks(|_| Ok(()))
    }
}

pub struct FileWriter {
    directory: PathBuf,
    file: BufWriter<NamedTempFile>,
    hasher: blake3::Hasher,
}

impl FileWriter {
    pub fn new(directory: &Path) -> Result<Self> {
        create_inherited_directory(directory)?;
        let file = BufWriter::with_capacity(CHUNK_BYTES, NamedTempFile::with_prefix_in(PARTIAL_PREFIX, directory)?);
        Ok(Self { directory: directory.to_owned(), file, hasher: blake3::Hasher::new() })
    }

    pub fn get_offset(&self) -> u64 {
        self.hasher.count()
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.hasher.update(bytes);
        Ok(self.file.write_all(bytes)?)
    }

    /// Makes the file durable under its digest. It replaces any file of that name, which may be damaged.
    pub fn finish_file(self, kind: FileKind) -> Result<SealedFile> {
        let name = FileName { digest: truncate_hash(self.hasher.finalize()), kind };
        let file = self.file.into_inner().map_err(io::IntoInnerError::into_error)?;
        inherit_owner(file.path())?;
        file.as_file().sync_all()?;
        file.persist(name.get_path(&self.directory))?;
        File::open(&self.directory)?.sync_all()?;
        super::replace_cached_catalog(None);
        Ok(SealedFile { name, byte_count: self.hasher.count() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn corrupt_inode_is_damage_and_a_lack_of_descriptors_is_not() {
        let is_damage = |errno: Errno| convert_error(Path::new("file"), errno.into()).is::<Damage>();
        assert_eq!([Errno::UCLEAN, Errno::BADMSG, Errno::MFILE].map(is_damage), [true, true, false]);
    }

    #[test]
    fn name_of_a_corrupt_inode_becomes_free_and_the_other_files_stay() {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join(DIRECTORY_NAME);
        let [corrupt, intact] = [1, 2].map(|byte| {
            let mut writer = FileWriter::new(&directory).unwrap();
            writer.write_bytes(&[byte]).unwrap();
            writer.finish_file(FileKind::Segment).unwrap()
        });
        assert_eq!(unlink_corrupt_files(&directory, has_corrupt_inode).unwrap(), None);
        let kept_path = unlink_corrupt_files(&directory, |path| path == corrupt.name.get_path(&directory)).unwrap();
        assert_eq!(list_file_names(&directory).unwrap(), [intact.name]);
        intact.open_file(&directory).unwrap().verify_digest().unwrap();
        assert_eq!(list_file_names(&kept_path.unwrap()).unwrap().len(), 2);
    }
}
