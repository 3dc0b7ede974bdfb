//! The socket to the server of external physics, which all airframes of a device process share.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::Arc;

use anyhow::Context;
use gerrow_physics::PhysicsSetup;
use gerrow_physics::external::{PhysicsReply, PhysicsRequest, ReplyError, create_version_probe};

/// The physics can't fly this law with this release, so starting again is of no use.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct IncompatiblePhysics(pub String);

enum Compatibility {
    Unknown,
    Confirmed,
    /// Only the first reply can cause this. A server that is replaced in flight must not end the other aircraft's devices.
    Refused(IncompatiblePhysics),
}

pub(super) struct PhysicsServer {
    pub socket: UdpSocket,
    address: SocketAddr,
    setup: Arc<PhysicsSetup>,
    compatibility: Compatibility,
    /// Why the latest datagram was rejected, or could not be sent.
    last_error: Option<String>,
}

impl PhysicsServer {
    pub fn connect_socket(address: SocketAddr, setup: Arc<PhysicsSetup>) -> anyhow::Result<Self> {
        let local_address: SocketAddr = match address {
            _ if address.ip().is_loopback() => (address.ip(), 0).into(),
            SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
            SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
        };
        let socket = UdpSocket::bind(local_address)
            .and_then(|socket| socket.connect(address).and(socket.set_nonblocking(true)).map(|()| socket))
            .with_context(|| format!("can't open a UDP socket to the external physics at {address}"))?;
        let mut server = Self { socket, address, setup, compatibility: Compatibility::Unknown, last_error: None };
        server.probe_version();
        Ok(server)
    }

    /// Does nothing once the server has replied.
    pub fn probe_version(&mut self) {
        if matches!(self.compatibility, Compatibility::Unknown) {
            self.send_datagram(&create_version_probe(&self.setup));
        }
    }

    pub fn check_compatibility(&self) -> Result<(), IncompatiblePhysics> {
        if let Compatibility::Refused(error) = &self.compatibility { Err(error.clone()) } else { Ok(()) }
    }

    /// Drops the request while the server's version is unknown, since it could crash a server of version 1.
    pub fn send_request(&mut self, request: &PhysicsRequest) {
        if matches!(self.compatibility, Compatibility::Confirmed) {
            self.send_datagram(&serde_json::to_vec(request).expect("a request has only text keys"));
        }
    }

    /// Returns `None` if no datagram waits, and `Some(None)` for one that is no aircraft's valid reply.
    pub fn receive_reply(&mut self, buffer: &mut [u8]) -> Option<Option<PhysicsReply>> {
        let result = match self.socket.recv(buffer) {
            Ok(byte_count) => PhysicsReply::parse_datagram(&buffer[..byte_count], &self.setup),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return None,
            Err(error) => Err(ReplyError::Invalid(error.into())),
        };
        match (&self.compatibility, &result) {
            (Compatibility::Unknown, Ok(_)) => self.compatibility = Compatibility::Confirmed,
            (Compatibility::Unknown, Err(ReplyError::Incompatible(cause))) => {
                let message = format!("can't use the external physics at {}: {cause}", self.address);
                self.compatibility = Compatibility::Refused(IncompatiblePhysics(message));
            }
            _ => {}
        }
        self.last_error = result.as_ref().err().map(ReplyError::to_string);
        Some(result.ok().flatten())
    }

    pub fn describe_failure(&self) -> String {
        let cause = self.last_error.as_deref().unwrap_or("timeout, or its `step` is 3 or more behind");
        format!("no valid reply from the external physics at {}: {cause}", self.address)
    }

    fn send_datagram(&mut self, datagram: &[u8]) {
        if let Err(error) = self.socket.send(datagram) {
            self.last_error = Some(error.to_string());
        }
    }
}
