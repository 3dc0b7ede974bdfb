//! P2: how the hosts agree, after a change of the layout, that no data is left to move.
//!
//! Each host sends its [`Status`] to whoever connects to its TCP port. A host that lacks data starts only once the change is
//! *complete*: every host has had its data, or the earlier layouts never flew. A host that refuses to start is never heard.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::SupervisorConfig;
use super::log::{log_status, log_warning};
use super::relocation::MOVE_ADVICE;
use super::service::wait_for_message;
use crate::AddressBook;
use crate::layout::{Generation, format_list};

const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The hosts of a first flight normally find each other within this many polls, so the wait is not logged before.
const QUIET_POLL_COUNT: u32 = 5;
const MAX_REPLY_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Status {
    /// Whether the host has all that it should store.
    pub is_ready: bool,
    /// Whether the fleet may have flown without this host since it stored that.
    pub may_be_outdated: bool,
    /// The digest of the generation in which it last started before this one.
    pub earlier_generation: Option<[u8; 32]>,
    pub has_earlier_data: bool,
    pub is_complete: bool,
}

/// `statuses` has the latest of each host that has been heard, this one included.
pub(crate) fn is_change_complete(generation: &Generation, statuses: &[Option<Status>]) -> bool {
    let iter_heard = || statuses.iter().flatten();
    let has_heard_all = iter_heard().count() == statuses.len();
    // One blank host proves nothing, since it may have lost its disk.
    let has_never_flown = |host_indexes: &Vec<usize>| {
        let heard_count = host_indexes.iter().filter(|&&index| statuses[index].is_some()).count();
        2 * heard_count > host_indexes.len() && iter_heard().all(|status| !status.has_earlier_data)
    };
    // No later layout has flown if the hosts that it had are still at the same generation.
    let is_current = |own: &Status| {
        !own.may_be_outdated || iter_heard().all(|status| status.earlier_generation == own.earlier_generation)
    };
    iter_heard().any(|status| status.is_complete)
        || has_heard_all && iter_heard().all(|status| status.is_ready && is_current(status))
        || generation.earlier_host_indexes.iter().all(has_never_flown)
            && (has_heard_all || !generation.has_unknown_predecessor)
}

impl Status {
    /// Returns whether the host needs the others' word before it starts.
    pub fn must_wait(self) -> bool {
        !self.is_ready || self.may_be_outdated
    }
}

#[derive(Clone)]
pub(super) struct Readiness {
    generation: Generation,
    host_index: usize,
    /// The key shared with each host.
    keys: Vec<[u8; 32]>,
    addresses: AddressBook,
    status: Arc<Mutex<Status>>,
}

impl Readiness {
    /// Returns `None` if no data can have to move. The server runs until the process ends.
    pub fn start_server(config: &SupervisorConfig, addresses: &AddressBook, status: Status) -> Result<Option<Self>> {
        let Some(generation) = config.keys.generation.clone().filter(Generation::has_predecessor) else {
            return Ok(None);
        };
        let keys =
            (0..config.fleet.hosts.len()).filter_map(|host_index| config.keys.get_host_key(host_index)).collect();
        let (host_index, status) = (config.host_index, Arc::new(Mutex::new(status)));
        let readiness = Self { generation, host_index, keys, addresses: addresses.clone(), status };
        let (address, server) = (readiness.get_address(host_index), readiness.clone());
        match TcpListener::bind(address) {
            Ok(listener) => {
                _ = thread::Builder::new().name("readiness".into()).spawn(move || server.serve_status(&listener))?
            }
            Err(error) => log_warning(format_args!(
                "warning: cannot listen on TCP address {address}: {error}; a host that lacks data may wait for this one"
            )),
        }
        Ok(Some(readiness))
    }

    fn get_address(&self, host_index: usize) -> SocketAddr {
        self.addresses.get_device_endpoint(host_index).prompt.into()
    }

    fn get_status(&self) -> Status {
        *self.status.lock().expect("no holder panics")
    }

    /// A status stays true for its generation, or can only delay a start, so it needs no nonce.
    fn compute_tag(&self, key: &[u8; 32], sender_index: usize, status: Status) -> blake3::Hash {
        let statement =
            postcard::to_stdvec(&(&self.generation.id, sender_index, status)).expect("a vector can't be full");
        blake3::keyed_hash(&blake3::derive_key("gerrow 2027-01-08 readiness", key), &statement)
    }

    /// The reply has a tag for every host, so the server reads nothing, and no client can hold it up.
    fn serve_status(&self, listener: &TcpListener) {
        for connection in listener.incoming() {
            let status = self.get_status();
            let tags =
                Vec::from_iter(self.keys.iter().map(|key| *self.compute_tag(key, self.host_index, status).as_bytes()));
            let reply = postcard::to_stdvec(&(status, tags)).expect("a vector can't be full");
            let send_reply = |mut stream: TcpStream| {
                stream.set_write_timeout(Some(REPLY_TIMEOUT)).and_then(|()| stream.write_all(&reply))
            };
            if connection.map(send_reply).is_err() {
                thread::sleep(MIN_POLL_INTERVAL);
            }
        }
    }

    fn fetch_status(&self, host_index: usize) -> Option<Status> {
        if host_index == self.host_index {
            return Some(self.get_status());
        }
        let stream = TcpStream::connect_timeout(&self.get_address(host_index), REPLY_TIMEOUT).ok()?;
        let mut reply = Vec::new();
        stream
            .set_read_timeout(Some(REPLY_TIMEOUT))
            .and_then(|()| stream.take(MAX_REPLY_BYTES).read_to_end(&mut reply))
            .ok()?;
        let (status, tags): (Status, Vec<[u8; 32]>) = postcard::from_bytes(&reply).ok()?;
        (self.compute_tag(&self.keys[host_index], host_index, status) == *tags.get(self.host_index)?).then_some(status)
    }

    /// Asks every host at once, so that those that are down delay no other.
    fn fetch_statuses(&self) -> Vec<Option<Status>> {
        thread::scope(|scope| {
            let start_request = |index| thread::Builder::new().spawn_scoped(scope, move || self.fetch_status(index));
            let requests = Vec::from_iter((0..self.keys.len()).map(start_request));
            requests.into_iter().map(|request| request.ok()?.join().ok()?).collect()
        })
    }

    fn poll_until_complete(&mut self) {
        let mut last_message = None;
        for poll_count in 1.. {
            let _ = self.addresses.resolve_remaining_hosts();
            let statuses = self.fetch_statuses();
            if is_change_complete(&self.generation, &statuses) {
                break;
            }
            if self.get_status().must_wait() && poll_count >= QUIET_POLL_COUNT {
                let message = self.describe_wait(&statuses);
                if last_message.replace(message.clone()).as_ref() != Some(&message) {
                    log_warning(message);
                }
            }
            thread::sleep(MIN_POLL_INTERVAL.saturating_mul(poll_count).min(MAX_POLL_INTERVAL));
        }
        last_message.inspect(|_| log_status("No data is left to move."));
        self.status.lock().expect("no holder panics").is_complete = true;
    }

    fn describe_wait(&self, statuses: &[Option<Status>]) -> String {
        let hosts = self.addresses.fleet.hosts.iter().zip(statuses);
        let unheard = Vec::from_iter(hosts.filter(|(_, status)| status.is_none()).map(|(host, _)| host.clone()));
        let unheard = match unheard[..] {
            [] => String::new(),
            _ => format!(
                " No answer on TCP port {} from {}.",
                self.get_address(self.host_index).port(),
                format_list(&unheard)
            ),
        };
        format!(
            "Waiting: this host lacks data that other machines may hold from an earlier fleet file.{unheard} If the fleet has \
             flown: {MOVE_ADVICE}. If it has not, or its data is lost, start the other hosts, or delete the fleet file's \
             `.layouts` and the old key files, and rerun `gerrow keygen`."
        )
    }

    /// Has a thread call `handle_completion` once the change is complete.
    pub fn call_when_complete(mut self, handle_completion: impl FnOnce() + Send + 'static) -> Result<()> {
        thread::Builder::new().name("readiness-poll".into()).spawn(move || {
            self.poll_until_complete();
            handle_completion();
        })?;
        Ok(())
    }

    /// Returns false as soon as `is_stopping` returns true.
    pub fn wait_until_complete(&self, is_stopping: impl FnMut() -> bool) -> Result<bool> {
        let (sender, completion) = mpsc::channel();
        self.clone().call_when_complete(move || _ = sender.send(()))?;
        Ok(wait_for_message(&completion, is_stopping)?.is_some())
    }
}
