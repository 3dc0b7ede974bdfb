//! Tells the replicas of one gateway from those of another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, mpsc};

use super::{Client, ClientError};
use crate::{GatewayInfo, UnreachableGateway};

pub struct DiscoveredGateway {
    /// It speaks to this gateway alone: through its own URLs, or else through another gateway's.
    pub client: Client,
    /// Without the retired ones.
    pub aircraft: BTreeSet<u32>,
}

impl Client {
    /// Returns the fleet's gateways that reply, in the order of their indexes, and the others. It fails if none replies.
    pub fn discover_gateways(&self) -> Result<(Vec<DiscoveredGateway>, Vec<UnreachableGateway>), ClientError> {
        let (mut unassigned_urls, (sender, replies)) = (self.lock_urls().clone(), mpsc::channel());
        for url in unassigned_urls.clone() {
            let (client, sender) = (self.restrict_urls(vec![url.clone()]), sender.clone());
            std::thread::spawn(move || sender.send((url, client.fetch_json::<GatewayInfo>("/v1/gateway"))).is_ok());
        }
        drop(sender);
        let (mut gateway_urls, mut failures) = (BTreeMap::<_, (Vec<_>, GatewayInfo)>::new(), Vec::new());
        // A paused replica delays nothing once another has named it.
        while !unassigned_urls.is_empty()
            && let Ok((url, result)) = replies.recv()
        {
            match result {
                Ok(info) => {
                    let replicas = info.replicas.clone();
                    let (urls, _) = gateway_urls.entry(info.gateway_index).or_insert((Vec::new(), info));
                    urls.extend(unassigned_urls.extract_if(.., |other| *other == url));
                    urls.extend(unassigned_urls.extract_if(.., |other| replicas.contains(other)));
                }
                Err(error) => failures.push((url, error)),
            }
        }
        failures.retain(|(url, _)| unassigned_urls.contains(url));
        gateway_urls.retain(|_, (urls, _)| !urls.is_empty());
        if gateway_urls.is_empty() {
            let errors = failures.into_iter().map(|(_, error)| error);
            let is_reply = |error: &ClientError| matches!(error, ClientError::Status { .. });
            return Err(errors.max_by_key(is_reply).expect("a client has at least one URL"));
        }
        let (forwarder_urls, forwarder) = gateway_urls.values().next().cloned().expect("a gateway has replied");
        let (mut gateways, mut unreachable_gateways) = (Vec::new(), Vec::new());
        for index in 0..forwarder.gateway_count {
            let (urls, info) = gateway_urls.remove(&index).unzip();
            let urls = urls.unwrap_or_else(|| forwarder_urls.clone());
            let client = Self { scope: format!("/gateways/{index}"), ..self.restrict_urls(urls) };
            match info.map_or_else(|| client.fetch_json("/v1/gateway"), Ok) {
                Ok(info) => {
                    gateways.push(DiscoveredGateway { client, aircraft: info.active_aircraft.into_iter().collect() })
                }
                Err(error) => {
                    let others = forwarder.other_gateways.iter().filter(|gateway| gateway.index == index);
                    let hosts = others.flat_map(|gateway| gateway.hosts.clone()).collect();
                    unreachable_gateways.push(UnreachableGateway { index, hosts, error: error.to_string() });
                }
            }
        }
        Ok((gateways, unreachable_gateways))
    }

    fn restrict_urls(&self, urls: Vec<String>) -> Self {
        Self { urls: Arc::new(Mutex::new(urls)), ..self.clone() }
    }
}
