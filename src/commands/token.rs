//! `gerrow token`.

use std::fs;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use gerrow_gateway::operators::{
    GroupTokens, Operator, Rights, TokenFile, UnsyncedChange, UsedTokens, fetch_group_tokens,
};
use gerrow_law::Law;
use gerrow_runtime::output::{write_required, write_result};
use gerrow_runtime::print_warning;

use super::client::UNKNOWN_EXIT_CODE;

/// The user of deploy/gerrow.service.
const SERVICE_USER: &str = "gerrow";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    operation: Operation,
}

#[derive(clap::Subcommand)]
enum Operation {
    /// Create an operator and print its token, which is stored only as a hash
    Add {
        name: String,
        /// view, command (setpoints too) or hazardous (every action)
        #[arg(long)]
        rights: Rights,
        #[command(flatten)]
        file: FileArgument,
    },
    /// Remove an operator; a running gateway refuses the token at once
    #[command(
        after_help = "Exit code 0: revoked. 2: nothing was changed. 3: the other replicas may still accept the token, or the change is not synced."
    )]
    Revoke {
        name: String,
        #[command(flatten)]
        file: FileArgument,
    },
    /// List the operators and their rights
    List(FileArgument),
}

#[derive(clap::Args)]
struct FileArgument {
    /// The gateway's token file
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
}

/// Applies `change` to the file, which first gets the replicas' tokens. The inner error says why they may lack the change.
fn change_tokens(path: &Path, change: impl FnOnce(&mut TokenFile) -> Result<()>) -> Result<Result<GroupTokens>> {
    let group = fetch_group_tokens(path);
    let changed = TokenFile::update_file(path, |tokens| {
        if let Ok(GroupTokens::Committed(committed)) = &group {
            tokens.include_tokens(committed.clone());
        }
        change(tokens).map(|()| tokens.clone())
    })?;
    Ok(group.and_then(|_| {
        let group = fetch_group_tokens(path)?;
        if let GroupTokens::Committed(committed) = &group {
            ensure!(committed.has_merged(&changed), "the replicas' journal lacks the change");
        }
        Ok(group)
    }))
}

/// Returns the user and group IDs of [`SERVICE_USER`]. The executable is linked statically, so it can't ask the name service.
fn find_service_account() -> Option<(u32, u32)> {
    fs::read_to_string("/etc/passwd").ok()?.lines().find_map(|line| match Vec::from_iter(line.split(':'))[..] {
        [SERVICE_USER, _, uid, gid, ..] => uid.parse().ok().zip(gid.parse().ok()),
        _ => None,
    })
}

/// Creates empty [`UsedTokens`] beside the new token file `path`, with its owner, unless the host has some already.
fn mark_as_unused(path: &Path) -> std::io::Result<()> {
    let (usage_path, owner) = (UsedTokens::get_path(path), path.metadata()?);
    if usage_path.symlink_metadata().is_err() {
        UsedTokens::create_or_extend_file(&usage_path, &TokenFile::default())?;
        lchown(usage_path, Some(owner.uid()), Some(owner.gid()))?;
    }
    Ok(())
}

pub fn run_command(arguments: Arguments, _law: &Arc<dyn Law>) -> Result<ExitCode> {
    match run_operation(arguments.operation) {
        Err(error) if error.is::<UnsyncedChange>() => {
            print_warning!(
                "unknown: {error:#}. A power cut may undo the change, and other replicas may lack it; check the disk"
            );
            Ok(ExitCode::from(UNKNOWN_EXIT_CODE))
        }
        result => result,
    }
}

fn run_operation(operation: Operation) -> Result<ExitCode> {
    match operation {
        Operation::Add { name, rights, file } => {
            let is_new_file = !file.token_file.exists();
            // The token is printed first: an operator whose token nobody has seen would be of no use.
            let confirmation = change_tokens(&file.token_file, |tokens| {
                let token = tokens.add_operator(Operator { name, rights })?;
                write_required(&format!("{token}\n")).context("the operator was not added")
            })?;
            if is_new_file && file.token_file.metadata().is_ok_and(|metadata| metadata.uid() == 0) {
                let path = file.token_file.display();
                if let Some((uid, gid)) = find_service_account() {
                    for path in [&file.token_file, &file.token_file.with_added_extension("lock")] {
                        lchown(path, Some(uid), Some(gid))
                            .with_context(|| format!("cannot give {} to user {SERVICE_USER}", path.display()))?;
                    }
                } else if matches!(confirmation, Ok(GroupTokens::NoGateway)) {
                    // A running gateway reports a file that it can't read by itself.
                    print_warning!(
                        "note: {path} belongs to root, like its directory. A gateway that runs as another user needs the file \
                         in a directory that it owns"
                    );
                }
            }
            if is_new_file && !matches!(confirmation, Ok(GroupTokens::Committed(_) | GroupTokens::NotReplicated)) {
                // A failure only makes a host that has left a gateway take the file for that gateway's.
                let _ = mark_as_unused(&file.token_file);
            }
            if let Err(error) = confirmation {
                print_warning!(
                    "warning: {error:#}; the other replicas accept the token once this one has reached them"
                );
            }
        }
        Operation::Revoke { name, file } => {
            match change_tokens(&file.token_file, |tokens| tokens.revoke_operator(&name))? {
                Ok(GroupTokens::Committed(_) | GroupTokens::NotReplicated) => {}
                Ok(GroupTokens::NoGateway) => print_warning!(
                    "warning: no running gateway uses {}. If its gateway has replicas that are running, revoke {name} on \
                     one of their machines too",
                    file.token_file.display()
                ),
                Err(error) => {
                    print_warning!(
                        "unknown: {error:#}, so the other replicas may still accept the token. It is revoked in this \
                         file; revoke {name} on the machine of a working replica too"
                    );
                    return Ok(ExitCode::from(UNKNOWN_EXIT_CODE));
                }
            }
        }
        Operation::List(FileArgument { token_file }) => {
            let tokens = TokenFile::read_file(&token_file)?;
            let mut tokens = tokens.with_context(|| format!("{} does not exist", token_file.display()))?;
            match fetch_group_tokens(&token_file) {
                Ok(GroupTokens::Committed(committed)) => tokens.include_tokens(committed),
                Ok(_) => {}
                Err(error) => print_warning!("warning: {error:#}; the other replicas' operators may differ"),
            }
            let lines = tokens.iter_operators().map(|operator| format!("{:<10} {}\n", operator.rights, operator.name));
            write_result(&lines.collect::<String>())?;
        }
    }
    Ok(ExitCode::SUCCESS)
}
