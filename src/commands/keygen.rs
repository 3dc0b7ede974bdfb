//! `gerrow keygen`: one key file for each host of a fleet file.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use gerrow_fleet::{Fleet, HostKeys, read_hexadecimal_key, read_or_create_fleet_id, read_or_create_secret};
use gerrow_law::Law;
use gerrow_runtime::{print_line, print_warning};

#[derive(clap::Args)]
pub struct Arguments {
    fleet_file: PathBuf,
    /// Gets HOST.keys for each host; existing files are never replaced
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// The existing secret from which all keys derive [default: DIR/fleet.secret, created if absent]
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
}

pub fn run_command(arguments: Arguments, _law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    let (fleet, directory) = (Fleet::read_file(&arguments.fleet_file)?, &arguments.output_directory);
    let paths: Vec<_> = fleet.hosts.iter().map(|host| directory.join(format!("{host}.keys"))).collect();
    for path in &paths {
        ensure!(!path.exists(), "{} exists; choose another --output-directory", path.display());
    }
    let advice = "--secret-file must name the fleet's existing secret; omit it to create a secret for a new fleet";
    let given_secret = arguments.secret_file.as_deref().map(read_hexadecimal_key).transpose().context(advice)?;
    fs::create_dir_all(directory).with_context(|| format!("cannot create the directory {}", directory.display()))?;
    let secret_file = arguments.secret_file.unwrap_or_else(|| directory.join("fleet.secret"));
    if !secret_file.exists() {
        print_warning!(
            "Creating a new secret. For a fleet that has flown, give its secret with --secret-file instead."
        );
    }
    let secret = given_secret.map_or_else(|| read_or_create_secret(&secret_file), Ok)?;
    let id_file = arguments.fleet_file.with_added_extension("id");
    let fleet_id = read_or_create_fleet_id(&id_file, &secret)?;
    for (host_index, path) in paths.iter().enumerate() {
        let mut keys = HostKeys::derive_for_host(&fleet, host_index, &secret)?;
        keys.fleet_id = Some(fleet_id);
        keys.write_file(path)?;
        print_line!("{}", path.display());
    }
    print_warning!("Copy each file to its host only. Keep {} off the hosts.", secret_file.display());
    print_warning!(
        "The fleet ID is {fleet_id}. Keep {} beside the fleet file, and use it for no other fleet.",
        id_file.display()
    );
    Ok(ExitCode::SUCCESS)
}
