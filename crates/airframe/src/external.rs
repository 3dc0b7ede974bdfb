//! The UDP interface to external physics, specified in `docs/airframe.md`.
//!
//! A request holds levels and totals, never increments, so the next request repairs a lost one and a duplicate does
//! nothing. Datagrams are JSON: they are off the bus, and any language can then serve them in a few lines.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use gerrow_law::{Fields, LawDescription, Setpoints};
use serde::{Deserialize, Serialize};

use crate::signals::{Controls, Discretes, Quantities};

const INTERFACE_VERSION: u32 = 1;
const MAX_REPLY_BYTES: usize = 4096;
/// Half a frame, so that the quantities are published before the sensors read them.
const REPLY_TIMEOUT: Duration = Duration::from_millis(10);
/// Older quantities are withdrawn: the sensors fall silent, and the aircraft enters the safe state.
const MAX_QUANTITIES_AGE: Duration = Duration::from_secs(1);

#[derive(Serialize)]
struct Request<'a> {
    version: u32,
    aircraft: u32,
    session: u32,
    step: u64,
    initial: Setpoints,
    controls: &'a Controls,
    #[serde(flatten)]
    discretes: Discretes,
}

#[derive(Deserialize)]
struct Reply {
    version: u32,
    session: u32,
    step: u64,
    quantities: Quantities,
}

pub(crate) struct ExternalPhysics {
    socket: UdpSocket,
    address: SocketAddr,
    aircraft: u32,
    session: u32,
    initial: Setpoints,
    step: u64,
    latest_reply: Option<Reply>,
    latest_reply_time: Instant,
    is_failure_reported: bool,
}

impl ExternalPhysics {
    pub fn connect_to(address: SocketAddr, aircraft: u32, law: &LawDescription) -> anyhow::Result<Self> {
        let local_address: SocketAddr = match address {
            _ if address.ip().is_loopback() => (address.ip(), 0).into(),
            SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
            SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
        };
        let socket = UdpSocket::bind(local_address)
            .and_then(|socket| socket.connect(address).map(|()| socket))
            .with_context(|| format!("can't open a UDP socket to the external physics at {address}"))?;
        Ok(Self {
            socket,
            address,
            aircraft,
            session: rand::random(),
            initial: law.initial_setpoints,
            step: 0,
            latest_reply: None,
            latest_reply_time: Instant::now(),
            is_failure_reported: false,
        })
    }

    /// Returns the newest quantities, unless they are older than [`MAX_QUANTITIES_AGE`].
    pub fn advance_frames(&mut self, step_count: u64, controls: &Controls, discretes: Discretes) -> Option<Quantities> {
        self.step += step_count;
        let result = self.exchange_datagrams(controls, discretes);
        let is_stale = self.latest_reply_time.elapsed() > MAX_QUANTITIES_AGE;
        match result {
            Err(error) if is_stale && !self.is_failure_reported => {
                gerrow_runtime::print_warning!(
                    "aircraft {}: no valid reply from the external physics at {}: {error:#}",
                    self.aircraft,
                    self.address
                );
                self.is_failure_reported = true;
            }
            _ => self.is_failure_reported &= is_stale,
        }
        self.latest_reply.as_ref().filter(|_| !is_stale).map(|reply| reply.quantities)
    }

    fn exchange_datagrams(&mut self, controls: &Controls, discretes: Discretes) -> anyhow::Result<()> {
        let Self { aircraft, session, step, initial, .. } = *self;
        let request = Request { version: INTERFACE_VERSION, aircraft, session, step, initial, controls, discretes };
        self.socket.send(&serde_json::to_vec(&request)?)?;

        let deadline = Instant::now() + REPLY_TIMEOUT;
        let mut buffer = [0; MAX_REPLY_BYTES];
        loop {
            let timeout = deadline.checked_duration_since(Instant::now()).filter(|timeout| !timeout.is_zero());
            self.socket.set_read_timeout(Some(timeout.context("timeout")?))?;
            let size = self.socket.recv(&mut buffer)?;
            let reply = parse_reply(&buffer[..size])?;
            let latest_step = self.latest_reply.as_ref().map_or(0, |reply| reply.step);
            if reply.session == session && (latest_step..=step).contains(&reply.step) {
                let is_current = reply.step == step;
                (self.latest_reply, self.latest_reply_time) = (Some(reply), Instant::now());
                if is_current {
                    return Ok(());
                }
            }
        }
    }
}

fn parse_reply(datagram: &[u8]) -> anyhow::Result<Reply> {
    let reply: Reply = serde_json::from_slice(datagram)?;
    if reply.version != INTERFACE_VERSION {
        bail!("version is {}; expected {INTERFACE_VERSION}", reply.version);
    }
    for (range, &value) in Quantities::RANGES.iter().zip(reply.quantities.to_values().iter()) {
        if !range.contains_value(value) {
            bail!("{} is {value}; expected {} to {}", range.name, range.min, range.max);
        }
    }
    Ok(reply)
}
