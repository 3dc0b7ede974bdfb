//! The requests to the hosts' supervisors. Each has its own thread, so no host waits for another's name or reply.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use gerrow_api::ApiError;
use gerrow_configuration::{
    AircraftReport, Configuration, HostIdentity, HostReport, HostRequest, SignedConfiguration, exchange_with_host,
};
use gerrow_runtime::host_aliases::{get_alias, resolve_address};

use crate::ChangeAuthority;

const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(3);

pub struct VerifiedReport {
    pub aircraft: Vec<AircraftReport>,
    pub newer: Vec<Configuration>,
    pub suspended_aircraft: Vec<u32>,
}

pub struct ExchangeFailure {
    pub cause: String,
    /// The authentic identity with which another host than the expected one has answered.
    pub other_identity: Option<HostIdentity>,
}

pub struct HostClient {
    config: Arc<ChangeAuthority>,
    /// By aircraft, the version that was signed last.
    signed: HashMap<u32, (u64, SignedConfiguration)>,
    /// The indexes of the hosts that have reported to the current coordinator.
    pub surveyed_hosts: BTreeSet<usize>,
}

impl HostClient {
    pub fn new(config: Arc<ChangeAuthority>) -> Self {
        Self { config, signed: HashMap::new(), surveyed_hosts: BTreeSet::new() }
    }

    pub fn start_exchange(
        &mut self,
        host: HostIdentity,
        configurations: &[Configuration],
        known_versions: BTreeMap<u32, u64>,
        send_report: impl FnOnce(Result<VerifiedReport, ExchangeFailure>) + Send + 'static,
    ) -> io::Result<()> {
        let configurations =
            configurations.iter().map(|configuration| self.sign_configuration(configuration)).collect();
        // A journal that was lost or restored lacks the aircraft that this gateway has gained since.
        let gateway_index = (!self.surveyed_hosts.contains(&host.index)).then_some(self.config.settings.gateway_index);
        let (config, request) = (self.config.clone(), HostRequest { configurations, known_versions, gateway_index });
        let exchange = move || {
            let report = exchange_with_known_host(&config, &host, &request)?;
            let verify_signature = |signed: &SignedConfiguration| {
                signed.verify_stored_signature(&config.authority.get_key(), &config.earlier_root_keys)
            };
            let newer = report.newer.iter().filter_map(verify_signature);
            Ok(VerifiedReport {
                newer: newer.map(|verified| (*verified).clone()).collect(),
                aircraft: report.aircraft,
                suspended_aircraft: report.suspended_aircraft,
            })
        };
        std::thread::Builder::new().spawn(move || send_report(exchange())).map(drop)
    }

    fn sign_configuration(&mut self, configuration: &Configuration) -> SignedConfiguration {
        let Configuration { aircraft, version, .. } = *configuration;
        if self.signed.get(&aircraft).is_none_or(|(signed_version, _)| *signed_version != version) {
            self.signed.insert(aircraft, (version, self.config.authority.sign_configuration(configuration)));
        }
        self.signed[&aircraft].1.clone()
    }
}

/// The supervisor knows the address of a host only once that has a process of one of this gateway's aircraft.
fn send_request(
    config: &ChangeAuthority,
    name: &str,
    known_address: Option<SocketAddr>,
    request: &HostRequest,
) -> io::Result<HostReport> {
    let resolve_name = || {
        let addresses = (name, config.status_port).to_socket_addrs()?;
        addresses.filter(SocketAddr::is_ipv4).min().ok_or_else(|| io::Error::other("its name has no IPv4 address"))
    };
    let keys = (&config.authority.secret_key, &config.authority.get_key());
    exchange_with_host(known_address.map_or_else(resolve_name, Ok)?, keys, request, EXCHANGE_TIMEOUT)
}

/// Returns the identity that the host with `name` proves.
pub fn fetch_identity(config: &ChangeAuthority, name: &str, gets_replica: bool) -> Result<HostIdentity, ApiError> {
    let report = send_request(config, name, None, &HostRequest::default()).map_err(|error| {
        ApiError::Conflict(format!(
            "the new host {name:?} does not answer on TCP port {} ({error}); start `gerrow host` there first, with a key \
             file from `gerrow keygen --add-host`",
            config.status_port
        ))
    })?;
    if gets_replica && !report.has_gateway_keys {
        return Err(ApiError::Conflict(format!(
            "host {name:?} has no gateway's keys; restart it with a key file from `gerrow keygen --add-host` for this fleet file"
        )));
    }
    Ok(report.identity)
}

fn exchange_with_known_host(
    config: &ChangeAuthority,
    host: &HostIdentity,
    request: &HostRequest,
) -> Result<HostReport, ExchangeFailure> {
    let ip = config.host_addresses.get(host.index).copied().unwrap_or(get_alias(host.index));
    let known_address = Some(resolve_address((ip, config.status_port).into())).filter(|address| address.port() > 0);
    let report = send_request(config, &host.name, known_address, request)
        .map_err(|error| ExchangeFailure { cause: error.to_string(), other_identity: None })?;
    // `gerrow up` draws a new name at each start.
    if (report.identity.index, report.identity.public_key) != (host.index, host.public_key) {
        let cause =
            format!("it has the key file of {}, with host index {}", report.identity.name, report.identity.index);
        return Err(ExchangeFailure { cause, other_identity: Some(report.identity) });
    }
    Ok(report)
}

/// Succeeds as soon as one of `hosts` has answered.
pub fn probe_hosts(config: &Arc<ChangeAuthority>, hosts: &[HostIdentity]) -> Result<(), ApiError> {
    let (sender, results) = mpsc::channel();
    for host in hosts {
        let (config, host, sender) = (config.clone(), host.clone(), sender.clone());
        let probe = move || {
            let result = exchange_with_known_host(&config, &host, &HostRequest::default());
            let _ = sender.send(result.map_err(|failure| format!("{}: {}", host.name, failure.cause)));
        };
        std::thread::Builder::new().spawn(probe).map_err(|error| ApiError::Unavailable(error.to_string()))?;
    }
    drop(sender);
    let Some(causes) = results.iter().map(Result::err).collect::<Option<Vec<_>>>() else { return Ok(()) };
    Err(ApiError::Unavailable(format!("it reaches none of the aircraft's hosts ({})", causes.join("; "))))
}
