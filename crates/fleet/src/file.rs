//! The fleet file, which docs/deployment.md describes.

use std::fs::File;
use std::io::Read;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use gerrow_protocol::config::Tuning;
use serde::Deserialize;

use super::{DEFAULT_BASE_PORT, Fleet, GatewaySettings, add_multi_host_tuning};

const VERSION: u32 = 1;
const MAX_FILE_BYTES: u64 = 1 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FleetFile {
    version: Option<u32>,
    aircraft: u32,
    hosts: Vec<String>,
    /// Further machines, which run only gateways.
    #[serde(default)]
    gateway_hosts: Vec<String>,
    base_port: Option<u16>,
    #[serde(rename = "relays")]
    _relays: Option<DisabledRelays>,
    #[serde(default)]
    gateway: Vec<GatewayTable>,
    #[serde(default)]
    tuning: Tuning,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct GatewayTable {
    host: Option<String>,
    listen: Option<SocketAddr>,
    token_file: Option<PathBuf>,
    mavlink_base_port: Option<u16>,
    mavlink_signing_key_file: Option<PathBuf>,
}

/// Returns the contents of `path`. It stops reading beyond `max_byte_count`, so a device such as `/dev/zero` fails too.
pub fn read_bounded_file(path: &Path, max_byte_count: u64) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?.take(max_byte_count + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= max_byte_count, "the file is larger than {max_byte_count} bytes");
    Ok(bytes)
}

/// The key `relays` of a version 1 fleet file or a scenario, which may only be `false` (journal/packet-sharing.md).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "bool")]
pub struct DisabledRelays;

impl TryFrom<bool> for DisabledRelays {
    type Error = &'static str;

    fn try_from(is_enabled: bool) -> Result<Self, Self::Error> {
        if is_enabled { Err("relays no longer exist; delete the key `relays` on every host") } else { Ok(Self) }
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

    /// Relative paths in `text` start at `base_directory`.
    fn parse_toml(text: &str, base_directory: &Path) -> anyhow::Result<Self> {
        let text = text.trim_start_matches('\u{feff}');
        let mut file: FleetFile = toml::from_str(text)?;
        if file.hosts.len() > 1 {
            let mut table = text.parse()?;
            add_multi_host_tuning(&mut table);
            file = table.try_into()?;
        }
        let version = file.version.unwrap_or(VERSION);
        ensure!(version == VERSION, "version is {version}; this build reads version {VERSION}");
        if file.gateway.is_empty() {
            file.gateway.push(GatewayTable::default());
        }
        let mut fleet = Self::create_for_hosts(file.hosts, file.aircraft, 0);
        (fleet.base_port, fleet.tuning) = (file.base_port.unwrap_or(DEFAULT_BASE_PORT), file.tuning);
        fleet.hosts.extend(file.gateway_hosts);
        for table in file.gateway {
            let host_index = table.host.map_or(Ok(0), |host| {
                fleet.find_host(&host).with_context(|| {
                    format!("a gateway's host is {host:?}, which is in neither `hosts` nor `gateway_hosts`")
                })
            })?;
            fleet.gateways.push(GatewaySettings {
                host_index,
                listen_address: table.listen.unwrap_or((Ipv4Addr::LOCALHOST, 8080).into()),
                token_file: table.token_file.map(|path| base_directory.join(path)),
                mavlink_base_port: table.mavlink_base_port,
                mavlink_signing_key_file: table.mavlink_signing_key_file.map(|path| base_directory.join(path)),
            });
        }
        fleet.validate_ranges()?;
        for (index, host) in fleet.hosts.iter().enumerate().skip(fleet.onboard_host_count) {
            let has_gateway = fleet.gateways.iter().any(|gateway| gateway.host_index == index);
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
        assert_eq!(fleet.gateways.iter().map(|gateway| gateway.host_index).collect::<Vec<_>>(), [1, 2]);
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
    fn several_hosts_change_only_the_tuning_that_the_file_omits() {
        let tuning = parse_text(&format!("{TEXT}[tuning]\nsample_receivers = 1")).unwrap().tuning;
        assert_eq!((tuning.sample_receivers, tuning.standby_delivers), (1, true));
        assert_eq!(parse_text("aircraft = 1\nhosts = [\"a\"]").unwrap().tuning, Tuning::default());
    }

    #[test]
    fn errors_name_the_key() {
        for (prefix, expected) in [
            ("version = 2", "version is 2"),
            ("port = 1", "`port`"),
            ("relays = true", "delete the key `relays`"),
            ("base_port = 65530", "65530"),
        ] {
            assert!(parse_text(&format!("{prefix}\n{TEXT}")).unwrap_err().to_string().contains(expected));
        }
    }
}
