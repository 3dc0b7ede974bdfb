"""Checks that the model check catches planted bugs of mutations/protocol.toml.

Run it from the repository's root: python3 -m crates.model.check_mutations [NAME ...]
Exit 0: all were caught. 1: one survived, or no longer applies or builds.
"""

import argparse
import subprocess
import sys
import tempfile
from pathlib import Path

from scripts.run_mutations import Mutation, MutationError, copy_working_tree, load_mutations

# The other mutations break P5, liveness or a limit on the controllers' sends, for which the model has no invariant.
DEFAULT_NAMES = [
    "one-vote-accepted",
    "votes-not-verified",
    "no-parent-check",
    "late-output-applied",
    "missed-frames-unmarked",
    "seal-not-verified",
    "relayed-sample-not-verified",
    "reset-forgets-setpoints",
    "no-deduplication",
    "deduplication-by-sequence-only",
    "no-boot-check",
    "one-binding-accepted",
    "acknowledgement-on-binding",
    "window-not-checked-after-fsync",
    "expiry-ignored",
    "predecessor-ignored",
    "signature-not-verified",
    "refusal-without-proof",
    "exclusion-for-other-inputs",
]


def find_violation(tree: Path) -> str | None:
    """Builds the model check in `tree`, and returns the first line of its first counterexample."""
    command = ["cargo", "build", "--quiet", "--package", "gerrow-model", "--target-dir", "target"]
    build = subprocess.run(command, cwd=tree, capture_output=True, text=True, check=False)
    if build.returncode != 0:
        raise MutationError(f"the build failed:\n{build.stderr}")
    result = subprocess.run(
        [tree / "target/debug/gerrow-model", "--small"], capture_output=True, text=True, check=False
    )
    return next((line for line in result.stdout.splitlines() if ": VIOLATION: " in line), None)


def catch_mutation(tree: Path, mutation: Mutation) -> str | None:
    texts = mutation.apply_edits(tree)
    originals = {path: (tree / path).read_text() for path in texts}
    try:
        for path, text in texts.items():
            (tree / path).write_text(text)
        return find_violation(tree)
    finally:
        for path, text in originals.items():
            (tree / path).write_text(text)


def check_mutations(mutations: list[Mutation]) -> bool:
    """Prints one line for each mutation, and returns whether all were caught."""
    with tempfile.TemporaryDirectory(prefix="gerrow-model-") as directory:
        tree = Path(directory)
        copy_working_tree(tree)
        if violation := find_violation(tree):
            raise MutationError(f"the check fails without a mutation: {violation}")
        violations = []
        for mutation in mutations:
            violations.append(catch_mutation(tree, mutation))
            print(f"{mutation.name}: {violations[-1] or 'NOT CAUGHT'}", flush=True)
        return all(violations)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", default=DEFAULT_NAMES, help="the mutations to run")
    try:
        return int(not check_mutations(load_mutations(parser.parse_args().names)))
    except MutationError as error:
        print(f"error: {error}", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
