#!/usr/bin/env bash
# Follows docs/guides/engineer.md in a temporary directory: builds the example against the git URL of this repository
# (its committed HEAD), then flies it through faults in simulation and on JSBSim.
# Set CARGO_TARGET_DIR to keep the compiled dependencies between runs.
set -euo pipefail

example_directory=$(cd "$(dirname "$0")" && pwd)
repository=$(git -C "$example_directory" rev-parse --show-toplevel)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

cargo new --vcs none freighter
cd freighter
# A new release of a dependency must not change the result.
cp "$repository/Cargo.lock" .
cargo add --quiet gerrow --git "file://$repository" --rev "$(git -C "$repository" rev-parse HEAD)"
cargo add --quiet --build gerrow-link --git "file://$repository" --rev "$(git -C "$repository" rev-parse HEAD)"
cargo add --quiet serde --features derive
cp "$example_directory/build.rs" "$repository/crates/law/clippy.toml" .

# Prints the guide's block of the language $1.
print_block() {
  sed --quiet "/^\`\`\`$1\$/,/^\`\`\`\$/ { /^\`\`\`/!p }" "$repository/docs/guides/engineer.md"
}

mkdir src/bin
print_block rust >src/bin/courier.rs
print_block toml >courier.toml
cp "$example_directory/src/"*.rs src/
cargo clippy --release --quiet -- -D warnings
cargo build --release --quiet
programs=$(realpath "${CARGO_TARGET_DIR:-target}/release")

"$programs/courier" sim courier.toml --output-directory courier | grep "2 submitted, 2 executed"
"$programs/freighter" determinism --frames 3000
"$programs/freighter" sim "$example_directory/flight.toml" --output-directory simulated

cd "$repository"
source integrations/set-up-python
export PYTHONPATH=$repository/integrations PYTHONDONTWRITEBYTECODE=1
python3 "$example_directory/fly.py" "$programs/freighter" "$work_directory/flown" &
# The flight mostly waits, and must end before its directory is removed.
GERROW_BINARY=$programs/freighter pytest --quiet --tb=short -p no:cacheprovider "$example_directory" || status=$?
wait $!
exit "${status:-0}"
