"""`run` and `sim` panic, with exit code 101, on impossible host counts in a scenario.

Steps: give both commands a scenario with `gateway_hosts = 1` or `airframe_hosts = 1` and the default of one host,
and `sim` one with `gateway_replicas = 0`. With --control, the impossible key is `gateways = 0`.

Promise: LIM-5 and REC-7; docs/scenarios.md: "an impossible value ... is an error that names it", with exit code 2.

Fixed: see journal/bug-101-scenario-host-counts-panic.md.
"""

from engineer_tools import IS_CONTROL, create_temporary_directory, run_tool

from fleet import run_main

CASES = [(tool, key) for tool in ("run", "sim") for key in ("gateway_hosts = 1", "airframe_hosts = 1")]
CASES = [("run", "gateways = 0"), ("sim", "gateways = 0")] if IS_CONTROL else [*CASES, ("sim", "gateway_replicas = 0")]


def test_host_counts(program):
    failures = []
    with create_temporary_directory() as directory:
        for tool, key in CASES:
            (directory / "flight.toml").write_text(f"aircraft = 1\nduration_s = 1\n{key}\n")
            result = run_tool(program, tool, directory / "flight.toml", "--output-directory", directory / tool)
            if result.returncode not in (0, 2):
                failures.append(f"{tool} with {key} exited with {result.returncode}")
    return "; ".join(failures) or None


run_main(test_host_counts)
