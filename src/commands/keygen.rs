//! `gerrow keygen`: one key file for each host of a fleet file.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use gerrow_fleet::{
    Fleet, HostKeys, LayoutHistory, read_fleet_id, read_hexadecimal_key, read_or_create_fleet_id, read_or_create_secret,
};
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
    let (id_file, history_file) =
        (arguments.fleet_file.with_added_extension("id"), LayoutHistory::get_path(&arguments.fleet_file));
    let stored_id = read_fleet_id(&id_file)?;
    // Only the fleet's first secret yields its ID, and this one may be a later one.
    ensure!(
        stored_id.is_some() || !id_file.try_exists()?,
        "{} is damaged. Restore it, or move it away and give the fleet's first secret with --secret-file",
        id_file.display()
    );
    let stored_history = LayoutHistory::read_file(&history_file)?;
    let is_change_unknown = stored_history.is_none() && (given_secret.is_some() || stored_id.is_some());
    let mut history = match stored_history {
        Some(history) => history,
        None if is_change_unknown => {
            let secret_file = arguments.secret_file.as_deref().map(std::path::absolute).transpose()?;
            LayoutHistory::from_key_directory(secret_file.as_deref().and_then(Path::parent), &fleet)
        }
        None => LayoutHistory::new(false),
    };
    let is_move = history.add_layout(&fleet)?;
    history.write_file(&history_file)?;
    fs::create_dir_all(directory).with_context(|| format!("cannot create the directory {}", directory.display()))?;
    let secret_file = arguments.secret_file.unwrap_or_else(|| directory.join("fleet.secret"));
    if !secret_file.exists() {
        print_warning!(
            "Creating a new secret. For a fleet that has flown, give its secret with --secret-file instead."
        );
    }
    let secret = given_secret.map_or_else(|| read_or_create_secret(&secret_file), Ok)?;
    let fleet_id = stored_id.map_or_else(|| read_or_create_fleet_id(&id_file, &secret), Ok)?;
    let generation = history.compute_generation();
    for (host_index, path) in paths.iter().enumerate() {
        let mut keys = HostKeys::derive_for_host(&fleet, host_index, &secret)?;
        (keys.fleet_id, keys.generation) = (Some(fleet_id), Some(generation.clone()));
        keys.write_file(path)?;
        print_line!("{}", path.display());
    }
    history.record_keys(directory)?;
    history.write_file(&history_file)?;
    print_warning!("Copy each file to its host only. Keep {} off the hosts.", secret_file.display());
    print_warning!(
        "The fleet ID is {fleet_id}. Keep {} and {} beside the fleet file, and use them for no other fleet.",
        id_file.display(),
        history_file.display()
    );
    if is_change_unknown {
        print_warning!(
            "No earlier layout is stored. If the fleet has flown with other hosts or gateways, stop it and move its data as in \
             docs/deployment.md, \"Changing the fleet\". Machines without data may wait for that even if it has not flown; \
             for a new fleet, omit --secret-file."
        );
    } else if is_move {
        print_warning!(
            "This change moves aircraft to other hosts or gateways. If the fleet has flown, stop it and move its data with \
             `gerrow move-data` (docs/deployment.md, \"Changing the fleet\")."
        );
    }
    Ok(ExitCode::SUCCESS)
}
