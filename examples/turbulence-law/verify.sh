#!/usr/bin/env bash
# Follows docs/reference/control-law.md in a temporary directory: builds the example against the git URL of this repository
# (its committed HEAD), then flies it through faults in simulation and on real processes.
# Set CARGO_TARGET_DIR to keep the compiled dependencies between runs.
set -euo pipefail

example_directory=$(cd "$(dirname "$0")" && pwd)
repository=$(git -C "$example_directory" rev-parse --show-toplevel)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

cargo new --vcs none turbulence-law
cd turbulence-law
# A new release of a dependency must not change the result.
cp "$repository/Cargo.lock" .
cargo add --quiet gerrow --git "file://$repository" --rev "$(git -C "$repository" rev-parse HEAD)"
cargo add --quiet --build gerrow-link --git "file://$repository" --rev "$(git -C "$repository" rev-parse HEAD)"
cargo add --quiet serde --features derive
cp "$example_directory/src/main.rs" src/
cp "$example_directory/build.rs" "$example_directory/faults.toml" "$repository/crates/law/clippy.toml" .

cargo clippy --release --quiet -- -D warnings
cargo run --release --quiet -- determinism
cargo run --release --quiet -- sim faults.toml --output-directory simulated
cargo run --release --quiet -- run faults.toml --output-directory flown
cargo run --release --quiet -- replay flown
