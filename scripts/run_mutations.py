#!/usr/bin/env python3
"""Checks that the simulator catches each planted bug of mutations/protocol.toml.

Each mutation is applied to a temporary copy of the working tree, built, and simulated from seed 0 on. A seed counts
only if the unmodified build passes it. Exit 0: all were caught. 1: one survived, or no longer applies or builds.
"""

import argparse
import json
import os
import queue
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
SOURCE_DIRECTORY = Path("crates/protocol/src")
FORMAT_VERSION = 1


class MutationError(Exception):
    """A mutation does not apply, does not build, or survives."""


@dataclass(frozen=True)
class Mutation:
    name: str
    edits: list[list[str]]

    def apply_edits(self, tree: Path) -> dict[Path, str]:
        """Returns the mutated text of each edited file, by its path relative to `tree`."""
        texts: dict[Path, str] = {}
        for file_name, search, replacement in self.edits:
            path = SOURCE_DIRECTORY / file_name
            if not (tree / path).is_file():
                raise MutationError(f"{path} does not exist")
            parts = re.split(r"\s+".join(map(re.escape, search.split())), texts.get(path) or (tree / path).read_text())
            if len(parts) != 2:
                raise MutationError(f"{path} contains `{search}` {len(parts) - 1} times; expected once")
            texts[path] = replacement.join(parts)
        return texts


@dataclass(frozen=True)
class Workspace:
    """A copy of the working tree with its own build directory."""

    tree: Path
    core_count: int

    def build_binary(self) -> Path:
        command = ["cargo", "build", "--quiet", "--jobs", str(self.core_count), "--target-dir", "target"]
        result = subprocess.run(command, cwd=self.tree, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise MutationError(f"the build failed:\n{result.stderr}")
        return self.tree / "target/debug/gerrow"

    def find_violation(self, binary: Path, seeds: range) -> tuple[int, str] | None:
        """Returns the lowest failing seed among `seeds`, with its first violation."""
        output_directory = self.tree / "output"
        shutil.rmtree(output_directory, ignore_errors=True)
        arguments = ["--seeds", f"{seeds.start}..{seeds.stop}", "--output-directory", str(output_directory)]
        environment = os.environ | {"RAYON_NUM_THREADS": str(self.core_count)}
        command = [str(binary), "sim", "--stop-at-failure", *arguments]
        result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
        if result.returncode not in (0, 1):
            raise MutationError(f"gerrow sim exited with {result.returncode}:\n{result.stderr}")
        violations = json.loads((output_directory / "report.json").read_text())["violations"]
        first = min(violations, key=lambda violation: violation["seed"], default=None)
        return None if first is None else (first["seed"], f"{first['promise']}: {first['detail']}")

    def catch_mutation(self, mutation: Mutation, baseline_binary: Path, seed_count: int) -> tuple[int, str]:
        texts = mutation.apply_edits(self.tree)
        originals = {path: (self.tree / path).read_text() for path in texts}
        try:
            self.write_files(texts)
            binary = self.build_binary()
        finally:
            self.write_files(originals)
        seeds = range(seed_count)
        while seeds and (failure := self.find_violation(binary, seeds)):
            seed = failure[0]
            if self.find_violation(baseline_binary, range(seed, seed + 1)) is None:
                return failure
            print(f"warning: seed {seed} fails without a mutation", file=sys.stderr)
            seeds = range(seed + 1, seed_count)
        raise MutationError(f"it survived {seed_count} seeds")

    def write_files(self, texts: dict[Path, str]) -> None:
        for path, text in texts.items():
            (self.tree / path).write_text(text)


def load_mutations(names: list[str]) -> list[Mutation]:
    table = tomllib.loads((ROOT / "mutations/protocol.toml").read_text(encoding="utf-8-sig"))
    if (version := table.pop("version", None)) != FORMAT_VERSION:
        raise MutationError(f"mutations/protocol.toml has version {version}; expected {FORMAT_VERSION}")
    if unknown_names := set(names) - table.keys():
        raise MutationError(f"unknown mutations {sorted(unknown_names)}; expected any of {list(table)}")
    return [Mutation(name, table[name]["edits"]) for name in names or table]


def copy_working_tree(destination: Path) -> None:
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    for name in subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=True).stdout.split("\0"):
        if (ROOT / name).is_file():
            (destination / name).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy2(ROOT / name, destination / name)


def run_mutations(mutations: list[Mutation], seed_count: int, worker_count: int, core_count: int) -> bool:
    """Prints one table row for each mutation, and returns whether all were caught."""
    with tempfile.TemporaryDirectory(prefix="gerrow-mutations-") as directory:
        baseline = Workspace(Path(directory, "baseline"), core_count)
        copy_working_tree(baseline.tree)
        baseline_binary = baseline.build_binary()
        idle_workspaces: queue.Queue[Workspace] = queue.Queue()
        for index in range(worker_count):
            # The copy includes the built dependencies.
            tree = shutil.copytree(baseline.tree, Path(directory, f"worker-{index}"))
            idle_workspaces.put(Workspace(tree, max(1, core_count // worker_count)))

        def run_mutation(mutation: Mutation) -> bool:
            workspace = idle_workspaces.get()
            try:
                seed, violation = workspace.catch_mutation(mutation, baseline_binary, seed_count)
                print(f"| {mutation.name} | {seed} | {violation} |", flush=True)
                return True
            except MutationError as error:
                print(f"| {mutation.name} | NOT CAUGHT | {error} |", flush=True)
                return False
            finally:
                idle_workspaces.put(workspace)

        print("| Mutation | First seed | Violation |\n|---|---|---|", flush=True)
        with ThreadPoolExecutor(worker_count) as executor:
            return all(list(executor.map(run_mutation, mutations)))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="the mutations to run (default: all)")
    parser.add_argument("--seed-count", type=int, default=2000, help="the seeds that a mutation must not survive")
    parser.add_argument("--workers", type=int, default=1, help="the mutations that are built at once")
    parser.add_argument("--cores", type=int, default=len(os.sched_getaffinity(0)), help="for all workers together")
    parser.add_argument("--apply-only", action="store_true", help="only check that every edit still applies")
    arguments = parser.parse_args()
    if min(arguments.seed_count, arguments.workers, arguments.cores) < 1:
        parser.error("--seed-count, --workers and --cores must be at least 1")
    try:
        mutations = load_mutations(arguments.names)
        if not arguments.apply_only:
            return int(not run_mutations(mutations, arguments.seed_count, arguments.workers, arguments.cores))
        for mutation in mutations:
            mutation.apply_edits(ROOT)
    except MutationError as error:
        print(f"error: {error}", file=sys.stderr)
        return 1
    print(f"{len(mutations)} mutations apply")
    return 0


if __name__ == "__main__":
    sys.exit(main())
