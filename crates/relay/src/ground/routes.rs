//! The routes of one path: through which replica, and to which address, the leader sends.

use std::net::SocketAddrV4;

use smallvec::{SmallVec, smallvec};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    /// The index of the replica whose socket is used.
    pub replica: usize,
    /// The relay's, as that replica sees it.
    pub address: SocketAddrV4,
}

pub struct RouteTable {
    own_replica: usize,
    configured_address: Option<SocketAddrV4>,
    /// By replica index: the source of the last packet that it got. That can be a replay, so it is only worth a probe.
    heard_addresses: SmallVec<[Option<SocketAddrV4>; 3]>,
    pub current: Option<Route>,
}

impl RouteTable {
    pub fn new(own_replica: usize, replica_count: usize, configured_address: Option<SocketAddrV4>) -> Self {
        let current = configured_address.map(|address| Route { replica: own_replica, address });
        Self { own_replica, configured_address, heard_addresses: smallvec![None; replica_count], current }
    }

    pub fn create_successor(&self) -> Self {
        Self { heard_addresses: self.heard_addresses.clone(), current: self.find_direct_route(), ..*self }
    }

    pub fn note_source(&mut self, route: Route) {
        self.heard_addresses[route.replica] = Some(route.address);
    }

    pub fn is_direct(&self, route: Route) -> bool {
        route.replica == self.own_replica
    }

    pub fn is_forwarded(&self) -> bool {
        self.current.is_some_and(|route| !self.is_direct(route))
    }

    fn find_route(&self, replica: usize) -> Option<Route> {
        Some(Route { replica, address: self.heard_addresses[replica].or(self.configured_address)? })
    }

    pub fn find_direct_route(&self) -> Option<Route> {
        self.find_route(self.own_replica)
    }

    pub fn list_routes(&self) -> Vec<Route> {
        let routes = (0..self.heard_addresses.len()).filter_map(|replica| self.find_route(replica));
        self.current.into_iter().chain(routes.filter(|&route| Some(route) != self.current)).collect()
    }
}
