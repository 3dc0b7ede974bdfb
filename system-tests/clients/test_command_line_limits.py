"""CLI-1, CLI-3: the command line behind a proxy, and with a large fleet."""

import subprocess

from launcher import CreateFleet, Topology, wait_until

NGINX_CONFIGURATION = """
daemon off; master_process off; pid nginx.pid; events {{}}
http {{ access_log off; server {{ listen 127.0.0.1:8200; location /gerrow/ {{ proxy_pass {url}/; }} }} }}
"""


def test_cancellation_behind_a_proxy_that_merges_slashes_hits_its_own_id(start_fleet: CreateFleet) -> None:
    fleet, gateway_option = start_fleet(Topology(has_tokens=True)), "--gateway=http://127.0.0.1:8200/gerrow"
    (fleet.root / "nginx.conf").write_text(NGINX_CONFIGURATION.format(url=fleet.api.url))
    with subprocess.Popen(["nginx", "-p", fleet.root, "-c", "nginx.conf", "-e", "stderr"]) as nginx:
        try:
            wait_until(lambda: fleet.run_gerrow("status", gateway_option).returncode == 0, "the proxy answers")
            with fleet.get_process("actuator:cargo").pause():
                for command_id in ("f8/drop", "/f8/drop"):
                    fleet.api.post_command(command_id, "release-cargo", wait_ms=0)
                fleet.run_gerrow("cancel", "/f8/drop", gateway_option, "--timeout-ms=1000")
        finally:
            nginx.kill()
    cancellations = {command["id"]: command["cancel_requested"] for command in fleet.api.list_commands()}
    assert cancellations == {"f8/drop": False, "/f8/drop": True}


def test_status_shows_5000_aircraft(create_fleet: CreateFleet) -> None:
    hosts = [f"127.9.9.{1 + index}" for index in range(200)]
    fleet = create_fleet(
        Topology(aircraft_count=5000, onboard_count=1, ground_count=1, fleet_settings={"hosts": hosts})
    )
    fleet.replicas[0].start()
    wait_until(lambda: fleet.api.send_request("GET", "/v1/aircraft").body.get("aircraft"), "a status", interval_s=1)
    result = fleet.run_gerrow("status", "--gateway", fleet.api.url)
    assert result.returncode == 0, result.stderr
