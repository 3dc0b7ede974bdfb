"""The command line. Exit 0: no violation. 1: a violation. 2: bad input, or a fleet that did not start."""

import argparse
import subprocess
import sys
import textwrap
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

from promise_check import live, runs
from promise_check.campaign import read_summary
from promise_check.clock import RecoveryTimeoutError
from promise_check.cores import describe_samples
from promise_check.flight import Violation

MAX_AIRCRAFT_COUNT = 12
PRINTED_VIOLATION_COUNT = 8
PRINTED_OVERRUN_COUNT = 3
VIOLATIONS_FILE_NAME = "violations.txt"
MAX_VIOLATIONS_FILE_BYTES = 1_000_000
MAX_DETAIL_LENGTH = 1500
REPOSITORY = Path(__file__).resolve().parents[2]
BUNDLED_SCENARIOS = (
    "every-fault",
    "controllers-down",
    "channels-restarted-empty",
    "actuator-restarts",
    "gateway-restarts",
    "satellite-link",
)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="promise_check", description="Checks gerrow's promises from outside.")
    parser.add_argument("binary", help="the gerrow executable")
    parser.add_argument("--strict-timing", action="store_true", help="also fail on what a host stall can cause")
    modes = parser.add_subparsers(dest="mode", required=True)
    all_parser = modes.add_parser("all", help="`campaigns`, `scenarios`, then `simulated`")
    all_parser.set_defaults(files=[], names=[], short=False, fleet_index=None)
    campaigns_parser = modes.add_parser("campaigns", help="fail processes and machines under load")
    campaigns_parser.add_argument("names", nargs="*", help=f"by default, all of {', '.join(live.PLANS)}")
    campaigns_parser.add_argument("--short", action="store_true", help="2 aircraft, 300 IDs and 16 faults")
    campaigns_parser.add_argument(
        "--fleet-index", type=int, choices=range(live.FLEET_COUNT), help="fly only this one of the fleets"
    )
    live_parsers = (all_parser, campaigns_parser)
    for mode_parser in live_parsers:
        mode_parser.add_argument("--seed", type=int, default=0, help="selects the load and the faults")
    scenarios_parser = modes.add_parser("scenarios", help="fly scenario files with `gerrow run`")
    simulated_parser = modes.add_parser("simulated", help="fly scenario files with `gerrow sim`, with strict timing")
    for mode_parser in (scenarios_parser, simulated_parser):
        mode_parser.add_argument("files", nargs="*", type=Path, help="by default, the fault scenarios")
    for mode_parser in (*live_parsers, scenarios_parser, simulated_parser):
        mode_parser.add_argument("--output-directory", type=Path, required=True, help="must not exist")
    modes.add_parser("check", help="check stored flights").add_argument("directories", nargs="+", type=Path)
    return parser.parse_args()


def print_verdict(name: Path, violations: Iterable[Violation], is_timing_strict: bool) -> bool:
    """Returns whether the promises held."""
    groups: dict[tuple[bool, str], list[Violation]] = defaultdict(list)
    for violation in violations:
        groups[is_timing_strict or not violation.depends_on_timing, violation.clause].append(violation)
    has_held = not any(is_failure for is_failure, _ in groups)
    print(f"{name}: {'held' if has_held else 'VIOLATED'}")
    for (is_failure, clause), group in sorted(groups.items()):
        print(f"  {clause}: {len(group)} {'violations' if is_failure else 'timing overruns'}")
        group.sort(key=lambda violation: not violation.timeline)
        for violation in group[: PRINTED_VIOLATION_COUNT if is_failure else PRINTED_OVERRUN_COUNT]:
            print(f"    aircraft {violation.aircraft}: {violation.detail}")
            print(textwrap.indent(violation.timeline, " " * 6), end="")
    sys.stdout.flush()
    return has_held


def format_violations(failures: list[Violation]) -> bytes:
    """Lists each clause's first failures, then its first excerpt, then its second and so on, up to the size limit."""
    counts, ranked = Counter[str](), []
    for failure in sorted(failures, key=lambda failure: not failure.excerpt):
        counts[failure.clause] += 1
        if counts[failure.clause] <= PRINTED_VIOLATION_COUNT:
            heading = f"{failure.clause}, aircraft {failure.aircraft}: {failure.detail[:MAX_DETAIL_LENGTH]}\n"
            ranked.append((counts[failure.clause], heading, failure))
    ranked.sort(key=lambda entry: entry[0])
    max_length = MAX_VIOLATIONS_FILE_BYTES // (len(counts) + 1)
    sections = [f"\n== {heading}{v.timeline}-- excerpt\n{v.excerpt[:max_length]}" for _, heading, v in ranked]
    return "".join([*sorted(heading for _, heading, _ in ranked), *sections]).encode()[:MAX_VIOLATIONS_FILE_BYTES]


def judge_directory(binary: str, directory: Path, is_timing_strict: bool) -> bool:
    """A campaign's output ends with a summary, and its failures also go to a file."""
    if not (fleet_directories := live.list_fleet_directories(directory)):
        return print_verdict(directory, runs.check_run_directory(binary, directory), is_timing_strict)
    violations, counts = live.check_campaign(binary, directory)
    print(", ".join(f"{count} {name}" for name, count in counts.items()))
    has_held = print_verdict(directory, violations, is_timing_strict)
    failures = [violation for violation in violations if is_timing_strict or not violation.depends_on_timing]
    overruns = [violation for violation in violations if violation.depends_on_timing and not is_timing_strict]
    (directory / VIOLATIONS_FILE_NAME).unlink(missing_ok=True)
    if failures:
        (directory / VIOLATIONS_FILE_NAME).write_bytes(format_violations(failures))
    print(f"summary of {directory.name} ({', '.join(path.name for path in fleet_directories)}):", end=" ")
    print("held" if has_held else f"VIOLATED, see {directory / VIOLATIONS_FILE_NAME}")
    for title, group in (("violations", failures), ("timing overruns", overruns)):
        clause_counts = sorted(Counter(violation.clause for violation in group).items())
        print(f"  {title}: {', '.join(f'{count} {clause}' for clause, count in clause_counts) or 'none'}")
    print(f"  {counts['IDs']} IDs, {counts['faults']} faults, {counts['unknown']} unknown, {counts['gaps']} gaps")
    print(f"  {describe_samples(read_summary(fleet_directories[0]).core_samples)}", flush=True)
    return has_held


def list_own_scenarios() -> list[Path]:
    return sorted((Path(__file__).parent / "scenarios").glob("*.toml"))


def list_default_scenarios() -> list[Path]:
    return [REPOSITORY / "scenarios" / f"{name}.toml" for name in BUNDLED_SCENARIOS] + list_own_scenarios()


def list_fleet_indexes(arguments: argparse.Namespace) -> list[int]:
    if arguments.fleet_index is not None:
        return [arguments.fleet_index]
    return list(range(1 if arguments.short else live.FLEET_COUNT))


def generate_verdicts(arguments: argparse.Namespace) -> Iterator[bool]:
    binary, is_strict = arguments.binary, arguments.strict_timing
    if arguments.mode == "check":
        for directory in arguments.directories:
            yield judge_directory(binary, directory, is_strict)
        return
    arguments.output_directory.mkdir(parents=True)
    if arguments.mode in ("all", "campaigns"):
        if unknown_names := set(arguments.names) - live.PLANS.keys():
            raise ValueError(f"unknown campaigns {sorted(unknown_names)}; expected any of {list(live.PLANS)}")
        for name in arguments.names or live.PLANS:
            directory = arguments.output_directory / name
            plan = live.shorten_plan(live.PLANS[name]) if arguments.short else live.PLANS[name]
            live.run_campaign(binary, directory, plan, arguments.seed, list_fleet_indexes(arguments))
            yield judge_directory(binary, directory, is_strict)
    if arguments.mode in ("all", "scenarios"):
        for file in arguments.files or list_default_scenarios():
            directory = arguments.output_directory / file.stem
            yield print_verdict(directory, runs.run_scenario(binary, file, directory, MAX_AIRCRAFT_COUNT), is_strict)
    if arguments.mode in ("all", "simulated"):
        for file in arguments.files or list_own_scenarios():
            directory = arguments.output_directory / f"{file.stem}-simulated"
            yield print_verdict(directory, runs.simulate_scenario(binary, file, directory), is_strict)


def run_checks(arguments: argparse.Namespace) -> bool:
    verdicts = list(generate_verdicts(arguments))
    return all(verdicts)


if __name__ == "__main__":
    try:
        sys.exit(0 if run_checks(parse_arguments()) else 1)
    except (OSError, ValueError, subprocess.SubprocessError, RecoveryTimeoutError) as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
