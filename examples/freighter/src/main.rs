//! A twin turboprop freighter that flies routes. docs/guides/engineer.md explains it.

#[rustfmt::skip] // One signal a line.
mod declaration;
mod guidance;
mod loops;
mod model;

fn main() -> std::process::ExitCode {
    gerrow::run_aircraft(declaration::Freighter)
}
