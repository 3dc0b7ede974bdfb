//! The TCP port on which a supervisor shows the other hosts that it is there, takes configurations, and serves releases.

use std::collections::BTreeMap;
use std::fs::File;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use anyhow::Result;
use gerrow_configuration::{
    FileHash, HostCredentials, HostRequest, answer_request, exchange_with_host, read_frame, serve_release, write_frame,
};

use super::SupervisorConfig;
use super::log::log_warning;
use super::releases::{ReleaseStore, lower_thread_priority};
use super::store::ConfigurationStore;

const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_CONNECTION_COUNT: usize = 128;

type Stores = (Arc<ConfigurationStore>, Arc<ReleaseStore>);

#[derive(Clone)]
pub(super) struct StatusPort {
    pub number: u16,
    own_index: usize,
    credentials: Option<HostCredentials>,
    /// By host index. Only a host without credentials uses them, and a key file of version 1 has none.
    keys: BTreeMap<usize, [u8; 32]>,
}

impl StatusPort {
    pub fn new(SupervisorConfig { fleet, host_index, keys, .. }: &SupervisorConfig) -> Self {
        Self {
            number: fleet.get_status_port(),
            credentials: keys.credentials.clone(),
            own_index: *host_index,
            keys: (0..fleet.hosts.len()).filter_map(|index| Some((index, keys.get_host_key(index)?))).collect(),
        }
    }

    /// Answers on `own_address` until the process ends.
    pub fn start_server(&self, own_address: Ipv4Addr, stores: Option<Stores>) -> Result<()> {
        let address = SocketAddr::from((own_address, self.number));
        let server = Arc::new(Server { port: self.clone(), stores });
        match TcpListener::bind(address) {
            Ok(listener) => {
                _ = thread::Builder::new().name("status".into()).spawn(move || server.accept_connections(&listener))?
            }
            Err(error) => log_warning(format_args!(
                "warning: cannot listen on TCP address {address}: {error}; other hosts may keep an \
                 earlier address of it, and no change of the fleet can involve it"
            )),
        }
        Ok(())
    }

    /// Returns the answer of host `sender_index`, under the key shared with `peer_index`. A replayed proof can only
    /// give the host a wrong address, at which no datagram is authentic.
    fn compute_proof(&self, sender_index: usize, peer_index: usize) -> Option<blake3::Hash> {
        let key = blake3::derive_key("gerrow 2027-01-10 address proof", self.keys.get(&peer_index)?);
        Some(blake3::keyed_hash(&key, &(sender_index as u64).to_le_bytes()))
    }

    /// Returns `None` unless the machine at `address` answers with the keys of host `host_index`.
    fn verify_proof(&self, host_index: usize, address: Ipv4Addr) -> Option<()> {
        let mut stream = TcpStream::connect_timeout(&(address, self.number).into(), REPLY_TIMEOUT).ok()?;
        set_timeouts(&stream).and_then(|()| write_frame(&mut stream, &(self.own_index as u32).to_le_bytes())).ok()?;
        (self.compute_proof(host_index, host_index)? == read_frame(&mut stream).ok()?[..]).then_some(())
    }

    /// Returns whether the machine at `address` has the keys of host `host_index`.
    pub fn is_host_at(&self, host_index: usize, address: Ipv4Addr) -> bool {
        let Some(credentials) = &self.credentials else { return self.verify_proof(host_index, address).is_some() };
        let keys = (&credentials.secret_key, &credentials.authority_key);
        exchange_with_host((address, self.number).into(), keys, &HostRequest::default(), REPLY_TIMEOUT)
            .is_ok_and(|report| report.identity.index == host_index)
    }
}

fn set_timeouts(stream: &TcpStream) -> io::Result<()> {
    stream.set_read_timeout(Some(REPLY_TIMEOUT)).and_then(|()| stream.set_write_timeout(Some(REPLY_TIMEOUT)))
}

struct Server {
    port: StatusPort,
    stores: Option<Stores>,
}

impl Server {
    /// Each connection has a thread, so a client that stalls holds up no other.
    fn accept_connections(self: Arc<Self>, listener: &TcpListener) {
        for connection in listener.incoming() {
            match (connection, self.clone()) {
                (Err(_), _) => thread::sleep(REPLY_TIMEOUT / 10),
                (Ok(_), _) if Arc::strong_count(&self) > MAX_CONNECTION_COUNT => {}
                (Ok(stream), server) => _ = thread::Builder::new().spawn(move || server.answer_connection(stream)),
            }
        }
    }

    /// A request for a proof is the client's host index, and one for a release its hash. Any other is longer.
    fn answer_connection(&self, mut stream: TcpStream) -> Option<()> {
        let request = set_timeouts(&stream).and_then(|()| read_frame(&mut stream)).ok()?;
        if let Ok(hash) = request[..].try_into().map(FileHash) {
            let (store, releases) = self.stores.as_ref()?;
            lower_thread_priority();
            return serve_release(stream, &store.credentials, || File::open(releases.find_file(hash)?).ok());
        }
        let reply = match request[..].try_into().map(u32::from_le_bytes) {
            Ok(client_index) => {
                self.port.compute_proof(self.port.own_index, client_index as usize)?.as_bytes().to_vec()
            }
            Err(_) => {
                let (store, _) = self.stores.as_ref()?;
                answer_request(&request, &store.credentials, |request| store.handle_request(request))?
            }
        };
        write_frame(&mut stream, &reply).ok()
    }
}
