//! `gerrow token`.

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use gerrow_api::ApiError;
use gerrow_api::client::ClientError;
use gerrow_fleet::supervisor::{get_gateway_directory, list_gateway_indexes};
use gerrow_gateway::operators::{
    Operator, OperatorEntry, OperatorList, OperatorReport, OperatorRequest, Rights, UnconfirmedGateway, generate_token,
    send_local_request,
};
use gerrow_law::Law;
use gerrow_runtime::output::{write_required, write_result};
use gerrow_runtime::print_warning;

use super::client::{ClientArguments, UNKNOWN_EXIT_CODE};

/// How long a local gateway may take to start, to elect a leader, or to reply.
const LOCAL_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(
    after_help = "Exit code 0: every gateway has the change. 2: nothing was changed. 3: a gateway may lack the change."
)]
pub struct Arguments {
    #[command(subcommand)]
    operation: Operation,
}

#[derive(clap::Subcommand)]
enum Operation {
    /// Create an operator and print its token, which is stored only as a hash
    Add {
        name: String,
        /// view, command (setpoints too), hazardous (every action) or admin (the operators too)
        #[arg(long)]
        rights: Rights,
        #[command(flatten)]
        target: Target,
    },
    /// Remove an operator; repeat it until it exits with 0
    Revoke {
        name: String,
        #[command(flatten)]
        target: Target,
    },
    /// List the operators and their rights
    List(Target),
    /// Print the operators and revocations as a token file, which holds only hashes
    Export(Target),
    /// Add the operators and revocations of a token file, from `export` or an earlier release
    Import {
        file: PathBuf,
        /// The data directory of a running `gerrow up`, or `gerrow host` of the first gateway
        #[arg(long, value_name = "DIR", default_value = "gerrow-data")]
        data_directory: PathBuf,
    },
}

#[derive(clap::Args)]
struct Target {
    /// Use the gateway that runs in this data directory, which needs no token, instead of --gateway
    #[arg(long, value_name = "DIR")]
    data_directory: Option<PathBuf>,
    #[command(flatten)]
    client: ClientArguments,
}

/// The inner error says why the result is unknown.
type Outcome = Result<Result<OperatorReport, String>>;

impl Target {
    fn send_request(&self, request: &OperatorRequest) -> Outcome {
        if let Some(directory) = &self.data_directory {
            return send_to_directory(directory, request);
        }
        let client = self.client.create_client()?;
        let result = match request {
            OperatorRequest::List => client.fetch_json("/v1/operators"),
            OperatorRequest::Import(list) => client.add_operator(&list.entries[0]),
            OperatorRequest::Revoke { name } => client.revoke_operator(name),
        };
        match result {
            Err(error @ ClientError::Status { status: 401 | 403, .. }) => {
                bail!("{error}; give an admin's --token, or --data-directory on a machine of the first gateway")
            }
            Err(error) if error.is_indeterminate() => Ok(Err(error.to_string())),
            result => Ok(Ok(result?)),
        }
    }

    fn fetch_report(&self) -> Result<OperatorReport> {
        let report = self.send_request(&OperatorRequest::List)?.map_err(anyhow::Error::msg)?;
        report_unconfirmed_gateways(&report, "warning", "may have other operators");
        Ok(report)
    }
}

fn send_to_directory(directory: &Path, request: &OperatorRequest) -> Outcome {
    let deadline = Instant::now() + LOCAL_TIMEOUT;
    loop {
        let index = match request {
            OperatorRequest::List => list_gateway_indexes(directory).unwrap_or_default().first().copied().unwrap_or(0),
            _ => 0,
        };
        let gateway_directory = get_gateway_directory(directory, index);
        match send_local_request(&gateway_directory, request, LOCAL_TIMEOUT) {
            Err(ApiError::Unavailable(_)) if Instant::now() < deadline => std::thread::sleep(LOCAL_TIMEOUT / 200),
            Err(_) if !gateway_directory.exists() => bail!(
                "cannot find {}; --data-directory must be that of a machine of the first gateway",
                gateway_directory.display()
            ),
            Err(ApiError::Unavailable(reason)) => return Ok(Err(reason)),
            result => return Ok(Ok(result?)),
        }
    }
}

fn report_unconfirmed_gateways(report: &OperatorReport, label: &str, consequence: &str) {
    for UnconfirmedGateway { index, hosts, reason } in &report.unconfirmed_gateways {
        print_warning!("{label}: gateway {index} ({}) {consequence}: {reason}", hosts.join(", "));
    }
}

/// `consequence` says what a gateway does that lacks the change.
fn finish_change(outcome: Result<OperatorReport, String>, consequence: &str) -> ExitCode {
    match outcome {
        Ok(report) if report.unconfirmed_gateways.is_empty() => return ExitCode::SUCCESS,
        Ok(report) => report_unconfirmed_gateways(&report, "unknown", consequence),
        Err(reason) => print_warning!("unknown: each gateway {consequence}: {reason}"),
    }
    ExitCode::from(UNKNOWN_EXIT_CODE)
}

fn format_entry(OperatorEntry { operator, aircraft, .. }: &OperatorEntry) -> String {
    let limit =
        aircraft.as_ref().map(|range| format!(" (aircraft {} to {})", range.start, range.end.saturating_sub(1)));
    format!("{:<10} {}{}\n", operator.rights, operator.name, limit.unwrap_or_default())
}

pub fn run_command(arguments: Arguments, _law: &Arc<dyn Law>) -> Result<ExitCode> {
    let text = match arguments.operation {
        Operation::Add { name, rights, target } => {
            let token = generate_token()?;
            // The token is printed first: an operator whose token nobody has seen would be of no use.
            let text = if target.client.json { serde_json::json!({"token": token}).to_string() } else { token.clone() };
            write_required(&format!("{text}\n")).context("the operator was not added")?;
            let entries = vec![OperatorEntry::new(Operator { name, rights }, &token)];
            let outcome = target.send_request(&OperatorRequest::Import(OperatorList { entries, ..Default::default() }));
            return Ok(finish_change(outcome.context("the token was not added")?, "may refuse the token"));
        }
        Operation::Revoke { name, target } => {
            let outcome = target.send_request(&OperatorRequest::Revoke { name })?;
            if let (Ok(report), true) = (&outcome, target.client.json) {
                gerrow_runtime::print_line!("{}", serde_json::to_string(report)?);
            }
            return Ok(finish_change(outcome, "may still accept the token"));
        }
        Operation::Import { file, data_directory } => {
            let request = OperatorRequest::Import(OperatorList::read_file(&file)?);
            return Ok(finish_change(send_to_directory(&data_directory, &request)?, "may lack the file's contents"));
        }
        Operation::List(target) if target.client.json => serde_json::to_string(&target.fetch_report()?)? + "\n",
        Operation::List(target) => target.fetch_report()?.list.entries.iter().map(format_entry).collect(),
        Operation::Export(target) => target.fetch_report()?.list.format_file(),
    };
    write_result(&text)?;
    Ok(ExitCode::SUCCESS)
}
