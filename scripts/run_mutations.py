#!/usr/bin/env python3
"""Checks that the simulator and the model check catch each planted bug of mutations/protocol.toml.

All bugs are compiled into one temporary copy of the working tree, each behind a test of an environment variable, so
there is one build. A seed or a scenario counts only if it passes with no bug enabled.
Exit 0: all were caught. 1: one survived, or no longer applies or builds.
"""

import argparse
import filecmp
import functools
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections import defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
FORMAT_VERSION = 2
VARIABLE_NAME = "GERROW_MUTATION"
# Appended to each mutated file.
SWITCH_SOURCE = f"""
fn is_mutated(name: &str) -> bool {{
    static ENABLED: std::sync::OnceLock<String> = std::sync::OnceLock::new();
    ENABLED.get_or_init(|| std::env::var("{VARIABLE_NAME}").unwrap_or_default()) == name
}}
"""


class MutationError(Exception):
    """A mutation does not apply or does not build, or a check can't run."""


@dataclass(frozen=True)
class Mutation:
    name: str
    bug: str
    edits: list[list[str]]
    model: str | None = None
    scenario: str | None = None
    test: str | None = None


def load_mutations() -> list[Mutation]:
    table = tomllib.loads((ROOT / "mutations/protocol.toml").read_text(encoding="utf-8-sig"))
    if (version := table.pop("version", None)) != FORMAT_VERSION:
        raise MutationError(f"mutations/protocol.toml has version {version}; expected {FORMAT_VERSION}")
    return [Mutation(name, **fields) for name, fields in table.items()]


def find_expression(path: Path, expression: str) -> tuple[int, int]:
    """Returns the start and the end of the only occurrence of `expression`."""
    text = (ROOT / path).read_text() if (ROOT / path).is_file() else ""
    matches = list(re.finditer(r"\s+".join(map(re.escape, expression.split())), text))
    if len(matches) != 1:
        raise MutationError(f"{path} contains `{expression}` {len(matches)} times; expected once")
    return matches[0].span()


def mutate_sources(mutations: list[Mutation]) -> dict[Path, str]:
    """Returns the text of each edited file, by its path relative to the root."""
    branches: dict[Path, dict[tuple[int, int], str]] = defaultdict(lambda: defaultdict(str))
    for mutation in mutations:
        for file_name, expression, replacement in mutation.edits:
            path = Path("crates", file_name)
            branch = f'if is_mutated("{mutation.name}") {{ {replacement} }} else '
            branches[path][find_expression(path, expression)] += branch
    texts = {}
    for path, spans in branches.items():
        if any(first[1] > second[0] for first, second in pairwise(sorted(spans))):
            raise MutationError(f"two different expressions overlap in {path}")
        text = (ROOT / path).read_text()
        for (start, end), conditions in sorted(spans.items(), reverse=True):
            text = f"{text[:start]}({conditions}{{ {text[start:end]} }}){text[end:]}"
        texts[path] = text + SWITCH_SOURCE
    return texts


def build_tree(tree: Path, texts: dict[Path, str]) -> None:
    """Copies the working tree with `texts` in place of its own, and builds it. Unchanged files keep their times."""
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    names = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=True).stdout.split("\0")
    for copy in [*tree.glob("crates/**/*.rs"), *tree.glob("src/**/*.rs")]:
        if not (ROOT / copy.relative_to(tree)).exists():
            copy.unlink()
    for path in (Path(name) for name in names if (ROOT / name).is_file()):
        copy = tree / path
        copy.parent.mkdir(parents=True, exist_ok=True)
        if path in texts:
            if not copy.exists() or copy.read_text() != texts[path]:
                copy.write_text(texts[path])
        elif not copy.exists() or not filecmp.cmp(ROOT / path, copy, shallow=False):
            shutil.copy(ROOT / path, copy)
    command = ["cargo", "build", "--quiet", "--release", "--workspace", "--bins", "--target-dir", "target"]
    command += ["--message-format", "short"]
    result = subprocess.run(command, cwd=tree, capture_output=True, text=True, check=False)
    if result.returncode != 0:
        raise MutationError(f"the build failed:\n{result.stderr}")


def run_binary(tree: Path, mutation_name: str, binary_name: str, *arguments: str) -> str:
    command = [str(tree / "target/release" / binary_name), *arguments]
    environment = os.environ | {VARIABLE_NAME: mutation_name}
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    if result.returncode not in (0, 1):
        raise MutationError(f"{binary_name} exited with {result.returncode}:\n{result.stderr}")
    return result.stdout


@functools.cache
def find_failing_seed(tree: Path, mutation_name: str, scenario: str | None, seeds: range) -> tuple[int, str] | None:
    """Returns the lowest failing seed among `seeds`, with its first violation."""
    with tempfile.TemporaryDirectory(dir=tree) as output_directory:
        arguments = ["--seeds", f"{seeds.start}..{seeds.stop}", "--output-directory", output_directory]
        arguments += [str(tree / f"mutations/scenarios/{scenario}.toml")] if scenario else []
        run_binary(tree, mutation_name, "gerrow", "sim", "--stop-at-failure", *arguments)
        failures = json.loads(Path(output_directory, "failures.json").read_text())
    return (failures[0]["seed"], f"{failures[0]['promise']}: {failures[0]['detail']}") if failures else None


def catch_in_simulator(tree: Path, mutation: Mutation, seed_count: int) -> str | None:
    seeds = range(seed_count)
    while seeds and (failure := find_failing_seed(tree, mutation.name, mutation.scenario, seeds)):
        seed, violation = failure
        if find_failing_seed(tree, "", mutation.scenario, range(seed, seed + 1)) is None:
            return f"seed {seed}: {violation}"
        print(f"warning: seed {seed} fails without a mutation", file=sys.stderr)
        seeds = range(seed + 1, seed_count)
    return None


@functools.cache
def find_counterexample(tree: Path, mutation_name: str, *arguments: str) -> re.Match[str] | None:
    output = run_binary(tree, mutation_name, "gerrow-model", *arguments)
    return re.search(r"^.*: VIOLATION: .* \(deviations: (\d+)\)$", output, re.MULTILINE)


def catch_in_model(tree: Path, mutation_name: str, scenario: str) -> str | None:
    counterexample = find_counterexample(tree, mutation_name, scenario)
    if counterexample and find_counterexample(tree, "", scenario, "--deviations", counterexample[1]):
        raise MutationError(f"the scenario {scenario} fails without a mutation")
    return counterexample[0] if counterexample else None


@functools.cache
def find_failing_test(tree: Path, mutation_name: str, filters: str) -> str | None:
    packages = ["-p", "gerrow-protocol", "-p", "gerrow-uplink", "-p", "gerrow-airframe"]
    command = ["cargo", "test", "--quiet", "--target-dir", "target", *packages, "--", *filters.split()]
    environment = os.environ | {VARIABLE_NAME: mutation_name}
    result = subprocess.run(command, cwd=tree, env=environment, capture_output=True, text=True, check=False)
    failure = re.search(r"^---- (\S+) stdout ----$", result.stdout, re.MULTILINE)
    if result.returncode != 0 and not failure:
        raise MutationError(f"the protocol's tests can't run:\n{result.stderr}")
    return failure[1] if failure else None


def catch_in_tests(tree: Path, mutation_name: str, filters: str) -> str | None:
    if failure := find_failing_test(tree, "", filters):
        raise MutationError(f"the test {failure} fails without a mutation")
    return find_failing_test(tree, mutation_name, filters)


def check_mutation(tree: Path, mutation: Mutation, checks: list[str], seed_count: int) -> bool:
    """Prints one table row for each check that applies, and returns whether all caught the bug."""
    results: dict[str, str | None] = {}
    if mutation.model and "model" in checks:
        results["model"] = catch_in_model(tree, mutation.name, mutation.model)
    if mutation.test and "test" in checks:
        results["test"] = catch_in_tests(tree, mutation.name, mutation.test)
    if not mutation.test and "simulator" in checks:
        results["simulator"] = catch_in_simulator(tree, mutation, seed_count)
    for check, result in results.items():
        print(f"| {mutation.name} | {check} | {result or 'NOT CAUGHT'} |", flush=True)
    return all(results.values())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="NAME", help="the mutations to run (default: all)")
    parser.add_argument("--only", choices=["model", "simulator", "test"], help="run only this check")
    parser.add_argument("--seed-count", type=int, default=2000, help="the seeds that a mutation must not survive")
    parser.add_argument("--build-directory", type=Path, help="keep the copy here, to reuse its build")
    parser.add_argument("--apply-only", action="store_true", help="only check that every edit still applies")
    arguments = parser.parse_args()
    if arguments.seed_count < 1:
        parser.error("--seed-count must be at least 1")
    try:
        mutations = load_mutations()
        if unknown_names := set(arguments.names) - {mutation.name for mutation in mutations}:
            parser.error(f"mutations/protocol.toml has none of {sorted(unknown_names)}")
        texts = mutate_sources(mutations)
        if arguments.apply_only:
            print(f"{len(mutations)} mutations apply")
            return 0
        checks = [arguments.only] if arguments.only else ["model", "simulator", "test"]
        selected = [mutation for mutation in mutations if not arguments.names or mutation.name in arguments.names]
        with tempfile.TemporaryDirectory(prefix="gerrow-mutations-") as directory:
            tree = Path(arguments.build_directory or directory, "mutated-tree").resolve()
            build_tree(tree, texts)
            print("| Mutation | Check | Result |\n|---|---|---|", flush=True)
            results = [check_mutation(tree, mutation, checks, arguments.seed_count) for mutation in selected]
        return int(not all(results))
    except MutationError as error:
        print(f"error: {error}", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
