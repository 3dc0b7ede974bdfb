#![forbid(unsafe_code)]

fn main() -> std::process::ExitCode {
    gerrow::run_command_line(gerrow::Autopilot)
}
