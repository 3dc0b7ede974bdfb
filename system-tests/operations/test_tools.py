"""The operator's tools, run by root for the service's user, interrupted, or with a failing system call."""

import collections
import contextlib
import functools
import itertools
import os
import re
import shutil
import sqlite3
import subprocess
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import pytest

from launcher import Api, CreateFleet, Fleet, Topology, require_setup, wait_until
from launcher.processes import run_program

SERVICE_UID = 65534
ONE_GATEWAY = Topology(onboard_count=1, ground_count=1)
CALL_PATTERN = (
    r"^(open|openat|p?read(?:64)?|readlink|p?write(?:64)?|f(?:data)?sync|syncfs|rename\w*|(?:un)?link(?:at)?|mkdir"
    r"|getdents64|statx|newfstatat|copy_file_range|ftruncate)\("
)


class ServiceFleet(Fleet):
    """Its machines run as an unprivileged user, as under deploy/gerrow.service."""

    def build_command(self, address: str) -> list[str]:
        options = [f"--reuid={SERVICE_UID}", f"--regid={SERVICE_UID}", "--clear-groups", "--pdeathsig=KILL"]
        return ["setpriv", *options, *super().build_command(address)]


@pytest.fixture
def service_fleet(binary: Path, request: pytest.FixtureRequest) -> Iterator[Fleet]:
    """The parameter is the topology. The user can enter neither `tmp_path` nor the directory of `binary`."""
    with contextlib.closing(
        ServiceFleet(Path(shutil.copy(binary, "/run")), Path("/run/fleet"), request.param)
    ) as fleet:
        run_program("chown", "-R", f"{SERVICE_UID}:{SERVICE_UID}", fleet.root)
        yield fleet
        fleet.print_logs()


def fly_and_release(fleet: Fleet, command_id: str = "drop", aircraft: int = 0) -> list[object]:
    """Returns the command's stages, which only a journal has."""
    fleet.start_machines()
    fleet.wait_until_healthy()
    return fleet.get_api(aircraft).execute_command(command_id, "release-cargo", aircraft=aircraft)["stages"]


@pytest.mark.parametrize("service_fleet", [ONE_GATEWAY], indirect=True)
@pytest.mark.parametrize("is_interrupted", [False, True])
def test_service_uses_the_backup_that_root_has_restored(service_fleet: Fleet, is_interrupted: bool) -> None:
    fleet, [gateway] = service_fleet, service_fleet.replicas
    stages, arguments = fly_and_release(fleet), ["backup", "--data-directory", gateway.address]
    fleet.read_output("backup", *arguments)
    gateway.stop()
    if is_interrupted:
        gateway.erase_disk()
        for number in itertools.takewhile(lambda _: not (gateway.directory / "data").exists(), range(1, 20)):
            options = ["-qq", "-o", os.devnull, "-e", f"inject=fsync:signal=KILL:when={number}"]
            result = subprocess.run(["strace", *options, fleet.binary, "restore", *arguments], cwd=fleet.root)
            require_setup(result.returncode, "the restore was not interrupted")
    fleet.read_output("restore", *arguments)
    assert fly_and_release(fleet) == stages


@pytest.mark.parametrize("service_fleet", [Topology(onboard_count=1)], indirect=True)
def test_service_starts_on_the_data_that_root_has_adopted(service_fleet: Fleet) -> None:
    fleet, [machine] = service_fleet, service_fleet.machines
    stages = fly_and_release(fleet)
    machine.stop()
    (fleet.root / "fleet.toml.id").unlink()
    fleet.generate_keys(has_new_secret=True)
    run_program("chown", "-R", str(SERVICE_UID), fleet.root / "keys-2")
    machine.start()
    assert machine.wait_for_exit() == 2
    fleet.read_output(*fleet.topology.list_arguments(machine.address, "keys-2"), "--adopt-data")
    assert fly_and_release(fleet) == stages


@pytest.mark.parametrize(
    "service_fleet",
    [Topology(onboard_count=1, ground_count=3, replica_count=3, fleet_settings={"require_tokens": True})],
    indirect=True,
)
def test_root_bootstraps_the_service_and_adds_its_operator_and_another_user_cannot(service_fleet: Fleet) -> None:
    fleet, [absent, *others] = service_fleet, service_fleet.replicas

    def run_tool(user: int, *arguments: str) -> subprocess.CompletedProcess[str]:
        command = [fleet.binary, *arguments, "--data-directory", others[0].directory]
        return subprocess.run(command, user=user, umask=0o077, capture_output=True, text=True)

    for machine in others:
        machine.start()
    wait_until(lambda: all("gerrow bootstrap" in machine.read_log() for machine in others), "both replicas wait")
    assert run_tool(0, "bootstrap", "--without", absent.address).returncode == 0
    token = run_tool(0, "token", "add", "day", "--rights=view").stdout.strip()
    assert Api(others[1].address, token).get_json("/v1/operator")["name"] == "day"
    assert run_tool(SERVICE_UID - 1, "token", "revoke", "day").returncode == 2
    assert run_tool(SERVICE_UID, "token", "list").stdout.split() == ["view", "day"]


def test_restore_on_a_new_machine_finds_the_backups_gateway(create_fleet: CreateFleet) -> None:
    fleet = create_fleet(replace(ONE_GATEWAY, aircraft_count=2, ground_count=2, gateway_count=2))
    stages, machine = fly_and_release(fleet, aircraft=1), fleet.replicas[1]
    fleet.read_output("backup", "backup", "--data-directory", machine.address)
    machine.stop()
    machine.erase_disk()
    fleet.read_output("restore", "backup", "--data-directory", machine.address)
    assert fly_and_release(fleet, aircraft=1) == stages


def test_up_writes_nothing_into_the_directory_of_a_host(create_fleet: CreateFleet) -> None:
    fleet = create_fleet(Topology(onboard_count=1))
    fly_and_release(fleet)
    fleet.stop_machines()
    paths = set(fleet.root.rglob("*"))
    assert fleet.run_gerrow("up", "--data-directory", fleet.onboard[0].address, timeout_s=20).returncode == 2
    assert set(fleet.root.rglob("*")) == paths


class ToolRun(NamedTuple):
    exit_code: int
    message: str
    trace: str
    files: dict[str, object]


def summarize_file(path: Path) -> object:
    if not re.fullmatch(r"backup|journal\.sqlite(\.replaced-\d+)?", path.name):
        return path.read_bytes()
    try:
        with contextlib.closing(sqlite3.connect(path)) as connection:
            tables = ("commands", "chain_records", "events", "stored_values", "replica_state")
            return [connection.execute(f"SELECT * FROM {table}").fetchall() for table in tables]
    except sqlite3.Error as error:
        return repr(error)


def run_on_copy(fleet: Fleet, arguments: list[str], injection: str | None) -> ToolRun:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as root:
        directory, trace_file = Path(root, "work"), Path(root, "trace")
        run_program("cp", "--archive", fleet.root, directory)
        options = ["-e", f"trace={injection.split(':')[0]}", "-e", f"inject={injection}"] if injection else []
        command = ["strace", "-y", "-o", trace_file, *options, fleet.binary, *arguments]
        result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
        paths = (path for path in directory.rglob("*") if not re.search(r"\.tmp|-wal|-shm|layouts", str(path)))
        # After a failed lookup of a name, `restore` keeps the replaced journal under the next one, and prints that.
        files = {
            str(path.relative_to(directory)).replace("replaced-3", "replaced-2"): summarize_file(path)
            for path in paths
            if path.is_file()
        }
        return ToolRun(result.returncode, result.stderr, trace_file.read_text(), files)


@pytest.mark.parametrize(
    "arguments",
    [
        ["backup", "backup", "--data-directory", *ONE_GATEWAY.ground_addresses],
        ["restore", "first", "--data-directory", *ONE_GATEWAY.ground_addresses],
        ["keygen", "fleet.toml", "--secret-file", "mavlink.key", "--output-directory", "new-keys"],
    ],
    ids=lambda arguments: arguments[0],
)
def test_no_failed_system_call_gives_a_wrong_result_or_cause(create_fleet: CreateFleet, arguments: list[str]) -> None:
    fleet = create_fleet(ONE_GATEWAY)
    for index, tools in enumerate([("backup", "restore"), ()]):
        fly_and_release(fleet, f"drop-{index}")
        # The kill leaves a write-ahead log.
        for machine in fleet.machines:
            machine.kill()
        for tool in tools:
            fleet.read_output(tool, "first", "--data-directory", fleet.replicas[0].address)
    for machine in fleet.machines:
        shutil.rmtree(machine.directory / "record")
    fleet.apply_topology(replace(ONE_GATEWAY, onboard_count=3))
    expected = run_on_copy(fleet, arguments, None)
    require_setup(expected.exit_code == 0, f"the tool failed without a fault: {expected.message}")
    injections = [
        f"{call}:error={'ENOSPC' if 'write' in call else 'EIO'}:when={number}"
        for call, count in collections.Counter(re.findall(CALL_PATTERN, expected.trace, re.MULTILINE)).items()
        for number in range(1, count + 1)
    ]
    require_setup(len(injections) > 20, f"the trace has only {len(injections)} calls")
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        for run in executor.map(functools.partial(run_on_copy, fleet, arguments), injections):
            call = [line for line in run.trace.splitlines() if "INJECTED" in line]
            changed_names = [
                name for name in expected.files | run.files if expected.files.get(name) != run.files.get(name)
            ]
            assert run.exit_code != 0 or changed_names == [], call
            assert "ENOSPC" not in str(call) or not re.search("not an intact|journal is damaged", run.message), call
