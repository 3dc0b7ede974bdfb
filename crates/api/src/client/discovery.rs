//! Tells the replicas of one gateway from those of another.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, mpsc};
use std::time::Instant;

use super::{Client, ClientError};
use crate::{GatewayInfo, GatewayRoster, UnreachableGateway};

pub struct DiscoveredGateway {
    /// It speaks to this gateway alone: through its own URLs, or else through another gateway's.
    pub client: Client,
    /// Without the retired ones. It is the list of one replica, which may be behind.
    pub aircraft: BTreeSet<u32>,
}

impl DiscoveredGateway {
    fn fetch_roster(&self) -> Result<GatewayRoster, ClientError> {
        // It learns the other replicas' URLs, and leaves a replica that has no leader.
        let _ = self.client.fetch_gateway_info(Instant::now());
        match self.client.fetch_json("/v1/roster") {
            // An earlier release has no such path, and its aircraft never change.
            Err(ClientError::Status { status: 404, .. }) => {
                Ok(GatewayRoster { active_aircraft: self.aircraft.clone(), ..GatewayRoster::default() })
            }
            result => result,
        }
    }
}

type Discovery = (Vec<DiscoveredGateway>, Vec<UnreachableGateway>);

/// Gives each aircraft of the fleet to exactly one of `gateways`, which must be all, by what their leaders have confirmed.
pub fn refresh_aircraft(gateways: &mut [DiscoveredGateway]) -> Result<(), ClientError> {
    let rosters = std::thread::scope(|scope| {
        let threads = Vec::from_iter(gateways.iter().map(|gateway| scope.spawn(move || gateway.fetch_roster())));
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a request does not panic"))
            .collect::<Result<Vec<_>, _>>()
    })?;
    gateways.iter_mut().zip(divide_aircraft(&rosters)).for_each(|(gateway, aircraft)| gateway.aircraft = aircraft);
    Ok(())
}

/// During a transfer, both gateways or neither can have the aircraft among the active ones.
fn divide_aircraft(rosters: &[GatewayRoster]) -> Vec<BTreeSet<u32>> {
    let mut indexes = BTreeMap::new();
    for (index, roster) in rosters.iter().enumerate() {
        indexes.extend(roster.active_aircraft.iter().map(|&aircraft| (aircraft, index)));
        for &aircraft in &roster.transferred_aircraft {
            indexes.entry(aircraft).or_insert(index);
        }
    }
    indexes.retain(|aircraft, _| !rosters.iter().any(|roster| roster.retired_aircraft.contains(aircraft)));
    let mut parts = vec![BTreeSet::new(); rosters.len()];
    indexes.into_iter().for_each(|(aircraft, index)| _ = parts[index].insert(aircraft));
    parts
}

impl Client {
    /// Returns the fleet's gateways that reply, in the order of their indexes, and the others. It fails if none replies.
    pub fn discover_gateways(&self) -> Result<Discovery, ClientError> {
        self.discover_sufficient_gateways(|_| false)
    }

    /// Like [`Self::discover_gateways`], but returns only the gateways that have replied, as soon as `is_sufficient` holds
    /// for their aircraft.
    pub fn discover_sufficient_gateways(
        &self,
        is_sufficient: impl Fn(&BTreeSet<u32>) -> bool,
    ) -> Result<Discovery, ClientError> {
        let (mut unassigned_urls, (sender, replies)) = (self.lock_urls().clone(), mpsc::channel());
        for url in unassigned_urls.clone() {
            let (client, sender) = (self.restrict_urls(vec![url.clone()]), sender.clone());
            std::thread::spawn(move || sender.send((url, client.fetch_json::<GatewayInfo>("/v1/gateway"))).is_ok());
        }
        drop(sender);
        let (mut gateway_urls, mut failures) = (BTreeMap::<_, (Vec<_>, GatewayInfo)>::new(), Vec::new());
        let (mut served, mut is_complete) = (BTreeSet::new(), false);
        // A paused replica delays nothing once another has named it, or its gateway has replied.
        while !unassigned_urls.is_empty()
            && !is_complete
            && let Ok((url, result)) = replies.recv()
        {
            match result {
                Ok(info) => {
                    let (replicas, gateway_count) = (info.replicas.clone(), info.gateway_count);
                    served.extend(&info.active_aircraft);
                    let (urls, _) = gateway_urls.entry(info.gateway_index).or_insert((Vec::new(), info));
                    urls.extend(unassigned_urls.extract_if(.., |other| *other == url));
                    urls.extend(unassigned_urls.extract_if(.., |other| replicas.contains(other)));
                    is_complete = gateway_urls.len() == gateway_count || is_sufficient(&served);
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
        // Any gateway forwards, so a URL that has yet to reply can stand in for the replicas of each.
        unassigned_urls.retain(|url| failures.iter().all(|(failed_url, _)| failed_url != url));
        gateway_urls.values_mut().for_each(|(urls, _)| urls.extend_from_slice(&unassigned_urls));
        let (forwarder_urls, forwarder) = gateway_urls.values().next().cloned().expect("a gateway has replied");
        let (mut gateways, mut unreachable_gateways) = (Vec::new(), Vec::new());
        for index in 0..forwarder.gateway_count {
            let (urls, info) = gateway_urls.remove(&index).unzip();
            if info.is_none() && is_sufficient(&served) {
                continue;
            }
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

    /// Returns a client of the same replicas, which forward each request to the gateway of its aircraft.
    pub fn remove_scope(&self) -> Self {
        Self { scope: String::new(), ..self.clone() }
    }

    fn restrict_urls(&self, urls: Vec<String>) -> Self {
        Self { urls: Arc::new(Mutex::new(urls)), ..self.clone() }
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::time::Duration;

    use super::super::REPLY_TIMEOUT;
    use super::super::tests::start_server_with_reply;
    use super::*;

    /// Bug 987.
    #[test]
    fn aircraft_in_transfer_belongs_to_exactly_one_gateway() {
        let create_roster = |active: &[u32], transferred: &[u32], retired: &[u32]| GatewayRoster {
            active_aircraft: active.iter().copied().collect(),
            transferred_aircraft: transferred.iter().copied().collect(),
            retired_aircraft: retired.iter().copied().collect(),
        };
        let rosters = [create_roster(&[0, 1], &[2, 3, 4], &[]), create_roster(&[1, 3, 5], &[0], &[4])];
        assert_eq!(divide_aircraft(&rosters), [BTreeSet::from([0, 2]), BTreeSet::from([1, 3, 5])]);
    }

    /// Bug 990.
    #[test]
    fn silent_url_delays_no_discovery_that_does_not_need_it() {
        for (gateway_count, is_sufficient) in [(2, true), (1, false)] {
            let body = serde_json::json!({
                "time_unix_ms": 0, "replicas": [], "actions": [], "active_aircraft": [7], "gateway_count": gateway_count,
            });
            let reply = format!("HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n{body}");
            let (paused, start_time) = (TcpListener::bind("127.0.0.1:0").unwrap(), Instant::now());
            let urls = format!("{},{}", paused.local_addr().unwrap(), start_server_with_reply(Duration::ZERO, reply));
            let discovery = Client::new(&urls, None).discover_sufficient_gateways(|_| is_sufficient);
            assert!(start_time.elapsed() < REPLY_TIMEOUT, "{:?}", start_time.elapsed());
            let (gateways, unreachable_gateways) = discovery.unwrap();
            assert_eq!((gateways.len(), unreachable_gateways.len()), (1, 0));
            assert_eq!(gateways[0].client.lock_urls().len(), 2);
        }
    }
}
