pub fn run_subcommand() -> std::process::ExitCode {
    std::process::ExitCode::from(2)
}
