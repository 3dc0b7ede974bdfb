//! `gerrow keygen`: one key file for each host of a fleet file.

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use gerrow_fleet::{Fleet, HostKeys, read_or_create_secret};
use gerrow_law::Law;

#[derive(clap::Args)]
pub struct Arguments {
    fleet_file: PathBuf,
    /// Gets HOST.keys for each host; existing files are never replaced
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// The secret from which all keys derive, created if absent; keep it off the hosts [default: DIR/fleet.secret]
    #[arg(long, value_name = "FILE")]
    secret_file: Option<PathBuf>,
}

pub fn run_command(arguments: Arguments, _law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    let (fleet, directory) = (Fleet::read_file(&arguments.fleet_file)?, &arguments.output_directory);
    let paths: Vec<_> = fleet.hosts.iter().map(|host| directory.join(format!("{host}.keys"))).collect();
    for path in &paths {
        ensure!(!path.exists(), "{} exists; choose another --output-directory", path.display());
    }
    fs::create_dir_all(directory).with_context(|| format!("cannot create the directory {}", directory.display()))?;
    let secret_file = arguments.secret_file.unwrap_or_else(|| directory.join("fleet.secret"));
    for (keys, path) in HostKeys::derive_all(&fleet, &read_or_create_secret(&secret_file)?).iter().zip(&paths) {
        keys.write_file(path)?;
        println!("{}", path.display());
    }
    eprintln!("Copy each file to its host only. Keep {} off the hosts.", secret_file.display());
    Ok(ExitCode::SUCCESS)
}
