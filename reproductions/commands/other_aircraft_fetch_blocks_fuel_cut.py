"""Checks that one aircraft's fetch of records blocks no fuel cut of an aircraft without a gap.

Steps: two aircraft, with a round trip of 150 ms to the ground. Take a backup, store 12,000 setpoints of aircraft 0,
and restore the backup. While the gateway fetches them, and aircraft 1 has no gap, cut the fuel of aircraft 1 over
MAVLink and with `gerrow uplink --id`.
With --control the journal is kept.

Promises: B2 (exactly once unless both controllers are down), DUR-3 (an absent ID waits up to 5 s), CLI-1.

The steps name the failure that the script detects. Its cause and its fix are in
journal/bug-134-fetch-blocks-other-aircraft.md.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from deployment import require_setup
from fault_injection import enter_private_namespaces
from operator_clients import IS_CONTROL, MAV, MAVLINK_BASE_PORT, SIGNING_KEY, MavlinkClient
from routed_fleet import HTTP_PORT, RoutedFleet

from fleet import run_main, wait_until

COMMAND_COUNT = 12000


def test_fetch(binary: str) -> str | None:
    enter_private_namespaces()
    with RoutedFleet(binary, aircraft_count=2, onboard_count=5, gateway_count=1, has_airframe_host=False) as fleet:
        host = fleet.gateway_hosts[0]
        for directory in (fleet.root / f"etc-{name}" for name in fleet.hosts):
            (directory / "mavlink.key").touch(0o600)
            (directory / "mavlink.key").write_text(SIGNING_KEY)
            with open(directory / "fleet.toml", "a") as file:
                file.write(f'mavlink_base_port = {MAVLINK_BASE_PORT}\nmavlink_signing_key_file = "mavlink.key"\n')
        fleet.start_hosts()
        fleet.wait_until_healthy()
        require_setup(
            fleet.run_gerrow("backup", "backup.sqlite", "--data-directory", host).returncode == 0, "backup failed"
        )

        def post_expired_setpoint(index: int) -> None:
            """The gateway stores it as refused, which is faster than an execution."""
            fields = dict(value=90, is_new_id=True, issued_at_ms=int(time.time() * 1000) - 60000)
            while fleet.post_command(host, f"old-{index}", "set-heading", **fields)[0] == 429:
                time.sleep(0.02)

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(post_expired_setpoint, range(COMMAND_COUNT)))
        time.sleep(3)
        fleet.stop_hosts(host)
        fleet.delay_ground_link(0.075, 0, 0)
        if not IS_CONTROL:
            require_setup(
                fleet.run_gerrow("restore", "backup.sqlite", "--data-directory", host).returncode == 0, "restore failed"
            )
        fleet.start_hosts(host)
        time.sleep(6)

        def is_ready() -> bool:
            status = fleet.get_json(host, "/v1/aircraft/1")
            return bool(status.get("accepts_commands")) and not status["gaps"] and status["alert"] == "none"

        require_setup(wait_until(is_ready, 20, 0.1), "aircraft 1 has a gap or an alert")
        start_time, client = time.monotonic(), MavlinkClient(host, aircraft=1, is_signed=True)
        with ThreadPoolExecutor(1) as executor:
            uplink = executor.submit(
                fleet.run_gerrow,
                "uplink",
                "1",
                "cut-fuel-valve",
                "--yes",
                "--id",
                "cut-1",
                "--gateway",
                f"{host}:{HTTP_PORT}",
                "--token",
                fleet.token,
            )
            result = client.call_command(MAV.MAV_CMD_USER_1, 1, timeout_s=25)
            print(f"MAVLink after {time.monotonic() - start_time:.1f} s:", result, client.texts)
        print("uplink:", uplink.result().returncode, uplink.result().stdout)
        print(
            [
                (status["mode"], status["alert"], status["gaps"])
                for status in fleet.get_json(host, "/v1/aircraft")["aircraft"]
            ]
        )
        if result != "ACCEPTED" or uplink.result().returncode:
            return (
                f"fuel cuts for aircraft 1, which has no gap: MAVLink got {result}, and uplink exited with "
                f"{uplink.result().returncode}"
            )
    return None


run_main(test_fetch)
