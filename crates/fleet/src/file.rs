//! The fleet file, which docs/reference/deployment.md describes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Read;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use gerrow_protocol::config::Tuning;
use gerrow_record::{TailNumber, TailNumbers, Topology};
use serde::Deserialize;

use crate::{
    ApiAddress, DEFAULT_BASE_PORT, Fleet, GatewaySettings, add_multi_host_tuning, get_default_replica_count,
    get_default_topology,
};

const VERSION: u32 = 2;
const DEFAULT_API_PORT: u16 = 8080;
const MAX_FILE_BYTES: u64 = 1 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FleetFile {
    /// 1 if it is omitted.
    version: Option<u32>,
    aircraft: u32,
    #[serde(default)]
    retired_aircraft: BTreeSet<u32>,
    hosts: Vec<String>,
    /// Further machines, which run only gateways.
    #[serde(default)]
    gateway_hosts: Vec<String>,
    /// Further machines, which run only airframes.
    #[serde(default)]
    airframe_hosts: Vec<String>,
    #[serde(default)]
    ground_interfaces: Vec<String>,
    surface_lanes: Option<Topology>,
    #[serde(default)]
    placement: crate::Placement,
    base_port: Option<u16>,
    automatic_moves: Option<bool>,
    relays: Option<DisabledRelays>,
    #[serde(default)]
    require_tokens: bool,
    #[serde(default)]
    gateway: Vec<GatewayTable>,
    #[serde(default)]
    tuning: Tuning,
    /// By aircraft number.
    #[serde(default)]
    tail_numbers: BTreeMap<String, TailNumber>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct GatewayTable {
    host: Option<String>,
    hosts: Option<Vec<String>>,
    listen: Option<SocketAddr>,
    port: Option<u16>,
    token_file: Option<PathBuf>,
    mavlink_base_port: Option<u16>,
    mavlink_signing_key_file: Option<PathBuf>,
    #[serde(default)]
    mavlink_unsigned_setpoints: bool,
}

/// Returns the contents of `path`. It stops reading beyond `max_byte_count`, so a device such as `/dev/zero` fails too.
pub fn read_bounded_file(path: &Path, max_byte_count: u64) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(max_byte_count + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= max_byte_count, "the file is larger than {max_byte_count} bytes");
    Ok(bytes)
}

/// The key `relays` of a version 1 fleet file or a scenario, which may only be `false` (journal/decisions/packet-sharing.md).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "bool")]
pub struct DisabledRelays;

impl TryFrom<bool> for DisabledRelays {
    type Error = &'static str;

    fn try_from(is_enabled: bool) -> Result<Self, Self::Error> {
        if is_enabled { Err("relays no longer exist; delete the key `relays` on every host") } else { Ok(Self) }
    }
}

impl FleetFile {
    /// Returns the version, after checking that the file has only that version's keys.
    fn validate_version(&self) -> anyhow::Result<u32> {
        let version = self.version.unwrap_or(1);
        let new_keys = [
            ("surface_lanes", self.surface_lanes.is_some()),
            ("airframe_hosts", !self.airframe_hosts.is_empty()),
            ("gateway.hosts", self.gateway.iter().any(|table| table.hosts.is_some())),
            ("gateway.port", self.gateway.iter().any(|table| table.port.is_some())),
        ];
        match (version, new_keys.iter().find(|(_, is_present)| *is_present)) {
            (1, Some((key, _))) => bail!("the key `{key}` needs `version = 2`; CHANGELOG.md has the upgrade step"),
            (1, None) => {}
            (VERSION, _) => ensure!(self.relays.is_none(), "version 2 has no key `relays`; delete it"),
            _ => bail!("version is {version}; this build reads 1 to {VERSION}"),
        }
        Ok(version)
    }
}

fn parse_tail_numbers(table: BTreeMap<String, TailNumber>) -> anyhow::Result<TailNumbers> {
    let parse_entry = |(key, tail_number): (String, _)| {
        // Otherwise `1` and `01` would name one aircraft twice.
        let aircraft = key.parse().ok().filter(|aircraft: &u32| aircraft.to_string() == key);
        let describe_key = || format!("[tail_numbers] has the key {key:?}; expected lines such as 0 = \"N412GF\"");
        Ok((aircraft.with_context(describe_key)?, tail_number))
    };
    Ok(table.into_iter().map(parse_entry).collect::<anyhow::Result<BTreeMap<_, _>>>()?.try_into()?)
}

impl GatewayTable {
    fn into_settings(
        self,
        fleet: &Fleet,
        default_hosts: Vec<usize>,
        base_directory: &Path,
    ) -> anyhow::Result<GatewaySettings> {
        let api_address = match (self.listen, self.port) {
            (Some(_), Some(_)) => bail!("a gateway has both `listen` and `port`; expected at most one"),
            (Some(address), None) => ApiAddress::Fixed(address),
            (None, Some(port)) => ApiAddress::HostPort(port),
            (None, None) if self.hosts.is_some() => ApiAddress::HostPort(DEFAULT_API_PORT),
            (None, None) if self.host.is_none() && default_hosts.len() > 1 => {
                ApiAddress::LoopbackPort(DEFAULT_API_PORT)
            }
            (None, None) => ApiAddress::Fixed((Ipv4Addr::LOCALHOST, DEFAULT_API_PORT).into()),
        };
        let find_host = |host: String| {
            let index = fleet.find_host(&host).filter(|index| !fleet.airframe_host_indexes.contains(index));
            index.with_context(|| {
                format!("a gateway's host is {host:?}, which is in neither `hosts` nor `gateway_hosts`")
            })
        };
        let host_indexes = match (self.host, self.hosts) {
            (Some(_), Some(_)) => bail!("a gateway has both `host` and `hosts`; expected at most one"),
            (Some(host), None) => vec![find_host(host)?],
            (None, Some(hosts)) => hosts.into_iter().map(find_host).collect::<anyhow::Result<_>>()?,
            (None, None) => default_hosts,
        };
        Ok(GatewaySettings {
            token_file: self.token_file.map(|path| base_directory.join(path)),
            mavlink_base_port: self.mavlink_base_port,
            mavlink_signing_key_file: self.mavlink_signing_key_file.map(|path| base_directory.join(path)),
            mavlink_unsigned_setpoints: self.mavlink_unsigned_setpoints,
            ..GatewaySettings::new(host_indexes, api_address)
        })
    }
}

impl Fleet {
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let read_fleet = || {
            let text = String::from_utf8(read_bounded_file(path, MAX_FILE_BYTES)?)?;
            Self::parse_toml(&text, path.parent().unwrap_or(path))
        };
        read_fleet().with_context(|| format!("cannot read the fleet file {}", path.display()))
    }

    /// Fails if, as a base layout, it gives some gateway no aircraft. A later fleet file doesn't divide the aircraft.
    pub fn validate_gateway_ranges(&self) -> anyhow::Result<()> {
        let (used_count, table_count) = (self.get_gateway_index(self.aircraft_count - 1) + 1, self.gateways.len());
        ensure!(
            used_count == table_count,
            "there are {table_count} [[gateway]] tables, and {used_count} ranges of {} hold all aircraft; delete the other tables",
            self.get_gateway_aircraft(0).len()
        );
        Ok(())
    }

    /// Relative paths in `text` start at `base_directory`.
    pub(crate) fn parse_toml(text: &str, base_directory: &Path) -> anyhow::Result<Self> {
        let text = text.trim_start_matches('\u{feff}');
        super::refuse_removed_tuning(&text.parse()?)?;
        let mut file: FleetFile = toml::from_str(text)?;
        if file.hosts.len() > 1 {
            let mut table = text.parse()?;
            add_multi_host_tuning(&mut table);
            file = table.try_into()?;
        }
        let version = file.validate_version()?;
        if file.gateway.is_empty() {
            file.gateway.push(GatewayTable::default());
        }
        let onboard_host_count = file.hosts.len();
        let gateway_hosts = onboard_host_count..onboard_host_count + file.gateway_hosts.len();
        let (topology, replica_count) = match version {
            1 => (Topology::ONE_LANE, 1),
            _ => (get_default_topology(onboard_host_count), get_default_replica_count(gateway_hosts.end)),
        };
        let mut fleet = Self {
            aircraft_count: file.aircraft,
            retired_aircraft: file.retired_aircraft,
            onboard_host_count,
            airframe_host_indexes: (gateway_hosts.end..).take(file.airframe_hosts.len()).collect(),
            hosts: [file.hosts, file.gateway_hosts, file.airframe_hosts].concat(),
            topology: file.surface_lanes.unwrap_or(topology),
            placement: file.placement,
            base_port: file.base_port.unwrap_or(DEFAULT_BASE_PORT),
            gateways: Vec::new(),
            tuning: file.tuning,
            has_automatic_moves: file.automatic_moves.unwrap_or(true),
            live: Default::default(),
            tail_numbers: parse_tail_numbers(file.tail_numbers)?,
            ground_interfaces: file.ground_interfaces,
        };
        for (index, table) in file.gateway.into_iter().enumerate() {
            let candidates = gateway_hosts.clone().chain(0..onboard_host_count).cycle().skip(index * replica_count);
            let default_hosts = if version == 1 { vec![0] } else { candidates.take(replica_count).collect() };
            let settings = table.into_settings(&fleet, default_hosts, base_directory)?;
            fleet.gateways.push(GatewaySettings { requires_tokens: file.require_tokens, ..settings });
        }
        fleet.validate_ranges()?;
        for (index, host) in gateway_hosts.map(|index| (index, &fleet.hosts[index])) {
            let has_gateway = fleet.gateways.iter().any(|gateway| gateway.host_indexes.contains(&index));
            ensure!(has_gateway, "`gateway_hosts` lists {host}, which is no gateway's host");
        }
        Ok(fleet)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &str = "aircraft = 9\nhosts = [\"a\", \"b\"]\ngateway_hosts = [\"ground\"]\n\
        [[gateway]]\nhost = \"B\"\n[[gateway]]\nhost = \"ground\"\n";

    fn parse_text(text: &str) -> anyhow::Result<Fleet> {
        Fleet::parse_toml(text, Path::new(""))
    }

    #[test]
    fn gateway_may_have_its_own_host() {
        let fleet = parse_text(TEXT).unwrap();
        assert_eq!(fleet.gateways.iter().map(|gateway| &gateway.host_indexes).collect::<Vec<_>>(), [&[1], &[2]]);
        assert_eq!(fleet.iter_processes(2).map(|id| id.aircraft).collect::<Vec<_>>(), [5, 6, 7, 8]);
        assert_eq!(parse_text(&format!("\u{feff}{}", TEXT.replace('\n', "\r\n"))).unwrap(), fleet);
    }

    #[test]
    fn gateway_host_must_be_listed_and_used() {
        for (host, expected) in [("grund", "\"grund\", which is in neither"), ("a", "lists ground, which is no")] {
            let error = parse_text(&TEXT.replace("host = \"ground", &format!("host = \"{host}"))).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }

    #[test]
    fn gateway_without_aircraft_is_refused() {
        let fleet = parse_text(&format!("{}[[gateway]]\n", TEXT.replace("= 9", "= 4"))).unwrap();
        let error = fleet.validate_gateway_ranges().unwrap_err();
        assert!(error.to_string().contains("3 [[gateway]] tables, and 2 ranges of 2"), "{error}");
    }

    #[test]
    fn several_hosts_change_only_the_tuning_that_the_file_omits() {
        let tuning = parse_text(&format!("{TEXT}[tuning]\nhop_delay_us = 700")).unwrap().tuning;
        assert_eq!((tuning.hop_delay_us, parse_text(TEXT).unwrap().tuning), (700, Tuning::SEVERAL_HOSTS));
        let error = parse_text(&format!("{TEXT}[tuning]\nsign_votes = true")).unwrap_err();
        assert!(format!("{error:#}").contains("tuning.sign_votes was removed"), "{error:#}");
        assert_eq!(parse_text("aircraft = 1\nhosts = [\"a\"]").unwrap().tuning, Tuning::default());
    }

    #[test]
    fn defaults_follow_the_version_and_the_number_of_hosts() {
        for (keys, host_count, lane_count, replicas) in [
            ("relays = false", 6, 1, &[0][..]),
            ("version = 2", 2, 1, &[0]),
            ("version = 2", 4, 1, &[0, 1, 2]),
            ("version = 2\nairframe_hosts = ['rig']", 5, 3, &[0, 1, 2]),
            ("version = 2\ngateway_hosts = ['ground']", 5, 3, &[5, 0, 1]),
            ("version = 2\nsurface_lanes = 1\n[[gateway]]\nhost = 'h3'", 5, 1, &[3]),
            ("version = 2\n[[gateway]]\nhosts = ['h4', 'h3', 'h1']\nport = 80", 5, 3, &[4, 3, 1]),
        ] {
            let hosts: Vec<_> = (0..host_count).map(|index| format!("h{index}")).collect();
            let fleet = parse_text(&format!("aircraft = 1\nhosts = {hosts:?}\n{keys}")).unwrap();
            assert_eq!((fleet.topology.get_lanes().len(), &fleet.gateways[0].host_indexes[..]), (lane_count, replicas));
        }
    }

    #[test]
    fn errors_name_the_key() {
        for (prefix, expected) in [
            ("version = 3", "version is 3"),
            ("surface_lanes = 3", "`surface_lanes` needs `version = 2`"),
            ("version = 2\nsurface_lanes = 2", "surface_lanes is 2"),
            ("version = 2\nrelays = false", "no key `relays`"),
            ("port = 1", "`port`"),
            ("relays = true", "delete the key `relays`"),
            ("base_port = 65530", "65530"),
            ("tail_numbers = { 0 = 'N1', 8 = 'n1' }", "aircraft 0 and 8 both have the tail number N1"),
            ("tail_numbers = { 9 = 'N1' }", "N1 is for aircraft 9"),
            ("tail_numbers = { 1 = 'N1', 01 = 'N2' }", "the key \"01\""),
            ("tail_numbers = { 0 = '412' }", "\"412\" is no tail number"),
        ] {
            assert!(parse_text(&format!("{prefix}\n{TEXT}")).unwrap_err().to_string().contains(expected));
        }
    }
}
