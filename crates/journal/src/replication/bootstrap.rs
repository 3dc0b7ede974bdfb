//! Reports that empty replicas wait for an absent one, and takes an operator's request to form the group without it.
//!
//! The request is a file with the absent replica's host, since the API's tokens may exist only in that replica's journal.
//! The replica deletes the file when it has stopped waiting, so that a request never applies twice.

use std::fs;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use gerrow_runtime::print_warning;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

use super::service::Event;
use super::{Group, Membership};

const REQUEST_FILE_NAME: &str = "bootstrap-request";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

pub fn describe_wait(membership: &Membership, awaited_peers: &[usize]) -> String {
    let hosts: Vec<_> = awaited_peers.iter().map(|&index| membership.replicas[index].get_host()).collect();
    match &hosts[..] {
        [host] if membership.is_replacement => format!(
            "this replica replaces another, and is waiting for the replica on {host}; start it, or if it is lost for good, \
             run `gerrow bootstrap --without {host} --data-directory DIR` on this machine"
        ),
        [host] => format!(
            "two replicas have empty journals and are waiting for the replica on {host}, which may hold the only journal; \
             start it, or if its journal is lost for good, run `gerrow bootstrap --without {host} --data-directory DIR` \
             on one of the other two machines"
        ),
        _ => format!(
            "the gateway has no majority: this replica has an empty journal and is waiting for the replicas on {}",
            hosts.join(" and ")
        ),
    }
}

pub async fn handle_requests(mut group: Group, data_directory: PathBuf) {
    let path = data_directory.join(REQUEST_FILE_NAME);
    let mut reported_peers = Vec::new();
    while let Ok(peers) =
        group.view.wait_for(|view| !view.awaited_peers.is_empty()).await.map(|view| view.awaited_peers.clone())
    {
        if peers != reported_peers {
            print_warning!("gateway: {}", describe_wait(&group.membership, &peers));
        }
        if let [absent_index] = peers[..] {
            let (host, path) = (group.membership.replicas[absent_index].get_host(), path.clone());
            let events = group.events.clone();
            let _ = spawn_blocking(move || {
                if read_live_request(&path).is_some_and(|requested_host| requested_host == host) {
                    let (reply, result) = oneshot::channel();
                    events.send_event(Event::Bootstrap { absent_index, reply });
                    if result.blocking_recv() == Ok(true) {
                        print_warning!(
                            "gateway: forming a group without the replica on {host}, on an operator's request"
                        );
                        let _ = fs::remove_file(path);
                    }
                }
            })
            .await;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        reported_peers = if group.view.borrow().awaited_peers.is_empty() { Vec::new() } else { peers };
    }
}

/// Ignores the file of an interrupted [`request_bootstrap`], which no longer holds its lock.
fn read_live_request(path: &Path) -> Option<String> {
    let file = fs::File::open(path).ok()?;
    matches!(file.try_lock_shared(), Err(fs::TryLockError::WouldBlock)).then(|| io::read_to_string(&file).ok())?
}

fn is_deleted(file: &fs::File) -> bool {
    file.metadata().is_ok_and(|metadata| metadata.nlink() == 0)
}

/// Waits for any other run to end. Returns a locked file of this run's own, which only the replica can then delete.
fn write_request(path: &Path, absent_host: &str) -> io::Result<fs::File> {
    loop {
        let mut file = fs::File::options().append(true).create(true).open(path)?;
        file.lock()?;
        let metadata = file.metadata()?;
        if metadata.nlink() > 0 && metadata.len() > 0 {
            // It is an interrupted run's.
            fs::remove_file(path)?;
        } else if metadata.nlink() > 0 {
            // The umask may forbid the gateway's user to read it.
            file.set_permissions(fs::Permissions::from_mode(0o644))?;
            return file.write_all(absent_host.as_bytes()).map(|()| file);
        }
    }
}

/// Makes each running replica that waits only for `absent_host` form a group without it.
///
/// `data_directories` are those of the gateways on this machine.
pub fn request_bootstrap(data_directories: &[PathBuf], absent_host: &str) -> Result<()> {
    let mut requests = Vec::new();
    for path in data_directories.iter().map(|directory| directory.join(REQUEST_FILE_NAME)) {
        let file = write_request(&path, absent_host).with_context(|| format!("cannot write {}", path.display()))?;
        requests.push((path, file));
    }
    let deadline = Instant::now() + REQUEST_TIMEOUT;
    while !requests.iter().all(|(_, file)| is_deleted(file)) && Instant::now() < deadline {
        std::thread::sleep(POLL_INTERVAL);
    }
    let is_consumed = |(path, file): &&(PathBuf, fs::File)| {
        is_deleted(file) || fs::remove_file(path).is_err_and(|error| error.kind() == ErrorKind::NotFound)
    };
    if requests.iter().filter(is_consumed).count() == 0 {
        bail!(
            "no running replica on this machine was waiting only for {absent_host} within {REQUEST_TIMEOUT:?}; start both \
             other replicas, and pass the host that their logs name"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 1046. No replica runs, so both runs must fail.
    #[test]
    fn overlapping_runs_do_not_take_each_other_for_the_replica() {
        let directory = tempfile::tempdir().unwrap();
        let (directories, path) = ([directory.path().to_owned()], directory.path().join(REQUEST_FILE_NAME));
        std::thread::scope(|scope| {
            let first = scope.spawn(|| request_bootstrap(&directories, "host"));
            while !path.exists() && !first.is_finished() {
                std::thread::sleep(POLL_INTERVAL);
            }
            assert!(request_bootstrap(&directories, "host").is_err());
            assert!(first.join().unwrap().is_err());
        });
    }
}
