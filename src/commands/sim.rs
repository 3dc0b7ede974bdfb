//! `gerrow sim`.

use std::process::ExitCode;
use std::sync::Arc;

use gerrow_law::Law;

#[derive(clap::Args)]
pub struct Arguments {}

pub fn run_command(_arguments: Arguments, _law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    anyhow::bail!("`gerrow sim` is not implemented")
}
