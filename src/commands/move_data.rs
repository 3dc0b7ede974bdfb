//! `gerrow move-data`.

use std::path::PathBuf;
use std::process::ExitCode;

use gerrow_fleet::transfer_data;
use gerrow_runtime::output::write_result;

#[derive(clap::Args)]
pub struct Arguments {
    /// The changed fleet file, on which `gerrow keygen` has run
    fleet_file: PathBuf,
    /// Has HOST/data for each host of the earlier fleet file; it is only read
    input_directory: PathBuf,
    /// A new directory, which gets HOST/data for each host of the changed fleet file
    #[arg(long, value_name = "DIR")]
    output_directory: PathBuf,
    /// Go on without data that is lost for good. A non-repeatable ID that only it holds can execute again
    #[arg(long)]
    allow_missing: bool,
}

pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { fleet_file, input_directory, output_directory, allow_missing } = arguments;
    transfer_data(&fleet_file, &input_directory, &output_directory, allow_missing)?;
    write_result(&format!(
        "Replace each host's data/ by {}/HOST/data, and start the fleet.\n",
        output_directory.display()
    ))?;
    Ok(ExitCode::SUCCESS)
}
