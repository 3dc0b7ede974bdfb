//! The executables that signed configurations name, besides the supervisor's own.
//!
//! A host takes a release from its own disk or from any other host of the aircraft, and checks its hash. It stores a copy, so
//! it restarts without them, and a host that has lost its disk needs no operator.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::net::SocketAddrV4;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use gerrow_configuration::{FileHash, HostCredentials, download_release};
use gerrow_law::LawDescription;
use gerrow_protocol::wire::WIRE_VERSION;
use gerrow_runtime::files::replace_file;
use gerrow_runtime::host_aliases::resolve_ipv4_address;
use gerrow_runtime::process::Executable;

use super::get_data_root;
use super::launch::LAUNCH_VERSION;

/// In the data directory it has the operator's files, under any names. In the data root it has the copies, named by hash.
const DIRECTORY_NAME: &str = "releases";
/// A load can stall its host for a few frames, so the hosts of an aircraft begin theirs at random times.
const MAX_PREFETCH_DELAY: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Returns a hash of all that two builds must share to run one aircraft's processes under each other's supervisors. Only the
/// name, the version and the code of their laws may differ.
pub fn compute_interface_hash(law: &LawDescription) -> String {
    let declaration = LawDescription { name: String::new(), version: 0, ..law.clone() };
    let dictionary = gerrow_gateway_core::dictionary::create_dictionary(&declaration);
    let interface = serde_json::json!([WIRE_VERSION, LAUNCH_VERSION, declaration, dictionary]);
    hex::encode(&blake3::hash(interface.to_string().as_bytes()).as_bytes()[..8])
}

enum Load {
    /// Each has the failure of the last attempt.
    Pending {
        failure: Option<String>,
        retry_time: Instant,
    },
    Running(Option<String>),
    Finished(Arc<Executable>),
}

#[derive(Default)]
struct State {
    loads: BTreeMap<FileHash, Load>,
    /// The releases whose copies stay on the disk.
    kept: BTreeSet<FileHash>,
}

pub struct ReleaseStore {
    credentials: HostCredentials,
    operator_directory: PathBuf,
    copy_directory: PathBuf,
    state: Mutex<State>,
    /// By path, the length and modification time with which a file had a hash.
    file_hashes: Mutex<BTreeMap<PathBuf, (u64, SystemTime, FileHash)>>,
}

impl ReleaseStore {
    pub fn new(data_directory: &Path, credentials: HostCredentials) -> Arc<Self> {
        Arc::new(Self {
            credentials,
            operator_directory: data_directory.join(DIRECTORY_NAME),
            copy_directory: get_data_root(data_directory).join(DIRECTORY_NAME),
            state: Mutex::default(),
            file_hashes: Mutex::default(),
        })
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    pub fn get_executable(&self, hash: FileHash) -> Option<Arc<Executable>> {
        if let Load::Finished(executable) = self.lock_state().loads.get(&hash)? {
            Some(executable.clone())
        } else {
            None
        }
    }

    /// Loads the release in the background, and returns why it can't start yet. `list_sources` yields status ports.
    /// `is_awaited` says that a process waits for it.
    pub fn request_release(
        self: &Arc<Self>,
        hash: FileHash,
        is_awaited: bool,
        list_sources: impl FnOnce() -> Vec<SocketAddrV4>,
    ) -> Option<String> {
        let mut state = self.lock_state();
        let failure = match state.loads.get(&hash) {
            Some(Load::Finished(_)) => return None,
            Some(Load::Pending { failure, retry_time }) if Instant::now() < *retry_time => failure.clone(),
            Some(Load::Running(failure)) => failure.clone(),
            None if !is_awaited => {
                let retry_time = Instant::now() + MAX_PREFETCH_DELAY.mul_f64(rand::random());
                state.loads.insert(hash, Load::Pending { failure: None, retry_time });
                None
            }
            earlier => {
                let failure = if let Some(Load::Pending { failure, .. }) = earlier { failure.clone() } else { None };
                let (store, sources) = (self.clone(), list_sources());
                if thread::Builder::new().name("release".into()).spawn(move || store.run_load(hash, &sources)).is_ok() {
                    state.loads.insert(hash, Load::Running(failure.clone()));
                }
                failure
            }
        };
        Some(failure.unwrap_or_else(|| format!("it is loading release {hash:.12}")))
    }

    /// Frees the memory of all releases but `required`. The next load deletes the copies of all but `kept`.
    pub fn retain_releases(&self, required: &BTreeSet<FileHash>, kept: BTreeSet<FileHash>) {
        let mut state = self.lock_state();
        state.loads.retain(|hash, load| required.contains(hash) || matches!(load, Load::Running(_)));
        state.kept = kept;
    }

    /// Returns a local file that had `hash` when it was last modified.
    pub fn find_file(&self, hash: FileHash) -> Option<PathBuf> {
        let mut file_hashes = self.file_hashes.lock().expect("no holder panics");
        let mut get_hash = |path: &PathBuf| {
            let metadata = fs::metadata(path).ok().filter(fs::Metadata::is_file)?;
            let stamp = (metadata.len(), metadata.modified().ok()?);
            if file_hashes.get(path).is_none_or(|&(length, time, _)| (length, time) != stamp) {
                let hash = blake3::Hasher::new().update_reader(File::open(path).ok()?).ok()?.finalize();
                file_hashes.insert(path.clone(), (stamp.0, stamp.1, FileHash(hash.into())));
            }
            Some(file_hashes[path].2)
        };
        let operator_files = list_entries(&self.operator_directory).map(|entry| entry.path());
        let mut paths = [self.get_copy_path(hash), "/proc/self/exe".into()].into_iter().chain(operator_files);
        paths.find(|path| get_hash(path) == Some(hash))
    }

    fn get_copy_path(&self, hash: FileHash) -> PathBuf {
        self.copy_directory.join(hash.to_string())
    }

    fn run_load(&self, hash: FileHash, sources: &[SocketAddrV4]) {
        lower_thread_priority();
        let load = match self.load_release(hash, sources) {
            Ok(executable) => Load::Finished(executable.into()),
            Err(error) => {
                Load::Pending { failure: Some(format!("{error:#}")), retry_time: Instant::now() + RETRY_INTERVAL }
            }
        };
        self.lock_state().loads.insert(hash, load);
    }

    fn load_release(&self, hash: FileHash, sources: &[SocketAddrV4]) -> Result<Executable> {
        let read_file = |path: &Path| fs::read(path).ok().filter(|bytes| FileHash::compute_from(bytes) == hash);
        let download = |&address| download_release(resolve_ipv4_address(address).into(), &self.credentials, hash);
        let path = self.get_copy_path(hash);
        if read_file(&path).is_none() {
            let local = self.find_file(hash).and_then(|source| read_file(&source));
            let bytes = local.or_else(|| sources.iter().find_map(download)).with_context(|| {
                format!(
                    "no host has release {hash:.12}; copy its file to `{DIRECTORY_NAME}/` in the data directory of one of \
                     the gateway's machines"
                )
            })?;
            self.delete_unused_copies();
            replace_file(&path, &bytes)?;
        }
        let open_file =
            || fs::set_permissions(&path, Permissions::from_mode(0o755)).and_then(|()| Executable::open_file(&path));
        open_file().with_context(|| format!("cannot open {}", path.display()))
    }

    fn delete_unused_copies(&self) {
        for entry in list_entries(&self.copy_directory) {
            let hash = entry.file_name().to_str().and_then(FileHash::parse_hexadecimal);
            if hash.is_some_and(|hash| !self.lock_state().kept.contains(&hash)) {
                // A copy that stays only takes space.
                let _ = fs::remove_file(entry.path());
            }
        }
    }
}

/// Hashing and copying a release takes several frames of CPU time, on cores that onboard processes share.
pub fn lower_thread_priority() {
    // On Linux it affects only the calling thread, and an increment needs no permission.
    let _ = rustix::process::nice(19);
}

fn list_entries(directory: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten()
}
