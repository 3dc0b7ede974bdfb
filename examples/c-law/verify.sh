#!/usr/bin/env bash
# Builds the example against the git URL of this repository (its committed HEAD), and flies it on all cores.
# Set CARGO_TARGET_DIR to keep the compiled dependencies between runs.
set -euo pipefail

cd "$(dirname "$0")"
source_keys="git = \"file://$(git rev-parse --show-toplevel)\", rev = \"$(git rev-parse HEAD)\""
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp --recursive build.rs src ../../Cargo.lock ../../scenarios/demo.toml "$work_directory"
sed "s|path = \"[^\"]*\"|$source_keys|" Cargo.toml >"$work_directory/Cargo.toml"
cd "$work_directory"

cargo run --release --quiet -- determinism
cargo run --release --quiet -- sim demo.toml --seeds 0..8 --output-directory simulated
cargo run --release --quiet -- run demo.toml --output-directory flown
cargo run --release --quiet -- replay flown
