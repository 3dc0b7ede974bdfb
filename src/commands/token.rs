//! `gerrow token`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use gerrow_gateway::operators::{Operator, Rights, TokenFile};
use gerrow_law::Law;
use gerrow_runtime::output::{write_required, write_result};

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

pub fn run_command(arguments: Arguments, _law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    match arguments.operation {
        Operation::Add { name, rights, file } => {
            // The token is printed first: an operator whose token nobody has seen would be of no use.
            TokenFile::update_file(&file.token_file, |tokens| {
                let token = tokens.add_operator(Operator { name, rights })?;
                write_required(&format!("{token}\n")).context("the operator was not added")
            })?;
        }
        Operation::Revoke { name, file } => {
            TokenFile::update_file(&file.token_file, |tokens| tokens.revoke_operator(&name))?;
        }
        Operation::List(FileArgument { token_file }) => {
            let tokens = TokenFile::read_file(&token_file)?;
            let tokens = tokens.with_context(|| format!("{} does not exist", token_file.display()))?;
            let lines = tokens.iter_operators().map(|operator| format!("{:<10} {}\n", operator.rights, operator.name));
            write_result(&lines.collect::<String>())?;
        }
    }
    Ok(ExitCode::SUCCESS)
}
