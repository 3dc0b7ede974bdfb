//! Lets `gerrow token` read the replicas' tokens, and learn that a change of the file has reached their journal.
//!
//! The gateway may be unable to write beside its token file, so it listens on an abstract Unix socket that is named after
//! the file. A connection is a request to merge the file, and the reply is the result. The socket changes no token.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use gerrow_runtime::files::ignore_absence;
use gerrow_runtime::print_warning;
use rustix::net::sockopt::socket_peercred;
use rustix::process::geteuid;
use tokio::io::AsyncWriteExt;

use super::{Authenticator, TokenFile};
use crate::Gateway;
use crate::api::ApiError;

/// The gateways of one machine can share a token file. Each takes the first free socket.
const MAX_GATEWAY_COUNT: usize = 64;
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

/// `None` from a gateway that is not replicated.
type MergeReply = Result<Option<TokenFile>, ApiError>;

/// What the gateways that use a token file report.
pub enum GroupTokens {
    /// What their journal holds after a merge with the file.
    Committed(TokenFile),
    NotReplicated,
    /// No gateway runs, and the file is known to have had no replica.
    NoGateway,
}

/// Follows symbolic links, also to the directory of a file that does not exist yet.
fn resolve_path(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    fs::canonicalize(&path).or_else(|error| match path.parent().zip(path.file_name()) {
        Some((directory, name)) => Ok(fs::canonicalize(directory)?.join(name)),
        None => Err(error),
    })
}

/// The directory's inode tells apart the equal paths of containers that share a network namespace.
fn list_addresses(resolved_path: &Path) -> io::Result<Vec<SocketAddr>> {
    let directory = fs::metadata(resolved_path.parent().unwrap_or(resolved_path))?;
    let hash = blake3::hash(format!("{} {} {}", directory.dev(), directory.ino(), resolved_path.display()).as_bytes());
    (0..MAX_GATEWAY_COUNT)
        .map(|index| SocketAddr::from_abstract_name(format!("gerrow-tokens-{hash}-{index}")))
        .collect()
}

/// An empty file, which tells while the replica is down that other machines accept the same tokens.
fn get_marker_path(resolved_path: &Path) -> PathBuf {
    resolved_path.with_added_extension("replicated")
}

/// Fails if the marker exists. A gateway may be unable to write the directory; `gerrow token` then creates the marker.
pub fn mark_as_replicated(path: &Path) -> io::Result<()> {
    File::create_new(get_marker_path(&resolve_path(path)?)).map(drop)
}

/// Returns whether a replica has used the token file `path`, or `gerrow move-data` has written it for one.
pub fn is_marked_as_replicated(path: &Path) -> bool {
    resolve_path(path).is_ok_and(|path| get_marker_path(&path).exists())
}

/// An empty file, which tells that the token file was created or used by a release that would have marked it as replicated.
pub(super) fn get_tracking_marker_path(resolved_path: &Path) -> PathBuf {
    resolved_path.with_added_extension("tracked")
}

/// Does nothing without a token file, or in a directory that this user can't write.
pub(super) fn mark_as_tracked(path: &Path) {
    let _ = fs::canonicalize(path).and_then(|path| File::create_new(get_tracking_marker_path(&path)));
}

fn bind_listener(path: &Path) -> io::Result<tokio::net::UnixListener> {
    let addresses = list_addresses(&resolve_path(path)?)?;
    let listener = addresses.iter().find_map(|address| UnixListener::bind_addr(address).ok());
    let listener = listener.ok_or(ErrorKind::AddrInUse)?;
    listener.set_nonblocking(true)?;
    listener.try_into()
}

/// Spawns the task that answers [`fetch_group_tokens`].
pub(super) fn start_listener(authenticator: Arc<Authenticator>, gateway: Gateway, path: &Path) {
    let listener = match bind_listener(path) {
        Ok(listener) => listener,
        Err(error) => {
            return print_warning!("gateway: `gerrow token` can't confirm changes of {}: {error}", path.display());
        }
    };
    tokio::spawn(async move {
        loop {
            let Ok((mut stream, _)) = listener.accept().await else {
                tokio::time::sleep(Duration::from_millis(10)).await;
                continue;
            };
            // An abstract socket has no permissions. These are the users that can read the file.
            if stream.peer_cred().is_ok_and(|peer| [0, geteuid().as_raw()].contains(&peer.uid())) {
                let reply: MergeReply = authenticator.fetch_committed_tokens(&gateway).await;
                let _ = stream.write_all(&serde_json::to_vec(&reply).expect("the keys are strings")).await;
            }
        }
    });
}

/// Has each gateway of this machine merge the token file `path`. Fails if a replica may use the file and doesn't confirm.
pub fn fetch_group_tokens(path: &Path) -> Result<GroupTokens> {
    let Some(path) = ignore_absence(resolve_path(path))? else { return Ok(GroupTokens::NoGateway) };
    let owner = ignore_absence(fs::metadata(&path))?.map(|file| file.uid());
    let mut replies = Vec::new();
    for stream in list_addresses(&path)?.iter().filter_map(|address| UnixStream::connect_addr(address).ok()) {
        // Any user can bind the address, and the reply is written to the file.
        let peer = socket_peercred(&stream)?.uid;
        if peer.is_root() || peer == geteuid() || Some(peer.as_raw()) == owner {
            stream.set_read_timeout(Some(REPLY_TIMEOUT))?;
            let reply = serde_json::from_reader::<_, MergeReply>(io::BufReader::new(stream));
            replies.push(reply.with_context(|| format!("the gateway did not reply within {REPLY_TIMEOUT:?}"))??);
        }
    }
    let marker_path = get_marker_path(&path);
    if replies.is_empty() {
        ensure!(!marker_path.try_exists()?, "this machine's replica is not running");
        ensure!(
            owner.is_none() || get_tracking_marker_path(&path).try_exists()?,
            "no gateway has used this file since it was upgraded or copied, and its gateway may have replicas"
        );
        return Ok(GroupTokens::NoGateway);
    }
    Ok(match replies.into_iter().flatten().reduce(TokenFile::merge_with) {
        Some(tokens) => {
            let _ = mark_as_replicated(&path);
            GroupTokens::Committed(tokens)
        }
        None => {
            let _ = fs::remove_file(marker_path);
            GroupTokens::NotReplicated
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_counts_as_unreplicated_only_if_this_release_has_created_or_used_it() {
        let directory = tempfile::tempdir().unwrap();
        let [created_path, earlier_path] = ["created.json", "earlier.json"].map(|name| directory.path().join(name));
        let is_unreplicated = |path| matches!(fetch_group_tokens(path), Ok(GroupTokens::NoGateway));
        assert!(is_unreplicated(&created_path));
        TokenFile::update_file(&created_path, |_| Ok(())).unwrap();
        assert!(is_unreplicated(&created_path));

        fs::copy(&created_path, &earlier_path).unwrap();
        TokenFile::update_file(&earlier_path, |_| Ok(())).unwrap();
        assert!(!is_unreplicated(&earlier_path));
        mark_as_tracked(&earlier_path);
        assert!(is_unreplicated(&earlier_path));
        mark_as_replicated(&earlier_path).unwrap();
        assert!(!is_unreplicated(&earlier_path));
    }
}
