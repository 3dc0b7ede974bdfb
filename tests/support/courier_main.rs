//! The program of the tests of declared settings and actions.

mod courier;

fn main() -> std::process::ExitCode {
    gerrow::run_aircraft(courier::Courier)
}
