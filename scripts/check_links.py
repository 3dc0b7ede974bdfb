#!/usr/bin/env python3
"""Checks the relative links and anchors of every tracked Markdown file, and the `docs/` paths in other files.

Prints one line for each broken reference, and exits with 1 if there is any.
"""

import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote

REPOSITORY = Path(__file__).resolve().parents[1]
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.DOTALL | re.MULTILINE)
CODE_SPAN = re.compile(r"`[^`\n]*`")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)
RELATIVE_LINK = re.compile(r"\]\((?![a-z]+:)([^)\s]+)\)")
DOCS_PATH = r"\bdocs/[a-z/-]+\.(md|png)(#[a-z0-9_-]+)?"


def run_git(*arguments: str) -> list[str]:
    return subprocess.check_output(["git", *arguments], cwd=REPOSITORY, text=True).splitlines()


def read_prose(page: Path) -> str:
    """Returns `page` with its code blocks blanked, so that line numbers stay."""
    return CODE_BLOCK.sub(lambda block: "\n" * block[0].count("\n"), page.read_text())


@cache
def list_anchors(page: Path) -> set[str]:
    """Returns GitHub's anchors for the headings of `page`; a repeated heading gets the suffix -1, -2 and so on."""
    headings = HEADING.findall(read_prose(page))
    counts = Counter(re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings)
    return {f"{anchor}-{index}" if index else anchor for anchor, count in counts.items() for index in range(count)}


def list_references() -> Iterator[tuple[str, Path, str]]:
    """Yields each reference's location, the page from whose directory it is resolved, and its target."""
    for name in run_git("ls-files", "*.md"):
        page = REPOSITORY / name
        for line_number, line in enumerate(read_prose(page).splitlines(), start=1):
            for target in RELATIVE_LINK.findall(CODE_SPAN.sub("", line)):
                yield f"{name}:{line_number}", page, unquote(target)
    # The journal names pages as they were at the time of its entries.
    for match in run_git("grep", "-InoE", DOCS_PATH, "--", ":!journal"):
        location, _, target = match.rpartition(":")
        yield location, REPOSITORY / "README.md", target


def find_error(page: Path, target: str) -> str | None:
    path_text, _, anchor = target.partition("#")
    path = page.parent / path_text if path_text else page
    if not path.exists():
        return "no such file"
    if anchor and path.suffix == ".md" and anchor not in list_anchors(path.resolve()):
        return "no such heading"
    return None


def main() -> int:
    errors = {
        f"{location}: {target}: {error}"
        for location, page, target in list_references()
        if (error := find_error(page, target))
    }
    for error in sorted(errors):
        print(error)
    return int(bool(errors))


if __name__ == "__main__":
    sys.exit(main())
