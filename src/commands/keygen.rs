//! `gerrow keygen`: one key file for each host of a fleet file.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use gerrow_fleet::{
    Fleet, HostKeys, KeyRegistry, read_fleet_id, read_hexadecimal_key, read_or_create_fleet_id, read_or_create_secret,
};
use gerrow_law::Law;
use gerrow_runtime::files::{find_unused_path, ignore_absence};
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
    /// Give the same fleet a new secret, although its fleet file has changed since its first key files
    #[arg(long, conflicts_with = "secret_file")]
    new_secret: bool,
    /// Write only the key file of this host, which joins the flying fleet; the other key files stay valid
    #[arg(long = "add-host", value_name = "HOST", requires = "secret_file")]
    added_hosts: Vec<String>,
    /// Give a host that has had a key file a new key pair; `gerrow apply` must have removed it first
    #[arg(long, requires = "added_hosts")]
    renew: bool,
    /// Write only the key files of the gateways' hosts, with keys that no removed one has; then run `gerrow rotate-keys`
    #[arg(long, requires = "secret_file", conflicts_with = "added_hosts")]
    rotate_authority: bool,
    /// Write only the key files of the gateways' hosts, without the gateways that `gerrow apply` has removed
    #[arg(long, requires = "secret_file", conflicts_with = "added_hosts")]
    remove_gateways: bool,
}

impl Arguments {
    /// Returns whether the other hosts keep their key files.
    fn selects_hosts(&self) -> bool {
        !self.added_hosts.is_empty() || self.rotate_authority || self.remove_gateways
    }
}

/// How the new key files differ from the previous ones.
struct Differences {
    has_other_lanes: bool,
    has_other_gateways: bool,
}

pub fn run_command(arguments: Arguments, _law: &Arc<dyn Law>) -> Result<ExitCode> {
    let (file, directory) = (Fleet::read_file(&arguments.fleet_file)?, &arguments.output_directory);
    let secret_file = arguments.secret_file.clone().unwrap_or_else(|| directory.join("fleet.secret"));
    let advice = "--secret-file must name the fleet's existing secret; omit it to create a secret for a new fleet";
    let given_secret = arguments.secret_file.as_deref().map(read_hexadecimal_key).transpose().context(advice)?;
    let has_secret = secret_file.try_exists()?;
    let (id_file, registry_file) =
        (arguments.fleet_file.with_added_extension("id"), KeyRegistry::get_path(&arguments.fleet_file));
    let mut stored_id = read_fleet_id(&id_file)?;
    // Only the fleet's first secret yields its ID, and this one may be a later one.
    ensure!(
        stored_id.is_some() || !id_file.try_exists()?,
        "{} is damaged. Restore it, or move it away and give the fleet's first secret with --secret-file",
        id_file.display()
    );
    let mut stored_registry = KeyRegistry::read_file(&registry_file, &file)?;
    let state_files = format!("{} and {}", id_file.display(), registry_file.display());
    ensure!(
        !arguments.selects_hosts() || stored_registry.is_some() && stored_id.is_some(),
        "a key file for a flying fleet needs {state_files} from the fleet's last `gerrow keygen`"
    );
    // Unless the secret stays or is replaced on request, a changed fleet file describes a new fleet.
    let is_new_fleet = |stored: &KeyRegistry| !has_secret && !arguments.new_secret && !stored.is_base_layout(&file);
    let replaced_registry = stored_registry.take_if(|stored| is_new_fleet(stored));
    if let Some(replaced) = &replaced_registry {
        // P2: if the earlier fleet has flown, such a host refuses its new keys, so no gateway starts on blank journals.
        ensure!(
            replaced.has_host_of_each_gateway(&file),
            "the fleet file has changed since its first key files. Give the fleet's secret with --secret-file, or replace it \
             with --new-secret. For a new fleet, delete {state_files} instead"
        );
        stored_id = None;
    }
    let is_layout_assumed = stored_registry.is_none() && (has_secret || stored_id.is_some());
    let mut registry = stored_registry.unwrap_or_else(|| KeyRegistry::new(&file));
    let is_base_layout = registry.is_base_layout(&file);
    if is_base_layout {
        file.validate_gateway_ranges()?;
    }
    let differences = update_registry(&mut registry, &file, &arguments)?;
    let hosts = select_hosts(&file, &arguments, &differences);
    let paths = Vec::from_iter(hosts.iter().map(|host| directory.join(format!("{host}.keys"))));
    for path in &paths {
        ensure!(!path.try_exists()?, "{} exists; choose another --output-directory", path.display());
    }
    if is_layout_assumed && has_secret {
        verify_earlier_key_files(&secret_file, &file)?;
    }

    fs::create_dir_all(directory).with_context(|| format!("cannot create the directory {}", directory.display()))?;
    if replaced_registry.is_some() {
        keep_earlier_files([&id_file, &registry_file])?;
    } else if !has_secret && !arguments.new_secret {
        print_warning!(
            "Creating a new secret. For a fleet that has flown, give its secret with --secret-file instead."
        );
    }
    let secret = given_secret.map_or_else(|| read_or_create_secret(&secret_file), Ok)?;
    let has_other_secret = registry.add_secret(&file, &secret);
    registry.write_file(&registry_file)?;
    let fleet_id = stored_id.map_or_else(|| read_or_create_fleet_id(&id_file, &secret), Ok)?;
    let derive_keys = registry.prepare_keys(&file, &secret);
    for (host, path) in hosts.iter().zip(&paths) {
        let mut keys = derive_keys(host);
        keys.fleet_id = Some(fleet_id);
        keys.write_file(path)?;
        print_line!("{}", path.display());
    }

    print_warning!("Copy each file to its host only. Keep {} off the hosts.", secret_file.display());
    if !arguments.selects_hosts() {
        print_warning!(
            "The fleet ID is {fleet_id}. Keep {state_files} beside the fleet file, and use them for no other fleet."
        );
    }
    if is_layout_assumed {
        print_warning!(
            "This fleet file is now the base layout. If the fleet has flown, it must be the one with which it flew."
        );
    } else if has_other_secret && arguments.selects_hosts() {
        print_warning!("warning: the fleet's latest key files have another secret than {}.", secret_file.display());
    } else if has_other_secret || differences.has_other_lanes {
        print_warning!(
            "The secret or the lanes have changed: stop every machine, and start each with its new key file."
        );
    } else if differences.has_other_gateways || arguments.rotate_authority {
        print_warning!("Start each gateway's host with its new key file and this fleet file, one at a time.");
    }
    if arguments.rotate_authority {
        print_warning!("Then run `gerrow rotate-keys`.");
    } else if !is_base_layout && !arguments.remove_gateways {
        print_warning!(
            "No data moves. Start any added hosts, and then run `gerrow apply` for the fleet file's changes."
        );
    }
    Ok(ExitCode::SUCCESS)
}

fn keep_earlier_files(paths: [&Path; 2]) -> Result<()> {
    for path in paths {
        let kept_path = find_unused_path(|number| path.with_added_extension(format!("earlier-{number}")));
        ignore_absence(fs::rename(path, &kept_path)).with_context(|| format!("cannot rename {}", path.display()))?;
        print_warning!("{} is now {}.", path.display(), kept_path.display());
    }
    print_warning!(
        "The fleet file has changed and the secret is new, so these keys are for a NEW fleet, and a host that has flown \
         refuses them. To change the earlier fleet, put both files back, and use --secret-file or --new-secret."
    );
    Ok(())
}

fn update_registry(registry: &mut KeyRegistry, file: &Fleet, arguments: &Arguments) -> Result<Differences> {
    if let Some(host) = arguments.added_hosts.iter().find(|host| file.find_host(host).is_none()) {
        anyhow::bail!("--add-host is {host}; add it to the fleet file's hosts first");
    }
    let (gateway_count, lane_count) = (registry.count_gateways(), registry.get_topology().get_lanes().len());
    ensure!(
        file.gateways.len() >= gateway_count || arguments.remove_gateways,
        "the fleet file has {} [[gateway]] tables, and the fleet {gateway_count}. Run `gerrow apply` first, which transfers \
         the removed gateways' aircraft, and then add --remove-gateways",
        file.gateways.len()
    );
    let has_other_lanes = registry.set_topology(file)?;
    ensure!(
        !has_other_lanes || !arguments.selects_hosts(),
        "another number of lanes needs new key files on every host; set `surface_lanes = {lane_count}` in the fleet file, or \
         run `gerrow keygen` with only --secret-file and --output-directory"
    );
    let named_hosts = BTreeSet::from_iter(arguments.added_hosts.iter().map(|host| host.to_ascii_lowercase()));
    registry.add_hosts(&Vec::from_iter(named_hosts), arguments.renew)?;
    registry.add_hosts(&file.hosts, false)?;
    if arguments.rotate_authority {
        registry.rotate_authority()?;
    }
    Ok(Differences { has_other_lanes, has_other_gateways: registry.set_gateways(file)? })
}

/// Returns the hosts that get a key file, in the order of `file`.
fn select_hosts<'a>(file: &'a Fleet, arguments: &Arguments, differences: &Differences) -> Vec<&'a String> {
    let selects_gateways = arguments.added_hosts.is_empty() || differences.has_other_gateways;
    let is_selected = |&(index, host): &(usize, &String)| {
        !arguments.selects_hosts()
            || arguments.added_hosts.iter().any(|added| added.eq_ignore_ascii_case(host))
            || selects_gateways && file.gateways.iter().any(|gateway| gateway.host_indexes.contains(&index))
    };
    file.hosts.iter().enumerate().filter(is_selected).map(|(_, host)| host).collect()
}

/// P2: fails if the key files beside `secret_file` show that the fleet has had another layout than `file`. With a wrong base
/// layout, blank hosts would execute old IDs again.
fn verify_earlier_key_files(secret_file: &Path, file: &Fleet) -> Result<()> {
    let directory = std::path::absolute(secret_file)?.with_file_name("");
    for entry in fs::read_dir(&directory).with_context(|| format!("cannot list {}", directory.display()))? {
        let path = entry?.path();
        let Some(host) = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".keys")) else { continue };
        let keys = HostKeys::read_file(&path)?;
        ensure!(
            file.find_host(host).is_some_and(|host_index| keys.is_for_base_layout(file, host_index)),
            "{} is for another fleet file, and this one has no `.layouts` file. Restore that, or first run `gerrow keygen` on \
             the fleet file with which the fleet has flown, and edit it afterwards. If the key file is obsolete, move it away",
            path.display()
        );
    }
    Ok(())
}
