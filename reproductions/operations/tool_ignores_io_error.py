"""After one failed system call, an operator's tool exits with 0 and a wrong result, or reports a wrong cause.

Steps: a fleet executes releases and is killed, so that its journal has a write-ahead log. `move-data` then runs once
for each of its main thread's file system calls, which strace fails with EIO or ENOSPC. After exit code 0 the files must
equal those of a run without a fault.
--backup, --restore, --keygen and --revoke select another tool. `restore` must not call the backup damaged after ENOSPC,
and `token revoke` must change nothing if it exits with 2. With --control no call fails.

Promises: DUR-4, OPS-1, SEC-2.

This is fixed: see journal/bug-420-tool-ignores-io-error.md.
"""

import collections
import contextlib
import itertools
import os
import re
import shutil
import sqlite3
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from deployment import require_program, require_setup
from operator_procedures import IS_CONTROL, ReconfigurableDeployment, execute_action, list_addresses, run_isolated

[GATEWAY] = list_addresses(101, 1)
TOOLS = {
    "--backup": f"backup backup --data-directory {GATEWAY}",
    "--restore": f"restore first --data-directory {GATEWAY}",
    "--keygen": "keygen fleet.toml --secret-file other.secret --output-directory new-keys",
    "--revoke": f"token revoke day --token-file {GATEWAY}/tokens.json",
}
TOOL = next((TOOLS[flag] for flag in TOOLS if flag in sys.argv), "move-data fleet.toml old --output-directory new")
CALL_PATTERN = (
    r"^(open|openat|p?read(?:64)?|readlink|p?write(?:64)?|f(?:data)?sync|syncfs|rename\w*|(?:un)?link(?:at)?|mkdir"
    r"|getdents64|statx|newfstatat|copy_file_range|ftruncate)\("
)
INPUT_DIRECTORY = Path("/dev/shm/input")


def summarize_file(path: Path) -> object:
    if not re.fullmatch(r"backup|journal\.sqlite(\.replaced-\d+)?", path.name):
        return path.read_bytes()
    try:
        with contextlib.closing(sqlite3.connect(path)) as connection:
            tables = ("commands", "chain_records", "events", "stored_values", "replica_state")
            return [connection.execute(f"SELECT * FROM {table}").fetchall() for table in tables]
    except sqlite3.Error as error:
        return repr(error)


def summarize_directory(root: Path) -> dict[str, object]:
    paths = [path for path in root.rglob("*") if not re.search(r"\.tmp|-wal|-shm|/old/|layouts|\.lock", str(path))]
    summaries = {str(path.relative_to(root)): summarize_file(path) for path in paths if path.is_file()}
    # After a failed lookup of a name, `restore` keeps the replaced journal under the next one, and prints that.
    return {name.replace("replaced-3", "replaced-2"): summary for name, summary in summaries.items()}


def run_tool(binary: str, injection: str | None) -> tuple[int, str, str, dict[str, object]]:
    """Returns the exit code, the standard error, the trace and the files of a run on a copy of the input."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as root:
        directory, trace_file = Path(root, "work"), Path(root, "trace")
        subprocess.run(["cp", "-a", INPUT_DIRECTORY, directory], check=True)
        options = ["-e", f"trace={injection.split(':')[0]}", "-e", f"inject={injection}"] if injection else []
        command = ["strace", "-y", "-o", str(trace_file), *options, binary, *TOOL.split()]
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True, timeout=60)
        return result.returncode, result.stderr, trace_file.read_text(), summarize_directory(directory)


def create_input(binary: str) -> None:
    with ReconfigurableDeployment(binary) as fleet:
        fleet.write_fleet_file(1, list_addresses(1, 1), [[GATEWAY]])
        fleet.run_keygen()
        for round_index in range(2):
            fleet.start_hosts()
            fleet.wait_for_flight()
            execute_action(GATEWAY, 0, f"release-{round_index}", "release-cargo")
            fleet.stop_hosts()
            for tool in ("backup", "restore") if round_index == 0 else ():
                fleet.require_success(tool, "first", "--data-directory", GATEWAY)
        fleet.require_success("token", "add", "day", "--rights", "view", "--token-file", f"{GATEWAY}/tokens.json")
        for host in fleet.hosts:
            shutil.rmtree(fleet.root / host / "record")
            shutil.copytree(fleet.root / host, fleet.root / "old" / host)
        fleet.write_fleet_file(1, list_addresses(1, 3), [[GATEWAY]])
        fleet.run_keygen()
        (fleet.root / "other.secret").touch(0o600)
        (fleet.root / "other.secret").write_text("1" * 64)
        shutil.copytree(fleet.root, INPUT_DIRECTORY)


def test_failed_calls(binary: str) -> str | None:
    require_program("strace")
    create_input(binary)
    exit_code, message, trace, expected_files = run_tool(binary, None)
    require_setup(exit_code == 0, f"`{TOOL}` failed without a fault: {message}")
    injections = [
        f"{call}:error={'ENOSPC' if 'write' in call else 'EIO'}:when={number}"
        for call, count in collections.Counter(re.findall(CALL_PATTERN, trace, re.MULTILINE)).items()
        for number in range(1, count + 1)
    ]
    token_file, failures = f"{GATEWAY}/tokens.json", []
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        results = executor.map(run_tool, itertools.repeat(binary), [None] * 5 if IS_CONTROL else injections)
        for exit_code, message, trace, files in results:
            call = "".join(line for line in trace.splitlines() if "INJECTED" in line)
            changed_names = [name for name in expected_files | files if expected_files.get(name) != files.get(name)]
            if exit_code == 0 and changed_names:
                failures.append(f"exit code 0 with other contents of {changed_names[:3]} after {call}: {message[:200]}")
            elif "ENOSPC" in call and re.search("not an intact|journal is damaged", message):
                failures.append(f"a wrong cause after {call}: {message}")
            elif exit_code == 2 and files[token_file] != (INPUT_DIRECTORY / token_file).read_bytes():
                failures.append(f"exit code 2 with a changed token file after {call}")
    print(*failures, f"{len(injections)} calls", sep="\n")
    return f"{len(failures)} of {len(injections)} runs of `{TOOL}` went wrong" if failures else None


run_isolated(test_failed_calls)
