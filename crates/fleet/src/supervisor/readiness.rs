//! P2: how the hosts agree, after a change of the layout, that no data is left to move.
//!
//! Each host sends its [`Status`] to whoever connects to its TCP port. A host that lacks data starts only once the statuses show
//! that [the change is complete](Generation::is_change_complete). A host that refuses to start is never heard.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::Result;

use super::SupervisorConfig;
use super::log::{log_status, log_warning};
use super::relocation::MOVE_ADVICE;
use super::service::wait_for_message;
use crate::layout::{Generation, Status, format_list};
use crate::{AddressBook, ApiAddress};

const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The hosts of a first flight normally find each other within this many polls, so the wait is not logged before.
const QUIET_POLL_COUNT: u32 = 5;
const MAX_REPLY_BYTES: u64 = 1 << 20;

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
        let mut address = SocketAddr::from(self.addresses.get_device_endpoint(host_index).prompt);
        let is_api_port = |port| {
            self.addresses.fleet.gateways.iter().any(|gateway| match gateway.api_address {
                ApiAddress::Fixed(api) => api.port() == port,
                ApiAddress::HostPort(api_port) | ApiAddress::LoopbackPort(api_port) => api_port == port,
            })
        };
        // An unresolved host has port 0.
        while address.port() > 0 && is_api_port(address.port()) {
            address.set_port(address.port() - 1);
        }
        address
    }

    fn get_status(&self) -> Status {
        self.status.lock().expect("no holder panics").clone()
    }

    /// A status stays true for its generation, or can only delay a start, so it needs no nonce.
    fn compute_tag(&self, key: &[u8; 32], sender_index: usize, status: &Status) -> blake3::Hash {
        let statement = postcard::to_stdvec(&(&self.generation.get_current().generation, sender_index, status))
            .expect("a vector can't be full");
        blake3::keyed_hash(&blake3::derive_key("gerrow 2027-01-08 readiness", key), &statement)
    }

    /// The reply has a tag for every host, so the server reads nothing, and no client can hold it up.
    fn serve_status(&self, listener: &TcpListener) {
        for connection in listener.incoming() {
            let status = self.get_status();
            let tags =
                Vec::from_iter(self.keys.iter().map(|key| *self.compute_tag(key, self.host_index, &status).as_bytes()));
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
        (self.compute_tag(&self.keys[host_index], host_index, &status) == *tags.get(self.host_index)?).then_some(status)
    }

    /// Asks every host at once, so that those that are down delay no other.
    fn fetch_statuses(&self) -> Vec<Option<Status>> {
        thread::scope(|scope| {
            let start_request = |index| thread::Builder::new().spawn_scoped(scope, move || self.fetch_status(index));
            let requests = Vec::from_iter((0..self.keys.len()).map(start_request));
            requests.into_iter().map(|request| request.ok()?.join().ok()?).collect()
        })
    }

    fn poll_until_complete(&mut self, is_waiting: bool) {
        let mut last_message = None;
        for poll_count in 1.. {
            let _ = self.addresses.resolve_remaining_hosts();
            let statuses = self.fetch_statuses();
            if self.generation.is_change_complete(&self.addresses.fleet, &statuses) {
                break;
            }
            if is_waiting && poll_count >= QUIET_POLL_COUNT {
                let message = self.describe_wait(&statuses);
                if last_message.replace(message.clone()).as_ref() != Some(&message) {
                    log_warning(message);
                }
            }
            thread::sleep(MIN_POLL_INTERVAL.saturating_mul(poll_count).min(MAX_POLL_INTERVAL));
        }
        last_message.inspect(|_| log_status("No data is left to move."));
        let mut status = self.status.lock().expect("no holder panics");
        status.marker.set_layout(Some(self.generation.get_current()));
        status.marker.set_complete();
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
             flown: {MOVE_ADVICE}. If it has not, start the other hosts. If there is no data to move, restore a backup, or run \
             `gerrow move-data --allow-missing` on an empty directory."
        )
    }

    /// Has a thread call `handle_completion` once the change is complete.
    pub fn call_when_complete(self, handle_completion: impl FnOnce() + Send + 'static) -> Result<()> {
        self.start_polling(false, handle_completion)
    }

    fn start_polling(mut self, is_waiting: bool, handle_completion: impl FnOnce() + Send + 'static) -> Result<()> {
        thread::Builder::new().name("readiness-poll".into()).spawn(move || {
            self.poll_until_complete(is_waiting);
            handle_completion();
        })?;
        Ok(())
    }

    /// Returns false as soon as `is_stopping` returns true.
    pub fn wait_until_complete(&self, is_stopping: impl FnMut() -> bool) -> Result<bool> {
        let (sender, completion) = mpsc::channel();
        self.clone().start_polling(true, move || _ = sender.send(()))?;
        Ok(wait_for_message(&completion, is_stopping)?.is_some())
    }
}
