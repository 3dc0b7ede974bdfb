import os
import re
import ssl
import subprocess
import urllib.request
from http.client import HTTPSConnection
from pathlib import Path

from proxy import run_proxy

from fleet import TIMEOUT_S, Fleet

DIRECTORY = Path(__file__).parent


def test_alert_rules_fire_when_they_should_and_only_then() -> None:
    subprocess.run(["promtool", "test", "rules", DIRECTORY / "prometheus-alerts.test.yml"], check=True)


def test_alert_rules_use_only_metrics_that_the_gateway_has(fleet: Fleet) -> None:
    rules = (DIRECTORY.parents[1] / "deploy/prometheus-alerts.yml").read_text()
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{fleet.url}/metrics") as response:
        exposed_names = set(re.findall(r"^gerrow_\w+", response.read().decode(), re.MULTILINE))
    assert set(re.findall(r"gerrow_\w+", rules)) <= exposed_names


def test_api_conforms_to_its_description(stopped_fleet: Fleet, tmp_path: Path) -> None:
    fleet = stopped_fleet
    fleet.start_processes("--tail-numbers", "N412GF")
    command = ["schemathesis", "run", f"{fleet.url}/openapi.json", "--checks", "all", "--seed", "1"]
    # The event stream never ends.
    command += ["--max-examples", "30", "--exclude-path", "/v1/events"]
    hooks = {"SCHEMATHESIS_HOOKS": str(DIRECTORY / "schemathesis_hooks.py"), "NO_PROXY": "127.0.0.1"}
    # A change may retire the aircraft that the other requests need.
    for selection in ("--exclude-path", "--include-path"):
        subprocess.run([*command, selection, "/v1/fleet/changes"], cwd=tmp_path, env=os.environ | hooks, check=True)


def test_command_line_and_events_work_through_a_tls_proxy(stopped_fleet: Fleet, tmp_path: Path) -> None:
    fleet, certificate = stopped_fleet, str(tmp_path / "proxy/certificate.pem")
    fleet.start_processes(operator=("ada", "hazardous"))
    token = str(fleet.token)

    def run_uplink(url: str, *arguments: str, **environment: str) -> subprocess.CompletedProcess[str]:
        command = [fleet.binary, "uplink", "0", "release-cargo", "--yes", "--gateway", url, "--token", token]
        return subprocess.run([*command, *arguments], env=os.environ | environment, capture_output=True, text=True)

    directives = "proxy_set_header Host gateway.example;"
    with (
        run_proxy(tmp_path / "proxy", fleet.url, use_tls=True, directives=directives) as proxy,
        run_proxy(tmp_path / "other", fleet.url, use_tls=True) as other_proxy,
    ):
        for result in [
            run_uplink(proxy.url),
            run_uplink(other_proxy.url, "--ca-file", certificate),
            run_uplink(proxy.url.replace("127.0.0.1", "localhost"), "--ca-file", certificate),
        ]:
            assert (result.returncode, "certificate" in result.stderr) == (2, True), result.stderr
        assert run_uplink(proxy.url, "--id", "a", "--ca-file", certificate).returncode == 0
        assert run_uplink(proxy.url, "--id", "b", SSL_CERT_FILE=certificate).returncode == 0

        context = ssl.create_default_context(cafile=certificate)
        connection = HTTPSConnection(proxy.url.removeprefix("https://"), context=context, timeout=TIMEOUT_S)
        connection.request("GET", "/v1/events", headers={"Authorization": f"Bearer {token}"})
        assert b"event: ready\n" in connection.getresponse()
    assert fleet.list_executed_ids("actuator:cargo") == ["a", "b"]
