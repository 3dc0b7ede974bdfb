"""The Grafana dashboard's queries, on a Prometheus that scrapes every replica of two gateways."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlencode

from launcher import HTTP_PORT, Api, CreateFleet, Fleet, Json, Topology, wait_until

DASHBOARD = json.loads((Path(__file__).parents[2] / "deploy/grafana-dashboard.json").read_text())
EXPRESSIONS = {panel["title"]: [target["expr"] for target in panel["targets"]] for panel in DASHBOARD["panels"]}
PROMETHEUS_ADDRESS = "127.0.0.1"


@contextmanager
def run_prometheus(fleet: Fleet) -> Iterator[None]:
    targets = [f"{machine.address}:{HTTP_PORT}" for machine in fleet.replicas]
    job = {"job_name": "gerrow", "scrape_interval": "1s", "static_configs": [{"targets": targets}]}
    (fleet.root / "prometheus.yml").write_text(json.dumps({"scrape_configs": [job]}))
    command = ["prometheus", f"--web.listen-address={PROMETHEUS_ADDRESS}:{HTTP_PORT}", "--config.file=prometheus.yml"]
    with subprocess.Popen([*command, "--storage.tsdb.path=metrics"], cwd=fleet.root) as process:
        try:
            yield
        finally:
            process.kill()


def query_panel(title: str, target_index: int = 0) -> list[Json]:
    query = urlencode({"query": EXPRESSIONS[title][target_index].replace("$__rate_interval", "1m")})
    reply = Api(PROMETHEUS_ADDRESS, None).send_request("GET", f"/api/v1/query?{query}")
    assert reply.status in (0, 200, 503), reply
    return reply.body["data"]["result"] if reply.status == 200 else []


def list_values(*titles: str) -> list[float]:
    return [float(series["value"][1]) for title in titles for series in query_panel(title)]


def list_empty_panels() -> list[str]:
    targets = [(title, index) for title, expressions in EXPRESSIONS.items() for index in range(len(expressions))]
    return [title for title, index in targets if all(row["value"][1] == "NaN" for row in query_panel(title, index))]


def test_every_panel_has_data_and_counts_each_aircraft_once(start_fleet: CreateFleet) -> None:
    settings = {"tail_numbers.2": "N412GF"}
    fleet = start_fleet(
        Topology(
            aircraft_count=4, onboard_count=1, ground_count=6, gateway_count=2, replica_count=3, fleet_settings=settings
        )
    )
    with run_prometheus(fleet):
        wait_until(lambda: list_values("Healthy replicas, as each replica sees them") == [3] * 6, "six scrapes", 60)
        wait_until(lambda: list_values("Aircraft", "Critical", "Warning", "Replicas down") == [4, 0, 0, 0], "no alert")
        fleet.api.execute_command("turn", "set-heading", value=10)
        fleet.get_replica_roles()[1][0].kill()
        with fleet.onboard[0].keep_process_down("channel:0", aircraft=2):
            wait_until(lambda: list_values("Aircraft", "Warning", "Replicas down") == [4, 1, 1], "both faults")
            [series] = query_panel("Alert level, 20 highest (1: warning, 2: critical)")
            assert series["metric"] == {"aircraft": "2", "tail_number": "N412GF"}
            # A rate needs a second scrape.
            wait_until(lambda: not list_empty_panels(), "every panel has data")
