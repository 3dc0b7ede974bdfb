//! `gerrow cancel`.

use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use gerrow_api::client::ClientError;
use gerrow_law::Law;
use gerrow_record::{CommandId, CommandState};
use gerrow_runtime::print_warning;

use super::client::{ClientArguments, UNKNOWN_EXIT_CODE, follow_command, print_outcome};

#[derive(clap::Args)]
#[command(after_help = "Exit code 0: it will never execute. 1: it has executed. 2: not accepted. 3: unknown.")]
pub struct Arguments {
    /// The command's ID
    id: CommandId,
    /// When to stop waiting and report `unknown`
    #[arg(long, default_value_t = 10_000)]
    timeout_ms: u32,
    #[command(flatten)]
    client: ClientArguments,
}

pub fn run_command(arguments: Arguments, _law: &Arc<dyn Law>) -> anyhow::Result<ExitCode> {
    let (client, id) = (arguments.client.create_client()?, &arguments.id);
    let timeout = Duration::from_millis(arguments.timeout_ms.into());
    let mut is_requested = false;
    // The cancellation goes first, since a starting gateway holds a look-up until it has resumed the command.
    let result = follow_command(
        timeout,
        false,
        |_| false,
        |wait| {
            if is_requested {
                return client.get_command(id, wait);
            }
            match client.cancel_command(id) {
                Err(ClientError::Status { status: 409, .. }) => client.get_command(id, Duration::ZERO),
                result => result.inspect(|_| is_requested = true),
            }
        },
    )?;
    let command = match result {
        Ok(command) => command,
        Err(reason) => {
            print_warning!("unknown: the cancellation of {:?} is not confirmed: {reason}", id.as_str());
            return Ok(ExitCode::from(UNKNOWN_EXIT_CODE));
        }
    };
    print_outcome(&command, arguments.client.json);
    Ok(ExitCode::from(match command.state {
        CommandState::Executed => 1,
        state if state.is_final() => 0,
        _ => UNKNOWN_EXIT_CODE,
    }))
}
