//! `gerrow up`: a fleet and its gateway on this machine.

use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use gerrow_fleet::supervisor::{SupervisorConfig, adopt_directory, run_service, verify_directory};
use gerrow_fleet::{
    ApiAddress, Fleet, GatewaySettings, HostKeys, peek_mirrored_secret, read_fleet_id, read_mirrored_secret,
    read_or_create_fleet_id,
};
use gerrow_law::Law;
use gerrow_record::{TailNumber, Topology};
use gerrow_runtime::files::inherit_owner;
use gerrow_runtime::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many aircraft to fly
    #[arg(long, value_name = "N", default_value_t = 1)]
    aircraft: u32,
    /// The tail numbers of aircraft 0, 1 and so on
    #[arg(long, value_name = "TAIL_NUMBER,...", value_delimiter = ',')]
    tail_numbers: Vec<TailNumber>,
    /// How many processes each aircraft's `actuator:surfaces` has: 1 or 3
    #[arg(long, value_name = "N", default_value_t = 1)]
    surface_lanes: u8,
    /// The address of the gateway's HTTP API and console; port 0 picks a free port
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8080")]
    listen: SocketAddr,
    /// Require operator tokens on loopback too, as behind a proxy
    #[arg(long)]
    require_tokens: bool,
    /// The token file of an earlier release, which an upgrade imports [default: DIR/tokens.json]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Aircraft N speaks MAVLink on UDP port PORT + N
    #[arg(long, value_name = "PORT")]
    mavlink_base_port: Option<u16>,
    /// A file with the MAVLink signing key as 64 hexadecimal digits
    #[arg(long, value_name = "FILE", requires = "mavlink_base_port")]
    mavlink_signing_key_file: Option<PathBuf>,
    /// Accept MAVLink setpoints without a signing key; a link that reorders frames can then undo one
    #[arg(long, requires = "mavlink_base_port", conflicts_with = "mavlink_signing_key_file")]
    mavlink_unsigned_setpoints: bool,
    /// The lowest UDP port of the bus, which takes 24 or 28 for each aircraft [default: 16384]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    #[command(flatten)]
    service: ServiceArguments,
}

/// The options that `up` and `host` share.
#[derive(clap::Args)]
pub struct ServiceArguments {
    /// Holds the flight record and each process's data
    #[arg(long, value_name = "DIR", default_value = "gerrow-data")]
    data_directory: PathBuf,
    /// The UDP address of external physics, in place of the built-in airframe
    #[arg(long, value_name = "ADDRESS")]
    airframe: Option<SocketAddr>,
    /// The size above which the oldest parts of the flight record are deleted
    #[arg(long, value_name = "MIB", default_value_t = gerrow_record::DEFAULT_MAX_RECORD_BYTES >> 20)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..1 << 40))]
    max_record_mib: u64,
    /// Copy the flight record to this directory before it is deleted
    #[arg(long, value_name = "ARCHIVE")]
    archive_directory: Option<PathBuf>,
    /// The size above which the oldest parts of the archive without an incident are deleted [default: no limit]
    #[arg(long, value_name = "MIB", requires = "archive_directory")]
    #[arg(value_parser = clap::value_parser!(u64).range(..1 << 40))]
    max_archive_mib: Option<u64>,
    /// Mark DIR as this fleet's and exit; only for data that this fleet wrote under an earlier secret
    #[arg(long)]
    adopt_data: bool,
}

impl ServiceArguments {
    pub fn create_config(&self, fleet: Fleet, host_index: usize, keys: HostKeys, law: &dyn Law) -> SupervisorConfig {
        SupervisorConfig {
            external_airframe: self.airframe,
            max_record_bytes: self.max_record_mib << 20,
            archive_directory: self.archive_directory.clone(),
            max_archive_bytes: self.max_archive_mib.map(|size_mib| size_mib << 20),
            ..SupervisorConfig::new(fleet, host_index, keys, law.get_description().clone(), self.data_directory.clone())
        }
    }

    pub fn run_or_adopt(&self, config: SupervisorConfig) -> anyhow::Result<ExitCode> {
        if self.adopt_data {
            let fleet_id = adopt_directory(&config)?;
            print_line!("{} now belongs to fleet {fleet_id}.", config.directory.display());
        } else {
            run_service(config)?;
        }
        Ok(ExitCode::SUCCESS)
    }
}

pub fn run_command(arguments: Arguments, law: &Arc<dyn Law>, has_user_drivers: bool) -> anyhow::Result<ExitCode> {
    let mut fleet = Fleet::create_local(arguments.aircraft, 1, Some(Topology::try_from(arguments.surface_lanes)?));
    fleet.base_port = arguments.base_port.unwrap_or(fleet.base_port);
    fleet.tail_numbers = BTreeMap::from_iter((0..).zip(arguments.tail_numbers)).try_into()?;
    fleet.gateways = vec![GatewaySettings {
        requires_tokens: arguments.require_tokens,
        token_file: arguments.token_file,
        mavlink_base_port: arguments.mavlink_base_port,
        mavlink_signing_key_file: arguments.mavlink_signing_key_file,
        mavlink_unsigned_setpoints: arguments.mavlink_unsigned_setpoints,
        ..GatewaySettings::new(vec![0], ApiAddress::Fixed(arguments.listen))
    }];
    fleet.validate_ranges()?;
    let directory = &arguments.service.data_directory;
    fs::create_dir_all(directory).with_context(|| format!("cannot create the directory {}", directory.display()))?;
    // The stored commands and receipts are signed, so a later start in this directory needs the same keys.
    let (secret_file, id_file) = (directory.join("fleet.secret"), directory.join("fleet.id"));
    if !arguments.service.adopt_data {
        // No file may be created in another fleet's directory.
        let secret = peek_mirrored_secret(&secret_file)?;
        let mut keys = HostKeys::derive_for_host(&fleet, 0, &secret)?;
        keys.fleet_id = read_fleet_id(&id_file)?.or(keys.fleet_id);
        verify_directory(&arguments.service.create_config(fleet.clone(), 0, keys, law.as_ref()))?;
    }
    let secret = read_mirrored_secret(&secret_file)?;
    let mut keys = HostKeys::derive_for_host(&fleet, 0, &secret)?;
    keys.fleet_id = Some(read_or_create_fleet_id(&id_file, &secret)?);
    if arguments.service.adopt_data {
        let paths = [secret_file.with_added_extension("copy"), secret_file, id_file];
        paths.iter().filter(|path| path.exists()).try_for_each(|path| inherit_owner(path))?;
    }
    arguments.service.run_or_adopt(SupervisorConfig {
        has_user_drivers,
        ..arguments.service.create_config(fleet, 0, keys, law.as_ref())
    })
}
