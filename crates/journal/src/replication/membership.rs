//! Who a replica's peers are, and which of two machines that claim to be one of them is that peer.
//!
//! A machine that was replaced under another name has other keys. One that was replaced under its own name has the same,
//! so a peer is the process that this replica reaches at the peer's address. Each process has a random *instance ID*.
//!
//! A replica moves to another machine in flight as if it had restarted there with an empty disk. Each peer closes its
//! connections to the old machine before it talks to the new one, and the new one takes part in Raft only once it hears both.
//! So the two machines never count in two majorities. See `journal/decisions/replica-replacement.md`.

use std::net::SocketAddr;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, bail};
use gerrow_runtime::host_aliases::resolve_address;
use gerrow_runtime::print_warning;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

const MAX_REPLICA_COUNT: usize = 3;
/// A restarted peer is refused a few times, until this replica's connection to its earlier process has failed.
const UNREPORTED_REFUSAL_COUNT: u64 = 100;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaLink {
    /// Its machine, as the fleet file names it.
    pub host: String,
    /// The TCP address on which the replica listens to its peers and the other gateways.
    pub address: SocketAddr,
    pub api_address: SocketAddr,
    /// The key that it shares with this process.
    pub key: [u8; 32],
}

/// The link to the machine that is one replica now.
#[derive(Clone)]
pub struct CurrentLink(watch::Sender<ReplicaLink>);

impl From<ReplicaLink> for CurrentLink {
    fn from(link: ReplicaLink) -> Self {
        Self(watch::Sender::new(link))
    }
}

impl CurrentLink {
    pub fn get_link(&self) -> ReplicaLink {
        self.0.borrow().clone()
    }

    pub fn get_host(&self) -> String {
        self.0.borrow().host.clone()
    }

    /// Returns the base URL of its HTTP API.
    pub fn format_url(&self) -> String {
        format!("http://{}", resolve_address(self.0.borrow().api_address))
    }

    pub(super) fn has_key(&self, key: [u8; 32]) -> bool {
        self.0.borrow().key == key
    }

    /// Returns once the replica is another machine than the one that shares `key`.
    pub(super) async fn wait_for_replacement(&self, key: [u8; 32]) {
        let _ = self.0.subscribe().wait_for(|link| link.key != key).await;
    }
}

/// One replica of one of the fleet's gateways.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberId {
    pub gateway_index: usize,
    pub replica_index: usize,
}

#[derive(Default)]
pub struct Membership {
    /// It may be empty for a group of one.
    pub replicas: Vec<CurrentLink>,
    pub own_index: usize,
    /// Whether this machine has taken the place of another, which may still run.
    pub is_replacement: bool,
    /// Replicas connect only if their names are equal.
    pub group_name: String,
    /// The replicas of each of the fleet's gateways.
    pub gateways: Vec<Vec<CurrentLink>>,
    pub gateway_index: usize,
    pub instances: Instances,
}

pub struct Instances {
    pub(super) own_id: u64,
    /// By replica index: the instance to which this replica is connected, or 0.
    reached_ids: [AtomicU64; MAX_REPLICA_COUNT],
    refusal_counts: [AtomicU64; MAX_REPLICA_COUNT],
}

impl Default for Instances {
    fn default() -> Self {
        let own_id = getrandom::u64().expect("the kernel provides random numbers") | 1;
        Self { own_id, reached_ids: Default::default(), refusal_counts: Default::default() }
    }
}

impl Membership {
    pub fn count_replicas(&self) -> usize {
        self.replicas.len().max(1)
    }

    /// Takes the current links to the replicas of each gateway. `replicas` must share its elements with `gateways`.
    pub(super) fn replace_links(&self, gateways: Vec<Vec<ReplicaLink>>) {
        for (current, link) in self.gateways.iter().flatten().zip(gateways.into_iter().flatten()) {
            if current.get_link() != link {
                print_warning!("gateway: the replica on {} is replaced by one on {}", current.get_host(), link.host);
                current.0.send_replace(link);
            }
        }
    }

    pub(super) fn iter_peers(&self) -> impl Iterator<Item = usize> {
        (0..self.replicas.len()).filter(|&index| index != self.own_index)
    }

    pub(super) fn get_member_id(&self, replica_index: usize) -> MemberId {
        MemberId { gateway_index: self.gateway_index, replica_index }
    }

    /// Returns `None` for this process itself, and for a member that the fleet lacks.
    pub(super) fn find_link(&self, member: MemberId) -> Option<ReplicaLink> {
        let is_own_gateway = member.gateway_index == self.gateway_index;
        let replicas = if is_own_gateway { &self.replicas } else { self.gateways.get(member.gateway_index)? };
        replicas
            .get(member.replica_index)
            .filter(|_| member != self.get_member_id(self.own_index))
            .map(CurrentLink::get_link)
    }

    /// Notes the instance that answers at the address of the peer `index`, or that none does.
    pub(super) fn set_reached_instance(&self, index: usize, instance_id: Option<u64>) {
        self.instances.reached_ids[index].store(instance_id.unwrap_or(0), Relaxed);
        self.instances.refusal_counts[index].store(0, Relaxed);
    }

    /// Fails if another process than `instance_id`, which has connected from `source`, answers as the peer `index`.
    pub(super) fn verify_instance(&self, index: usize, instance_id: u64, source: SocketAddr) -> Result<()> {
        if ![0, instance_id].contains(&self.instances.reached_ids[index].load(Relaxed)) {
            self.count_refusal(index, source, "another process answers at that host's address");
            bail!("another instance answers as replica {index}");
        }
        Ok(())
    }

    pub(super) fn count_refusal(&self, index: usize, source: SocketAddr, cause: &str) {
        if self.instances.refusal_counts[index].fetch_add(1, Relaxed) == UNREPORTED_REFUSAL_COUNT {
            print_warning!(
                "gateway: {} claims to be the replica on {}, and is refused: {cause}. If that machine was replaced, stop it",
                source.ip(),
                self.replicas[index].get_host()
            );
        }
    }
}
