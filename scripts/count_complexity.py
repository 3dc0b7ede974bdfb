#!/usr/bin/env python3
"""Counts the lines, boolean fields and time constants of the Rust source under some paths, without its tests."""

import argparse
import re
import subprocess

TEST_PATH = re.compile(r"(^|[/_])(tests|simulation|fixtures)(/|\.rs$)")
TEST_MODULE = re.compile(r"^#\[cfg\(test\)\]\n(pub\S* )?mod \w+ \{$.*?^\}$", re.MULTILINE | re.DOTALL)
TYPE_DEFINITION = re.compile(r"^(?:pub\S* )?(?:struct|enum) [^;\n]*\{$.*?^\}$", re.MULTILINE | re.DOTALL)
BOOLEAN_FIELD = re.compile(r"\w: (?:bool|AtomicBool)\b")
TIME_CONSTANT = re.compile(r"\bconst (?:\w+_(?:NS|US|MS|S|FRAMES): |\w+: Duration\b)")


def run_git(*arguments: str) -> str:
    return subprocess.check_output(["git", *arguments], text=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+")
    parser.add_argument("--revision", default="HEAD", help="the commit to read (default: HEAD)")
    arguments = parser.parse_args()
    paths = run_git("ls-tree", "-r", "--name-only", arguments.revision, "--", *arguments.paths).splitlines()
    source_paths = [path for path in paths if path.endswith(".rs") and not TEST_PATH.search(path)]
    if not source_paths:
        parser.error(f"{arguments.revision} has no Rust source under {' '.join(arguments.paths)}")
    source = TEST_MODULE.sub("", run_git("show", *(f"{arguments.revision}:./{path}" for path in source_paths)))
    field_count = sum(len(BOOLEAN_FIELD.findall(definition)) for definition in TYPE_DEFINITION.findall(source))
    print(
        f"{len(source_paths)} files, {len(source.splitlines())} lines, {field_count} boolean fields, "
        f"{len(TIME_CONSTANT.findall(source))} time constants"
    )


if __name__ == "__main__":
    main()
