#!/usr/bin/env python3
"""Runs reproduction scripts concurrently, each in its own namespaces and on its own cores. Needs root; see README.md.

Exits with 1 unless every script exits with 0. With --expected-failures it runs the scripts of the open bugs instead,
and exits with 1 if one that always shows its bug no longer does.
"""

import argparse
import os
import queue
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent
TIMEOUT_S = 900
VARIANTS = {
    "actuator_restart_loses_command_before_cut": ["--pause"],
    "added_aircraft_strands_journal_rows": ["--executed"],
    "added_hosts_and_gateway_execute_again": ["--prepend"],
    "added_hosts_reset_airframe": ["--from-up"],
    "airframe_disk_fault_has_no_alert": ["--io-error"],
    "airframe_restart_inflates_missed_count": ["--power-cut"],
    "bus_partition_reported_healthy": ["--fuel"],
    "changed_roles_false_violations": ["--regrow", "--second-airframe", "--five-to-airframe"],
    "damaged_wal_executes_twice": ["--stale-page", "--expired"],
    "delayed_first_attempt_executes_twice": ["--replicas"],
    "delayed_first_attempt_with_clock_lead": ["--setpoint"],
    "documented_fleet_change": ["--new-hosts", "--from-up", "--added-aircraft", "--removed-aircraft"],
    "expiring_setpoints_block_fuel_cut": ["--cargo"],
    "late_observers_duplicate_events": ["--lost"],
    "fetched_commands_lose_position": ["--order"],
    "failed_tools_leave_large_files": ["--restore"],
    "power_cut_after_move_loses_data": ["--tokens", "--before-start"],
    "replaced_host_false_violations": ["--two"],
    "first_change_after_upgrade_resets_airframe": ["--secret-elsewhere"],
    "first_start_retires_valid_operator": ["--recovery", "--keep-record"],
    "other_fleets_operator_is_not_retired": ["--upgrade"],
    "frozen_sensor_beside_unequal_rates": ["--phase"],
    "full_disk_blocks_election": ["--submission"],
    "group_setpoint_blocks_fuel_cut": ["--flying"],
    "isolated_replica_dates_command": ["--proxy"],
    "mavlink_command_after_replica_change_dropped": ["--release"],
    "mavlink_crossing_drops_command": ["--accepted", "--recovered"],
    "long_round_trip_between_replicas": ["--600-ms"],
    "later_overrun_blocks_fuel_cut": ["--abort"],
    "law_change_bypasses_envelope": ["--open-command"],
    "law_later_failure_not_corrected": ["--airspeed"],
    "mavlink_fuel_cut_dropped_after_rearm": ["--fixed-port"],
    "mavlink_fuel_cut_retry_never_succeeds": ["--setpoint", "--no-restart"],
    "mavlink_overload_rejection_executes": ["--mavsdk"],
    "mavlink_overtaken_setpoint_executes": ["--first-frame", "--new-link", "--equal-setpoint", "--other-command"],
    "mavlink_restart_at_paused_replica_undoes_fuel_cut": ["--leader"],
    "mavlink_second_retransmission_executes": ["--no-upgrade"],
    "mavlink_previous_run_executes_twice": ["--fixed-port", "--setpoint", "--third-replica"],
    "mavlink_rejected_setpoint_undoes_later": ["--no-retransmission"],
    "mavlink_retransmission_undo": ["--failover", "--stream"],
    "mavlink_slow_link_releases_twice": ["--retransmission"],
    "move_data_loses_tokens": ["--from-replicas"],
    "new_secret_and_restore_leave_unknown": ["--one-controller"],
    "new_secret_voids_controller_logs": ["--empty-disk"],
    "old_gap_with_dead_controller_blocks_fleet": ["--undated"],
    "old_setpoint_after_journal_loss": ["--refilled"],
    "one_way_bus_partition_reported_healthy": ["--controllers"],
    "power_cut_undoes_unconfirmed_effect": ["--applied-effects"],
    "record_reports_unapplied_effect_as_executed": ["--explain"],
    "restarted_lane_reports_flying": ["--one-lane", "--kill-airframe"],
    "restarted_valve_loses_queued_fuel_cut": ["--cancelled"],
    "restoration_undoes_acknowledged_setpoint": ["--replicas", "--simultaneous"],
    "restore_on_earlier_clock_executes_expired_release": ["--restart", "--small-step", "--unsigned"],
    "restore_on_new_disk_false_p3": ["--record-only"],
    "restored_uncommitted_refusal_hides_execution": ["--no-restore"],
    "retried_cut_expires_next_command": ["--setpoint"],
    "reused_gateway_index_revives_token": ["--deleted-data"],
    "revoke_is_not_replicated": ["--unwritable"],
    "root_tools_write_unreadable_files": ["--token", "--service-account"],
    "single_host_waits_after_disk_loss": ["--declared-lost"],
    "stale_replica_loses_setpoint": ["--snapshot"],
    "stale_token_file_survives_move": ["--idle"],
    "superseded_setpoint_after_failover": ["--cancelled"],
    "third_host_drops_ground_replica": ["--lost-disk"],
    "undated_first_attempt_with_paused_controllers": ["--fuel"],
    "token_check_livelock": ["--stalled-disk"],
    "tool_ignores_io_error": ["--backup", "--restore", "--keygen", "--revoke"],
    "unrecorded_machine_revives_revoked_token": ["--upgrade"],
    "upgrade_forgets_evicted_release": ["--empty-disk"],
    "upgraded_refusals_become_unknown": ["--at-upgrade"],
    "unknown_release_discards_fuel_cut": ["--empty-disk"],
}
# Their fleets saturate a few cores, so they run last, one at a time, on all.
LARGE_SCRIPTS = {"dead_hosts_block_sockets"}
# The kernel ends every process of a pid namespace with its first, so a timeout leaves none behind.
ISOLATION = [
    "unshare",
    "--net",
    "--mount",
    "--pid",
    "--fork",
    "--kill-child",
    "--mount-proc",
    "sh",
    "-c",
    'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && timeout --kill-after 20 "$@"',
    "sh",
    str(TIMEOUT_S),
]


def find_scripts(selectors: list[str]) -> list[Path]:
    """A selector is an area, a script's name, or the path of a script or directory. None selects all areas but
    `fixed`."""
    if not selectors:
        return sorted(path for path in ROOT.glob("*/*.py") if path.parent.name not in ("lib", "load", "fixed"))
    scripts = []
    for selector in selectors:
        path = ROOT / selector if (ROOT / selector).is_dir() else Path(selector).resolve()
        matches = (
            [path] if path.is_file() else sorted(path.glob("*.py")) or list(ROOT.glob(f"*/{Path(selector).stem}.py"))
        )
        scripts += matches or sys.exit(f"no script matches {selector!r}")
    return scripts


def load_expected_failures() -> dict[tuple[Path, tuple[str, ...]], bool]:
    """Returns each open bug's script with its flags, and whether it shows the bug in every run."""
    failures = tomllib.loads((ROOT / "expected-failures.toml").read_text())["failures"]
    return {
        (find_scripts([failure["script"]])[0], tuple(failure.get("flags", []))): not failure.get("is_intermittent")
        for failure in failures
        if not failure.get("needs_build")
    }


def run_script(script: Path, flags: list[str], options: argparse.Namespace, core_groups: queue.Queue[str]) -> int:
    name = " ".join([f"{script.parent.name}/{script.stem}", *flags])
    log_path = options.log_directory / f"{script.stem}{''.join(flags)}.log"
    environment = {
        "CARGO_TARGET_DIR": str(Path("target/reproductions").resolve()),
        **os.environ,
        "PYTHONPATH": str(ROOT / "lib"),
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    cores, start_s = core_groups.get(), time.monotonic()
    with (
        open(log_path, "w") as log,
        tempfile.TemporaryDirectory(prefix="gerrow-", ignore_cleanup_errors=True) as temporary,
    ):
        # Some scripts run a service as another user.
        os.chmod(temporary, 0o1777)
        command = ["taskset", "--cpu-list", cores, *ISOLATION, sys.executable, str(script), options.binary, *flags]
        exit_code = subprocess.run(
            command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment | {"TMPDIR": temporary}
        ).returncode
    core_groups.put(cores)
    last_line = "".join(log_path.read_text(errors="replace").strip().splitlines()[-1:])
    print(f"exit {exit_code}  {time.monotonic() - start_s:4.0f} s  {name}: {last_line[:240]}", flush=True)
    return exit_code


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=os.path.abspath, help="the path of gerrow")
    parser.add_argument("selectors", nargs="*", help=find_scripts.__doc__)
    parser.add_argument("--control", action="store_true", help="leave each trigger out")
    parser.add_argument("--expected-failures", action="store_true", help="run those of expected-failures.toml")
    parser.add_argument("--cores-per-script", type=int, default=3)
    parser.add_argument("--log-directory", type=Path, default=Path("target/reproduction-logs"))
    options = parser.parse_intermixed_args()
    options.log_directory.mkdir(parents=True, exist_ok=True)

    cores, core_groups = sorted(os.sched_getaffinity(0)), queue.Queue[str]()
    group_count = max(1, len(cores) // options.cores_per_script)
    for index in range(group_count):
        core_groups.put(",".join(map(str, cores[index::group_count])))
    runs = [
        (script, flags)
        for script in find_scripts(options.selectors)
        for flags in ([["--control"]] if options.control else [[], *([flag] for flag in VARIANTS.get(script.stem, []))])
    ]
    expected_failures = load_expected_failures() if options.expected_failures else {}
    if options.expected_failures:
        runs = [(script, list(flags)) for script, flags in expected_failures]
    runs.sort(key=lambda run: run[0].stem in LARGE_SCRIPTS)
    with ThreadPoolExecutor(group_count) as executor:
        exit_codes = list(
            executor.map(
                lambda run: run_script(run[0], run[1], options, core_groups),
                [run for run in runs if run[0].stem not in LARGE_SCRIPTS],
            )
        )
    all_cores = queue.Queue[str]()
    all_cores.put(",".join(map(str, cores)))
    exit_codes += [run_script(*run, options, all_cores) for run in runs if run[0].stem in LARGE_SCRIPTS]
    print(
        f"{exit_codes.count(0)} of {len(runs)} hold, {exit_codes.count(1)} show their bug, "
        f"{sum(code not in (0, 1) for code in exit_codes)} failed in the set-up"
    )
    if not options.expected_failures:
        sys.exit(int(any(exit_codes)))
    unexpected_names = [
        script.stem
        for (script, flags), exit_code in zip(runs, exit_codes, strict=True)
        if exit_code != 1 and expected_failures[script, tuple(flags)]
    ]
    if unexpected_names:
        sys.exit(f"expected exit code 1; update expected-failures.toml and the README: {unexpected_names}")


if __name__ == "__main__":
    main()
